#pragma once
#include <variant>

#include "dialect/syntax/syntax.h"

namespace quorate::sql {

// A recursive-descent parser of SQLite's grammar and of PostgreSQL's common extensions. It makes the
// rewrites that need no types. SQLite parses the result again, so the parser may accept too much.
class Parser {
 public:
  Parser(TokenCursor& cursor, Rewriter& rewriter) : cursor_(cursor), rewriter_(rewriter) {}

  Expression parse_expression() { return parse_binary(kOr); }
  std::vector<Expression> parse_argument_list();

  std::variant<Query, Write> parse_data_statement();
  Query parse_query();
  // A name with an optional schema. Erases the schema `public`.
  TableReference parse_table_name();
  // Appends the expressions of a list such as "a COLLATE x DESC, b".
  void parse_ordering_terms(std::vector<Expression>& terms);

  // The parenthesized part of CREATE TABLE.
  TableDefinition parse_table_definition();
  void parse_column_definition(TableDefinition& table);

 private:
  // SQLite's, from the loosest to the tightest.
  enum Precedence {
    kNone,
    kOr,
    kAnd,
    kNot,
    kEquality,
    kOrdering,
    kBitwise,
    kAdditive,
    kMultiplicative,
    kConcatenation,
    kCollate,
    kUnary,
    kCast,
  };

  // Counts one level of recursion while it exists.
  class NestingGuard {
   public:
    explicit NestingGuard(Parser& parser);
    ~NestingGuard() { --parser_.nesting_; }

   private:
    Parser& parser_;
  };

  // expression_parser.cc
  Precedence get_precedence() const;
  Expression parse_binary(int min_precedence);
  Expression parse_infix(Expression left, Precedence precedence);
  void parse_predicate(Expression& expression);
  void parse_in_list(Expression& expression);
  bool parse_quantified_operand(Expression& expression);
  void parse_collation();
  void parse_cast_type(Expression& expression);
  Expression parse_prefix();
  void parse_primary(Expression& expression);
  bool parse_keyword_expression(Expression& expression);
  void parse_parenthesized(Expression& expression);
  void parse_case(Expression& expression);
  void parse_name(Expression& expression);
  void parse_call(Expression& expression);
  void parse_window(std::vector<Expression>& terms);
  void parse_expressions(std::vector<Expression>& expressions);
  void finish_expression(Expression& expression) const;
  bool is_at_name() const;
  bool is_at_literal_type() const;

  // query_parser.cc
  bool is_at_query(uint32_t distance = 0) const;
  std::unique_ptr<Query> parse_subquery();
  std::vector<CommonTable> parse_common_tables();
  void parse_query_blocks(Query& query);
  QueryBlock parse_query_block();
  void parse_result_items(QueryBlock& block);
  std::optional<std::string> parse_alias();
  void parse_joins(QueryBlock& block);
  void parse_table_reference(QueryBlock& block);
  void parse_index_hint();
  void parse_where(QueryBlock& block);
  void parse_order_and_limit(QueryBlock& block);
  void parse_offset_and_fetch(QueryBlock& block);
  void parse_locking_clause();

  // write_parser.cc
  Write parse_write();
  void parse_target(Write& write);
  void parse_insert(Write& write);
  void parse_upsert(Write& write);
  void parse_assignments(Write& write);

  // table_parser.cc
  bool parse_column_option(ColumnDefinition& column);
  void parse_generated_clause(ColumnDefinition& column);
  bool parse_constraint(TableDefinition& table, const ColumnDefinition* column);
  std::vector<std::string> parse_key_columns();
  void parse_references(Constraint& constraint);
  Expression parse_parenthesized_expression();

  TokenCursor& cursor_;
  Rewriter& rewriter_;
  size_t nesting_ = 0;
};

// Each throws 54000 past its limit.
void check_column_count(size_t column_count);
void check_expression_depth(size_t depth);

}  // namespace quorate::sql
