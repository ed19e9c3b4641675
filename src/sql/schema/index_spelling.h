// A query or an upsert finds an expression or partial index only if it has the same spelling. These functions
// give definitions of release 2843095 that of this release. Each takes a migration's context.
#pragma once

#include "sql/transaction_context.h"

namespace quorate::sql {

// Returns the new text of a CREATE INDEX statement.
std::string respell_index(TransactionContext& context, std::string_view stored_text);

// Returns the text of a view or trigger, with the calls and conflict targets that match respell_index.
std::string respell_index_uses(TransactionContext& context, std::string_view stored_text);

}  // namespace quorate::sql
