#pragma once

#include <deque>
#include <map>
#include <set>

#include "dialect/resolve/aggregate_placement.h"
#include "dialect/resolve/call_template.h"
#include "dialect/resolve/coercer.h"
#include "dialect/resolve/ordered_scan.h"
#include "dialect/resolve/scope.h"
#include "dialect/signatures/signature.h"
#include "dialect/signatures/volatility.h"
#include "dialect/syntax/parser.h"

namespace quorate::sql {

// What the resolver of a statement is given, and what it finds out about the parameters.
struct ResolverContext {
  Schema& schema;
  const ProcedureDetails* procedure = nullptr;  // Whose body holds the statement.
  ParameterTypes parameters;
  Typing typing = Typing::kStrict;  // No expression is typed more strictly than this.
  std::vector<ParameterColumn> parameter_columns;
  std::vector<ParameterAssignment> parameter_assignments;
  // See Translation.
  std::vector<Type> argument_types;
  std::vector<Translation> steps;
  std::string table_definition;
  bool has_outdated_insert = false;
  bool has_index_predicate = false;
  std::string created_name;
  bool is_conditional = false;
  std::string added_constraints;
  std::vector<RelationAccess> accesses;
  // The first token of a recursive query and the index of a number column whose type its recursion changes.
  // Resolution adds one when it fails for that reason, and gives those that it is given SQLite's rules.
  std::set<std::pair<uint32_t, size_t>> untyped_recursive_columns;
};

// Whether `expression` makes a volatile call outside any subquery. `fail` returns no value, so it does not
// count.
bool draws_value(const Expression& expression, const TokenCursor& cursor);

// Parses one statement, resolves its names and types, and rewrites it for SQLite. Errors are SqlException.
class Resolver {
 public:
  // `text` and `context` must outlive the resolver.
  Resolver(std::string_view text, ResolverContext& context);

  // Each translates the whole statement. The first returns the result columns.
  ResolvedColumns translate_data_statement();
  void translate_definition();
  // Returns the arguments if SQLite does not have to evaluate them.
  std::optional<std::vector<Operand>> translate_call(const std::string& procedure_name);

  void render_text(Translation& translation) { rewriter_.render_text(translation); }

 private:
  // The translated parts of a subquery that only joins, filters and computes, so that they can join its
  // parent.
  struct InlinedQuery {
    std::string tables;
    std::string condition;  // May be empty.
    std::vector<std::string> table_names;
    std::vector<std::string> values;  // By result column.
  };

  // What the consumer of a query asks of it.
  struct QueryUse {
    std::vector<DeclaredType> suggested_types;  // For flexible result columns.
    bool is_table = false;                      // Its columns are referred to by name.
    CommonTableState* common_table = nullptr;   // The one that the query defines.
    bool is_existence_test = false;
    std::optional<InlinedQuery>* inlined = nullptr;  // Receives the parts of a query that allows it.
  };

  // One SELECT or VALUES of a query's translation: a block, or a SELECT from a subquery of adjacent blocks.
  struct QueryPart {
    TokenRange range;
    SetOperator set_operator = SetOperator::kUnionAll;
    bool is_distinct = false;
    bool has_group_keys = false;
    size_t row_count = 1;  // In QueryResult::values.
    std::vector<OutputColumn> outputs;
    std::unique_ptr<ResultItem> star;  // The select list around a subquery.
  };

  struct SetOperand;

  // A table whose rows a query locks.
  struct LockedTable {
    std::string name;
    LockMode mode{};
    LockWait wait{};
    std::string key;  // The translation of LockKey::value.
    int64_t oid = 0;
  };

  // The result columns of the blocks of a query that are resolved so far.
  struct QueryResult {
    ResolvedColumns columns;
    std::vector<std::vector<Expression*>> values;  // By column.
    std::vector<QueryPart> parts;
    std::optional<OrderedScan> ordered_scan;
    bool has_eager_effect = false;  // See BlockProgress.
    std::vector<LockedTable> locked_tables;
    // Of a block that may be inlined: its tables.
    std::optional<std::vector<Source>> inlined_sources;

    void add_row(const std::vector<OutputColumn>& outputs);
    bool skips_locked_rows() const;
  };

  // Queries of the rows that the earlier writes of a WITH clause have changed in one table.
  struct ChangedRows {
    std::string new_keys;
    std::string old_rows;  // Empty, or each query follows UNION ALL.
  };

