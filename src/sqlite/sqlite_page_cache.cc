#include "sqlite/sqlite_page_cache.h"

#include <cstring>
#include <new>
#include <ranges>

#include "base/check.h"
#include "sqlite/memory_budget.h"

namespace quorate::sql {
namespace {

using storage::kCacheLineBytes;

// Most leaves serve one transaction. Recycling their frames soon keeps those frames in the CPU's caches.
constexpr size_t kMaxProbationaryCount = 32;
constexpr size_t kMaxReusedCount = 96;
// A temporary table keeps this many pages however scarce working memory is. The rest go to its file.
constexpr size_t kMinTemporaryCount = 16;

constinit thread_local SqlitePageCache* last_created_cache = nullptr;

SqlitePageCache& get_cache(sqlite3_pcache* cache) {
  return *reinterpret_cast<SqlitePageCache*>(cache);
}

// It is in this file so that every program which uses the VFS links it. It runs before all other
// constructors, because sqlite3_config fails once any code has used the library.
[[gnu::constructor(101)]] void install_page_cache() {
  QUORATE_CHECK(sqlite3_config(SQLITE_CONFIG_PCACHE2, &SqlitePageCache::get_methods()) == SQLITE_OK);
}

}  // namespace

const sqlite3_pcache_methods2& SqlitePageCache::get_methods() {
  static constexpr sqlite3_pcache_methods2 kMethods = {
      .iVersion = 1,
      .xInit = [](void*) { return SQLITE_OK; },
      .xCreate = [](int page_bytes, int extra_bytes, int is_purgeable) -> sqlite3_pcache* {
        try {
          last_created_cache = new SqlitePageCache(page_bytes, extra_bytes, is_purgeable != 0);
          return reinterpret_cast<sqlite3_pcache*>(last_created_cache);
        } catch (const std::bad_alloc&) {
          return nullptr;
        }
      },
      .xCachesize = [](sqlite3_pcache* cache, int page_count) { get_cache(cache).capacity_ = page_count; },
      .xPagecount = [](sqlite3_pcache* cache) { return static_cast<int>(get_cache(cache).frames_.size()); },
      .xFetch = [](sqlite3_pcache* cache, unsigned key, int create_mode) -> sqlite3_pcache_page* {
        try {
          return get_cache(cache).fetch_page(key, create_mode);
        } catch (const std::bad_alloc&) {
          return nullptr;
        }
      },
      .xUnpin =
          [](sqlite3_pcache* cache, sqlite3_pcache_page* page, int should_discard) {
            auto& frame = *static_cast<Frame*>(page);
            should_discard != 0 ? get_cache(cache).discard_page(frame) : get_cache(cache).unpin_page(frame);
          },
      .xRekey = [](sqlite3_pcache* cache, sqlite3_pcache_page* page, unsigned /*old_key*/,
                   unsigned key) { get_cache(cache).change_key(*static_cast<Frame*>(page), key); },
      .xTruncate = [](sqlite3_pcache* cache,
                      unsigned first_key) { get_cache(cache).discard_used_pages_from(first_key); },
      .xDestroy = [](sqlite3_pcache* cache) { delete &get_cache(cache); },
      .xShrink = [](sqlite3_pcache*) {},
  };
  return kMethods;
}

SqlitePageCache& SqlitePageCache::get_last_created() {
  return *last_created_cache;
}

SqlitePageCache::SqlitePageCache(int page_bytes, int extra_bytes, bool is_purgeable)
    : page_bytes_(page_bytes),
      extra_bytes_((extra_bytes + kCacheLineBytes - 1) / kCacheLineBytes * kCacheLineBytes),
      is_purgeable_(is_purgeable) {}

SqlitePageCache::~SqlitePageCache() {
  probationary_.clear();
  reused_.clear();
  frames_.splice(frames_.end(), free_frames_);
  frames_.clear_and_dispose([this](Frame* frame) { delete_frame(frame); });
}

void SqlitePageCache::attach(storage::PageTransaction& pages) {
  pages_ = &pages;
  ++transaction_number_;
}

void SqlitePageCache::set_stamp(storage::PageNumber number, const void* contents, storage::PageStamp stamp) {
  if (Frame* frame = find_link(number)) frame->stamp = frame->pBuf == contents ? stamp : storage::PageStamp{};
}

void SqlitePageCache::invalidate_used_pages() {
  for (Frame& frame : std::views::reverse(frames_)) {
    if (frame.transaction_number != transaction_number_) return;
    frame.stamp = {};
  }
}

SqlitePageCache::Frame* SqlitePageCache::fetch_page(unsigned key, int create_mode) {
  if (Frame* frame = find_link(key)) {
    if (pin_if_valid(*frame)) return frame;
    discard_page(*frame);
  }
  if (create_mode == 0) return nullptr;
  if (is_purgeable_ && !evict_page() && create_mode == 1) return nullptr;

  if (free_frames_.empty()) free_frames_.push_back(allocate_frame());
  if (frames_.size() >= buckets_.size()) {
    buckets_ = std::vector<Frame*>(2 * buckets_.size());
    for (Frame& frame : frames_) add_to_bucket(frame, frame.key);
  }
  Frame& frame = free_frames_.back();
  free_frames_.pop_back();
  frames_.push_back(frame);
  add_to_bucket(frame, key);
  frame.is_reused = false;
  frame.transaction_number = transaction_number_;
  frame.stamp = {};
  // SQLite recognizes a new page by a null pointer at the start of the extra bytes.
  std::memset(frame.pExtra, 0, sizeof(void*));
  return &frame;
}

bool SqlitePageCache::pin_if_valid(Frame& frame) {
  if (frame.unpinned_hook.is_linked()) get_unpinned_list(frame).erase(UnpinnedList::s_iterator_to(frame));
  if (frame.transaction_number == transaction_number_) return true;
  if (!pages_->reuse_page(frame.key, frame.stamp)) return false;
  frame.is_reused = true;
  frame.transaction_number = transaction_number_;
  frames_.splice(frames_.end(), frames_, frames_.iterator_to(frame));
  return true;
}

// Returns whether there is room for another page afterwards.
bool SqlitePageCache::evict_page() {
  const auto has_surplus = [&](const UnpinnedList& list, size_t max_count) {
    return list.size() > max_count && list.front().transaction_number != transaction_number_;
  };
  if (has_surplus(reused_, kMaxReusedCount)) {
    discard_page(reused_.front());
  } else if (has_surplus(probationary_, kMaxProbationaryCount)) {
    discard_page(probationary_.front());
  } else if (is_full()) {
    UnpinnedList& list = probationary_.empty() ? reused_ : probationary_;
    if (list.empty()) return false;
    discard_page(list.front());
  }
  return true;
}

bool SqlitePageCache::is_full() const {
  return frames_.size() >= capacity_ || (is_temporary() && frames_.size() >= kMinTemporaryCount &&
                                         free_frames_.empty() && !MemoryBudget::has_spare_memory());
}

void SqlitePageCache::unpin_page(Frame& frame) {
  get_unpinned_list(frame).push_back(frame);
}

void SqlitePageCache::discard_page(Frame& frame) {
  find_link(frame.key) = frame.next_in_bucket;
  if (frame.unpinned_hook.is_linked()) get_unpinned_list(frame).erase(UnpinnedList::s_iterator_to(frame));
  frames_.erase(frames_.iterator_to(frame));
  free_frames_.size() < capacity_ ? free_frames_.push_back(frame) : delete_frame(&frame);
}

void SqlitePageCache::change_key(Frame& frame, unsigned key) {
  find_link(frame.key) = frame.next_in_bucket;
  if (Frame* other = find_link(key)) discard_page(*other);
  add_to_bucket(frame, key);
  frame.stamp = {};
}

// SQLite can have changed only the pages that it has fetched, and the others are validated before their use.
void SqlitePageCache::discard_used_pages_from(unsigned first_key) {
  for (auto end = frames_.end(); end != frames_.begin();) {
    Frame& frame = *std::prev(end);
    if (frame.transaction_number != transaction_number_) return;
    frame.key >= first_key ? discard_page(frame) : void(--end);
  }
}

SqlitePageCache::Frame*& SqlitePageCache::find_link(unsigned key) {
  Frame** link = &buckets_[key & (buckets_.size() - 1)];
  while (*link != nullptr && (*link)->key != key) link = &(*link)->next_in_bucket;
  return *link;
}

void SqlitePageCache::add_to_bucket(Frame& frame, unsigned key) {
  frame.key = key;
  frame.next_in_bucket = nullptr;
  find_link(key) = &frame;
}

// SQLite may read a few bytes past a malformed page, so a cache line follows it.
size_t SqlitePageCache::get_frame_bytes() const {
  return sizeof(Frame) + extra_bytes_ + page_bytes_ + kCacheLineBytes;
}

SqlitePageCache::Frame& SqlitePageCache::allocate_frame() const {
  if (is_temporary()) MemoryBudget::charge_bytes(get_frame_bytes());
  auto* frame = new (operator new(get_frame_bytes(), std::align_val_t{alignof(Frame)})) Frame();
  frame->is_charged = is_temporary();
  frame->pExtra = frame + 1;
  frame->pBuf = static_cast<char*>(frame->pExtra) + extra_bytes_;
  return *frame;
}

void SqlitePageCache::delete_frame(Frame* frame) const {
  if (frame->is_charged) MemoryBudget::credit_bytes(get_frame_bytes());
  operator delete(frame, std::align_val_t{alignof(Frame)});
}

}  // namespace quorate::sql
