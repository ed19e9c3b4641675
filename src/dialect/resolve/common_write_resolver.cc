// Resolves a WITH clause that has writes. SQLite has none there, so each common table up to the last write
// becomes one of Translation::steps, and then a query of the rows that the step has returned.
#include <fmt/format.h>

#include "dialect/functions/row_functions.h"
#include "dialect/resolve/resolver.h"
#include "dialect/syntax/statement.h"

namespace quorate::sql {

void Resolver::resolve_common_step(std::span<CommonTable> tables, size_t index, const Scope& scope) {
  const CommonTable& table = tables[index];
  CommonTableState& state = scope.common_tables.at(to_lower(table.name));
  rewriter_.number_all_parameters();
  const auto render_clause = [&](uint32_t end) {
    return "WITH " + rewriter_.render_range({tables.front().name_index, end});
  };
  Translation step;
  if (table.write != nullptr) {
    std::vector<OutputColumn> outputs;
    ResolvedColumns columns = resolve_write(*table.write, scope);
    for (const ResolvedColumn& column : columns) outputs.push_back({column.name});
    const ResolvedColumns names = name_columns(outputs);
    for (size_t column_index = 0; column_index < columns.size(); ++column_index)
      columns[column_index].sql_name = names[column_index].sql_name;
    state.columns = std::move(columns);
    step.text = fmt::format("{} {}", index == 0 ? "" : render_clause(tables[index - 1].body_range.end + 1),
                            rewriter_.render_range(table.body_range));
  } else {
    if (!state.columns) resolve_common_table(state, scope);
    step.text = fmt::format("{} SELECT * FROM {}", render_clause(table.body_range.end + 1),
                            rewriter_.render_range({table.name_index, table.name_index + 1}));
  }
  const ResolvedColumns& columns = *state.columns;
  if (columns.size() > kMaxFunctionColumnCount)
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
      columns.empty()
          ? "SELECT 1"
          : fmt::format("SELECT {} FROM {}(quorate_pack({}, 'packed_rows', 1, ?{})) LIMIT -1 OFFSET 0",
                        fmt::join(items, ", "), kFunctionTableName, columns.size(),
                        context_.parameters.size() + context_.steps.size()));
}

}  // namespace quorate::sql
