// Comparisons of an untyped parameter with a value whose type is unknown too.
#include <fmt/format.h>

#include "dialect/resolve/resolver.h"

namespace quorate::sql {
namespace {

using Operands = std::span<Expression* const>;

bool is_untyped_value(const Expression* operand) {
  return !operand->is_flexible && operand->get_type() == Type::kUnknown;
}

// The result must follow the parameter itself, which the rewriter may leave without a number.
std::string format_number(uint32_t parameter_number) {
  return fmt::format("quorate_parse_number(?{})", parameter_number);
}

// Reads `parameter` as a number in the rows where the expression `value_sql` is one.
void follow_storage_class(const Expression& parameter, std::string_view value_sql, Rewriter& rewriter) {
  rewriter.wrap_range(parameter.range,
                      fmt::format("iif(typeof({}) IN ('integer', 'real'), quorate_parse_number({}),",
                                  value_sql, rewriter.render_range(parameter.range)),
                      ")");
}

bool is_equality(const TokenCursor& cursor, const Expression& comparison) {
  return cursor.get_token(comparison.token_index).is_any({"=", "==", "<>", "!="});
}

bool is_list_test(const TokenCursor& cursor, const Expression& comparison) {
  const Token& symbol = cursor.get_token(comparison.token_index);
  return symbol.is("IN") || (symbol.is("NOT") && cursor.get_token(comparison.token_index + 1).is("IN"));
}

}  // namespace

bool Resolver::is_untyped_parameter(const Expression& operand) const {
  if (operand.get_type() == Type::kText && adapted_parameters_.contains(operand.parameter_number))
    return skip_parentheses(operand).kind == ExpressionKind::kParameter;
  return operand.is_flexible && operand.parameter_number != 0 &&
         (operand.kind == ExpressionKind::kParameter || has_strict_typing());
}

// An untyped parameter arrives as text, which never equals a number. So a value of unknown type, such as that
// of json_extract, is compared with both readings of the parameter; its order is ambiguous.
void Resolver::compare_untyped_parameters(Expression& comparison) {
  const Expression& left = comparison.operands.front();
  if (!is_untyped_value(&left)) return;
  if (is_list_test(cursor_, comparison)) return list_both_readings(left, comparison.operands);
  for (const Expression& operand : comparison.operands) {
    if (!is_untyped_parameter(operand)) continue;
    const std::string number = ", " + format_number(operand.parameter_number);
    if (is_equality(cursor_, comparison)) {
      const bool is_negated = !cursor_.get_token(comparison.token_index).text.starts_with('=');
      rewriter_.replace_token(comparison.token_index, is_negated ? "NOT IN" : "IN");
      rewriter_.wrap_range(operand.range, "(", number + ")");
    } else if (left.kind != ExpressionKind::kColumn) {
      coercer_.refuse_untyped_parameter(operand);
    }
  }
}

// Covers what compare_untyped_parameters does not: against a column without a type, an untyped parameter is
// read as a number in the rows where the column holds one.
void Resolver::order_untyped_parameters(const Expression& comparison, std::span<Expression* const> operands) {
  const auto untyped = std::ranges::find_if(operands, is_untyped_value);
  if (untyped == operands.end()) return;
  const bool is_left_operand = *untyped == &comparison.operands.front();
  // The field of a subquery cannot be read outside it.
  const bool is_column =
      (*untyped)->kind == ExpressionKind::kColumn && (*untyped)->range.end <= cursor_.get_token_count();
  if (is_left_operand &&
      (!is_column || is_equality(cursor_, comparison) || is_list_test(cursor_, comparison)))
    return;
  for (const Expression* operand : operands) {
    if (!is_untyped_parameter(*operand)) continue;
    if (is_column) {
      follow_storage_class(*operand, rewriter_.render_range((*untyped)->range), rewriter_);
    } else {
      coercer_.refuse_untyped_parameter(*operand);
    }
  }
}

// Returns the translation of `value` for a second evaluation. Throws 42P18 if that could give another result.
std::string Resolver::copy_untyped_value(const Expression& value, uint32_t parameter_number) {
  if (value.kind != ExpressionKind::kColumn && has_varying_value(value))
    coercer_.refuse_untyped_parameter(
        {.range = value.range, .is_flexible = true, .parameter_number = parameter_number});
  expansion_.add_copy({value.range.end - value.range.begin});
  return rewriter_.render_range(value.range);
}

void Resolver::adapt_untyped_parameters(Operands parameters, Operands values) {
  if (!has_strict_typing()) return;
  std::vector<Expression*> untyped_values;
  std::ranges::copy_if(values, std::back_inserter(untyped_values), is_untyped_value);
  for (const Expression* parameter : parameters) {
    if (untyped_values.empty() || !is_untyped_parameter(*parameter)) continue;
    adapted_parameters_.insert(parameter->parameter_number);
    std::string copies;
    for (const Expression* value : untyped_values)
      copies += copy_untyped_value(*value, parameter->parameter_number) + ", ";
    follow_storage_class(*parameter, "coalesce(" + copies + "NULL)", rewriter_);
  }
}

uint32_t Resolver::get_untyped_parameter_number(const Expression& operand) const {
  return has_strict_typing() && is_untyped_parameter(operand) ? operand.parameter_number : 0;
}

void Resolver::match_untyped_values(uint32_t parameter_number, Operands values) {
  if (parameter_number == 0) return;
  const Type type = context_.parameters[parameter_number - 1].type;
  if (type != Type::kUnknown && type != Type::kText) return;
  for (const Expression* value : values) {
    if (!is_untyped_value(value)) continue;
    adapted_parameters_.insert(parameter_number);
    rewriter_.wrap_range(value->range,
                         fmt::format("iif(({}) = {}, ?{},", copy_untyped_value(*value, parameter_number),
                                     format_number(parameter_number), parameter_number),
                         ")");
  }
}

void Resolver::list_both_readings(const Expression& value, std::span<const Expression> items) {
  for (const Expression& item : items) {
    if (is_untyped_value(&value) && is_untyped_parameter(item))
      rewriter_.wrap_range(item.range, "", ", " + format_number(item.parameter_number));
  }
}

void Resolver::match_nullif_parameter(Expression& value, Expression& other) {
  match_untyped_values(get_untyped_parameter_number(value), std::array{&other});
  if (get_untyped_parameter_number(other) != 0 && is_untyped_value(&value))
    rewriter_.wrap_range(value.range, "nullif(",
                         ", quorate_parse_number(" + rewriter_.render_range(other.range) + "))");
}

void Resolver::compare_untyped_fields(const Expression& comparison, Operands fields,
                                      uint32_t first_parameter_number) {
  const Operands others = fields.subspan(1);
  if (comparison.query != nullptr || (first_parameter_number != 0 && is_list_test(cursor_, comparison)))
    return match_untyped_values(first_parameter_number, others);
  // With the value first, its index serves both readings of the parameter.
  if (first_parameter_number != 0 && fields.front() == &comparison.operands.front() &&
      is_equality(cursor_, comparison) && is_untyped_value(others.front())) {
    const bool is_negated = !cursor_.get_token(comparison.token_index).text.starts_with('=');
    const std::string parameter_sql = rewriter_.render_range(fields.front()->range);
    rewriter_.overwrite_range({comparison.range.begin, others.front()->range.begin}, "");
    return rewriter_.wrap_range(comparison.range, "",
                                fmt::format(" {}IN ({}, {})", is_negated ? "NOT " : "", parameter_sql,
                                            format_number(first_parameter_number)));
  }
  if (first_parameter_number == 0 || fields.front() != &comparison.operands.front() || others.size() != 2 ||
      !std::ranges::all_of(others, is_untyped_value))
    return order_untyped_parameters(comparison, fields);
  // The bounds of BETWEEN may have different storage classes, so each gets its own reading of the parameter.
  const std::string parameter_sql = rewriter_.render_range(fields.front()->range);
  rewriter_.overwrite_range(fields.front()->range, "");
  for (size_t index = 1; index < fields.size(); ++index) {
    const Expression& copy = make_placeholder({}, parameter_sql);
    follow_storage_class(copy, copy_untyped_value(*fields[index], first_parameter_number), rewriter_);
    rewriter_.replace_range({fields[index - 1]->range.end, fields[index]->range.begin},
                            index == 1 ? rewriter_.render_range(copy.range) + " >="
                                       : "AND " + rewriter_.render_range(copy.range) + " <=");
  }
  rewriter_.wrap_range(comparison.range,
                       cursor_.get_token(comparison.token_index).is("NOT") ? "(NOT (" : "((", "))");
}

}  // namespace quorate::sql
