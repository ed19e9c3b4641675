// The views and triggers whose translations rely on a table's keys: GROUP BY a primary key admits the table's
// other columns, DELETE ... USING finds rows by it, and ON CONFLICT ON CONSTRAINT lists a key's columns. Call
// these inside Connection::run_as_ddl.
#pragma once

#include "dialect/catalog/stored_table.h"
#include "sql/transaction_context.h"

namespace quorate::sql {

// Runs `drop_key`, which removes the primary key of `table`. Throws 2BP01 if a view needs that key, or with
// `cascades` drops the view.
void release_grouped_views(TransactionContext& context, const std::string& table, std::string_view change,
                           bool cascades, absl::FunctionRef<void()> drop_key);

// Call after a statement that may have changed the keys of `table`, whose definition was `earlier`.
// Translates the triggers again, and throws 2BP01 for one that needs the former primary key.
void refresh_key_triggers(TransactionContext& context, const StoredTable& earlier);

}  // namespace quorate::sql
