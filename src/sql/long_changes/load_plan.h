// What a load depends on, and the protection of those tables' definitions.
#pragma once

#include "sql/compiled_statement.h"

namespace quorate::sql {

// `insert` is the translation of a COPY into `table`.
LoadPlan plan_load(TransactionContext& context, const std::string& table, const CompiledStatement& insert);

// See LoadDefinition::schema_digest.
Digest hash_locked_definitions(TransactionContext& context, std::span<const TableLock> locks);

// Runs `change_schema`, a statement with that `verb`. Throws as LoadLocks does if it has changed a table that
// a load has locked. The caller must then roll the transaction back.
void guard_locked_definitions(TransactionContext& context, std::string_view verb,
                              absl::FunctionRef<void()> change_schema);

}  // namespace quorate::sql
