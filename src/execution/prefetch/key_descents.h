#pragma once

#include <deque>

#include "execution/prefetch/seek_plans.h"
#include "storage/loading/page_loader.h"

namespace quorate::execution {

// Remembers the searches of the last second by the first field of their keys. Commands come in runs for one
// customer or order, and after the first few of a run, a descent would find only cached pages. Not
// thread-safe.
class RecentKeys {
 public:
  struct Entry {
    uint64_t hash = 0;
    TimePoint searched_at;
    uint8_t search_count = 0;  // Saturates.
    uint8_t cached_count = 0;  // Of the last searches, those in a row that found every page in the cache.
    uint8_t skip_count = 0;    // This many further ones are left out.
  };

  // Returns null if the search can be left out.
  Entry* begin_search(uint64_t hash, TimePoint now);
  // Ignores an `entry` that has been reused for another hash.
  static void end_search(Entry& entry, uint64_t hash, bool was_cached);

 private:
  std::vector<Entry> entries_{size_t{1} << 14};  // Direct-mapped.
};

// The descents of one load: from the roots of their trees to the pages that their searches will read. Not
// thread-safe.
class KeyDescents {
 public:
  explicit KeyDescents(RecentKeys& recent_keys) : recent_keys_(recent_keys) {}

  void add_roots(const SeekPlan& plan, std::span<const sql::Value> parameters, TimePoint now,
                 std::vector<storage::SearchStep>& steps);
  // See storage::PageSearch.
  void add_children(uint32_t tag, storage::ConstPageSpan page, bool was_cached,
                    std::vector<storage::SearchStep>& steps);

 private:
  struct Descent {
    std::shared_ptr<const sql::direct::SeekTemplate> seek;
    std::vector<sql::Value> key;
    RecentKeys::Entry* recent = nullptr;  // Null once the descent has reached a leaf.
    uint64_t hash = 0;
    bool is_widened = false;
    bool was_cached = true;
    size_t further_page_count = 0;                  // Beyond one for each level.
    size_t row_count = 0;                           // Of the index entries whose rows have descents.
    std::array<storage::PageNumber, 2> siblings{};  // Of the child that it took last.
  };

  void add_rows(Descent& descent, storage::ConstPageSpan page, std::vector<storage::SearchStep>& steps);
  static void add_neighbors(const Descent& descent, storage::ConstPageSpan page,
                            sql::direct::ChildRange range, std::vector<storage::SearchStep>& steps);

  RecentKeys& recent_keys_;
  std::deque<Descent> descents_;  // By tag.
};

}  // namespace quorate::execution
