#pragma once

#include <string_view>

#include "base/error.h"

namespace quorate::sql {

inline constexpr const char* kRestrictViolation = "23001";

// Throws what SQLite's extended result `code` and `message` stand for: SqlException if every node would
// meet the error, and otherwise NondeterministicError or bad_alloc.
//
// The Error holds only what the message tells; see add_constraint_names for the rest.
[[noreturn]] void throw_sqlite_error(int code, std::string_view message);

// The error for a value that is longer than limits::kMaxValueBytes.
SqlException make_value_size_error();

}  // namespace quorate::sql
