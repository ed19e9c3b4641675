// The syntax tree. It holds what name and type resolution needs; the rest stays in the tokens.
#pragma once

#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "dialect/syntax/rewriter.h"

namespace quorate::sql {

struct Query;

enum class ExpressionKind : uint8_t {
  kLiteral,
  kParameter,
  kColumn,
  kDefault,
  kRaise,
  kParentheses,  // Also COLLATE and unary plus, which keep the value.
  kRow,
  kNegation,
  kArithmetic,
  kBitwise,
  kConcatenation,
  kJsonAccess,
  kLogical,     // AND, OR, NOT.
  kComparison,  // Of the first operand with each other one: also BETWEEN, IN (list), IS and ISNULL.
  kPattern,     // LIKE, ILIKE, GLOB, REGEXP, MATCH and ~.
  kInQuery,
  kInArray,  // = ANY and <> ALL.
  kArray,
  kSearchedCase,  // `operands` are the results, and `clauses` the conditions.
  kSimpleCase,    // `operands` are the results, and `clauses` the compared expressions.
  kCast,
  kInterval,
  kFunction,  // `clauses` are the expressions of FILTER and OVER.
  kSubquery,
  kExists,
};

// What resolution has found out about the values of an expression or a column.
struct ValueType {
  DeclaredType declared;
  bool is_stored_form = false;
  // The result of one integer operation on stored forms, which is a double if it has overflowed. No integer
  // column takes that double, but a further operation could make it look like an integer.
  bool may_overflow = false;
  bool is_quotient = false;  // A NUMERIC that has been rounded by a division.
};

struct Expression {
  ExpressionKind kind = ExpressionKind::kLiteral;
  TokenRange range;
  uint32_t token_index = 0;  // Of the operator, the literal, or the function's or column's name.
  uint32_t depth = 1;
  bool has_window = false;  // Of a function: it has an OVER clause.
  std::vector<Expression> operands;
  std::vector<Expression> clauses;
  std::unique_ptr<Query> query;

  // The parser sets this for a cast; the resolver sets it and all that follows otherwise.
  ValueType type;
  // The context may still choose the type: the expression consists of untyped parameters, strings, NULLs,
  // or decimal literals and integers.
  bool is_flexible = false;

  uint32_t parameter_number = 0;
  std::optional<Value> constant;              // A decimal literal is held as its text.
  std::optional<Rewriter::WrapId> narrowing;  // See Coercer::narrow_numeric.

  Type get_type() const { return type.declared.type; }
};

inline const Expression& skip_parentheses(const Expression& expression) {
  return expression.kind == ExpressionKind::kParentheses ? skip_parentheses(expression.operands.front())
                                                         : expression;
}

struct ResultItem {
  std::optional<Expression> expression;  // Absent for * and table.*.
  std::optional<std::string> name;       // The alias, or the table of table.*.
};

// An item of FROM, or the target of a statement. A parenthesized join is flattened.
struct TableReference {
  TokenRange name_range;
  std::string schema;
  std::string name;
  std::string alias;
  std::unique_ptr<Query> query;
  std::vector<std::string> column_names;
  std::vector<Expression> arguments;
  bool is_natural_join = false;
  std::vector<std::string> using_columns;
};

// One SELECT or VALUES of a compound query, or the like clauses of a write.
struct QueryBlock {
  bool is_distinct = false;
  std::vector<ResultItem> items;
  std::vector<std::vector<Expression>> rows;
  std::vector<TableReference> tables;
  std::vector<Expression> conditions;  // ON, WHERE and HAVING.
  std::vector<Expression> terms;       // GROUP BY, WINDOW and ORDER BY.
  std::vector<Expression> limits;
};

struct CommonTable {
  std::string name;
  std::vector<std::string> column_names;
  std::unique_ptr<Query> query;
};

struct Query {
  TokenRange range;
  std::vector<CommonTable> common_tables;
  std::vector<QueryBlock> blocks;  // The last one holds ORDER BY and LIMIT.
};

struct Assignment {
  std::vector<std::string> columns;
  Expression value;
};

// An INSERT, UPDATE or DELETE.
struct Write {
  std::vector<CommonTable> common_tables;
  TableReference target;
  std::vector<std::string> columns;
  std::unique_ptr<Query> source;
  bool overrides_identity = false;  // OVERRIDING SYSTEM VALUE.
  bool has_upsert = false;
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
};

struct TableDefinition {
  std::vector<ColumnDefinition> columns;
  std::vector<Constraint> constraints;
};

}  // namespace quorate::sql
