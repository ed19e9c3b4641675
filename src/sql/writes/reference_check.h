// Checks of foreign keys that SQLite does not make.
#pragma once

#include "sql/transaction_context.h"

namespace quorate::sql {

// The types of column `index` of a key of `table`, and of its parent column. kUnknown if that is missing.
std::pair<DeclaredType, DeclaredType> get_key_types(Schema& schema, const std::string& table,
                                                    const ForeignKey& key, size_t index);

// Holds for a row of `table`, under the name "child", that lacks the parent of `key`.
std::string format_orphan_condition(Schema& schema, const std::string& table, const ForeignKey& key);

// A query that returns a row if any row that meets `condition` lacks the parent of a checked key.
std::string format_orphan_query(SchemaCache& schema, const std::string& table,
                                const std::function<bool(const ForeignKey&)>& is_checked,
                                std::string_view condition = "");

}  // namespace quorate::sql
