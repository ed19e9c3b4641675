// The statements on materialized views. Call them inside Connection::run_as_ddl.
#pragma once

#include "dialect/catalog/materialized_views.h"
#include "dialect/syntax/token_cursor.h"
#include "sql/transaction_context.h"

namespace quorate::sql {

// Returns the command tag.
std::string create_materialized_view(TransactionContext& context, TokenCursor& cursor);
void refresh_materialized_view(TransactionContext& context, TokenCursor& cursor);

// The entry of its table. Throws 42P01 or 42809.
CatalogEntry get_materialized_view(TransactionContext& context, const std::string& name);
// Throws 42809 if `table` is a materialized view.
void check_not_materialized(const CatalogEntry& table);

}  // namespace quorate::sql
