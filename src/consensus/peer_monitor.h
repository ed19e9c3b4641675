#pragma once

#include <algorithm>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "consensus/context.h"

namespace quorate::consensus {

// Added to the placement cost. It outweighs any round trip, and the preference for a site.
constexpr Duration kSlowDiskPenalty = 20s;

// Pings the peers, to learn which are reachable, how near they are, and how well each is placed to be
// master. Pings also spread the term and the commit index.
class PeerMonitor {
 public:
  explicit PeerMonitor(Context& context) : context_(context) {}

  // Monitors the nodes of `memberships`, and tells the driver if they differ from the previous ones.
  void set_peers(const std::vector<Membership>& memberships);
  void on_ping(NodeId from, const Ping& ping);
  void run_timers();
  // Call after all timers. Sends the pings that are nearly due to the peers that get a heartbeat or a ping's
  // reply anyway, which saves an idle node wake-ups.
  void piggyback_pings();
  // Pings `id` at the next tick, whatever its interval.
  void request_ping(NodeId id);
  void set_stolen_cpu_share(double share) { stolen_share_ = share; }  // See Core.

  std::vector<NodeId> get_peer_ids() const;
  const std::string& get_own_site() const { return own_config_.site; }
  bool is_in_own_site(NodeId id) const;
  // The least of the last 20 to 40 seconds, so that queues do not show. nullopt if unreachable.
  std::optional<Duration> get_round_trip(NodeId id) const;
  // Returns nullptr if unreachable.
  const PeerStatus* find_status(NodeId id) const;
  // Whether `id` has answered no ping for a while. With a long ping interval, it may still count as
  // reachable.
  bool is_reply_overdue(NodeId id) const;
  // Returns the reachable peers, nearest first.
  std::vector<NodeId> get_peers_by_distance() const;
  // Whether a recent ping, even over a link that works one way only, said that `id` has recovered.
  bool has_reported_recovery(NodeId id) const;
  // Whether this node must not copy `history`: it contradicts this node's, or a later one of a reachable
  // peer.
  bool is_abandoned(const History& history) const;
  // The voters that this node reaches and that can vote, itself included.
  uint32_t count_reachable_voters() const;
  // See Core.
  uint64_t get_quorum_time_ms() const;
  // Nodes ping only members, so this shows that some peer takes this node for one.
  bool was_pinged_recently() const;

  // How long a message may wait for another: little, compared with the round trip to a quorum.
  void set_batch_interval(Duration interval) { batch_interval_ = interval; }
  Duration get_piggyback_delay() const { return piggyback_delay_; }

  // The round trip to the nearest quorum, plus penalties. nullopt if the node cannot be master.
  std::optional<uint64_t> get_placement_cost_us(NodeId id) const;
  // The number of reachable voters that are better placed than this node.
  size_t get_placement_rank() const;

 private:
  struct Peer {
    NodeConfig config;
    PeerStatus status;
    Duration ping_interval{};
    TimePoint ping_time;
    TimePoint status_time;
    TimePoint reply_time;
    TimePoint reply_deadline = TimePoint::max();     // Of the first ping since the last reply.
    Duration round_trip = Duration::max();           // The least in the current period.
    Duration previous_round_trip = Duration::max();  // The least in the period before.
    TimePoint period_start;

    Duration get_least_round_trip() const { return std::min(round_trip, previous_round_trip); }
  };

  void send_ping(NodeId id, Peer& peer);
  PeerStatus make_status() const;
  std::optional<Duration> find_quorum_round_trip(bool includes_unreachable) const;
  std::optional<uint64_t> compute_placement_cost_us() const;
  bool can_get_vote(NodeId id) const;
  const Peer* find_reachable_peer(NodeId id) const;

  Context& context_;
  double stolen_share_ = 0;
  NodeConfig own_config_;
  std::map<NodeId, Peer> peers_;
  std::optional<std::vector<NodeConfig>> announced_peers_;
  TimePoint pinged_time_;
  TimePoint timer_time_;
  std::optional<uint64_t> placement_cost_us_;
  Duration piggyback_delay_{};
  Duration batch_interval_{};
};

}  // namespace quorate::consensus
