// The SQL functions that translated text calls.
//
// The executor supplies these as well, because they depend on its state:
//   now()                   format_timestamp of the command's time; CURRENT_TIMESTAMP is translated to it
//   quorate_random()        a double from 0 up to 1
//   gen_random_uuid()       a UUID in its stored form
//   current_user()          the name of the SQL user
//   quorate_nextval(name)   the next value of the sequence, in the DEFAULT of SERIAL and identity columns
#pragma once

#include <array>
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

std::span<const ScalarFunction> get_scalar_functions();

}  // namespace quorate::sql
