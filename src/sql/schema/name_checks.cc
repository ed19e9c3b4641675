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

struct ConstraintIndex {
  CatalogClass entry;
  bool has_declared_name = false;
};

// Returns the index of a constraint that the catalog calls `name`, unless one of `objects` has that name.
std::optional<ConstraintIndex> find_constraint_index(SchemaCache& schema, const std::string& name,
                                                     std::span<const SchemaObject> objects) {
  std::vector<SchemaObject> tables;
  for (const SchemaObject& object : objects) {
    if (object.type != "trigger" && equals_ignoring_case(object.name, name)) return std::nullopt;
    // The name is generated from the table's, or else declared.
    if (object.type == "table" &&
        (name.starts_with(to_lower(object.name)) || to_lower(object.sql).find(name) != std::string::npos))
      tables.push_back(object);
  }
  const auto declares_name = [&](const Token& token, const Token& next) {
    return token.is("CONSTRAINT") && equals_ignoring_case(unquote_token(next), name);
  };
  std::optional<ConstraintIndex> index;
  for (const SchemaObject& table : tables) {
    for (CatalogClass& entry : load_catalog_classes(schema, {&table, 1})) {
      if (entry.constraint_type.empty() || !equals_ignoring_case(entry.name, name)) continue;
      index = {std::move(entry), has_token(table.sql, declares_name)};
      if (index->has_declared_name) return index;
    }
  }
  return index;
}

// Whether the rest of a CREATE INDEX statement has exactly the table and the columns of `index`.
bool matches_index(TokenCursor& cursor, const CatalogClass& index) {
  const auto accept_name = [&](const std::string& name) {
    return !cursor.is_at_end() && equals_ignoring_case(unquote_token(cursor.read_token()), name);
  };
  while (!cursor.accept_token("ON")) cursor.read_token();
  if (cursor.peek_token(1).is(".") && !(accept_name("public") && cursor.accept_token("."))) return false;
  if (!accept_name(index.table_name)) return false;
  cursor.accept_sequence({"USING", "btree"});
  for (const CatalogColumn& column : index.columns) {
    if (!cursor.accept_any({"(", ","}) || !accept_name(column.name)) return false;
    cursor.accept_token("ASC");
  }
  return cursor.accept_token(")") && !cursor.peek_token().is_any({"WHERE", "NULLS", "INCLUDE"});
}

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

bool check_index_name(SchemaCache& schema, std::string_view text, std::span<const SchemaObject> objects) {
  TokenCursor cursor(text);
  while (!cursor.accept_token("INDEX")) cursor.read_token();
  cursor.accept_token("CONCURRENTLY");
  cursor.accept_sequence({"IF", "EXISTS"});
  const bool is_conditional = cursor.accept_sequence({"IF", "NOT", "EXISTS"});
  const std::string name = to_lower(unquote_token(cursor.peek_token(cursor.peek_token(1).is(".") ? 2 : 0)));
  const std::optional<ConstraintIndex> index = find_constraint_index(schema, name, objects);
  if (!index) return true;
  // A generated name follows a rename, so it may be free in PostgreSQL, which would then create the index.
  if (is_conditional && (index->has_declared_name || matches_index(cursor, index->entry))) return false;
  const std::string& table = index->entry.table_name;
  if (cursor.get_token(0).is("CREATE")) {
    throw SqlException(Error{
        .sqlstate = sqlstate::kDuplicateTable,
        .message = fmt::format("relation \"{}\" already exists", name),
        .hint =
            fmt::format("A constraint of table \"{}\" has that name. Give the index another one.", table)});
  }
  throw SqlException(
      Error{.sqlstate = kDependentObjectsStillExist,
            .message = fmt::format(R"(cannot drop index "{}" because a constraint of table "{}" requires it)",
                                   name, table),
            .hint = "Create a new table, copy the rows, drop the old table and rename the new one."});
}

void check_column_names(TransactionContext& context, const SchemaObject& object, std::string_view text) {
  if (object.type == "view") check_view_columns(context, object, text);
  if (object.type == "trigger") check_trigger_columns(*context.schema.find_table(object.table_name), object);
}

}  // namespace quorate::sql
