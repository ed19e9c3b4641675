#include "consensus/master.h"

#include <algorithm>

#include "base/check.h"
#include "consensus/divergence.h"

namespace quorate::consensus {

Master::Master(Context& context, const PeerMonitor& peers, const std::optional<Refusal>& dropped,
               bool was_handed_over)
    : context_(context),
      peers_(peers),
      start_time_(context.now),
      term_start_index_(open_term(dropped)),
      replicator_(context, peers),
      heartbeats_(context, peers, replicator_),
      placement_(context, peers, replicator_,
                 context.now + (was_handed_over ? kPlacementCooldown : Duration())) {
  announce_term();
  start_sequencer();
}

Index Master::open_term(const std::optional<Refusal>& dropped) {
  LocalLog& log = context_.log;
  std::optional<LogPosition> dropped_command;
  if (dropped && contains_position(log.get_shape(), dropped->command)) {
    log.truncate_after(dropped->batch_first_index - 1);
    dropped_command = dropped->command;
  }
  append_membership(log.get_memberships().get_latest().membership, dropped_command);
  return log.get_end().index;
}

// A follower resends its clients' writes once it has executed the term's first batch. Most logs already end
// just before it, so sending it ahead of the probes saves a round trip. Any other follower ignores it.
void Master::announce_term() {
  LocalLog& log = context_.log;
  const Append append{.master = context_.self,
                      .previous_term = log.get_term_at(term_start_index_ - 1),
                      .batches = *log.read_batches(term_start_index_, term_start_index_, 0),
                      .committed = log.get_committed()};
  for (const Progress& follower : replicator_.get_followers()) context_.send_message(follower.id, append);
}

void Master::append_membership(Membership membership, std::optional<LogPosition> dropped_command) {
  LocalLog& log = context_.log;
  ClusterId cluster_id = log.get_memberships().get_latest().cluster_id;
  if (cluster_id == ClusterId()) cluster_id = context_.durable.formation_id;
  if (is_provisional(cluster_id)) cluster_id = make_final_id(cluster_id, context_.random());
  log.append_membership({cluster_id, std::move(membership), dropped_command},
                        context_.options.get_wall_time_ms());
}

bool Master::append(Batch batch) {
  if (sequencer_state_ == SequencerState::kStopped || batch.term != context_.durable.term) return false;
  QUORATE_CHECK(sequencer_state_ != SequencerState::kPaused && batch.kind == BatchKind::kCommands);
  batch.commit_index = context_.log.get_commit_index();
  context_.log.append_batch(batch, /*needs_execution=*/false);
  return true;
}

void Master::start_sequencer() {
  if (is_draining_) return;
  sequencer_state_ = SequencerState::kRunning;
  context_.output.actions.emplace_back(StartSequencer{context_.durable.term, context_.log.get_end().index});
}

void Master::pause_sequencer() {
  if (sequencer_state_ != SequencerState::kRunning) return;
  sequencer_state_ = SequencerState::kPausing;
  context_.output.actions.emplace_back(PauseSequencer{});
}

void Master::on_sequencer_paused() {
  if (sequencer_state_ != SequencerState::kPausing) return;
  sequencer_state_ = SequencerState::kPaused;
  if (next_membership_) append_membership(*std::exchange(next_membership_, std::nullopt), std::nullopt);
  if (handover_) {
    handover_->start_time = context_.now;
  } else {
    start_sequencer();
  }
}

void Master::stop_sequencer() {
  if (sequencer_state_ == SequencerState::kStopped) return;
  sequencer_state_ = SequencerState::kStopped;
  context_.output.actions.emplace_back(StopSequencer{context_.log.get_end().index});
}

void Master::run_timers() {
  context_.note_master_contact(context_.self);
  replicator_.update_followers();
  context_.log.commit_voted(context_.durable.term, [&](NodeId id) { return replicator_.get_vote(id); });
  replicator_.update_followers();  // The commit may have removed one.
  context_.log.count_unforced_votes([&](NodeId id) { return replicator_.get_unforced_vote(id); });
  sample_log_end();
  pacer_.run_timers();
  heartbeats_.run_timers();
  replicator_.run_timers();

  if (context_.now - check_time_ >= kTickInterval) {
    check_time_ = context_.now;
    const bool has_quorum = context_.get_quorum().is_reached([&](NodeId id) { return is_active(id); });
    if (!has_quorum && context_.now - start_time_ >= kQuorumTimeout) return resign(NodeId());
    if (is_delivery_stalled()) {
      context_.output.actions.emplace_back(
          Alarm{"this master's batches do not reach a quorum, although its heartbeats do; resigning"});
      context_.abstention_end = context_.now + kPlacementCooldown;
      return resign(NodeId());
    }
    if (const auto successor = find_successor_without_backlog()) return resign(*successor);
    resolve_refusals();
    release_leaving_followers();
    promote_learner();
    if (const auto successor = placement_.propose_move(); successor && !handover_)
      start_handover({successor});
  }
  check_master_eligibility();
  if (handover_) advance_handover();
}

bool Master::is_active(NodeId id) const {
  const Progress* follower = replicator_.find_follower(id);
  return id == context_.self || (follower != nullptr && follower->is_active(context_.now));
}

// No follower has this master's log then, so none can take over. They can elect one if they are a quorum by
// themselves.
bool Master::is_delivery_stalled() const {
  if (context_.now - sample_time_ < kDeliveryTimeout) return false;
  const Quorum& quorum = context_.get_quorum();
  // A relay receives for its site.
  const auto is_supplied = [&](NodeId id) {
    return id == context_.self ||
           std::ranges::any_of(replicator_.get_followers(), [&](const Progress& follower) {
             const Progress& receiver = *replicator_.find_follower(id);
             return (follower.id == id || (receiver.relayed && receiver.relayed->relay == follower.id)) &&
                    context_.now - follower.delivery_time < kDeliveryTimeout;
           });
  };
  return !quorum.is_reached(is_supplied) &&
         quorum.is_reached([&](NodeId id) { return id != context_.self && is_active(id); });
}

void Master::sample_log_end() {
  if (context_.log.get_commit_index() < sampled_end_index_) return;
  sampled_end_index_ = context_.log.get_end().index;
  sample_time_ = context_.now;
}

// An election compares logs, but a master sequences nothing until it has also executed its log. Returns a
// voter that has, if this master is late.
std::optional<NodeId> Master::find_successor_without_backlog() const {
  const LocalLog& log = context_.log;
  if (log.get_executed_index() + 1 >= term_start_index_ || log.get_refusal() || handover_ ||
      context_.now - start_time_ < kInheritedLogTimeout)
    return std::nullopt;
  return placement_.choose_successor([&](NodeId id) {
    return id != context_.self && replicator_.get_unforced_vote(id) == log.get_end().index;
  });
}

bool Master::can_change_membership() const {
  return !next_membership_ && !handover_ && !is_draining_ &&
         context_.get_quorum().get_memberships().size() == 1 &&
         context_.log.get_commit_index() >= term_start_index_;
}

std::optional<std::string> Master::change_membership(const MembershipChange& change) {
  if (!can_change_membership()) return "another change of membership or of master is in progress";
  const Membership& current = context_.get_quorum().get_memberships().front();
  Membership next = apply_change(current, change);
  if (next == current) return "the node is not a member, or has these settings already";
  // A forced quorum may be in one site, whatever the cluster file allows.
  if (auto error =
          find_membership_error(next, context_.options.allow_single_site || !current.spans_two_sites()))
    return error;
  if (!Quorum({next}).is_reached([&](NodeId id) { return is_active(id); })) {
    return "the remaining voters that are reachable would not form a quorum";
  }
  next_membership_ = std::move(next);
  pause_sequencer();
  return std::nullopt;
}

void Master::promote_learner() {
  if (!can_change_membership()) return;
  const Membership& current = context_.get_quorum().get_memberships().front();
  const auto learner = std::ranges::find_if(current.members, [&](const Member& member) {
    const Progress* follower = replicator_.find_follower(member.id);
    return member.is_learner && follower != nullptr && !follower->acknowledgement.refusal &&
           follower->is_caught_up(context_.now);
  });
  if (learner == current.members.end()) return;
  next_membership_ = current;
  next_membership_->members[learner - current.members.begin()].is_learner = false;
  pause_sequencer();
}

void Master::resolve_refusals() {
  if (handover_ && handover_->dropped) return;
  if (const auto dropped = find_droppable_batch(context_, replicator_, heartbeats_.get_forced_index())) {
    stop_sequencer();
    return start_handover({.is_required = true, .dropped = dropped});
  }
  if (!is_stalled_by_refusal(context_, replicator_)) return stall_start_time_.reset();
  if (!stall_start_time_) stall_start_time_ = context_.now;
  if (context_.now - *stall_start_time_ < kForcedVoteDelay) return;
  stall_start_time_.reset();

  // The batch can be neither committed nor dropped. The state of a node that executed it prevails: the
  // others vote for it unexecuted, and so diverge and take a snapshot.
  const LocalLog& log = context_.log;
  context_.output.actions.emplace_back(Alarm{fmt::format(
      "a batch after index {} is refused and cannot be dropped; the nodes that refuse it will resynchronise "
      "from one that executed it",
      log.get_commit_index())});
  if (!log.get_refusal()) return heartbeats_.set_forced_index(log.get_voted_index());
  const auto successor = placement_.choose_successor([&](NodeId id) {
    const Progress* follower = replicator_.find_follower(id);
    return follower != nullptr && follower->get_vote() >= log.get_refusal()->command.index;
  });
  if (!successor) return;
  stop_sequencer();
  start_handover({.successor = successor, .is_required = true});
}

// A batch that lacks a quorum when its voters have stopped would remain in the log, to be executed after the
// restart. So if too few stay, the others leave only once the log has stopped growing and is committed.
void Master::release_leaving_followers() {
  std::vector<NodeId> leaving_ids;
  for (const Progress& follower : replicator_.get_followers()) {
    if (follower.acknowledgement.is_leaving) leaving_ids.push_back(follower.id);
  }
  const bool keeps_quorum = leaving_ids.empty() || context_.get_quorum().is_reached([&](NodeId id) {
    return id == context_.self ? !context_.is_shutting_down
                               : is_active(id) && std::ranges::count(leaving_ids, id) == 0;
  });
  const bool was_draining = std::exchange(is_draining_, !keeps_quorum);
  if (is_draining_) {
    pause_sequencer();
    if (sequencer_state_ == SequencerState::kPausing || !is_log_committed()) leaving_ids.clear();
  } else if (was_draining && sequencer_state_ == SequencerState::kPaused && !handover_) {
    start_sequencer();
  }
  heartbeats_.set_released_followers(std::move(leaving_ids));
}

bool Master::is_log_committed() const {
  return context_.log.get_commit_index() == context_.log.get_end().index;
}

void Master::check_master_eligibility() {
  if (context_.can_be_master()) return;
  if (!handover_ || !handover_->is_required) start_handover({.is_required = true});
  // A sequencer that hangs, or has diverged state, cannot be waited for.
  const bool is_broken = !context_.is_healthy || context_.log_health.is_hung() || context_.log.has_diverged();
  if (sequencer_state_ == SequencerState::kPausing &&
      (is_broken || context_.now - handover_->start_time >= kPauseTimeout)) {
    stop_sequencer();
    handover_->start_time = context_.now;
  }
}

std::optional<std::string> Master::transfer_mastership(std::optional<NodeId> successor) {
  if (successor == context_.self) return std::nullopt;
  if (handover_) return "a change of master is in progress";
  if (successor && !placement_.can_succeed(*successor))
    return "the successor is not a healthy voter that has caught up";
  if (!placement_.choose_successor([](NodeId) { return true; }))
    return "no other voter is healthy and has caught up";
  start_handover({successor});
  return std::nullopt;
}

void Master::start_handover(Handover handover) {
  handover_ = handover;
  handover_->start_time = context_.now;
  pause_sequencer();
}

void Master::advance_handover() {
  if (sequencer_state_ == SequencerState::kPausing) {
    // On a slow disk a command may take long to end, and no write commits meanwhile.
    if (!context_.log_health.is_slow() || context_.now - handover_->start_time < kPauseTimeout) return;
    stop_sequencer();
    handover_->is_required = true;
    handover_->start_time = context_.now;
  }
  // The successor may be about to stop too, and then no later term commits the rest of the log.
  if (context_.is_shutting_down && sequencer_state_ == SequencerState::kPaused && !is_log_committed() &&
      context_.now - handover_->start_time < kHandoverTimeout)
    return;
  const auto successor = placement_.choose_successor([&](NodeId id) {
    if (handover_->successor) return id == *handover_->successor;
    // This master may be the node at fault, so a node that refused its batch takes over.
    const Progress* follower = replicator_.find_follower(id);
    return !handover_->dropped || (follower != nullptr && follower->acknowledgement.refusal);
  });
  if (successor && is_ready_to_succeed(*successor)) return resign(*successor);
  const Duration round_trip = peers_.get_round_trip(successor.value_or(NodeId())).value_or(Duration());
  if (!replicator_.get_followers().empty() &&
      context_.now - handover_->start_time < kHandoverTimeout + round_trip)
    return;
  if (handover_->is_required) return resign(handover_->dropped ? context_.self : NodeId());
  handover_.reset();
  start_sequencer();
}

// Whether `id` would win the votes of the nodes that follow this master, and could sequence at once.
bool Master::is_ready_to_succeed(NodeId id) const {
  const Acknowledgement& acknowledgement = replicator_.find_follower(id)->acknowledgement;
  const Index index = acknowledgement.refusal ? acknowledgement.received_index : acknowledgement.voted_index;
  return index == context_.log.get_end().index;
}

void Master::resign(NodeId successor) {
  stop_sequencer();
  has_resigned_ = true;
  Resignation resignation{successor};
  // A node that has restarted during the handover may have voted for the batch, so the proof must hold now.
  if (handover_ && handover_->dropped)
    resignation.dropped = find_droppable_batch(context_, replicator_, heartbeats_.get_forced_index());
  for (const Progress& follower : replicator_.get_followers())
    context_.send_message(follower.id, resignation);
  context_.send_message(context_.self, resignation);
}

}  // namespace quorate::consensus
