// What a load depends on, and the protection of those tables' definitions.
#pragma once

#include "sql/compiled_statement.h"

namespace quorate::sql {

// `insert` is the translation of a COPY into `table`.
LoadPlan plan_load(TransactionContext& context, const std::string& table, const CompiledStatement& insert);

// See LoadDefinition::schema_digest.
Digest hash_locked_definitions(TransactionContext& context, std::span<const TableLock> locks);

// Runs `change_schema`, and calls LoadLocks::report_schema_conflict if that has changed or replaced a table
// that a load has locked. After an exception, the caller must roll the transaction back. Each statement of a
// DO needs a call of its own, since the next may restore the name and the definition.
void guard_locked_definitions(TransactionContext& context, absl::FunctionRef<void()> change_schema);

}  // namespace quorate::sql