  // The volatile calls that have been resolved so far. A view that has any counts as one.
  struct CallCounts {
    size_t volatile_count = 0;
    size_t effect_count = 0;
    size_t effect_table_count = 0;  // References to common tables that have an effect for each of their rows.

    size_t count_effects() const { return effect_count + effect_table_count; }
  };

  enum class RowCount { kAny, kAnyInserted, kAtMostOne };  // kAny is for the operand of IN.

  using JoinColumns = std::array<ColumnMatch, 2>;  // Of the left and the right side.

  bool has_strict_typing() const { return coercer_.has_strict_typing(); }
  // Whether the translation must bind the same names after later schema changes.
  bool qualifies_all_names() const { return is_stored_; }

  // expression_resolver.cc
  void resolve_expression(Expression& expression, const Scope& scope);
  void resolve_expressions(std::vector<Expression>& expressions, const Scope& scope);
  void resolve_condition(Expression& condition, const Scope& scope, std::string_view construct);

  void resolve_by_kind(Expression& expression, const Scope& scope);
  static void adopt_operand(Expression& expression);
  void resolve_parameter(Expression& expression);
  // Restarts the translation if `reference`, which is no column, names a parameter of the procedure.
  void lower_parameter_name(const Expression& reference, const Scope& scope);
  std::string get_name(const Expression& expression) const;
  // Returns "table", "schema.table" or the empty text. `range` is a column's reference or a *.
  std::string get_qualifier(TokenRange range) const;
  std::string get_qualifier(const Expression& reference) const {
    return get_qualifier(TokenRange{reference.range.begin, reference.token_index + 1});
  }
  // Source::qualified_name.
  std::string get_qualified_name(const TableReference& table, const Scope& scope) const;
  void resolve_column(Expression& expression, const Scope& scope);
  void refer_to_column(Expression& reference, const ColumnMatch& match);
  void resolve_sqlite_name(Expression& expression, const Scope& scope);
  void resolve_row_position(Expression& reference, const Source* source, const Scope& scope);
  void resolve_collation(Expression& expression, const Scope& scope);
  bool is_sqlite_cast(const Expression& cast) const;
  void resolve_cast(Expression& expression, const Scope& scope);
  void resolve_case(Expression& expression, const Scope& scope);
  void resolve_scalar_subquery(Expression& expression, const Scope& scope);
  // An expression that is not in the statement's text, and whose translation is `sql`.
  Expression& make_placeholder(const ValueType& type, std::string sql);

  // predicate_resolver.cc
  void resolve_predicate(Expression& expression, const Scope& scope);
  std::vector<Expression*> resolve_fields(Expression& operand, const Scope& scope);
  void infer_field_types(const Expression& comparison, std::span<Expression* const> fields);
  void compare_rows(Expression& comparison, const Scope& scope);
  void resolve_comparison(Expression& expression, const Scope& scope);
  void resolve_in_query(Expression& expression, const Scope& scope);
  void resolve_in_array(Expression& expression, const Scope& scope);
  void resolve_array_constructor(Expression& expression, const Scope& scope);

  // composite_resolver.cc
  void resolve_array_value(Expression& array, const Scope& scope);
  void expand_row_stars(std::span<const Expression> fields, const Scope& scope);
  void resolve_row_fields(std::span<Expression> fields, const Scope& scope);
  void lower_field_selection(const Expression& call, const Scope& scope);
  void resolve_record_value(Expression& row, const Scope& scope);
  bool resolve_whole_row(Expression& reference, std::string_view table_name, const Scope& scope);

  // common_write_resolver.cc
  // Makes a step of the common table at `index` of `tables`, which a write precedes, follows or defines.
  void resolve_common_step(std::span<CommonTable> tables, size_t index, const Scope& scope);
  // Returns further items for the RETURNING clause of `table`, a write in WITH whose result has
  // `column_count` columns, if the rest of the statement needs to know which rows it has changed.
  std::vector<std::string> track_changed_rows(const CommonTable& table, size_t column_count);
  // Each keeps a later part of the statement from seeing such changes.
  void restore_changed_rows(const TableReference& table, const Table& definition);
  void skip_changed_rows(const Write& write, const Source& target);

  // returning_resolver.cc
  ResolvedColumns resolve_returning(Write& write, const Scope& scope);
  // Like Source::format_reference, but also for a source that is joined.
  std::string format_reference(const Source& source, const ResolvedColumn& column);
  // Resolves the idiom "xmax = 0". Returns false for any other name.
  bool resolve_update_marker(Expression& reference, const Scope& scope);

