#pragma once

#include <deque>
#include <functional>

#include "dialect/resolve/coercer.h"
#include "dialect/resolve/scope.h"
#include "dialect/syntax/parser.h"

namespace quorate::sql {

// What the resolver of a statement shares with those of the views that it reads.
struct ResolverContext {
  Schema& schema;
  const ProcedureDetails* procedure = nullptr;  // Whose body holds the statement.
  ParameterTypes parameters;
  absl::flat_hash_map<std::string, ResolvedColumns> view_columns;
  size_t depth = 0;
  uint32_t missing_table_position = 0;
  std::vector<ParameterColumn> parameter_columns;
  std::vector<ParameterAssignment> parameter_assignments;
  // The NUMERIC parameters that are written to text, and so must keep their trailing zeros.
  std::vector<uint32_t> text_parameter_numbers;
};

// Parses one statement, resolves its names and types, and rewrites it for SQLite. A name that it cannot
// resolve gets kUnknown, and SQLite reports it. Errors are SqlException.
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
  // Counts one level of recursion while it exists.
  class DepthGuard {
   public:
    explicit DepthGuard(ResolverContext& context, size_t level_count = 1);
    ~DepthGuard() { context_.depth -= level_count_; }

   private:
    ResolverContext& context_;
    size_t level_count_;
  };

  // What the consumer of a query asks of it.
  struct QueryUse {
    std::vector<Type> suggested_types;
    bool is_table = false;  // Its columns are referred to by name.
    // Of a common table: where to publish its columns once its first block is resolved.
    std::function<void(const ResolvedColumns&)> publish_columns;
  };

  // A result column of one query block.
  struct OutputColumn {
    std::string name;
    Expression* expression;
  };

  // expression_resolver.cc
  void resolve_expression(Expression& expression, const Scope& scope);
  void resolve_as(Expression& expression, const Scope& scope, Type type);
  void resolve_children(Expression& expression, const Scope& scope);
  void type_operator(Expression& expression);
  void resolve_parameter(Expression& expression);
  const ResolvedColumn* find_column(const Expression& reference, const Scope& scope) const;
  void resolve_column(Expression& expression, const Scope& scope);
  void resolve_arithmetic(Expression& expression, const Scope& scope);
  void resolve_cast(Expression& expression, const Scope& scope);
  void erase_cast_syntax(const Expression& expression);
  void resolve_in_query(Expression& expression, const Scope& scope);
  void resolve_in_array(Expression& expression, const Scope& scope);
  void resolve_array_constructor(Expression& left, Expression& array, const Scope& scope);
  void type_comparison(Expression& expression);
  void type_concatenation(Expression& expression);
  void type_pattern(Expression& expression);
  Expression& make_placeholder(const ValueType& type);

  // untyped_comparison.cc
  void compare_untyped_parameters(Expression& comparison);
  void order_untyped_parameters(const Expression& comparison, std::span<Expression* const> operands);

  // function_resolver.cc
  void type_function(Expression& call);
  bool type_text_function(Expression& call, const std::string& name);
  bool type_special_function(Expression& call, const std::string& name);
  bool type_numeric_function(Expression& call, const std::string& name);
  bool type_generic_function(Expression& call, const std::string& name);
  void type_enqueue(Expression& call);
  void apply_signature(Expression& call, const std::string& name);

  // query_resolver.cc
  ResolvedColumns resolve_query(Query& query, const Scope& outer, const QueryUse& use);
  void resolve_common_tables(std::vector<CommonTable>& tables, Scope& scope);
  void resolve_tables(QueryBlock& block, Scope& scope);
  ResolvedColumns resolve_table(TableReference& table, const Scope& scope);
  const Table* find_table(const TableReference& table);
  ResolvedColumns get_columns(const Table& table);
  std::vector<OutputColumn> resolve_items(std::vector<ResultItem>& items, const Scope& scope);
  void resolve_clauses(QueryBlock& block, Scope& scope);
  void add_column_aliases(QueryBlock& block);
  std::string get_column_name(const Expression& expression, const Scope& scope) const;

  // write_resolver.cc
  ResolvedColumns resolve_data_statement(const Scope& outer);
  ResolvedColumns resolve_write(Write& write, const Scope& outer);
  std::vector<TableColumn> get_target_columns(const Table& table, const std::vector<std::string>& names);
  void assign_column(Expression& value, const DeclaredType& target);
  void keep_parameter_text(Expression& value, Type target);
  void assign_row(std::span<Expression> row, std::span<const TableColumn> targets, const Scope& scope);
  void assign_query(Query& query, std::span<const TableColumn> targets, const Scope& scope, bool needs_where);

  // definition_resolver.cc
  void translate_create_table();
  void translate_create_table_as();
  void translate_alter_table();
  void translate_create_index();
  ResolvedColumns translate_create_view();
  void translate_create_trigger();
  void translate_columns(TableDefinition& table, Source source);
  void avoid_numeric_affinity(ColumnDefinition& column);
  void translate_column_type(std::string_view table, const ColumnDefinition& column, bool is_in_primary_key);
  void translate_default(ColumnDefinition& column);
  TableReference parse_new_name();
  Source get_source(const TableReference& table);

  ResolverContext& context_;
  TokenCursor cursor_;
  Rewriter rewriter_;
  Parser parser_;
  Coercer coercer_;
  // The translation will be stored in the schema, so it must not depend on objects that may appear later,
  // and its types must be recoverable from its text.
  bool is_stored_ = false;
  std::deque<Expression> placeholders_;
};

// The name of the common table through which a query's columns are renamed or converted.
inline constexpr std::string_view kSourceTableName = "quorate_source";

}  // namespace quorate::sql
