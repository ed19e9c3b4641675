#include "storage/loading/page_loader.h"

#include <spdlog/spdlog.h>
#include <sys/prctl.h>

#include <algorithm>
#include <numeric>
#include <ranges>

#include "base/error.h"
#include "base/metrics.h"
#include "base/thread.h"

namespace quorate::storage {
namespace {

using std::chrono::microseconds;
using std::chrono::milliseconds;

// By priority. A deeper queue only lengthens each read.
constexpr std::array<size_t, 3> kMaxReadCounts = {96, 64, 32};
// SQLite's limit. It also ends a cycle among reused pages.
constexpr uint8_t kMaxDepth = 20;
// A wake-up costs more than a read, so the thread waits this long for all of the running ones. New loads wait
// for it too.
constexpr Duration kCompletionWait = microseconds(120);
constexpr Duration kHeldPagePollInterval = milliseconds(1);

// The data is cold for kColdDuration after this many needed reads within kCountPeriod.
constexpr uint64_t kColdReadCount = 32;
constexpr Duration kCountPeriod = milliseconds(250);
constexpr Duration kColdDuration = milliseconds(1000);

constexpr Index kNewestIndex{UINT64_MAX};

class ListSearch final : public PageSearch {
 public:
  explicit ListSearch(std::span<const PageNumber> numbers) : numbers_(numbers.begin(), numbers.end()) {}

  bool add_roots(std::vector<SearchStep>& steps) override {
    for (const PageNumber number : numbers_) steps.push_back({number});
    return false;
  }

