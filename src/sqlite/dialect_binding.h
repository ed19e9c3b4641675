#pragma once

#include <sqlite3.h>

#include <exception>
#include <span>

#include "dialect/types/value.h"

namespace quorate::sql {

// Registers the dialect's functions, aggregates and collations with `handle`, and returns SQLite's result
// code. An exception in one of them fails the statement with its message. It is also kept in `*exception`,
// unless that pointer is null.
int bind_dialect(sqlite3* handle, std::exception_ptr* exception);
// Registers the collation `name` if it is a locale's. For a callback of sqlite3_collation_needed that
// replaces the one from bind_dialect.
void add_locale_collation(sqlite3* handle, const char* name);

using ScalarCall = Value (*)(std::span<Value> arguments);
// Takes the user data of a SQL function and its destructor. Returns null unless the function is a
// ScalarFunction that bind_dialect has registered.
ScalarCall find_scalar_call(void* user_data, void (*destroy_user_data)(void*));

// Keeps the exception that is being handled in `kept`. This node's failure outranks a SqlException, which is
// deterministic, and of those the first one counts.
void keep_current_exception(std::exception_ptr& kept) noexcept;

}  // namespace quorate::sql
