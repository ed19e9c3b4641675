#include "dialect/syntax/parser.h"

namespace quorate::sql {

Write Parser::parse_write() {
  Write write;
  const uint32_t begin = cursor_.get_index();
  if (cursor_.accept_token("TRUNCATE")) {
    cursor_.accept_token("TABLE");
    rewriter_.replace_range(cursor_.get_range_from(begin), "DELETE FROM");
    write.target = parse_table_name();
    return write;
  }
  if (cursor_.accept_any({"INSERT", "REPLACE"})) {
    parse_insert(write);
  } else if (cursor_.accept_token("UPDATE")) {
    if (cursor_.accept_token("OR")) cursor_.read_token();
    parse_target(write);
    parse_assignments(write);
    if (cursor_.accept_token("FROM")) parse_joins(write.block);
  } else {
    cursor_.expect_token("DELETE");
    cursor_.expect_token("FROM");
    parse_target(write);
  }
  parse_where(write.block);
  if (cursor_.accept_token("RETURNING")) parse_result_items(write.block);
  parse_order_and_limit(write.block);
  return write;
}

void Parser::parse_target(Write& write) {
  write.target = parse_table_name();
  const uint32_t alias_index = cursor_.get_index();
  if (cursor_.accept_token("AS") || (is_at_name() && !cursor_.peek_token().is_any({"INDEXED", "WITH"}))) {
    write.target.alias = cursor_.read_name();
    rewriter_.replace_range(cursor_.get_range_from(alias_index),
                            "AS " + quote_identifier(write.target.alias));
  }
  parse_index_hint();
}

void Parser::parse_insert(Write& write) {
  if (cursor_.accept_token("OR")) cursor_.read_token();
  cursor_.expect_token("INTO");
  parse_target(write);
  if (cursor_.peek_token().is("(") && !is_at_query(1)) write.columns = cursor_.read_name_list();
  if (cursor_.peek_token().is("(")) {
    write.source = parse_subquery();
    rewriter_.replace_token(write.source->range.begin - 1, "");
    rewriter_.replace_token(write.source->range.end, "");
  } else if (!cursor_.accept_sequence({"DEFAULT", "VALUES"})) {
    write.source = std::make_unique<Query>(parse_query());
  }
  while (cursor_.accept_sequence({"ON", "CONFLICT"})) parse_upsert(write);
}

void Parser::parse_upsert(Write& write) {
  write.has_upsert = true;
  if (cursor_.accept_sequence({"ON", "CONSTRAINT"})) {
    cursor_.throw_unsupported(cursor_.get_index() - 2, "ON CONFLICT ON CONSTRAINT",
                              "List the key's columns.");
  }
  if (cursor_.accept_token("(")) {
    parse_ordering_terms(write.block.terms);
    cursor_.expect_token(")");
    parse_where(write.block);
  }
  cursor_.expect_token("DO");
  if (cursor_.accept_token("NOTHING")) return;
  cursor_.expect_token("UPDATE");
  parse_assignments(write);
  parse_where(write.block);
}

void Parser::parse_assignments(Write& write) {
  cursor_.expect_token("SET");
  do {
    Assignment assignment;
    assignment.columns =
        cursor_.peek_token().is("(") ? cursor_.read_name_list() : std::vector{cursor_.read_name()};
    cursor_.expect_token("=");
    assignment.value = parse_expression();
    write.assignments.push_back(std::move(assignment));
  } while (cursor_.accept_token(","));
}

}  // namespace quorate::sql
