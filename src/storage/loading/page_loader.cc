#include "storage/loading/page_loader.h"

#include "storage/loading/load_thread.h"

namespace quorate::storage {
namespace {

using std::chrono::milliseconds;

constexpr size_t kMaxRecordedPageCount = 512;
// The data is cold for kColdDuration after this many needed reads within kCountPeriod.
constexpr uint64_t kColdReadCount = 32;
constexpr Duration kCountPeriod = milliseconds(250);
constexpr Duration kColdDuration = milliseconds(1000);

// The disk is busy for kBusyPeriod after this many needed reads within as long.
constexpr uint64_t kBusyReadCount = 256 * kColdReadCount;
constexpr Duration kBusyPeriod = milliseconds(1000);

constexpr Duration kReadDurationLifetime = milliseconds(200);

class ListSearch final : public PageSearch {
 public:
  // Keeps `owned` until its load has ended.
  explicit ListSearch(std::span<const PageNumber> numbers, std::shared_ptr<void> owned = nullptr)
      : numbers_(numbers.begin(), numbers.end()), owned_(std::move(owned)) {}

  bool add_roots(std::vector<SearchStep>& steps) override {
    for (const PageNumber number : numbers_) steps.push_back({number});
    return false;
  }

 private:
  const std::vector<PageNumber> numbers_;
  const std::shared_ptr<void> owned_;
};

}  // namespace

std::unique_ptr<PageSearch> make_list_search(std::span<const PageNumber> numbers) {
  return std::make_unique<ListSearch>(numbers);
}

bool LoadTicket::wait_for(Duration timeout) {
  std::unique_lock lock(mutex_);
  return completed_.wait_for(lock, timeout, [&] { return is_complete(); });
}

void LoadTicket::complete() {
  {
    const std::lock_guard lock(mutex_);
    is_complete_ = true;
  }
  completed_.notify_all();
  if (on_progress_) on_progress_();
}

PageLoader::PageLoader(DatabaseFile& file, PageCache& cache, SnapshotRegistry& snapshots,
                       size_t max_held_page_count) {
  for (std::unique_ptr<LoadThread>& thread : threads_)
    thread = std::make_unique<LoadThread>(*this, file, cache, snapshots, max_held_page_count);
}

PageLoader::~PageLoader() {
  stop();
}

std::shared_ptr<LoadTicket> PageLoader::start_load(std::unique_ptr<PageSearch> search, LoadPriority priority,
                                                   std::function<void()> on_progress) {
  return threads_[get_thread_index(priority)]->start_load(std::move(search), priority,
                                                          std::move(on_progress));
}

void PageLoader::replace_unawaited_load(std::span<const PageNumber> numbers) {
  unawaited_load_ = numbers.empty() ? nullptr : start_load(make_list_search(numbers), LoadPriority::kScan);
}

void PageLoader::start_detached_load(std::span<const PageNumber> numbers) {
  const auto ticket = std::make_shared<std::shared_ptr<LoadTicket>>();
  *ticket = start_load(std::make_unique<ListSearch>(numbers, ticket), LoadPriority::kScan);
}

void PageLoader::stop() {
  for (const std::unique_ptr<LoadThread>& thread : threads_) thread->stop();
}

void PageLoader::count_needed_read() {
  const uint64_t count = needed_read_count_.fetch_add(1, std::memory_order_relaxed);
  if (count % kColdReadCount != 0) return;
  const TimePoint now = Clock::now();
  if (count % kBusyReadCount == 0 && now - busy_counted_at_.exchange(now) < kBusyPeriod)
    busy_until_ = now + kBusyPeriod;
  if (now - counted_at_.exchange(now) < kCountPeriod && !is_unavailable_) cold_until_ = now + kColdDuration;
}

void PageLoader::record_read_duration(TimePoint started_at, TimePoint finished_at) {
  last_read_duration_.store(finished_at - started_at, std::memory_order_relaxed);
  last_read_finished_at_.store(finished_at, std::memory_order_relaxed);
}

Duration PageLoader::get_recent_read_duration(TimePoint now) const {
  return now - last_read_finished_at_.load() < kReadDurationLifetime ? last_read_duration_.load()
                                                                     : Duration();
}

void PageLoader::record_read_page(PageNumber number, bool is_blocking) {
  if (number == kHeaderPage || read_page_count_.load(std::memory_order_relaxed) >= kMaxRecordedPageCount)
    return;
  const std::lock_guard lock(read_pages_mutex_);
  (is_blocking ? read_pages_.blocking : read_pages_.loaded_ahead).push_back(number);
  read_page_count_.fetch_add(1, std::memory_order_relaxed);
}

ReadPages PageLoader::take_read_pages() {
  if (read_page_count_.load(std::memory_order_relaxed) == 0) return {};
  const std::lock_guard lock(read_pages_mutex_);
  read_page_count_.store(0, std::memory_order_relaxed);
  return std::exchange(read_pages_, {});
}

}  // namespace quorate::storage
