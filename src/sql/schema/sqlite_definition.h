// The definitions that SQLite executes itself, with the checks that it lacks. Call these inside
// Connection::run_as_ddl.
#pragma once

#include "sql/plan_cache.h"

namespace quorate::sql {

// Runs CREATE TABLE, INDEX, VIEW or TRIGGER, and records the new object in the catalog. Returns false if IF
// NOT EXISTS skips it. An object that OR REPLACE names must not exist.
bool create_object(TransactionContext& context, StatementPlan& plan);

// Runs an ALTER TABLE of `table` with one action: ADD COLUMN, DROP COLUMN or RENAME. The caller updates the
// catalog. `prepare_column` runs before the existing rows get their values of an added column.
void run_sqlite_alteration(
    TransactionContext& context, const std::string& table, const std::string& text,
    absl::FunctionRef<void()> prepare_column = [] {});

// Drops `object` without regard to its dependents. The caller updates the catalog.
void run_sqlite_drop(TransactionContext& context, const SchemaObject& object);

// Clears what depends on the schema, and throws if a stored trigger relies on what has changed.
void finish_definition(TransactionContext& context);

}  // namespace quorate::sql
