#include "dialect/resolve/table_checks.h"

#include <fmt/format.h>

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
}

}  // namespace quorate::sql
