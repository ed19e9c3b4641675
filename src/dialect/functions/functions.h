// The SQL functions that translated text calls.
//
// The executor supplies these as well, because they depend on its state:
//   now()                   format_timestamp of the command's time; CURRENT_TIMESTAMP is translated to it
//   gen_random_uuid()       a UUID in its stored form
//   current_user()          the name of the SQL user
//   quorate_nextval(name)   the next value of the sequence, in the DEFAULT of SERIAL and identity columns
#pragma once

#include <array>
#include <cstddef>
#include <span>

#include "dialect/types/value.h"

namespace quorate::sql {

// Innocuous, and deterministic for a given session time zone. `call` may move from its arguments, and throws
// SqlException.
struct ScalarFunction {
  const char* name;
  int argument_count;  // Or -1 for any.
  Value (*call)(std::span<Value> arguments);
  bool uses_time_zone = false;  // If so, an index or a generated column must not call it.
};

// All zeros before the first row.
using AggregateState = std::array<std::byte, 48>;

// A deterministic and innocuous window function of one argument. Each callback may throw SqlException.
struct AggregateFunction {
  const char* name;
  void (*add_row)(AggregateState& state, const Value& argument);
  void (*remove_row)(AggregateState& state, const Value& argument);
  Value (*get_result)(const AggregateState& state);
};

std::span<const ScalarFunction> get_scalar_functions();
std::span<const AggregateFunction> get_aggregate_functions();

}  // namespace quorate::sql