 private:
  const std::vector<PageNumber> numbers_;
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
  if (on_complete_) on_complete_();
}

PageLoader::PageLoader(DatabaseFile& file, PageCache& cache, SnapshotRegistry& snapshots,
                       size_t max_held_page_count)
    : file_(file), cache_(cache), snapshots_(snapshots), max_held_page_count_(max_held_page_count) {}

std::shared_ptr<LoadTicket> PageLoader::start_load(std::unique_ptr<PageSearch> search, LoadPriority priority,
                                                   std::function<void()> on_complete) {
  std::call_once(thread_start_, [this] { thread_ = start_thread("page_loader", [this] { run_loop(); }); });
  auto ticket = std::make_shared<LoadTicket>(get_lane(priority).held_page_count, std::move(on_complete));
  if (new_loads_.push({ticket, std::move(search), priority})) wakeup_.notify();
  return ticket;
}

void PageLoader::stop() {
  is_stopping_ = true;
  wakeup_.close();
  std::call_once(thread_start_, [] {});
  if (thread_.joinable()) thread_.join();
}

void PageLoader::count_needed_read() {
  if (needed_read_count_.fetch_add(1, std::memory_order_relaxed) % kColdReadCount != 0) return;
  const TimePoint now = Clock::now();
  if (now - counted_at_.exchange(now) < kCountPeriod && !is_unavailable_) cold_until_ = now + kColdDuration;
}

void PageLoader::run_loop() {
  prctl(PR_SET_TIMERSLACK, 1000UL);
  std::unique_ptr<ReadQueue> queue;  // Its destructor waits for the buffers of `reads_`.
  try {
    queue = file_.open_read_queue(std::reduce(kMaxReadCounts.begin(), kMaxReadCounts.end()));
  } catch (const StorageError& error) {
    spdlog::warn("pages are not loaded ahead, which slows data that is larger than memory: {}", error.what());
    is_unavailable_ = true;
  }
  queue_ = queue.get();
  while (!is_stopping_) {
    for (Load& load : new_loads_.take_all()) {
      Lane& lane = get_lane(load.priority);
      lane.queue.push_back(lane.loads.insert(lane.loads.end(), std::move(load)));
    }
    for (size_t lane_index = 0; lane_index < lanes_.size(); ++lane_index)
      run_steps(static_cast<LoadPriority>(lane_index));
    if (!reads_.empty()) {
      queue_->finish_reads(reads_.size(), kCompletionWait,
                           [this](uint64_t tag, bool has_succeeded) { finish_read(tag, has_succeeded); });
    } else if (std::ranges::all_of(lanes_, [](const Lane& lane) { return lane.queue.empty(); })) {
      wakeup_.wait();
    } else {
      wakeup_.wait(kHeldPagePollInterval);
    }
  }
  queue.reset();
  reads_.clear();
}

void PageLoader::run_steps(LoadPriority priority) {
  Lane& lane = get_lane(priority);
  std::shared_ptr<Snapshot> snapshot;
  while (lane.read_count < kMaxReadCounts[static_cast<size_t>(priority)]) {
    if (lane.steps.empty()) {
      // A long run of cached searches must not hold a snapshot.
      snapshot.reset();
      if (!add_next_roots(lane)) return;
    } else {
      const Step step = lane.steps.back();
      lane.steps.pop_back();
      start_step(step, snapshot);
    }
  }
}

// Returns false if no load can go on.
bool PageLoader::add_next_roots(Lane& lane) {
  if (lane.queue.empty() || is_stopping_) return false;
  const auto load = lane.queue.front();
  const bool is_needed = queue_ != nullptr && !load->ticket.expired();
  if (is_needed && *lane.held_page_count >= max_held_page_count_) return false;
  load->has_more_roots = is_needed && load->search->add_roots(new_steps_);
  push_steps(load, 0);
  if (!load->has_more_roots) lane.queue.pop_front();
  finish_if_done(load);
  return true;
}

void PageLoader::start_step(const Step& step, std::shared_ptr<Snapshot>& snapshot) {
  const PageNumber number = step.target.number;
  const auto visit_cached_page = [&] {
    return cache_.visit_page(
        number, kNewestIndex, PageCache::SearchFrom::kNewest,
        [&](const PageBytes& page, ContentId) { descend(step, page, /*was_cached=*/true); });
  };
  bool is_done = number == 0 || step.load->ticket.expired() || visit_cached_page();
  if (!is_done && !snapshot) {
    snapshot = std::make_shared<Snapshot>(snapshots_.open_snapshot(SnapshotKind::kReader));
    is_done = visit_cached_page();
  }
  if (is_done) {
    --step.load->pending_step_count;
    return finish_if_done(step.load);
  }
  const auto [entry, is_new] = reads_.try_emplace(number);
  Read& read = entry->second;
  read.steps.push_back(step);
  if (!is_new) return;
  read.page = {number, allocate_page_buffer()};
  read.snapshot = snapshot;
  queue_->add_read(get_page_offset(number), *read.page.contents, number);
  Lane& lane = get_lane(step.load->priority);
  ++lane.read_count;
  if (const std::shared_ptr<LoadTicket> ticket = step.load->ticket.lock()) {
    ++ticket->page_count_;
    ++*lane.held_page_count;
  }
}

// An execution that needs a page whose read has failed reads it again, and reports the cause.
void PageLoader::finish_read(PageNumber number, bool has_succeeded) {
  static auto& read_count = metrics::get_counter("quorate_page_reads_total",
                                                 "Pages read from disk into the cache", {{"kind", "ahead"}});
  auto node = reads_.extract(number);
  Read& read = node.mapped();
  --get_lane(read.steps.front().load->priority).read_count;
  read_count.Increment();
  if (read.steps.front().target.tag != SearchStep::kNoDescent) count_needed_read();
  if (has_succeeded && file_.is_page_intact(number, *read.page.contents)) {
    for (const Step& step : read.steps) descend(step, *read.page.contents, /*was_cached=*/false);
    cache_.add_loaded_page(std::move(read.page), [&] { return !read.snapshot->is_spilled(); });
  }
  for (const Step& step : read.steps) {
    --step.load->pending_step_count;
    finish_if_done(step.load);
  }
}

void PageLoader::descend(const Step& step, ConstPageSpan page, bool was_cached) {
  if (step.target.tag == SearchStep::kNoDescent || step.depth == kMaxDepth) return;
  step.load->search->add_children(step.target.tag, page, was_cached, new_steps_);
  push_steps(step.load, step.depth + 1);
}

void PageLoader::push_steps(std::list<Load>::iterator load, uint8_t depth) {
  for (const SearchStep& target : std::views::reverse(new_steps_))
    get_lane(load->priority).steps.push_back({load, target, depth});
  load->pending_step_count += new_steps_.size();
  new_steps_.clear();
}

void PageLoader::finish_if_done(std::list<Load>::iterator load) {
  if (load->has_more_roots || load->pending_step_count != 0) return;
  if (const std::shared_ptr<LoadTicket> ticket = load->ticket.lock()) ticket->complete();
  get_lane(load->priority).loads.erase(load);
}

}  // namespace quorate::storage
