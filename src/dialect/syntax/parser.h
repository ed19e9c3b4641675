#pragma once
#include <map>
#include <variant>

#include "dialect/syntax/lowering.h"
#include "dialect/syntax/parsed_names.h"
#include "dialect/syntax/syntax.h"

namespace quorate::sql {

// A recursive-descent parser of SQLite's grammar and of PostgreSQL's common extensions. It makes the
// rewrites that need no types. SQLite parses the result again, so the parser may accept too much.
class Parser {
 public:
  Parser(TokenCursor& cursor, Rewriter& rewriter) : cursor_(cursor), rewriter_(rewriter) {}

  // Accepts and quotes names that only SQLite reserves: COMMIT, INDEX, TRANSACTION, and any word as the alias
  // of a result column after AS. Call it before parsing.
  void allow_keyword_names();
  // Makes the parser append the names that it finds to `names`. It then reads the text as it is written, and
  // requests no lowering. Call it before parsing.
  void record_names(ParsedNames& names);

  Expression parse_expression() { return parse_binary(kOr); }
  std::vector<Expression> parse_argument_list();

  std::variant<Query, Write> parse_data_statement();
  Query parse_query();
  // A name with an optional schema. Writes it as the stored name.
  TableReference parse_table_name();
  // Appends the expressions of a list such as "a COLLATE x DESC, b".
  void parse_ordering_terms(std::vector<Expression>& terms);
  std::vector<OrderingTerm> parse_ordering();

  // Throws a LoweringRequest if the parsed syntax needs lowering. Until then, its tree is incomplete.
  void apply_lowerings() const {
    if (!lowerings_.empty()) restart_translation(cursor_, lowerings_);
  }

  size_t get_window_count() const { return window_count_; }

  // The parenthesized part of CREATE TABLE.
  TableDefinition parse_table_definition();
  // A column with its constraints, or a constraint of the table.
  void parse_table_element(TableDefinition& table);
  // Any parenthesized options behind AS IDENTITY. The executor applies them.
  void skip_identity_options();

 private:
  // PostgreSQL's, from the loosest to the tightest.
  enum Precedence {
    kNone,
    kOr,
    kAnd,
    kNot,
    kIs,
    kComparison,
    kMembership,  // IN, BETWEEN and LIKE.
    kOtherOperator,
    kAdditive,
    kMultiplicative,
    kExponent,
    kAtTimeZone,
    kCollate,
    kUnary,
    kCast,
    kSubscript,
  };

  // Counts one level of recursion while it exists.
  class NestingGuard {
   public:
    explicit NestingGuard(Parser& parser);
    ~NestingGuard() { --parser_.nesting_; }

   private:
    Parser& parser_;
  };

  // Starts a block of ParsedNames, which lasts while it exists.
  class BlockScope {
   public:
    explicit BlockScope(Parser& parser)
        : parser_(parser), outer_number_(std::exchange(parser.block_number_, ++parser.block_count_)) {}
    ~BlockScope() { parser_.block_number_ = outer_number_; }

   private:
    Parser& parser_;
    uint32_t outer_number_;
  };

  // name_recording.cc
  void restart_unless_recording(std::vector<SourceEdit> edits) const;
  void record_object(uint32_t index, NameRole role);
  // The cursor is behind the alias of `table`.
  void record_table(const TableReference& table, bool is_target);
  void record_row_type(const TableReference& table);
  // The cursor is at the end of the query or write that defines `tables`.
  void record_common_tables(std::span<const CommonTable> tables);
  // Appends each name in `range` to `list`.
  void record_references(std::vector<ReferenceUse> ParsedNames::* list, TokenRange range);
  void record_column_set_use();
  // Needs `names_`.
  void record_expression(const Expression& expression);
  void skip_command_options();

  // operator_parser.cc
  Precedence get_precedence() const;
  Expression parse_binary(int min_precedence);
  Expression parse_infix(Expression left, Precedence precedence);
  Expression parse_prefix();
  void parse_operator(Expression& expression, Precedence precedence);
  void parse_is_test(Expression& expression);
  void parse_comparison(Expression& expression);
  bool is_at_quantifier() const;

  void parse_membership_test(Expression& expression);
  void parse_in_list(Expression& expression);

  // expression_parser.cc
  void refuse_keywords(std::initializer_list<std::string_view> keywords, const char* hint = "");
  void parse_collation();
  // Returns the result of parse_interval_modifiers for an interval.
  std::string parse_cast_type(Expression& expression);
  void parse_typed_literal(Expression& expression);
  void parse_primary(Expression& expression);
  bool parse_keyword_expression(Expression& expression);
  void parse_parenthesized(Expression& expression);
  void parse_case(Expression& expression);
  void parse_name(Expression& expression);
  void parse_call(Expression& expression);
  Window parse_window();
  void parse_expressions(std::vector<Expression>& expressions);
  void finish_expression(Expression& expression);
  bool is_at_name(uint32_t distance = 0) const;
  bool is_at_typed_literal() const;

