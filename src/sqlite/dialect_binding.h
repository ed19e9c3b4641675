#pragma once

#include <sqlite3.h>

#include <exception>

namespace quorate::sql {

// Registers the dialect's functions, aggregates and collations with `handle`, and returns SQLite's result
// code. An exception in one of them fails the statement with its message. It is also kept in `*exception`,
// unless that pointer is null.
int bind_dialect(sqlite3* handle, std::exception_ptr* exception);

// Keeps the exception that is being handled in `kept`. This node's failure outranks a SqlException, which is
// deterministic, and of those the first one counts.
void keep_current_exception(std::exception_ptr& kept) noexcept;

}  // namespace quorate::sql
