#include "storage/loading/load_thread.h"

#include <spdlog/spdlog.h>
#include <sys/prctl.h>

#include <algorithm>
#include <numeric>
#include <ranges>

#include "base/cpu/cpu_assignment.h"
#include "base/error.h"
#include "base/metrics.h"
#include "base/thread.h"

namespace quorate::storage {
namespace {

using std::chrono::microseconds;
using std::chrono::milliseconds;

// By priority. A deeper queue only lengthens each read.
constexpr std::array<size_t, 5> kMaxReadCounts = {96, 96, 48, 64, 32};
// The CPU's cache misses overlap among this many steps.
constexpr size_t kStepsPerGroup = 16;
// Of one priority, before its reads are submitted and the others have their turn.
constexpr int kMaxGroupsPerTurn = 12;
// SQLite's limit. It also ends a cycle among reused pages.
constexpr uint8_t kMaxDepth = 20;
// A wake-up costs more than a read, so the thread waits this long for all of the running ones. New loads wait
// for it too.
constexpr Duration kCompletionWait = microseconds(120);
constexpr Duration kHeldPagePollInterval = milliseconds(1);

bool is_for_writes(LoadPriority priority) {
  return priority <= LoadPriority::kJob;
}

}  // namespace

LoadThread::LoadThread(PageLoader& loader, DatabaseFile& file, PageCache& cache, SnapshotRegistry& snapshots,
                       size_t max_held_page_count)
    : loader_(loader),
      file_(file),
      cache_(cache),
      snapshots_(snapshots),
      max_held_page_count_(max_held_page_count) {}

std::shared_ptr<LoadTicket> LoadThread::start_load(std::unique_ptr<PageSearch> search, LoadPriority priority,
                                                   std::function<void()> on_progress) {
  std::call_once(thread_start_, [this] { thread_ = start_thread("page_loader", [this] { run_loop(); }); });
  const size_t part_count = search->get_tracked_part_count();
  auto ticket =
      std::make_shared<LoadTicket>(get_lane(priority).held_page_count, part_count, std::move(on_progress));
  if (new_loads_.push({.ticket = ticket,
                       .search = std::move(search),
                       .priority = priority,
                       .part_step_counts = std::vector<uint32_t>(part_count)}))
    wakeup_.notify();
  return ticket;
}

void LoadThread::stop() {
  is_stopping_ = true;
  wakeup_.close();
  std::call_once(thread_start_, [] {});
  if (thread_.joinable()) thread_.join();
}

void LoadThread::run_loop() {
  prctl(PR_SET_TIMERSLACK, 1000UL);
  request_short_time_slice();
  register_foreground_thread();
  std::unique_ptr<ReadQueue> queue;  // Its destructor waits for the buffers of `reads_`.
  try {
    queue = file_.open_read_queue(std::reduce(kMaxReadCounts.begin(), kMaxReadCounts.end()));
  } catch (const StorageError& error) {
    if (!loader_.is_unavailable_.exchange(true))
      spdlog::warn("pages are not loaded ahead, which slows data that is larger than memory: {}",
                   error.what());
  }
  queue_ = queue.get();
  while (!is_stopping_) {
    for (Load& load : new_loads_.take_all()) {
      Lane& lane = get_lane(load.priority);
      lane.queue.push_back(lane.loads.insert(lane.loads.end(), std::move(load)));
    }
    bool has_more_steps = false;
    for (size_t lane_index = 0; lane_index < lanes_.size(); ++lane_index)
      has_more_steps |= run_steps(static_cast<LoadPriority>(lane_index));
    report_parts();
    if (!reads_.empty()) {
      queue_->finish_reads(has_more_steps ? 0 : reads_.size(), kCompletionWait,
                           [this](uint64_t tag, bool has_succeeded) { finish_read(tag, has_succeeded); });
    } else if (has_more_steps) {
      continue;
    } else if (std::ranges::all_of(lanes_, [](const Lane& lane) { return lane.queue.empty(); })) {
      wakeup_.wait();
    } else {
      wakeup_.wait(kHeldPagePollInterval);
    }
  }
  queue.reset();
  reads_.clear();
}

// Returns true if it has ended only because its turn is over.
bool LoadThread::run_steps(LoadPriority priority) {
  Lane& lane = get_lane(priority);
  std::shared_ptr<Snapshot> snapshot;
  for (int group_count = 0; group_count < kMaxGroupsPerTurn; ++group_count) {
    const size_t max_count =
        std::min(kStepsPerGroup, kMaxReadCounts[static_cast<size_t>(priority)] - lane.read_count);
    if (max_count == 0) return false;
    for (size_t part_count = 0; lane.steps.size() < max_count && part_count < kStepsPerGroup; ++part_count) {
      snapshot.reset();  // A part may compile a statement, which must not hold a snapshot.
      if (add_next_roots(lane)) continue;
      if (lane.steps.empty()) return false;
      break;
    }
    absl::InlinedVector<Step, kStepsPerGroup> steps;
    absl::InlinedVector<PageNumber, kStepsPerGroup> numbers;
    for (; steps.size() < max_count && !lane.steps.empty(); lane.steps.pop_back())
      numbers.push_back(steps.emplace_back(lane.steps.back()).target.number);
    if (!snapshot) snapshot = std::make_shared<Snapshot>(snapshots_.open_snapshot(SnapshotKind::kReader));
    std::array<const PageBytes*, kStepsPerGroup> pages{};
    {
      const PageCache::ReadGuard guard(cache_.get_reclaimer());
      cache_.find_newest_pages(numbers, pages);
      for (size_t index = 0; index < steps.size(); ++index) {
        // A lookup also keeps the page from being evicted before its use.
        const PageVersion* version = pages[index] == nullptr
                                         ? nullptr
                                         : cache_.find_guarded_version(numbers[index], Index{UINT64_MAX},
                                                                       PageCache::SearchFrom::kNewest);
        pages[index] = version == nullptr ? nullptr : get_annotated_page(version);
        if (version != nullptr) descend(steps[index], *pages[index], /*was_cached=*/true);
      }
    }
    for (size_t index = 0; const Step& step : steps) {
      const bool is_done =
          pages[index++] != nullptr || step.target.number == 0 || step.load->ticket.expired();
      is_done ? finish_step(step) : start_read(step, snapshot);
    }
  }
  return true;
}

// Returns false if no load can go on.
bool LoadThread::add_next_roots(Lane& lane) {
  if (lane.queue.empty() || is_stopping_) return false;
  const auto load = lane.queue.front();
  const bool is_needed = queue_ != nullptr && !load->ticket.expired();
  if (is_needed && *lane.held_page_count >= max_held_page_count_) return false;
  load->has_more_roots = is_needed && load->search->add_roots(new_steps_);
  if (!load->has_more_roots) lane.queue.pop_front();
  // The part itself counts as a step, of which the roots are the children.
  const Step part{.load = load, .part_index = load->started_part_count++};
  ++load->pending_step_count;
  if (part.part_index < load->part_step_counts.size()) ++load->part_step_counts[part.part_index];
  push_steps(part);
  finish_step(part);
  return true;
}

void LoadThread::start_read(const Step& step, const std::shared_ptr<Snapshot>& snapshot) {
  const PageNumber number = step.target.number;
  const auto [entry, is_new] = reads_.try_emplace(number);
  Read& read = entry->second;
  read.steps.push_back(step);
  if (!is_new) return;
  read.page = {number, allocate_page_buffer()};
  read.snapshot = snapshot;
  read.started_at = Clock::now();
  queue_->add_read(get_page_offset(number), *read.page.contents, number);
  if (is_for_writes(step.load->priority)) {
    loader_.count_needed_read();
    loader_.record_read_page(number, /*is_blocking=*/false);
  }
  Lane& lane = get_lane(step.load->priority);
  ++lane.read_count;
  if (const std::shared_ptr<LoadTicket> ticket = step.load->ticket.lock()) {
    ++ticket->page_count_;
    ++*lane.held_page_count;
  }
}

// An execution that needs a page whose read has failed reads it again, and reports the cause.
void LoadThread::finish_read(PageNumber number, bool has_succeeded) {
  static auto& read_count = metrics::get_counter("quorate_page_reads_total",
                                                 "Pages read from disk into the cache", {{"kind", "ahead"}});
  auto node = reads_.extract(number);
  Read& read = node.mapped();
  --get_lane(read.steps.front().load->priority).read_count;
  read_count.Increment();
  loader_.record_read_duration(read.started_at, Clock::now());
  if (has_succeeded && file_.is_page_intact(number, *read.page.contents)) {
    for (const Step& step : read.steps) descend(step, *read.page.contents, /*was_cached=*/false);
    cache_.add_loaded_page(std::move(read.page), [&] { return !read.snapshot->is_spilled(); });
  }
  for (const Step& step : read.steps) finish_step(step);
}

void LoadThread::descend(const Step& step, ConstPageSpan page, bool was_cached) {
  if (step.target.tag == SearchStep::kNoDescent || step.depth > kMaxDepth) return;
  step.load->search->add_children(step.target.tag, page, was_cached, new_steps_);
  push_steps(step);
}

void LoadThread::push_steps(const Step& parent) {
  Load& load = *parent.load;
  for (const SearchStep& target : std::views::reverse(new_steps_)) {
    get_lane(load.priority)
        .steps.push_back({parent.load, target, parent.part_index, static_cast<uint8_t>(parent.depth + 1)});
  }
  load.pending_step_count += new_steps_.size();
  if (parent.part_index < load.part_step_counts.size())
    load.part_step_counts[parent.part_index] += new_steps_.size();
  new_steps_.clear();
}

void LoadThread::finish_step(const Step& step) {
  Load& load = *step.load;
  if (--load.pending_step_count == 0 && !load.has_more_roots) {
    if (const std::shared_ptr<LoadTicket> ticket = load.ticket.lock()) ticket->complete();
    get_lane(load.priority).loads.erase(step.load);
    return;
  }
  if (step.part_index >= load.part_step_counts.size() || --load.part_step_counts[step.part_index] != 0)
    return;
  if (const std::shared_ptr<LoadTicket> ticket = load.ticket.lock())
    ticket->complete_parts_[step.part_index] = true;
  if (std::exchange(load.advanced_turn, turn_) != turn_) advanced_tickets_.push_back(load.ticket);
}

// Ends a turn.
void LoadThread::report_parts() {
  for (const std::weak_ptr<LoadTicket>& advanced : advanced_tickets_) {
    const std::shared_ptr<LoadTicket> ticket = advanced.lock();
    if (ticket && !ticket->is_complete() && ticket->on_progress_) ticket->on_progress_();
  }
  advanced_tickets_.clear();
  ++turn_;
}

}  // namespace quorate::storage
