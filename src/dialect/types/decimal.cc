#include "dialect/types/decimal.h"

#include <fmt/format.h>

#include <charconv>
#include <cmath>

#include "base/error.h"
#include "base/limits.h"
#include "base/sqlstate.h"
#include "dialect/functions/text.h"
#include "dialect/syntax/ascii.h"
#include "dialect/types/conversion.h"
#include "dialect/types/non_finite.h"

namespace quorate::sql {
namespace {

constexpr int kGroupDigits = 4;
constexpr int kWordDigits = 18;  // Any such number fits an int64_t.

constexpr auto kPowersOfTen = [] {
  std::array<int64_t, kWordDigits + 1> powers = {1};
  for (size_t index = 1; index < powers.size(); ++index) powers[index] = 10 * powers[index - 1];
  return powers;
}();

struct ScaledWord {
  int64_t coefficient;
  int scale;
};

// Returns the shortest decimal of at most limits::kMaxNumericDigits digits whose nearest double is `real`, as
// printing that many digits would. The division is correctly rounded, since both operands are exact.
std::optional<ScaledWord> find_short_decimal(double real) {
  for (int scale = 0; scale <= kWordDigits; ++scale) {
    const auto unit = static_cast<double>(kPowersOfTen[scale]);
    const double product = real * unit;
    if (!(std::abs(product) < static_cast<double>(kPowersOfTen[limits::kMaxNumericDigits] - 1))) break;
    const auto coefficient = static_cast<int64_t>(product + std::copysign(0.5, product));
    if (static_cast<double>(coefficient) / unit == real) return ScaledWord{coefficient, scale};
  }
  return std::nullopt;
}

// Reads the usual exact form, [-] digits [. digits], if it has at most kWordDigits characters.
std::optional<ScaledWord> parse_short_decimal(std::string_view text) {
  const bool is_negative = consume_prefix(text, "-");
  if (text.empty() || text.size() > kWordDigits || text == ".") return std::nullopt;
  int64_t magnitude = 0;
  std::optional<int> scale;
  for (size_t index = 0; index < text.size(); ++index) {
    if (absl::ascii_isdigit(text[index])) {
      magnitude = 10 * magnitude + (text[index] - '0');
    } else if (text[index] == '.' && !scale) {
      scale = static_cast<int>(text.size() - index - 1);
    } else {
      return std::nullopt;
    }
  }
  return ScaledWord{is_negative ? -magnitude : magnitude, scale.value_or(0)};
}

// `scale` and `padding_count`, the number of added zeros, are at most kWordDigits together.
std::string format_word(uint64_t magnitude, bool is_negative, int scale, int padding_count) {
  std::array<char, 2 * kWordDigits + 8> buffer;  // NOLINT(cppcoreguidelines-pro-type-member-init)
  char* first = buffer.end();
  for (int index = 0; index < padding_count; ++index) *--first = '0';
  for (int index = 0; index < scale; ++index, magnitude /= 10)
    *--first = static_cast<char>('0' + magnitude % 10);
  if (first != buffer.end()) *--first = '.';
  do {
    *--first = static_cast<char>('0' + magnitude % 10);
  } while ((magnitude /= 10) != 0);
  if (is_negative) *--first = '-';
  return {first, buffer.end()};
}

template <typename Integer>
Integer divide_rounded(const Integer& dividend, const Integer& divisor, Decimal::Rounding rounding) {
  using enum Decimal::Rounding;
  const auto get_magnitude = [](const Integer& number) { return number < 0 ? Integer(-number) : number; };
  const Integer quotient = dividend / divisor;
  const Integer remainder = get_magnitude(dividend - quotient * divisor);
  const bool is_negative = (dividend < 0) != (divisor < 0);
  const bool moves_away_from_zero = rounding == kHalfAwayFromZero
                                        ? 2 * remainder >= get_magnitude(divisor)
                                        : remainder != 0 && rounding == (is_negative ? kDown : kUp);
  return quotient + (!moves_away_from_zero ? 0 : is_negative ? -1 : 1);
}

}  // namespace

void throw_division_by_zero() {
  throw SqlException(sqlstate::kDivisionByZero, "division by zero");
}

void throw_non_finite(double real) {
  throw SqlException(sqlstate::kFeatureNotSupported,
                     fmt::format("{} is not supported in this operation", format_non_finite(real)));
}

void throw_numeric_overflow() {
  throw SqlException(sqlstate::kNumericValueOutOfRange,
                     fmt::format("numeric value exceeds the limit of {} digits before or after the point",
                                 limits::kMaxComputedDigits));
}

int choose_inexact_scale(int exponent, int operand_scale) {
  constexpr int kMinSignificantDigits = 16;
  constexpr int kMaxScale = 1000;
  return std::min(std::max(kMinSignificantDigits - exponent, operand_scale), kMaxScale);
}

Decimal::Decimal(Coefficient coefficient, int scale)
    : coefficient_(std::move(coefficient)), scale_(std::max(scale, 0)) {
  if (std::abs(scale) > limits::kMaxComputedDigits) throw_numeric_overflow();
  if (scale < 0) coefficient_ = shift_left(coefficient_, -scale);
  const bool is_large = !has_one_word() && msb(abs(coefficient_)) > size_t{3} * limits::kMaxComputedDigits;
  if (is_large && count_integer_digits() > limits::kMaxComputedDigits) throw_numeric_overflow();
}

inline Decimal::Decimal(Unchecked /*tag*/, Wide coefficient, int scale) : scale_(scale) {
  if (coefficient == static_cast<int64_t>(coefficient)) {
    coefficient_ = static_cast<int64_t>(coefficient);
  } else {
    coefficient_ = coefficient;
  }
}

inline bool Decimal::is_short() const {
  return has_one_word() && std::in_range<int64_t>(*coefficient_.backend().limbs()) && scale_ <= kWordDigits;
}

inline Decimal::Wide Decimal::get_wide(int scale) const {
  // The backend stores the magnitude and the sign separately.
  const auto magnitude = static_cast<int64_t>(*coefficient_.backend().limbs());
  return Wide{coefficient_.backend().sign() ? -magnitude : magnitude} * kPowersOfTen[scale - scale_];
}

Decimal::Coefficient Decimal::shift_left(const Coefficient& coefficient, int digit_count) {
  if (digit_count == 0) return coefficient;
  if (digit_count <= kWordDigits) return coefficient * kPowersOfTen[digit_count];
  return coefficient * pow(Coefficient(10), digit_count);
}

std::optional<Decimal> Decimal::parse_text(std::string_view text) {
  const bool is_negative = consume_prefix(text, "-");
  if (!is_negative) consume_prefix(text, "+");
  int16_t exponent = 0;
  if (const size_t offset = text.find_first_of("eE"); offset != std::string_view::npos) {
    std::string_view digits = text.substr(offset + 1);
    if (!digits.starts_with("+-")) consume_prefix(digits, "+");
    if (!parse_number(digits, exponent)) return std::nullopt;
    text = text.substr(0, offset);
  }
  if (text.empty() || text == ".") return std::nullopt;
  auto [whole, fraction] = split_once(text, '.');
  whole.remove_prefix(std::min(whole.find_first_not_of('0'), whole.size()));
  Coefficient coefficient;
  for (const std::string_view digits : {whole, fraction}) {
    if (!std::ranges::all_of(digits, absl::ascii_isdigit)) return std::nullopt;
    if (digits.size() > limits::kMaxComputedDigits) throw_numeric_overflow();
    for (size_t offset = 0; offset < digits.size(); offset += kWordDigits) {
      const std::string_view word_digits = digits.substr(offset, kWordDigits);
      int64_t word = 0;
      parse_number(word_digits, word);
      coefficient = coefficient * kPowersOfTen[word_digits.size()] + word;
    }
  }
  return Decimal(is_negative ? -coefficient : coefficient, static_cast<int>(fraction.size()) - exponent);
}

Decimal Decimal::convert_from_value(const Value& value) {
  if (const auto* integer = std::get_if<int64_t>(&value)) return Decimal(*integer);
  if (const auto* real = std::get_if<double>(&value)) {
    if (const auto word = find_short_decimal(*real)) return {Unchecked(), word->coefficient, word->scale};
    return convert_from_value(fmt::format("{:.{}g}", *real, limits::kMaxNumericDigits));
  }
  if (std::holds_alternative<Blob>(value))
    throw SqlException(sqlstate::kDatatypeMismatch, "cannot convert a blob to type numeric");
  const auto& text = std::get<std::string>(value);
  if (const auto word = parse_short_decimal(text)) return {Unchecked(), word->coefficient, word->scale};
  if (std::optional<Decimal> decimal = parse_text(strip_whitespace(text))) return std::move(*decimal);
  if (const std::optional<double> real = find_non_finite(value)) throw_non_finite(*real);
  std::string_view digits = strip_whitespace(text);
  if (!digits.starts_with("+-")) consume_prefix(digits, "+");
  if (const std::optional<std::string> plain_digits = convert_to_decimal_digits(digits)) {
    if (std::optional<Decimal> decimal = parse_text(*plain_digits)) return std::move(*decimal);
  }
  throw SqlException(sqlstate::kInvalidTextRepresentation,
                     "invalid input syntax for type numeric: " + quote_for_message(text));
}

Decimal Decimal::operator+(const Decimal& other) const {
  const int scale = std::max(scale_, other.scale_);
  if (is_short() && other.is_short()) return {Unchecked(), get_wide(scale) + other.get_wide(scale), scale};
  return {get_coefficient(scale) + other.get_coefficient(scale), scale};
}

Decimal Decimal::operator-(const Decimal& other) const {
  const int scale = std::max(scale_, other.scale_);
  if (is_short() && other.is_short()) return {Unchecked(), get_wide(scale) - other.get_wide(scale), scale};
  return *this + -other;
}

Decimal& Decimal::operator+=(const Decimal& other) {
  if (scale_ != other.scale_ || !has_one_word() || !other.has_one_word()) return *this = *this + other;
  coefficient_ += other.coefficient_;
  return *this;
}

Decimal Decimal::operator*(const Decimal& other) const {
  if (is_short() && other.is_short())
    return {Unchecked(), get_wide(scale_) * other.get_wide(other.scale_), scale_ + other.scale_};
  return {coefficient_ * other.coefficient_, scale_ + other.scale_};
}

std::pair<int, int64_t> Decimal::get_leading_group() const {
  if (is_zero()) return {0, 0};
  const int exponent = (count_integer_digits() - 1) >> 2;  // Divides by kGroupDigits, and rounds down.
  if (const int shift = scale_ + kGroupDigits * exponent; is_short()) {
    const auto magnitude = static_cast<int64_t>(*coefficient_.backend().limbs());
    return {exponent, shift >= 0 ? magnitude / kPowersOfTen[shift] : magnitude * kPowersOfTen[-shift]};
  }
  return {exponent, (abs(coefficient_) * kPowersOfTen[kGroupDigits] /
                     shift_left(1, scale_ + kGroupDigits * (exponent + 1)))
                        .convert_to<int64_t>()};
}

Decimal Decimal::operator/(const Decimal& divisor) const {
  if (divisor.is_zero()) throw_division_by_zero();
  const auto [exponent, group] = get_leading_group();
  const auto [divisor_exponent, divisor_group] = divisor.get_leading_group();
  const int scale =
      choose_inexact_scale(kGroupDigits * (exponent - divisor_exponent - (group <= divisor_group ? 1 : 0)),
                           std::max(scale_, divisor.scale_));
  const int shift = scale + divisor.scale_ - scale_;
  if (Wide dividend = 0;
      is_short() && divisor.is_short() && shift <= 2 * kWordDigits &&
      !__builtin_mul_overflow(get_wide(scale_),
                              Wide{kPowersOfTen[shift / 2]} * kPowersOfTen[shift - shift / 2], &dividend))
    return {Unchecked(),
            divide_rounded(dividend, divisor.get_wide(divisor.scale_), Rounding::kHalfAwayFromZero), scale};
  // One more digit decides the rounding.
  return Decimal(
             shift_left(coefficient_, scale + 1 + divisor.scale_) / shift_left(divisor.coefficient_, scale_),
             scale + 1)
      .round_to_scale(scale);
}

Decimal Decimal::operator%(const Decimal& divisor) const {
  if (divisor.is_zero()) throw_division_by_zero();
  const int scale = std::max(scale_, divisor.scale_);
  return {get_coefficient(scale) % divisor.get_coefficient(scale), scale};
}

std::strong_ordering Decimal::operator<=>(const Decimal& other) const {
  const int scale = std::max(scale_, other.scale_);
  if (is_short() && other.is_short()) return get_wide(scale) <=> other.get_wide(scale);
  return get_coefficient(scale).compare(other.get_coefficient(scale)) <=> 0;
}

Decimal Decimal::round_to_scale(int scale, Rounding rounding) const {
  if (scale > limits::kMaxComputedDigits) throw_numeric_overflow();
  if (is_short() && scale >= scale_ && scale <= kWordDigits) return {Unchecked(), get_wide(scale), scale};
  if (scale >= scale_) return {get_coefficient(scale), scale};
  if (scale < -limits::kMaxComputedDigits) return {};
  if (is_short() && scale >= 0)
    return {Unchecked(),
            divide_rounded(static_cast<int64_t>(get_wide(scale_)), kPowersOfTen[scale_ - scale], rounding),
            scale};
  return {divide_rounded(coefficient_, shift_left(1, scale_ - scale), rounding), scale};
}

Decimal Decimal::round_to_storable() const {
  return round_to_scale(std::clamp(limits::kMaxNumericDigits - count_integer_digits(), 0, scale_));
}

int Decimal::count_integer_digits() const {
  if (is_zero()) return 0;
  const size_t digit_count =
      is_short()
          ? std::ranges::upper_bound(kPowersOfTen, static_cast<int64_t>(*coefficient_.backend().limbs())) -
                kPowersOfTen.begin()
          : abs(coefficient_).str().size();
  return static_cast<int>(digit_count) - scale_;
}

std::optional<int64_t> Decimal::get_integer() const {
  if (is_short()) {
    const auto [quotient, remainder] = std::div(static_cast<int64_t>(get_wide(scale_)), kPowersOfTen[scale_]);
    return remainder == 0 ? std::optional(quotient) : std::nullopt;
  }
  const Coefficient unit = shift_left(1, scale_);
  const auto integer = (coefficient_ / unit).convert_to<int64_t>();
  return unit * integer == coefficient_ ? std::optional(integer) : std::nullopt;
}

Value Decimal::convert_to_value() const {
  constexpr int kMinExponent = -300;  // Keeps to the range of normal doubles.
  if (const std::optional<int64_t> integer = get_integer()) return *integer;
  // The division is correctly rounded, since both operands are exact.
  if (is_short() && std::cmp_less(*coefficient_.backend().limbs(), kPowersOfTen[limits::kMaxNumericDigits]))
    return static_cast<double>(static_cast<int64_t>(get_wide(scale_))) /
           static_cast<double>(kPowersOfTen[scale_]);
  std::string text = format_text(1);
  text.erase(text.find_last_not_of('0') + 1);
  const int integer_digit_count = count_integer_digits();
  const int64_t digit_count = integer_digit_count + std::ssize(split_once(text, '.').second);
  if (text.ends_with('.')) text.pop_back();
  if (digit_count > limits::kMaxNumericDigits || integer_digit_count < kMinExponent) return text;
  double real = 0;
  parse_number(text, real);
  return real;
}

std::string Decimal::format_text(int min_scale) const {
  if (has_one_word() && std::max(scale_, min_scale) <= kWordDigits)
    return format_word(*coefficient_.backend().limbs(), get_sign() < 0, scale_,
                       std::max(min_scale - scale_, 0));
  const std::string digits = abs(coefficient_).str();
  const size_t fraction_size = std::max(scale_, min_scale);
  const size_t whole_digit_count = digits.size() - std::min<size_t>(digits.size(), scale_);
  const size_t point_offset = (get_sign() < 0 ? 1 : 0) + std::max<size_t>(whole_digit_count, 1);
  std::string text(point_offset + (fraction_size > 0 ? 1 + fraction_size : 0), '0');
  if (get_sign() < 0) text[0] = '-';
  digits.copy(&text[point_offset - whole_digit_count], whole_digit_count);
  if (fraction_size == 0) return text;
  text[point_offset] = '.';
  const size_t fraction_digit_count = digits.size() - whole_digit_count;
  digits.copy(&text[point_offset + 1 + scale_ - fraction_digit_count], fraction_digit_count,
              whole_digit_count);
  return text;
}

}  // namespace quorate::sql
