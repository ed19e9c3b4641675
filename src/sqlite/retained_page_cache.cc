#include "sqlite/retained_page_cache.h"

#include <cstring>

namespace quorate::sql {
namespace {

using storage::kCacheLineBytes;

constexpr size_t kChunkFrameCount = 58;  // Fills an allocation of 256 KiB.
// A page that this many transactions have not fetched has probably left the CPU's caches.
constexpr uint64_t kMinPrefetchedAge = 24;

}  // namespace

struct alignas(kCacheLineBytes) RetainedPageCache::Frame : sqlite3_pcache_page {
  Frame() : sqlite3_pcache_page{&contents, &extra} {}

  storage::PageNumber number = 0;  // 0 while the frame is free.
  bool is_pinned = false;
  bool is_referenced = false;       // Fetched since the clock hand passed it.
  uint64_t transaction_number = 0;  // Equals the cache's while the frame is in `fetched_frames_`.
  std::array<char, kMaxPageExtraBytes> extra{};
  alignas(kCacheLineBytes) storage::PageBytes contents{};
  // SQLite may read a few bytes past a malformed page.
  std::array<char, kCacheLineBytes> padding{};
};

struct RetainedPageCache::Chunk {
  std::array<Frame, kChunkFrameCount> frames;
};

RetainedPageCache::RetainedPageCache(size_t capacity_bytes)
    : max_frame_count_(capacity_bytes / sizeof(Frame)) {}

RetainedPageCache::~RetainedPageCache() = default;

void RetainedPageCache::begin_transaction(storage::PageTransaction& pages) {
  pages_ = &pages;
  pages.bypass_cpu_caches();
  ++transaction_number_;
  fetched_frames_.clear();
}

void RetainedPageCache::discard_page(storage::PageNumber number) {
  if (const auto found = slots_.find(number); found != slots_.end()) free_frame(*found->second.frame);
}

void RetainedPageCache::discard_all_pages() {
  for (auto next = slots_.begin(); next != slots_.end();) free_frame(*(next++)->second.frame);
}

sqlite3_pcache_page* RetainedPageCache::fetch_page(unsigned key, int create_mode) {
  if (const auto found = slots_.find(key); found != slots_.end()) {
    Frame& frame = *found->second.frame;
    const uint64_t age =
        transaction_number_ - std::exchange(found->second.transaction_number, transaction_number_);
    // A binary search would otherwise wait for one cache line after another.
    for (size_t offset = 0; age >= kMinPrefetchedAge && offset < sizeof frame; offset += kCacheLineBytes) {
      __builtin_prefetch(reinterpret_cast<const char*>(&frame) + offset, /*rw=*/0, /*locality=*/2);
    }
    if (age == 0 || pages_->try_reuse_page(key)) return pin_frame(frame);
    free_frame(frame);
  }
  if (create_mode == 0 || (create_mode == 1 && pinned_count_ >= max_pinned_count_)) return nullptr;

  Frame& frame = take_free_frame();
  slots_.emplace(key, Slot{&frame, transaction_number_});
  frame.number = key;
  mark_page_new(frame);
  return pin_frame(frame);
}

void RetainedPageCache::unpin_page(sqlite3_pcache_page& page, bool should_discard) {
  auto& frame = static_cast<Frame&>(page);
  if (should_discard) return free_frame(frame);
  pinned_count_ -= std::exchange(frame.is_pinned, false);
}

void RetainedPageCache::change_key(sqlite3_pcache_page& page, unsigned key) {
  auto& frame = static_cast<Frame&>(page);
  slots_.erase(frame.number);
  discard_page(key);
  frame.number = key;
  slots_.emplace(key, Slot{&frame, transaction_number_});
}

void RetainedPageCache::discard_from(unsigned first_key) {
  for (Frame* frame : fetched_frames_) {
    if (frame->number != 0 && frame->number >= first_key) free_frame(*frame);
  }
}

RetainedPageCache::Frame* RetainedPageCache::pin_frame(Frame& frame) {
  if (frame.transaction_number != transaction_number_) fetched_frames_.push_back(&frame);
  frame.transaction_number = transaction_number_;
  frame.is_referenced = true;
  pinned_count_ += !std::exchange(frame.is_pinned, true);
  return &frame;
}

void RetainedPageCache::free_frame(Frame& frame) {
  slots_.erase(std::exchange(frame.number, 0));
  pinned_count_ -= std::exchange(frame.is_pinned, false);
  free_frames_.push_back(&frame);
}

RetainedPageCache::Frame& RetainedPageCache::take_free_frame() {
  const size_t frame_count = chunks_.size() * kChunkFrameCount;
  if (free_frames_.empty() && (frame_count < max_frame_count_ || pinned_count_ == frame_count)) {
    // Neither list then allocates inside a callback that cannot fail.
    for (auto* frames : {&free_frames_, &fetched_frames_}) {
      frames->reserve(std::max(frame_count, max_frame_count_) + kChunkFrameCount);
    }
    for (Frame& frame : chunks_.emplace_back(std::make_unique<Chunk>())->frames)
      free_frames_.push_back(&frame);
  }
  while (free_frames_.empty()) {
    clock_hand_ = (clock_hand_ + 1) % frame_count;
    Frame& frame = chunks_[clock_hand_ / kChunkFrameCount]->frames[clock_hand_ % kChunkFrameCount];
    if (!frame.is_pinned && !std::exchange(frame.is_referenced, false)) free_frame(frame);
  }
  Frame& frame = *free_frames_.back();
  free_frames_.pop_back();
  return frame;
}

}  // namespace quorate::sql
