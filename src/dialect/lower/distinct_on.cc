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

namespace {

// A query block without ORDER BY as the subquery quorate_distinct, with further columns for keys.
class KeyedSubquery {
 public:
  KeyedSubquery(const Scope& scope, const TokenCursor& cursor) : block_(*scope.block), cursor_(cursor) {
    for (const OutputColumn& output : scope.outputs)
      identities_.push_back(get_identity(*output.expression, cursor));
  }

  // Returns the reference to the key's column.
  std::string add_key(Expression* key) {
    const size_t identity = get_identity(*key, cursor_);
    const size_t index = std::ranges::find(identities_, identity) - identities_.begin();
    if (index == identities_.size()) {
      identities_.push_back(identity);
      added_items_.append(", ").append(cursor_.get_text(key->range));
    }
    return "quorate_distinct." + format_lowered_column(index);
  }

  std::string format_term(const std::string& column, const OrderingTerm& term) const {
    return fmt::format("{} {}", column, cursor_.get_text({term.expression.range.end, term.range.end}));
  }

  std::string format_table() const {
    const TokenRange items{block_.items.front().range.begin, block_.items.back().range.end};
    return fmt::format("(SELECT {}{}{} {}) AS quorate_distinct ({})", block_.is_distinct ? "DISTINCT " : "",
                       cursor_.get_text(items), added_items_, cursor_.get_text({items.end, block_.range.end}),
                       format_lowered_columns(identities_.size()));
  }

 private:
  const QueryBlock& block_;
  const TokenCursor& cursor_;
  std::vector<size_t> identities_;  // Of the columns.
  std::string added_items_;
};

}  // namespace

void lower_ties(const Scope& scope, std::span<Expression* const> ordering_keys, uint32_t end_index,
                const TokenCursor& cursor) {
  const QueryBlock& block = *scope.block;
  KeyedSubquery subquery(scope, cursor);
  std::vector<std::string> ordering;
  ordering.reserve(ordering_keys.size());
  for (size_t index = 0; index < ordering_keys.size(); ++index)
    ordering.push_back(
        subquery.format_term(subquery.add_key(ordering_keys[index]), block.ordering_terms[index]));
  const std::string_view count = block.limit ? cursor.get_text(block.limit->range) : "1";
  const std::string_view offset = block.offset ? cursor.get_text(block.offset->range) : "0";
  if (equals_ignoring_case(count, "NULL"))
    cursor.throw_error(block.limit->range.begin, sqlstate::kInvalidRowCountInLimitClause,
                       "row count cannot be null in FETCH FIRST ... WITH TIES clause");
  restart_translation(
      cursor,
      {{{block.range.begin, end_index},
        fmt::format(
            R"(SELECT {0} FROM (SELECT *, rank() OVER (ORDER BY {1}) AS quorate_rank FROM {2}) AS quorate_distinct )"
            R"(WHERE "?is_within_limit"(quorate_rank - coalesce(CAST({4} AS bigint), 0), CAST({3} AS bigint)) ORDER BY {1} OFFSET {4})",
            format_renamed_columns(scope.outputs), fmt::join(ordering, ", "), subquery.format_table(), count,
            offset)}});
}

void lower_distinct_on(const Scope& scope, std::span<Expression* const> distinct_keys,
                       std::span<Expression* const> ordering_keys, const TokenCursor& cursor) {
  const QueryBlock& block = *scope.block;
  KeyedSubquery subquery(scope, cursor);
  const auto add_column = [&](Expression* key) { return subquery.add_key(key); };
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
    ordering.push_back(subquery.format_term(column, term));
  }
  std::ranges::copy_if(partition, std::back_inserter(ordering),
                       [&](const std::string& column) { return unsorted_keys.erase(column) != 0; });
  // Without ORDER BY, PostgreSQL returns the rows in the order of the keys, and applications rely on it.
  const std::string inner_ordering =
      ordering_keys.empty() ? fmt::format(" ORDER BY {}", fmt::join(ordering, ", ")) : "";
  std::string text = fmt::format(
      "SELECT {} FROM (SELECT *, row_number() OVER (PARTITION BY {} ORDER BY {}) AS quorate_rank FROM {}{}) "
      "AS quorate_distinct WHERE quorate_rank = 1",
      format_renamed_columns(scope.outputs), fmt::join(partition, ", "), fmt::join(ordering, ", "),
      subquery.format_table(), inner_ordering);
  if (ordering_keys.empty()) restart_translation(cursor, {{block.range, text}});
  text += fmt::format(" ORDER BY {}", fmt::join(ordering, ", "));
  restart_translation(cursor, {{{block.range.begin, block.ordering_terms.back().range.end}, text}});
}

}  // namespace quorate::sql
