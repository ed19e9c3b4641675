#include "sql/schema/definition_translation.h"

#include <fmt/format.h>

#include <ranges>

#include "base/sqlstate.h"
#include "dialect/resolve/scope.h"
#include "dialect/translator.h"
#include "sql/schema/definition_checks.h"
#include "sql/schema/stored_definition.h"

namespace quorate::sql {
namespace {

// Whether the rows satisfied `condition` at a time, and under a user, that a migration does not know.
bool depends_on_command(std::string_view condition) {
  for (TokenCursor cursor(condition); !cursor.is_at_end();) {
    if (cursor.read_token().is_any({"now", "current_user"}) && cursor.peek_token().is("(")) return true;
  }
  return false;
}

}  // namespace

bool is_local_error(const Error& error) {
  return error.sqlstate.starts_with("53") || error.sqlstate.starts_with("58");
}

std::string translate_definition(TransactionContext& context, const std::string& source) {
  const ParsedStatement parsed = parse_statement(source);
  try {
    return translate_statement(source, parsed, context.schema, {}, Typing::kStrict,
                               /*is_restored_source=*/true)
        .text;
  } catch (const SqlException&) {
    return translate_statement(source, parsed, context.schema, {}, Typing::kLoose).text;
  }
}

std::string translate_table_expression(TransactionContext& context, const Table& table,
                                       const TableExpression& expression, std::string_view source) {
  const TableColumn* column =
      expression.keyword == "CHECK" ? nullptr : find_by_name(table.columns, expression.column);
  const bool has_type = column != nullptr && column->type.type != Type::kUnknown;
  const std::string text = translate_definition(
      context, fmt::format("ALTER TABLE {} ADD quorate_column {} {} {}", quote_identifier(table.name),
                           has_type ? format_type_name(column->type) : "", expression.keyword, source));
  TokenCursor cursor(text);
  while (!cursor.accept_token(expression.keyword)) cursor.read_token();
  const std::string_view value = cursor.get_text({cursor.get_index(), cursor.get_token_count()});
  // A new column of this type would hold the exact form, which the existing one does not.
  if (has_type && column->type == DeclaredType{Type::kNumeric} && !column->type.is_exact)
    return fmt::format("(quorate_cast({0}, {1}, {1}, -1, -1))", value, get_type_oid(Type::kNumeric));
  return std::string(value);
}

void check_rows(TransactionContext& context, const std::string& table, std::string_view condition) {
  if (depends_on_command(condition)) return;
  const std::string query =
      fmt::format("SELECT 1 FROM {} NOT INDEXED WHERE NOT {} LIMIT 1", quote_identifier(table), condition);
  if (!context.connection.run_query(query).empty())
    throw SqlException(sqlstate::kCheckViolation, "some row would violate it");
}

void translate_checks(TransactionContext& context, const std::string& table,
                      const std::map<size_t, std::string>& sources) {
  SchemaObject object = load_table_object(context, table);
  const std::vector<TableExpression> checks = list_table_checks(object.sql);
  for (const auto& [index, source] : std::views::reverse(sources)) {
    const TableExpression& check = checks.at(index);
    const std::string text =
        translate_table_expression(context, *context.schema.find_table(table), check, source);
    check_rows(context, table, text);
    object.sql.replace(check.offset, check.size, text);
  }
  store_definition(context, object, object.sql);
}

void compile_object(TransactionContext& context, const SchemaObject& object) {
  sqlite3_db_config(context.connection.get_handle(), SQLITE_DBCONFIG_ENABLE_TRIGGER, 1, nullptr);
  check_new_object(context, object);
}

}  // namespace quorate::sql
