#include "storage/pages/page_transaction.h"

#include <algorithm>

#include "base/check.h"
#include "base/error.h"
#include "base/sqlstate.h"

namespace quorate::storage {
namespace {

constexpr size_t kTypicalReadCount = 32;
constexpr size_t kTypicalWriteCount = 14;
constexpr size_t kMinDeduplicatedReadCount = 1024;
constexpr size_t kEvictionIntervalPageCount = 256;

// All overlays together get as much as one may.
MemoryPool& get_overlay_pool() {
  static MemoryPool pool("overlay");
  return pool;
}

}  // namespace

PageTransaction::PageTransaction(PageStore& store, Snapshot snapshot, Purpose purpose,
                                 size_t max_overlay_bytes)
    : store_(store),
      snapshot_(std::move(snapshot)),
      purpose_(purpose),
      max_overlay_page_count_(std::min<size_t>(max_overlay_bytes / kPageBytes, kMaxOverlayPageCount / 2)),
      overlay_lease_(get_overlay_pool(), max_overlay_bytes) {
  if (purpose_ == Purpose::kInstall) {
    QUORATE_CHECK(snapshot_.get_kind() == SnapshotKind::kWriter);
    read_set_.reserve(kTypicalReadCount);
    overlay_.reserve(kTypicalWriteCount);
  }
  read_set_.push_back(kHeaderPage);
  first_trunk_ = reserve_page();
}

PageTransaction::~PageTransaction() {
  if (purpose_ == Purpose::kLocal) return;
  for (const auto& [number, next_trunk] : next_trunks_) store_.get_allocator().release_pages({&number, 1});
}

void PageTransaction::read_page(PageNumber number, PageSpan output) {
  if (const auto written = overlay_.find(number); written != overlay_.end()) {
    copy_page(*written->second, output);
  } else if (const auto reserved = next_trunks_.find(number); reserved != next_trunks_.end()) {
    const PageNumber next_trunk = reserved->second != 0 ? reserved->second : reserve_page();
    next_trunks_[number] = next_trunk;
    format_trunk_page(output, next_trunk, {});
  } else if (number == kHeaderPage) {
    store_.read_page(snapshot_, number, output);
    set_header_fields(output, {.page_count = kClaimedPageCount,
                               .first_trunk = first_trunk_,
                               .free_page_count = kMaxOverlayPageCount});
  } else {
    record_read(number);
    store_.read_page(snapshot_, number, output);
  }
}

void PageTransaction::write_page(PageNumber number, ConstPageSpan contents) {
  auto written = overlay_.find(number);
  if (written == overlay_.end()) {
    if (overlay_.size() >= max_overlay_page_count_) {
      throw SqlException(sqlstate::kProgramLimitExceeded,
                         fmt::format("transaction changes more than the limit of {} bytes of pages",
                                     max_overlay_page_count_ * kPageBytes));
    }
    if (!overlay_lease_.try_grow((overlay_.size() + 1) * kPageBytes)) throw make_pool_exhausted_error();
    // Large overlays take their buffers from clean pages, so that they add nothing to the cache's share.
    if ((overlay_.size() + 1) % kEvictionIntervalPageCount == 0) {
      store_.make_room(get_overlay_pool().get_used_bytes() / kPageBytes);
    }
    written = overlay_.emplace(number, allocate_page_buffer()).first;
  }
  copy_page(contents, *written->second);
}

PageChanges PageTransaction::take_changes() {
  QUORATE_CHECK(purpose_ == Purpose::kInstall);
  PageChanges changes;
  if (overlay_.empty()) return changes;

  PageNumber first_trunk = first_trunk_;
  if (const auto header = overlay_.find(kHeaderPage); header != overlay_.end()) {
    first_trunk = get_first_trunk(*header->second);
    store_.visit_page(snapshot_, kHeaderPage, [&](ConstPageSpan original) {
      changes.changes_schema = !are_header_pages_equivalent(original, *header->second);
    });
    if (!changes.changes_schema) overlay_.erase(header);
  }
  drain_freelist(first_trunk, changes);
  for (const auto& [number, next_trunk] : next_trunks_) {
    QUORATE_CHECK(overlay_.contains(number));
    changes.allocated.push_back(number);
  }
  next_trunks_.clear();

  changes.written.reserve(overlay_.size());
  for (auto& [number, contents] : overlay_) changes.written.push_back({number, std::move(contents)});
  overlay_.clear();
  store_.make_room(changes.written.size());
  return changes;
}

PageNumber PageTransaction::reserve_page() {
  const PageNumber number = purpose_ == Purpose::kInstall
                                ? store_.get_allocator().allocate_page()
                                : kMaxPageCount + 1 + static_cast<PageNumber>(next_trunks_.size());
  next_trunks_.emplace(number, 0);
  return number;
}

void PageTransaction::record_read(PageNumber number) {
  if (purpose_ == Purpose::kLocal) return;
  // SQLite's cache is small, so a long command reads the same pages many times.
  if (read_set_.size() == read_set_.capacity() && read_set_.size() >= kMinDeduplicatedReadCount) {
    std::ranges::sort(read_set_);
    read_set_.erase(std::ranges::unique(read_set_).begin(), read_set_.end());
    read_set_.reserve(2 * read_set_.size());
  }
  read_set_.push_back(number);
}

void PageTransaction::drain_freelist(PageNumber first_trunk, PageChanges& changes) {
  const auto drain_page = [&](PageNumber number) {
    overlay_.erase(number);
    if (next_trunks_.erase(number) > 0) {
      store_.get_allocator().release_pages({&number, 1});
    } else {
      changes.freed.push_back(number);
    }
  };
  std::vector<PageNumber> leaves;
  for (PageNumber trunk = first_trunk; trunk != 0;) {
    const auto written = overlay_.find(trunk);
    const PageNumber next_trunk =
        written != overlay_.end() ? parse_trunk_page(*written->second, leaves) : next_trunks_.at(trunk);
    drain_page(std::exchange(trunk, next_trunk));
    for (const PageNumber leaf : leaves) drain_page(leaf);
    leaves.clear();
  }
}

}  // namespace quorate::storage
