// The functions of advisory locks, and those to which the translation reduces FOR UPDATE and FOR SHARE.
//
// On the client's node they report to the statement's LockProbe, and add each answer that could differ to its
// Expectation. The master repeats those answers, and any other call is a conflict. Without a probe or an
// expectation, as in a job, a statement locks no row: it is then part of one command, which overlaps with no
// other.
#pragma once

#include "sql/transaction_context.h"

namespace quorate::sql {

void register_lock_functions(TransactionContext& context);

// Whether a statement has failed because it asked for a lock without a LockProbe. Its text need not show
// that, as if it calls a function. On the client's node, it must run again with one.
bool is_missing_probe(const Error& error);

// Call after a replayed statement has succeeded. Throws 40001 if its answers no longer fit its rows.
void finish_lock_replay(const TransactionContext& context);

// LockKey::value of a row. `key` has its primary key in the order of the table's columns, or else its rowid.
int64_t hash_row_key(std::span<const Value> key);

}  // namespace quorate::sql
