#include "consensus/log_shape.h"

#include <algorithm>
#include <ranges>

#include "base/check.h"

namespace quorate::consensus {

LogPosition get_position(const LogShape& shape, Index index) {
  QUORATE_CHECK(shape.start.index <= index && index <= shape.end.index);
  const auto next = std::ranges::upper_bound(shape.term_starts, index, {}, &LogPosition::index);
  return {index, next == shape.term_starts.begin() ? shape.start.term : std::prev(next)->term};
}

bool contains_position(const LogShape& shape, LogPosition position) {
  return shape.start.index <= position.index && position.index <= shape.end.index &&
         get_position(shape, position.index) == position;
}

bool lacks_commit(const LogShape& shape, LogPosition committed) {
  return committed.index > shape.start.index && !contains_position(shape, committed);
}

bool is_more_recent(const LogShape& left, const LogShape& right) {
  return lacks_commit(right, left.start) ||
         (!lacks_commit(left, right.start) && is_more_recent(left.end, right.end));
}

LogShape get_suffix(const LogShape& shape, Index index) {
  const auto first = std::ranges::upper_bound(shape.term_starts, index, {}, &LogPosition::index);
  return {get_position(shape, index), {first, shape.term_starts.end()}, shape.end};
}

std::optional<Index> find_shared_index(const LogShape& shape, LogPosition position) {
  if (position.term < shape.start.term) return std::nullopt;
  const auto next = std::ranges::upper_bound(shape.term_starts, position.term, {}, &LogPosition::term);
  const Index last_index = next == shape.term_starts.end() ? shape.end.index : next->index - 1;
  if (get_position(shape, last_index).term != position.term) return std::nullopt;
  return std::min(last_index, position.index);
}

std::optional<Index> find_common_prefix(const LogShape& source, const LogShape& target) {
  if (target.start.index >= source.start.index && !contains_position(source, target.start)) {
    return std::nullopt;
  }
  Index term_end = target.end.index;
  for (const LogPosition& start : std::views::reverse(target.term_starts)) {
    if (const auto index = find_shared_index(source, {term_end, start.term})) return index;
    term_end = start.index - 1;
  }
  return find_shared_index(source, {term_end, target.start.term}).value_or(target.start.index);
}

}  // namespace quorate::consensus
