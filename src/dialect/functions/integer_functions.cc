// Checked integer arithmetic. SQLite's own continues in floating point after an overflow, and gives NULL for
// a division by zero.
#include <fmt/format.h>

#include "base/error.h"
#include "base/sqlstate.h"
#include "dialect/functions/arguments.h"
#include "dialect/types/decimal.h"

namespace quorate::sql {
namespace {

[[noreturn]] void throw_overflow(int64_t bit_count) {
  throw SqlException(sqlstate::kNumericValueOutOfRange,
                     fmt::format("{} out of range", bit_count == 16   ? "smallint"
                                                    : bit_count == 32 ? "integer"
                                                                      : "bigint"));
}

int64_t wrap_integer(int64_t integer, int64_t bit_count) {
  return bit_count == 16   ? static_cast<int16_t>(integer)
         : bit_count == 32 ? static_cast<int32_t>(integer)
                           : integer;
}

// The argument is the result of one of SQLite's operations on integers.
template <int bit_count>
Value check_range(Arguments arguments) {
  const auto* integer = std::get_if<int64_t>(&arguments[0]);
  if (integer == nullptr || wrap_integer(*integer, bit_count) != *integer) throw_overflow(bit_count);
  return *integer;
}

int64_t get_divisor(Arguments arguments) {
  const int64_t divisor = get_integer_argument(arguments[1]);
  if (divisor == 0) throw_division_by_zero();
  return divisor;
}

// Here and in shift_bits, the third argument is the result's width in bits.
Value divide_integers(Arguments arguments) {
  const int64_t dividend = get_integer_argument(arguments[0]);
  const int64_t divisor = get_divisor(arguments);
  const int64_t bit_count = get_integer_argument(arguments[2]);
  if (divisor == -1 &&
      (dividend == std::numeric_limits<int64_t>::min() || wrap_integer(-dividend, bit_count) != -dividend))
    throw_overflow(bit_count);
  return dividend / divisor;
}

Value compute_remainder(Arguments arguments) {
  const int64_t divisor = get_divisor(arguments);
  return divisor == -1 ? 0 : get_integer_argument(arguments[0]) % divisor;
}

// As in PostgreSQL on x86-64 and ARM64, the distance is taken modulo the register's width.
template <bool is_left>
Value shift_bits(Arguments arguments) {
  const int64_t integer = get_integer_argument(arguments[0]);
  const int64_t bit_count = get_integer_argument(arguments[2]);
  const int64_t distance = get_integer_argument(arguments[1]) & (bit_count == 64 ? 63 : 31);
  return wrap_integer(is_left ? integer << distance : integer >> distance, bit_count);
}

template <bool is_limit>
Value check_row_count(Arguments arguments) {
  if (std::holds_alternative<Null>(arguments[0])) return int64_t{is_limit ? -1 : 0};
  if (const int64_t row_count = get_integer_argument(arguments[0]); row_count >= 0) return row_count;
  throw_negative_row_count(is_limit);
}

constexpr auto kFunctions = std::to_array<ScalarFunction>({
    {"quorate_int2", 1, call_strict<check_range<16>>},
    {"quorate_int4", 1, call_strict<check_range<32>>},
    {"quorate_int8", 1, call_strict<check_range<64>>},
    {"quorate_integer_divide", 3, call_strict<divide_integers>},
    {"quorate_integer_modulo", 2, call_strict<compute_remainder>},
    {"quorate_shift_left", 3, call_strict<shift_bits<true>>},
    {"quorate_shift_right", 3, call_strict<shift_bits<false>>},
    {"quorate_limit", 1, check_row_count<true>},
    {"quorate_offset", 1, check_row_count<false>},
});

}  // namespace

void throw_negative_row_count(bool is_limit) {
  throw SqlException(
      is_limit ? sqlstate::kInvalidRowCountInLimitClause : sqlstate::kInvalidRowCountInResultOffsetClause,
      fmt::format("{} must not be negative", is_limit ? "LIMIT" : "OFFSET"));
}

std::span<const ScalarFunction> get_integer_functions() {
  return kFunctions;
}

}  // namespace quorate::sql
