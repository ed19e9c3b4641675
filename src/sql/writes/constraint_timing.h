// SET CONSTRAINTS. SQLite checks a deferred foreign key only at the commit, so the keys that a transaction
// has made immediate are also checked after each of its writes.
#pragma once

#include "dialect/syntax/token_cursor.h"
#include "sql/transaction_context.h"

namespace quorate::sql {

// `cursor` is at the statement's first token.
void set_constraint_timing(TransactionContext& context, TokenCursor& cursor);

// Whether the transaction has violated a deferred foreign key, and not yet repaired that.
bool has_deferred_violation(TransactionContext& context);

// Whether SET CONSTRAINTS has made the deferred key of that name immediate.
bool is_made_immediate(const TransactionContext& context, const std::string& key_name);

// Throws 23503 if a row violates a key that `context.constraint_timing` makes immediate.
void check_immediate_keys(TransactionContext& context);

}  // namespace quorate::sql
