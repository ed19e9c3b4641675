#include "dialect/resolve/scope.h"

namespace quorate::sql {

const ResolvedColumn* Scope::find_column(std::string_view table, std::string_view name) const {
  for (const Source& source : sources) {
    if (table.empty() ? source.needs_qualifier : !equals_ignoring_case(source.name, table)) continue;
    if (const ResolvedColumn* column = find_by_name(source.columns, name)) return column;
  }
  return parent != nullptr ? parent->find_column(table, name) : nullptr;
}

const ResolvedColumns* Scope::find_common_table(std::string_view name) const {
  if (const auto entry = common_tables.find(to_lower(name)); entry != common_tables.end())
    return &entry->second;
  return parent != nullptr ? parent->find_common_table(name) : nullptr;
}

}  // namespace quorate::sql
