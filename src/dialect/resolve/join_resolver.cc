// Resolves joins. USING and NATURAL become ON, so that their columns are converted like any other operands.
#include <fmt/ranges.h>

#include "base/sqlstate.h"
#include "dialect/functions/text.h"
#include "dialect/resolve/resolver.h"

namespace quorate::sql {
namespace {

void allow_nulls(std::span<Source> sources) {
  for (Source& source : sources) {
    if (source.is_recursive_reference)
      throw SqlException(sqlstate::kInvalidRecursion,
                         fmt::format("recursive reference to query {} must not appear within an outer join",
                                     quote_for_message(source.name)));
    source.is_null_extended = true;
    if (source.presence_test.empty()) source.presence_test = source.format_presence_test();
    for (ResolvedColumn& column : source.columns) {
      column.type.is_not_null = false;
      column.folding = Folding::kNone;
    }
  }
}

std::vector<std::string> list_common_names(std::span<const Source> left, std::span<const Source> right) {
  std::vector<std::string> names;
  for (const Source& source : left) {
    for (const ResolvedColumn& column : source.columns) {
      if (column.is_hidden || column.is_merged) continue;
      const ResolvedColumn* other = find_source_column(right, "", column.name).column;
      if (other != nullptr && !other->is_hidden) names.push_back(column.name);
    }
  }
  return names;
}

// Finds the column `name` on one side of a join, and marks it as merged.
ColumnMatch take_join_column(std::span<Source> sources, const std::string& name) {
  const ColumnMatch match = find_source_column(sources, "", name);
  if (match.column == nullptr || match.is_ambiguous) {
    throw SqlException(
        match.is_ambiguous ? sqlstate::kAmbiguousColumn : sqlstate::kUndefinedColumn,
        fmt::format("join column {} must appear exactly once on each side", quote_for_message(name)));
  }
  sources[match.source - sources.data()].columns[match.column - match.source->columns.data()].is_merged =
      true;
  return match;
}

}  // namespace

void Resolver::resolve_join(Join& join, Scope& scope) {
  const size_t left_index = scope.sources.size();
  add_sources(join.left, scope);
  const size_t right_index = scope.sources.size();
  // The right side of a RIGHT or FULL JOIN cannot refer to earlier tables. With strict typing they stay
  // visible, so that their names do not resolve to an outer query's.
  const size_t first_visible_index = scope.first_visible_index;
  if (join.preserves_right && !has_strict_typing()) scope.first_visible_index = right_index;
  size_t& referenced_index = scope.progress.first_referenced_index;
  const size_t earlier_referenced_index = std::exchange(referenced_index, SIZE_MAX);
  add_sources(join.right, scope);
  if (join.preserves_right && referenced_index < left_index)
    cursor_.throw_unsupported(join.range.begin, "a LATERAL reference on the right of a RIGHT or FULL JOIN");
  if (join.preserves_right && referenced_index < right_index) {
    cursor_.throw_error(join.range.begin, sqlstate::kInvalidColumnReference,
                        fmt::format("invalid reference to FROM-clause entry for table {}",
                                    quote_for_message(scope.sources[referenced_index].name)));
  }
  referenced_index = std::min(referenced_index, earlier_referenced_index);
  scope.first_visible_index = first_visible_index;
  const std::span<Source> left = std::span(scope.sources).subspan(left_index, right_index - left_index);
  const std::span<Source> right = std::span(scope.sources).subspan(right_index);
  if (join.condition) {
    if (context_.typing == Typing::kStrict) scope.first_visible_index = left_index;
    scope.progress.clause = Clause::kJoinCondition;
    resolve_condition(*join.condition, scope, "JOIN/ON");
    scope.progress.clause = Clause::kOther;
    scope.first_visible_index = first_visible_index;
  }
  Source merged;
  std::vector<std::string> equalities;
  if (const std::string condition = std::exchange(right.back().join_condition, {}); !condition.empty()) {
    if (join.condition) {
      rewriter_.wrap_range(join.condition->range, "(" + condition + ") AND (", ")");
    } else {
      equalities.push_back("(" + condition + ")");
    }
  }
  for (const std::string& name : join.is_natural ? list_common_names(left, right) : join.using_columns) {
    const JoinColumns inputs = {take_join_column(left, name), take_join_column(right, name)};
    for (const ColumnMatch& input : inputs) {
      check_filtered_column(*input.column, join.range.begin);
      if (input.column->access) context_.accesses.push_back(*input.column->access);
    }
    merged.columns.push_back(merge_join_columns(join, inputs));
    const std::array<Expression*, 2> operands = make_join_operands(inputs);
    const std::string range = format_integer_range(*operands[0], *operands[1]);
    for (Expression* operand : operands)
      operand->type.typing = std::max(operand->type.typing, context_.typing);
    coercer_.unify_operands(operands, join.range.begin);
    equalities.push_back(rewriter_.render_range(operands[0]->range) + " = " +
                         rewriter_.render_range(operands[1]->range) + range);
  }
  if (join.preserves_left) allow_nulls(right);
  if (join.preserves_right) allow_nulls(left);
  if (equalities.empty()) return;
  // The narrower range puts it inside any parentheses that the parser has added.
  rewriter_.wrap_range({join.range.begin + 1, join.range.end}, "",
                       fmt::format(" ON {}", fmt::join(equalities, " AND ")));
  // The merged columns come first in *.
  if (!merged.columns.empty())
    scope.sources.insert(scope.sources.begin() + static_cast<ptrdiff_t>(left_index), std::move(merged));
}

std::array<Expression*, 2> Resolver::make_join_operands(const JoinColumns& inputs) {
  std::array<Expression*, 2> operands{};
  std::ranges::transform(inputs, operands.begin(), [&](const ColumnMatch& input) {
    expansion_.add_copy(input.column->expansion);
    return &make_placeholder(input.column->type, input.source->format_reference(*input.column));
  });
  return operands;
}

ResolvedColumn Resolver::merge_join_columns(const Join& join, const JoinColumns& inputs) {
  ResolvedColumn merged{inputs[0].column->name};
  std::array<Expression*, 2> values{};
  merged.expansion = expansion_.measure_definition([&] { values = make_join_operands(inputs); });
  merged.type = coercer_.unify_values(values, "JOIN/USING");
  const auto render_value = [&](size_t side) { return rewriter_.render_range(values[side]->range); };
  if (join.preserves_left && join.preserves_right) {
    merged.substitute = fmt::format("coalesce({}, {})", render_value(0), render_value(1));
    return merged;
  }
  const auto keeps_type = [&](size_t side) {
    return inputs[side].column->type.declared.type == merged.type.declared.type;
  };
  const size_t side =
      join.preserves_right || (!join.preserves_left && !keeps_type(0) && keeps_type(1)) ? 1 : 0;
  merged.substitute = render_value(side);
  merged.type.is_not_null =
      inputs[side].column->type.is_not_null || (!join.preserves_left && !join.preserves_right);
  if (keeps_type(side)) merged.origin = inputs[side].column;
  return merged;
}

}  // namespace quorate::sql
