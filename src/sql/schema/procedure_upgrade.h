#pragma once

#include "sql/transaction_context.h"

namespace quorate::sql {

// Gives each call of jsonb_each in a procedure of release 2843095 the path '$', with which it remains
// SQLite's function. Returns a warning for each changed procedure. Takes a migration's context.
std::vector<std::string> keep_sqlite_table_functions(TransactionContext& context);

}  // namespace quorate::sql
