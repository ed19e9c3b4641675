#include "sql/schema/name_checks.h"

#include <fmt/format.h>

#include "base/sqlstate.h"
#include "dialect/resolve/scope.h"
#include "dialect/syntax/table_names.h"
#include "dialect/syntax/token_cursor.h"
#include "dialect/types/conversion.h"
#include "sql/schema/dependents.h"

namespace quorate::sql {
namespace {

// SQLite gives a repeated name a suffix.
void check_view_columns(TransactionContext& context, const SchemaObject& view, std::string_view text) {
  const std::vector<TableColumn>& columns = context.schema.find_table(view.name)->columns;
  std::set<std::string> names;
  for (const Row& row : run_pragma(context.connection, "table_xinfo", view.name)) {
    const std::string name = get_text(row[kColumnName]);
    if (const std::string& stem = columns.at(names.size()).name;
        names.contains(stem) && text.find(name) == std::string::npos) {
      throw SqlException(Error{.sqlstate = sqlstate::kDuplicateColumn,
                               .message = fmt::format("column \"{}\" specified more than once", stem),
                               .hint = "Give each column of the view its own name with AS."});
    }
    names.insert(name);
  }
}

void check_trigger_columns(const Table& table, const SchemaObject& trigger) {
  for (const std::string& name : find_trigger_targets(trigger, table.name).columns) {
    if (find_by_name(table.columns, name) != nullptr || Token{.text = name}.is_any({"rowid", "_rowid_"}) ||
        std::ranges::count(table.columns, name, &TableColumn::sql_name) != 0)
      continue;
    throw SqlException(sqlstate::kUndefinedColumn,
                       fmt::format(R"(column "{}" of relation "{}" does not exist)", name, table.name));
  }
}

}  // namespace

void check_column_names(TransactionContext& context, const SchemaObject& object, std::string_view text) {
  if (object.type == "view") check_view_columns(context, object, text);
  if (object.type == "trigger") check_trigger_columns(*context.schema.find_table(object.table_name), object);
}

}  // namespace quorate::sql
