#pragma once

#include <absl/container/flat_hash_map.h>

#include <functional>
#include <queue>
#include <thread>
#include <variant>

#include "base/mailbox.h"
#include "base/wakeup.h"
#include "execution/record_state.h"

namespace quorate::execution {

// Starts committed pending jobs on the master, oldest first. It holds a bounded window of them and reads
// the rest from the store as the window empties, so the backlog's size costs nothing. Jobs that become
// pending behind that scan get a second one, and the two take turns. Starting a job twice is harmless: the
// second run finds it finished. Thread-safe.
class JobScheduler {
 public:
  using StartJobs = std::function<void(std::span<const sql::PendingJobHeader>)>;

  // `start_jobs` is called on the scheduler's thread. `parked_count` is the number of started jobs that
  // cannot run now.
  JobScheduler(RecordState& records, const std::atomic<size_t>& parked_count, StartJobs start_jobs);
  ~JobScheduler();

  // Reports jobs that the store has had since an apply.
  void add_pending_jobs(const std::vector<sql::PendingJobHeader>& jobs);
  // Frees the job's slot in the window. Call before its entry is installed, so that a retry of it is never
  // taken for a duplicate.
  void release_job(int64_t job_id);
  // Frees the slot of a job that stays pending. It starts again after resume_load_waiters if it
  // `waits_for_load`, and otherwise after about a second. Any number of such jobs take constant memory.
  void evict_job(int64_t job_id, bool waits_for_load);
  void resume_load_waiters();

 private:
  struct Released {
    int64_t job_id = 0;
  };
  struct Evicted {
    int64_t job_id = 0;
    bool waits_for_load = false;
  };
  struct LoadEnded {};
  struct IdRange {
    int64_t begin = INT64_MAX;
    int64_t end = 0;

    bool is_empty() const { return begin >= end; }
    void add_range(IdRange other) { *this = {std::min(begin, other.begin), std::max(end, other.end)}; }
  };
  // Its range may also have other jobs, which a scan skips or starts once more.
  struct EvictedJobs {
    IdRange range;
    int64_t min_enqueued_at_us = INT64_MAX;
  };
  struct JobPage {
    std::vector<sql::PendingJobHeader> jobs;
    std::optional<int64_t> next_job_id;  // Absent if no job follows.
  };
  struct DueJob {
    TimePoint due_at;
    sql::PendingJobHeader job;

    bool operator>(const DueJob& other) const {
      return std::tie(due_at, job.id) > std::tie(other.due_at, other.job.id);
    }
  };

  Duration select_poll_interval();
  void process_events();
  void record_eviction(Evicted eviction);
  bool has_room() const;
  bool has_missed_jobs() const { return !rescan_.is_empty() || !next_rescan_.is_empty(); }
  void admit_job(const sql::PendingJobHeader& job);
  void scan_store();
  JobPage load_page(int64_t first_job_id, size_t max_count);
  void scan_new_jobs();
  void scan_missed_jobs();
  void expire_commit_lags();
  void schedule_scanned_job(const sql::PendingJobHeader& job);
  // `age` is the time since the job's commit, or less.
  void schedule_job(const sql::PendingJobHeader& job, std::chrono::microseconds age);
  void start_due_jobs();
  void publish_oldest_job_age();

  RecordState& records_;
  const std::atomic<size_t>& parked_count_;
  const StartJobs start_jobs_;
  Mailbox<std::variant<std::vector<sql::PendingJobHeader>, Released, Evicted, LoadEnded>> events_;

  // Every pending job with an ID below the cursor is in the window, in `events_`, evicted, or in a range to
  // rescan.
  int64_t cursor_ = 0;
  bool has_unscanned_jobs_ = true;
  IdRange rescan_;  // It only shrinks, so no job in it is passed over for ever.
  IdRange next_rescan_;
  bool is_rescan_turn_ = false;
  IdRange unreadable_;  // Scanned again at `retry_at_`, since a read error may pass.
  TimePoint retry_at_;
  EvictedJobs load_waiters_;
  EvictedJobs deferred_;  // Scanned again at `resume_at_`.
  TimePoint resume_at_;
  bool was_last_page_damaged_ = false;
  // A job's record has the time of its transaction, which in a block can be long before the commit. These are
  // the greatest such lags of the unique jobs that were left to a scan, in this and the previous period of
  // kUniqueJobDelay. Those under the previous master are unknown.
  std::chrono::microseconds commit_lag_{};
  std::chrono::microseconds previous_commit_lag_ = std::chrono::microseconds::max();
  TimePoint period_started_at_ = Clock::now();
  absl::flat_hash_map<int64_t, int64_t> window_;  // Each job's `enqueued_at_us`, by its ID.
  std::priority_queue<DueJob, std::vector<DueJob>, std::greater<>> waiting_;
  TimePoint next_age_update_at_;

  std::atomic<bool> is_idle_ = false;
  Wakeup wakeup_;
  std::jthread thread_;
};

}  // namespace quorate::execution
