// A materialized view is a table of its rows, and a hidden view of its query. So it reads and indexes like
// any table, and depends on other objects like any view. Both entries have property::kMaterialized.
#pragma once

#include "dialect/catalog/catalog_entry.h"

namespace quorate::sql {

// Follows the table's name in that of the hidden view.
inline constexpr std::string_view kMaterializedQuerySuffix = " (query)";

inline bool is_materialized_view(const CatalogEntry& entry) {
  return entry.kind == ObjectKind::kTable && entry.has_property(property::kMaterialized);
}

inline bool is_materialized_query(const CatalogEntry& entry) {
  return entry.kind == ObjectKind::kView && entry.has_property(property::kMaterialized);
}

inline std::string get_query_name(const std::string& table) {
  return table + std::string(kMaterializedQuerySuffix);
}

// The inverse of get_query_name.
inline std::string get_materialized_name(const std::string& query) {
  return query.substr(0, query.size() - kMaterializedQuerySuffix.size());
}

}  // namespace quorate::sql
