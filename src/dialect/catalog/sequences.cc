#include "dialect/catalog/sequences.h"

#include <fmt/format.h>

#include "dialect/syntax/table_names.h"
#include "dialect/syntax/tokenizer.h"

namespace quorate::sql {
namespace {

constexpr std::string_view kDrawFunction = "quorate_nextval";

std::string format_sequence_name(std::string_view table, std::string_view column) {
  return to_lower(fmt::format("{}_{}_seq", table, column));
}

}  // namespace

std::optional<ColumnSequence> find_column_sequence(std::string_view table, const TableColumn& column) {
  Tokenizer tokenizer(column.default_expression);
  Token token = tokenizer.read_token();
  while (token.kind != TokenKind::kEnd && !token.is(kDrawFunction)) token = tokenizer.read_token();
  std::vector<std::string> arguments;
  for (; token.kind != TokenKind::kEnd && !token.is(")"); token = tokenizer.read_token()) {
    if (token.kind == TokenKind::kString) arguments.push_back(unquote_token(token));
  }
  if (arguments.empty()) return std::nullopt;
  return ColumnSequence{arguments[0],
                        arguments.size() > 1 ? arguments[1] : format_sequence_name(table, column.name),
                        arguments.size() > 2,
                        column.type.type == Type::kInt2   ? INT16_MAX
                        : column.type.type == Type::kInt4 ? INT32_MAX
                                                          : INT64_MAX};
}

std::optional<ColumnSequence> find_sequence(Schema& schema, const std::string& name) {
  for (const SchemaObject& object : schema.list_objects()) {
    if (object.type != "table" || (!name.starts_with(to_lower(object.name) + "_") &&
                                   object.sql.find(quote_literal(name)) == std::string::npos)) {
      continue;
    }
    for (const TableColumn& column : schema.find_table(object.name)->columns) {
      std::optional<ColumnSequence> sequence = find_column_sequence(object.name, column);
      if (sequence && (sequence->name == name || sequence->counter == name)) return sequence;
    }
  }
  return std::nullopt;
}

bool has_autoincrement_key(Schema& schema, std::string_view table) {
  return std::ranges::any_of(schema.list_objects(), [&](const SchemaObject& object) {
    return object.type == "table" && equals_ignoring_case(object.name, table) &&
           has_token(object.sql, [](const Token& token, const Token&) { return token.is("AUTOINCREMENT"); });
  });
}

std::string make_sequence_call(Schema& schema, std::string_view table, std::string_view column,
                               bool is_always) {
  // A renamed table keeps its sequences' names.
  std::string name = format_sequence_name(table, column);
  for (int suffix = 1; find_sequence(schema, name); ++suffix)
    name = format_sequence_name(table, column) + std::to_string(suffix);
  return fmt::format("{}({}, {}{})", kDrawFunction, quote_literal(schema.make_sequence_name()),
                     quote_literal(name), is_always ? ", 'always'" : "");
}

}  // namespace quorate::sql
