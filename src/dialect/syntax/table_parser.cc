// Parses the definitions of columns and constraints.
#include <fmt/format.h>
#include <fmt/ranges.h>

#include "base/limits.h"
#include "base/sqlstate.h"
#include "dialect/syntax/lowering.h"
#include "dialect/syntax/parser.h"

namespace quorate::sql {
namespace {

// SQLite lets the last of two contradictory options win. `range` holds a column's options and constraints.
void check_column_options(const TokenCursor& cursor, TokenRange range) {
  std::optional<bool> is_not_null;
  bool has_default = false;
  size_t depth = 0;
  for (uint32_t index = range.begin; index < range.end; ++index) {
    const Token& token = cursor.get_token(index);
    const Token& previous = cursor.get_token(index - 1);
    if (token.is_any({"(", "CASE"})) ++depth;
    if (depth > 0 && token.is_any({")", "END"})) --depth;
    if (depth > 0 || previous.is_any({"SET", "BY", "DEFAULT"})) continue;
    if ((token.is("DEFAULT") && std::exchange(has_default, true)) ||
        (token.is("NULL") && std::exchange(is_not_null, previous.is("NOT")) == !previous.is("NOT"))) {
      cursor.throw_error(index, sqlstate::kSyntaxError,
                         fmt::format("conflicting {} declarations for a column", to_upper(token.text)));
    }
  }
}

}  // namespace

TableDefinition Parser::parse_table_definition() {
  TableDefinition table;
  cursor_.expect_token("(");
  const uint32_t begin = cursor_.get_index();
  std::vector<std::string_view> elements;
  bool is_reordered = false;
  do {
    const uint32_t element_begin = cursor_.get_index();
    const size_t column_count = table.columns.size();
    parse_table_element(table);
    const size_t position = table.columns.size() != column_count ? column_count : elements.size();
    is_reordered |= position != elements.size();
    elements.insert(elements.begin() + static_cast<ptrdiff_t>(position),
                    cursor_.get_text(cursor_.get_range_from(element_begin)));
  } while (cursor_.accept_token(","));
  // SQLite takes a table's constraints only behind its columns.
  if (is_reordered)
    restart_unless_recording({{cursor_.get_range_from(begin), fmt::to_string(fmt::join(elements, ", "))}});
  cursor_.expect_token(")");
  return table;
}

void Parser::parse_table_element(TableDefinition& table) {
  if (cursor_.peek_token().is_any({"CONSTRAINT", "PRIMARY", "UNIQUE", "CHECK", "FOREIGN"}) ||
      (cursor_.peek_token().is("EXCLUDE") && cursor_.peek_token(1).is_any({"USING", "("}))) {
    while (parse_constraint(table, nullptr)) {
    }
  } else {
    parse_column_definition(table);
    check_column_count(table.columns.size());
  }
}

void Parser::parse_column_definition(TableDefinition& table) {
  ColumnDefinition column{.name = cursor_.read_name()};
  const uint32_t type_begin = cursor_.get_index();
  // These modifiers round no field, and change no input.
  if (cursor_.accept_sequence({"INTERVAL", "(", "6", ")"}) ||
      cursor_.accept_sequence({"INTERVAL", "SECOND"}) ||
      cursor_.accept_sequence({"INTERVAL", "DAY", "TO", "SECOND"})) {
    cursor_.accept_sequence({"(", "6", ")"});
    restart_unless_recording({{cursor_.get_range_from(type_begin), "INTERVAL"}});
  }
  while (is_at_name() && !cursor_.peek_token().is("GENERATED")) cursor_.read_token();
  if (cursor_.accept_token(".")) cursor_.read_name();
  cursor_.skip_type_suffixes();
  cursor_.accept_token("ARRAY");
  column.type_range = cursor_.get_range_from(type_begin);
  if (names_ != nullptr && !column.type_range.is_empty()) {
    names_->column_types.push_back({type_begin - 1, type_begin, /*is_new=*/true});
    record_object(type_begin, NameRole::kType);
  }
  std::string type_name;
  for (uint32_t index = type_begin; index < cursor_.get_index(); ++index) {
    type_name += unquote_token(cursor_.get_token(index)) + " ";
  }
  column.type = parse_declared_type(type_name);
  while (parse_column_option(column) || parse_constraint(table, &column)) {
  }
  check_column_options(cursor_, cursor_.get_range_from(column.type_range.end));
  table.columns.push_back(std::move(column));
}

bool Parser::parse_column_option(ColumnDefinition& column) {
  if (cursor_.accept_sequence({"NOT", "NULL"})) {
    column.is_not_null = true;
  } else if (cursor_.accept_token("DEFAULT")) {
    // A following COLLATE belongs to the column.
    Expression value = parse_prefix();
    while (get_precedence() >= kOtherOperator && get_precedence() != kCollate) {
      value = parse_infix(std::move(value), get_precedence());
    }
    column.default_value = std::move(value);
  } else if (cursor_.peek_token().is("COLLATE")) {
    parse_collation();
  } else if (cursor_.peek_token().is_any({"GENERATED", "AS"})) {
    parse_generated_clause(column);
  } else {
    return cursor_.accept_any({"NULL", "ASC", "DESC", "AUTOINCREMENT"});
  }
  return true;
}

void Parser::parse_generated_clause(ColumnDefinition& column) {
  const uint32_t begin = cursor_.get_index();
  if (!cursor_.accept_sequence({"GENERATED", "ALWAYS"}))
    cursor_.accept_sequence({"GENERATED", "BY", "DEFAULT"});
  cursor_.expect_token("AS");
  if (cursor_.accept_token("IDENTITY")) {
    skip_identity_options();
    column.identity_range = cursor_.get_range_from(begin);
    return;
  }
  column.generated_value = parse_parenthesized_expression();
  cursor_.accept_any({"STORED", "VIRTUAL"});
}

// Parses a constraint of `column`, or of the table if it is null, or a clause that modifies the last one.
bool Parser::parse_constraint(TableDefinition& table, const ColumnDefinition* column) {
  if (cursor_.peek_token().is("DEFERRABLE") &&
      (table.constraints.empty() || (table.constraints.back().kind != ConstraintKind::kForeignKey &&
                                     table.constraints.back().kind != ConstraintKind::kUnique))) {
    cursor_.throw_unsupported(cursor_.get_index(),
                              "DEFERRABLE on a constraint other than a foreign or unique key");
  }
  if (cursor_.accept_sequence({"NOT", "DEFERRABLE", "INITIALLY", "DEFERRED"})) {
    cursor_.throw_error(cursor_.get_index() - 1, sqlstate::kSyntaxError,
                        "constraint declared INITIALLY DEFERRED must be DEFERRABLE");
  }
  const uint32_t begin = cursor_.get_index();
  const bool has_option = cursor_.accept_sequence({"ON", "CONFLICT"}) || cursor_.accept_token("INITIALLY");
  if (has_option) cursor_.read_token();
  if (has_option || cursor_.accept_token("DEFERRABLE") || cursor_.accept_sequence({"NOT", "DEFERRABLE"})) {
    if (!table.constraints.empty() && table.constraints.back().range.end == begin)
      table.constraints.back().range.end = cursor_.get_index();
    return true;
  }
  Constraint constraint{.is_table_constraint = column == nullptr};
  const bool is_named = cursor_.accept_token("CONSTRAINT");
  if (is_named) constraint.name = cursor_.read_name();
  if (column != nullptr) constraint.columns = {column->name};
  if (column == nullptr) refuse_keywords({"EXCLUDE"});
  if (cursor_.accept_token("CHECK")) {
    constraint.condition = parse_parenthesized_expression();
  } else if (cursor_.peek_token().is_any({"PRIMARY", "UNIQUE"})) {
    constraint.kind =
        cursor_.read_token().is("UNIQUE") ? ConstraintKind::kUnique : ConstraintKind::kPrimaryKey;
    if (constraint.kind == ConstraintKind::kPrimaryKey) cursor_.expect_token("KEY");
    if (constraint.kind == ConstraintKind::kUnique) cursor_.accept_sequence({"NULLS", "NOT", "DISTINCT"});
    if (cursor_.accept_sequence({"NULLS", "DISTINCT"}))
      rewriter_.erase_range(cursor_.get_range_from(cursor_.get_index() - 2));
    if (column == nullptr) constraint.columns = parse_key_columns();
    refuse_keywords({"INCLUDE"}, "Create a unique index instead.");
  } else if (cursor_.peek_token().is(column == nullptr ? "FOREIGN" : "REFERENCES")) {
    if (cursor_.accept_sequence({"FOREIGN", "KEY"})) constraint.columns = parse_key_columns();
    parse_references(constraint);
  } else {
    return is_named;
  }
  constraint.range = cursor_.get_range_from(begin);
  table.constraints.push_back(std::move(constraint));
  return true;
}

std::vector<std::string> Parser::parse_key_columns() {
  std::vector<Expression> terms;
  cursor_.expect_token("(");
  parse_ordering_terms(terms);
  cursor_.accept_token("AUTOINCREMENT");
  cursor_.expect_token(")");
  if (cursor_.get_token(terms.front().range.end).is("NULLS") ||
      cursor_.get_token(terms.front().range.end + 1).is("NULLS"))
    cursor_.throw_error(terms.front().range.end, sqlstate::kSyntaxError,
                        "a key takes no NULLS FIRST or NULLS LAST");
  std::vector<std::string> names;
  names.reserve(terms.size());
  for (const Expression& term : terms) names.push_back(unquote_token(cursor_.get_token(term.range.begin)));
  return names;
}

void Parser::parse_references(Constraint& constraint) {
  const uint32_t begin = cursor_.get_index();
  constraint.kind = ConstraintKind::kForeignKey;
  cursor_.expect_token("REFERENCES");
  record_object(cursor_.get_index(), NameRole::kRelation);
  constraint.referenced_table = parse_table_name().name;
  if (cursor_.peek_token().is("(")) cursor_.skip_parentheses();
  while (cursor_.accept_token("MATCH") || cursor_.accept_sequence({"ON", "DELETE"}) ||
         cursor_.accept_sequence({"ON", "UPDATE"})) {
    cursor_.accept_any({"SET", "NO"});
    cursor_.read_token();
  }
  constraint.references_range = cursor_.get_range_from(begin);
}

Expression Parser::parse_parenthesized_expression() {
  cursor_.expect_token("(");
  Expression expression = parse_expression();
  cursor_.expect_token(")");
  return expression;
}

void check_column_count(size_t column_count) {
  if (column_count > limits::kMaxColumnCount) {
    throw SqlException(
        sqlstate::kProgramLimitExceeded,
        fmt::format("table or query exceeds the limit of {} columns", limits::kMaxColumnCount));
  }
}

}  // namespace quorate::sql
