#include "sql/schema/name_checks.h"

#include <fmt/format.h>

#include "base/sqlstate.h"
#include "dialect/resolve/scope.h"
#include "dialect/syntax/token_cursor.h"
#include "dialect/types/conversion.h"
#include "sql/schema/dependents.h"

namespace quorate::sql {
namespace {

// Returns the table of the constraint that has the index `name`, unless one of `objects` has that name.
std::optional<std::string> find_constraint_table(SchemaCache& schema, const std::string& name,
                                                 std::span<const SchemaObject> objects) {
  std::vector<SchemaObject> tables;
  for (const SchemaObject& object : objects) {
    if (object.type != "trigger" && equals_ignoring_case(object.name, name)) return std::nullopt;
    // Only a declared name counts: a generated one changes with a rename, unlike PostgreSQL's.
    if (object.type == "table" && to_lower(object.sql).find(name) != std::string::npos)
      tables.push_back(object);
  }
  for (const CatalogClass& entry : load_catalog_classes(schema, tables)) {
    if (!entry.constraint_type.empty() && equals_ignoring_case(entry.name, name)) return entry.table_name;
  }
  return std::nullopt;
}

// SQLite gives a repeated name a suffix.
void check_view_columns(Connection& connection, const SchemaObject& view, std::string_view text) {
  std::set<std::string, std::less<>> names;
  for (const Row& row : run_pragma(connection, "table_xinfo", view.name)) {
    const std::string name = get_text(row[kColumnName]);
    if (const std::string_view stem = strip_duplicate_suffix(name);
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

bool check_index_name(SchemaCache& schema, std::string_view text, std::span<const SchemaObject> objects) {
  TokenCursor cursor(text);
  while (!cursor.accept_token("INDEX")) cursor.read_token();
  cursor.accept_token("CONCURRENTLY");
  cursor.accept_sequence({"IF", "EXISTS"});
  const bool is_conditional = cursor.accept_sequence({"IF", "NOT", "EXISTS"});
  const std::string name = to_lower(unquote_token(cursor.peek_token(cursor.peek_token(1).is(".") ? 2 : 0)));
  const std::optional<std::string> table = find_constraint_table(schema, name, objects);
  if (!table || is_conditional) return !table;
  if (cursor.get_token(0).is("CREATE"))
    throw SqlException(sqlstate::kDuplicateTable, fmt::format("relation \"{}\" already exists", name));
  throw SqlException(
      Error{.sqlstate = kDependentObjectsStillExist,
            .message = fmt::format(R"(cannot drop index "{}" because a constraint of table "{}" requires it)",
                                   name, *table),
            .hint = "Create a new table, copy the rows, drop the old table and rename the new one."});
}

void check_column_names(TransactionContext& context, const SchemaObject& object, std::string_view text) {
  if (object.type == "view") check_view_columns(context.connection, object, text);
  if (object.type == "trigger") check_trigger_columns(*context.schema.find_table(object.table_name), object);
}

}  // namespace quorate::sql
