#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <atomic>
#include <deque>
#include <mutex>

#include "base/adaptive_mutex.h"
#include "execution/record_cache.h"
#include "sql/jobs/job_record.h"
#include "storage/records/record_store.h"

namespace quorate::execution {

struct DrawnValue {
  std::string name;
  int64_t value = 0;
};

// What one entry did outside the pages.
struct RecordChanges {
  std::vector<storage::RecordWrite> writes;
  std::vector<DrawnValue> drawn_values;  // The highest of each sequence.
  int64_t pending_job_delta = 0;
  int64_t request_horizon_ms = 0;  // No effect unless it is above the current one.
};

// The records and sequences as of the last installed entry: the committed store, under an overlay of
// the entries that it does not have yet. Thread-safe, except that apply_through and load_pending_jobs each
// have one caller.
class RecordState final : public storage::RecordReader {
 public:
  explicit RecordState(storage::RecordStore& store);

  std::optional<std::string> read_record(std::string_view key) const override;
  std::vector<storage::Record> scan_records(std::string_view begin, std::string_view end,
                                            size_t max_count) const override;

  // Returns up to `max_count` of the store's pending jobs, from `first_job_id` on. It caches them until they
  // finish, so that running a job costs no lookup in the store, however large the backlog is.
  std::vector<sql::PendingJobHeader> load_pending_jobs(int64_t first_job_id, size_t max_count);

  // Returns the last of `count` values above all that were drawn here or by an installed entry.
  int64_t draw_sequence_values(std::string_view name, int64_t count);

  // Only a master reads, so only a master pays for the overlay. Reads require it.
  void set_has_overlay(bool has_overlay);

  void install(Index index, RecordChanges changes);
  // `index` is at or above that of any apply_through, running or finished.
  void discard_after(Index index);
  // Moves the entries up to `index` into the store, and returns the jobs that they made pending. Skips
  // those that the store kept across a restart.
  std::vector<sql::PendingJobHeader> apply_through(Index index);

  // The memory of the large entries that the store does not have yet.
  size_t get_unapplied_bytes() const { return unapplied_bytes_; }

  // See request_retention.h.
  int64_t get_request_horizon_ms() const { return request_horizon_ms_; }

  // As of the store.
  int64_t read_stored_request_horizon_ms() const;
  int64_t get_pending_job_count() const { return pending_job_count_; }

 private:
  struct InstalledChanges {
    Index index;
    RecordChanges changes;
    size_t bytes = 0;
  };
  struct Counter {
    int64_t value = 0;
    bool includes_store = false;
  };

  void rebuild_overlay();
  void add_to_overlay(const InstalledChanges& installed);
  void release_applied_changes(std::span<const InstalledChanges* const> applied);
  int64_t read_stored_integer(std::string_view key) const;

  storage::RecordStore& store_;
  std::atomic<size_t> unapplied_bytes_ = 0;
  std::atomic<int64_t> pending_job_count_;
  std::atomic<int64_t> request_horizon_ms_ = read_stored_request_horizon_ms();

  std::mutex release_mutex_;  // Keeps a rebuild of the overlay apart from a release. Locked before `mutex_`.
  // While load_pending_jobs scans, the pending jobs' keys that have been released: the scan may have older
  // values. Guarded by `release_mutex_`.
  std::optional<absl::flat_hash_set<std::string>> keys_released_during_scan_;
  AdaptiveMutex mutex_;
  std::deque<InstalledChanges> unapplied_;
  bool has_overlay_ = false;  // Changes under both mutexes.
  RecordCache overlay_;
  absl::flat_hash_map<std::string, Counter> sequences_;
};

}  // namespace quorate::execution
