#include "dialect/syntax/parser.h"

namespace quorate::sql {
namespace {

bool is_join_keyword(const Token& token) {
  return token.is_any({"NATURAL", "LEFT", "RIGHT", "FULL", "OUTER", "INNER", "CROSS"});
}

}  // namespace

bool Parser::is_at_query(uint32_t distance) const {
  return cursor_.peek_token(distance).is_any({"SELECT", "VALUES", "WITH"});
}

std::variant<Query, Write> Parser::parse_data_statement() {
  Query query{.range = {cursor_.get_index()}, .common_tables = parse_common_tables()};
  if (is_at_query()) {
    parse_query_blocks(query);
    return query;
  }
  Write write = parse_write();
  write.common_tables = std::move(query.common_tables);
  return write;
}

Query Parser::parse_query() {
  const NestingGuard guard(*this);
  Query query{.range = {cursor_.get_index()}, .common_tables = parse_common_tables()};
  parse_query_blocks(query);
  return query;
}

std::unique_ptr<Query> Parser::parse_subquery() {
  cursor_.expect_token("(");
  auto query = std::make_unique<Query>(parse_query());
  cursor_.expect_token(")");
  return query;
}

std::vector<CommonTable> Parser::parse_common_tables() {
  std::vector<CommonTable> tables;
  if (!cursor_.accept_token("WITH")) return tables;
  cursor_.accept_token("RECURSIVE");
  do {
    CommonTable table{.name = cursor_.read_name()};
    if (cursor_.peek_token().is("(")) table.column_names = cursor_.read_name_list();
    cursor_.expect_token("AS");
    cursor_.accept_token("NOT");
    cursor_.accept_token("MATERIALIZED");
    table.query = parse_subquery();
    tables.push_back(std::move(table));
  } while (cursor_.accept_token(","));
  return tables;
}

void Parser::parse_query_blocks(Query& query) {
  do {
    query.blocks.push_back(parse_query_block());
  } while (cursor_.accept_sequence({"UNION", "ALL"}) || cursor_.accept_any({"UNION", "INTERSECT", "EXCEPT"}));
  parse_order_and_limit(query.blocks.back());
  parse_locking_clause();
  query.range.end = cursor_.get_index();
}

QueryBlock Parser::parse_query_block() {
  QueryBlock block;
  if (cursor_.accept_token("VALUES")) {
    do {
      block.rows.push_back(parse_argument_list());
    } while (cursor_.accept_token(","));
    return block;
  }
  cursor_.expect_token("SELECT");
  if (cursor_.accept_sequence({"DISTINCT", "ON"})) {
    cursor_.throw_unsupported(cursor_.get_index() - 2, "DISTINCT ON", "Use row_number() in a subquery.");
  }
  block.is_distinct = cursor_.peek_token().is("DISTINCT");
  cursor_.accept_any({"DISTINCT", "ALL"});
  parse_result_items(block);
  if (cursor_.accept_token("FROM")) parse_joins(block);
  parse_where(block);
  if (cursor_.accept_sequence({"GROUP", "BY"})) parse_expressions(block.terms);
  if (cursor_.accept_token("HAVING")) block.conditions.push_back(parse_expression());
  if (cursor_.accept_token("WINDOW")) {
    do {
      cursor_.read_name();
      cursor_.expect_token("AS");
      parse_window(block.terms);
    } while (cursor_.accept_token(","));
  }
  return block;
}

void Parser::parse_result_items(QueryBlock& block) {
  do {
    ResultItem item;
    if (cursor_.peek_token(1).is(".") && cursor_.peek_token(2).is("*")) {
      item.name = cursor_.read_name();
      cursor_.accept_sequence({".", "*"});
    } else if (!cursor_.accept_token("*")) {
      item.expression = parse_expression();
      item.name = parse_alias();
    }
    block.items.push_back(std::move(item));
  } while (cursor_.accept_token(","));
}

std::optional<std::string> Parser::parse_alias() {
  if (cursor_.accept_token("AS")) return cursor_.read_name();
  const Token& token = cursor_.peek_token();
  const bool starts_clause = is_join_keyword(token) || token.is_any({"INDEXED", "OFFSET", "FETCH", "FOR"}) ||
                             (token.is("WINDOW") && cursor_.peek_token(2).is("AS"));
  if (token.kind == TokenKind::kString || (is_at_name() && !starts_clause)) return cursor_.read_name();
  return std::nullopt;
}

void Parser::parse_joins(QueryBlock& block) {
  for (bool is_natural = false;;) {
    const size_t first_index = block.tables.size();
    parse_table_reference(block);
    std::vector<std::string> using_columns;
    if (!cursor_.peek_token(1).is("CONFLICT") && cursor_.accept_token("ON")) {
      block.conditions.push_back(parse_expression());
    } else if (cursor_.accept_token("USING")) {
      using_columns = cursor_.read_name_list();
    }
    block.tables[first_index].is_natural_join = is_natural;
    block.tables[first_index].using_columns = std::move(using_columns);
    is_natural = false;
    if (cursor_.accept_token(",")) continue;
    if (!is_join_keyword(cursor_.peek_token()) && !cursor_.peek_token().is("JOIN")) return;
    while (is_join_keyword(cursor_.peek_token())) is_natural |= cursor_.read_token().is("NATURAL");
    cursor_.expect_token("JOIN");
  }
}

void Parser::parse_table_reference(QueryBlock& block) {
  const NestingGuard guard(*this);
  if (cursor_.peek_token().is("(") && !is_at_query(1)) {
    const size_t first_index = block.tables.size();
    cursor_.read_token();
    parse_joins(block);
    cursor_.expect_token(")");
    if (const std::optional<std::string> alias = parse_alias()) {
      for (TableReference& table : std::span(block.tables).subspan(first_index)) table.alias = *alias;
    }
    return;
  }
  TableReference table;
  if (cursor_.peek_token().is("(")) {
    table.query = parse_subquery();
  } else {
    table = parse_table_name();
    if (cursor_.peek_token().is("(")) table.arguments = parse_argument_list();
  }
  table.alias = parse_alias().value_or("");
  if (table.query != nullptr && cursor_.peek_token().is("(")) {
    const uint32_t begin = cursor_.get_index();
    table.column_names = cursor_.read_name_list();
    rewriter_.erase_range(cursor_.get_range_from(begin));
  }
  parse_index_hint();
  block.tables.push_back(std::move(table));
}

TableReference Parser::parse_table_name() {
  if (!is_at_name() && cursor_.peek_token().kind != TokenKind::kString) cursor_.throw_syntax_error();
  const uint32_t begin = cursor_.get_index();
  TableReference table{.name = cursor_.read_name()};
  if (cursor_.accept_token(".")) {
    table.schema = to_lower(table.name);
    if (table.schema == "public") rewriter_.erase_range(cursor_.get_range_from(begin));
    table.name = cursor_.read_name();
  }
  table.name_range = cursor_.get_range_from(begin);
  return table;
}

void Parser::parse_index_hint() {
  if (cursor_.accept_sequence({"INDEXED", "BY"})) cursor_.read_name();
  cursor_.accept_sequence({"NOT", "INDEXED"});
}

void Parser::parse_where(QueryBlock& block) {
  if (cursor_.accept_token("WHERE")) block.conditions.push_back(parse_expression());
}

void Parser::parse_ordering_terms(std::vector<Expression>& terms) {
  do {
    terms.push_back(parse_expression());
    cursor_.accept_any({"ASC", "DESC"});
    if (cursor_.accept_token("NULLS")) cursor_.accept_any({"FIRST", "LAST"});
  } while (cursor_.accept_token(","));
}

void Parser::parse_order_and_limit(QueryBlock& block) {
  if (cursor_.accept_sequence({"ORDER", "BY"})) parse_ordering_terms(block.terms);
  if (cursor_.accept_sequence({"LIMIT", "ALL"})) {
    rewriter_.replace_token(cursor_.get_index() - 1, "-1");
  } else if (cursor_.accept_token("LIMIT")) {
    parse_expressions(block.limits);
  } else {
    return parse_offset_and_fetch(block);
  }
  if (cursor_.accept_token("OFFSET")) block.limits.push_back(parse_expression());
}

// Rewrites "[OFFSET n [ROWS]] [FETCH FIRST m ROWS ONLY]" to "LIMIT [n,] m".
void Parser::parse_offset_and_fetch(QueryBlock& block) {
  const bool has_offset = cursor_.accept_token("OFFSET");
  const uint32_t offset_index = cursor_.get_index() - 1;
  if (has_offset) block.limits.push_back(parse_expression());
  const uint32_t begin = cursor_.get_index();
  if (has_offset) cursor_.accept_any({"ROW", "ROWS"});
  const bool has_count =
      cursor_.accept_sequence({"FETCH", "FIRST"}) || cursor_.accept_sequence({"FETCH", "NEXT"});
  if (has_offset) rewriter_.replace_token(offset_index, has_count ? "LIMIT" : "LIMIT -1 OFFSET");
  rewriter_.replace_range(cursor_.get_range_from(begin), !has_count ? "" : has_offset ? "," : "LIMIT");
  if (!has_count) return;
  const bool is_one_row = cursor_.peek_token().is_any({"ROW", "ROWS"});
  if (!is_one_row) block.limits.push_back(parse_expression());
  if (!cursor_.accept_sequence({"ROW", "ONLY"}) && !cursor_.accept_sequence({"ROWS", "ONLY"}))
    cursor_.throw_syntax_error();
  rewriter_.replace_range(cursor_.get_range_from(cursor_.get_index() - 2), is_one_row ? "1" : "");
}

// Transactions are serializable, so row locks are not needed.
void Parser::parse_locking_clause() {
  const uint32_t begin = cursor_.get_index();
  if (!cursor_.accept_token("FOR")) return;
  cursor_.accept_token("NO");
  cursor_.accept_token("KEY");
  if (!cursor_.accept_any({"UPDATE", "SHARE"})) cursor_.throw_syntax_error();
  if (cursor_.accept_token("OF")) {
    do {
      cursor_.read_name();
    } while (cursor_.accept_token(","));
  }
  if (!cursor_.accept_token("NOWAIT")) cursor_.accept_sequence({"SKIP", "LOCKED"});
  rewriter_.erase_range(cursor_.get_range_from(begin));
}

}  // namespace quorate::sql
