// The index of a DEFERRABLE unique key accepts duplicates, and SQLite reports each key that a write finds in
// it. Only those keys are looked up when the statement or the transaction ends, so one that has been rolled
// back or corrected does no harm. See patches/sqlite/unique-key-options.patch.
#pragma once

#include "sql/transaction_context.h"

namespace quorate::sql {

void register_duplicate_function(TransactionContext& context);

// Throws 23505 if several rows have a reported key. Without `includes_deferred`, those that may wait remain.
void check_reported_keys(TransactionContext& context, bool includes_deferred);

// Likewise for all rows of `table`.
void check_no_duplicates(TransactionContext& context, const std::string& table, const StoredConstraint& key);

}  // namespace quorate::sql
