// Decides which pages a checkpoint writes, and how. Does no I/O.
#pragma once

#include "storage/pages/page_format.h"
#include "storage/pages/page_set.h"

namespace quorate::storage {

// Which pages of the database file are in use, and the SQLite freelist that says so. Each region of
// kRegionPageCount pages that has free pages lists them in its highest one, so a checkpoint rewrites
// only the trunk pages of the regions that changed.
struct FileLayout {
  static constexpr PageNumber kRegionPageCount = 1000;
  static_assert(kRegionPageCount <= kMaxTrunkLeafCount);

  // Returns the trunk page of the first region at or after that of `number` that has one, or 0.
  PageNumber find_trunk(PageNumber number) const;
  void format_trunk(PageNumber trunk, PageSpan output) const;
  // False if nothing reads the page's contents.
  bool has_contents(PageNumber number) const;
  // Whether the page holds data, which trunk pages do not.
  bool is_in_use(PageNumber number) const;
  std::vector<PageNumber> list_trunks() const;
  // Turns `page` into the stored form of page `number`: seals it, after it has set the private fields of page
  // 1, or has formatted a trunk page.
  void finish_page(PageNumber number, uint32_t checkpoint_number, PageSpan page) const;

  PageNumber page_count = 0;
  PageSet free_pages;
};

struct CheckpointPlan {
  FileLayout layout;
  // Both ascending. The previous checkpoint has no contents in the direct pages, so they are written once.
  std::vector<PageNumber> direct_pages;
  std::vector<PageNumber> journaled_pages;
};

// `written` and `freed` are the changes since `previous`.
CheckpointPlan plan_checkpoint(const FileLayout& previous, std::span<const PageNumber> written,
                               const PageSet& freed);

}  // namespace quorate::storage
