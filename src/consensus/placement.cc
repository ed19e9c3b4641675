#include "consensus/placement.h"

#include <algorithm>
#include <utility>

namespace quorate::consensus {
namespace {

// A move must save this much, and a fifth of the successor's round trip up to the second limit.
constexpr uint64_t kMinGainUs = 3'000;
constexpr uint64_t kMaxRequiredGainUs = 20'000;

}  // namespace

bool Placement::can_succeed(NodeId id) const {
  const Progress* follower = replicator_.find_follower(id);
  return follower != nullptr && follower->is_caught_up(context_.now) && peers_.get_placement_cost_us(id) &&
         context_.get_quorum().get_memberships().back().has_voter(id);
}

std::optional<NodeId> Placement::choose_successor(NodePredicate candidates) const {
  // A neighbour has the whole log a round trip earlier, and keeps the master near the same clients.
  const auto get_cost_us = [&](NodeId id) {
    return *peers_.get_placement_cost_us(id) + (peers_.is_in_own_site(id) ? 0 : kMinGainUs);
  };
  std::optional<NodeId> best;
  for (const NodeId id : context_.get_quorum().get_voters()) {
    if (!candidates(id) || !can_succeed(id)) continue;
    if (!best || get_cost_us(id) < get_cost_us(*best)) best = id;
  }
  return best;
}

// A follower's hang looks like a long command until the follower detects it. There is no need to wait for
// that if a voter that reaches more voters has already executed what this master cannot commit.
std::optional<NodeId> Placement::find_better_connected_voter() {
  const Index commit_index = context_.log.get_commit_index();
  const auto successor = choose_successor([&](NodeId id) {
    const PeerStatus* status = peers_.find_status(id);
    return status != nullptr && replicator_.find_follower(id)->get_vote() > commit_index &&
           status->reachable_voter_count > peers_.count_reachable_voters();
  });
  if (std::exchange(commit_index_, commit_index) != commit_index || !successor) progress_time_ = context_.now;
  if (context_.now - progress_time_ < kQuorumTimeout) return std::nullopt;
  progress_time_ = context_.now;
  return successor;
}

std::optional<NodeId> Placement::propose_move() {
  if (const auto successor = find_better_connected_voter()) return successor;
  const TimePoint now = context_.now;
  const auto own_cost_us = peers_.get_placement_cost_us(context_.self);
  const auto successor = choose_successor([&](NodeId id) {
    const auto cost_us = peers_.get_placement_cost_us(id);
    return own_cost_us && cost_us && *cost_us < *own_cost_us &&
           *own_cost_us - *cost_us > std::clamp(*cost_us / 5, kMinGainUs, kMaxRequiredGainUs);
  });
  if (!successor) {
    misplaced_since_.reset();
    return std::nullopt;
  }
  if (!misplaced_since_) misplaced_since_ = now;
  // A slow disk has been observed for kSlowDiskPeriod already, and keeps its penalty, so the mastership
  // cannot return.
  const bool is_urgent =
      !has_proposed_move_ && context_.log_health.is_slow() &&
      std::chrono::microseconds(*peers_.get_placement_cost_us(*successor)) < kSlowDiskPenalty;
  if (!is_urgent && (now - *misplaced_since_ < kPlacementHoldPeriod || now < quiet_end_)) return std::nullopt;
  has_proposed_move_ = true;
  quiet_end_ = now + kPlacementCooldown;
  return successor;
}

}  // namespace quorate::consensus
