#pragma once

#include <sqlite3.h>

#include <exception>

namespace quorate::sql {

// Registers the virtual table of dialect/functions/row_functions.h. `exception` is as for bind_dialect.
// Returns SQLite's result code.
int bind_row_functions(sqlite3* handle, std::exception_ptr* exception);

}  // namespace quorate::sql
