#include "sqlite/sqlite_page_cache.h"

#include <boost/intrusive/list.hpp>
#include <cstring>
#include <new>
#include <vector>

namespace quorate::sql {
namespace {

using ListHook = boost::intrusive::list_member_hook<>;

// Heads an allocation that goes on with the page's bytes and then SQLite's extra bytes.
struct alignas(64) CachedPage : sqlite3_pcache_page {
  unsigned key = 0;
  CachedPage* next_in_bucket = nullptr;
  ListHook owner_hook;
  ListHook unpinned_hook;
};

// Every page is either in `pages_` and in a bucket, or in `free_pages_`.
class ConnectionPageCache {
 public:
  ConnectionPageCache(int page_bytes, int extra_bytes, bool is_purgeable)
      : page_bytes_(page_bytes), extra_bytes_(extra_bytes), is_purgeable_(is_purgeable) {}
  ConnectionPageCache(const ConnectionPageCache&) = delete;

  ~ConnectionPageCache() {
    discard_from(0);
    free_pages_.clear_and_dispose(delete_page);
  }

  void set_capacity(size_t page_count) { capacity_ = page_count; }
  size_t get_page_count() const { return pages_.size(); }

  // `create_mode` is 0 for never, 1 if the capacity allows it, and 2 for always.
  CachedPage* fetch_page(unsigned key, int create_mode) {
    if (CachedPage* page = find_link(key)) {
      remove_from_unpinned(*page);
      return page;
    }
    if (create_mode == 0) return nullptr;
    if (is_purgeable_ && pages_.size() >= capacity_) {
      if (!unpinned_pages_.empty()) {
        discard_page(unpinned_pages_.front());
      } else if (create_mode == 1) {
        return nullptr;
      }
    }
    if (free_pages_.empty()) free_pages_.push_back(allocate_page());
    CachedPage& page = free_pages_.back();
    if (pages_.size() >= buckets_.size()) double_buckets();
    free_pages_.pop_back();
    pages_.push_back(page);
    add_to_bucket(page, key);
    // SQLite recognizes a new page by a null pointer at the start of the extra bytes.
    std::memset(page.pExtra, 0, sizeof(void*));
    return &page;
  }

  void unpin_page(CachedPage& page) { unpinned_pages_.push_back(page); }

  void discard_page(CachedPage& page) {
    find_link(page.key) = page.next_in_bucket;
    remove_from_unpinned(page);
    pages_.erase(pages_.iterator_to(page));
    free_pages_.size() < capacity_ ? free_pages_.push_back(page) : delete_page(&page);
  }

  void change_key(CachedPage& page, unsigned key) {
    find_link(page.key) = page.next_in_bucket;
    if (CachedPage* other = find_link(key)) discard_page(*other);
    add_to_bucket(page, key);
  }

  // Newest first, so that the next transaction gets the buffers in the same order.
  void discard_from(unsigned first_key) {
    for (auto end = pages_.end(); end != pages_.begin();) {
      CachedPage& page = *std::prev(end);
      page.key >= first_key ? discard_page(page) : void(--end);
    }
  }

 private:
  template <ListHook CachedPage::* hook>
  using PageList =
      boost::intrusive::list<CachedPage, boost::intrusive::member_hook<CachedPage, ListHook, hook>>;

  // Returns the link to the page, or the null link at the end of its bucket.
  CachedPage*& find_link(unsigned key) {
    CachedPage** link = &buckets_[key & (buckets_.size() - 1)];
    while (*link != nullptr && (*link)->key != key) link = &(*link)->next_in_bucket;
    return *link;
  }

  void add_to_bucket(CachedPage& page, unsigned key) {
    page.key = key;
    page.next_in_bucket = nullptr;
    find_link(key) = &page;
  }

  void double_buckets() {
    buckets_ = std::vector<CachedPage*>(2 * buckets_.size());
    for (CachedPage& page : pages_) add_to_bucket(page, page.key);
  }

  CachedPage& allocate_page() const {
    auto* page = new (operator new(sizeof(CachedPage) + page_bytes_ + extra_bytes_, kAlignment)) CachedPage();
    page->pBuf = page + 1;
    page->pExtra = static_cast<char*>(page->pBuf) + page_bytes_;
    return *page;
  }

  static void delete_page(CachedPage* page) { operator delete(page, kAlignment); }

  void remove_from_unpinned(CachedPage& page) {
    if (page.unpinned_hook.is_linked()) unpinned_pages_.erase(unpinned_pages_.iterator_to(page));
  }

  static constexpr std::align_val_t kAlignment{alignof(CachedPage)};

  const size_t page_bytes_;
  const size_t extra_bytes_;
  const bool is_purgeable_;
  size_t capacity_ = 0;
  std::vector<CachedPage*> buckets_ = std::vector<CachedPage*>(64);  // A power of two.
  PageList<&CachedPage::owner_hook> pages_;
  PageList<&CachedPage::unpinned_hook> unpinned_pages_;  // Least recently used first.
  // The last is reused first, because it is likeliest to be in a CPU cache.
  PageList<&CachedPage::owner_hook> free_pages_;
};

ConnectionPageCache& get_cache(sqlite3_pcache* cache) {
  return *reinterpret_cast<ConnectionPageCache*>(cache);
}

constexpr sqlite3_pcache_methods2 kMethods = {
    .iVersion = 1,
    .xInit = [](void*) { return SQLITE_OK; },
    .xCreate =
        [](int page_bytes, int extra_bytes, int is_purgeable) {
          return reinterpret_cast<sqlite3_pcache*>(
              new (std::nothrow) ConnectionPageCache(page_bytes, extra_bytes, is_purgeable != 0));
        },
    .xCachesize = [](sqlite3_pcache* cache, int page_count) { get_cache(cache).set_capacity(page_count); },
    .xPagecount = [](sqlite3_pcache* cache) { return static_cast<int>(get_cache(cache).get_page_count()); },
    .xFetch = [](sqlite3_pcache* cache, unsigned key, int create_mode) -> sqlite3_pcache_page* {
      try {
        return get_cache(cache).fetch_page(key, create_mode);
      } catch (const std::bad_alloc&) {
        return nullptr;
      }
    },
    .xUnpin =
        [](sqlite3_pcache* cache, sqlite3_pcache_page* base, int should_discard) {
          auto& page = *static_cast<CachedPage*>(base);
          should_discard != 0 ? get_cache(cache).discard_page(page) : get_cache(cache).unpin_page(page);
        },
    // SQLite has no way to hear of a failure here, so a failed allocation terminates the process.
    .xRekey =
        [](sqlite3_pcache* cache, sqlite3_pcache_page* page, unsigned /*old_key*/, unsigned key) noexcept {
          get_cache(cache).change_key(*static_cast<CachedPage*>(page), key);
        },
    .xTruncate = [](sqlite3_pcache* cache, unsigned first_key) { get_cache(cache).discard_from(first_key); },
    .xDestroy = [](sqlite3_pcache* cache) { delete &get_cache(cache); },
    .xShrink = [](sqlite3_pcache*) {},
};

}  // namespace

const sqlite3_pcache_methods2& get_page_cache_methods() {
  return kMethods;
}

}  // namespace quorate::sql
