// Conversions between Value and SQLite's values.
#pragma once

#include <absl/container/inlined_vector.h>
#include <sqlite3.h>

#include <span>
#include <string_view>

#include "sqlite/datum.h"

namespace quorate::sql {

// The bytes of a TEXT or BLOB value, which stay valid as long as the value does.
std::string_view get_value_bytes(sqlite3_value* value);

Datum view_value(sqlite3_value* value);
Value copy_value(sqlite3_value* value);
// Throws bad_alloc if the working memory has no room for the copies.
absl::InlinedVector<Value, 5> copy_arguments(int argument_count, sqlite3_value** arguments);

// Binds `values[n - 1]` to ?n without a copy, so they must outlive the statement's execution. Surplus
// values are ignored. Throws SqlException if the statement has more parameters or a value is too long.
void bind_values(sqlite3_stmt* statement, std::span<const Value> values);

void set_function_result(sqlite3_context* context, const Value& value);

}  // namespace quorate::sql
