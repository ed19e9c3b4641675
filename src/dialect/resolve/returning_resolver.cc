// Resolves RETURNING. See patches/sqlite/returning-old-and-joined.patch for the names in its translation.
#include <fmt/ranges.h>

#include "dialect/lower/lowerings.h"
#include "dialect/resolve/resolver.h"

namespace quorate::sql {
namespace {

// The row `name`, which is "old" or "new". SQLite knows it as `sql_name`, and if that is empty the write has
// none.
Source make_row_version(std::string name, const Source& target, const std::string& sql_name,
                        bool may_be_absent) {
  Source version{.name = std::move(name),
                 .columns = target.columns,
                 .needs_qualifier = true,
                 .sql_name = sql_name,
                 .is_null_extended = may_be_absent};
  for (ResolvedColumn& column : version.columns) {
    column.substitute = sql_name.empty() ? "NULL" : version.format_reference(column);
    column.type.is_not_null &= !may_be_absent;
  }
  const auto key = std::ranges::find_if(version.columns, &ResolvedColumn::is_key);
  if (key != version.columns.end()) {
    version.presence_test = key->substitute + " NOT NULL";
  } else if (find_by_name(version.columns, "_rowid_") == nullptr) {
    version.presence_test = sql_name.empty() ? "0" : quote_identifier(sql_name) + "._rowid_ NOT NULL";
  }
  return version;
}

}  // namespace

// `scope` is that of the write's other clauses. In RETURNING, SQLite knows the target only by its table's
// name.
ResolvedColumns Resolver::resolve_returning(Write& write, const Scope& scope) {
  if (write.block.items.empty()) return {};
  Scope returning_scope{.parent = scope.parent, .sources = scope.sources};
  std::vector<Source>& sources = returning_scope.sources;
  if (write.has_upsert) sources.pop_back();
  for (Source& source : std::span(sources).subspan(1)) source.is_joined = true;
  const std::string& table_name = write.target.name;
  if (!write.target.alias.empty()) sources.front().sql_name = table_name;
  const Source target = sources.front();
  const bool inserts = write.source != nullptr || write.has_default_values;
  for (Source version :
       {make_row_version("old", target, write.is_delete ? table_name : "quorate_old", inserts),
        make_row_version("new", target, write.is_delete ? "" : table_name, write.is_delete)}) {
    if (returning_scope.find_source(version.name) == nullptr) sources.push_back(std::move(version));
  }
  sources.push_back({table_name, target.columns, true});
  joined_values_.clear();
  ResolvedColumns columns;
  std::map<const ResultItem*, std::vector<std::string>> references_by_star;
  for (OutputColumn& output : resolve_items(write.block.items, returning_scope)) {
    columns.push_back({std::move(output.name), output.expression->type});
    if (!output.item->expression && (output.item->name || !write.block.tables.empty()) && has_strict_typing())
      references_by_star[output.item].push_back(rewriter_.render_range(output.expression->range));
  }
  for (const auto& [item, references] : references_by_star)
    rewriter_.replace_range(item->range, fmt::to_string(fmt::join(references, ", ")));
  std::string assignments;
  for (size_t index = 0; index < joined_values_.size(); ++index)
    assignments += fmt::format(", quorate_joined_{} = {}", index + 1, joined_values_[index]);
  if (!assignments.empty())
    rewriter_.wrap_range({write.target.name_range.begin, write.block.source_range.begin}, "",
                         std::move(assignments));
  return columns;
}

std::string Resolver::format_reference(const Source& source, const ResolvedColumn& column) {
  std::string reference = source.format_reference(column);
  if (!source.is_joined) return reference;
  joined_values_.push_back(std::move(reference));
  return fmt::format(R"(quorate_joined."{}")", joined_values_.size());
}

// In PostgreSQL, the system column xmax of a returned row is 0 unless an upsert has updated it. Applications
// rely on that.
bool Resolver::resolve_update_marker(Expression& reference, const Scope& scope) {
  const uint32_t index = reference.token_index;
  const Source* old_row = find_by_name(scope.sources, "old");
  if (!cursor_.get_token(index).is("xmax") || !cursor_.get_token(index + 1).is_any({"=", "<>", "!="}) ||
      !cursor_.get_token(index + 2).is("0") || old_row == nullptr || old_row->sql_name != "quorate_old" ||
      !old_row->is_null_extended || old_row->presence_test.empty())
    return false;
  rewriter_.replace_range(reference.range, "(" + old_row->presence_test + ")");
  reference.type = {{Type::kInt4}};
  return true;
}

}  // namespace quorate::sql
