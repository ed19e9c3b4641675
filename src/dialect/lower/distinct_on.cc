#include <fmt/format.h>

#include <set>

#include "base/sqlstate.h"
#include "dialect/lower/lowerings.h"
#include "dialect/resolve/grouping.h"

namespace quorate::sql {

std::string format_lowered_column(size_t index) {
  return fmt::format("quorate_{}", index + 1);
}

std::string format_lowered_columns(size_t count) {
  std::string text;
  for (size_t index = 0; index < count; ++index)
    text.append(index == 0 ? "" : ", ").append(format_lowered_column(index));
  return text;
}

void lower_distinct_on(const Scope& scope, std::span<Expression* const> distinct_keys,
                       std::span<Expression* const> ordering_keys, const TokenCursor& cursor) {
  const QueryBlock& block = *scope.block;
  std::vector<size_t> identities;  // Of the inner query's columns.
  identities.reserve(scope.outputs.size());
  for (const OutputColumn& output : scope.outputs)
    identities.push_back(get_identity(*output.expression, cursor));
  std::string added_items;
  const auto add_column = [&](Expression* key) {
    const size_t identity = get_identity(*key, cursor);
    const size_t index = std::ranges::find(identities, identity) - identities.begin();
    if (index == identities.size()) {
      identities.push_back(identity);
      added_items.append(", ").append(cursor.get_text(key->range));
    }
    return "quorate_distinct." + format_lowered_column(index);
  };
  std::vector<std::string> partition;
  std::ranges::transform(distinct_keys, std::back_inserter(partition), add_column);
  std::set<std::string> unsorted_keys(partition.begin(), partition.end());
  std::vector<std::string> ordering;
  bool has_other_key = false;
  for (size_t index = 0; index < ordering_keys.size(); ++index) {
    const OrderingTerm& term = block.ordering_terms[index];
    const std::string column = add_column(ordering_keys[index]);
    has_other_key |= std::ranges::count(partition, column) == 0;
    if (has_other_key && !unsorted_keys.empty())
      cursor.throw_error(term.range.begin, sqlstate::kInvalidColumnReference,
                         "SELECT DISTINCT ON expressions must match initial ORDER BY expressions");
    unsorted_keys.erase(column);
    ordering.push_back(
        fmt::format("{} {}", column, cursor.get_text({term.expression.range.end, term.range.end})));
  }
  std::ranges::copy_if(partition, std::back_inserter(ordering),
                       [&](const std::string& column) { return unsorted_keys.erase(column) != 0; });
  // Without ORDER BY, PostgreSQL returns the rows in the order of the keys, and applications rely on it.
  const std::string inner_ordering =
      ordering_keys.empty() ? fmt::format(" ORDER BY {}", fmt::join(ordering, ", ")) : "";
  const TokenRange items{block.items.front().range.begin, block.items.back().range.end};
  std::string text = fmt::format(
      "SELECT {} FROM (SELECT *, row_number() OVER (PARTITION BY {} ORDER BY {}) AS quorate_rank FROM "
      "(SELECT {}{} {}) AS quorate_distinct ({}){}) AS quorate_distinct WHERE quorate_rank = 1",
      format_renamed_columns(scope.outputs), fmt::join(partition, ", "), fmt::join(ordering, ", "),
      cursor.get_text(items), added_items, cursor.get_text({items.end, block.range.end}),
      format_lowered_columns(identities.size()), inner_ordering);
  if (ordering_keys.empty()) restart_translation(cursor, {{block.range, text}});
  text += fmt::format(" ORDER BY {}", fmt::join(ordering, ", "));
  restart_translation(cursor, {{{block.range.begin, block.ordering_terms.back().range.end}, text}});
}

}  // namespace quorate::sql
