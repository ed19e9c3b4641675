// Gives indexes their entries, at once or from a build in steps. Call these inside Connection::run_as_ddl.
#pragma once

#include "dialect/syntax/token_cursor.h"
#include "sql/transaction_context.h"

namespace quorate::sql {

// A CREATE INDEX that `action` compiles and runs leaves its index empty. fill_index must follow.
void run_without_index_fill(Connection& connection, absl::FunctionRef<void()> action);

// Replaces the entries of the index `name` of sqlite_schema by those of its table's rows. Throws 23505 for a
// duplicate, or as claim_change does.
void fill_index(TransactionContext& context, const std::string& name);

// Gives each of two indexes of one table the entries of the other. Returns false, and does nothing, unless
// their entries have the same fields in the same order.
bool try_exchange_entries(TransactionContext& context, const std::string& left, const std::string& right);

// Runs REINDEX, in PostgreSQL's forms and in SQLite's.
void run_reindex(TransactionContext& context, TokenCursor& cursor);

}  // namespace quorate::sql
