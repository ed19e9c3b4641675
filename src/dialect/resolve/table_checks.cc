#include "dialect/resolve/table_checks.h"

#include <fmt/format.h>

#include <ranges>

#include "base/sqlstate.h"
#include "dialect/functions/text.h"
#include "dialect/resolve/scope.h"
#include "dialect/syntax/parser.h"

namespace quorate::sql {
namespace {

void check_actions(const TokenCursor& cursor, const TableDefinition& table, const Constraint& key) {
  const bool is_generated = std::ranges::any_of(key.columns, [&](const std::string& name) {
    const ColumnDefinition* column = find_by_name(table.columns, name);
    return column != nullptr && column->generated_value;
  });
  bool has_update_action = false;
  bool has_delete_action = false;
  for (uint32_t index = key.references_range.begin; index < key.references_range.end; ++index) {
    if (!cursor.get_token(index).is("ON")) continue;
    const bool is_update = cursor.get_token(index + 1).is("UPDATE");
    if (std::exchange(is_update ? has_update_action : has_delete_action, true))
      cursor.throw_error(index, sqlstate::kSyntaxError,
                         "a foreign key cannot have two actions for one event");
    const Token& action = cursor.get_token(index + 2);
    if (is_generated && (action.is("SET") || (is_update && action.is("CASCADE"))))
      cursor.throw_error(index, sqlstate::kSyntaxError,
                         "a foreign key's action cannot set a generated column");
  }
}

// SQLite applies the clause to the table's latest foreign key, wherever it stands.
void check_deferrable_clauses(const TokenCursor& cursor, Rewriter& rewriter, const TableDefinition& table) {
  for (uint32_t index = 1; index < cursor.get_token_count(); ++index) {
    if (!cursor.get_token(index).is("DEFERRABLE")) continue;
    const uint32_t begin = cursor.get_token(index - 1).is("NOT") ? index - 1 : index;
    const auto precedes_clause = [&](const Constraint& key) { return key.references_range.end == begin; };
    if (std::ranges::any_of(table.constraints, precedes_clause)) continue;
    if (begin == index)
      cursor.throw_error(index, sqlstate::kSyntaxError, "DEFERRABLE must directly follow a foreign key");
    rewriter.erase_range({begin, index + (cursor.get_token(index + 1).is("INITIALLY") ? 3 : 1)});
  }
}

void check_key_types(const TableDefinition& table, const Constraint& key) {
  if (key.kind != ConstraintKind::kPrimaryKey && key.kind != ConstraintKind::kUnique) return;
  for (const std::string& name : key.columns) {
    const ColumnDefinition* column = find_by_name(table.columns, name);
    if (column == nullptr || column->type.type != Type::kJson) continue;
    throw SqlException(Error{
        .sqlstate = sqlstate::kUndefinedObject,
        .message = fmt::format("column {} cannot be in a key, because type json has no comparison operator",
                               quote_for_message(name)),
        .hint = "Declare it as JSONB."});
  }
}

bool reads_column(const Expression& expression, const TokenCursor& cursor, std::string_view name) {
  const auto reads_it = [&](const Expression& child) { return reads_column(child, cursor, name); };
  return (expression.kind == ExpressionKind::kColumn &&
          equals_ignoring_case(unquote_token(cursor.get_token(expression.token_index)), name)) ||
         std::ranges::any_of(expression.operands, reads_it) ||
         std::ranges::any_of(expression.clauses, reads_it);
}

bool needs_separate_drop(const Constraint& constraint, const TokenCursor& cursor,
                         const std::string& column_name) {
  const bool lists_column = std::ranges::any_of(
      constraint.columns, [&](const std::string& name) { return equals_ignoring_case(name, column_name); });
  const bool uses_column =
      constraint.condition ? reads_column(*constraint.condition, cursor, column_name) : lists_column;
  if (constraint.is_table_constraint || !lists_column)
    return uses_column && constraint.kind != ConstraintKind::kPrimaryKey;
  if (uses_column) return constraint.kind == ConstraintKind::kUnique;
  throw SqlException(
      Error{.sqlstate = sqlstate::kFeatureNotSupported,
            .message = fmt::format("cannot drop column {}: its definition holds a CHECK of other columns",
                                   quote_for_message(column_name)),
            .hint = "Create a new table, copy the rows, drop the old table and rename the new one."});
}

// Returns the text of `cursor` without the ascending `ranges`, and without the commas that separate nothing
// then.
std::string erase_constraints(const TokenCursor& cursor, std::span<const TokenRange> ranges) {
  std::string sql(cursor.get_text());
  TokenRange erased_range;  // The latest run of adjacent ranges.
  for (TokenRange range : std::views::reverse(ranges)) {
    const uint32_t next_index = range.end == erased_range.begin ? erased_range.end : range.end;
    if (cursor.get_token(range.begin - 1).is(",") && cursor.get_token(next_index).is_any({",", ")"}))
      --range.begin;
    sql.replace(cursor.get_offset(cursor.get_token(range.begin)), cursor.get_text(range).size(), " ");
    erased_range = {range.begin, next_index};
  }
  return sql;
}

}  // namespace

void check_single_type(const TokenCursor& cursor, TokenRange type_range) {
  bool has_type = false;
  for (uint32_t index = type_range.begin; index < type_range.end; ++index) {
    const Token& word = cursor.get_token(index);
    if (!word.is_identifier() || parse_declared_type(unquote_token(word)).type == Type::kUnknown) continue;
    if (std::exchange(has_type, true)) {
      cursor.throw_error(index, sqlstate::kSyntaxError, "a column cannot have two types",
                         "Check the comma between the columns.");
    }
  }
}

void check_table_syntax(const TokenCursor& cursor, Rewriter& rewriter, const TableDefinition& table) {
  for (const ColumnDefinition& column : table.columns) {
    if (const uint32_t name_index = column.type_range.begin - 1; cursor.get_token(name_index).is("LIKE"))
      cursor.throw_unsupported(name_index, "LIKE in a table's definition", "List the columns.");
  }
  for (const Constraint& constraint : table.constraints) {
    check_actions(cursor, table, constraint);
    check_key_types(table, constraint);
  }
  check_deferrable_clauses(cursor, rewriter, table);
}

std::string remove_column_constraints(Schema& schema, const std::string& table_name,
                                      const std::string& column_name) {
  for (const SchemaObject& object : schema.list_objects()) {
    if (object.type != "table" || !equals_ignoring_case(object.name, table_name)) continue;
    TokenCursor cursor(object.sql);
    Rewriter rewriter(cursor);
    Parser parser(cursor, rewriter);
    cursor.accept_sequence({"CREATE", "TABLE"});
    parser.parse_table_name();
    std::vector<TokenRange> ranges;
    for (const Constraint& constraint : parser.parse_table_definition().constraints) {
      if (needs_separate_drop(constraint, cursor, column_name)) ranges.push_back(constraint.range);
    }
    if (!ranges.empty()) return erase_constraints(cursor, ranges);
  }
  return "";
}

std::vector<std::string> list_column_indexes(Schema& schema, const std::string& table_name,
                                             const std::string& column_name) {
  std::vector<std::string> index_names;
  for (const SchemaObject& object : schema.list_objects()) {
    if (object.type != "index" || object.sql.empty() || !equals_ignoring_case(object.table_name, table_name))
      continue;
    TokenCursor cursor(object.sql);
    Rewriter rewriter(cursor);
    Parser parser(cursor, rewriter);
    while (!cursor.accept_token("(")) cursor.read_token();
    std::vector<Expression> expressions;
    parser.parse_ordering_terms(expressions);
    if (cursor.accept_sequence({")", "WHERE"})) expressions.push_back(parser.parse_expression());
    if (std::ranges::any_of(expressions, [&](const Expression& expression) {
          return reads_column(expression, cursor, column_name);
        }))
      index_names.push_back(object.name);
  }
  return index_names;
}

}  // namespace quorate::sql
