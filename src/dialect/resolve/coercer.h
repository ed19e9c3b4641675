#pragma once

#include "dialect/syntax/syntax.h"

namespace quorate::sql {

// The types of a statement's parameters, by number minus one. kUnknown until the context decides.
using ParameterTypes = std::vector<DeclaredType>;

// The rules of types. Given expressions whose operands are resolved, it derives their types, gives flexible
// ones the type of their context, and inserts conversions and exact arithmetic. Errors are SqlException.
class Coercer {
 public:
  Coercer(const TokenCursor& cursor, Rewriter& rewriter, ParameterTypes& parameters)
      : cursor_(cursor), rewriter_(rewriter), parameters_(parameters) {}

  void type_literal(Expression& expression);
  // Needs `parameter_number`.
  void type_parameter(Expression& expression);
  void type_arithmetic(Expression& expression);
  // For an expression whose value is that of one of its operands, such as CASE.
  void type_alternatives(Expression& expression);

  // PostgreSQL merges and removes keys with || and -, whereas SQLite would compute with the text.
  void refuse_jsonb_operand(const Expression& expression) const;

  // Gives a flexible expression `type` if it can have it.
  void suggest_type(Expression& expression, Type type);
  // Makes the operands of a comparison comparable. One with an empty range stands for a subquery's column.
  void unify_operands(std::span<Expression* const> operands);
  // Likewise for alternative values, and returns their common type.
  ValueType unify_values(std::span<Expression* const> values);
  // Makes the value fit a column of type `target`, or fail.
  void assign_to(Expression& expression, const DeclaredType& target);
  // Converts as `::` does. A constant is converted at once unless its type must stay visible in the text.
  void cast_to(Expression& expression, const DeclaredType& target, bool may_fold);

  // A NUMERIC function returns text if a double cannot hold its result, and SQLite would compare that text
  // wrongly. So its call is wrapped in a conversion to the stored form, which a consumer that takes such
  // text removes with widen_numeric.
  void narrow_numeric(Expression& expression, int32_t scale, bool is_quotient = false);
  void widen_numeric(Expression& expression);

 private:
  void suggest_to_literal(Expression& expression, Type type);
  void fold_constant(Expression& expression, const DeclaredType& target, bool is_cast);
  void wrap_conversion(Expression& expression, const DeclaredType& target, bool is_cast);
  void derive_from_operands(Expression& expression);

  // arithmetic.cc
  void derive_arithmetic(Expression& expression);
  void rewrite_numeric_arithmetic(Expression& expression);
  void rewrite_date_arithmetic(Expression& expression);
  void rewrite_as_call(Expression& expression, std::string_view function, std::string_view separator = ",",
                       std::string_view suffix = ")");
  [[noreturn]] void throw_undefined_operator(const Expression& expression) const;

  const TokenCursor& cursor_;
  Rewriter& rewriter_;
  ParameterTypes& parameters_;
};

// Whether a value must be converted before it is written to a column of type `target`.
bool needs_conversion(const ValueType& source, const DeclaredType& target);

// The text before and after an expression that converts it.
std::pair<std::string, std::string> format_conversion(const DeclaredType& source, const DeclaredType& target,
                                                      bool is_cast);

std::vector<Expression*> get_pointers(std::span<Expression> expressions);

}  // namespace quorate::sql