  // special_forms.cc
  void add_lowering(uint32_t begin, std::string text);
  // Parses an expression, and returns its source.
  std::string_view parse_source(int min_precedence = kOr);
  void parse_subscript(Expression& expression);
  void parse_time_zone_conversion(Expression& expression);
  void parse_overlap_test(Expression& expression);
  void parse_similarity_test(Expression& expression, bool is_negated);
  void parse_symmetric_range_test(Expression& expression, bool is_negated);
  void parse_quantified_test(Expression& expression, std::string_view symbol);
  std::string parse_interval_modifiers();
  void lower_interval_cast(const Expression& cast, std::string_view modifiers);
  bool parse_keyword_arguments(Expression& call);
  std::string parse_trim_arguments();
  std::string parse_substring_arguments(std::string_view function);
  std::string parse_named_arguments(std::string_view function, std::string_view parameters);
  void lower_variadic_call(const Expression& call);
  void parse_json_test(Expression& expression, bool is_negated);
  void parse_ordered_set(Expression& call);
  void parse_record_definition(const TableReference& table);

  // grouping_parser.cc
  void parse_grouping(QueryBlock& block);
  GroupingSets parse_grouping_element(QueryBlock& block);

  // query_parser.cc
  uint32_t skip_parenthesized_query(uint32_t distance, size_t nesting = 0) const;
  bool is_at_query(uint32_t distance = 0) const;
  bool is_at_subquery() const;
  std::unique_ptr<Query> parse_subquery();
  QueryBlock parse_parenthesized_operand(bool is_first);
  std::optional<SetOperator> parse_set_operator();
  std::vector<CommonTable> parse_common_tables();
  void parse_query_blocks(Query& query);
  QueryBlock parse_query_block(bool is_first);
  void parse_result_items(QueryBlock& block);
  std::optional<std::string> parse_alias();
  void parse_where(QueryBlock& block);
  void parse_order_and_limit(QueryBlock& block);
  void parse_offset_and_fetch(QueryBlock& block);
  void parse_limit(QueryBlock& block);
  LockingClause parse_locking_clause();

  // from_parser.cc. `table_count` counts the tables of one FROM clause.
  bool is_at_join() const;
  bool is_at_join_condition() const;
  void parse_joins(QueryBlock& block);
  TableReference parse_join_chain(TableReference left, uint32_t begin, size_t& table_count);
  TableReference parse_join_condition(Join join);
  TableReference parse_table_reference(size_t& table_count);
  bool is_at_function_table() const;
  void parse_function_table(TableReference& table);
  void skip_only_keyword();
  void parse_table_alias(TableReference& table);
  void parse_index_hint();

  // write_parser.cc
  Write parse_write();
  Write parse_write_clauses();
  TableReference parse_truncate_target();
  void parse_target(Write& write);
  void parse_insert(Write& write);
  void parse_upsert(Write& write);
  void parse_assignments(Write& write);
  void parse_merge(Write& write);
  MergeClause parse_merge_clause();

  // table_parser.cc
  void parse_column_definition(TableDefinition& table);
  bool parse_column_option(ColumnDefinition& column);
  void parse_generated_clause(ColumnDefinition& column);
  bool parse_constraint(TableDefinition& table, const ColumnDefinition* column);
  std::vector<std::string> parse_key_columns();
  void parse_references(Constraint& constraint);
  Expression parse_parenthesized_expression();

  TokenCursor& cursor_;
  Rewriter& rewriter_;
  bool allows_keyword_names_ = false;
  std::vector<SourceEdit> lowerings_;  // In the order of the text.
  size_t nesting_ = 0;
  size_t window_count_ = 0;
  uint32_t max_depth_ = 0;  // Of the expressions inside the operand that is being parsed.
  ParsedNames* names_ = nullptr;
  std::map<uint32_t, uint32_t> string_form_ends_;  // With `names_`: by the index of the form's first token.
  uint32_t block_number_ = 0;
  uint32_t block_count_ = 0;
};

// Whether `token` is a keyword that SQLite does not take for an identifier.
bool is_reserved_word(const Token& token);

// The call that compares `value` with each element of `array`, for ANY or ALL.
std::string format_quantified_call(std::string_view value, std::string_view symbol, bool is_all,
                                   std::string_view array);

// Replaces the json_populate_record of `table`, and all up to the end of its alias if `definition` is not
// empty, with json_to_record and `definition`.
[[noreturn]] void lower_populated_call(const TableReference& table, std::string_view definition,
                                       const TokenCursor& cursor);

// Each throws 54000 past its limit.
void check_column_count(size_t column_count);
void check_expression_depth(size_t depth);

}  // namespace quorate::sql
