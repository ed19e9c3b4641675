#pragma once

#include <absl/container/flat_hash_map.h>

#include <atomic>
#include <deque>
#include <mutex>

#include "base/adaptive_mutex.h"
#include "sql/jobs/job_record.h"
#include "storage/records/record_store.h"
#include "storage/records/write_segment.h"

namespace quorate::execution {

struct DrawnValue {
  std::string name;
  int64_t value = 0;
};

// The values above `base` up to `last`, which an attempt has used without advancing the counter.
struct UnclaimedValues {
  std::string name;
  int64_t base = 0;
  int64_t last = 0;
};

// Writes in a form that RecordState installs in constant time.
struct PreparedWrites {
  storage::WriteSegment segment;
  std::vector<sql::PendingJobHeader> pending_jobs;
};

// What one entry did outside the pages.
struct RecordChanges {
  std::vector<storage::RecordWrite> writes;
  std::vector<DrawnValue> drawn_values;  // The highest of each sequence.
  int64_t pending_job_delta = 0;
  int64_t request_horizon_ms = 0;                   // No effect unless it is above the current one.
  std::unique_ptr<PreparedWrites> prepared_writes;  // If it is set, `writes` is empty.

  // Moves `writes` to `prepared_writes` if they are very many. Every later entry waits for an installation,
  // so the thread that has executed this one calls it first.
  void prepare_bulk_writes();
  // The memory of the writes, or 0 for an ordinary entry. Limits on the number of entries bound those.
  size_t count_large_entry_bytes() const;
};

// The highest value that the entries in `records` have drawn from the sequence `name`, or 0.
int64_t read_sequence_counter(const storage::RecordReader& records, std::string_view name);

// The records and sequences as of the last installed entry. Thread-safe, except that install and
// discard_after together have one caller at a time, and so has apply_through.
class RecordState final : public storage::RecordReader {
 public:
  explicit RecordState(storage::RecordStore& store);

  std::optional<std::string> read_record(std::string_view key) const override;
  std::vector<storage::Record> scan_records(std::string_view begin, std::string_view end,
                                            size_t max_count) const override;

  // Returns up to `max_count` committed pending jobs, from `first_job_id` on and below `end_job_id`.
  std::vector<sql::PendingJobHeader> load_pending_jobs(int64_t first_job_id, size_t max_count,
                                                       int64_t end_job_id = INT64_MAX) const;

  // Returns the last of `count` values above all that were drawn here or by an installed entry.
  int64_t draw_sequence_values(std::string_view name, int64_t count);
  // Draws exactly these values. Returns false, and draws none, if any has been drawn meanwhile.
  bool try_claim_values(std::span<const UnclaimedValues> ranges);

  // Skips an entry that the store kept across a restart.
  void install(Index index, RecordChanges changes);
  // `index` is at or above that of any apply_through, running or finished. Does no I/O.
  void discard_after(Index index);
  // Commits the entries up to `index`, and returns the jobs that they made pending.
  std::vector<sql::PendingJobHeader> apply_through(Index index);

  // The memory of the large entries that are not applied yet.
  size_t get_unapplied_bytes() const { return unapplied_bytes_; }

  bool is_bulk_flush_behind() const { return store_.is_bulk_flush_behind(); }

  // See request_retention.h.
  int64_t get_request_horizon_ms() const { return request_horizon_ms_; }

  // As of the last apply.
  int64_t read_stored_request_horizon_ms() const;
  int64_t get_pending_job_count() const { return pending_job_count_; }

 private:
  // An entry that matters to apply_through. Most do not.
  struct UnappliedEntry {
    Index index;
    size_t bytes = 0;
    int64_t pending_job_delta = 0;
    std::vector<sql::PendingJobHeader> pending_jobs;
    int64_t previous_request_horizon_ms = 0;
  };
  struct Sequence {
    int64_t drawn_value = 0;
    std::optional<int64_t> installed_value;  // Of its record, once that has been read.
  };

  void add_counter_writes(RecordChanges& changes);
  Sequence& load_sequence(std::string_view name);

  storage::RecordStore& store_;
  const Index initial_index_;  // Of the store.
  int64_t installed_job_count_;
  std::atomic<int64_t> request_horizon_ms_ = read_stored_request_horizon_ms();
  std::atomic<int64_t> pending_job_count_ = installed_job_count_;
  std::atomic<size_t> unapplied_bytes_ = 0;

  AdaptiveMutex mutex_;
  std::deque<UnappliedEntry> unapplied_;
  absl::flat_hash_map<std::string, Sequence> sequences_;
};

// See request_retention.h.
int64_t read_request_horizon_ms(const storage::RecordReader& records);

}  // namespace quorate::execution
