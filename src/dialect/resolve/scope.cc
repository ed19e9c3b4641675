#include "dialect/resolve/scope.h"

namespace quorate::sql {
namespace {

// An exported definition refers to a view's column "true" by the suffixed name that it has in SQLite.
bool has_name(const ResolvedColumn& column, std::string_view name) {
  return equals_ignoring_case(column.name, name) || (column.has_other_sql_name() && column.sql_name == name &&
                                                     Token{.text = column.name}.is_any({"true", "false"}));
}

}  // namespace

std::string Source::format_reference(const ResolvedColumn& column) const {
  if (!column.substitute.empty()) return column.substitute;
  return quote_identifier(get_sql_name()) + "." +
         quote_identifier(column.sql_name.empty() ? column.name : column.sql_name);
}

std::string Source::format_presence_test() const {
  for (const ResolvedColumn& column : columns) {
    if (column.type.is_not_null) return format_reference(column) + " IS NOT NULL";
  }
  return has_rowid ? quote_identifier(get_sql_name()) + "._rowid_ IS NOT NULL" : "";
}

ColumnMatch find_source_column(std::span<const Source> sources, std::string_view table,
                               std::string_view name) {
  ColumnMatch match;
  for (const Source& source : sources) {
    if (table.empty() ? source.needs_qualifier : !source.has_name(table)) continue;
    for (const ResolvedColumn& column : source.columns) {
      if ((table.empty() && column.is_merged) || !has_name(column, name)) continue;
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

const Source* Scope::find_source(std::string_view name) const {
  for (const Source& source : std::span(sources).subspan(first_visible_index)) {
    if (source.has_name(name)) return &source;
  }
  return parent != nullptr ? parent->find_source(name) : nullptr;
}

bool Scope::has_sql_name(std::string_view sql_name) const {
  const auto is_same = [&](std::string_view name) { return equals_ignoring_case(name, sql_name); };
  return std::ranges::any_of(sources, is_same, &Source::get_sql_name) ||
         std::ranges::any_of(hidden_names, is_same) || (parent != nullptr && parent->has_sql_name(sql_name));
}

bool Scope::has_common_table(std::string_view name) const {
  return common_tables.contains(to_lower(name)) || (parent != nullptr && parent->has_common_table(name));
}

}  // namespace quorate::sql
