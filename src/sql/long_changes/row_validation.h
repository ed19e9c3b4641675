// Checks a RowRule in steps. A RowTracker records the rows that violate it after a write, and the master
// scans the table for one that has violated it all along. The recorded rows are then checked again, in
// steps and finally by the statement.
#pragma once

#include "sql/long_changes/change_handler.h"
#include "sql/schema/row_rules.h"

namespace quorate::sql {

// Throws `violation` if a row violates `rule`. Returns false if the caller must read the rows instead. Like
// claim_change, it may stop the statement.
bool try_claim_validation(TransactionContext& context, const RowRule& rule, const Error& violation);

const ChangeHandler& get_row_validation_handler();

}  // namespace quorate::sql
