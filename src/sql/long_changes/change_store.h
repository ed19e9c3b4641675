// The internal table of stepped changes.
#pragma once

#include "sql/long_changes/stepped_change.h"
#include "sql/transaction_context.h"

namespace quorate::sql {

std::vector<SteppedChange> list_changes(TransactionContext& context);
std::optional<SteppedChange> find_change(TransactionContext& context, int64_t id);
// The first call in a database must be inside Connection::run_as_ddl.
void write_change(TransactionContext& context, const SteppedChange& change);
void remove_change(TransactionContext& context, int64_t id);

// Calls ChangeHandler::undo_change, unless the change has failed. It keeps the row.
void undo_change(TransactionContext& context, const SteppedChange& change);

// Whether a change of `table` exists, and has not failed.
bool has_table_change(TransactionContext& context, const std::string& table);

}  // namespace quorate::sql
