// Parses FROM clauses.
#include <fmt/format.h>

#include "base/sqlstate.h"
#include "dialect/syntax/parser.h"

namespace quorate::sql {
namespace {

constexpr size_t kMaxJoinedTables = 64;  // SQLite's limit.

bool has_right_join(const TableReference& table) {
  return table.join != nullptr && (table.join->preserves_right || has_right_join(table.join->left));
}

}  // namespace

bool Parser::is_at_join() const {
  return cursor_.peek_token().is_any({"JOIN", "NATURAL", "LEFT", "RIGHT", "FULL", "OUTER", "INNER", "CROSS"});
}

void Parser::parse_joins(QueryBlock& block) {
  size_t table_count = 0;
  do {
    const uint32_t begin = cursor_.get_index();
    TableReference table = parse_table_reference(table_count);
    // SQLite's comma may have a join's condition.
    const bool is_comma_join = !block.tables.empty() && is_at_join_condition();
    if (is_comma_join) {
      table = parse_join_condition({std::move(block.tables.back()), std::move(table), {begin}});
      block.tables.pop_back();
    }
    table = parse_join_chain(std::move(table), begin, table_count);
    // SQLite gives a comma the precedence of JOIN.
    if (!block.tables.empty() && !is_comma_join && has_right_join(table))
      rewriter_.wrap_range(cursor_.get_range_from(begin), "(", ")");
    block.tables.push_back(std::move(table));
  } while (cursor_.accept_token(","));
}

// `left` starts at the token `begin`.
TableReference Parser::parse_join_chain(TableReference left, uint32_t begin, size_t& table_count) {
  while (is_at_join()) {
    Join join{.left = std::move(left), .range = {begin}};
    while (!cursor_.accept_token("JOIN")) {
      if (!is_at_join()) cursor_.throw_syntax_error();
      const Token& keyword = cursor_.read_token();
      join.preserves_left |= keyword.is_any({"LEFT", "FULL"});
      join.preserves_right |= keyword.is_any({"RIGHT", "FULL"});
      join.is_natural |= keyword.is("NATURAL");
      if (keyword.is("NATURAL")) rewriter_.replace_token(cursor_.get_index() - 1, "");
    }
    join.right = parse_table_reference(table_count);
    left = parse_join_condition(std::move(join));
  }
  return left;
}

bool Parser::is_at_join_condition() const {
  return cursor_.peek_token().is_any({"ON", "USING"}) && !cursor_.peek_token(1).is("CONFLICT");
}

TableReference Parser::parse_join_condition(Join join) {
  if (is_at_join_condition()) {
    if (join.is_natural) cursor_.throw_syntax_error();
    const uint32_t begin = cursor_.get_index();
    if (cursor_.read_token().is("ON")) {
      join.condition = parse_expression();
    } else {
      join.using_columns = cursor_.read_name_list();
      check_column_count(join.using_columns.size());
      rewriter_.erase_range(cursor_.get_range_from(begin));
    }
  }
  join.range.end = cursor_.get_index();
  return {.join = std::make_unique<Join>(std::move(join))};
}

TableReference Parser::parse_table_reference(size_t& table_count) {
  TableReference table;
  if (cursor_.peek_token(1).is("(") || cursor_.peek_token(2).is("("))
    refuse_keywords({"LATERAL"}, "Use a correlated subquery or a window function.");
  if (is_at_subquery()) {
    table.query = parse_subquery();
  } else if (cursor_.accept_token("(")) {
    const NestingGuard guard(*this);
    const uint32_t begin = cursor_.get_index();
    table = parse_join_chain(parse_table_reference(table_count), begin, table_count);
    refuse_parenthesized_operand();
    cursor_.expect_token(")");
  } else {
    if (cursor_.peek_token(1).is_identifier()) refuse_keywords({"ONLY"});
    table = parse_table_name();
    if (cursor_.peek_token().is("(")) table.arguments = parse_argument_list();
  }
  if (table.join == nullptr && ++table_count > kMaxJoinedTables) {
    throw SqlException(sqlstate::kProgramLimitExceeded,
                       fmt::format("join exceeds the limit of {} tables", kMaxJoinedTables));
  }
  refuse_keywords({"WITH", "ORDINALITY"});
  parse_table_alias(table);
  refuse_keywords({"TABLESAMPLE"});
  parse_index_hint();
  return table;
}

// The resolver substitutes the references to renamed columns, and to the columns of an aliased join.
void Parser::parse_table_alias(TableReference& table) {
  uint32_t begin = cursor_.get_index();
  std::optional<std::string> alias = parse_alias();
  // In "(t)" and "(t AS a)", the inner call has set it.
  if (alias || table.alias_range.end == 0) table.alias_range = cursor_.get_range_from(begin);
  if (!alias) return;
  table.alias = std::move(*alias);
  if (table.join == nullptr) begin = cursor_.get_index();
  if (cursor_.peek_token().is("(")) table.column_names = cursor_.read_name_list();
  rewriter_.erase_range(cursor_.get_range_from(begin));
}

TableReference Parser::parse_table_name() {
  if (!is_at_name() && cursor_.peek_token().kind != TokenKind::kString) cursor_.throw_syntax_error();
  const uint32_t begin = cursor_.get_index();
  TableReference table{.name = cursor_.read_name()};
  if (cursor_.accept_token(".")) {
    table.schema = to_lower(table.name);
    if (table.schema == "public" || table.schema == "main")
      rewriter_.erase_range(cursor_.get_range_from(begin));
    table.name = cursor_.read_name();
  }
  table.name_range = cursor_.get_range_from(begin);
  return table;
}

void Parser::parse_index_hint() {
  if (cursor_.accept_sequence({"INDEXED", "BY"})) cursor_.read_name();
  cursor_.accept_sequence({"NOT", "INDEXED"});
}

}  // namespace quorate::sql
