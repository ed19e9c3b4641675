#include "sql/schema/dropped_columns.h"

#include <map>

#include "dialect/resolve/scope.h"
#include "dialect/syntax/token_cursor.h"
#include "dialect/translator.h"

namespace quorate::sql {
namespace {

constexpr std::string_view kDroppedColumnTable = "quorate_internal_dropped_columns";
// The column name that is recorded for a view whose own table is missing. No later types match it.
constexpr std::string_view kUnknownColumns = "*";

using ColumnTypes = std::map<std::string, std::string>;  // Type names by lower-case column name.

// Returns nothing if `relation` does not exist, or is a view of a table that does not.
ColumnTypes get_column_types(Schema& schema, const std::string& relation) {
  const std::string query = "SELECT * FROM " + quote_identifier(relation);
  ColumnTypes types;
  try {
    const Translation translation = translate_statement(query, parse_statement(query), schema, {});
    for (size_t index = 0; index < translation.columns.size(); ++index)
      types.emplace(to_lower(translation.columns[index].name),
                    format_type_name(translation.result_types[index]) +
                        (translation.result_types[index].is_exact ? " (stored as text)" : ""));
  } catch (const SqlException& exception) {
    if (!std::string_view(exception.get_error().sqlstate).starts_with("42")) throw;
  }
  return types;
}

// Also true if `object` only has a column or an alias of that name. A relation's own triggers go with it.
bool may_depend_on(const SchemaObject& object, const std::string& relation) {
  if ((object.type != "view" && object.type != "trigger") ||
      equals_ignoring_case(object.table_name, relation))
    return false;
  Tokenizer tokenizer(object.sql);
  for (Token token = tokenizer.read_token(); token.kind != TokenKind::kEnd; token = tokenizer.read_token()) {
    if (token.is_identifier() && equals_ignoring_case(unquote_token(token), relation)) return true;
  }
  return false;
}

// `record` is a row of kDroppedColumnTable.
[[noreturn]] void throw_dependent_error(const Row& record, const std::string& refusal) {
  const std::string dependent =
      fmt::format("{} {}", get_text(record[2]), quote_identifier(get_text(record[3])));
  throw SqlException(
      Error{.sqlstate = kDependentObjectsStillExist,
            .message = fmt::format("{}, because {} depends on the earlier types", refusal, dependent),
            .hint = fmt::format("Drop {} first, and create it again afterwards.", dependent)});
}

}  // namespace

void record_dropped_columns(TransactionContext& context, const std::string& relation) {
  std::vector<SchemaObject> dependents = context.schema.list_objects();
  if (find_by_name(dependents, relation) == nullptr) return;
  std::erase_if(dependents, [&](const SchemaObject& object) { return !may_depend_on(object, relation); });
  if (dependents.empty()) return;
  ColumnTypes types = get_column_types(context.schema, relation);
  if (types.empty()) types.emplace(kUnknownColumns, "");
  context.connection.run_query(fmt::format(
      "CREATE TABLE IF NOT EXISTS {} (relation TEXT, column_name TEXT, dependent_type TEXT, dependent_name "
      "TEXT, "
      "column_type TEXT, PRIMARY KEY (relation, column_name, dependent_type, dependent_name)) WITHOUT ROWID",
      kDroppedColumnTable));
  for (const SchemaObject& dependent : dependents) {
    for (const auto& [column, type] : types) {
      context.connection.run_query(
          fmt::format("REPLACE INTO {} VALUES (?1, ?2, ?3, ?4, ?5)", kDroppedColumnTable),
          {to_lower(relation), column, dependent.type, dependent.name, type});
    }
  }
}

void check_dropped_columns(TransactionContext& context) {
  context.schema.clear();
  if (context.schema.find_table(kDroppedColumnTable) == nullptr) return;
  context.connection.run_query(fmt::format(
      "DELETE FROM {} WHERE (dependent_type, dependent_name) NOT IN (SELECT type, name FROM sqlite_schema)",
      kDroppedColumnTable));
  std::map<std::string, ColumnTypes> relations;
  for (const Row& row : context.connection.run_query(fmt::format("SELECT * FROM {}", kDroppedColumnTable))) {
    const auto [relation, is_new] = relations.try_emplace(get_text(row[0]));
    if (is_new) relation->second = get_column_types(context.schema, relation->first);
    if (get_text(row[1]) == kUnknownColumns && !relation->second.empty())
      throw_dependent_error(row,
                            fmt::format("{} cannot be created again", quote_identifier(relation->first)));
    const auto column = relation->second.find(get_text(row[1]));
    if (column == relation->second.end()) continue;
    if (column->second != get_text(row[4])) {
      throw_dependent_error(
          row,
          fmt::format("column {} of {} cannot change from type {} to {}", quote_identifier(column->first),
                      quote_identifier(relation->first), get_text(row[4]), column->second));
    }
    context.connection.run_query(
        fmt::format("DELETE FROM {} WHERE relation = ?1 AND column_name = ?2", kDroppedColumnTable),
        {row[0], row[1]});
  }
}

}  // namespace quorate::sql
