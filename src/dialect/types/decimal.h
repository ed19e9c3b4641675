// Exact decimal arithmetic for NUMERIC.
#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "dialect/types/value.h"

namespace quorate::sql {

// A number of up to 38 digits. An operation whose result has more throws SqlException (22003).
// Rounding is half away from zero.
class Decimal {
 public:
  Decimal() = default;
  explicit Decimal(int64_t integer) : coefficient_(integer) {}

  // Reads [sign] digits [. digits] [e [sign] digits]. Returns nothing for other text.
  static std::optional<Decimal> parse_text(std::string_view text);
  // Takes a non-NULL value; of a double, its first 15 digits. Throws SqlException if it is not a number.
  static Decimal convert_from_value(const Value& value);

  Decimal operator-() const { return {-coefficient_, scale_}; }
  Decimal operator+(const Decimal& other) const;
  Decimal operator-(const Decimal& other) const { return *this + -other; }
  Decimal operator*(const Decimal& other) const;
  // Rounds the quotient to at least 18 significant digits. Both throw 22012 for a zero divisor.
  Decimal operator/(const Decimal& divisor) const;
  Decimal operator%(const Decimal& divisor) const;

  // A negative `scale` rounds to tens, hundreds and so on.
  Decimal round_to_scale(int scale) const;
  // Rounds to the number of digits that a double holds.
  Decimal round_to_storable() const;

  // The number of digits before the point; 0 or less for a magnitude below 1.
  int count_integer_digits() const;
  bool is_zero() const { return coefficient_ == 0; }
  std::optional<int64_t> get_integer() const;

  // An int64_t or a double if either holds the number, else its text.
  Value convert_to_value() const;
  // Pads the fraction with zeros to `min_scale` digits.
  std::string format_text(int min_scale = 0) const;

 private:
  __extension__ using Coefficient = __int128;

  // Removes trailing zeros from the fraction, and makes a negative scale 0.
  Decimal(Coefficient coefficient, int scale);
  static Coefficient shift_left(Coefficient coefficient, int digit_count);
  int count_digits() const;

  Coefficient coefficient_ = 0;
  int scale_ = 0;  // The value is coefficient_ / 10^scale_.
};

// The text of a number with the scale that it was written with, such as "1.50" or, for "1e3", "1000". Throws
// SqlException if `text` is not a number.
std::string format_written_decimal(std::string_view text);

}  // namespace quorate::sql
