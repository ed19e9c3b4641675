// Parses GROUP BY, and expands ROLLUP, CUBE and GROUPING SETS.
#include <fmt/format.h>

#include "base/sqlstate.h"
#include "dialect/syntax/parser.h"

namespace quorate::sql {
namespace {

constexpr size_t kMaxGroupingSetCount = 256;  // Each becomes an operand of a set operation.

void check_set_count(size_t set_count) {
  if (set_count > kMaxGroupingSetCount)
    throw SqlException(sqlstate::kProgramLimitExceeded,
                       fmt::format("GROUP BY exceeds the limit of {} grouping sets", kMaxGroupingSetCount));
}

GroupingSets multiply_sets(const GroupingSets& left, const GroupingSets& right) {
  check_set_count(left.size() * right.size());
  GroupingSets product;
  for (const std::vector<size_t>& first : left) {
    for (const std::vector<size_t>& second : right)
      std::ranges::copy(second, std::back_inserter(product.emplace_back(first)));
  }
  return product;
}

void add_terms(Expression term, QueryBlock& block, std::vector<size_t>& indexes) {
  if (term.kind == ExpressionKind::kRow) {
    for (Expression& field : term.operands) add_terms(std::move(field), block, indexes);
    return;
  }
  indexes.push_back(block.terms.size());
  block.terms.push_back(std::move(term));
  check_column_count(block.terms.size());
}

}  // namespace

void Parser::parse_grouping(QueryBlock& block) {
  const uint32_t begin = cursor_.get_index();
  block.has_distinct_sets = !cursor_.accept_token("ALL") && cursor_.accept_token("DISTINCT");
  rewriter_.erase_range(cursor_.get_range_from(begin));
  GroupingSets sets(1);
  bool is_plain_list = true;
  do {
    const uint32_t element_begin = cursor_.get_index();
    const size_t term_count = block.terms.size();
    const GroupingSets element = parse_grouping_element(block);
    is_plain_list &= block.terms.size() == term_count + 1 && block.terms.back().range.begin == element_begin;
    sets = multiply_sets(sets, element);
  } while (cursor_.accept_token(","));
  if (!is_plain_list) block.grouping_sets = std::move(sets);
}

GroupingSets Parser::parse_grouping_element(QueryBlock& block) {
  const auto parse_unit = [&] {
    GroupingSets unit(1);
    add_terms(parse_expression(), block, unit.front());
    return unit;
  };
  if (cursor_.accept_sequence({"(", ")"})) return GroupingSets(1);
  const bool is_rollup = cursor_.accept_sequence({"ROLLUP", "("});
  const bool is_cube = !is_rollup && cursor_.accept_sequence({"CUBE", "("});
  if (!is_rollup && !is_cube && !cursor_.accept_sequence({"GROUPING", "SETS", "("})) return parse_unit();
  const NestingGuard guard(*this);
  GroupingSets sets(is_rollup || is_cube ? 1 : 0);
  do {
    if (is_rollup) {
      sets.insert(sets.begin(), multiply_sets({sets.front()}, parse_unit()).front());
    } else if (is_cube) {
      sets = multiply_sets(sets, {parse_unit().front(), {}});
    } else {
      std::ranges::move(parse_grouping_element(block), std::back_inserter(sets));
    }
    check_set_count(sets.size());
  } while (cursor_.accept_token(","));
  cursor_.expect_token(")");
  return sets;
}

}  // namespace quorate::sql
