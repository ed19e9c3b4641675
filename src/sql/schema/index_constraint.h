#pragma once

#include "sql/transaction_context.h"

namespace quorate::sql {

// Runs ADD [CONSTRAINT name] {UNIQUE | PRIMARY KEY} USING INDEX, which reads no row for the key. `text`
// follows ADD. Returns false, and does nothing, if it is another constraint. Call it inside
// Connection::run_as_ddl.
bool try_add_constraint_using_index(TransactionContext& context, const CatalogEntry& table,
                                    std::string_view text);

}  // namespace quorate::sql
