#include "dialect/catalog/sql_function.h"

#include <fmt/ranges.h>

#include "base/sqlstate.h"
#include "dialect/catalog/source_text.h"
#include "dialect/syntax/identifiers.h"
#include "dialect/syntax/statement.h"

namespace quorate::sql {
namespace {

constexpr const char* kInvalidFunctionDefinition = "42P13";

std::vector<FunctionParameter> read_parameters(TokenCursor& cursor) {
  std::vector<FunctionParameter> parameters;
  cursor.expect_token("(");
  while (!cursor.accept_token(")")) {
    if (!parameters.empty()) cursor.expect_token(",");
    if (cursor.peek_token().is_any({"OUT", "INOUT", "VARIADIC"}))
      cursor.throw_unsupported(cursor.get_index(), "this mode of a parameter",
                               "Use RETURNS TABLE, or an array.");
    cursor.accept_token("IN");
    TokenRange range = skip_terms_until(cursor, {",", "DEFAULT", "="});
    if (range.is_empty()) cursor.throw_syntax_error();
    FunctionParameter& parameter = parameters.emplace_back();
    if (range.end > range.begin + 1 && cursor.get_token(range.begin + 1).is_identifier() &&
        parse_written_type(cursor.get_text(range)).type == Type::kUnknown)
      parameter.name = fold_identifier(cursor.get_token(range.begin++));
    parameter.type_sql = cursor.get_text(range);
    parameter.type_index = range.begin;
    parameter.default_index = range.end + 1;
    if (cursor.accept_any({"DEFAULT", "="}))
      parameter.default_sql = cursor.get_text(skip_terms_until(cursor, {","}));
  }
  return parameters;
}

void read_result_type(TokenCursor& cursor, SqlFunction& function) {
  cursor.expect_token("RETURNS");
  function.returns_set = cursor.peek_token().is("TABLE") || cursor.accept_token("SETOF");
  if (cursor.accept_token("TABLE")) {
    function.result_columns = read_parameters(cursor);
    return;
  }
  if (cursor.peek_token().is_any({"void", "trigger", "record"}))
    cursor.throw_unsupported(cursor.get_index(),
                             fmt::format("a function that returns {}", cursor.peek_token().text),
                             "Use a procedure, a trigger with a body, or RETURNS TABLE.");
  function.result_index = cursor.get_index();
  function.result_sql = cursor.get_text(skip_terms_until(
      cursor, {"AS", "RETURN", "BEGIN", "LANGUAGE", "IMMUTABLE", "STABLE", "VOLATILE", "STRICT", "CALLED",
               "RETURNS", "SECURITY", "PARALLEL", "COST", "ROWS", "SET", "LEAKPROOF"}));
}

void read_option(TokenCursor& cursor, SqlFunction& function) {
  if (cursor.accept_token("AS")) {
    function.body = cursor.read_string();
    function.has_string_body = true;
  } else if (cursor.accept_sequence({"SET", "search_path"}) && cursor.accept_any({"TO", "="})) {
    std::vector<std::string> schemas;
    do {
      schemas.push_back(cursor.read_name());
    } while (cursor.accept_token(","));
    function.search_path = format_identifiers(schemas);
  } else if (cursor.accept_token("RETURN")) {
    function.body_index = cursor.get_index();
    function.body = fmt::format("SELECT {}", cursor.get_text(skip_terms_until(cursor, {})));
  } else if (cursor.accept_sequence({"BEGIN", "ATOMIC"})) {
    const std::string_view prefix = cursor.accept_token("RETURN") ? "SELECT " : "";
    const uint32_t begin = function.body_index = cursor.get_index();
    while (!cursor.accept_sequence({";", "END"})) cursor.read_token();
    function.body = fmt::format("{}{}", prefix, cursor.get_text({begin, cursor.get_index() - 2}));
  } else if (cursor.accept_token("LANGUAGE")) {
    if (const std::string language = to_lower(cursor.read_name()); language != "sql")
      cursor.throw_unsupported(cursor.get_index() - 1, "the language " + language,
                               "Use LANGUAGE sql, or a procedure.");
  } else if (cursor.peek_token().is_any({"IMMUTABLE", "STABLE", "VOLATILE"})) {
    function.volatility = to_lower(cursor.read_token().text).front();
  } else if (cursor.accept_token("STRICT") ||
             cursor.accept_sequence({"RETURNS", "NULL", "ON", "NULL", "INPUT"})) {
    function.is_strict = true;
  } else if (cursor.accept_any({"PARALLEL", "COST", "ROWS"})) {
    cursor.read_token();
  } else if (!cursor.accept_token("LEAKPROOF") && !cursor.accept_sequence({"SECURITY", "INVOKER"}) &&
             !cursor.accept_sequence({"CALLED", "ON", "NULL", "INPUT"})) {
    if (!cursor.peek_token().is_any({"SECURITY", "SET", "BEGIN", "WINDOW", "SUPPORT"}))
      cursor.throw_syntax_error();
    cursor.throw_unsupported(cursor.get_index(), "this option of a function");
  }
}

}  // namespace

SqlFunction parse_sql_function(TokenCursor& cursor) {
  SqlFunction function{read_parameters(cursor)};
  for (uint32_t index = 0; index < cursor.get_index(); ++index) {
    if (const Token& token = cursor.get_token(index); token.kind == TokenKind::kParameter)
      cursor.throw_error(index, sqlstate::kUndefinedParameter,
                         fmt::format("there is no parameter {}", token.text));
  }
  read_result_type(cursor, function);
  while (!cursor.is_at_end()) read_option(cursor, function);
  const std::vector<std::string_view> statements = split_statements(function.body);
  if (statements.empty()) throw SqlException(kInvalidFunctionDefinition, "no function body specified");
  function.query = statements.front();
  const ParsedStatement parsed = parse_statement(function.query);
  if (statements.size() > 1 || parsed.verb != "SELECT" || parsed.returns_changed_rows ||
      parsed.body_size < function.query.size())
    cursor.throw_unsupported(0, "a function that is not one query", "Use a procedure.");
  if (parsed.parameter_count > function.parameters.size())
    throw SqlException(sqlstate::kUndefinedParameter,
                       fmt::format("there is no parameter ${}", parsed.parameter_count));
  return function;
}

SqlFunction parse_sql_function(const CatalogEntry& entry) {
  TokenCursor cursor(entry.source);
  return parse_sql_function(cursor);
}

std::string format_parameters(std::span<const FunctionParameter> parameters, bool has_defaults) {
  std::vector<std::string> items;
  for (const auto& [name, type_sql, default_sql, type_index, default_index] : parameters) {
    std::string& item =
        items.emplace_back(name.empty() ? type_sql : format_identifier(name) + " " + type_sql);
    if (has_defaults && !default_sql.empty()) item += " DEFAULT " + default_sql;
  }
  return fmt::to_string(fmt::join(items, ", "));
}

std::string format_result_type(const SqlFunction& function) {
  if (!function.result_columns.empty())
    return fmt::format("TABLE({})", format_parameters(function.result_columns, false));
  return (function.returns_set ? "SETOF " : "") + function.result_sql;
}

}  // namespace quorate::sql
