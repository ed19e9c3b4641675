// Writes the operands of a set operation. PostgreSQL converts an operand's result, whereas unify_columns
// converts its select list. An operand becomes a subquery if that would change which of its rows are equal.
#include <fmt/format.h>

#include "dialect/resolve/resolver.h"
#include "dialect/types/conversion.h"

namespace quorate::sql {
namespace {

using enum Type;

// Takes signature types, kUnknown for flexible values, and kUntyped for values without a common type.
Type merge_types(Type first, Type second) {
  if (first == kUnknown || second == kUnknown) return first == kUnknown ? second : first;
  if (first == kUntyped || second == kUntyped) return kUntyped;
  return find_common_type(first, second).value_or(kUntyped);
}

// Whether distinct values of `source` can be equal as `target`, or the reverse.
bool changes_equality(Type source, Type target) {
  return (is_text_type(source) && is_text_type(target) && (source == kChar) != (target == kChar)) ||
         (is_float_type(target) && (is_integer_type(source) || source == kNumeric)) ||
         (target == kTimestampTz && (source == kTimestamp || source == kDate));
}

}  // namespace

struct Resolver::SetOperand {
  std::vector<QueryPart> parts;
  std::vector<std::vector<Expression*>> values;  // By column.
  std::vector<Type> types;                       // By column: see merge_types.
  bool compares_rows = false;
};

void Resolver::isolate_set_operands(QueryResult& result) {
  if (result.parts.size() == 1 || !has_strict_typing()) return;
  auto part = result.parts.begin();
  size_t row_index = 0;
  const auto read_part = [&] {
    SetOperand operand{.compares_rows = part->is_distinct || part->has_group_keys};
    for (const std::vector<Expression*>& column_values : result.values) {
      const auto values = std::span(column_values).subspan(row_index, part->row_count);
      operand.values.emplace_back(values.begin(), values.end());
      // The rows of VALUES already have one type.
      const Expression& value = *values.front();
      operand.types.push_back(value.is_flexible || value.type.is_error ? kUnknown
                              : value.type.is_untyped()                ? kUntyped
                                                        : get_signature_type(value.type.declared));
    }
    row_index += part->row_count;
    operand.parts.push_back(std::move(*part++));
    return operand;
  };
  const auto read_intersection = [&] {
    SetOperand operand = read_part();
    while (part != result.parts.end() && part->set_operator == SetOperator::kIntersect)
      append_set_operand(operand, read_part());
    return operand;
  };
  SetOperand query = read_intersection();
  while (part != result.parts.end()) append_set_operand(query, read_intersection());
  result.parts = std::move(query.parts);
  result.values = std::move(query.values);
}

// Makes `left` the set operation of `left` and `right`.
void Resolver::append_set_operand(SetOperand& left, SetOperand right) {
  std::vector<Type> types(left.types.size());
  std::ranges::transform(left.types, right.types, types.begin(), merge_types);
  for (SetOperand* operand : {&left, &right}) {
    if (operand->compares_rows && !std::ranges::equal(operand->types, types, std::not_fn(changes_equality)))
      convert_to_subquery(*operand, types);
  }
  left.types = std::move(types);
  left.compares_rows |= right.compares_rows || right.parts.front().set_operator != SetOperator::kUnionAll;
  std::ranges::move(right.parts, std::back_inserter(left.parts));
  for (size_t index = 0; index < left.values.size(); ++index)
    std::ranges::copy(right.values[index], std::back_inserter(left.values[index]));
}

// The flexible columns of `operand` take their `outer_types`.
void Resolver::convert_to_subquery(SetOperand& operand, std::span<const Type> outer_types) {
  const QueryPart& first = operand.parts.front();
  const ResolvedColumns columns = name_columns(first.outputs);
  QueryPart subquery{.range = {first.range.begin, operand.parts.back().range.end},
                     .set_operator = first.set_operator,
                     .star = std::make_unique<ResultItem>(ResultItem{.range = rewriter_.add_fragment("*")})};
  for (size_t index = 0; index < columns.size(); ++index) {
    std::vector<Expression*>& values = operand.values[index];
    if (const Type type = outer_types[index];
        operand.types[index] == kUnknown && type != kUnknown && type != kUntyped)
      coercer_.suggest_type(*values.front(), choose_declared_type(type == kChar ? kText : type, {}));
    const std::string& name = columns[index].sql_name;
    values = {&make_placeholder(coercer_.unify_values(values, "UNION"), quote_identifier(name))};
    subquery.outputs.push_back({.name = name,
                                .expression = values.front(),
                                .item = subquery.star.get(),
                                .has_effect = has_column_effect(operand.parts, index)});
  }
  write_parts(operand.parts, &columns);
  operand.parts.clear();
  operand.parts.push_back(std::move(subquery));
  operand.compares_rows = false;
}

bool Resolver::has_column_effect(std::span<const QueryPart> parts, size_t column_index) {
  return std::ranges::any_of(parts,
                             [&](const QueryPart& part) { return part.outputs[column_index].has_effect; });
}

void Resolver::write_parts(std::span<const QueryPart> parts, const ResolvedColumns* columns) {
  bool is_compared = false;
  for (size_t index = parts.size(); index-- > 0;) {
    const QueryPart& part = parts[index];
    is_compared |= index > 0 && part.set_operator != SetOperator::kUnionAll;
    for (const OutputColumn& output : part.outputs) {
      if (is_compared || part.is_distinct) coercer_.make_comparable(*output.expression);
    }
    write_outputs(part.outputs, index == 0 ? columns : nullptr, is_compared || part.is_distinct);
    if (part.star != nullptr)
      rewriter_.wrap_range(part.range,
                           fmt::format("SELECT {} FROM (", rewriter_.render_range(part.star->range)), ")");
  }
  if (columns == nullptr) return;
  // SQLite would name a column of VALUES after a reference in the first row.
  for (const OutputColumn& output : parts.front().outputs) {
    if (output.item == nullptr && !output.expression->constant && output.expression->parameter_number == 0)
      rewriter_.wrap_range(output.expression->range, "+(", ")");
  }
}

}  // namespace quorate::sql
