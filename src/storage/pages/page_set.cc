#include "storage/pages/page_set.h"

#include <algorithm>

namespace quorate::storage {

PageSet::PageSet(const std::vector<PageRange>& ranges) {
  for (const PageRange& range : ranges) insert(range);
}

void PageSet::insert(PageRange range) {
  if (range.begin >= range.end) return;
  auto next = begin_by_end_.lower_bound(range.begin);
  while (next != begin_by_end_.end() && next->second <= range.end) {
    const auto [end, begin] = *next;
    range = {std::min(range.begin, begin), std::max(range.end, end)};
    page_count_ -= end - begin;
    next = begin_by_end_.erase(next);
  }
  begin_by_end_.emplace_hint(next, range.end, range.begin);
  page_count_ += range.end - range.begin;
}

void PageSet::erase(PageNumber number) {
  const auto range = begin_by_end_.upper_bound(number);
  if (range == begin_by_end_.end() || range->second > number) return;
  const auto [end, begin] = *range;
  --page_count_;
  if (number + 1 < end) {
    range->second = number + 1;
  } else {
    begin_by_end_.erase(range);
  }
  if (begin < number) begin_by_end_.emplace(number, begin);
}

std::optional<PageNumber> PageSet::find_at_or_after(PageNumber number) const {
  const auto range = begin_by_end_.upper_bound(number);
  if (range == begin_by_end_.end()) return std::nullopt;
  return std::max(number, range->second);
}

std::optional<PageNumber> PageSet::find_before(PageNumber number) const {
  const auto range = begin_by_end_.lower_bound(number);
  if (range != begin_by_end_.end() && range->second < number) return number - 1;
  if (range == begin_by_end_.begin()) return std::nullopt;
  return std::prev(range)->first - 1;
}

std::vector<PageRange> PageSet::get_ranges() const {
  std::vector<PageRange> ranges;
  ranges.reserve(begin_by_end_.size());
  for (const auto& [end, begin] : begin_by_end_) ranges.push_back({begin, end});
  return ranges;
}

}  // namespace quorate::storage
