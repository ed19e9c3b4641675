#pragma once

#include <map>
#include <optional>
#include <set>

#include "consensus/context.h"
#include "consensus/peer_monitor.h"

namespace quorate::consensus {

// Raft's election with pre-vote. Split votes are avoided twice over: better placed voters time out
// first, and a voter that grants a pre-vote to a better candidate holds back its own campaign.
class Election {
 public:
  Election(Context& context, const PeerMonitor& peers) : context_(context), peers_(peers) {}

  // These take messages of the current term.
  void on_vote_request(NodeId from, Incarnation incarnation, const VoteRequest& request);
  void on_vote_grant(NodeId from, Incarnation incarnation, const VoteGrant& grant);
  void on_resignation(const Resignation& resignation);

  // Ends any campaign. The timer runs on, so that a candidate that cannot win delays no other.
  void on_new_term();
  void on_master_elected() { masterless_term_count_ = 0; }
  // Ends any campaign and restarts the election timer.
  void reset();
  // Campaigns when the timer expires. Call it only while this node is not master.
  void run_timers();

  bool is_campaigning() const { return phase_ != Phase::kIdle; }
  bool has_won() const { return phase_ == Phase::kVote && has_quorum(); }
  bool was_handed_over() const { return was_handed_over_; }
  // The batch that the current campaign's term must drop.
  const std::optional<Refusal>& get_dropped() const { return dropped_; }

 private:
  enum class Phase { kIdle, kPreVote, kVote };

  bool decide_pre_vote(NodeId from, const VoteRequest& request);
  bool decide_vote(NodeId from, const VoteRequest& request);
  bool has_live_master() const;
  bool is_vote_pending() const;
  bool has_timer_expired() const;
  bool has_quorum() const;
  void start_phase(Phase phase);
  void send_requests();

  Context& context_;
  const PeerMonitor& peers_;
  Phase phase_ = Phase::kIdle;
  TimePoint timer_start_;  // Of the phase, or of the wait for a master.
  Duration timer_jitter_{};
  int masterless_term_count_ = 0;
  TimePoint request_time_;
  uint64_t campaign_cost_us_ = 0;         // Fixed for a phase, so that all voters order candidates alike.
  std::map<NodeId, Incarnation> grants_;  // A grant is void once its voter has restarted.
  TimePoint yield_end_;
  std::set<NodeId> yielded_to_;    // Once to each between resets, so that yielding cannot starve this node.
  bool needs_resumption_ = false;  // According to a grant of the current pre-vote.
  bool was_handed_over_ = false;
  std::optional<Refusal> dropped_;
};

}  // namespace quorate::consensus
