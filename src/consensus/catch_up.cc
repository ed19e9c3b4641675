#include "consensus/catch_up.h"

#include <algorithm>
#include <utility>

namespace quorate::consensus {
namespace {

// Half of the transfer's rate limit, since pages that change meanwhile are sent again.
constexpr double kSnapshotBytesPerSecond = 100.0 * kMiB;
constexpr double kMinSpeedup = 2;
// A transfer may take this many times as long as the replay has been measured.
constexpr double kMaxExtrapolation = 20;
// New commits lengthen the estimate of a replay by at most this factor.
constexpr double kMaxLoadFactor = 4;
constexpr Duration kCommitSampleInterval = 1s;
// A longer wait for one batch is a long command or a hung disk, and says nothing about the other batches.
constexpr Duration kExecutionStallTimeout = 1s;
// A peer is current if its lag is at most this node's divided by this.
constexpr uint64_t kCurrentLagDivisor = 8;
// Spares the master if another node of its site can be the source.
constexpr Duration kMasterSourcePenalty = 3ms;

Index get_applied_index(const PeerStatus& status) {
  return std::min(status.committed.index, status.voted_index);
}

}  // namespace

void CatchUp::run_timers() {
  const TimePoint now = context_.now;
  if (now - sample_time_ < kTickInterval) return;
  const Duration step = now - std::exchange(sample_time_, now);
  const LocalLog& log = context_.log;
  const Index commit_index = log.get_cluster_commit_index();
  const bool has_progress = std::exchange(executed_index_, log.get_executed_index()) != executed_index_;
  if (executed_index_ < log.get_end().index) batch_time_ += step;
  const Duration finished_time = has_progress ? std::exchange(batch_time_, {}) : Duration();

  if (executed_index_ >= commit_index) {
    backlog_.reset();
    if (snapshot_time_ && now - *snapshot_time_ >= kSnapshotCooldown) snapshot_time_.reset();
  } else if (!backlog_) {
    backlog_ = {executed_index_, {}, {commit_index, now}, {commit_index, now}};
  } else if (finished_time < kExecutionStallTimeout) {
    backlog_->execution_time += finished_time;
  }
  if (backlog_ && now - backlog_->newer_commit.time >= kCommitSampleInterval) {
    backlog_->older_commit = std::exchange(backlog_->newer_commit, {commit_index, now});
  }
}

// Returns the time by which skipping the entries up to `index` would shorten the replay, or 0 if unknown.
CatchUp::Seconds CatchUp::estimate_replay_time(Index index) const {
  if (!backlog_ || backlog_->execution_time == Duration() || index <= executed_index_) return {};
  const uint64_t sample_count = executed_index_ - backlog_->first_executed_index;
  if (sample_count < context_.options.min_replay_sample_count) return {};
  const double replay_rate = static_cast<double>(sample_count) / Seconds(backlog_->execution_time).count();
  const double commit_rate =
      static_cast<double>(context_.log.get_cluster_commit_index() - backlog_->older_commit.index) /
      Seconds(context_.now - backlog_->older_commit.time).count();
  return Seconds(static_cast<double>(index - executed_index_) /
                 std::max(replay_rate - commit_rate, replay_rate / kMaxLoadFactor));
}

Index CatchUp::get_min_current_index(Index commit_index) const {
  return commit_index - (commit_index - std::min(commit_index, executed_index_)) / kCurrentLagDivisor;
}

// Installing a snapshot restarts the node. That cannot stall the
// cluster if they commit without it, and without any other node that may restart for the same reason.
bool CatchUp::has_quorum_of_current_peers() const {
  const Index min_index = get_min_current_index(context_.log.get_cluster_commit_index());
  return Quorum(recovery_.get_memberships()).is_reached([&](NodeId id) {
    const PeerStatus* status = peers_.find_status(id);
    return status != nullptr && status->is_following && get_applied_index(*status) >= min_index;
  });
}

std::optional<NodeId> CatchUp::find_snapshot_source(Index min_index, NodeId preferred) const {
  if (context_.conflicting_commit) return std::nullopt;
  std::vector<std::pair<Duration, NodeId>> sources;
  for (const NodeId id : peers_.get_peers_by_distance()) {
    const PeerStatus& status = *peers_.find_status(id);
    if (!status.is_state_intact || get_applied_index(status) < min_index ||
        recovery_.is_abandoned(status.get_history()))
      continue;
    if (id == preferred) return id;
    sources.emplace_back(*peers_.get_round_trip(id), id);
  }
  if (context_.missing_index) remove_lagging_sources(sources);
  if (sources.empty()) return std::nullopt;
  if (!has_quorum_of_current_peers()) return choose_own_source(sources);
  for (auto& [cost, id] : sources) cost += id == context_.master ? kMasterSourcePenalty : 0ms;
  return std::ranges::min(sources).second;
}

// A node that was cut off together with this one may be a few entries ahead, and not yet have reported that
// it needs a snapshot too. Its state would cost a restart, and no log would reach back to that either.
void CatchUp::remove_lagging_sources(std::vector<std::pair<Duration, NodeId>>& sources) const {
  const auto get_index = [&](const auto& source) {
    return get_applied_index(*peers_.find_status(source.second));
  };
  // Without a master, no reachable node may have the commits, or ever get them.
  Index latest_index = context_.master ? context_.log.get_cluster_commit_index() : Index();
  for (const auto& source : sources) latest_index = std::max(latest_index, get_index(source));
  const Index min_index = get_min_current_index(latest_index);
  std::erase_if(sources, [&](const auto& source) { return get_index(source) < min_index; });
}

// Writes wait for the snapshots, and one source serves its receivers in turn. So the voters of a site take
// different nodes of the nearest source's site.
NodeId CatchUp::choose_own_source(const std::vector<std::pair<Duration, NodeId>>& sources) const {
  const Quorum& quorum = context_.get_quorum();
  const auto get_site = [&](NodeId id) {
    const Member* member = quorum.find_member(id);
    return member != nullptr ? member->config.site : std::string();
  };
  const NodeId nearest_id = std::ranges::min(sources).second;
  std::vector<NodeId> ids;
  for (const auto& [round_trip, id] : sources) {
    if (get_site(id) == get_site(nearest_id)) ids.push_back(id);
  }
  std::ranges::sort(ids);
  const size_t rank = std::ranges::count_if(
      quorum.get_voters(), [&](NodeId id) { return id < context_.self && peers_.is_in_own_site(id); });
  return ids[rank % ids.size()];
}

std::optional<SnapshotProposal> CatchUp::propose_snapshot() const {
  if (!is_far_behind() || batch_time_ >= kExecutionStallTimeout) return std::nullopt;
  const Seconds transfer_time =
      std::min(estimate_replay_time(context_.log.get_cluster_commit_index()) / kMinSpeedup,
               Seconds(backlog_->execution_time) * kMaxExtrapolation) -
      context_.options.snapshot_overhead;
  if (transfer_time <= Seconds() || !has_quorum_of_current_peers()) return std::nullopt;
  const Index min_index = get_min_current_index(context_.log.get_cluster_commit_index());
  const std::optional<NodeId> source = find_snapshot_source(min_index);
  if (!source) return std::nullopt;
  return {{*source, min_index, static_cast<uint64_t>(transfer_time.count() * kSnapshotBytesPerSecond)}};
}

bool CatchUp::is_far_behind() const {
  return !snapshot_time_ && !context_.conflicting_commit && context_.master != context_.self &&
         !context_.missing_index && !context_.log.get_refusal() &&
         estimate_replay_time(context_.log.get_cluster_commit_index()) >
             context_.options.snapshot_overhead / 2;
}

bool CatchUp::accept_snapshot(Index index) {
  const bool is_useful = is_far_behind() && index > context_.log.get_executed_index() &&
                         estimate_replay_time(index) > context_.options.snapshot_overhead / 2;
  snapshot_time_ = context_.now;
  return is_useful && has_quorum_of_current_peers();
}

}  // namespace quorate::consensus
