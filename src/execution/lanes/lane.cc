#include "execution/lanes/lane.h"

namespace quorate::execution {
namespace {

// Past this, emptying the cache is cheaper than following the writes.
constexpr size_t kMaxQueuedWriteCount = 16'384;

}  // namespace

Lane::AttemptNumber Lane::begin_attempt(storage::PageTransaction& pages) {
  const std::lock_guard lock(writes_mutex_);
  if (snapshot_index_ < last_dropped_index_) cache_.discard_all_pages();
  snapshot_index_ = pages.get_snapshot().get_index();

  bool is_last_attempt_visible = false;
  for (; !writes_.empty() && writes_.front().index <= snapshot_index_; writes_.pop_front()) {
    if (is_attempt_successful_ && writes_.front().attempt_number == attempt_number_) {
      is_last_attempt_visible = true;
    } else {
      cache_.discard_page(writes_.front().page_number);
    }
  }
  if (!is_last_attempt_visible) cache_.discard_fetched_pages();

  cache_.begin_transaction(pages);
  is_attempt_successful_ = false;
  return ++attempt_number_;
}

void Lane::record_installation(Index index, AttemptNumber attempt_number,
                               const storage::PageChanges& changes) {
  const std::lock_guard lock(writes_mutex_);
  if (writes_.size() + changes.written.size() > kMaxQueuedWriteCount) {
    writes_.clear();
    last_dropped_index_ = index;
    return;
  }
  if (changes.written.empty() && attempt_number != 0) writes_.push_back({index, attempt_number});
  for (const storage::PageWrite& write : changes.written)
    writes_.push_back({index, attempt_number, write.number});
}

void Lane::discard_pages() {
  const std::lock_guard attempt_lock(attempt_mutex_);
  const std::lock_guard lock(writes_mutex_);
  cache_.discard_all_pages();
  writes_.clear();
  last_dropped_index_ = snapshot_index_ = Index{};
}

}  // namespace quorate::execution
