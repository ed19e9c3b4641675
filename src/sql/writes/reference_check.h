// Checks of foreign keys that SQLite does not make.
#pragma once

#include "sql/transaction_context.h"

namespace quorate::sql {

// The types of column `index` of a key of `table`, and of its parent column. kUnknown if that is missing.
std::pair<DeclaredType, DeclaredType> get_key_types(Schema& schema, const std::string& table,
                                                    const ForeignKey& key, size_t index);

// A query that returns a row if any row that meets `condition` lacks the parent of a checked key.
std::string format_orphan_query(SchemaCache& schema, const std::string& table,
                                const std::function<bool(const ForeignKey&)>& is_checked,
                                std::string_view condition = "");

// Throws 23503 if a row lacks the parent that `column` refers to. ADD COLUMN does not check that.
void check_column_references(TransactionContext& context, const std::string& table,
                             const std::string& column);

}  // namespace quorate::sql
