#include "execution/master/sequencer.h"

#include <sys/prctl.h>

#include "base/metrics.h"
#include "base/thread.h"
#include "execution/result_memory.h"

namespace quorate::execution {
namespace {

// A batch costs every node a flush and several wake-ups, so the pause after one grows with its size. A
// command that arrives at an idle master does not wait.
constexpr Duration kMinBatchInterval = std::chrono::microseconds(400);
constexpr Duration kBatchIntervalPerEntry = std::chrono::microseconds(14);
constexpr Duration kMaxBatchInterval = std::chrono::milliseconds(2);
constexpr size_t kTargetBatchBytes = 256 * kKiB;

}  // namespace

Sequencer::Sequencer(Replica& replica, Term term, OriginId origin,
                     std::function<void(ExecutedBatch)> on_sealed)
    : replica_(replica),
      term_(term),
      origin_(origin),
      on_sealed_(std::move(on_sealed)),
      seal_thread_(start_thread("seal", [this] {
        prctl(PR_SET_TIMERSLACK, 1);
        while (seal_wakeup_.wait()) {
          const TimePoint sealed_at = Clock::now();
          const Duration interval = kMinBatchInterval + kBatchIntervalPerEntry * seal_batches();
          std::this_thread::sleep_until(sealed_at + std::min(interval, kMaxBatchInterval));
        }
      })) {}

Sequencer::~Sequencer() {
  seal_wakeup_.close();
}

Sequencer::ValidationResult Sequencer::sequence(const Task& task, std::string_view inputs, Attempt& attempt) {
  std::unique_lock lock(mutex_);
  if (!replica_.is_valid(attempt)) return ValidationResult::kConflict;
  if (find_older_reservation(task, attempt.write_set) != 0) return ValidationResult::kReserved;

  const Index dependency = replica_.find_dependency(attempt);
  const Index index = replica_.install(attempt);
  if (!task.long_task) last_short_index_.store(index, std::memory_order_relaxed);
  const bool was_empty = open_batches_.empty();
  if (was_empty || open_batches_.back().encoded_entries.size() >= kTargetBatchBytes) {
    open_batches_.push_back({.first_index = index});
  }
  OpenBatch& batch = open_batches_.back();
  batch.last_index = index;
  const uint64_t distance = index - dependency;
  encode_to(batch.encoded_entries,
            Entry{task.id, task.work, inputs,
                  distance <= kMaxDependencyDistance ? static_cast<uint32_t>(distance) : 0, attempt.digest});
  if (task.id.origin == origin_)
    batch.own_results.push_back({task.id.number, index, retain_result(std::move(attempt.result))});
  lock.unlock();
  if (was_empty) seal_wakeup_.notify();
  return ValidationResult::kValid;
}

bool Sequencer::is_valid(const Attempt& attempt) {
  const std::lock_guard lock(mutex_);
  return replica_.is_valid(attempt);
}

Sequencer::ValidationResult Sequencer::validate_and_reserve(Task& task, const Attempt& attempt) {
  const std::lock_guard lock(mutex_);
  if (find_older_reservation(task, attempt.write_set) != 0) return ValidationResult::kReserved;
  add_to_reservation(task, attempt.read_set, attempt.snapshot_index);
  return replica_.is_valid(attempt) ? ValidationResult::kValid : ValidationResult::kConflict;
}

void Sequencer::announce(const Task& task, std::string_view inputs) {
  sequence_internal_work({.id = kAnnouncementId, .long_task = task.long_task}, Announce{task.id, task.work},
                         inputs);
}

void Sequencer::advance_request_horizon(int64_t time_ms) {
  sequence_internal_work({.id = kRequestHorizonId}, AdvanceRequestHorizon{time_ms}, {});
}

void Sequencer::sequence_internal_work(Task task, const Work& work, std::string_view inputs) {
  task.work = encode(work);
  const auto ignore_interrupts = [] {};
  ReplayingEnvironment environment({}, 0, ignore_interrupts);
  Attempt attempt(replica_.get_pages(), work, environment, 0);
  attempt.read_set.clear();  // Not even a schema change invalidates it.
  sequence(task, inputs, attempt);
}

void Sequencer::reserve(Task& task, std::span<const Resource> resources, Index snapshot_index) {
  const std::lock_guard lock(mutex_);
  add_to_reservation(task, resources, snapshot_index);
}

void Sequencer::reserve_everything(Task& task) {
  const std::lock_guard lock(mutex_);
  get_reservation(task).has_everything = true;
}

void Sequencer::release(const Task& task) {
  const std::lock_guard lock(mutex_);
  reservations_.erase(task.reservation_ticket);
}

Sequencer::Reservation& Sequencer::get_reservation(Task& task) {
  if (task.reservation_ticket == 0) task.reservation_ticket = ++last_ticket_;
  return reservations_[task.reservation_ticket];
}

void Sequencer::add_to_reservation(Task& task, std::span<const Resource> resources, Index snapshot_index) {
  absl::flat_hash_set<Resource>& reserved = get_reservation(task).resources;
  reserved.insert(resources.begin(), resources.end());
  if (!task.long_task) return;
  const std::vector<Resource> split_pages =
      replica_.get_conflicts().find_split_pages(resources, snapshot_index);
  reserved.insert(split_pages.begin(), split_pages.end());
}

uint64_t Sequencer::find_blocking_ticket(Task& task, std::span<const Resource> write_set) {
  const std::lock_guard lock(mutex_);
  if (task.reservation_ticket == 0) task.reservation_ticket = ++last_ticket_;
  return find_older_reservation(task, write_set);
}

uint64_t Sequencer::find_older_reservation(const Task& task, std::span<const Resource> write_set) const {
  for (const auto& [ticket, reservation] : reservations_) {
    if (task.reservation_ticket != 0 && ticket >= task.reservation_ticket) break;
    for (const Resource resource : write_set) {
      if (reservation.has_everything || reservation.resources.contains(resource)) return ticket;
    }
  }
  return 0;
}

int64_t Sequencer::seal_batches() {
  static const metrics::Phase phase("compress");
  const std::lock_guard seal_lock(seal_mutex_);
  std::deque<OpenBatch> batches;
  {
    const std::lock_guard lock(mutex_);
    batches.swap(open_batches_);
  }
  for (OpenBatch& open : batches) {
    const TimePoint started_at = Clock::now();
    Batch batch{.term = term_,
                .first_index = open.first_index,
                .last_index = open.last_index,
                .payload = make_payload(open.encoded_entries)};
    phase.observe(Clock::now() - started_at);
    replica_.end_batch({batch.last_index, term_});
    on_sealed_({std::move(batch), std::move(open.own_results)});
  }
  return batches.empty() ? 0
                         : static_cast<int64_t>(batches.back().last_index - batches.front().first_index + 1);
}

}  // namespace quorate::execution
