#include "dialect/types/decimal.h"

#include <fmt/format.h>

#include <charconv>

#include "base/error.h"
#include "base/limits.h"
#include "base/sqlstate.h"
#include "dialect/functions/text.h"
#include "dialect/syntax/ascii.h"

namespace quorate::sql {
namespace {

constexpr int kGroupDigits = 4;
constexpr int kWordDigits = 18;  // Any such number fits an int64_t.

constexpr auto kPowersOfTen = [] {
  std::array<int64_t, kWordDigits + 1> powers = {1};
  for (size_t index = 1; index < powers.size(); ++index) powers[index] = 10 * powers[index - 1];
  return powers;
}();

}  // namespace

void throw_division_by_zero() {
  throw SqlException(sqlstate::kDivisionByZero, "division by zero");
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
  const bool is_large = !is_zero() && msb(abs(coefficient_)) > size_t{3} * limits::kMaxComputedDigits;
  if (is_large && count_integer_digits() > limits::kMaxComputedDigits) throw_numeric_overflow();
}

Decimal::Coefficient Decimal::shift_left(const Coefficient& coefficient, int digit_count) {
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
  if (const auto* real = std::get_if<double>(&value))
    return convert_from_value(fmt::format("{:.{}g}", *real, limits::kMaxNumericDigits));
  if (std::holds_alternative<Blob>(value))
    throw SqlException(sqlstate::kDatatypeMismatch, "cannot convert a blob to type numeric");
  const auto& text = std::get<std::string>(value);
  if (std::optional<Decimal> decimal = parse_text(strip_whitespace(text))) return std::move(*decimal);
  throw SqlException(sqlstate::kInvalidTextRepresentation,
                     "invalid input syntax for type numeric: " + quote_for_message(text));
}

Decimal Decimal::operator+(const Decimal& other) const {
  const int scale = std::max(scale_, other.scale_);
  return {get_coefficient(scale) + other.get_coefficient(scale), scale};
}

Decimal Decimal::operator*(const Decimal& other) const {
  return {coefficient_ * other.coefficient_, scale_ + other.scale_};
}

std::pair<int, int64_t> Decimal::get_leading_group() const {
  if (is_zero()) return {0, 0};
  const int exponent = (count_integer_digits() - 1) >> 2;  // Divides by kGroupDigits, and rounds down.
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
  return get_coefficient(scale).compare(other.get_coefficient(scale)) <=> 0;
}

Decimal Decimal::round_to_scale(int scale, Rounding rounding) const {
  if (scale > limits::kMaxComputedDigits) throw_numeric_overflow();
  if (scale >= scale_) return {get_coefficient(scale), scale};
  if (scale < -limits::kMaxComputedDigits) return {};
  const Coefficient unit = shift_left(1, scale_ - scale);
  const Coefficient remainder = coefficient_ % unit;
  const bool moves_away_from_zero = (rounding == Rounding::kHalfAwayFromZero && 2 * abs(remainder) >= unit) ||
                                    (rounding == Rounding::kDown && remainder < 0) ||
                                    (rounding == Rounding::kUp && remainder > 0);
  return {coefficient_ / unit + (moves_away_from_zero ? get_sign() : 0), scale};
}

Decimal Decimal::round_to_storable() const {
  return round_to_scale(std::clamp(limits::kMaxNumericDigits - count_integer_digits(), 0, scale_));
}

std::string Decimal::format_digits() const {
  const Coefficient magnitude = abs(coefficient_);
  return magnitude < kPowersOfTen.back() ? std::to_string(magnitude.convert_to<int64_t>()) : magnitude.str();
}

int Decimal::count_integer_digits() const {
  return is_zero() ? 0 : static_cast<int>(format_digits().size()) - scale_;
}

std::optional<int64_t> Decimal::get_integer() const {
  const Coefficient unit = shift_left(1, scale_);
  const auto integer = (coefficient_ / unit).convert_to<int64_t>();
  return unit * integer == coefficient_ ? std::optional(integer) : std::nullopt;
}

Value Decimal::convert_to_value() const {
  constexpr int kMinExponent = -300;  // Keeps to the range of normal doubles.
  if (const std::optional<int64_t> integer = get_integer()) return *integer;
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
  std::string text = format_digits();
  text.insert(0, std::max<int64_t>(scale_ + 1 - std::ssize(text), 0), '0');
  if (std::max(scale_, min_scale) > 0) text.insert(text.size() - scale_, 1, '.');
  text.append(std::max(min_scale - scale_, 0), '0');
  return get_sign() < 0 ? "-" + text : text;
}

}  // namespace quorate::sql
