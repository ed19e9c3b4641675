#pragma once

#include <boost/dynamic_bitset.hpp>
#include <map>
#include <mutex>

#include "storage/checkpoint/database_file.h"

namespace quorate::storage {

// Knows, for each copy of the database file in progress, which pages it has yet to read. Thread-safe.
class CopyTracker {
 public:
  using CheckpointPointer = std::shared_ptr<const DatabaseFile::Checkpoint>;

  struct Work {
    std::vector<PageRange> ranges;
    // Set if no page remains and the file is not changing: the pages read so far are this checkpoint.
    CheckpointPointer completed_checkpoint;
  };

  explicit CopyTracker(CheckpointPointer checkpoint) : checkpoint_(std::move(checkpoint)) {}

  // A delta starts with no page. It gets those that checkpoints write after `delta_base_index`, and no
  // freelist trunk. A full copy starts with the trunks and the pages in use after `last_skipped_page`.
  // Returns the checkpoint that has them.
  CheckpointPointer add_copy(uint64_t copy_id, std::optional<Index> delta_base_index,
                             PageNumber last_skipped_page);
  // Ignores the pages that are not in use. If a later checkpoint uses them, it writes them.
  void add_pages(uint64_t copy_id, const PageSet& pages);
  void remove_copy(uint64_t copy_id);
  // The caller reads the pages after this call. A checkpoint that writes one makes it remain again.
  Work take_pages(uint64_t copy_id, size_t max_page_count);
  size_t get_remaining_page_count(uint64_t copy_id) const;
  // The checkpoints that have ended since the copy first passed the end of the file.
  int get_round_count(uint64_t copy_id) const;

  // True if a copy that is making progress has read the whole file once, and so gains from a delay of
  // the next checkpoint.
  bool has_finishing_copy() const;
  // True if such a copy has been overtaken by two checkpoints, and would finish within `duration` at its
  // rate since the last one. It may never finish unless the next one waits even when memory is short.
  bool has_starving_copy(Duration duration) const;
  void begin_checkpoint();
  // `written` has the pages of `plan` whose data has changed, and `summary` has the same ones.
  void end_checkpoint(CheckpointPointer checkpoint, const CheckpointPlan& plan,
                      std::span<const PageNumber> written, const std::optional<ChangeSummary>& summary);

  size_t get_used_bytes() const;

 private:
  struct Copy {
    boost::dynamic_bitset<> remaining_pages;  // By page number.
    std::optional<Index> delta_base_index;
    // Were added while the checkpoint preceded the base, so the copy may have read outdated versions of them.
    PageSet early_pages;
    PageNumber last_taken_page = 0;
    bool has_passed_end = false;
    TimePoint last_progress_time;
    int round_count = 0;          // Checkpoints that have ended since it passed the end.
    size_t round_page_count = 0;  // Taken since the last checkpoint.

    bool is_finishing() const;
  };

  mutable std::mutex mutex_;
  CheckpointPointer checkpoint_;
  TimePoint checkpoint_time_;  // When the last one ended.
  bool is_file_changing_ = false;
  std::map<uint64_t, Copy> copies_;
};

}  // namespace quorate::storage
