#include "node/admission/overload_controller.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace quorate::node {
namespace {

using std::chrono::milliseconds;
using Seconds = std::chrono::duration<double>;

constexpr Duration kSampleDuration = milliseconds(20);
// The queue that keeps the cluster busy. While writes are refused, each node aims for half of it, plus its
// share of another whole one.
constexpr Duration kTargetQueueDelay = milliseconds(20);
// Pipelines are paused past this queue.
constexpr Duration kPausingQueueDelay = milliseconds(200);
// So many paused connections could hide seconds of work in their sockets. With them, or if the connections'
// first writes alone fill the limit, refusals start when the backlog has not shrunk for kOverfullTimeout, or
// at once if arrivals are twice the completions.
constexpr size_t kMaxPausedConnectionCount = 128;
constexpr Duration kOverfullTimeout = milliseconds(300);
// Clients that time out multiply the load. So refusals start at once if the retries of kRetryPeriod are this
// share of a backlog that would fill the pausing limit.
constexpr int kStormRetryPercent = 10;
constexpr Duration kRetryPeriod = milliseconds(100);
constexpr size_t kMinStormWriteCount = 64;
// While nothing completes there is no queue delay to measure. The writes that arrive in this long are kept.
constexpr Seconds kMaxStallBacklog{1.5};
constexpr Duration kMinStallDuration = milliseconds(200);
// The limit is removed after this long without a refusal.
constexpr Duration kRecoveryDuration = milliseconds(500);
constexpr double kMinWriteCount = 16;
// For one round.
constexpr double kMinLimitFactor = 0.5;
constexpr double kMinRateFactor = 0.9;  // The start of a stall must not lower the estimate much.
constexpr double kMaxLimitFactor = 1.5;
constexpr double kEmptyQueueLimitFactor = 1.3;

}  // namespace

void OverloadController::record_completion(const Completion& completion) {
  ++round_.completion_count;
  round_.last_index = completion.index;
  if (!round_.first_sample_at && (!is_refusing() || completion.submitted_at >= round_.start))
    round_.first_sample_at = completion.completed_at;
  const Duration latency = completion.completed_at - completion.submitted_at;
  round_.total_latency += latency;
  round_.total_queue_delay += std::min(completion.queue_delay, latency);
}

void OverloadController::update_limit(const Load& load, TimePoint now) {
  if (std::exchange(last_refusal_count_, load.refusal_count) != load.refusal_count && load.is_contended)
    last_refusal_at_ = now;
  if (load.outstanding_count == 0 && round_.completion_count == 0) round_.start = now;
  if (is_refusing() ? now - last_refusal_at_ > kRecoveryDuration : round_.start == now) {
    limit_.reset();
    overfull_.reset();
    recent_rounds_ = {};
    retry_count_ = 0;
    round_ = {.start = now, .first_refusal_count = load.refusal_count};
  }
  if (!is_refusing() && detect_storm(load, now)) return start_refusals(now);
  if (!is_refusing() && round_.completion_count == 0 && now - round_.start > kMinStallDuration &&
      load.connection_count >= kMaxPausedConnectionCount &&
      static_cast<double>(load.outstanding_count) > completion_rate_ * kMaxStallBacklog.count()) {
    return start_refusals(now);
  }
  if (!round_.first_sample_at || now - *round_.first_sample_at < kSampleDuration) return;

  round_.has_doubled_load =
      load.outstanding_count > recent_rounds_.back().outstanding_count + round_.completion_count;
  round_.outstanding_count = load.outstanding_count;
  std::shift_left(recent_rounds_.begin(), recent_rounds_.end(), 1);
  round_.end = now;
  const Round& round = recent_rounds_.back() =
      std::exchange(round_, {.start = now, .first_refusal_count = load.refusal_count});
  const uint64_t refusal_count = load.refusal_count - round.first_refusal_count;
  retry_delay_ = round.get_latency() +
                 round.get_latency() * static_cast<int64_t>(refusal_count) / round.completion_count;
  if (recent_rounds_.front().completion_count > 0)
    completion_rate_ = std::max(get_completion_rate(), completion_rate_ * kMinRateFactor);
  min_path_delay_.add_sample(round.get_latency() - round.get_queue_delay(), now);
  if (is_refusing()) return adjust_refusing_limit(refusal_count, load.origin_count);
  if (has_standing_queue() || has_flood()) return set_pausing_limit(load, now);
  limit_.reset();
  overfull_.reset();
}

bool OverloadController::has_standing_queue() const {
  return std::ranges::all_of(recent_rounds_,
                             [](const Round& round) { return round.get_queue_delay() > kTargetQueueDelay; });
}

bool OverloadController::has_flood() const {
  return std::ranges::all_of(recent_rounds_, &Round::has_doubled_load);
}

