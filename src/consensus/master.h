#pragma once

#include <optional>
#include <string>

#include "consensus/heartbeats.h"
#include "consensus/placement.h"
#include "consensus/replicator.h"
#include "consensus/voter_pacer.h"

namespace quorate::consensus {

// One mastership: commits, changes of membership and the handover that ends it.
class Master {
 public:
  // Opens the current term, after dropping `dropped` and all later batches.
  Master(Context& context, const PeerMonitor& peers, const std::optional<Refusal>& dropped,
         bool was_handed_over);

  // See the methods of Core with the same names.
  bool append(Batch batch);
  void on_sequencer_paused();
  std::optional<std::string> transfer_mastership(std::optional<NodeId> successor);
  // See Core.
  bool has_unlogged_change() const {
    return next_membership_ || context_.log.get_commit_index() < term_start_index_;
  }
  std::optional<std::string> change_membership(const MembershipChange& change);

  void run_timers();
  // Tells the driver that the mastership is over, unless it has been told.
  void stop_sequencer();
  // If so, this object must do nothing more: a successor may rely on its last proof for a drop.
  bool has_resigned() const { return has_resigned_; }
  bool should_defer_commands() const {
    return context_.now - sample_time_ >= kMaxCommitDelay || pacer_.is_pausing();
  }
  double get_paused_share() const { return pacer_.get_paused_share(); }

  Replicator& get_replicator() { return replicator_; }
  Heartbeats& get_heartbeats() { return heartbeats_; }

 private:
  enum class SequencerState { kRunning, kPausing, kPaused, kStopped };

  struct Handover {
    std::optional<NodeId> successor;  // Without one, the best placed is chosen.
    bool is_required = false;         // If no successor gets ready, the master resigns all the same.
    std::optional<Refusal> dropped;
    TimePoint start_time;  // Restarts when the log stops growing.
  };

  Index open_term(const std::optional<Refusal>& dropped);
  void announce_term();
  void append_membership(Membership membership, std::optional<LogPosition> dropped_command);
  void start_sequencer();
  void pause_sequencer();
  bool is_active(NodeId id) const;
  bool is_delivery_stalled() const;
  void sample_log_end();
  std::optional<NodeId> find_successor_without_backlog() const;
  bool can_change_membership() const;
  void promote_learner();
  void resolve_refusals();
  void release_leaving_followers();
  bool is_log_committed() const;
  void check_master_eligibility();
  void start_handover(Handover handover);
  void advance_handover();
  bool is_ready_to_succeed(NodeId id) const;
  void resign(NodeId successor);

  Context& context_;
  const PeerMonitor& peers_;
  const TimePoint start_time_;
  const Index term_start_index_;
  Replicator replicator_;
  Heartbeats heartbeats_;
  Placement placement_;
  VoterPacer pacer_{context_, peers_, replicator_};
  SequencerState sequencer_state_ = SequencerState::kRunning;
  TimePoint check_time_;
  Index sampled_end_index_;  // Sampled again once it has committed.
  TimePoint sample_time_ = start_time_;
  std::optional<Membership> next_membership_;  // Waits for the sequencer to pause.
  std::optional<Handover> handover_;
  std::optional<TimePoint> stall_start_time_;
  bool is_draining_ = false;  // The voters that stay are no quorum, so the sequencer remains paused.
  bool has_resigned_ = false;
};

}  // namespace quorate::consensus
