// PostgreSQL compares an integer with a double by rounding the former, which hides its column's indexes.
// Here the double is instead replaced by the integers that round to it, or a range is added.
#include <fmt/ranges.h>

#include "dialect/resolve/resolver.h"
#include "dialect/types/conversion.h"

namespace quorate::sql {
namespace {

// A list that reads a row is built again for each row.
constexpr size_t kMaxCorrelatedValueCount = 4;

// Whether copies of `expression` have the same value. Predicates are excluded, because they may contain
// copies themselves.
bool is_repeatable(const Expression& expression, const TokenCursor& cursor) {
  using enum ExpressionKind;
  const ExpressionKind kind = expression.kind;
  const bool is_stable_call =
      kind == kFunction && expression.clauses.empty() &&
      get_function_volatility(unquote_token(cursor.get_token(expression.token_index))) == Volatility::kNone;
  return (is_stable_call || kind == kLiteral || kind == kParameter || kind == kColumn || kind == kCast ||
          kind == kOperator || kind == kParentheses) &&
         std::ranges::all_of(expression.operands,
                             [&](const Expression& operand) { return is_repeatable(operand, cursor); });
}

bool is_integer_column(const Expression& operand) {
  return operand.kind == ExpressionKind::kColumn && operand.get_type() == Type::kInt8 &&
         operand.type.is_strict();
}

// Coercer::convert_float_operands leaves the column unconverted for any other double.
bool is_computed_float(const Expression* operand) {
  return is_float_type(operand->get_type()) && operand->type.is_strict() && may_be_inexact_integer(operand);
}

bool is_strict_number(const Expression* operand) {
  return operand->is_flexible || (is_number_type(operand->get_type()) && operand->type.is_strict());
}

// The predicate of ON CONFLICT must equal that of its partial index.
bool is_search_condition(const Scope& scope) {
  return (scope.progress.clause == Clause::kWhere || scope.progress.clause == Clause::kJoinCondition) &&
         std::ranges::count(scope.sources, "excluded", &Source::name) == 0;
}

bool is_null_safe_equality(const Expression& comparison, const TokenCursor& cursor) {
  const uint32_t index = comparison.token_index;
  return cursor.get_token(index).is("IS") && cursor.get_token(index + 1).is("NOT") &&
         cursor.get_token(index + 2).is("DISTINCT");
}

// Returns a condition, preceded by AND, that holds if the first field, an integer column, equals any other.
std::string format_listed_integers(std::span<Expression* const> fields, Rewriter& rewriter) {
  const std::span<Expression* const> values = fields.subspan(1);
  const auto is_number = [](const Expression* value) {
    return !value->is_flexible && is_strict_number(value);
  };
  if (!is_integer_column(*fields.front()) || std::ranges::none_of(values, is_computed_float) ||
      !std::ranges::all_of(values, is_number))
    return "";
  std::vector<std::string> rows;
  for (const Expression* value : values)
    rows.push_back(fmt::format("(quorate_float_integers({}))", rewriter.render_range(value->range)));
  return fmt::format(" AND {} IN (SELECT value FROM (VALUES {}), json_each(column1))",
                     rewriter.render_range(fields.front()->range), fmt::join(rows, ", "));
}

}  // namespace

std::string Resolver::format_integer_range(const Expression& left, const Expression& right) {
  const Expression& column = is_integer_column(left) ? left : right;
  const Expression& value = is_integer_column(left) ? right : left;
  if (!is_integer_column(column) || !is_computed_float(&value)) return "";
  // The relative rounding error is at most 2^-53. The sign of the value decides which product is larger.
  return fmt::format(" AND {0} >= min({1}) AND {0} <= max({1})", rewriter_.render_range(column.range),
                     fmt::format("({0}) * 0.999999999999999, ({0}) * 1.000000000000001",
                                 rewriter_.render_range(value.range)));
}

std::string Resolver::format_nullable_range(const Expression& left, const Expression& right) {
  const std::string range = format_integer_range(left, right);
  if (range.empty()) return "";
  return fmt::format(" AND (1{} OR ({}) IS NULL AND ({}) IS NULL)", range, rewriter_.render_range(left.range),
                     rewriter_.render_range(right.range));
}

void Resolver::add_field_range(const Expression& comparison, std::vector<Expression*> fields,
                               size_t field_index, size_t node_count, const Scope& scope) {
  if (!is_search_condition(scope) || comparison.query != nullptr || !has_strict_typing()) return;
  for (size_t index = 0; index < fields.size(); ++index) {
    const Expression& row = skip_parentheses(comparison.operands[index]);
    if (row.kind == ExpressionKind::kSubquery && field_index == 0 && is_computed_float(fields[index]) &&
        std::ranges::any_of(fields, [](const Expression* field) { return is_integer_column(*field); }) &&
        find_volatility(cursor_.get_text(row.range), context_.schema) == Volatility::kNone) {
      // A range has up to four copies of the subquery.
      expansion_.add_copy({4 * node_count});
      fields[index] =
          &make_placeholder(fields[index]->type, fmt::format("(SELECT quorate_single({}) FROM ({}))",
                                                             rewriter_.render_range(fields[index]->range),
                                                             rewriter_.render_range(row.query->range)));
    } else if (row.kind != ExpressionKind::kRow || !is_repeatable(*fields[index], cursor_)) {
      return;
    }
  }
  const Token& symbol = cursor_.get_token(comparison.token_index);
  std::string range =
      symbol.is("=") && fields.size() == 2 ? format_integer_range(*fields[0], *fields[1]) : "";
  const auto add_bound = [&](const Expression* lesser, const Expression* greater) {
    const bool is_upper = is_integer_column(*lesser);
    const Expression* column = is_upper ? lesser : greater;
    const Expression* bound = is_upper ? greater : lesser;
    if (field_index != 0 || !is_integer_column(*column) || !is_computed_float(bound)) return;
    range += fmt::format(" AND {} {} quorate_float_bound({}, {:d})", rewriter_.render_range(column->range),
                         is_upper ? "<=" : ">=", rewriter_.render_range(bound->range), is_upper);
  };
  if (symbol.is_any({">", ">=", "BETWEEN"})) add_bound(fields[1], fields[0]);
  if (symbol.is_any({"<", "<=", "BETWEEN"})) add_bound(fields[0], fields.back());
  if (symbol.is("IN") &&
      (fields.size() - 1 <= kMaxCorrelatedValueCount ||
       std::ranges::none_of(std::span(comparison.operands).subspan(1), &Expression::reads_own_row)))
    range += format_listed_integers(fields, rewriter_);
  if (is_null_safe_equality(comparison, cursor_)) range += format_nullable_range(*fields[0], *fields[1]);
  if (!range.empty()) rewriter_.wrap_range(comparison.range, "(", range + ")");
}

bool Resolver::unify_with_integer_column(const Expression& comparison, std::span<Expression* const> operands,
                                         const Scope& scope) {
  const auto unify_operands = [&] {
    coercer_.unify_operands(operands, comparison.token_index);
    return false;
  };
  const Token& symbol = cursor_.get_token(comparison.token_index);
  const bool is_membership = comparison.kind != ExpressionKind::kComparison || symbol.is("IN");
  const bool is_column_first = is_membership || symbol.is("BETWEEN") || is_integer_column(*operands.front());
  Expression& column = *(is_column_first ? operands.front() : operands.back());
  const std::span<Expression* const> values = operands.subspan(is_column_first ? 1 : 0, operands.size() - 1);
  if (!is_integer_column(column) || std::ranges::none_of(values, is_computed_float) ||
      !std::ranges::all_of(values, is_strict_number) || !is_search_condition(scope)) {
    return unify_operands();
  }
  if (symbol.is_any({"<", "<=", ">", ">=", "BETWEEN"})) {
    for (Expression* value : values) {
      const bool is_upper = symbol.is("BETWEEN") ? value == &comparison.operands.back()
                                                 : symbol.is_any({"<=", ">"}) == is_column_first;
      if (is_float_type(value->get_type()))
        coercer_.wrap_value(*value, "quorate_float_bound(", fmt::format(", {:d})", is_upper),
                            {{Type::kInt8}});
    }
    return unify_operands();
  }
  if (is_null_safe_equality(comparison, cursor_) && is_repeatable(*values.front(), cursor_) &&
      has_strict_typing())
    rewriter_.wrap_range(comparison.range, "(", format_nullable_range(column, *values.front()) + ")");
  if (!symbol.is_any({"=", "IN"})) return unify_operands();
  if (!is_membership && is_repeatable(*values.front(), cursor_)) {
    rewriter_.wrap_range(comparison.range, "(", format_integer_range(column, *values.front()) + ")");
    return unify_operands();
  }
  // A subquery would make the call once, instead of once for each row.
  if (draws_value(comparison, cursor_)) return unify_operands();
  if (values.size() > kMaxCorrelatedValueCount && std::ranges::any_of(values, &Expression::reads_own_row))
    return unify_operands();
  // Declared as a double, the column is not converted.
  column.type.declared = {Type::kFloat8};
  unify_operands();
  for (Expression* value : values)
    coercer_.wrap_value(*value, "quorate_float_integers(", ")", {{Type::kJson}});
  if (is_membership) return true;
  const std::string column_text = rewriter_.render_range(column.range);
  rewriter_.erase_range(column.range);
  rewriter_.replace_token(comparison.token_index, "");
  select_listed_integers(values);
  rewriter_.wrap_range(values.front()->range, column_text + " IN (", ")");
  return false;
}

void Resolver::select_array_elements(const Query& query, std::span<Expression* const> fields,
                                     size_t array_index) {
  std::vector<std::string> names;
  for (size_t index = 0; index < fields.size(); ++index) {
    names.push_back(index == array_index ? "value" : fmt::format("field{}", index));
    rewriter_.wrap_range(fields[index]->range, "",
                         " AS " + (index == array_index ? "elements" : names.back()));
  }
  select_subquery_fields(query, fields, RowCount::kAny);
  rewriter_.wrap_range(query.range, fmt::format("SELECT {} FROM (", fmt::join(names, ", ")),
                       "), json_each(elements)");
}

void Resolver::select_listed_integers(std::span<Expression* const> arrays) {
  for (const Expression* array : arrays) rewriter_.wrap_range(array->range, "(", ")");
  rewriter_.wrap_range({arrays.front()->range.begin, arrays.back()->range.end}, "SELECT value FROM (VALUES ",
                       "), json_each(column1)");
}

}  // namespace quorate::sql
