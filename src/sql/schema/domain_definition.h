// The statements that define and use domains. See dialect/catalog/domains.h.
#pragma once

#include <absl/functional/function_ref.h>

#include "dialect/syntax/token_cursor.h"
#include "sql/transaction_context.h"

namespace quorate::sql {

// Call these three inside Connection::run_as_ddl.
void create_domain(TransactionContext& context, TokenCursor& cursor);
void alter_domain(TransactionContext& context, TokenCursor& cursor);
// Throws 2BP01 if a definition casts to `domain`. Returns the columns that have it, each with its table.
std::vector<std::pair<CatalogEntry, CatalogEntry>> list_domain_columns(
    TransactionContext& context, const CatalogEntry& domain, std::string_view change,
    const std::set<int64_t>& dropped_oids = {});

// If `text`, a CREATE TABLE or ALTER TABLE, gives a column a domain or takes one from it, passes equivalent
// statements to `run_statement` and returns true. Those have no such column.
bool run_with_base_types(TransactionContext& context, std::string_view text,
                         absl::FunctionRef<void(const std::string&)> run_statement);

}  // namespace quorate::sql
