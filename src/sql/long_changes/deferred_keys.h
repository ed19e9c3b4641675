// A step of a load may leave rows that violate a deferred foreign key, since a later statement of its block
// can add their parents. SQLite cannot carry its count of violations from the step to that block. So the load
// only remembers that it had some, and its transaction then validates the deferred keys of its tables.
#pragma once

#include "dialect/catalog/stored_table.h"
#include "sql/long_changes/steps.h"
#include "sql/transaction_context.h"

namespace quorate::sql {

// False if such a key is NOT VALID, since its validation could not tell the loaded rows from the earlier
// ones.
bool can_defer_keys(TransactionContext& context, const LoadDefinition& definition);
bool has_only_deferred_foreign_keys(TransactionContext& context, const std::string& table);
// Lets a step commit although has_deferred_violation.
void reset_deferred_violations(TransactionContext& context);

// For the transaction's own rows. A validation in steps would stop the statement, see only the committed
// rows, and end with a schema change.
void validate_key_without_steps(TransactionContext& context, const std::string& table,
                                const StoredConstraint& key);

// Call when a load with violations is published.
void add_unchecked_tables(TransactionContext& context, const LoadDefinition& definition);
// Throws 23503 if a row of those tables lacks its parent. Without `includes_deferred`, it checks only the
// keys that SET CONSTRAINTS has made immediate.
void check_loaded_keys(TransactionContext& context, bool includes_deferred);
// The same for one `key`, if `table` is one of those. Call before the key stops being deferred.
void check_loaded_key(TransactionContext& context, const CatalogEntry& table, const StoredConstraint& key);

}  // namespace quorate::sql
