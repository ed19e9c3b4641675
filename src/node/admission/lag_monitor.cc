#include "node/admission/lag_monitor.h"

#include <algorithm>

namespace quorate::node {
namespace {

// An idle master sends no probes.
constexpr Duration kQuorumLagLifetime = std::chrono::milliseconds(500);
// A follower that is further behind drops probes, and so underestimates its lag later.
constexpr size_t kMaxPendingProbeCount = 1024;

}  // namespace

void LagMonitor::record_probe(const Probe& probe, TimePoint now) {
  const TimePoint sent_at(std::chrono::microseconds(probe.send_time_us));
  const TimePoint due_at = sent_at + probe_delay_.add_sample(now - sent_at, now);
  if (pending_probes_.size() < kMaxPendingProbeCount)
    pending_probes_.emplace_back(probe.installed_index, due_at);
  last_probe_wait_ = now - due_at;
  has_new_probe_ = true;
  quorum_lag_ = std::chrono::microseconds(probe.quorum_lag_us);
  quorum_lag_time_ = now;
}

std::optional<Duration> LagMonitor::update_own_lag(Index installed_index, TimePoint now) {
  while (!pending_probes_.empty() && pending_probes_.front().first <= installed_index)
    pending_probes_.pop_front();
  // A probe that has waited for the link may arrive after its index, and later batches wait as long.
  own_lag_ = now - quorum_lag_time_ < kQuorumLagLifetime ? last_probe_wait_ : Duration();
  if (!pending_probes_.empty()) own_lag_ = std::max(own_lag_, now - pending_probes_.front().second);
  return std::exchange(has_new_probe_, false) ? std::optional(own_lag_) : std::nullopt;
}

LagMonitor::Probe LagMonitor::make_probe(Index installed_index, const consensus::Quorum& quorum,
                                         consensus::NodePredicate reachable_nodes, TimePoint now) {
  std::vector<Duration> lags(1);
  for (const auto& [follower, lag] : follower_lags_) lags.push_back(lag);
  std::ranges::sort(lags);
  const auto lowest = std::ranges::find_if(lags, [&](Duration max_lag) {
    return quorum.is_reached([&](NodeId node) {
      const auto found = follower_lags_.find(node);
      return reachable_nodes(node) && (found == follower_lags_.end() || found->second <= max_lag);
    });
  });
  quorum_lag_ = lowest == lags.end() ? Duration() : *lowest;
  quorum_lag_time_ = now;
  return {installed_index, static_cast<uint64_t>(quorum_lag_ / std::chrono::microseconds(1)),
          now.time_since_epoch() / std::chrono::microseconds(1)};
}

Duration LagMonitor::get_quorum_lag(TimePoint now) const {
  return now - quorum_lag_time_ < kQuorumLagLifetime ? quorum_lag_ : Duration();
}

}  // namespace quorate::node
