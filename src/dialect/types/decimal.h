// Exact decimal arithmetic with the rules of PostgreSQL's NUMERIC.
#pragma once

#include <boost/multiprecision/cpp_int.hpp>
#include <compare>
#include <optional>
#include <string>
#include <string_view>

#include "dialect/types/value.h"

namespace quorate::sql {

// A number and the count of fractional digits that it is shown with. An operation whose result passes
// limits::kMaxComputedDigits throws SqlException (22003).
class Decimal {
 public:
  enum class Rounding { kHalfAwayFromZero, kTowardZero, kDown, kUp };

  Decimal() = default;
  explicit Decimal(int64_t integer) : coefficient_(integer) {}

  // Reads [sign] digits [. digits] [e [sign] digits]. Returns nothing for other text.
  static std::optional<Decimal> parse_text(std::string_view text);
  // Takes a non-NULL value; of a double, its first 15 digits. Throws SqlException if it is not a number.
  static Decimal convert_from_value(const Value& value);

  Decimal operator-() const { return {-coefficient_, scale_}; }
  Decimal operator+(const Decimal& other) const;
  Decimal& operator+=(const Decimal& other);
  Decimal operator-(const Decimal& other) const;
  Decimal operator*(const Decimal& other) const;
  // Rounds the quotient to at least 16 significant digits. Both throw 22012 for a zero divisor.
  Decimal operator/(const Decimal& divisor) const;
  Decimal operator%(const Decimal& divisor) const;
  // These ignore the scale.
  std::strong_ordering operator<=>(const Decimal& other) const;
  bool operator==(const Decimal& other) const { return std::is_eq(*this <=> other); }

  // The result has `scale` fractional digits. A negative one rounds to tens, hundreds and so on.
  Decimal round_to_scale(int scale, Rounding rounding = Rounding::kHalfAwayFromZero) const;
  // Rounds to the number of digits that a double holds.
  Decimal round_to_storable() const;
  // Multiplies by 10^exponent.
  Decimal shift_point(int exponent) const { return {coefficient_, scale_ - exponent}; }
  Decimal get_magnitude() const { return get_sign() < 0 ? -*this : *this; }

  // The number of digits before the point; 0 or less for a magnitude below 1.
  int count_integer_digits() const;
  int get_scale() const { return scale_; }
  int get_sign() const { return coefficient_.sign(); }
  bool is_zero() const { return coefficient_.is_zero(); }
  std::optional<int64_t> get_integer() const;

  // The stored form if an int64_t or a double holds the number, else its text without trailing zeros.
  Value convert_to_value() const;
  // Pads the fraction with zeros to `min_scale` digits.
  std::string format_text(int min_scale = 0) const;

 private:
  using Coefficient =
      boost::multiprecision::number<boost::multiprecision::cpp_int_backend<>, boost::multiprecision::et_off>;

  // The usual numbers are computed in 128 bits, which is several times faster than a Coefficient.
  using Wide = __int128;
  struct Unchecked {};
  Decimal(Unchecked, Wide coefficient, int scale);
  // Whether the coefficient fits an int64_t, and the scale is at most 18.
  bool is_short() const;
  // Requires is_short, and a `scale` that exceeds the own one by at most 18.
  Wide get_wide(int scale) const;
  // Makes a negative scale 0.
  Decimal(Coefficient coefficient, int scale);
  static Coefficient shift_left(const Coefficient& coefficient, int digit_count);
  Coefficient get_coefficient(int scale) const { return shift_left(coefficient_, scale - scale_); }
  bool has_one_word() const { return coefficient_.backend().size() == 1; }

  // The exponent and the first digit in base 10,000, by which PostgreSQL chooses a quotient's scale.
  std::pair<int, int64_t> get_leading_group() const;

  Coefficient coefficient_;
  int scale_ = 0;  // The value is coefficient_ / 10^scale_.
};

// The scale of a rounded result whose decimal exponent is about `exponent`.
int choose_inexact_scale(int exponent, int operand_scale);

[[noreturn]] void throw_division_by_zero();
[[noreturn]] void throw_numeric_overflow();
[[noreturn]] void throw_non_finite(double real);

}  // namespace quorate::sql
