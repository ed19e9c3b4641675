#pragma once

#include <absl/functional/function_ref.h>

#include "sql/direct/search_hint.h"
#include "sql/direct/seek_template.h"
#include "storage/pages/page_store.h"

namespace quorate::sql::direct {

// Loads into the CPU's cache what the searches of several statements will read. One search is a chain of
// about 20 dependent cache misses, so all advance together, a step at a time, and their misses overlap. It
// reads only cached pages, in their newest versions. Not thread-safe.
class DescentGroup {
 public:
  struct WholeLeaf {
    uint32_t tag = 0;
    bool is_written = false;
    const void* contents = nullptr;  // Only for a prefetch: the version may have been freed.
  };

  // `seek` and `parameters` must stay valid until clear. Tags must not decrease.
  void add_seek(const SeekTemplate& seek, std::span<const Value> parameters, uint32_t tag);
  // Runs the added searches, and calls `on_level` with the pages of each level. Returns the
  // leaves that will be copied or scanned, of which it has loaded only the header, ordered by tag. They stay
  // valid until clear.
  std::span<const WholeLeaf> descend_trees(storage::PageStore& store,
                                           absl::FunctionRef<void(std::span<const PageNumber>)> on_level);
  // Makes the results of the searches with `tag` the calling thread's SearchHints, until clear.
  void select_hints(uint32_t tag) const;
  // Forgets all searches.
  void clear();

 private:
  struct Descent {
    const SeekTemplate* seek = nullptr;
    uint32_t tag = 0;
  };

  // Replaces `numbers_` by the pages of the next level.
  void search_level(storage::PageStore& store, int depth);

  std::vector<Descent> descents_;
  std::vector<SearchHint> hints_;                   // For each descent.
  std::vector<std::vector<Value>> converted_keys_;  // They back some of the fields.
  std::vector<WholeLeaf> whole_leaves_;
  // These have an element for each descent that has not ended.
  std::vector<uint32_t> active_indexes_;  // In `descents_`.
  std::vector<PageNumber> numbers_;
  std::vector<const storage::PageBytes*> pages_;
  std::vector<GroupedSearch> searches_;
};

}  // namespace quorate::sql::direct
