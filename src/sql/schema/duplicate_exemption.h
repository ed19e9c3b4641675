// Keeps the rows whose keys a migration makes equal.
#pragma once

#include "sql/transaction_context.h"

namespace quorate::sql {

// Stores the CREATE UNIQUE INDEX of `index` and builds it. If keys are equal, a predicate leaves out all but
// the first row of each, so that the index still refuses new duplicates, and a second index serves the
// queries. Returns a warning in that case.
std::optional<std::string> build_unique_index(TransactionContext& context, const SchemaObject& index);

// Turns the UNIQUE constraints of `table` into indexes of the same names, which can have a predicate.
void convert_unique_constraints(TransactionContext& context, const std::string& table);

}  // namespace quorate::sql
