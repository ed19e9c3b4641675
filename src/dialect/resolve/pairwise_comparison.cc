// PostgreSQL compares the first operand of BETWEEN, IN and CASE with each other one in the type of that pair.
// Where one type for all pairs could change a result, the comparison is split, with copies of that operand.
// So is a BETWEEN with a volatile call, which PostgreSQL evaluates as two comparisons.
#include <fmt/format.h>

#include "dialect/resolve/resolver.h"
#include "dialect/types/conversion.h"

namespace quorate::sql {
namespace {

using enum Type;
using Operands = std::span<Expression* const>;

// Whether a comparison with `other` converts `first` to a type in which distinct values can be equal.
bool needs_lossy_conversion(const Expression& first, const Expression& other) {
  const Type type = first.get_type();
  if (is_integer_type(type) || type == kNumeric) return is_float_type(other.get_type());
  return (type == kTimestamp && other.get_type() == kTimestampTz) ||
         (type == kVarchar && other.get_type() == kChar);
}

// Whether that conversion of both operands could change their comparison.
bool needs_own_type(const Expression& first, const Expression& other) {
  if (other.constant == Value() || needs_lossy_conversion(first, other)) return false;
  if (!is_number_type(first.get_type()) || !first.type.is_stored_form || !other.type.is_stored_form)
    return true;
  const auto may_be_rounded = [](const Expression& operand) {
    const std::optional<int64_t> constant = get_integer_constant(operand);
    return operand.get_type() == kInt8 && (!constant || is_inexact_integer(static_cast<double>(*constant)));
  };
  return may_be_rounded(first) && may_be_rounded(other);
}

// The type that a string literal takes in a comparison with `other`.
Type get_literal_type(const Expression* other) {
  return other->is_flexible || other->get_type() == kVarchar ? kText : other->get_type();
}

// Several items of IN that read no column of their query block form an array of one type.
std::vector<Expression*> list_array_items(Operands operands) {
  std::vector<Expression*> items;
  std::ranges::remove_copy_if(operands.subspan(1), std::back_inserter(items), &Expression::reads_own_row);
  if (items.size() < 2) items.clear();
  return items;
}

// Whether the first operand is a string literal that takes several types.
bool has_mixed_literal(Operands operands) {
  const auto has_other_type = [&](const Expression* other) {
    return get_literal_type(other) != get_literal_type(operands[1]);
  };
  return operands.front()->constant.value_or(Value()) != Value() &&
         std::ranges::any_of(operands.subspan(1), has_other_type) &&
         std::ranges::all_of(operands, [](const Expression* operand) { return operand->type.is_strict(); });
}

}  // namespace

bool Resolver::has_mixed_pairs(Operands operands) const {
  const Expression& first = *operands.front();
  const Operands others = operands.subspan(1);
  return others.size() > 1 &&
         std::ranges::any_of(
             others, [&](const Expression* other) { return needs_lossy_conversion(first, *other); }) &&
         std::ranges::any_of(others,
                             [&](const Expression* other) { return needs_own_type(first, *other); }) &&
         std::ranges::all_of(operands, [](const Expression* operand) { return operand->type.is_strict(); }) &&
         !(first.get_type() == kTimestamp && coercer_.runs_in_utc()) && has_strict_typing();
}

void Resolver::convert_array_items(Operands operands) {
  const std::vector<Expression*> items = list_array_items(operands);
  const auto lossy_item = std::ranges::find_if(
      items, [&](const Expression* item) { return needs_lossy_conversion(*operands.front(), *item); });
  if (lossy_item == items.end()) return;
  const DeclaredType type{(*lossy_item)->get_type()};
  for (Expression* item : items) {
    if (has_cast(get_signature_type(item->type.declared), type.type, CastContext::kImplicit))
      coercer_.convert_to(*item, type, CastContext::kImplicit);
  }
}

bool Resolver::split_comparison(const Expression& comparison, Operands operands, size_t first_node_count,
                                const Scope& scope) {
  if (operands.size() < 3) return false;
  const Expression& first = *operands.front();
  const bool is_list = cursor_.get_token(operands[1]->range.end).is(",");
  const bool is_volatile_range = !is_list && !first.is_flexible && first.type.is_strict() &&
                                 call_counts_.volatile_count != 0 && has_strict_typing() &&
                                 (draws_value(comparison, cursor_) || has_varying_value(first));
  if (first.is_flexible) {
    if (!has_mixed_literal(operands) || !has_strict_typing()) return false;
    const std::vector<Expression*> items = is_list ? list_array_items(operands) : std::vector<Expression*>();
    if (items.size() + 1 == operands.size()) return false;
    if (!items.empty()) coercer_.unify_values(items, "IN");
  } else if (!is_volatile_range) {
    if (is_list && has_mixed_pairs(operands)) convert_array_items(operands);
    if (!has_mixed_pairs(operands)) return false;
  }
  const auto has_same_pair_type = [&](const Expression* left, const Expression* right) {
    if (is_volatile_range) return left == right;
    return first.is_flexible ? get_literal_type(left) == get_literal_type(right)
                             : needs_lossy_conversion(first, *left) == needs_lossy_conversion(first, *right);
  };
  const std::string first_text = "(" + rewriter_.render_range(first.range) + ")";
  rewriter_.overwrite_range(first.range, "");
  // Adjacent items of one type stay one list.
  for (size_t begin = 1, end = 1; begin < operands.size(); begin = end) {
    std::vector<Expression*> group = {&make_placeholder(first.type, first_text)};
    expansion_.add_copy({first_node_count});
    if (first.is_flexible) {
      group.front()->kind = ExpressionKind::kLiteral;
      group.front()->is_flexible = true;
      group.front()->constant = first.constant;
    }
    while (end < operands.size() && has_same_pair_type(operands[begin], operands[end]))
      group.push_back(operands[end++]);
    if (unify_with_integer_column(comparison, group, scope))
      select_listed_integers(std::span(group).subspan(1));
    const char* connective = is_list ? ") OR " : "AND ";
    const char* range_operator = begin == 1 ? ">=" : "<=";
    rewriter_.replace_range(
        {operands[begin - 1]->range.end, operands[begin]->range.begin},
        fmt::format("{}{} {}", begin == 1 ? "" : connective, rewriter_.render_range(group.front()->range),
                    is_list ? "IN (" : range_operator));
  }
  rewriter_.wrap_range(comparison.range,
                       cursor_.get_token(comparison.token_index).is("NOT") ? "(NOT (" : "((", "))");
  return true;
}

bool Resolver::split_simple_case(Operands operands, size_t subject_node_count) {
  const Expression& subject = *operands.front();
  if (!has_mixed_pairs(operands)) return false;
  if (find_volatility(cursor_.get_text(subject.range), context_.schema) != Volatility::kNone) {
    cursor_.throw_unsupported(subject.range.begin, "a CASE that compares a volatile value in several types",
                              "Cast the WHEN values to one type.");
  }
  const std::string subject_text = "(" + rewriter_.render_range(subject.range) + ")";
  rewriter_.overwrite_range(subject.range, "");
  for (Expression* value : operands.subspan(1)) {
    Expression& copy = make_placeholder(subject.type, subject_text);
    expansion_.add_copy({subject_node_count});
    coercer_.unify_operands(std::array{&copy, value}, value->range.begin - 1);
    rewriter_.wrap_range(value->range, rewriter_.render_range(copy.range) + " = (", ")");
  }
  return true;
}

}  // namespace quorate::sql
