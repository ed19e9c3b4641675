#include "storage/checkpoint/copy_tracker.h"

#include <algorithm>
#include <bit>
#include <boost/iterator/function_output_iterator.hpp>

namespace quorate::storage {
namespace {

constexpr auto kCopyIdleTimeout = std::chrono::seconds(1);
constexpr int kStarvingRoundCount = 2;

// dynamic_bitset::count looks up each byte, which takes 40 ms at 2 TB. Nearly all blocks of a delta are 0.
size_t count_pages(const boost::dynamic_bitset<>& pages) {
  size_t page_count = 0;
  to_block_range(pages, boost::make_function_output_iterator([&](boost::dynamic_bitset<>::block_type block) {
                   if (block != 0) page_count += std::popcount(block);
                 }));
  return page_count;
}

}  // namespace

bool CopyTracker::Copy::is_finishing() const {
  return has_passed_end && Clock::now() < last_progress_time + kCopyIdleTimeout;
}

CopyTracker::CheckpointPointer CopyTracker::add_copy(uint64_t copy_id, std::optional<Index> delta_base_index,
                                                     PageNumber last_skipped_page) {
  const std::scoped_lock lock(mutex_);
  const FileLayout& layout = checkpoint_->layout;
  boost::dynamic_bitset<>& pages = copies_[copy_id].remaining_pages;
  copies_[copy_id].delta_base_index = delta_base_index;
  pages.resize(layout.page_count + 1, !delta_base_index);
  if (delta_base_index) return checkpoint_;
  pages.reset(0, size_t{std::min(last_skipped_page, layout.page_count)} + 1);
  if (kLockBytePage <= layout.page_count) pages.reset(kLockBytePage);
  layout.free_pages.visit_ranges([&](PageRange range) { pages.reset(range.begin, range.end - range.begin); });
  for (const PageNumber trunk : layout.list_trunks()) pages.set(trunk);
  return checkpoint_;
}

void CopyTracker::add_pages(uint64_t copy_id, const PageSet& pages) {
  const std::scoped_lock lock(mutex_);
  Copy& copy = copies_.at(copy_id);
  if (checkpoint_->metadata.position.index < copy.delta_base_index) copy.early_pages.insert(pages);
  pages.visit_ranges([&](PageRange range) {
    for (PageNumber number = range.begin; number < range.end; ++number) {
      if (checkpoint_->layout.is_in_use(number)) copy.remaining_pages.set(number);
    }
  });
}

void CopyTracker::remove_copy(uint64_t copy_id) {
  const std::scoped_lock lock(mutex_);
  copies_.erase(copy_id);
}

CopyTracker::Work CopyTracker::take_pages(uint64_t copy_id, size_t max_page_count) {
  const std::scoped_lock lock(mutex_);
  Copy& copy = copies_.at(copy_id);
  PageSet taken;
  while (taken.get_page_count() < max_page_count) {
    size_t number = copy.remaining_pages.find_next(copy.last_taken_page);
    if (number == boost::dynamic_bitset<>::npos) {
      copy.has_passed_end = true;
      number = copy.remaining_pages.find_first();
      if (number == boost::dynamic_bitset<>::npos) break;
    }
    copy.remaining_pages.reset(number);
    copy.last_taken_page = static_cast<PageNumber>(number);
    taken.insert(copy.last_taken_page);
  }
  copy.round_page_count += taken.get_page_count();
  const bool is_complete = taken.get_page_count() == 0 && !is_file_changing_;
  copy.last_progress_time = is_complete ? TimePoint() : Clock::now();
  return {taken.get_ranges(), is_complete ? checkpoint_ : nullptr};
}

size_t CopyTracker::get_remaining_page_count(uint64_t copy_id) const {
  const std::scoped_lock lock(mutex_);
  return count_pages(copies_.at(copy_id).remaining_pages);
}

int CopyTracker::get_round_count(uint64_t copy_id) const {
  const std::scoped_lock lock(mutex_);
  return copies_.at(copy_id).round_count;
}

bool CopyTracker::has_finishing_copy() const {
  const std::scoped_lock lock(mutex_);
  return std::ranges::any_of(copies_, [](const auto& entry) { return entry.second.is_finishing(); });
}

bool CopyTracker::has_starving_copy(Duration duration) const {
  const std::scoped_lock lock(mutex_);
  const std::chrono::duration<double> elapsed = Clock::now() - checkpoint_time_;
  return std::ranges::any_of(copies_, [&](const auto& entry) {
    const Copy& copy = entry.second;
    return duration > Duration() && copy.round_count >= kStarvingRoundCount && copy.is_finishing() &&
           elapsed * count_pages(copy.remaining_pages) <= duration * copy.round_page_count;
  });
}

void CopyTracker::begin_checkpoint() {
  const std::scoped_lock lock(mutex_);
  is_file_changing_ = true;
}

void CopyTracker::end_checkpoint(CheckpointPointer checkpoint, const CheckpointPlan& plan,
                                 std::span<const PageNumber> written,
                                 const std::optional<ChangeSummary>& summary) {
  const std::scoped_lock lock(mutex_);
  checkpoint_ = std::move(checkpoint);
  is_file_changing_ = false;
  checkpoint_time_ = Clock::now();
  for (auto& [copy_id, copy] : copies_) {
    copy.round_count += copy.has_passed_end ? 1 : 0;
    copy.round_page_count = 0;
    copy.remaining_pages.resize(plan.layout.page_count + 1);
    if (copy.delta_base_index) {
      for (size_t position = 0; position < written.size(); ++position) {
        const bool is_in_base = summary && summary->write_indexes[position] <= *copy.delta_base_index &&
                                !copy.early_pages.contains(written[position]);
        if (!is_in_base && plan.layout.is_in_use(written[position]))
          copy.remaining_pages.set(written[position]);
      }
      continue;
    }
    for (const PageNumber number : plan.direct_pages) copy.remaining_pages.set(number);
    for (const PageNumber number : plan.journaled_pages) copy.remaining_pages.set(number);
  }
}

size_t CopyTracker::get_used_bytes() const {
  const std::scoped_lock lock(mutex_);
  return copies_.size() * (checkpoint_->layout.page_count / 8);
}

}  // namespace quorate::storage
