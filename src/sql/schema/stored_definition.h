// Edits of sqlite_schema, inside Connection::run_as_ddl.
#pragma once

#include "sql/transaction_context.h"

namespace quorate::sql {

// Runs `edit` while sqlite_schema is writable, and loads the schema again. Throws if SQLite refuses the
// result.
void edit_schema(TransactionContext& context, absl::FunctionRef<void()> edit);

// Keeps the object's row, whose position orders triggers.
void store_definition(TransactionContext& context, const SchemaObject& object, const std::string& sql);

// Returns the present text of the table `name`.
SchemaObject load_table_object(TransactionContext& context, const std::string& name);

}  // namespace quorate::sql
