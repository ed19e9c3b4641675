// A view or a trigger is stored as translated for the column types at its creation, and outlives the tables
// and views that it names. These functions keep such a relation from coming back with other types. Call them
// inside Connection::run_as_ddl.
#pragma once

#include "sql/transaction_context.h"

namespace quorate::sql {

inline constexpr const char* kDependentObjectsStillExist = "2BP01";

// Before `relation` is dropped, stores its column types for each view or trigger that names it.
void record_dropped_columns(TransactionContext& context, const std::string& relation);

// After a schema change, throws 2BP01 if a recorded column exists again with another type. Deletes the
// records of columns that are back, and of views and triggers that are gone.
void check_dropped_columns(TransactionContext& context);

}  // namespace quorate::sql
