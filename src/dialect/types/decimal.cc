#include "dialect/types/decimal.h"

#include <fmt/format.h>

#include <charconv>
#include <limits>

#include "base/error.h"
#include "base/limits.h"
#include "base/sqlstate.h"
#include "dialect/functions/text.h"
#include "dialect/syntax/ascii.h"

namespace quorate::sql {
namespace {

constexpr int kMaxDigits = 38;
constexpr int kQuotientDigits = 18;  // The product of two quotients fits.
constexpr int kMaxScale = 300;       // Keeps every value in the range of normal doubles.

[[noreturn]] void throw_overflow() {
  throw SqlException(sqlstate::kNumericValueOutOfRange,
                     fmt::format("numeric value exceeds the limit of {} digits", kMaxDigits));
}

void check_divisor(const Decimal& divisor) {
  if (divisor.is_zero()) throw SqlException(sqlstate::kDivisionByZero, "division by zero");
}

}  // namespace

Decimal::Decimal(Coefficient coefficient, int scale)
    : coefficient_(shift_left(coefficient, -scale)), scale_(coefficient == 0 ? 0 : std::max(scale, 0)) {
  for (; scale_ > 0 && coefficient_ % 10 == 0; --scale_) coefficient_ /= 10;
  constexpr Coefficient kLimit = Coefficient{10'000'000'000'000'000'000U} * 10'000'000'000'000'000'000U;
  if (coefficient_ >= kLimit || coefficient_ <= -kLimit || scale_ > kMaxScale) throw_overflow();
}

Decimal::Coefficient Decimal::shift_left(Coefficient coefficient, int digit_count) {
  for (; digit_count > 0 && coefficient != 0; --digit_count) {
    if (__builtin_mul_overflow(coefficient, 10, &coefficient)) throw_overflow();
  }
  return coefficient;
}

std::optional<Decimal> Decimal::parse_text(std::string_view text) {
  const bool is_negative = consume_prefix(text, "-");
  if (!is_negative) consume_prefix(text, "+");
  int16_t exponent = 0;
  if (const size_t offset = text.find_first_of("eE"); offset != std::string_view::npos) {
    std::string_view digits = text.substr(offset + 1);
    consume_prefix(digits, "+");
    if (!parse_number(digits, exponent)) return std::nullopt;
    text = text.substr(0, offset);
  }
  if (text.empty() || text == ".") return std::nullopt;
  const size_t point = text.find('.');
  while (point != std::string_view::npos && text.back() == '0') text.remove_suffix(1);
  Coefficient coefficient = 0;
  for (size_t offset = 0; offset < text.size(); ++offset) {
    if (offset == point) continue;
    if (!absl::ascii_isdigit(text[offset])) return std::nullopt;
    if (__builtin_add_overflow(shift_left(coefficient, 1), text[offset] - '0', &coefficient))
      throw_overflow();
  }
  const int scale = point == std::string_view::npos ? 0 : static_cast<int>(text.size() - point - 1);
  return Decimal(is_negative ? -coefficient : coefficient, scale - exponent);
}

Decimal Decimal::convert_from_value(const Value& value) {
  if (const auto* integer = std::get_if<int64_t>(&value)) return Decimal(*integer);
  if (std::holds_alternative<Blob>(value)) {
    throw SqlException(sqlstate::kDatatypeMismatch, "cannot convert a blob to type numeric");
  }
  const auto* real = std::get_if<double>(&value);
  const std::string text = real != nullptr ? fmt::format("{:.{}g}", *real, limits::kMaxNumericDigits)
                                           : std::get<std::string>(value);
  if (const std::optional<Decimal> decimal = parse_text(strip_whitespace(text))) return *decimal;
  throw SqlException(sqlstate::kInvalidTextRepresentation,
                     "invalid input syntax for type numeric: " + quote_for_message(text));
}

Decimal Decimal::operator+(const Decimal& other) const {
  const int scale = std::max(scale_, other.scale_);
  Coefficient sum = 0;
  if (__builtin_add_overflow(shift_left(coefficient_, scale - scale_),
                             shift_left(other.coefficient_, scale - other.scale_), &sum)) {
    throw_overflow();
  }
  return {sum, scale};
}

Decimal Decimal::operator*(const Decimal& other) const {
  Coefficient product = 0;
  if (__builtin_mul_overflow(coefficient_, other.coefficient_, &product)) throw_overflow();
  return {product, scale_ + other.scale_};
}

Decimal Decimal::operator/(const Decimal& divisor) const {
  check_divisor(divisor);
  Coefficient quotient = coefficient_ / divisor.coefficient_;
  Coefficient remainder = coefficient_ % divisor.coefficient_;
  int scale = scale_ - divisor.scale_;
  const Coefficient bound = shift_left(1, kQuotientDigits);
  // Long division, to one digit more than the result keeps.
  while (remainder != 0 && (scale < 1 || (quotient < bound && quotient > -bound))) {
    remainder = shift_left(remainder, 1);
    if (__builtin_add_overflow(shift_left(quotient, 1), remainder / divisor.coefficient_, &quotient)) {
      throw_overflow();
    }
    remainder %= divisor.coefficient_;
    ++scale;
  }
  return Decimal(quotient, scale).round_to_scale(remainder == 0 ? scale : scale - 1);
}

Decimal Decimal::operator%(const Decimal& divisor) const {
  check_divisor(divisor);
  const int scale = std::max(scale_, divisor.scale_);
  return {shift_left(coefficient_, scale - scale_) % shift_left(divisor.coefficient_, scale - divisor.scale_),
          scale};
}

Decimal Decimal::round_to_scale(int scale) const {
  if (scale >= scale_) return *this;
  if (scale_ - scale > kMaxDigits) return {};
  const Coefficient with_guard_digit = coefficient_ / shift_left(1, scale_ - scale - 1);
  return {(with_guard_digit + (coefficient_ < 0 ? -5 : 5)) / 10, scale};
}

Decimal Decimal::round_to_storable() const {
  return round_to_scale(std::max(limits::kMaxNumericDigits - count_integer_digits(), 0));
}

int Decimal::count_digits() const {
  int digit_count = 0;
  for (Coefficient rest = coefficient_; rest != 0; rest /= 10) ++digit_count;
  return digit_count;
}

int Decimal::count_integer_digits() const {
  return count_digits() - scale_;
}

std::optional<int64_t> Decimal::get_integer() const {
  const auto integer = static_cast<int64_t>(coefficient_);
  return scale_ == 0 && integer == coefficient_ ? std::optional(integer) : std::nullopt;
}

Value Decimal::convert_to_value() const {
  if (const std::optional<int64_t> integer = get_integer()) return *integer;
  std::string text = format_text();
  if (count_digits() > limits::kMaxNumericDigits) return text;
  double real = 0;
  std::from_chars(text.data(), text.data() + text.size(), real);
  return real;
}

std::string Decimal::format_text(int min_scale) const {
  std::string text = fmt::format("{:0{}}", coefficient_ < 0 ? -coefficient_ : coefficient_, scale_ + 1);
  if (std::max(scale_, min_scale) > 0) text.insert(text.size() - scale_, 1, '.');
  text.append(std::max(min_scale - scale_, 0), '0');
  return coefficient_ < 0 ? "-" + text : text;
}

std::string format_written_decimal(std::string_view text) {
  const Decimal number = Decimal::convert_from_value(std::string(text));
  const std::string lower_text = to_lower(strip_whitespace(text));
  auto [mantissa, exponent_digits] = split_once(lower_text, 'e');
  consume_prefix(exponent_digits, "+");
  int16_t exponent = 0;
  parse_number(exponent_digits, exponent);
  const int64_t scale = std::ssize(split_once(mantissa, '.').second) - exponent;
  return number.format_text(static_cast<int>(std::clamp<int64_t>(scale, 0, kMaxScale)));
}

}  // namespace quorate::sql
