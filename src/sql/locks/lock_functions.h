// The functions of advisory locks, and those to which the translation reduces FOR UPDATE and FOR SHARE.
//
// On the client's node they report to the statement's LockProbe, and add each answer that could differ to its
// Expectation. The master repeats those answers. Without either, as in a job, a statement locks no row: it is
// then part of one command, which overlaps with no other.
#pragma once

#include "sql/transaction_context.h"

namespace quorate::sql {

void register_lock_functions(TransactionContext& context);

// LockKey::value of a row. `key` has its primary key in the order of the table's columns, or else its rowid.
int64_t hash_row_key(std::span<const Value> key);

}  // namespace quorate::sql
