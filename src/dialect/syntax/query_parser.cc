#include <fmt/ranges.h>

#include "base/sqlstate.h"
#include "dialect/syntax/lowered_aliases.h"
#include "dialect/syntax/parser.h"

namespace quorate::sql {
namespace {

constexpr size_t kMaxSetOperandCount = 500;  // SQLite's limit.

bool begins_query(const TokenCursor& cursor, uint32_t distance) {
  const Token& token = cursor.peek_token(distance);
  return token.is_any({"SELECT", "WITH", "TABLE"}) ||
         (token.is("VALUES") && cursor.peek_token(distance + 1).is("("));
}

bool is_set_operator(const Token& token) {
  return token.is_any({"UNION", "INTERSECT", "EXCEPT"});
}

bool continues_query(const Token& token) {
  return is_set_operator(token) || token.is_any({"ORDER", "LIMIT", "OFFSET", "FETCH", "FOR"});
}

// INTERSECT binds tighter than UNION and EXCEPT, whereas SQLite applies all three from left to right.
void group_intersections(const std::vector<QueryBlock>& blocks, Rewriter& rewriter) {
  for (size_t first = 0, last = 0; first < blocks.size(); first = ++last) {
    while (last + 1 < blocks.size() && blocks[last + 1].set_operator == SetOperator::kIntersect) ++last;
    if (first > 0 && last > first)
      rewriter.wrap_range({blocks[first].range.begin, blocks[last].range.end}, "SELECT * FROM (", ")");
  }
}

// Joins two lists of ORDER BY, LIMIT or FETCH, OFFSET and locking clauses. Returns nothing if both have one
// of the first three, which PostgreSQL refuses.
std::optional<std::string> merge_final_clauses(const TokenCursor& cursor, TokenRange inner,
                                               TokenRange outer) {
  enum ClauseKind { kOrder, kOffset, kCount, kLock, kClauseKindCount };
  std::array<std::string, kClauseKindCount> clauses;
  for (const TokenRange range : {inner, outer}) {
    uint32_t begin = range.begin;
    int depth = 0;
    for (uint32_t index = range.begin + 1; index <= range.end; ++index) {
      const Token& previous = cursor.get_token(index - 1);
      depth += previous.is("(") ? 1 : previous.is(")") ? -1 : 0;
      if (index < range.end && (depth != 0 || previous.is(".") ||
                                !cursor.get_token(index).is_any({"LIMIT", "FETCH", "OFFSET", "FOR"})))
        continue;
      const Token& keyword = cursor.get_token(begin);
      const ClauseKind kind = keyword.is("ORDER")    ? kOrder
                              : keyword.is("OFFSET") ? kOffset
                              : keyword.is("FOR")    ? kLock
                                                     : kCount;
      if (kind != kLock && !clauses[kind].empty()) return std::nullopt;
      clauses[kind].append(" ").append(cursor.get_text({std::exchange(begin, index), index}));
    }
  }
  return fmt::to_string(fmt::join(clauses, ""));
}

}  // namespace

// Returns the distance of the token after the query in parentheses at `distance`, or 0 if there is none.
uint32_t Parser::skip_parenthesized_query(uint32_t distance, size_t nesting) const {
  if (nesting > limits::kMaxSyntaxNesting || !cursor_.peek_token(distance++).is("(")) return 0;
  if (!begins_query(cursor_, distance)) {
    distance = skip_parenthesized_query(distance, nesting + 1);
    if (distance == 0 ||
        !(cursor_.peek_token(distance).is(")") || continues_query(cursor_.peek_token(distance))))
      return 0;
  }
  for (uint32_t depth = 1; depth > 0; ++distance) {
    const Token& token = cursor_.peek_token(distance);
    if (token.kind == TokenKind::kEnd) return 0;
    if (token.is("(")) ++depth;
    if (token.is(")")) --depth;
  }
  return distance;
}

// False for a query that is in parentheses as a whole.
bool Parser::is_at_query(uint32_t distance) const {
  if (begins_query(cursor_, distance)) return true;
  const uint32_t end_distance = skip_parenthesized_query(distance);
  return end_distance != 0 && continues_query(cursor_.peek_token(end_distance));
}

// A subquery may have several pairs of parentheses.
bool Parser::is_at_subquery() const {
  return cursor_.peek_token().is("(") && (begins_query(cursor_, 1) || skip_parenthesized_query(0) != 0);
}

std::variant<Query, Write> Parser::parse_data_statement() {
  Query query{.range = {cursor_.get_index()}, .common_tables = parse_common_tables()};
  if (is_at_query() || cursor_.peek_token().is("(")) {
    parse_query_blocks(query);
    return query;
  }
  Write write = parse_write();
  record_common_tables(query.common_tables);
  write.common_tables = std::move(query.common_tables);
  return write;
}

Query Parser::parse_query() {
  Query query{.range = {cursor_.get_index()}, .common_tables = parse_common_tables()};
  parse_query_blocks(query);
  return query;
}

std::unique_ptr<Query> Parser::parse_subquery() {
  const NestingGuard guard(*this);
  const uint32_t begin = cursor_.get_index();
  cursor_.expect_token("(");
  const bool is_redundant = cursor_.peek_token().is("(") && !is_at_query();
  auto query = is_redundant ? parse_subquery() : std::make_unique<Query>(parse_query());
  cursor_.expect_token(")");
  // SQLite would take "IN ((SELECT ...))" for a list of one value.
  if (is_redundant) {
    rewriter_.replace_token(begin, "");
    rewriter_.replace_token(cursor_.get_index() - 1, "");
  }
  return query;
}

// The query loses its parentheses if that keeps its meaning, so that its untyped values stay so. Otherwise it
// becomes a subquery.
QueryBlock Parser::parse_parenthesized_operand(bool is_first) {
  const uint32_t begin = cursor_.get_index();
  const std::unique_ptr<Query> query = parse_subquery();
  const TokenRange inner_range{query->blocks.back().range.end, query->range.end};
  std::string text(cursor_.get_text(query->range));
  if (!is_first || is_set_operator(cursor_.peek_token())) {
    const bool needs_subquery =
        !query->common_tables.empty() || !inner_range.is_empty() || query->blocks.size() > 1;
    add_lowering(begin,
                 needs_subquery ? fmt::format("SELECT * FROM ({}) AS {}", text, kSetOperandAlias) : text);
    return {};
  }
  // As in PostgreSQL, the clauses after the parentheses join those inside.
  const uint32_t outer_begin = cursor_.get_index();
  QueryBlock outer;
  parse_order_and_limit(outer);
  while (cursor_.peek_token().is("FOR")) parse_locking_clause();
  parse_limit(outer);
  const std::string_view outer_text = cursor_.get_text(cursor_.get_range_from(outer_begin));
  const std::optional<std::string> clauses =
      merge_final_clauses(cursor_, inner_range, cursor_.get_range_from(outer_begin));
  if (clauses)
    text = fmt::format("{} {}", cursor_.get_text({query->range.begin, inner_range.begin}), *clauses);
  const bool needs_subquery = !clauses || !query->common_tables.empty();
  add_lowering(begin,
               needs_subquery ? fmt::format("SELECT * FROM ({}) {}", text, clauses ? "" : outer_text) : text);
  return {};
}

std::vector<CommonTable> Parser::parse_common_tables() {
  std::vector<CommonTable> tables;
  if (!cursor_.accept_token("WITH")) return tables;
  const bool is_recursive = cursor_.accept_token("RECURSIVE");
  do {
    const uint32_t name_index = cursor_.get_index();
    CommonTable table{.name = cursor_.read_name(), .name_index = name_index, .is_recursive = is_recursive};
    if (cursor_.peek_token().is("(")) table.column_names = cursor_.read_name_list();
    cursor_.expect_token("AS");
    cursor_.accept_token("NOT");
    cursor_.accept_token("MATERIALIZED");
    const uint32_t body_index = cursor_.get_index() + 1;
    if (cursor_.peek_token(1).is("MERGE")) cursor_.throw_unsupported(body_index, "MERGE in a WITH clause");
    if (cursor_.peek_token(1).is_any({"INSERT", "UPDATE", "DELETE"})) {
      if (nesting_ != 0 || !cursor_.get_token(0).is("WITH"))
        cursor_.throw_unsupported(body_index, "a write in a WITH clause that does not begin its statement");
      const NestingGuard guard(*this);
      cursor_.expect_token("(");
      table.write = std::make_unique<Write>(parse_write());
      cursor_.expect_token(")");
    } else {
      table.query = parse_subquery();
    }
    table.body_range = {body_index, cursor_.get_index() - 1};
    refuse_keywords({"SEARCH"});
    refuse_keywords({"CYCLE"});
    tables.push_back(std::move(table));
  } while (cursor_.accept_token(","));
  return tables;
}

std::optional<SetOperator> Parser::parse_set_operator() {
  if (cursor_.accept_sequence({"UNION", "ALL"})) return SetOperator::kUnionAll;
  const Token& keyword = cursor_.peek_token();
  if (!cursor_.accept_any({"UNION", "INTERSECT", "EXCEPT"})) return std::nullopt;
  if (!cursor_.accept_token("ALL") && cursor_.accept_token("DISTINCT"))
    rewriter_.replace_token(cursor_.get_index() - 1, "");
  return keyword.is("UNION")    ? SetOperator::kUnion
         : keyword.is("EXCEPT") ? SetOperator::kExcept
                                : SetOperator::kIntersect;
}

void Parser::parse_query_blocks(Query& query) {
  const BlockScope final_clauses(*this);
  for (std::optional next = SetOperator::kUnionAll; next; next = parse_set_operator()) {
    if (query.blocks.size() == kMaxSetOperandCount) {
      throw SqlException(sqlstate::kProgramLimitExceeded,
                         fmt::format("set operation exceeds the limit of {} queries", kMaxSetOperandCount));
    }
    const uint32_t begin = cursor_.get_index();
    QueryBlock& block = query.blocks.emplace_back(parse_query_block(query.blocks.empty()));
    block.keeps_duplicates = *next != SetOperator::kUnionAll && cursor_.get_token(begin - 1).is("ALL");
    block.range = cursor_.get_range_from(begin);
    block.set_operator = *next;
  }
  group_intersections(query.blocks, rewriter_);
  QueryBlock& last = query.blocks.back();
  parse_order_and_limit(last);
  // SQLite's VALUES takes no ORDER BY or LIMIT.
  if (!last.rows.empty() && cursor_.get_index() != last.range.end)
    rewriter_.wrap_range(last.range, "SELECT * FROM (", ")");
  const uint32_t order_end =
      last.ordering_terms.empty() ? last.range.end : last.ordering_terms.back().range.end;
  query.has_limit_clause = cursor_.get_index() != order_end;
  while (cursor_.peek_token().is("FOR")) query.locking_clauses.push_back(parse_locking_clause());
  if (const uint32_t index = cursor_.get_index(); !query.locking_clauses.empty() && !query.has_limit_clause) {
    parse_limit(last);
    query.has_limit_clause = cursor_.get_index() != index;
  }
  query.range.end = cursor_.get_index();
  record_common_tables(query.common_tables);
}

QueryBlock Parser::parse_query_block(bool is_first) {
  const BlockScope scope(*this);
  QueryBlock block;
  if (cursor_.accept_token("VALUES")) {
    do {
      block.rows.push_back(parse_argument_list());
    } while (cursor_.accept_token(","));
    return block;
  }
  if (cursor_.peek_token().is("(")) return parse_parenthesized_operand(is_first);
  if (cursor_.accept_token("TABLE")) {
    if (names_ != nullptr) names_->table_command_indexes.push_back(cursor_.get_index() - 1);
    record_column_set_use();
    add_lowering(cursor_.get_index() - 1, "SELECT * FROM");
    parse_joins(block);
    return block;
  }
  cursor_.expect_token("SELECT");
  if (cursor_.accept_sequence({"DISTINCT", "ON"})) {
    block.distinct_terms = parse_argument_list();
    if (block.distinct_terms.empty()) cursor_.throw_syntax_error();
    parse_result_items(block);
  } else {
    block.is_distinct = cursor_.peek_token().is("DISTINCT");
    if (cursor_.accept_any({"DISTINCT", "ALL"}) || !cursor_.peek_token().is("FROM"))
      parse_result_items(block);
  }
  if (cursor_.peek_token().is("INTO")) cursor_.throw_unsupported(cursor_.get_index(), "SELECT INTO");
  const uint32_t source_begin = cursor_.get_index();
  if (cursor_.accept_token("FROM")) parse_joins(block);
  block.from_end = cursor_.get_index();
  parse_where(block);
  block.source_range = cursor_.get_range_from(source_begin);
  if (cursor_.accept_sequence({"GROUP", "BY"})) parse_grouping(block);
  block.grouping_end = cursor_.get_index();
  if (cursor_.accept_token("HAVING")) block.having = parse_expression();
  if (cursor_.accept_token("WINDOW")) {
    do {
      std::string name = cursor_.read_name();
      const auto has_name = [&](const Window& window) { return equals_ignoring_case(window.name, name); };
      if (std::ranges::any_of(block.windows, has_name)) {
        cursor_.throw_error(cursor_.get_index() - 1, sqlstate::kWindowingError,
                            fmt::format("window \"{}\" is already defined", name));
      }
      cursor_.expect_token("AS");
      block.windows.emplace_back(parse_window()).name = std::move(name);
    } while (cursor_.accept_token(","));
  }
  return block;
}

void Parser::parse_result_items(QueryBlock& block) {
  do {
    ResultItem item{.range = {cursor_.get_index()}};
    if (cursor_.peek_token(1).is(".") && cursor_.peek_token(3).is(".") && cursor_.peek_token(4).is("*")) {
      cursor_.set_index(item.range.begin + 2);  // Skips the schema.
      rewriter_.erase_range(cursor_.get_range_from(item.range.begin));
    }
    if (cursor_.peek_token(1).is(".") && cursor_.peek_token(2).is("*") &&
        !cursor_.peek_token(3).is_any({"IS", "::", "=", "<>"})) {
      item.name = cursor_.read_name();
      cursor_.accept_sequence({".", "*"});
    } else if (!cursor_.accept_token("*")) {
      item.expression = parse_expression();
      item.name = parse_alias();
      const uint32_t alias_index = cursor_.get_index() - 1;
      if (item.name && allows_keyword_names_ && is_reserved_word(cursor_.get_token(alias_index)))
        rewriter_.replace_token(alias_index, quote_identifier(*item.name));
    }
    item.range.end = cursor_.get_index();
    if (names_ != nullptr && !item.expression) names_->stars.push_back({item.range, block_number_});
    block.items.push_back(std::move(item));
    check_column_count(block.items.size());
  } while (cursor_.accept_token(","));
}

std::optional<std::string> Parser::parse_alias() {
  if (cursor_.accept_token("AS")) return cursor_.read_name();
  const Token& token = cursor_.peek_token();
  // To PostgreSQL, the strings in B'101' and in a continued literal are no aliases.
  const Token& previous = cursor_.get_token(cursor_.get_index() - 1);
  if (token.kind == TokenKind::kString &&
      (previous.kind == TokenKind::kString || previous.text.end() == token.text.begin()))
    cursor_.throw_unsupported(cursor_.get_index(), "a string with a prefix or in several parts");
  const bool starts_clause =
      is_at_join() || token.is_any({"INDEXED", "OFFSET", "FETCH", "FOR", "TABLESAMPLE"}) ||
      (token.is("WITH") && cursor_.peek_token(1).is_any({"NO", "DATA", "CHECK", "LOCAL", "CASCADED"})) ||
      (token.is("WITH") && cursor_.peek_token(2).is_any({"request_id", "priority"})) ||
      (token.is("WINDOW") && cursor_.peek_token(2).is("AS"));
  if (token.kind == TokenKind::kString || (is_at_name() && !starts_clause)) return cursor_.read_name();
  return std::nullopt;
}

void Parser::parse_where(QueryBlock& block) {
  if (cursor_.accept_token("WHERE")) block.conditions.push_back(parse_expression());
}

std::vector<OrderingTerm> Parser::parse_ordering() {
  std::vector<OrderingTerm> terms;
  do {
    OrderingTerm& term = terms.emplace_back(parse_expression());
    if (const uint32_t begin = cursor_.get_index(); cursor_.accept_token("USING")) {
      if (!cursor_.peek_token().is_any({"<", ">"}))
        cursor_.throw_unsupported(begin, "ordering by an operator other than < and >");
      term.is_descending = cursor_.read_token().is(">");
      rewriter_.replace_range(cursor_.get_range_from(begin), term.is_descending ? "DESC" : "ASC");
    } else {
      term.is_descending = !cursor_.accept_token("ASC") && cursor_.accept_token("DESC");
    }
    term.has_null_order = cursor_.accept_token("NULLS") && cursor_.accept_any({"FIRST", "LAST"});
    term.range = cursor_.get_range_from(term.expression.range.begin);
    check_column_count(terms.size());
  } while (cursor_.accept_token(","));
  return terms;
}

void Parser::parse_ordering_terms(std::vector<Expression>& terms) {
  for (OrderingTerm& term : parse_ordering()) terms.push_back(std::move(term.expression));
}

void Parser::parse_order_and_limit(QueryBlock& block) {
  if (cursor_.accept_sequence({"ORDER", "BY"})) block.ordering_terms = parse_ordering();
  parse_limit(block);
}

void Parser::parse_limit(QueryBlock& block) {
  if (cursor_.accept_sequence({"LIMIT", "ALL"})) {
    rewriter_.replace_token(cursor_.get_index() - 1, "-1");
  } else if (cursor_.accept_token("LIMIT")) {
    block.limit = parse_expression();
    if (cursor_.accept_token(",")) block.offset = std::exchange(block.limit, parse_expression());
  } else {
    const uint32_t begin = cursor_.get_index();
    parse_offset_and_fetch(block);
    if (const std::string_view fetch = cursor_.get_text(cursor_.get_range_from(begin));
        !block.offset && cursor_.accept_token("OFFSET")) {
      const std::string_view offset = parse_source();
      cursor_.accept_any({"ROW", "ROWS"});
      add_lowering(begin, fmt::format("OFFSET {} {}", offset, fetch));
    }
    return;
  }
  if (!block.offset && cursor_.accept_token("OFFSET")) {
    block.offset = parse_expression();
    if (cursor_.accept_any({"ROW", "ROWS"})) rewriter_.replace_token(cursor_.get_index() - 1, "");
  }
}

// Rewrites "[OFFSET n [ROWS]] [FETCH FIRST m ROWS ONLY]" to "LIMIT [n,] m".
void Parser::parse_offset_and_fetch(QueryBlock& block) {
  const bool has_offset = cursor_.accept_token("OFFSET");
  const uint32_t offset_index = cursor_.get_index() - 1;
  if (has_offset) block.offset = parse_expression();
  const uint32_t begin = cursor_.get_index();
  if (has_offset) cursor_.accept_any({"ROW", "ROWS"});
  if (cursor_.accept_token("LIMIT")) {
    const std::string_view limit = cursor_.accept_token("ALL") ? "ALL" : parse_source();
    return add_lowering(offset_index,
                        fmt::format("LIMIT {} OFFSET {}", limit, cursor_.get_text(block.offset->range)));
  }
  const bool has_count =
      cursor_.accept_sequence({"FETCH", "FIRST"}) || cursor_.accept_sequence({"FETCH", "NEXT"});
  if (has_offset) rewriter_.replace_token(offset_index, has_count ? "LIMIT" : "LIMIT -1 OFFSET");
  rewriter_.replace_range(cursor_.get_range_from(begin), !has_count ? "" : has_offset ? "," : "LIMIT");
  if (!has_count) return;
  const bool is_one_row = cursor_.peek_token().is_any({"ROW", "ROWS"});

  if (!is_one_row) block.limit = parse_expression();
  block.keeps_ties =
      cursor_.accept_sequence({"ROW", "WITH", "TIES"}) || cursor_.accept_sequence({"ROWS", "WITH", "TIES"});
  if (block.keeps_ties && block.ordering_terms.empty())
    cursor_.throw_error(begin, sqlstate::kSyntaxError,
                        "WITH TIES cannot be specified without ORDER BY clause");
  if (block.keeps_ties) return;
  if (!cursor_.accept_sequence({"ROW", "ONLY"}) && !cursor_.accept_sequence({"ROWS", "ONLY"}))
    cursor_.throw_syntax_error();
  rewriter_.replace_range(cursor_.get_range_from(cursor_.get_index() - 2), is_one_row ? "1" : "");
}

LockingClause Parser::parse_locking_clause() {
  const uint32_t begin = cursor_.get_index();
  LockingClause clause{.token_index = begin};
  cursor_.expect_token("FOR");
  if (cursor_.accept_sequence({"NO", "KEY", "UPDATE"})) {
    clause.mode = LockMode::kNoKeyUpdate;
  } else if (cursor_.accept_sequence({"KEY", "SHARE"})) {
    clause.mode = LockMode::kKeyShare;
  } else if (cursor_.accept_token("SHARE")) {
    clause.mode = LockMode::kShare;
  } else {
    cursor_.expect_token("UPDATE");
  }
  if (cursor_.accept_token("OF")) {
    do {
      clause.table_names.push_back(cursor_.read_name());
    } while (cursor_.accept_token(","));
  }
  if (cursor_.accept_token("NOWAIT")) {
    clause.wait = LockWait::kNoWait;
  } else if (cursor_.accept_sequence({"SKIP", "LOCKED"})) {
    clause.wait = LockWait::kSkip;
  }
  rewriter_.erase_range(cursor_.get_range_from(begin));
  return clause;
}

}  // namespace quorate::sql