  // function_table_resolver.cc
  ResolvedColumns resolve_function_table(TableReference& table, const Scope& scope);
  [[noreturn]] void lower_populated_record(const TableReference& table);

  // lateral_resolver.cc
  void resolve_lateral_query(TableReference& table, Source& source, Scope& scope);
  void resolve_lateral_join(TableReference& table, Scope& scope);
  std::optional<InlinedQuery> split_plain_query(const Query& query, const QueryResult& result);

  // pairwise_comparison.cc
  bool has_mixed_pairs(std::span<Expression* const> operands) const;
  void convert_array_items(std::span<Expression* const> operands);
  // Each returns false if one type serves all pairs. The caller must then unify `operands`.
  bool split_comparison(const Expression& comparison, std::span<Expression* const> operands,
                        size_t first_node_count, const Scope& scope);
  bool split_simple_case(std::span<Expression* const> operands, size_t subject_node_count);

  // text_resolver.cc
  void type_pattern(Expression& expression, const Scope& scope);

  // integer_range.cc
  // Returns conditions, each preceded by AND, that the equality of an integer column and a double implies.
  std::string format_integer_range(const Expression& left, const Expression& right);
  // Likewise for IS NOT DISTINCT FROM.
  std::string format_nullable_range(const Expression& left, const Expression& right);
  // Adds the range that a comparison of rows implies, if its `fields` at `field_index` are an integer column
  // and doubles.
  void add_field_range(const Expression& comparison, std::vector<Expression*> fields, size_t field_index,
                       size_t node_count, const Scope& scope);
  // Like Coercer::unify_operands, but an integer column keeps its indexes against doubles. Returns true if
  // the operands after the first have become JSON arrays, whose elements the column must be compared with.
  bool unify_with_integer_column(const Expression& comparison, std::span<Expression* const> operands,
                                 const Scope& scope);
  // Turns a list of such `arrays` into a query of their elements.
  void select_listed_integers(std::span<Expression* const> arrays);
  // Selects the `fields` of `query` once for each element of such an array, which is the field at
  // `array_index`.
  void select_array_elements(const Query& query, std::span<Expression* const> fields, size_t array_index);

  // local_time_range.cc
  // Returns conditions, each preceded by AND, that `comparison` implies and an index can serve.
  std::string format_local_time_range(const Expression& comparison);

  // shared_names.cc
  // Returns nothing if the signatures decide. Throws for a call that could be meant either way.
  std::optional<bool> has_sqlite_meaning(const Expression& call, std::string_view name) const;
  void lower_json_each(const TableReference& table);
  void type_json_array(Expression& call);

  // untyped_comparison.cc
  bool is_untyped_parameter(const Expression& operand) const;
  // Returns 0 for any other operand, and for a statement without the current rules.
  uint32_t get_untyped_parameter_number(const Expression& operand) const;
  std::string copy_untyped_value(const Expression& value, uint32_t parameter_number);
  // Reads each untyped one of `parameters` as a number if the first untyped one of `values` that is not NULL
  // is one.
  void adapt_untyped_parameters(std::span<Expression* const> parameters, std::span<Expression* const> values);
  // Replaces each untyped one of `values` by the text parameter `parameter_number`, unless that is 0, in the
  // rows where it is the number that the parameter spells.
  void match_untyped_values(uint32_t parameter_number, std::span<Expression* const> values);
  // If `value` is untyped, follows each untyped parameter of the list `items` by the number that it spells.
  void list_both_readings(const Expression& value, std::span<const Expression> items);
  void match_nullif_parameter(Expression& value, Expression& other);
  // `first_parameter_number` is get_untyped_parameter_number of the first of `fields` before their
  // unification.
  void compare_untyped_fields(const Expression& comparison, std::span<Expression* const> fields,
                              uint32_t first_parameter_number);
  void compare_untyped_parameters(Expression& comparison);
  void order_untyped_parameters(const Expression& comparison, std::span<Expression* const> operands);

  // call_resolver.cc
  void resolve_call(Expression& call, const Scope& scope);
  const Signature& choose_signature(const Expression& call, const std::string& name) const;
  ValueType convert_arguments(Expression& call, const std::string& name, const Signature& signature);
  void apply_signature(Expression& call, const std::string& name, const Signature& signature);
  bool type_special_call(Expression& call, const std::string& name);
  void type_nullif(Expression& call);
  // Returns the source type for convert_argument. `target` is null if the procedure is not known yet.
  Type prepare_call_argument(Expression& argument, const DeclaredType* target);
  void type_enqueue(Expression& call);

