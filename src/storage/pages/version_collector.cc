#include "storage/pages/version_collector.h"

#include <absl/container/inlined_vector.h>

#include "base/cpu/cache_prefetch.h"

namespace quorate::storage {
namespace {

// Bounds on the backlog that one collect_garbage call works off, about 100 us each.
constexpr size_t kMaxUnpinnedVersionsPerCall = 512;
constexpr size_t kMaxReleasedPagesPerCall = 2048;

constexpr size_t kPrefetchCount = 32;

template <typename Item>
std::vector<Item> take_through(std::deque<Item>& queue, Index index) {
  const auto end = std::ranges::upper_bound(queue, index, {}, &Item::index);
  std::vector<Item> items(std::make_move_iterator(queue.begin()), std::make_move_iterator(end));
  queue.erase(queue.begin(), end);
  return items;
}

}  // namespace

VersionCollector::VersionCollector(PageCache& cache, SnapshotRegistry& snapshots, PageAllocator& allocator,
                                   size_t max_reader_bytes)
    : cache_(cache),
      snapshots_(snapshots),
      allocator_(allocator),
      max_reader_version_count_(max_reader_bytes / PageCache::kBytesPerVersion),
      delta_start_index_(snapshots.get_commit_index()) {}

void VersionCollector::add_changes(Index index, PageChanges changes) {
  absl::InlinedVector<InstalledVersion, 16> versions;
  for (PageWrite& write : changes.written) {
    versions.push_back({index, cache_.add_version(std::move(write), index)});
  }
  const std::scoped_lock lock(queue_mutex_);
  installed_versions_.insert(installed_versions_.end(), versions.begin(), versions.end());
  if (!changes.allocated.empty() || !changes.freed.empty()) {
    installed_allocations_.push_back({index, std::move(changes.allocated), std::move(changes.freed)});
  }
}

void VersionCollector::discard_after(Index index) {
  PageCache::Garbage garbage;
  const std::scoped_lock lock(queue_mutex_);
  while (!installed_versions_.empty() && installed_versions_.back().index > index) {
    cache_.remove_version(*installed_versions_.back().version, garbage);
    installed_versions_.pop_back();
  }
  while (!installed_allocations_.empty() && installed_allocations_.back().index > index) {
    allocator_.discard_changes(installed_allocations_.back().allocated, installed_allocations_.back().freed);
    installed_allocations_.pop_back();
  }
  cache_.retire(std::move(garbage));
}

bool VersionCollector::collect_garbage() {
  std::unique_lock lock(mutex_);
  process_commits();
  for (size_t count = 0; count < kMaxUnpinnedVersionsPerCall && !unpinned_versions_.empty(); ++count) {
    std::deque<SupersededVersion>& versions = unpinned_versions_.back();
    remove_or_retain(versions.back());
    versions.pop_back();
    if (versions.empty()) unpinned_versions_.pop_back();
  }
  release_freed_pages();
  const bool has_backlog = !unpinned_versions_.empty();
  PageCache::Garbage garbage = std::exchange(garbage_, {});
  lock.unlock();
  cache_.retire(std::move(garbage));
  return has_backlog;
}

CheckpointDelta VersionCollector::take_checkpoint_delta() {
  const std::scoped_lock lock(mutex_);
  process_commits();
  delta_start_index_ = snapshots_.get_commit_index();
  return std::exchange(delta_, {});
}

void VersionCollector::process_commits() {
  // Read before the snapshots, so that every snapshot below it is known.
  const Index commit_index = snapshots_.get_commit_index();
  update_open_snapshots();

  std::unique_lock lock(queue_mutex_);
  const std::vector<InstalledVersion> versions = take_through(installed_versions_, commit_index);
  std::vector<InstalledAllocation> allocations = take_through(installed_allocations_, commit_index);
  lock.unlock();

  // The versions have left the CPU caches while they waited for their commit. Overlap those misses.
  for (size_t position = 0; position < versions.size(); position += kPrefetchCount) {
    const auto group =
        std::span(versions).subspan(position, std::min(kPrefetchCount, versions.size() - position));
    for (const InstalledVersion& installed : group) prefetch_line(installed.version);
    for (const InstalledVersion& installed : group) cache_.prefetch_neighbors(*installed.version);
    for (const InstalledVersion& installed : group) commit_version(installed);
  }
  for (InstalledAllocation& allocation : allocations) commit_allocation(std::move(allocation));
}

void VersionCollector::update_open_snapshots() {
  const SnapshotRegistry::Changes changes = snapshots_.take_changes();
  for (const SnapshotKey& key : changes.opened) {
    open_snapshots_.insert(key);
    if (key.kind == SnapshotKind::kWriter) open_writers_.insert(key.index);
  }
  for (const SnapshotKey& key : changes.closed) {
    open_snapshots_.erase(open_snapshots_.find(key));
    if (key.kind == SnapshotKind::kWriter) open_writers_.erase(open_writers_.find(key.index));
    if (open_snapshots_.contains(key)) continue;
    if (auto retained = retained_versions_.extract(key)) {
      if (key.kind == SnapshotKind::kReader) reader_version_count_ -= retained.mapped().size();
      unpinned_versions_.push_back(std::move(retained.mapped()));
    }
  }
}

void VersionCollector::commit_version(const InstalledVersion& installed) {
  PageVersion* superseded = PageCache::mark_committed(*installed.version);
  if (superseded == nullptr || superseded->index <= delta_start_index_) {
    delta_.written.push_back(installed.version->number);
  }
  if (superseded != nullptr) remove_or_retain({superseded, installed.index});
}

void VersionCollector::commit_allocation(InstalledAllocation allocation) {
  for (const PageNumber number : allocation.allocated) delta_.freed.erase(number);
  for (const PageNumber number : allocation.freed) delta_.freed.insert(number);
  if (!allocation.freed.empty()) committed_frees_.push_back(std::move(allocation));
}

void VersionCollector::remove_or_retain(SupersededVersion superseded) {
  const auto oldest = open_snapshots_.lower_bound({superseded.version->index, SnapshotKind{}});
  if (oldest == open_snapshots_.end() || oldest->index >= superseded.end_index ||
      (oldest->kind == SnapshotKind::kReader && reader_version_count_ >= max_reader_version_count_ &&
       cache_.is_stored(*superseded.version))) {
    cache_.remove_version(*superseded.version, garbage_);
    return;
  }
  retained_versions_[*oldest].push_back(superseded);
  if (oldest->kind == SnapshotKind::kReader) ++reader_version_count_;
}

// A writer whose snapshot precedes a free still sees the page in use, and must not be given it.
void VersionCollector::release_freed_pages() {
  size_t remaining_count = kMaxReleasedPagesPerCall;
  while (remaining_count > 0 && !committed_frees_.empty()) {
    if (!open_writers_.empty() && *open_writers_.begin() < committed_frees_.front().index) return;
    std::vector<PageNumber>& freed = committed_frees_.front().freed;
    const size_t count = std::min(remaining_count, freed.size());
    allocator_.release_pages(std::span(freed).last(count));
    freed.resize(freed.size() - count);
    remaining_count -= count;
    if (freed.empty()) committed_frees_.pop_front();
  }
}

}  // namespace quorate::storage
