#include "consensus/peer_monitor.h"

#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <utility>

namespace quorate::consensus {
namespace {

// For each share of the CPU time that is stolen, beyond the free one.
constexpr Duration kStolenCpuPenalty = 40ms;
constexpr double kFreeStolenShare = 0.2;

constexpr Duration kRoundTripPeriod = 20s;
constexpr int kMissedPingLimit = 3;
constexpr int kEarliestPingPercent = 70;  // Of the interval. It lets every second heartbeat take a ping.
constexpr Duration kPingReplyTimeout = 500ms;
constexpr int kPiggybackDelaysPerRoundTrip = 6;
// Above the noise in round trips, and below the gain that moves a master.
constexpr Duration kMaxReturnDiscount = 2ms;
// Each outweighs any round trip.
constexpr Duration kUnpreferredSitePenalty = 10s;
constexpr Duration kRefusalPenalty = 100s;

uint64_t to_microseconds(Duration duration) {
  return std::chrono::duration_cast<std::chrono::microseconds>(duration).count();
}

}  // namespace

void PeerMonitor::set_peers(const std::vector<Membership>& memberships) {
  std::map<NodeId, NodeConfig> configs;
  for (const Membership& membership : memberships) {
    for (const Member& member : membership.members) configs[member.id] = member.config;
  }
  const bool was_voter = own_config_.is_voter;
  if (auto own = configs.extract(context_.self)) own_config_ = std::move(own.mapped());
  std::erase_if(peers_, [&](const auto& entry) { return !configs.contains(entry.first); });

  std::vector<NodeConfig> nodes;
  for (const auto& [id, config] : configs) {
    Peer& peer = peers_[id];
    peer.config = config;
    const bool is_frequent = config.site == own_config_.site || (config.is_voter && own_config_.is_voter);
    peer.ping_interval = is_frequent ? kPingInterval : kRemoteNonVoterPingInterval;
    nodes.push_back(config);
  }
  if (nodes == announced_peers_ && own_config_.is_voter == was_voter) return;
  announced_peers_ = nodes;
  context_.output.actions.emplace_back(SetPeers{std::move(nodes), own_config_.is_voter});
}

void PeerMonitor::on_ping(NodeId from, const Ping& ping) {
  const TimePoint now = context_.now;
  if (!context_.conflicting_commit) context_.log.learn_commit(ping.status.committed);
  if (!ping.is_reply) {
    pinged_time_ = now;
    context_.send_message(from, Ping{true, ping.send_time_us, make_status()});
  }
  const auto entry = peers_.find(from);
  if (entry == peers_.end()) return;
  Peer& peer = entry->second;
  peer.status = ping.status;
  peer.status_time = now;

  const uint64_t now_us = to_microseconds(now.time_since_epoch());
  if (!ping.is_reply || ping.send_time_us > now_us) return;
  if (now - peer.period_start >= kRoundTripPeriod) {
    peer.previous_round_trip = std::exchange(peer.round_trip, Duration::max());
    peer.period_start = now;
  }
  peer.round_trip =
      std::min<Duration>(peer.round_trip, std::chrono::microseconds(now_us - ping.send_time_us));
  peer.reply_time = now;
  peer.reply_deadline = TimePoint::max();
}

void PeerMonitor::request_ping(NodeId id) {
  if (const auto entry = peers_.find(id); entry != peers_.end()) entry->second.ping_time = {};
}

bool PeerMonitor::is_reply_overdue(NodeId id) const {
  const auto entry = peers_.find(id);
  return entry != peers_.end() && context_.now >= entry->second.reply_deadline;
}

void PeerMonitor::run_timers() {
  const TimePoint now = context_.now;
  if (now - timer_time_ < kTickInterval) return;
  timer_time_ = now;
  placement_cost_us_ = compute_placement_cost_us();
  const Duration round_trip = find_quorum_round_trip(/*includes_unreachable=*/true).value_or(Duration());
  piggyback_delay_ = std::min(round_trip / kPiggybackDelaysPerRoundTrip, kMaxPiggybackDelay);
  // A busy master seals a batch somewhat after its interval.
  if (const Duration gap = batch_interval_ * 3 / 2; gap > kMaxPiggybackDelay) piggyback_delay_ = gap;
  for (auto& [id, peer] : peers_) {
    if (now - peer.ping_time >= peer.ping_interval) send_ping(id, peer);
  }
}

void PeerMonitor::piggyback_pings() {
  absl::InlinedVector<NodeId, 8> receivers;
  for (const auto& [id, message] : context_.output.messages) {
    if (std::holds_alternative<Heartbeat>(message.body) || std::holds_alternative<Ping>(message.body))
      receivers.push_back(id);
  }
  for (const NodeId id : receivers) {
    const auto entry = peers_.find(id);
    if (entry == peers_.end()) continue;
    Peer& peer = entry->second;
    if (context_.now - peer.ping_time >= peer.ping_interval * kEarliestPingPercent / 100) send_ping(id, peer);
  }
}

void PeerMonitor::send_ping(NodeId id, Peer& peer) {
  const TimePoint now = context_.now;
  peer.ping_time = now;
  // Allows for the reply's round trip, and for one retransmission.
  const Duration timeout = kPingReplyTimeout + 2 * std::min(peer.get_least_round_trip(), kPingReplyTimeout);
  peer.reply_deadline = std::min(peer.reply_deadline, now + timeout);
  context_.send_message(id, Ping{false, to_microseconds(now.time_since_epoch()), make_status()});
}

PeerStatus PeerMonitor::make_status() const {
  const LocalLog& log = context_.log;
  return {.committed = log.get_committed(),
          .voted_index = log.get_voted_index(),
          .is_state_intact = !log.get_refusal() && !context_.missing_index && !context_.conflicting_commit,
          .is_following = context_.is_recovered && context_.has_heard_master_within(kMasterSilenceTimeout),
          .is_recovered = context_.is_recovered,
          .can_vote = context_.can_vote(),
          .reachable_voter_count = count_reachable_voters(),
          .placement_cost_us = get_placement_cost_us(context_.self),
          .log_end = log.get_end(),
          .wall_time_ms = context_.options.get_wall_time_ms(),
          .resumptions = log.get_memberships().get_committed().resumptions,
          .has_conflicting_commit = context_.conflicting_commit.has_value(),
          .master = context_.master.value_or(NodeId()),
          .voter_hash = context_.get_quorum().hash_voters()};
}

// Returns the round trip to the nearest quorum. A peer that is unreachable or cannot vote counts with its
// last round trip, or not.
std::optional<Duration> PeerMonitor::find_quorum_round_trip(bool includes_unreachable) const {
  const auto is_reached_within = [&](Duration limit) {
    return context_.get_quorum().is_reached([&](NodeId id) {
      const auto entry = peers_.find(id);
      if (entry == peers_.end()) return id == context_.self;
      return entry->second.get_least_round_trip() <= limit && (includes_unreachable || can_get_vote(id));
    });
  };
  if (is_reached_within(Duration::min())) return Duration();
  Duration best = Duration::max();
  for (const auto& [id, peer] : peers_) {
    const Duration round_trip = peer.get_least_round_trip();
    if (round_trip < best && is_reached_within(round_trip)) best = round_trip;
  }
  return best == Duration::max() ? std::nullopt : std::optional(best);
}

std::optional<uint64_t> PeerMonitor::compute_placement_cost_us() const {
  if (!context_.can_be_master()) return std::nullopt;
  const std::optional<Duration> round_trip = find_quorum_round_trip(/*includes_unreachable=*/false);
  if (!round_trip) return std::nullopt;
  // While a site is down, a tie goes to the node that need not hand over when that site returns.
  Duration cost =
      *round_trip - std::min((*round_trip - *find_quorum_round_trip(/*includes_unreachable=*/true)) / 8,
                             kMaxReturnDiscount);
  const auto& preferred_site = context_.options.preferred_master_site;
  if (preferred_site && *preferred_site != own_config_.site) cost += kUnpreferredSitePenalty;
  const LogHealth& health = context_.log_health;
  if (context_.master == context_.self ? health.is_slow() : health.may_be_slow() || health.has_backlog())
    cost += kSlowDiskPenalty;
  // At most about 20 ms, so the mastership stays among the near sites.
  cost += std::chrono::duration_cast<Duration>(kStolenCpuPenalty *
                                               std::max(stolen_share_ - kFreeStolenShare, 0.0));
  if (context_.log.get_refusal()) cost += kRefusalPenalty;
  return to_microseconds(cost);
}

const PeerMonitor::Peer* PeerMonitor::find_reachable_peer(NodeId id) const {
  const auto entry = peers_.find(id);
  if (entry == peers_.end()) return nullptr;
  const Peer& peer = entry->second;
  return context_.now - peer.reply_time < kMissedPingLimit * peer.ping_interval ? &peer : nullptr;
}

bool PeerMonitor::can_get_vote(NodeId id) const {
  if (id == context_.self) return context_.can_vote();
  const PeerStatus* status = find_status(id);
  return status != nullptr && status->can_vote;
}

uint64_t PeerMonitor::get_quorum_time_ms() const {
  const auto get_time = [&](NodeId id) {
    if (id == context_.self) return Index{context_.options.get_wall_time_ms()};
    const auto entry = peers_.find(id);
    return Index{entry == peers_.end() ? 0 : entry->second.status.wall_time_ms};
  };
  return context_.get_quorum().get_voted_index(get_time).value;
}

uint32_t PeerMonitor::count_reachable_voters() const {
  return std::ranges::count_if(context_.get_quorum().get_voters(),
                               [&](NodeId id) { return can_get_vote(id); });
}

bool PeerMonitor::has_reported_recovery(NodeId id) const {
  const auto entry = peers_.find(id);
  return entry != peers_.end() && entry->second.status.is_recovered &&
         context_.now - entry->second.status_time < kMissedPingLimit * kPingInterval;
}

bool PeerMonitor::is_abandoned(const History& history) const {
  return context_.contradicts_history(history) || std::ranges::any_of(peers_, [&](const auto& entry) {
           const PeerStatus* status = find_status(entry.first);
           return status != nullptr && !status->has_conflicting_commit &&
                  is_later(status->get_history(), history) && have_diverged(status->get_history(), history) &&
                  !context_.contradicts_history(status->get_history());
         });
}

std::vector<NodeId> PeerMonitor::get_peer_ids() const {
  std::vector<NodeId> ids;
  ids.reserve(peers_.size());
  for (const auto& [id, peer] : peers_) ids.push_back(id);
  return ids;
}

bool PeerMonitor::is_in_own_site(NodeId id) const {
  const auto entry = peers_.find(id);
  return entry != peers_.end() && entry->second.config.site == own_config_.site;
}

std::optional<Duration> PeerMonitor::get_round_trip(NodeId id) const {
  const Peer* peer = find_reachable_peer(id);
  if (peer == nullptr) return std::nullopt;
  return peer->get_least_round_trip();
}

const PeerStatus* PeerMonitor::find_status(NodeId id) const {
  const Peer* peer = find_reachable_peer(id);
  return peer == nullptr ? nullptr : &peer->status;
}

std::vector<NodeId> PeerMonitor::get_peers_by_distance() const {
  std::vector<std::pair<Duration, NodeId>> distances;
  for (const auto& [id, peer] : peers_) {
    if (const auto round_trip = get_round_trip(id)) distances.emplace_back(*round_trip, id);
  }
  std::ranges::sort(distances);
  std::vector<NodeId> ids(distances.size());
  std::ranges::transform(distances, ids.begin(), [](const auto& distance) { return distance.second; });
  return ids;
}

bool PeerMonitor::was_pinged_recently() const {
  return context_.now - pinged_time_ < kMissedPingLimit * kRemoteNonVoterPingInterval;
}

std::optional<uint64_t> PeerMonitor::get_placement_cost_us(NodeId id) const {
  if (id == context_.self) return context_.can_be_master() ? placement_cost_us_ : std::nullopt;
  const PeerStatus* status = find_status(id);
  return status == nullptr ? std::nullopt : status->placement_cost_us;
}

size_t PeerMonitor::get_placement_rank() const {
  const std::pair own_key(placement_cost_us_.value_or(UINT64_MAX), context_.self);
  return std::ranges::count_if(context_.get_quorum().get_voters(), [&](NodeId id) {
    const auto cost_us = get_placement_cost_us(id);
    return cost_us && std::pair(*cost_us, id) < own_key;
  });
}

}  // namespace quorate::consensus
