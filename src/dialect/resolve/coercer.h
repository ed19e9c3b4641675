#pragma once

#include <set>

#include "dialect/functions/required_digits.h"
#include "dialect/signatures/casts.h"
#include "dialect/syntax/syntax.h"

namespace quorate::sql {

// The types of a statement's parameters, by number minus one. kUnknown until the context decides.
using ParameterTypes = std::vector<DeclaredType>;

// The type of a choice between CHAR values of different lengths. Its values include their trailing spaces.
inline constexpr DeclaredType kPaddedCharType{Type::kChar, 0};

// Converts resolved expressions to the types that their contexts need. Errors are SqlException.
class Coercer {
 public:
  Coercer(const TokenCursor& cursor, Rewriter& rewriter, Schema& schema, ParameterTypes& parameters,
          Typing typing)
      : cursor_(cursor), rewriter_(rewriter), schema_(schema), parameters_(parameters), typing_(typing) {}

  // Whether the statement defines an object, whose translation other sessions will run.
  bool is_definition() const { return cursor_.get_token(0).is_any({"CREATE", "ALTER"}); }
  // False for a statement that was written for SQLite.
  bool has_strict_typing() const { return typing_ == Typing::kStrict; }
  bool runs_in_utc() const;
  // From now on, a TIMESTAMPTZ literal without an offset takes the zone of the session that evaluates it.
  void defer_local_literals() { defers_local_literals_ = true; }
  // Counts the conversions that PostgreSQL does not take for immutable, because they depend on its settings.
  size_t get_mutable_conversion_count() const { return mutable_conversion_count_; }

  // constants.cc
  void type_literal(Expression& expression);

  // coercer.cc
  // Needs `parameter_number`.
  void type_parameter(Expression& expression);
  // Gives a flexible expression `type`, without its modifiers. Leaves any other unchanged.
  void suggest_type(Expression& expression, const DeclaredType& type);
  // Throws 42P18 for a parameter that has no type yet.
  void refuse_untyped_parameter(const Expression& expression) const;
  // If the first operand is such a parameter, gives it the type of each other one, or throws 42P08.
  void infer_consistent_parameter(std::span<Expression* const> operands);
  // Throws unless `context` allows the cast. Only kAssignment always gives the stored form.
  void convert_to(Expression& expression, const DeclaredType& target, CastContext context);
  void assign_to(Expression& expression, const DeclaredType& target) {
    convert_to(expression, target, CastContext::kAssignment);
  }
  void cast_to(Expression& expression, const DeclaredType& target) {
    convert_to(expression, target, CastContext::kExplicit);
  }
  // A cast to bpchar without a length, which keeps padding and trailing spaces.
  void cast_to_unbounded_char(Expression& expression);
  // `construct` names the clause or operator for the error.
  void require_boolean(Expression& expression, std::string_view construct);
  // Gives a NUMERIC its exact form.
  void widen_numeric(Expression& expression);
  // Gives a value the form in which SQLite's own functions and untyped columns take it. A NUMERIC
  // that would lose any of `digits` fails at run time.
  void expose_to_sqlite(Expression& expression, RequiredDigits digits = RequiredDigits::kIntegerPart);
  // Gives a CHAR(n) the trailing spaces that its stored form lacks.
  void restore_padding(Expression& expression);
  // Converts a value to the text that a client would get for it.
  void convert_to_output(Expression& expression);
  // Surrounds `expression` with text that makes a value of `type` from it.
  void wrap_value(Expression& expression, std::string prefix, std::string suffix, const ValueType& type);

