#include "execution/conflict_table.h"

#include <absl/container/flat_hash_set.h>

namespace quorate::execution {

ConflictTable::Watch::Watch(ConflictTable& table) : table_(table) {
  const std::lock_guard lock(table_.watch_mutex_);
  start_ = table_.watched_positions_.insert(table_.end_position_);
  table_.oldest_watched_position_ = *table_.watched_positions_.begin();
}

ConflictTable::Watch::~Watch() {
  const std::lock_guard lock(table_.watch_mutex_);
  std::multiset<uint64_t>& positions = table_.watched_positions_;
  positions.erase(start_);
  table_.oldest_watched_position_ = positions.empty() ? kNoPosition : *positions.begin();
}

bool ConflictTable::may_be_written_after(Resource resource, Index index) const {
  for (const std::weak_ptr<TrackedWrites>& tracker : trackers_) {
    const std::shared_ptr<TrackedWrites> tracked_writes = tracker.lock();
    if (!tracked_writes) continue;
    const auto found = tracked_writes->find(resource);
    if (found != tracked_writes->end() && found->second <= index) return false;
  }
  bool is_in_history = false;
  const auto stop_at_write = [&](size_t) {
    is_in_history = true;
    return false;
  };
  if (visit_writes(resource, index, stop_at_write)) return false;
  if (is_in_history || !is_page(resource) || index < last_forgotten_index_) return true;
  return std::ranges::any_of(evictions_, [&](const Evictions& evictions) {
    return evictions.last_index > index && resource < evictions.pages.size() && evictions.pages[resource];
  });
}

void ConflictTable::track_writes(std::shared_ptr<TrackedWrites>& tracked_writes,
                                 std::span<const Resource> resources, Index snapshot_index) {
  if (!tracked_writes) {
    tracked_writes = std::make_shared<TrackedWrites>();
    trackers_.push_back(tracked_writes);
  }
  for (const Resource resource : resources) {
    const Index last_write =
        has_write_after({&resource, 1}, snapshot_index) ? get_last_write(resource) : snapshot_index;
    tracked_writes->try_emplace(resource, last_write);
  }
}

void ConflictTable::update_trackers(std::span<const Resource> resources, Index index) {
  std::erase_if(trackers_, [&](const std::weak_ptr<TrackedWrites>& tracker) {
    const std::shared_ptr<TrackedWrites> tracked_writes = tracker.lock();
    if (!tracked_writes) return true;
    for (const Resource resource : resources) {
      if (const auto found = tracked_writes->find(resource); found != tracked_writes->end())
        found->second = index;
    }
    return false;
  });
}

bool ConflictTable::visit_writes(Resource resource, Index index,
                                 absl::FunctionRef<bool(size_t)> visitor) const {
  const size_t slot = get_slot(resource);
  const auto front_position = static_cast<uint32_t>(end_position_ - history_.size());
  uint32_t position = last_positions_[slot];
  for (Index write_index = slots_[slot]; write_index > index;) {
    if (history_.empty() || write_index < history_.front().index) return false;
    const uint32_t offset = position - front_position;
    const Write& write = history_[offset];
    if (write.resource == resource && !visitor(offset)) return false;
    write_index = write.previous_index;
    position = write.previous_position;
  }
  return true;
}

std::vector<Resource> ConflictTable::find_split_pages(std::span<const Resource> resources,
                                                      Index index) const {
  std::vector<Resource> pages;
  absl::flat_hash_set<Index> visited_indexes;
  const auto add_allocations = [&](size_t offset) {
    const Index write_index = history_[offset].index;
    if (!visited_indexes.insert(write_index).second) return true;
    for (; offset < history_.size() && history_[offset].index == write_index; ++offset) {
      if (history_[offset].is_allocation) pages.push_back(history_[offset].resource);
    }
    return true;
  };
  for (const Resource resource : resources) {
    if (is_page(resource)) visit_writes(resource, index, add_allocations);
  }
  for (size_t visited_count = 0; visited_count < pages.size();) {
    visit_writes(pages[visited_count++], index, add_allocations);
  }
  return pages;
}

void ConflictTable::record_history(std::span<const Resource> resources,
                                   std::span<const storage::PageNumber> new_pages, Index index) {
  uint64_t end_position = end_position_.load(std::memory_order_relaxed);
  for (const Resource resource : resources) {
    const size_t slot = get_slot(resource);
    history_.push_back({resource, index, slots_[slot].exchange(index, std::memory_order_relaxed),
                        std::exchange(last_positions_[slot], static_cast<uint32_t>(end_position++))});
  }
  for (const storage::PageNumber number : new_pages) {
    history_.push_back({.resource = number, .index = index, .is_allocation = true});
  }
  end_position += new_pages.size();
  end_position_.store(end_position, std::memory_order_relaxed);
  trim_history();
}

void ConflictTable::trim_history() {
  const uint64_t oldest_position = oldest_watched_position_.load(std::memory_order_relaxed);
  while (!history_.empty()) {
    const uint64_t front_position = end_position_ - history_.size();
    const bool is_watched = front_position >= oldest_position;
    if (is_watched && history_.size() <= max_history_count_) return;
    const Index front_index = history_.front().index;
    Evictions* evictions = is_watched ? &open_evictions(front_position) : nullptr;
    if (evictions == nullptr) forget_writes_through(front_index);
    for (; !history_.empty() && history_.front().index == front_index; history_.pop_front()) {
      const Resource resource = history_.front().resource;
      if (evictions == nullptr || !is_page(resource)) continue;
      if (resource >= evictions->pages.size()) evictions->pages.resize(resource + 1);
      evictions->pages[resource] = true;
      evictions->last_index = front_index;
    }
  }
}

ConflictTable::Evictions& ConflictTable::open_evictions(uint64_t position) {
  const std::lock_guard lock(watch_mutex_);
  while (evictions_.size() > 1 && evictions_[1].start_position <= oldest_watched_position_) {
    last_forgotten_index_ = std::max(last_forgotten_index_, evictions_.front().last_index);
    evictions_.erase(evictions_.begin());
  }
  const auto later_watch = watched_positions_.upper_bound(position);
  const uint64_t start_position = later_watch == watched_positions_.begin() ? 0 : *std::prev(later_watch);
  if (evictions_.empty() || evictions_.back().start_position < start_position)
    evictions_.push_back({start_position});
  return evictions_.back();
}

void ConflictTable::forget_writes_through(Index index) {
  last_forgotten_index_ = index;
  evictions_.clear();
}

void ConflictTable::discard_after(Index index) {
  for (std::atomic<Index>& slot : slots_)
    slot.store(std::min(slot.load(std::memory_order_relaxed), index), std::memory_order_relaxed);
  history_.clear();
  forget_writes_through(index);
}

}  // namespace quorate::execution