  // effect_resolver.cc
  [[noreturn]] void refuse_effect(uint32_t token_index, std::string_view position) const;
  void record_volatile_call(Volatility volatility, uint32_t token_index, const Scope& scope);
  void check_aggregated_calls(Expression& call, const CallCounts& before, const Scope& scope);
  // Whether two evaluations of `expression`, with its subqueries, can give different values.
  bool has_varying_value(const Expression& expression) const;
  void check_compared_calls(Expression& comparison, std::span<const Expression> others, const Scope& scope);
  void check_volatile_key(Expression& key, const Scope& scope);
  void check_filtered_column(const ResolvedColumn& column, uint32_t token_index) const;
  void check_effect_query(const Query& query, bool has_eager_effect) const;

  // query_resolver.cc
  static ResolvedColumns name_columns(const std::vector<OutputColumn>& outputs);
  ResolvedColumns resolve_query(Query& query, const Scope& outer, const QueryUse& use);
  std::vector<OutputColumn> resolve_select(Query& query, QueryBlock& block, const Scope& outer,
                                           QueryResult& result);
  std::vector<OutputColumn> resolve_values(QueryBlock& block, const Scope& outer, QueryResult& result);
  ResolvedColumns fix_recursive_columns(const Query& query, QueryResult& result);
  void unify_columns(const Query& query, const QueryUse& use, QueryResult& result);
  // Returns a placeholder for each result column. select_subquery_fields applies their conversions.
  std::vector<Expression*> resolve_subquery_fields(Query& query, const Scope& scope,
                                                   std::vector<DeclaredType> suggested_types = {});
  void select_subquery_fields(const Query& query, std::span<Expression* const> fields, RowCount row_count);
  bool may_probe_descending_index(const Query& query) const;

  // locking_resolver.cc
  void pass_locking_clauses_down(Query& query);
  std::vector<LockedTable> list_locked_tables(Query& query, const Scope& scope);
  void translate_table_lock();
  void apply_row_locks(const Query& query, const QueryResult& result);

  // set_operand_resolver.cc
  // Call it before the columns of `result` are unified.
  void isolate_set_operands(QueryResult& result);
  void append_set_operand(SetOperand& left, SetOperand right);
  void convert_to_subquery(SetOperand& operand, std::span<const Type> outer_types);
  static bool has_column_effect(std::span<const QueryPart> parts, size_t column_index);
  // Completes the select lists. With `columns`, gives each result column its sql_name.
  void write_parts(std::span<const QueryPart> parts, const ResolvedColumns* columns);

  // item_resolver.cc
  Expansion resolve_output(Expression& value, const Scope& scope);
  std::vector<OutputColumn> resolve_items(std::vector<ResultItem>& items, const Scope& scope);
  void expand_star(ResultItem& item, const Scope& scope, std::vector<OutputColumn>& outputs);
  void write_outputs(const std::vector<OutputColumn>& outputs, const ResolvedColumns* columns,
                     bool is_compared);
  std::string find_own_name(const Expression& expression, const Scope& scope) const;
  std::string get_column_name(const Expression& expression, const Scope& scope) const;

  // from_resolver.cc
  void resolve_common_tables(std::vector<CommonTable>& tables, const Scope& scope);
  void resolve_common_table(CommonTableState& state, const Scope& scope);
  std::optional<ResolvedColumns> find_common_table(const TableReference& table, const Scope& scope);
  void resolve_tables(QueryBlock& block, Scope& scope);
  void add_sources(TableReference& table, Scope& scope);
  void write_alias(const TableReference& table, Source& source, const Scope& scope);
  ResolvedColumns resolve_table_name(TableReference& table, const Scope& scope);
  const Table& get_table(const TableReference& table);
  ResolvedColumns get_columns(const Table& table);
  void check_populated(const Table& table);

  // join_resolver.cc
  void resolve_join(Join& join, Scope& scope);
  std::array<Expression*, 2> make_join_operands(const JoinColumns& inputs);
  ResolvedColumn merge_join_columns(const Join& join, const JoinColumns& inputs);

