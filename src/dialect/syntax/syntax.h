// The syntax tree. It holds what name and type resolution needs; the rest stays in the tokens.
#pragma once

#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "dialect/lock.h"
#include "dialect/syntax/rewriter.h"
#include "dialect/types/value_type.h"

namespace quorate::sql {

struct Join;
struct OrderingTerm;
struct Query;
struct Signature;
struct Window;
struct Write;

enum class ExpressionKind : uint8_t {
  kLiteral,
  kParameter,
  kColumn,
  kDefault,
  kRaise,
  kParentheses,
  kCollation,
  kRow,
  kOperator,    // A prefix or infix operator that resolves through the signatures.
  kLogical,     // AND, OR, NOT, IS TRUE, IS FALSE and IS UNKNOWN.
  kComparison,  // Of the first operand with each other one: also BETWEEN, IN (list) and IS DISTINCT FROM.
  kNullTest,
  kPattern,  // LIKE, ILIKE, GLOB, REGEXP, MATCH and ~.
  kInQuery,
  kInArray,       // = ANY and <> ALL.
  kArray,         // ARRAY[...], or ARRAY(query).
  kSearchedCase,  // `operands` are the results, and `clauses` the conditions.
  kSimpleCase,    // `operands` are the results, and `clauses` the compared expressions.
  kCast,
  kFunction,  // `clauses` holds the condition of FILTER.
  kSubquery,
  kExists,
};

// The constant to which PostgreSQL's planner may reduce an expression.
enum class Folding : uint8_t { kNone, kNotNull, kAnyValue };

struct Expression {
  ExpressionKind kind = ExpressionKind::kLiteral;
  bool needs_parentheses = false;  // SQLite's precedence could bind its operands differently.
  bool is_distinct = false;        // An aggregate call with DISTINCT.
  TokenRange range;
  uint32_t token_index = 0;    // Of the operator, the literal, or the function's or column's name.
  uint32_t arguments_end = 0;  // In a call, the index of the token after the argument list.
  uint32_t depth = 1;
  std::vector<Expression> operands;
  std::vector<Expression> clauses;
  std::vector<OrderingTerm> ordering_terms;  // Of an aggregate call.
  std::unique_ptr<Query> query;
  std::unique_ptr<Window> window;

  // The parser sets this for a cast; the resolver sets it and all that follows otherwise.
  ValueType type;
  // A string, a NULL or an untyped parameter, whose type the context will choose: PostgreSQL's `unknown`.
  bool is_flexible = false;
  bool is_collated = false;    // Coercer::make_comparable has given it a collation.
  bool reads_own_row = false;  // Of a compared operand: it refers to a column of its own query block.
  bool is_row_field = false;   // A column of a trigger's NEW or OLD.
  Folding folding = Folding::kNone;
  // Unlike that of `type`, no conversion resets it.
  TextCollation collation = TextCollation::kDefault;
  bool is_table_function = false;            // A call that is an item of FROM.
  const Signature* row_signature = nullptr;  // Of such a call, if it returns a set.
  uint32_t parameter_number = 0;
  std::optional<Value> constant;
  // Equal for expressions of one query block that compute the same value. Set for a column reference; see
  // get_identity for other expressions.
  size_t identity = 0;

  Type get_type() const { return type.declared.type; }
};

template <typename Node>
Node& skip_parentheses(Node& expression) {
  return expression.kind == ExpressionKind::kParentheses ? skip_parentheses(expression.operands.front())
                                                         : expression;
}

struct OrderingTerm {
  Expression expression;
  TokenRange range;  // With ASC or DESC.
  bool is_descending = false;
  bool has_null_order = false;  // NULLS FIRST or NULLS LAST.
  // The resolver sets these for a query block's term.
  bool is_nullable = true;
  size_t column_identity = 0;  // If the key is a column.
};

struct Window {
  std::string name;       // In a WINDOW clause.
  std::string base_name;  // The named window that this one refers to or extends.
  std::vector<Expression> partition_terms;
  std::vector<OrderingTerm> ordering_terms;
  bool has_range_frame = false;
  std::vector<Expression> frame_offsets;
  size_t node_count = 0;  // Set by the resolver: what each use of the window expands to.
};

struct ResultItem {
  std::optional<Expression> expression;  // Absent for * and table.*.
  std::optional<std::string> name;       // The alias, or the table of table.*.
  TokenRange range;                      // With the alias.
};

// An item of FROM, or the target of a statement: a name, a subquery or a join.
struct TableReference {
  TokenRange name_range;
  std::string schema;             // In lower case.
  std::string name;               // The stored name, or that of a system table.
  size_t schema_prefix_size = 0;  // Of "schema." in `name`.
  std::unique_ptr<Query> query;
  std::unique_ptr<Join> join;
  std::string alias;
  TokenRange alias_range;  // With AS. If there is no alias, it is empty and follows the table.
  std::vector<std::string> column_names;
  std::vector<Expression> arguments;  // Of one of SQLite's table-valued functions.
  std::vector<Expression> calls;  // Of other functions, which `name_range` spans. Several are in ROWS FROM.
  bool has_ordinality = false;
  std::string row_type_name;  // The table t of json_populate_record(NULL::t, ...), whose other argument
                              // `calls` holds.
  bool is_lateral = false;

