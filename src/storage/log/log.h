// The replicated log on disk: checksummed batches in preallocated segment files.
#pragma once

#include <absl/functional/function_ref.h>

#include <atomic>
#include <filesystem>
#include <map>
#include <mutex>
#include <optional>
#include <vector>

#include "base/batch.h"
#include "base/file.h"
#include "storage/log/log_recovery.h"

namespace quorate::storage {

// Synchronous and without threads. One thread at a time calls the methods that modify the log; the
// const methods and prepare_spare_segment may run on other threads meanwhile. After a modification has
// thrown StorageError, every later one does, until the log is reopened.
class Log {
 public:
  // Recovers the log and drops a torn tail. Reads no more than the segments' headers and the last
  // segment. Writes nothing, so it succeeds on a full disk.
  Log(FileSystem& file_system, const std::filesystem::path& directory, const LogOptions& options = {});

  // The position before the first batch, and that of the last flushed batch.
  LogPosition get_start() const;
  LogPosition get_end() const;
  // The first position of each term in the log, in order.
  std::vector<LogPosition> get_term_starts() const;
  // Returns nullopt if `index` is before the start or after the end.
  std::optional<Term> find_term(Index index) const;
  // Whether recovery found damage other than a torn tail, and so may have lost flushed batches. The
  // evidence stays on disk until the next append, truncation or reset.
  bool has_lost_batches() const { return has_lost_batches_; }
  // The files that may hold those batches or show their loss, at least one. Requires that the log has not
  // been modified.
  std::vector<std::filesystem::path> list_damaged_files() const;

  // Reads the batches after `index`, which ends a batch, and ends the log before any damage among them, as
  // recovery does in the last segment. Writes nothing. Requires that the log has not been modified.
  void verify_batches_after(Index index);

  // Writes and flushes `batches`, which continue the log. A crash may leave a prefix of them.
  void append(std::span<const Batch> batches);
  // Durably removes the batches after `index`, which is a batch's last index or the start.
  void truncate_after(Index index);
  // Durably replaces the log with an empty one that starts at `position`.
  void reset(LogPosition position);
  // Removes the oldest segments that end at or before `index`, while more than `retained_bytes` remain.
  // Does no I/O: prepare_spare_segment reclaims their files, and until then a restart may restore them.
  void trim_prefix(Index index, size_t retained_bytes);

  // For two minutes, makes trim_prefix keep the batches after `index`, in up to 4 GiB more than it would.
  // Any thread may call it.
  void retain_batches_after(Index index);

  // Returns flushed batches from the one that starts at `first_index`: at least one, then more up to
  // `max_bytes` of payload. Returns none if the log lacks that batch. Throws CorruptionError.
  std::vector<Batch> read_batches(Index first_index, size_t max_bytes) const;

  // Preallocates the next segment if none is ready, so that append need not. Blocks. Costs no I/O if
  // there is nothing to do. One thread at a time.
  void prepare_spare_segment(FillPaceFunction pace = [](size_t) { return true; });
  // Makes the loss of the batches so far detectable after a power loss too; see LogEndMark. Any thread may
  // call it.
  void flush_end_mark() { end_mark_.flush(); }
  // Since the construction.
  uint64_t get_appended_bytes() const { return appended_bytes_; }

 private:
  class BatchCollector;

  void run_modification(absl::FunctionRef<void()> modification);
  void append_frame(std::span<const Batch> batches);
  // Makes `layout` the log, by writing the header of a new segment that continues it.
  void start_segment(LogLayout layout);
  // Collects from the segment that holds the collector's next index. Returns whether to go on.
  bool collect_from_segment(BatchCollector& collector, uint64_t truncation_count) const;

  const LogOptions options_;
  SegmentPool pool_;
  LogEndMark end_mark_;
  bool has_lost_batches_ = false;
  std::atomic<uint64_t> appended_bytes_ = 0;

  // Only the modifying thread uses these.
  std::vector<SegmentId> damage_evidence_ids_;
  std::optional<FrameWriter> writer_;  // Each start-up begins a new segment, which supersedes a torn tail.
  std::string frame_;
  bool has_failed_ = false;

  mutable std::mutex mutex_;  // The modifying thread may read what it guards without it.
  LogLayout layout_;
  std::map<Index, TimePoint> retention_deadlines_;  // Needs the mutex on every thread.
  std::atomic<uint64_t> truncation_count_ = 0;
};

// Returns the length of the longest prefix of `batches` that Log::append writes with one flush, and at
// least 1.
size_t count_batches_in_frame(std::span<const Batch> batches);

}  // namespace quorate::storage
