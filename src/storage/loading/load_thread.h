#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>

#include <deque>
#include <list>
#include <thread>

#include "base/mailbox.h"
#include "base/read_queue.h"
#include "base/wakeup.h"
#include "storage/loading/page_loader.h"

namespace quorate::storage {

// One thread of `loader`, with its own queue of reads. PageLoader describes the methods.
class LoadThread {
 public:
  LoadThread(PageLoader& loader, DatabaseFile& file, PageCache& cache, SnapshotRegistry& snapshots,
             size_t max_held_page_count);
  ~LoadThread() { stop(); }

  std::shared_ptr<LoadTicket> start_load(std::unique_ptr<PageSearch> search, LoadPriority priority,
                                         std::function<void()> on_progress);
  void stop();

 private:
  struct Load {
    std::weak_ptr<LoadTicket> ticket;
    std::unique_ptr<PageSearch> search;
    LoadPriority priority = LoadPriority::kForeground;
    size_t pending_step_count = 0;
    bool has_more_roots = true;
    uint32_t started_part_count = 0;
    std::vector<uint32_t> part_step_counts;  // The pending steps of each tracked part.
    uint64_t advanced_turn = 0;              // In which a tracked part last completed.
  };
  struct Step {
    std::list<Load>::iterator load;
    SearchStep target;
    uint32_t part_index = 0;
    uint8_t depth = 0;
  };
  struct Lane {
    std::list<Load> loads;                        // In the order of their starts.
    std::deque<std::list<Load>::iterator> queue;  // Those with further roots.
    std::vector<Step> steps;                      // A stack, so that earlier searches finish first.
    size_t read_count = 0;
    std::shared_ptr<std::atomic<size_t>> held_page_count = std::make_shared<std::atomic<size_t>>();
  };
  struct Read {
    PageWrite page;
    // Opened before the cache was searched. It keeps a checkpoint from replacing the page unnoticed.
    std::shared_ptr<Snapshot> snapshot;
    absl::InlinedVector<Step, 1> steps;
    TimePoint started_at;
  };

  Lane& get_lane(LoadPriority priority) { return lanes_[static_cast<size_t>(priority)]; }
  void run_loop();
  bool run_steps(LoadPriority priority);
  bool add_next_roots(Lane& lane);
  void start_read(const Step& step, const std::shared_ptr<Snapshot>& snapshot);
  void finish_read(PageNumber number, bool has_succeeded);
  void descend(const Step& step, ConstPageSpan page, bool was_cached);
  void push_steps(const Step& parent);
  void finish_step(const Step& step);
  void report_parts();

  PageLoader& loader_;
  DatabaseFile& file_;
  PageCache& cache_;
  SnapshotRegistry& snapshots_;
  const size_t max_held_page_count_;

  // Only the thread uses these, apart from Lane::held_page_count.
  std::array<Lane, 5> lanes_;  // By priority.
  absl::flat_hash_map<PageNumber, Read> reads_;
  std::vector<SearchStep> new_steps_;
  std::vector<std::weak_ptr<LoadTicket>> advanced_tickets_;
  uint64_t turn_ = 1;
  ReadQueue* queue_ = nullptr;

  Mailbox<Load> new_loads_;
  std::atomic<bool> is_stopping_ = false;
  Wakeup wakeup_;
  std::once_flag thread_start_;
  std::jthread thread_;
};

}  // namespace quorate::storage