  std::string get_visible_name() const { return alias.empty() ? name.substr(schema_prefix_size) : alias; }
};

struct Join {
  TableReference left;
  TableReference right;
  TokenRange range;
  bool preserves_left = false;   // LEFT or FULL.
  bool preserves_right = false;  // RIGHT or FULL.
  // The parser erases NATURAL and USING, and the resolver writes the equivalent ON clause.
  bool is_natural = false;
  std::vector<std::string> using_columns;
  std::optional<Expression> condition;
};

enum class SetOperator : uint8_t { kUnionAll, kUnion, kIntersect, kExcept };

// Each set holds indexes of QueryBlock::terms.
using GroupingSets = std::vector<std::vector<size_t>>;

// One SELECT or VALUES of a compound query, or the like clauses of a write.
struct QueryBlock {
  TokenRange range;
  SetOperator set_operator = SetOperator::kUnionAll;  // Joins the block to the preceding ones.
  bool keeps_duplicates = false;                      // INTERSECT ALL or EXCEPT ALL.
  bool is_distinct = false;
  std::vector<Expression> distinct_terms;  // DISTINCT ON.
  std::vector<ResultItem> items;
  std::vector<std::vector<Expression>> rows;
  std::vector<TableReference> tables;
  std::vector<Expression> conditions;  // WHERE.
  std::vector<Expression> terms;       // GROUP BY, or the targets of ON CONFLICT.
  GroupingSets grouping_sets;          // Empty if GROUP BY is a plain list.
  bool has_distinct_sets = false;
  TokenRange source_range;  // FROM or USING, and WHERE.
  // The index of the token after FROM and GROUP BY, or after the position of such a clause.
  uint32_t from_end = 0;
  uint32_t grouping_end = 0;
  std::optional<Expression> having;
  std::vector<Window> windows;
  std::vector<OrderingTerm> ordering_terms;
  std::optional<Expression> limit;
  std::optional<Expression> offset;
  bool keeps_ties = false;  // FETCH ... WITH TIES.
};

struct CommonTable {
  std::string name;
  uint32_t name_index = 0;
  bool is_recursive = false;  // Its WITH clause says RECURSIVE.
  std::vector<std::string> column_names;
  std::unique_ptr<Query> query;
  std::unique_ptr<Write> write;  // Instead of `query`.
  TokenRange body_range;         // Inside the parentheses.
};

// FOR UPDATE, FOR SHARE and the like.
struct LockingClause {
  LockMode mode = LockMode::kUpdate;
  LockWait wait = LockWait::kWait;
  std::vector<std::string> table_names;  // After OF.
  uint32_t token_index = 0;
};

struct Query {
  TokenRange range;  // Empty for SQLite's "IN table", whose one block has only that table.
  std::vector<CommonTable> common_tables;
  std::vector<QueryBlock> blocks;  // The last one holds ORDER BY and LIMIT.
  bool has_limit_clause = false;   // Also LIMIT ALL, or only OFFSET.
  std::vector<LockingClause> locking_clauses;
  // The resolver sets these.
  std::string first_column_name;
  bool has_at_most_one_row = false;
};

struct Assignment {
  std::vector<std::string> columns;
  Expression value;
};

enum class MergeMatch : uint8_t { kBoth, kSourceOnly, kTargetOnly };
enum class MergeAction : uint8_t { kDelete, kUpdate, kInsert, kNothing };

// A WHEN clause of MERGE.
struct MergeClause {
  MergeMatch match = MergeMatch::kBoth;
  std::optional<Expression> condition;
  MergeAction action = MergeAction::kNothing;
  TokenRange assignment_range;       // From SET on.
  std::vector<std::string> columns;  // Of INSERT.
  std::vector<Expression> values;
  bool overrides_identity = false;
};

// An INSERT, UPDATE, DELETE or MERGE. The source of a MERGE is the table of `block`, and its ON clause the
// condition.
struct Write {
  std::vector<CommonTable> common_tables;
  TableReference target;
  std::vector<std::string> columns;
  std::unique_ptr<Query> source;
  bool overrides_identity = false;  // OVERRIDING SYSTEM VALUE.
  bool has_default_values = false;
  bool has_upsert = false;
  bool has_index_predicate = false;            // ON CONFLICT (...) WHERE.
  std::vector<TokenRange> constraint_targets;  // Each ON CONSTRAINT name.
  bool is_delete = false;
  std::vector<MergeClause> merge_clauses;
  uint32_t first_token_index = 0;       // After the WITH clause.
  std::vector<Assignment> assignments;  // Of UPDATE and of ON CONFLICT DO UPDATE.
  QueryBlock block;                     // Its items are those of RETURNING.
};

struct ColumnDefinition {
  std::string name;
  TokenRange type_range;  // Follows the name, even if it is empty.
  DeclaredType type;
  bool is_not_null = false;
  TokenRange identity_range;  // GENERATED ... AS IDENTITY.
  std::optional<Expression> default_value;
  std::optional<Expression> generated_value;
};

enum class ConstraintKind { kPrimaryKey, kUnique, kCheck, kForeignKey };

// A constraint of a column or of the table.
struct Constraint {
  ConstraintKind kind = ConstraintKind::kCheck;
  std::string name;
  std::vector<std::string> columns;
  std::optional<Expression> condition;
  TokenRange references_range;
  std::string referenced_table;
  TokenRange range;  // With its name, and the clauses that directly follow it.
  bool is_table_constraint = false;
};

struct TableDefinition {
  std::vector<ColumnDefinition> columns;
  std::vector<Constraint> constraints;
};

}  // namespace quorate::sql