// A flood delays the completions that would show its queue, so this needs none.
bool OverloadController::detect_storm(const Load& load, TimePoint now) {
  const double min_write_count = completion_rate_ * Seconds(kPausingQueueDelay).count() * 3 / 4;
  const bool is_storm = load.is_contended && load.outstanding_count >= kMinStormWriteCount &&
                        static_cast<double>(load.outstanding_count) > min_write_count &&
                        retry_count_ * 100 >= load.outstanding_count * kStormRetryPercent;
  if (now - retry_period_start_ >= kRetryPeriod) {
    retry_period_start_ = now;
    retry_count_ = 0;
  }
  return is_storm;
}

double OverloadController::get_completion_rate() const {
  int64_t completion_count = 0;
  for (const Round& round : recent_rounds_) completion_count += round.completion_count;
  return static_cast<double>(completion_count) /
         Seconds(recent_rounds_.back().end - recent_rounds_.front().start).count();
}

// Little's law, with the longest recent delay outside the queue.
double OverloadController::estimate_write_count(Duration queue_delay) const {
  Duration path_delay{};
  for (const Round& round : recent_rounds_)
    path_delay = std::max(path_delay, round.get_latency() - round.get_queue_delay());
  return completion_rate_ * Seconds(path_delay + queue_delay).count();
}

void OverloadController::set_pausing_limit(const Load& load, TimePoint now) {
  // A long queue would leave a node that holds a short one no share.
  const Duration queue_delay = load.is_any_node_refusing ? kTargetQueueDelay * 3 / 2 : kPausingQueueDelay;
  // The latency of a flood is not a measure of its path.
  set_limit(has_flood() ? completion_rate_ * Seconds(min_path_delay_.get_minimum() + queue_delay).count()
                        : estimate_write_count(queue_delay),
            /*refuses=*/false);
  // Paused pipelines keep the count near the limit, on either side of it.
  const size_t near_count = limit_->write_count * 3 / 4;
  if (!load.is_contended || load.outstanding_count <= near_count) return overfull_.reset();
  if (load.connection_count < std::min(near_count, kMaxPausedConnectionCount)) return overfull_.reset();
  // If pipelines hold the count at the limit, a lower one says nothing about the writes in their sockets.
  const bool shows_backlog = load.outstanding_count > limit_->write_count * 5 / 4 ||
                             load.outstanding_count < 2 * load.connection_count;
  const bool is_draining =
      overfull_ && shows_backlog && load.outstanding_count < overfull_->outstanding_count * 95 / 100;
  if (!overfull_ || is_draining) overfull_ = {now, load.outstanding_count};
  const bool is_flood = load.outstanding_count > limit_->write_count && has_flood();
  if (is_flood || now - overfull_->since >= kOverfullTimeout) start_refusals(now);
}

// A limit that is too low grows quickly, but one that is too high takes a round of its own latency to fall.
void OverloadController::start_refusals(TimePoint now) {
  set_limit(completion_rate_ * Seconds(min_path_delay_.get_minimum() + kTargetQueueDelay).count(),
            /*refuses=*/true);
  retry_delay_ = std::max(retry_delay_, kPausingQueueDelay);
  last_refusal_at_ = now;
}

void OverloadController::adjust_refusing_limit(uint64_t refusal_count, size_t origin_count) {
  const Round& previous_round = recent_rounds_[recent_rounds_.size() - 2];
  const Round& round = recent_rounds_.back();
  const auto write_count = static_cast<double>(limit_->write_count);
  const auto entry_count =
      static_cast<double>(round.last_index - std::min(previous_round.last_index, round.last_index));
  const double log_rate = previous_round.completion_count == 0
                              ? completion_rate_
                              : entry_count / Seconds(round.end - round.start).count();
  // Nodes and priorities that keep a number of writes in one queue get rates in the same proportion, whatever
  // their round trips.
  const double queued_count = log_rate * Seconds(kTargetQueueDelay).count() * get_weight(priority_) /
                              static_cast<double>(get_weight(Priority::kNormal) * origin_count);
  double factor = (estimate_write_count(kTargetQueueDelay / 2) + queued_count) / write_count;
  if (round.get_queue_delay() < kTargetQueueDelay / 2) factor = std::max(factor, kEmptyQueueLimitFactor);
  if (factor > 1 ? refusal_count == 0 || round.get_queue_delay() > 2 * kTargetQueueDelay
                 : !has_standing_queue())
    return;
  set_limit(write_count * std::clamp(factor, kMinLimitFactor, kMaxLimitFactor), /*refuses=*/true);
}

void OverloadController::set_limit(double write_count, bool refuses) {
  limit_ = {static_cast<size_t>(std::max(write_count, kMinWriteCount)), refuses};
}

}  // namespace quorate::node
