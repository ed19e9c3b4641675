#include "consensus/history.h"

#include <algorithm>

namespace quorate::consensus {
namespace {

// Whether a history that is committed up to `committed`, and lacks `resumption`, can no longer reach it.
bool has_bypassed(LogPosition committed, const Resumption& resumption) {
  return committed.index >= resumption.start.index ||
         are_incompatible(committed, {resumption.start.index - 1, resumption.previous_term});
}

}  // namespace

bool are_incompatible(LogPosition left, LogPosition right) {
  return (left.index >= right.index && left.term < right.term) ||
         (left.index <= right.index && left.term > right.term);
}

bool have_diverged(const History& left, const History& right) {
  const auto [only_left, only_right] = std::ranges::mismatch(left.resumptions, right.resumptions);
  return are_incompatible(left.committed, right.committed) ||
         (only_left != left.resumptions.end() && has_bypassed(right.committed, *only_left)) ||
         (only_right != right.resumptions.end() && has_bypassed(left.committed, *only_right));
}

bool have_diverged(const History& left, LogPosition committed, LogPosition last_resumption) {
  if (are_incompatible(left.committed, committed)) return true;
  if (last_resumption.index > left.committed.index) return false;
  const auto next = std::ranges::upper_bound(left.resumptions, last_resumption.index, {},
                                             [](const Resumption& entry) { return entry.start.index; });
  const History shared{last_resumption, {left.resumptions.begin(), next}};
  return shared.get_last_resumption() != last_resumption ||
         (next != left.resumptions.end() && has_bypassed(committed, *next));
}

bool is_later(const History& left, const History& right) {
  const auto get_key = [](const History& history) {
    const uint64_t time_ms = history.resumptions.empty() ? 0 : history.resumptions.back().time_ms;
    return std::tuple(time_ms, history.get_last_resumption().term, history.committed.index);
  };
  return get_key(left) > get_key(right);
}

}  // namespace quorate::consensus
