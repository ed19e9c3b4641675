#include "execution/master/job_scheduler.h"

#include <algorithm>

#include "base/limits.h"
#include "base/metrics.h"
#include "base/thread.h"
#include "storage/damage_state.h"

namespace quorate::execution {
namespace {

constexpr size_t kMaxWindowJobCount = 32'768;
// Of those, the jobs that are due. More would only take the master's queue out of the CPU's caches.
constexpr size_t kMaxStartedJobCount = 2048;
constexpr size_t kScanJobCount = 1024;
constexpr Duration kPollInterval = std::chrono::milliseconds(4);

prometheus::Gauge& get_job_age_gauge() {
  static auto& gauge = metrics::get_gauge("quorate_oldest_job_age_seconds",
                                          "On the master, the age of the oldest job that has not finished");
  return gauge;
}

std::chrono::microseconds get_age(const sql::PendingJobHeader& job) {
  return std::chrono::microseconds(get_wall_time_us() - job.enqueued_at_us);
}

}  // namespace

JobScheduler::JobScheduler(RecordState& records, const std::atomic<size_t>& parked_count,
                           StartJobs start_jobs)
    : records_(records),
      parked_count_(parked_count),
      start_jobs_(std::move(start_jobs)),
      thread_(start_thread("jobs", [this] {
        do {
          expire_commit_lags();
          process_events();
          storage::run_tolerating_damage([this] { scan_store(); });
          start_due_jobs();
          publish_oldest_job_age();
        } while (wakeup_.wait(kPollInterval));
        get_job_age_gauge().Set(0);
      })) {}

JobScheduler::~JobScheduler() {
  wakeup_.close();
}

void JobScheduler::add_pending_jobs(const std::vector<sql::PendingJobHeader>& jobs) {
  events_.push(jobs);
}

void JobScheduler::release_job(int64_t job_id) {
  events_.push(Released{job_id});
}

void JobScheduler::process_events() {
  for (const auto& event : events_.take_all()) {
    if (const auto* released = std::get_if<Released>(&event)) {
      window_.erase(released->job_id);
    } else {
      for (const sql::PendingJobHeader& job : std::get<std::vector<sql::PendingJobHeader>>(event))
        admit_job(job);
    }
  }
}

void JobScheduler::admit_job(const sql::PendingJobHeader& job) {
  if (!has_unscanned_jobs_ && !has_missed_jobs() && has_room()) {
    cursor_ = std::max(cursor_, job.id + 1);
    return schedule_job(job, {});
  }
  if (job.is_unique) commit_lag_ = std::max(commit_lag_, get_age(job));
  if (job.id >= cursor_) {
    has_unscanned_jobs_ = true;
  } else if (job.id < rescan_.begin || job.id >= rescan_.end) {
    // IDs commit out of order, and a failed job can be retried.
    next_rescan_ = {std::min(next_rescan_.begin, job.id), std::max(next_rescan_.end, job.id + 1)};
  }
}

bool JobScheduler::has_room() const {
  return window_.size() < std::min(kMaxWindowJobCount, waiting_.size() + kMaxStartedJobCount +
                                                           parked_count_.load(std::memory_order_relaxed));
}

void JobScheduler::scan_store() {
  if ((!has_unscanned_jobs_ && !has_missed_jobs()) || !has_room()) return;
  is_rescan_turn_ = has_missed_jobs() && (!is_rescan_turn_ || !has_unscanned_jobs_);
  is_rescan_turn_ ? scan_missed_jobs() : scan_new_jobs();
}

void JobScheduler::scan_missed_jobs() {
  if (rescan_.is_empty()) rescan_ = std::exchange(next_rescan_, {});
  const size_t max_count = std::min<size_t>(kScanJobCount, rescan_.end - rescan_.begin);
  const std::vector<sql::PendingJobHeader> jobs = records_.load_pending_jobs(rescan_.begin, max_count);
  for (const sql::PendingJobHeader& job : jobs) {
    if (job.id < rescan_.end) schedule_scanned_job(job);
  }
  rescan_.begin = jobs.size() == max_count ? jobs.back().id + 1 : rescan_.end;
}

void JobScheduler::scan_new_jobs() {
  const std::vector<sql::PendingJobHeader> jobs = records_.load_pending_jobs(cursor_, kScanJobCount);
  for (const sql::PendingJobHeader& job : jobs) {
    schedule_scanned_job(job);
    cursor_ = job.id + 1;
  }
  has_unscanned_jobs_ = jobs.size() == kScanJobCount;
}

void JobScheduler::expire_commit_lags() {
  if (Clock::now() - period_started_at_ < limits::kUniqueJobDelay) return;
  period_started_at_ = Clock::now();
  previous_commit_lag_ = std::exchange(commit_lag_, {});
}

void JobScheduler::schedule_scanned_job(const sql::PendingJobHeader& job) {
  const std::chrono::microseconds age = get_age(job);
  schedule_job(job, age - std::min(age, std::max(commit_lag_, previous_commit_lag_)));
}

void JobScheduler::schedule_job(const sql::PendingJobHeader& job, std::chrono::microseconds age) {
  if (!window_.insert(job.id).second) return;
  scheduled_.push_back(job);
  const auto delay = job.is_unique ? std::clamp(limits::kUniqueJobDelay - age, {}, limits::kUniqueJobDelay)
                                   : decltype(age){};
  waiting_.push({Clock::now() + delay, job});
}

void JobScheduler::start_due_jobs() {
  std::vector<sql::PendingJobHeader> jobs;
  for (const TimePoint now = Clock::now(); !waiting_.empty() && waiting_.top().due_at <= now;
       waiting_.pop()) {
    jobs.push_back(waiting_.top().job);
  }
  if (!jobs.empty()) start_jobs_(jobs);
}

void JobScheduler::publish_oldest_job_age() {
  while (!scheduled_.empty() && !window_.contains(scheduled_.front().id)) scheduled_.pop_front();
  const int64_t age_us = scheduled_.empty() ? 0 : get_wall_time_us() - scheduled_.front().enqueued_at_us;
  get_job_age_gauge().Set(static_cast<double>(std::max<int64_t>(age_us, 0)) / 1e6);
}

}  // namespace quorate::execution
