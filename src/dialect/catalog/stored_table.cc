#include "dialect/catalog/stored_table.h"

#include <fmt/ranges.h>

#include "dialect/catalog/object_names.h"
#include "dialect/catalog/source_text.h"
#include "dialect/resolve/scope.h"
#include "dialect/syntax/identifiers.h"
#include "dialect/syntax/parser.h"

namespace quorate::sql {
namespace {

// It evaluates to its ELSE. See patches/sqlite/missing-value.patch for its THEN.
constexpr std::string_view kMissingValuePrefix = "(CASE 'quorate_missing' WHEN 0 THEN ";

// Includes a directly following comment of Quorate's, such as a key's rank.
std::string get_marked_text(const TokenCursor& cursor, TokenRange range) {
  const std::string_view text = cursor.get_text(range);
  if (text.empty()) return "";
  const std::string_view rest(text.end(), cursor.get_text().end());
  const size_t comment_bytes = rest.starts_with(" /*quorate_") ? rest.find("*/") + 2 : 0;
  return std::string(text).append(rest.substr(0, comment_bytes));
}

TokenRange skip_to_column_option(TokenCursor& cursor) {
  return skip_terms_until(cursor, {",", "CONSTRAINT", "NOT", "NULL", "DEFAULT", "COLLATE", "GENERATED", "AS",
                                   "PRIMARY", "UNIQUE", "CHECK", "REFERENCES"});
}

std::string read_term(TokenCursor& cursor) {
  const uint32_t begin = cursor.get_index();
  skip_term(cursor);
  return std::string(cursor.get_text(cursor.get_range_from(begin)));
}

std::string read_conflict_clause(TokenCursor& cursor) {
  return cursor.accept_sequence({"ON", "CONFLICT"}) ? fmt::format(" ON CONFLICT {}", cursor.read_token().text)
                                                    : "";
}

// Reads the first name of each item.
std::vector<std::string> read_key_columns(TokenCursor& cursor) {
  std::vector<std::string> names;
  cursor.expect_token("(");
  do {
    while (cursor.peek_token().is("(")) cursor.read_token();
    names.push_back(cursor.read_name());
    skip_terms_until(cursor, {","});
  } while (cursor.accept_token(","));
  cursor.expect_token(")");
  return names;
}

bool read_timing(TokenCursor& cursor, StoredConstraint& key) {
  if (cursor.accept_token("DEFERRABLE")) {
    key.is_deferrable = true;
  } else if (cursor.accept_token("INITIALLY")) {
    key.is_deferred = cursor.read_token().is("DEFERRED") && key.is_deferrable;
  } else {
    return cursor.accept_sequence({"NOT", "DEFERRABLE"});
  }
  return true;
}

void read_references(TokenCursor& cursor, StoredConstraint& key) {
  const uint32_t begin = cursor.get_index();
  cursor.expect_token("REFERENCES");
  do {
    key.referenced_table = cursor.read_name();
  } while (cursor.accept_token("."));
  if (cursor.peek_token().is("(")) key.referenced_columns = read_key_columns(cursor);
  while (cursor.peek_token().is_any({"ON", "MATCH"})) {
    if (cursor.read_token().is("MATCH")) {
      key.is_match_full = cursor.read_token().is("FULL");
      continue;
    }
    std::string& action = cursor.read_token().is("UPDATE") ? key.update_action : key.delete_action;
    action = to_upper(cursor.read_token().text);
    if (action == "SET" || action == "NO") action += " " + to_upper(cursor.read_token().text);
  }
  key.sql = fmt::format("FOREIGN KEY ({}) {}", quote_identifiers(key.columns),
                        get_marked_text(cursor, cursor.get_range_from(begin)));
}

// `column` is null for a constraint of the table.
void read_key(TokenCursor& cursor, StoredConstraint& key, StoredColumn* column) {
  const bool is_primary = cursor.read_token().is("PRIMARY");
  if (is_primary) cursor.expect_token("KEY");
  key.kind = is_primary ? ConstraintKind::kPrimaryKey : ConstraintKind::kUnique;
  key.sql = is_primary ? "PRIMARY KEY " : "UNIQUE ";
  key.has_equal_nulls =
      !cursor.accept_sequence({"NULLS", "DISTINCT"}) && cursor.accept_sequence({"NULLS", "NOT", "DISTINCT"});
  if (column == nullptr) {
    const uint32_t begin = cursor.get_index();
    key.columns = read_key_columns(cursor);
    key.sql += get_marked_text(cursor, cursor.get_range_from(begin));
    // See patches/sqlite/unique-key-options.patch.
    if (cursor.get_token(begin + 2).is("NULLS"))
      (cursor.get_token(begin + 3).is("FIRST") ? key.has_equal_nulls : key.is_deferrable) = true;
    key.is_deferred = key.sql.ends_with(kDeferredKeyComment);
    key.sql += read_conflict_clause(cursor);
    return;
  }
  const bool is_descending = !cursor.accept_token("ASC") && cursor.accept_token("DESC");
  // Such a key is the rowid only as a constraint of the table.
  if (is_descending && equals_ignoring_case(column->type_sql, "INTEGER")) column->type_sql = "INT";
  const std::string conflict_clause = read_conflict_clause(cursor);
  key.sql += fmt::format("({}{}{}){}", quote_identifier(column->name), is_descending ? " DESC" : "",
                         cursor.accept_token("AUTOINCREMENT") ? " AUTOINCREMENT" : "", conflict_clause);
}

// Returns false if no constraint is next.
bool read_constraint(TokenCursor& cursor, StoredTable& table, StoredColumn* column) {
  if (!table.constraints.empty() && read_timing(cursor, table.constraints.back())) return true;
  StoredConstraint constraint;
  const bool is_named = cursor.accept_token("CONSTRAINT");
  if (is_named) constraint.name = cursor.read_name();
  if (column != nullptr) constraint.columns = {column->name};
  if (cursor.accept_token("CHECK")) {
    constraint.condition_sql = read_term(cursor);
    constraint.sql = "CHECK " + constraint.condition_sql;
    read_conflict_clause(cursor);  // SQLite ignores it.
  } else if (cursor.peek_token().is_any({"PRIMARY", "UNIQUE"})) {
    read_key(cursor, constraint, column);
  } else if (cursor.peek_token().is_any({"FOREIGN", "REFERENCES"})) {
    constraint.kind = ConstraintKind::kForeignKey;
    if (cursor.accept_sequence({"FOREIGN", "KEY"})) constraint.columns = read_key_columns(cursor);
    read_references(cursor, constraint);
  } else {
    return is_named;
  }
  table.constraints.push_back(std::move(constraint));
  return true;
}

void read_default(TokenCursor& cursor, StoredColumn& column) {
  const uint32_t begin = cursor.get_index();
  skip_term(cursor);
  skip_to_column_option(cursor);
  column.default_sql = cursor.get_text(cursor.get_range_from(begin));
  if (!column.default_sql.starts_with(kMissingValuePrefix)) return;
  TokenCursor parts(cursor.get_text(cursor.get_range_from(begin)).substr(kMissingValuePrefix.size()));
  column.missing_sql = parts.get_text(skip_terms_until(parts, {"ELSE"}));
  column.default_sql = parts.accept_token("ELSE") ? parts.get_text(skip_terms_until(parts, {"END"})) : "";
  if (column.default_sql == "NULL") column.default_sql.clear();
}

void read_generated_clause(TokenCursor& cursor, StoredColumn& column) {
  while (!cursor.read_token().is("AS")) {
  }
  column.is_identity = cursor.accept_token("IDENTITY");
  if (cursor.peek_token().is("("))
    (column.is_identity ? column.sequence_options : column.generated_sql) = read_term(cursor);
  column.is_stored = !cursor.accept_token("VIRTUAL") && cursor.accept_token("STORED");
}

void read_column(TokenCursor& cursor, StoredTable& table) {
  StoredColumn column{.name = cursor.read_name()};
  column.type_sql = get_marked_text(cursor, skip_to_column_option(cursor));
  while (!cursor.peek_token().is_any({",", ")"})) {
    const uint32_t begin = cursor.get_index();
    if (read_constraint(cursor, table, &column)) continue;
    if (cursor.accept_sequence({"NOT", "NULL"})) {
      column.not_null_sql = "NOT NULL" + read_conflict_clause(cursor);
    } else if (cursor.accept_token("DEFAULT")) {
      read_default(cursor, column);
    } else if (cursor.accept_token("COLLATE")) {
      do {
        cursor.read_token();
      } while (cursor.accept_token("."));
      column.collation_sql = cursor.get_text(cursor.get_range_from(begin));
    } else if (cursor.peek_token().is_any({"GENERATED", "AS"})) {
      read_generated_clause(cursor, column);
    } else {
      skip_term(cursor);
    }
  }
  table.columns.push_back(std::move(column));
}

// Gives the columns of each constraint their declared case.
void bind_constraint_columns(StoredTable& table) {
  for (StoredConstraint& constraint : table.constraints) {
    if (constraint.kind == ConstraintKind::kCheck) {
      constraint.columns.clear();
      const std::string lower_condition = to_lower(constraint.condition_sql);
      for (const StoredColumn& column : table.columns) {
        const bool may_occur = contains_character(column.name, '"') ||
                               lower_condition.find(to_lower(column.name)) != std::string::npos;
        if (may_occur && reads_column(constraint.condition_sql, column.name))
          constraint.columns.push_back(column.name);
      }
    }
    for (std::string& name : constraint.columns) {
      if (const StoredColumn* column = find_by_name(table.columns, name)) name = column->name;
    }
  }
}

std::string format_column(const StoredColumn& column) {
  std::string sql = quote_identifier(column.name);
  for (const std::string& clause : {column.type_sql, column.collation_sql, column.not_null_sql}) {
    if (!clause.empty()) sql += " " + clause;
  }
  if (!column.missing_sql.empty()) {
    sql += fmt::format(" DEFAULT {}{} ELSE {} END)", kMissingValuePrefix, column.missing_sql,
                       column.default_sql.empty() ? "NULL" : column.default_sql);
  } else if (!column.default_sql.empty()) {
    sql += " DEFAULT " + column.default_sql;
  }
  if (!column.generated_sql.empty())
    sql += " AS " + column.generated_sql + (column.is_stored ? " STORED" : "");
  return sql;
}

IndexKey read_index_key(TokenCursor& cursor) {
  const uint32_t begin = cursor.get_index();
  TokenRange range = skip_terms_until(cursor, {",", "COLLATE", "ASC", "DESC", "NULLS"});
  if (range.is_empty()) {
    cursor.read_token();  // A column that has a keyword's name.
    range = cursor.get_range_from(begin);
  }
  IndexKey key;
  if (cursor.accept_token("COLLATE")) {
    cursor.accept_sequence({"pg_catalog", "."});
    key.collation_sql = fmt::format("COLLATE {}", cursor.read_token().text);
    if (cursor.peek_token().text.ends_with("_ops")) key.operator_class = cursor.read_name();
  } else if (range.end > begin + 1 && cursor.get_token(range.end - 1).text.ends_with("_ops") &&
             (cursor.get_token(range.end - 2).is_identifier() || cursor.get_token(range.end - 2).is(")") ||
              (range.end > begin + 3 && cursor.get_token(range.end - 3).is_any({"public", "pg_catalog"})))) {
    key.operator_class = fold_identifier(cursor.get_token(--range.end));
    if (cursor.get_token(range.end - 1).is(".")) range.end -= 2;
  }
  key.expression = normalize_expression(cursor.get_text(range));
  if (const TokenCursor expression(key.expression);
      expression.get_token_count() == 1 && expression.get_token(0).is_identifier())
    key.column = fold_identifier(expression.get_token(0));
  key.is_descending = !cursor.accept_token("ASC") && cursor.accept_token("DESC");
  key.has_nulls_first = cursor.accept_token("NULLS") ? cursor.read_token().is("FIRST") : key.is_descending;
  // In SQLite, the collation may belong to an operand of the expression.
  if (!skip_terms_until(cursor, {","}).is_empty())
    return {.expression = normalize_expression(cursor.get_text(cursor.get_range_from(begin)))};
  return key;
}

}  // namespace

bool StoredConstraint::has_column(std::string_view column) const {
  return std::ranges::any_of(columns,
                             [&](const std::string& other) { return equals_ignoring_case(other, column); });
}

std::string StoredConstraint::format_timing() const {
  return fmt::format("{}{}", is_deferrable ? " DEFERRABLE" : "", is_deferred ? " INITIALLY DEFERRED" : "");
}

const StoredConstraint* StoredTable::find_primary_key() const {
  const auto key = std::ranges::find(constraints, ConstraintKind::kPrimaryKey, &StoredConstraint::kind);
  return key != constraints.end() ? &*key : nullptr;
}

bool StoredTable::remove_dropped_columns() {
  return std::erase_if(columns, [](const StoredColumn& column) {
           return column.name.starts_with(kDroppedColumnPrefix);
         }) != 0;
}

StoredTable parse_stored_table(std::string_view sql) {
  TokenCursor cursor(sql);
  while (!cursor.accept_token("(")) cursor.read_token();
  StoredTable table{.name = fold_identifier(cursor.get_token(cursor.get_index() - 2))};
  if (const Token& name = cursor.get_token(cursor.get_index() - 2); name.kind == TokenKind::kWord)
    table.unquoted_name = name.text;
  do {
    if (cursor.peek_token().is_any({"CONSTRAINT", "PRIMARY", "UNIQUE", "CHECK", "FOREIGN"})) {
      while (read_constraint(cursor, table, nullptr)) {
      }
      skip_terms_until(cursor, {","});
    } else {
      read_column(cursor, table);
    }
  } while (cursor.accept_token(","));
  while (!cursor.is_at_end()) {
    const Token& option = cursor.read_token();
    table.has_rowid &= !option.is("ROWID");
    table.is_strict |= option.is("STRICT");
  }
  bind_constraint_columns(table);
  return table;
}

StoredTable parse_table_element(std::string_view sql) {
  return parse_stored_table(fmt::format("t ({}\n)", sql));
}

std::string format_stored_table(const StoredTable& table) {
  std::vector<std::string> items;
  std::ranges::transform(table.columns, std::back_inserter(items), format_column);
  for (const StoredConstraint& constraint : table.constraints) {
    items.push_back(fmt::format("CONSTRAINT {} {}{}", quote_identifier(constraint.name), constraint.sql,
                                constraint.is_key() ? "" : constraint.format_timing()));
  }
  return fmt::format("CREATE TABLE {} ({}){}{}{}",
                     to_lower(table.unquoted_name) == table.name && !table.name.empty()
                         ? table.unquoted_name
                         : quote_identifier(table.name),
                     fmt::join(items, ", "), table.has_rowid ? "" : " WITHOUT ROWID",
                     !table.has_rowid && table.is_strict ? "," : "", table.is_strict ? " STRICT" : "");
}

void name_constraints(StoredTable& table, std::string_view table_name,
                      absl::FunctionRef<bool(const std::string&)> is_relation) {
  std::set<std::string> names;
  for (const StoredConstraint& constraint : table.constraints) names.insert(constraint.name);
  for (StoredConstraint& constraint : table.constraints) {
    if (!constraint.name.empty()) continue;
    using enum ConstraintKind;
    const ConstraintKind kind = constraint.kind;
    const bool has_column_names = kind == kCheck ? constraint.columns.size() == 1 : kind != kPrimaryKey;
    constraint.name = generate_object_name(
        table_name, std::span(constraint.columns).first(has_column_names ? constraint.columns.size() : 0),
        kind == kPrimaryKey ? "pkey"
        : kind == kUnique   ? "key"
        : kind == kCheck    ? "check"
                            : "fkey",
        [&](const std::string& name) {
          return names.contains(name) || (constraint.is_key() && is_relation(name));
        });
    names.insert(constraint.name);
  }
}

bool IndexDefinition::reads_column(std::string_view column) const {
  return sql::reads_column(predicate, column) ||
         std::ranges::any_of(
             keys, [&](const IndexKey& key) { return sql::reads_column(key.expression, column); }) ||
         std::ranges::any_of(included_columns,
                             [&](const std::string& name) { return equals_ignoring_case(name, column); });
}

std::string_view get_index_body(std::string_view sql) {
  TokenCursor cursor(sql);
  while (!cursor.peek_token().is("(")) cursor.read_token();
  const uint32_t index = cursor.get_index();
  const bool has_method =
      cursor.get_token(index - 2).is("USING") && fold_identifier(cursor.get_token(index - 1)) != "btree";
  return cursor.get_text({has_method ? index - 2 : index, cursor.get_token_count()});
}

IndexDefinition parse_index_body(std::string_view body) {
  TokenCursor cursor(body);
  IndexDefinition index;
  if (cursor.accept_token("USING")) index.method = cursor.read_name();
  cursor.expect_token("(");
  do {
    index.keys.push_back(read_index_key(cursor));
  } while (cursor.accept_token(","));
  cursor.expect_token(")");
  if (cursor.accept_token("INCLUDE")) index.included_columns = cursor.read_name_list();
  index.has_equal_nulls = cursor.accept_sequence({"NULLS", "NOT", "DISTINCT"});
  skip_terms_until(cursor, {"WHERE"});
  if (cursor.accept_token("WHERE"))
    index.predicate = normalize_expression(cursor.get_text({cursor.get_index(), cursor.get_token_count()}));
  return index;
}

}  // namespace quorate::sql
