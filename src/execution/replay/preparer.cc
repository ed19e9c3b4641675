#include "execution/replay/preparer.h"

#include <absl/cleanup/cleanup.h>

#include "base/metrics.h"
#include "execution/replay/replay_work.h"
#include "execution/scheduler/command_queue.h"

namespace quorate::execution {
namespace {

constexpr Duration kPausePollInterval = std::chrono::milliseconds(1);
// Each validation of a running attempt visits its whole read set.
constexpr Duration kValidationInterval = std::chrono::milliseconds(100);

}  // namespace

struct Preparer::Preparation {
  CommandId id;
  SharedBytes buffer;  // Backs the views.
  std::string_view work;
  std::string_view inputs;
  Index first_index;     // Of the announcement's first copy, which names it in reports.
  LogPosition position;  // Of the announcement.
  std::optional<std::string_view> reserved_pages;  // See replay_work.
  std::atomic<bool> is_cancelled = false;
  // While it is set, nothing is installed. Changes under the preparer's mutex.
  std::atomic<bool> is_awaited = false;
  TimePoint next_validation_at;  // Owned by the executing thread.

  // Guarded by the preparer's mutex.
  bool is_running = false;
  std::optional<ConflictTable::Watch> watch;
  std::unique_ptr<Attempt> attempt;
};

Preparer::Preparer(Replica& replica, const CrashHistory& crashes, std::function<void()> on_finished)
    : replica_(replica),
      crashes_(crashes),
      on_finished_(std::move(on_finished)),
      workers_({.thread_name = "prepare",
                .max_thread_count = CommandQueue::kMaxRunningCount,
                .concurrency = get_default_concurrency(),
                .run_task = [this] { return run_task(); },
                .get_ready_count = [this] { return queued_count_.load(); }}) {}

std::vector<std::shared_ptr<Preparer::Preparation>> Preparer::match_entries(LogPosition first_position,
                                                                            const DecodedPayload& payload) {
  // A new master starts its tasks afresh.
  if (std::exchange(term_, first_position.term) != first_position.term) cancel_unmatched();
  std::vector<std::shared_ptr<Preparation>> preparations;
  for (size_t offset = 0; offset < payload.entries.size(); ++offset) {
    const Entry& entry = payload.entries[offset];
    std::shared_ptr<Preparation> preparation;
    if (entry.id == kAnnouncementId) {
      const auto announce = std::get<Announce>(decode<Work>(entry.work));
      const Index first_index =
          announce.repeated_index == Index{} ? first_position.index + offset : announce.repeated_index;
      std::shared_ptr<Preparation>& current = unmatched_[announce.id];
      if (current && current->first_index == first_index) continue;
      if (current) current->is_cancelled = true;
      current = std::make_shared<Preparation>(announce.id, payload.buffer, announce.work, entry.inputs,
                                              first_index);
      preparation = current;
    } else if (const auto announced = unmatched_.extract(entry.id)) {
      preparation = announced.mapped();
      if (preparation->work != entry.work || preparation->inputs != entry.inputs) {
        std::exchange(preparation, nullptr)->is_cancelled = true;
      }
    }
    if (!preparation) continue;
    preparations.resize(payload.entries.size());
    preparations[offset] = std::move(preparation);
  }
  return preparations;
}

void Preparer::start(const std::shared_ptr<Preparation>& preparation, LogPosition position,
                     std::optional<std::string_view> reserved_pages) {
  preparation->position = position;
  preparation->reserved_pages = reserved_pages;
  {
    const std::lock_guard lock(mutex_);
    // No entry is being installed now, so the watch sees every write after the attempt's snapshot.
    preparation->watch.emplace(replica_.get_conflicts());
    queue_.emplace_back(preparation);
    ++queued_count_;
  }
  workers_.wake_workers();
}

std::unique_ptr<Attempt> Preparer::take_valid_attempt(Preparation& preparation,
                                                      const WorkerPool& calling_pool) {
  static const metrics::Phase wait_phase("wait_for_prepared");
  static auto& prepared_count = metrics::get_counter(
      "quorate_replay_prepared_total", "Long commands and jobs that were executed ahead of their entry");
  const TimePoint started_at = Clock::now();
  WorkerPool::release_cpu();
  std::unique_lock lock(mutex_);
  preparation.is_awaited = true;
  const absl::Cleanup end_wait = [&] { preparation.is_awaited = false; };
  while (preparation.is_running) {
    if (calling_pool.is_paused()) throw AttemptAbandoned();
    finished_.wait_for(lock, kPausePollInterval);
  }
  wait_phase.observe(Clock::now() - started_at);
  preparation.is_cancelled = true;  // It may still be queued.
  std::unique_ptr<Attempt> attempt = std::move(preparation.attempt);
  if (!attempt || !replica_.is_valid(*attempt)) return nullptr;
  prepared_count.Increment();
  return attempt;
}

void Preparer::cancel_all() {
  workers_.pause();
  cancel_unmatched();
  queue_.clear();
  queued_count_ = 0;
  workers_.resume();
}

void Preparer::poll() {
  static auto& gauge =
      metrics::get_gauge("quorate_queued_preparations", "Announced commands that wait for a thread");
  gauge.Set(static_cast<double>(queued_count_));
  if (queued_count_ > 0) workers_.wake_workers();
}

std::vector<Index> Preparer::list_finished(Term term) const {
  std::vector<Index> indexes;
  const std::lock_guard lock(mutex_);
  for (const FinishedPreparation& finished : finished_preparations_) {
    if (finished.position.term == term && !finished.preparation.expired())
      indexes.push_back(finished.position.index);
  }
  return indexes;
}

void Preparer::cancel_unmatched() {
  for (const auto& [id, preparation] : unmatched_) preparation->is_cancelled = true;
  unmatched_.clear();
}

bool Preparer::run_task() {
  std::unique_lock lock(mutex_);
  if (queue_.empty()) return false;
  const std::shared_ptr<Preparation> preparation = queue_.front().lock();
  queue_.pop_front();
  --queued_count_;
  if (!preparation || preparation->is_cancelled) return true;
  preparation->is_running = true;
  lock.unlock();
  std::unique_ptr<Attempt> attempt = execute_preparation(*preparation);
  lock.lock();
  preparation->attempt = std::move(attempt);
  preparation->is_running = false;
  // One without an attempt is reported too, or the master would wait for what this node will not do.
  std::erase_if(finished_preparations_, [](const auto& finished) { return finished.preparation.expired(); });
  finished_preparations_.push_back({{preparation->first_index, preparation->position.term}, preparation});
  finished_.notify_all();
  lock.unlock();
  on_finished_();
  return true;
}

// No master has finished the work on this snapshot, so the master's memory limits apply.
std::unique_ptr<Attempt> Preparer::execute_preparation(Preparation& preparation) {
  if (crashes_.count_crashes(CrashHistory::make_announcement_key(preparation.id)) > 0) return nullptr;
  std::optional<ReplayingEnvironment> environment;
  const auto check_interrupt = [&] {
    // The checkpoint would wait for this attempt's snapshot.
    if (preparation.is_cancelled || workers_.is_paused() || replica_.is_awaiting_checkpoint() ||
        is_awaited_and_stale(preparation, environment->get_transaction())) {
      throw AttemptAbandoned();
    }
  };
  environment.emplace(preparation.inputs, get_memory_shares().max_working_bytes, check_interrupt);
  try {
    return replay_work(replica_, crashes_, preparation.position,
                       CrashHistory::make_announcement_key(preparation.id), preparation.work, *environment,
                       replica_.get_max_overlay_bytes(), preparation.reserved_pages);
  } catch (const AttemptAbandoned&) {
    return nullptr;
  }
}

// An attempt whose reads are current at its entry repeats what the master finished. Any other may never end.
bool Preparer::is_awaited_and_stale(Preparation& preparation, const storage::PageTransaction& transaction) {
  if (!preparation.is_awaited || Clock::now() < preparation.next_validation_at) return false;
  preparation.next_validation_at = Clock::now() + kValidationInterval;
  const ResourceSet read_set(transaction.get_read_set().begin(), transaction.get_read_set().end());
  const std::lock_guard lock(mutex_);
  return preparation.is_awaited &&
         replica_.get_conflicts().has_write_after(read_set, transaction.get_snapshot().get_index());
}

}  // namespace quorate::execution
