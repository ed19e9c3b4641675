// How DDL statements use stepped changes. Call these inside Connection::run_as_ddl.
#pragma once

#include "sql/long_changes/stepped_change.h"
#include "sql/transaction_context.h"

namespace quorate::sql {

// Call it in place of work that reads or writes every row of `request.table`, after the checks that need no
// rows.
// - If the change is ready, removes its row and returns it. The caller takes over what the handler has made.
// - Returns nullopt if the caller must do the work itself, as for a small table.
// - Otherwise it stops the statement, which runs again once the change is ready. The change runs on the
//   committed table, and `request` must then be the same.
// `measured_table` has the rows, if the statement has moved them.
std::optional<SteppedChange> claim_change(TransactionContext& context, ChangeRequest request,
                                          const std::string& measured_table = "");

// Takes the error of a write. If the hidden index of a change has caused it, this throws as
// LoadLocks::throw_index_conflict does. It needs no Connection::run_as_ddl.
void check_unfinished_index(TransactionContext& context, const Error& error);

// Whether an earlier statement of the transaction may have written rows of `table`. It holds alike on all
// nodes for a statement that has ChangeOptions.
bool may_have_written(const TransactionContext& context, const std::string& table);

// Undoes the changes of `table`, whose statements then start again. Call it before its rows are replaced
// other than by writes. With `column`, it concerns only those whose dependencies name that column.
void undo_table_changes(TransactionContext& context, const std::string& table,
                        const std::string& column = "");

// Undoes the changes whose dependencies differ now. It follows every DDL statement.
void undo_outdated_changes(TransactionContext& context);

// Undoes the changes that the transaction has claimed, and that ROLLBACK TO has brought back, since they
// would refuse its writes. Until such a write, a repeated statement can claim them again. Returns whether
// there were any. It needs no Connection::run_as_ddl.
bool undo_released_changes(TransactionContext& context);

}  // namespace quorate::sql
