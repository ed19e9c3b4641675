// Loads pages into the cache with asynchronous reads, on a thread of its own, so that no worker waits for the
// disk one page at a time. Every load is a hint: it completes even if a read fails, and its pages may be
// evicted at any time. See journal/prefetch.md.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>

#include <condition_variable>
#include <deque>
#include <list>
#include <thread>

#include "base/mailbox.h"
#include "base/read_queue.h"
#include "base/wakeup.h"
#include "storage/checkpoint/database_file.h"
#include "storage/pages/page_cache.h"
#include "storage/pages/snapshot.h"

namespace quorate::storage {

struct SearchStep {
  static constexpr uint32_t kNoDescent = UINT32_MAX;

  PageNumber number = 0;
  uint32_t tag = kNoDescent;  // Any other value goes to PageSearch::add_children, with the page.
};

// Says which pages a load needs. The loader's thread calls the methods, which must not throw.
class PageSearch {
 public:
  virtual ~PageSearch() = default;

  // How many of the first parts LoadTicket::is_part_complete reports on their own. Called on any thread.
  virtual size_t get_tracked_part_count() const { return 0; }
  // Adds the first pages of the search's next part. Returns false if there is no further part.
  virtual bool add_roots(std::vector<SearchStep>& steps) = 0;
  // `page` is a recent version. It may be of another kind than expected, since it may have been reused.
  virtual void add_children(uint32_t /*tag*/, ConstPageSpan /*page*/, bool /*was_cached*/,
                            std::vector<SearchStep>& /*steps*/) {}
};

std::unique_ptr<PageSearch> make_list_search(std::span<const PageNumber> numbers);

// Each has its own order and limits, so that none waits for the backlog of another. The first two are for
// the pages of writes.
enum class LoadPriority : uint8_t { kForeground, kJob, kScan, kBackground };

// One load. While it exists, its pages count as loaded ahead. Its destruction cancels the load. Thread-safe.
class LoadTicket {
 public:
  LoadTicket(std::shared_ptr<std::atomic<size_t>> held_page_count, size_t part_count,
             std::function<void()> on_progress)
      : held_page_count_(std::move(held_page_count)),
        on_progress_(std::move(on_progress)),
        complete_parts_(part_count) {}
  LoadTicket(const LoadTicket&) = delete;
  ~LoadTicket() { *held_page_count_ -= page_count_; }

  bool is_complete() const { return is_complete_; }
  bool is_part_complete(size_t index) const { return complete_parts_[index] || is_complete_; }
  // Returns is_complete.
  bool wait_for(Duration timeout);

 private:
  friend class PageLoader;

  void complete();

  const std::shared_ptr<std::atomic<size_t>> held_page_count_;  // Of all tickets of its priority.
  const std::function<void()> on_progress_;
  std::vector<std::atomic<bool>> complete_parts_;
  size_t page_count_ = 0;
  std::mutex mutex_;
  std::condition_variable completed_;
  std::atomic<bool> is_complete_ = false;
};

// Thread-safe. The thread starts with the first load.
class PageLoader {
 public:
  // The pages that all tickets of one priority hold stay below about `max_held_page_count`.
  PageLoader(DatabaseFile& file, PageCache& cache, SnapshotRegistry& snapshots, size_t max_held_page_count);
  ~PageLoader() { stop(); }

  // Loads of one priority start in order. `on_progress` may be null. It runs on the loader's thread after the
  // load, or some of its tracked parts, have completed.
  std::shared_ptr<LoadTicket> start_load(std::unique_ptr<PageSearch> search, LoadPriority priority,
                                         std::function<void()> on_progress = nullptr);
  // No method of a search runs afterwards, and no load completes.
  void stop();

  // Whether executions have lately needed enough pages from disk that loading them ahead pays.
  bool is_data_cold(TimePoint now) const { return now < cold_until_.load(std::memory_order_relaxed); }
  // Reports a read that an execution needed.
  void count_needed_read();
  void record_read_duration(TimePoint started_at, TimePoint finished_at);
  // How long the last read has taken, or zero if that was some time ago.
  Duration get_recent_read_duration(TimePoint now) const;
  // Reports a read for a write.
  void record_read_page(PageNumber number);
  // Returns the pages that have been read for writes since the last call, or the first few hundred of them.
  std::vector<PageNumber> take_read_pages();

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

  DatabaseFile& file_;
  PageCache& cache_;
  SnapshotRegistry& snapshots_;
  const size_t max_held_page_count_;

  std::atomic<uint64_t> needed_read_count_ = 0;
  std::atomic<TimePoint> counted_at_{};
  std::atomic<TimePoint> cold_until_{};
  std::atomic<Duration> last_read_duration_{};
  std::atomic<TimePoint> last_read_finished_at_{};

  // Only the thread uses these, apart from Lane::held_page_count.
  std::array<Lane, 4> lanes_;  // By priority.
  absl::flat_hash_map<PageNumber, Read> reads_;
  std::vector<SearchStep> new_steps_;
  std::vector<std::weak_ptr<LoadTicket>> advanced_tickets_;
  uint64_t turn_ = 1;
  ReadQueue* queue_ = nullptr;

  AdaptiveMutex read_pages_mutex_;
  std::vector<PageNumber> read_pages_;
  std::atomic<size_t> read_page_count_ = 0;

  Mailbox<Load> new_loads_;
  std::atomic<bool> is_unavailable_ = false;
  std::atomic<bool> is_stopping_ = false;
  Wakeup wakeup_;
  std::once_flag thread_start_;
  std::jthread thread_;
};

}  // namespace quorate::storage
