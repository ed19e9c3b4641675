#include "node/admission/admission.h"

#include <algorithm>
#include <random>

#include "base/memory/memory_shares.h"
#include "base/metrics.h"
#include "base/sqlstate.h"

namespace quorate::node {
namespace {

using std::chrono::milliseconds;

// So few connections are held back well enough by the depth of their pipelines.
constexpr size_t kMinContendingConnectionCount = 3;
// So many connections may have a write outstanding, however small the window is. Without a bound, a storm of
// connections with one write each would not be limited.
constexpr size_t kGuaranteedConnectionCount = 16;
constexpr Duration kContentionHoldPeriod = milliseconds(1000);
constexpr Duration kMinRetryDelay = milliseconds(5);
constexpr Duration kMaxRetryDelay = milliseconds(1000);

std::array<prometheus::Gauge*, kPriorityCount> get_priority_gauges(const std::string& name,
                                                                   const std::string& help) {
  const auto get_gauge = [&](const char* priority) {
    return &metrics::get_gauge(name, help, {{"priority", priority}});
  };
  return {get_gauge("high"), get_gauge("normal"), get_gauge("low")};
}

}  // namespace

Error make_busy_error(Duration retry_delay) {
  static auto& refusal_count =
      metrics::get_counter("quorate_busy_refusals_total", "Writes refused with 53000");
  refusal_count.Increment();
  thread_local std::minstd_rand random{std::random_device()()};
  const int64_t delay_ms = std::clamp(retry_delay, kMinRetryDelay, kMaxRetryDelay) / milliseconds(1);
  return {sqlstate::kBusy, "the cluster is overloaded",
          fmt::format("retry_after_ms={}", std::uniform_int_distribution(delay_ms, 3 * delay_ms)(random))};
}

std::optional<Error> Admission::admit_write(Priority priority, size_t connection_write_count) {
  PriorityClass& target = get_class(priority);
  if (has_room(target, connection_write_count)) {
    ++target.outstanding_count;
    // Otherwise a flood would pass as a few connections until the network thread has counted them.
    if (connection_write_count == 0) ++target.busy_connection_count;
    return std::nullopt;
  }
  ++target.refusal_count;
  return make_busy_error(target.retry_delay);
}

bool Admission::has_room(const PriorityClass& target, size_t connection_write_count) const {
  const size_t outstanding_count = target.outstanding_count;
  const size_t window_size = target.window_size;
  if (outstanding_count >= get_memory_shares().outstanding_write_count) return false;
  if (outstanding_count < window_size) return true;
  // Deep pipelines may fill the window, but a connection with far less than an equal share is admitted.
  const size_t connection_count = std::max<size_t>(target.busy_connection_count, 1);
  if (connection_write_count < window_size / connection_count / 4) return true;
  if (connection_write_count == 0 && connection_count < kGuaranteedConnectionCount) return true;
  return !is_contended_ && !has_contending_connections();
}

bool Admission::has_contending_connections() const {
  size_t connection_count = 0;
  for (const PriorityClass& priority_class : classes_)
    connection_count += priority_class.busy_connection_count;
  return connection_count >= kMinContendingConnectionCount;
}

void Admission::record_commit(Priority priority, TimePoint submitted_at, Index index, TimePoint now) {
  PriorityClass& target = get_class(priority);
  const double fair_share =
      get_weight(priority) / static_cast<double>(get_weight(Priority::kNormal) * origin_count_);
  if (!target.window.record_completion({submitted_at, now, latency_floor_, fair_share, target.refusal_count,
                                        target.outstanding_count, index})) {
    return;
  }
  target.publish_window();
}

void Admission::record_retry(Priority priority, TimePoint now) {
  PriorityClass& target = get_class(priority);
  if (target.window.record_retry(target.outstanding_count, now)) target.publish_window();
}

void Admission::check_backlogs(TimePoint now) {
  if (has_contending_connections()) contended_until_ = now + kContentionHoldPeriod;
  is_contended_ = now < contended_until_;
  for (PriorityClass& target : classes_) {
    if (target.window.check_backlog(target.outstanding_count, now)) target.publish_window();
  }
}

void Admission::restart_measurement(TimePoint now) {
  for (PriorityClass& priority_class : classes_) priority_class.window.restart_measurement(now);
}

void Admission::update_metrics() const {
  static const auto outstanding_gauges =
      get_priority_gauges("quorate_outstanding_writes", "Admitted writes that have no outcome yet");
  static const auto window_gauges =
      get_priority_gauges("quorate_write_window", "The limit on outstanding writes, or 0 without overload");
  for (size_t index = 0; index < classes_.size(); ++index) {
    outstanding_gauges[index]->Set(static_cast<double>(classes_[index].outstanding_count));
    window_gauges[index]->Set(static_cast<double>(classes_[index].window.get_size().value_or(0)));
  }
}

}  // namespace quorate::node
