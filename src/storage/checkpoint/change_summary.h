// Records which pages each checkpoint has written, and at which log index. Replicas have identical pages, so
// that tells which pages a peer or a backup at an earlier index lacks, and which it shares with this node.
//
// Each summary is an immutable file beside the manifest, which lists it. Two neighbors merge once they are
// small compared with all later ones, so the number of files grows with the logarithm of the writes.
#pragma once

#include "storage/checkpoint/checkpoint_manifest.h"

namespace quorate::storage {

struct ChangeSummary {
  PageSet pages;
  Index last_write_index;
  // The last write of each page, in the order of their numbers. If it is empty, only `last_write_index`
  // bounds them.
  std::vector<Index> write_indexes;
};

// Methods throw StorageError.
class SummaryFiles {
 public:
  // A merged summary with more pages drops its `write_indexes`, and then takes at most one bit a page.
  static constexpr size_t kMaxExactPageCount = size_t{1} << 21;

  SummaryFiles(FileSystem& file_system, std::filesystem::path directory,
               size_t max_exact_page_count = kMaxExactPageCount)
      : file_system_(file_system),
        directory_(std::move(directory)),
        max_exact_page_count_(max_exact_page_count) {}

  // Appends `summary` durably, and merges older ones. A damaged file shortens `list`. Removes no file.
  void add_summary(SummaryList& list, const ChangeSummary& summary) const;
  // Returns at least the pages that were written after `index`, or nullopt if `list` does not reach back to
  // it, or a file is damaged.
  std::optional<PageSet> find_pages_written_after(const SummaryList& list, Index index) const;
  void remove_unlisted_files(const SummaryList& list) const;

 private:
  SummaryList::Entry write_summary(const ChangeSummary& summary) const;
  std::optional<ChangeSummary> read_summary(const SummaryList::Entry& entry) const;
  ChangeSummary merge_summaries(const ChangeSummary& older, const ChangeSummary& newer) const;

  FileSystem& file_system_;
  const std::filesystem::path directory_;
  const size_t max_exact_page_count_;
};

// An upper bound on the size of find_pages_written_after, which reads no file.
std::optional<uint64_t> estimate_pages_written_after(const SummaryList& list, Index index);

}  // namespace quorate::storage
