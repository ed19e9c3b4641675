// The results of functions on NUMERIC if an argument is NaN or infinite, for call_numeric.
#pragma once

#include "dialect/functions/arguments.h"

namespace quorate::sql {

// Returns the argument if it is not finite. Otherwise returns a small double that has its sign, is on the
// same side of 1 in magnitude, and is an odd or an even integer if it is. Nothing else about it can decide
// such a result.
double get_representative(const Value& argument);

// Takes NaN, an infinity, 0, 1 or -1.
Value format_non_finite_result(double result);

template <auto operation>
Value apply_to_representatives(Arguments arguments) {
  if constexpr (std::is_invocable_v<decltype(operation), double>) {
    return format_non_finite_result(operation(get_representative(arguments[0])));
  } else {
    return format_non_finite_result(
        operation(get_representative(arguments[0]), get_representative(arguments[1])));
  }
}

Value keep_non_finite(Arguments arguments);
Value return_nan(Arguments arguments);
Value return_null(Arguments arguments);
Value divide_non_finite(Arguments arguments);
Value take_non_finite_modulo(Arguments arguments);
Value take_non_finite_sign(Arguments arguments);
Value take_non_finite_root(Arguments arguments);
Value take_non_finite_logarithm(Arguments arguments);
Value raise_non_finite(Arguments arguments);

}  // namespace quorate::sql
