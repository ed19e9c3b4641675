// Loads pages into the cache with asynchronous reads, on threads of its own, so that no worker waits for the
// disk one page at a time. Every load is a hint: it completes even if a read fails, and its pages may be
// evicted at any time. See journal/prefetch.md.
#pragma once

#include <condition_variable>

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

// Each has its own order and limits, so that none waits for the backlog of another. The first three are for
// the pages of writes.
enum class LoadPriority : uint8_t { kForeground, kBacklog, kJob, kScan, kBackground };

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
  friend class LoadThread;

  void complete();

  const std::shared_ptr<std::atomic<size_t>> held_page_count_;  // Of all tickets of its priority.
  const std::function<void()> on_progress_;
  std::vector<std::atomic<bool>> complete_parts_;
  size_t page_count_ = 0;
  std::mutex mutex_;
  std::condition_variable completed_;
  std::atomic<bool> is_complete_ = false;
};

struct ReadPages {
  std::vector<PageNumber> loaded_ahead;
  std::vector<PageNumber> blocking;  // No key has predicted them.
};

class LoadThread;

// Thread-safe. Each thread starts with its first load.
class PageLoader {
 public:
  static constexpr size_t kThreadCount = 2;
  // The loads that commands wait for have a thread to themselves.
  static size_t get_thread_index(LoadPriority priority) {
    return priority == LoadPriority::kForeground ? 0 : 1;
  }

  // The pages that all tickets of one priority hold stay below about `max_held_page_count`.
  PageLoader(DatabaseFile& file, PageCache& cache, SnapshotRegistry& snapshots, size_t max_held_page_count);
  ~PageLoader();

  // Loads of one priority start in order. `on_progress` may be null. It runs on the loader's thread after the
  // load, or some of its tracked parts, have completed.
  std::shared_ptr<LoadTicket> start_load(std::unique_ptr<PageSearch> search, LoadPriority priority,
                                         std::function<void()> on_progress = nullptr);
  // Starts a load that nobody waits for, and cancels the previous such load.
  void replace_unawaited_load(std::span<const PageNumber> numbers);
  // Starts a load of a scan that nothing cancels. Its pages count as loaded ahead only until it completes.
  void start_detached_load(std::span<const PageNumber> numbers);
  // No method of a search runs afterwards, and no load completes.
  void stop();

  // Whether executions have lately needed enough pages from disk that loading them ahead pays.
  bool is_data_cold(TimePoint now) const { return now < cold_until_.load(std::memory_order_relaxed); }
  // Whether they have lately needed thousands a second, so that background work should leave the disk to
  // them.
  bool is_disk_busy(TimePoint now) const { return now < busy_until_.load(std::memory_order_relaxed); }
  // Reports a read that an execution needed.
  void count_needed_read();
  void record_read_duration(TimePoint started_at, TimePoint finished_at);
  // How long the last read has taken, or zero if that was some time ago.
  Duration get_recent_read_duration(TimePoint now) const;
  // Reports a read for a write.
  void record_read_page(PageNumber number, bool is_blocking);
  // Returns the pages that have been read for writes since the last call, or the first few hundred of them.
  ReadPages take_read_pages();

 private:
  friend class LoadThread;

  std::atomic<uint64_t> needed_read_count_ = 0;
  std::atomic<TimePoint> counted_at_{};
  std::atomic<TimePoint> cold_until_{};
  std::atomic<TimePoint> busy_counted_at_{};
  std::atomic<TimePoint> busy_until_{};
  std::atomic<Duration> last_read_duration_{};
  std::atomic<TimePoint> last_read_finished_at_{};

  AdaptiveMutex read_pages_mutex_;
  ReadPages read_pages_;
  std::atomic<size_t> read_page_count_ = 0;

  std::atomic<std::shared_ptr<LoadTicket>> unawaited_load_;
  std::atomic<bool> is_unavailable_ = false;
  std::array<std::unique_ptr<LoadThread>, kThreadCount> threads_;
};

}  // namespace quorate::storage
