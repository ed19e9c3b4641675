#pragma once

#include "storage/pages/page_transaction.h"

namespace quorate::storage {

// Gives one statement the pages of a PageTransaction without SQLite and without copies, and undoes its
// changes on destruction unless it has committed them. SQLite must hold no changed page. Methods throw as
// those of PageTransaction do. Not thread-safe.
class StatementPages {
 public:
  struct View {
    const uint8_t* contents = nullptr;
    bool is_written = false;   // Otherwise the contents never change.
    ContentId content_id = 0;  // 0 unless the contents are a cached version.
  };

  explicit StatementPages(PageTransaction& transaction)
      : transaction_(transaction), earlier_page_count_(transaction.overlay_.get_size()) {}
  StatementPages(const StatementPages&) = delete;
  ~StatementPages();

  // The contents stay in memory until release_views.
  View view_page(PageNumber number);
  size_t get_view_count() const {
    return guarded_versions_.size() + held_versions_.size() + loaded_pages_.size();
  }
  void release_views();
  // Call before work that may take long. Until then, views delay the freeing of all page versions.
  void hold_views() {
    if (guard_) hold_guarded_versions();
  }

  // Returns the transaction's own copy. `contents` is from view_page, or null if the caller writes all bytes.
  uint8_t* edit_page(PageNumber number, const uint8_t* contents);
  // The caller writes all bytes.
  std::pair<PageNumber, uint8_t*> allocate_page();
  void free_page(PageNumber number) { freed_pages_.push_back(number); }
  // The copies that an undo needs, of pages that earlier statements have written.
  size_t get_saved_page_count() const { return saved_pages_.get_size(); }

  void commit_changes();

  // The rest serves comparisons with SQLite.

  // From now on, appends each page that is viewed or read to `numbers`.
  void log_accesses(std::vector<PageNumber>& numbers) { access_log_ = &numbers; }
  // Reads the page as it was before the statement.
  void read_earlier_page(PageNumber number, PageSpan output);
  std::span<const PageNumber> get_allocated_pages() const { return allocated_pages_; }
  std::span<const PageNumber> get_freed_pages() const { return freed_pages_; }

 private:
  void hold_guarded_versions();
  const PageBytes& load_page(PageNumber number);

  PageTransaction& transaction_;
  const size_t earlier_page_count_;  // The first pages of the overlay, which earlier statements have written.
  bool is_committed_ = false;
  PageOverlay saved_pages_;
  absl::InlinedVector<PageNumber, 4> allocated_pages_;
  absl::InlinedVector<PageNumber, 4> freed_pages_;
  std::vector<PageNumber>* access_log_ = nullptr;

  // A guard is cheaper than a reference to each version, and is exchanged for those before any wait.
  std::optional<PageCache::ReadGuard> guard_;
  absl::InlinedVector<const PageVersion*, 32> guarded_versions_;
  absl::InlinedVector<VersionReference, 8> held_versions_;
  std::vector<PageBuffer> loaded_pages_;  // From the disk.
};

}  // namespace quorate::storage
