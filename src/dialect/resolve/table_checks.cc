#include "dialect/resolve/table_checks.h"

#include <fmt/format.h>

#include <set>

#include "base/sqlstate.h"
#include "dialect/catalog/source_text.h"
#include "dialect/functions/text.h"
#include "dialect/resolve/scope.h"
#include "dialect/syntax/parser.h"
#include "dialect/types/conversion.h"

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
    const auto precedes_clause = [&](const Constraint& key) {
      return key.references_range.end == begin || (key.kind == ConstraintKind::kUnique && begin == index &&
                                                   key.range.begin < index && index < key.range.end);
    };
    if (std::ranges::any_of(table.constraints, precedes_clause)) continue;
    if (begin == index)
      cursor.throw_error(index, sqlstate::kSyntaxError,
                         "DEFERRABLE must directly follow a foreign or unique key");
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

// SQLite accepts contradictory options, and two NOT NULL constraints of one name.
void check_column_declarations(TokenCursor cursor, const TableDefinition& table) {
  std::set<std::string> constraint_names;
  for (const ColumnDefinition& column : table.columns) {
    const bool is_serial =
        !column.type_range.is_empty() &&
        to_lower(cursor.get_token(column.type_range.begin).text).find("serial") != std::string::npos &&
        is_integer_type(column.type.type);
    const bool is_identity = !column.identity_range.is_empty();
    const auto refuse = [&](const char* code, std::string_view cause) {
      cursor.throw_error(column.type_range.begin - 1, code,
                         fmt::format("{} for column {}", cause, quote_for_message(column.name)));
    };
    if (is_serial && is_identity) refuse(sqlstate::kSyntaxError, "both default and identity specified");
    size_t name_count = 0;
    cursor.set_index(column.type_range.end);
    for (skip_terms_until(cursor, {",", "NULL"}); cursor.accept_token("NULL");
         skip_terms_until(cursor, {",", "NULL"})) {
      const uint32_t index = cursor.get_index() - 1;
      if ((is_serial || is_identity) && !cursor.get_token(index - 1).is_any({"NOT", "SET"}))
        refuse(sqlstate::kSyntaxError, "conflicting NULL/NOT NULL declarations");
      if (cursor.get_token(index - 1).is("NOT") && cursor.get_token(index - 3).is("CONSTRAINT") &&
          (!constraint_names.insert(fold_identifier(cursor.get_token(index - 2))).second || ++name_count > 1))
        refuse(sqlstate::kDuplicateObject, "conflicting names of NOT NULL constraints");
    }
  }
}

}  // namespace

void check_single_type(const TokenCursor& cursor, TokenRange type_range) {
  bool has_type = false;
  if (cursor.get_token(type_range.begin + 1).is(".")) type_range.begin += 2;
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
  for (const Constraint& constraint : table.constraints) {
    check_actions(cursor, table, constraint);
    check_key_types(table, constraint);
  }
  check_deferrable_clauses(cursor, rewriter, table);
  check_column_declarations(cursor, table);
}

}  // namespace quorate::sql