  // unification.cc
  // Converts alternative values, such as the results of a CASE, to their common type and form.
  ValueType unify_values(std::span<Expression* const> values, std::string_view construct);
  // Converts text values to kPaddedCharType.
  ValueType unify_padded_values(std::span<Expression* const> values);
  // Prepares the comparison of the first operand with each other one, whose operator is at `token_index`.
  void unify_operands(std::span<Expression* const> operands, uint32_t token_index);
  // PostgreSQL compares a REAL with any other type of number as a double. Converts the REAL operands for
  // that.
  void widen_real_comparison(std::span<Expression* const> operands);
  // Converts the operands after the first to REAL, if that is the common type of all.
  void convert_real_items(std::span<Expression* const> operands);
  // Types the flexible operands of a comparison that PostgreSQL splits into pairs, such as BETWEEN.
  void infer_in_pairs(std::span<Expression* const> operands);
  // Gives the flexible operands after the first the common type of all, if there is one.
  void infer_common_type(std::span<Expression* const> operands);
  // Converts the operands after the first to CHAR if that is one, and from CHAR if it is other text.
  void convert_text_items(std::span<Expression* const> operands);
  // Makes SQLite compare, sort and group the values of `expression` as PostgreSQL does.
  void make_comparable(Expression& expression);
  // Likewise for a test of equality or an index's key. An enum then keeps its labels' own order.
  void make_equatable(Expression& expression);

 private:
  // constants.cc
  void fold_constant(Expression& expression, const DeclaredType& target, CastContext context);
  // Like fold_constant, but converts at run time if the result depends on the session's zone.
  void convert_local_literal(Expression& literal, const DeclaredType& target, CastContext context);
  // Converts 'now', 'today', 'tomorrow' and 'yesterday'. Returns false for any other literal.
  bool convert_relative_time(Expression& literal, const DeclaredType& target);
  void set_constant(Expression& expression, Value value, const DeclaredType& type);

  // coercer.cc
  void infer_parameter(Expression& expression, const DeclaredType& type);
  void check_cast(const Expression& expression, const DeclaredType& target, CastContext context) const;
  bool needs_session_zone(const Expression& expression, Type target) const;
  void convert_to_numeric(Expression& expression);
  void wrap_conversion(Expression& expression, const DeclaredType& target, CastContext context);

  // catalog_conversion.cc
  // Converts to or from an enum or an object's name. Returns false if convert_to must go on.
  bool convert_catalog_value(Expression& expression, Type target);

  // unification.cc
  ValueType convert_to_common_type(std::span<Expression* const> values, std::string_view construct);
  std::optional<ValueType> unify_with_errors(std::span<Expression* const> values, std::string_view construct);
  void convert_operand(Expression& operand, const DeclaredType& type);
  Type prepare_text_operands(std::span<Expression* const> operands, uint32_t token_index);
  void convert_float_operands(std::span<Expression* const> operands, const DeclaredType& type);
  void align_numeric_forms(std::span<Expression* const> operands);
  void unify_dynamic_operands(std::span<Expression* const> operands, const DeclaredType& type);
  void expose_all(std::span<Expression* const> values, const DeclaredType& type, RequiredDigits digits);

  const TokenCursor& cursor_;
  Rewriter& rewriter_;
  Schema& schema_;
  ParameterTypes& parameters_;
  Typing typing_;  // Of the statement.
  bool defers_local_literals_ = false;
  size_t mutable_conversion_count_ = 0;
};

DeclaredType remove_modifiers(const DeclaredType& type);

// The type that `signature_type` means for an operation on `values`. kInt4 means INTEGER, unless the only
// integers beside constants are of type INT4 or narrower.
DeclaredType choose_declared_type(Type signature_type, std::span<Expression* const> values);

// The name of the expression's type in an error message.
std::string describe_type(const Expression& expression);

// Whether is_inexact_integer may hold for a double. False for a bare parameter, which is checked when it is
// used.
bool may_be_inexact_integer(const Expression* operand);

// The collation that an operation on `operands` applies, and that its text result has.
TextCollation derive_collation(std::span<const Expression> operands);
// Gives values that are ordered against each other the collation that has precedence among them.
void share_collation(std::span<Expression* const> values);
// The value of an integer constant.
std::optional<int64_t> get_integer_constant(const Expression& expression);

std::vector<Expression*> get_pointers(std::span<Expression> expressions);

}  // namespace quorate::sql
