#pragma once

#include <atomic>
#include <thread>

#include "base/wakeup.h"
#include "execution/checkpoint_schedule.h"
#include "storage/checkpoint/write_back.h"
#include "storage/pages/page_store.h"
#include "storage/records/record_store.h"

namespace quorate::execution {

// Writes checkpoints on its own thread, as checkpoint_schedule.h decides. Steady writes keep the log's
// flushes and the reads of pages on the same disk fast.
class Checkpointer {
 public:
  Checkpointer(storage::PageStore& pages, storage::RecordStore& records, size_t page_cache_bytes);
  ~Checkpointer();

  // Starts a checkpoint of `committed` if one is due. Runs on the thread that commits pages.
  void start_if_due(const storage::CheckpointMetadata& committed);
  // Makes the next checkpoint due at once.
  void request_checkpoint() { is_requested_ = true; }
  // Also raises the pace of this and all later checkpoints, for a node that is about to stop.
  void request_final_checkpoint();
  // Starts no further checkpoint, other than a final one, until resume_checkpoints. Returns the index of the
  // last one that has started.
  Index suspend_checkpoints();
  void resume_checkpoints();

  Index get_checkpoint_index() const { return checkpoint_index_; }
  // How long the running checkpoint has been in one step, or zero.
  Duration get_disk_wait() const { return std::max(Clock::now() - step_started_at_.load(), Duration{}); }

 private:
  void update_deferral();
  bool is_due() const;
  CheckpointBacklog get_backlog() const;
  void write_checkpoint();
  bool pace_write(size_t byte_count, TimePoint& next_write_at);
  bool is_awaited() const;
  double get_min_bytes_per_second() const;

  storage::PageStore& pages_;
  storage::RecordStore& records_;
  // Scales the thresholds, so that the nodes of a quorum do not all checkpoint at once.
  const double threshold_scale_;

  std::atomic<Index> checkpoint_index_;
  std::atomic<Index> started_index_;  // Above checkpoint_index_ while a checkpoint runs.
  std::atomic<bool> is_requested_ = false;
  std::atomic<bool> is_stopping_ = false;
  std::atomic<TimePoint> step_started_at_ = TimePoint::max();
  std::atomic<Index> commit_index_;
  std::atomic<Duration> deferral_{};
  TimePoint deferral_updated_at_ = Clock::now();  // Only start_if_due uses it.
  // Of the last checkpoint's start. They do not change while it runs.
  TimePoint started_at_ = Clock::now();
  double initial_dirty_fraction_ = 0;
  bool was_requested_ = false;

  std::mutex start_mutex_;
  bool is_suspended_ = false;  // Guarded by `start_mutex_`.

  storage::WriteBack write_back_;
  Wakeup wakeup_;
  std::jthread thread_;
};

}  // namespace quorate::execution
