#include "dialect/resolve/scope.h"

namespace quorate::sql {

std::string Source::format_reference(const ResolvedColumn& column) const {
  if (!column.substitute.empty()) return column.substitute;
  return quote_identifier(name) + "." +
         quote_identifier(column.sql_name.empty() ? column.name : column.sql_name);
}

ColumnMatch find_source_column(std::span<const Source> sources, std::string_view table,
                               std::string_view name) {
  ColumnMatch match;
  for (const Source& source : sources) {
    if (table.empty() ? source.needs_qualifier : !equals_ignoring_case(source.name, table)) continue;
    for (const ResolvedColumn& column : source.columns) {
      if ((table.empty() && column.is_merged) || !equals_ignoring_case(column.name, name)) continue;
      match = {.source = &source, .column = &column, .is_ambiguous = match.column != nullptr};
    }
    if (!table.empty() && match.column != nullptr) break;
  }
  return match;
}

ColumnMatch Scope::find_column(std::string_view table, std::string_view name) const {
  ColumnMatch match = find_source_column(std::span(sources).subspan(first_visible_index), table, name);
  if (match.column == nullptr) return parent != nullptr ? parent->find_column(table, name) : match;
  match.scope = this;
  return match;
}

}  // namespace quorate::sql