  // ordering_resolver.cc
  void order_nulls(const OrderingTerm& term, bool is_not_null);
  std::optional<size_t> find_output(const Expression& term, const std::vector<OutputColumn>& outputs);
  Expression& refer_to_output(Expression& term, const std::vector<OutputColumn>& outputs, size_t index);
  Expression& resolve_key(Expression& term, const Scope& scope);
  // Returns the result of resolve_key for each term.
  std::vector<Expression*> resolve_ordering(QueryBlock& block, const Scope& scope);
  void resolve_aggregate_ordering(Expression& call, const Scope& scope);
  void resolve_result_ordering(QueryBlock& block, const QueryResult& result);
  void resolve_window(Window& window, const Scope& scope);
  void resolve_frame_offsets(Window& window, const Scope& scope);
  void scale_numeric_range(Window& window);
  void scale_time_range(Window& window);
  void resolve_limits(QueryBlock& block, const Scope& scope);

  // ordered_scan_resolver.cc
  std::optional<OrderedScan> find_ordered_scan(const QueryBlock& block, const Scope& scope);
  void apply_ordered_scan(const QueryBlock& block, OrderedScan scan, size_t node_count);

  // write_resolver.cc
  ResolvedColumns resolve_data_statement(const Scope& outer);
  ResolvedColumns resolve_write(Write& write, const Scope& outer);
  // Resolves the FROM or USING clause of `write` into `scope`, whose tables that clause cannot see.
  void resolve_joined_tables(Write& write, Scope& scope);
  void resolve_conflict_targets(const Write& write, const Table& table);
  void resolve_inserted_rows(Write& write, const Table& table, const Scope& scope);
  bool is_insert_outdated(const Query& source, std::span<Expression* const> fields,
                          size_t target_count) const;
  // Gives the columns of `table` that `range` names, as targets of a write, the names that they have in
  // SQLite.
  void write_target_names(TokenRange range, const Table& table);
  void write_column_list(const Write& write, std::span<const TableColumn> targets);
  std::vector<TableColumn> get_target_columns(const Table& table, const std::vector<std::string>& names);
  void assign_column(Expression& value, const DeclaredType& target);
  void resolve_assignments(std::vector<Assignment>& assignments, const Table& table, const Scope& scope);
  void resolve_row(std::span<Expression> row, const Scope& scope);
  void assign_row(std::span<Expression> row, std::span<const TableColumn> targets);
  std::vector<Expression*> resolve_assigned_fields(Query& query, std::span<const TableColumn> targets,
                                                   const Scope& scope);
  void assign_query(const Query& query, std::span<Expression* const> fields,
                    std::span<const TableColumn> targets, RowCount row_count);

  // definition_resolver.cc
  TableReference parse_new_name();
  void check_name_unreserved(std::string_view name) const;
  Source get_source(const TableReference& table);
  void translate_create_index();
  std::vector<Expression> parse_index_keys();
  // Returns the names in INCLUDE.
  std::vector<std::string> erase_index_options(const Source& table);
  std::string generate_index_name(const std::string& table, std::vector<std::string> names);
  // Runs `resolve`, which resolves an expression of an index or a generated column, and checks the result.
  void resolve_immutable(Expression& expression, const std::function<void()>& resolve);
  void translate_create_view();
  void translate_create_trigger();

  // table_resolver.cc
  void translate_create_table();
  void translate_create_table_as(const std::string& table_name);
  void translate_alter_table();
  void translate_columns(TableDefinition& table, Source source);
  void declare_postgres_type(const TableDefinition& table, ColumnDefinition& column);
  void avoid_numeric_affinity(ColumnDefinition& column);
  void translate_column_type(const std::string& table, const ColumnDefinition& column, bool is_in_primary_key,
                             bool is_rowid);
  void translate_default(ColumnDefinition& column);

  ResolverContext& context_;
  TokenCursor cursor_;
  Rewriter rewriter_;
  Parser parser_;
  Coercer coercer_;
  // The translation will be stored in the schema, so it must not depend on objects that may appear later.
  bool is_stored_ = false;
  bool is_view_ = false;
  // SQLite knows a column by a name that an alias has replaced, so each reference needs its table's name.
  bool has_renamed_columns_ = false;
  ExpansionMeter expansion_;
  CallCounts call_counts_;
  // The numbers of untyped parameters that keep both readings, although a comparison may have made them text.
  std::set<uint32_t> adapted_parameters_;
  std::deque<Expression> placeholders_;
  std::map<std::string, ChangedRows> changed_rows_;  // By the table's name in lower case.
  // The tables that the statement may have changed by the time the current expression is evaluated.
  std::vector<std::string> changing_tables_;
  std::vector<std::string> joined_values_;  // See patches/sqlite/returning-old-and-joined.patch.
};

}  // namespace quorate::sql
