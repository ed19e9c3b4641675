// A view or a trigger is stored as translated for the column and parameter types at its creation, and
// outlives the tables, views and procedures that it names. These functions keep those from coming back with
// other types, or with other defaults or positions where a trigger relies on them. Call them inside
// Connection::run_as_ddl.
#pragma once

#include "sql/schema/dependents.h"

namespace quorate::sql {

// Before `relation` is dropped, stores its column types for each view or trigger that names it.
void record_dropped_columns(TransactionContext& context, const std::string& relation);

// After a schema change, throws 2BP01 if a recorded column exists again with another type. Deletes the
// records of columns that are back, and of views and triggers that are gone.
void check_dropped_columns(TransactionContext& context);

// The counterparts for a procedure that a definition enqueues. Call each before the change.
void record_dropped_procedure(TransactionContext& context, const ProcedureDetails& procedure);
void check_new_procedure(TransactionContext& context, const ProcedureDetails& procedure);

}  // namespace quorate::sql
