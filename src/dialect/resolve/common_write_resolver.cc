// Resolves a WITH clause that has writes. SQLite has none there, so each common table up to the last write
// becomes one of Translation::steps, and then a query of the rows that the step has returned.
#include <fmt/format.h>

#include "dialect/functions/row_functions.h"
#include "dialect/lower/lowerings.h"
#include "dialect/resolve/resolver.h"
#include "dialect/syntax/statement.h"

namespace quorate::sql {
namespace {

// The rows of the step that is the parameter `parameter_number`.
std::string format_step_scan(size_t column_count, size_t parameter_number) {
  return fmt::format("{}(quorate_pack({}, 'packed_rows', 1, ?{}))", kFunctionTableName, column_count,
                     parameter_number);
}

std::vector<std::string> list_stored_columns(const Table& table) {
  std::vector<std::string> names;
  for (const TableColumn& column : table.columns) {
    if (!column.is_hidden) names.push_back(column.name);
  }
  return names;
}

std::string format_keys(const Source& table, std::string_view qualifier) {
  std::vector<std::string> keys = list_row_keys(table, "this write in a WITH clause");
  for (std::string& key : keys) key = quote_identifier(qualifier) + "." + quote_identifier(key);
  return fmt::to_string(fmt::join(keys, ", "));
}

}  // namespace

void Resolver::resolve_common_step(std::span<CommonTable> tables, size_t index, const Scope& scope) {
  const CommonTable& table = tables[index];
  CommonTableState& state = scope.common_tables.at(to_lower(table.name));
  rewriter_.number_all_parameters();
  const auto render_clause = [&](uint32_t end) {
    return "WITH " + rewriter_.render_range({tables.front().name_index, end});
  };
  Translation step;
  size_t tracking_column_count = 0;
  if (table.write != nullptr) {
    std::vector<OutputColumn> outputs;
    ResolvedColumns columns = resolve_write(*table.write, scope);
    complete_column_names(table, columns, cursor_);
    for (const ResolvedColumn& column : columns) outputs.push_back({column.name});
    const ResolvedColumns names = name_columns(outputs);
    for (size_t column_index = 0; column_index < columns.size(); ++column_index)
      columns[column_index].sql_name = names[column_index].sql_name;
    const std::vector<std::string> items = track_changed_rows(table, columns.size());
    tracking_column_count = items.size();
    step.text =
        fmt::format("{} {}{}{}", index == 0 ? "" : render_clause(tables[index - 1].body_range.end + 1),
                    rewriter_.render_range(table.body_range),
                    items.empty()     ? ""
                    : columns.empty() ? " RETURNING "
                                      : ", ",
                    fmt::join(items, ", "));
    step.tracks_changed_rows = !items.empty();
    step.is_merge_action = table.name.starts_with(kMergeActionPrefix);
    state.columns = std::move(columns);
  } else {
    if (!state.columns) resolve_common_table(state, scope);
    step.text = fmt::format("{} SELECT * FROM {}", render_clause(table.body_range.end + 1),
                            rewriter_.render_range({table.name_index, table.name_index + 1}));
  }
  const ResolvedColumns& columns = *state.columns;
  if (columns.size() + tracking_column_count > kMaxFunctionColumnCount)
    cursor_.throw_unsupported(table.name_index, fmt::format("beside a write, a WITH query of over {} columns",
                                                            kMaxFunctionColumnCount));
  step.has_index_predicate = context_.has_index_predicate;
  context_.steps.push_back(std::move(step));
  std::vector<std::string> items;
  for (const ResolvedColumn& column : columns)
    items.push_back(
        fmt::format("{} AS {}", format_function_column(items.size() + 1), quote_identifier(column.sql_name)));
  rewriter_.overwrite_range(
      table.body_range,
      columns.empty() ? "SELECT 1"
                      : fmt::format("SELECT {} FROM {} LIMIT -1 OFFSET 0", fmt::join(items, ", "),
                                    format_step_scan(columns.size() + tracking_column_count,
                                                     context_.parameters.size() + context_.steps.size())));
}

// In PostgreSQL no part of a statement sees the changes of another, whereas a step sees those of earlier
// ones. So the step returns the keys of its new rows, and its old rows if a query may read them.
std::vector<std::string> Resolver::track_changed_rows(const CommonTable& table, size_t column_count) {
  const Write& write = *table.write;
  const Table& definition = get_table(write.target);
  bool is_named = false;
  bool is_read = false;
  for (uint32_t index = table.body_range.end; index < cursor_.get_token_count(); ++index) {
    const Token& token = cursor_.get_token(index);
    if (!token.is_identifier() || cursor_.get_token(index + 1).is(".") ||
        !equals_ignoring_case(unquote_token(token),
                              write.target.name.substr(write.target.schema_prefix_size)))
      continue;
    is_named = true;
    is_read |= !cursor_.get_token(index - 1).is_any({"UPDATE", "INTO"}) &&
               !cursor_.get_token(index - 2).is("DELETE");
  }
  if (!is_named || !definition.view_sql.empty()) return {};
  const Source target{definition.name, get_columns(definition)};
  const std::vector<std::string> keys = list_row_keys(target, "this write in a WITH clause");
  std::vector<std::string> items;
  const auto add_items = [&](std::span<const std::string> names, std::string_view row) {
    std::vector<std::string> columns;
    for (const std::string& name : names) {
      items.push_back(quote_identifier(row) + "." + quote_identifier(name));
      columns.push_back(format_function_column(column_count + items.size()));
    }
    return fmt::to_string(fmt::join(columns, ", "));
  };
  const std::string new_keys = add_items(keys, definition.name);
  const bool has_old_rows = is_read && (write.is_delete || !write.assignments.empty());
  const std::string old_row = write.is_delete ? definition.name : "quorate_old";
  const std::string old_key = has_old_rows ? add_items(std::span(keys).first(1), old_row) : "";
  const std::string old_columns = has_old_rows ? add_items(list_stored_columns(definition), old_row) : "";
  const std::string scan =
      format_step_scan(column_count + items.size(), context_.parameters.size() + context_.steps.size() + 1);
  ChangedRows& rows = changed_rows_[to_lower(definition.name)];
  rows.new_keys +=
      fmt::format("{}SELECT {} FROM {}", rows.new_keys.empty() ? "" : " UNION ALL ", new_keys, scan);
  if (has_old_rows)
    rows.old_rows +=
        fmt::format(" UNION ALL SELECT {} FROM {} WHERE {} NOT NULL", old_columns, scan, old_key);
  return items;
}

void Resolver::restore_changed_rows(const TableReference& table, const Table& definition) {
  const auto rows = changed_rows_.find(to_lower(definition.name));
  if (rows == changed_rows_.end()) return;
  rewriter_.replace_range(
      table.name_range,
      fmt::format("(SELECT {} FROM {} WHERE ({}) NOT IN ({}){})",
                  quote_identifiers(list_stored_columns(definition)), quote_identifier(definition.name),
                  format_keys({definition.name, get_columns(definition)}, definition.name),
                  rows->second.new_keys, rows->second.old_rows));
}

// As in PostgreSQL, only one of two changes of a row takes place.
void Resolver::skip_changed_rows(const Write& write, const Source& target) {
  const auto rows = changed_rows_.find(to_lower(write.target.name));
  if (rows == changed_rows_.end() || write.source != nullptr || write.has_default_values) return;
  const std::string test =
      fmt::format("({}) NOT IN ({})", format_keys(target, target.get_sql_name()), rows->second.new_keys);
  if (!write.block.conditions.empty())
    return rewriter_.wrap_range(write.block.conditions.front().range, test + " AND (", ")");
  rewriter_.wrap_range({write.first_token_index, write.block.source_range.end}, "", " WHERE " + test);
}

}  // namespace quorate::sql
