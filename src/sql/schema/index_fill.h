// Gives indexes their entries, at once or from a build in steps. Call these inside Connection::run_as_ddl.
#pragma once

#include "dialect/syntax/token_cursor.h"
#include "sql/transaction_context.h"

namespace quorate::sql {

// A CREATE INDEX that `action` compiles and runs leaves its index empty. fill_index must follow.
void run_without_index_fill(Connection& connection, absl::FunctionRef<void()> action);

// The name of a unique index whose entries the index of a new constraint on the same columns may take.
inline constexpr const char* kOfferedIndex = "quorate_internal_offered";

// Replaces the entries of the index `name` of sqlite_schema by those of its table's rows. Returns whether
// they come from another index. For a constraint, that was unique even if the constraint is deferrable.
// Throws 23505 for a duplicate, or as claim_change does.
bool fill_index(TransactionContext& context, const std::string& name);

// Runs REINDEX, in PostgreSQL's forms and in SQLite's.
void run_reindex(TransactionContext& context, TokenCursor& cursor);

}  // namespace quorate::sql
