#include "consensus/core.h"

#include <algorithm>
#include <utility>

#include "consensus/catch_up.h"
#include "consensus/cluster_identity.h"
#include "consensus/election.h"
#include "consensus/fetch_client.h"
#include "consensus/fetch_server.h"
#include "consensus/follower.h"
#include "consensus/history_guard.h"
#include "consensus/master.h"
#include "consensus/read_client.h"
#include "consensus/recovery.h"

namespace quorate::consensus {
namespace {

constexpr const char* kNotMasterError = "this node is not the master";

Options validate_options(Options options) {
  const Membership membership = make_membership(options.nodes);
  if (const auto error = find_membership_error(membership, options.allow_single_site))
    throw ConfigError(*error);
  if (membership.find_member_by_name(options.node_name) == nullptr) {
    throw ConfigError(fmt::format(R"(the cluster has no node "{}")", options.node_name));
  }
  return options;
}

}  // namespace

// Routes inputs to the parts of the core, and switches between the roles.
struct Core::Components {
  Components(Options options, const InitialState& state, TimePoint now)
      : context(validate_options(std::move(options)), state),
        recovery(context, peers, state),
        catch_up(context, peers, recovery, state.has_installed_snapshot),
        driver_time(now) {
    peers.set_peers({make_membership(context.options.nodes)});
    context.log.learn_commit(context.durable.committed_membership);
    context.log.learn_commit(state.idle_commit);
    // Otherwise recovery would wait for commits whose loss an operator has accepted.
    context.log.forget_reported_commit();
  }

  void receive_message(NodeId from, Message message);
  void dispatch_other_history(NodeId from, Message& message);
  void dispatch_any_term(NodeId from, Message& message);
  void dispatch_current_term(NodeId from, Message& message);
  Follower& get_follower();
  void end_mastership();
  void exclude_self();
  std::string describe_conflict() const;
  bool hears_of_better_log(const ForceQuorum& action) const;
  std::optional<std::string> force_quorum(const ForceQuorum& action);
  void run_timers();
  void confirm_trusted_recovery();
  void check_incarnation();
  void update_membership();
  void request_snapshot();

  Context context;
  ClusterIdentity identity{context};
  PeerMonitor peers{context};
  HistoryGuard history_guard{context, peers};
  Recovery recovery;
  CatchUp catch_up;
  Election election{context, peers};
  FetchClient fetch_client{context, peers, recovery};
  FetchServer fetch_server{context};
  ReadClient read_client{context, fetch_client};
  std::optional<Follower> follower;
  std::optional<Master> master;

  TimePoint driver_time;
  DurableState stored_state;
  uint64_t stored_state_hash = 0;
  uint64_t membership_version = 0;  // That `peers` was last given after recovery.
  bool has_requested_snapshot = false;
};

void Core::Components::receive_message(NodeId from, Message message) {
  if (auto* notice = std::get_if<ReplayNotice>(&message.body)) {
    if (message.cluster_id == context.durable.cluster_id) history_guard.on_replay_notice(*notice);
    if (history_guard.must_yield() && !context.conflicting_commit) exclude_self();
    return recovery.on_replay_notice(from, std::move(*notice));
  }
  if (!identity.admit_message(from, message)) return;
  const bool was_expelled = history_guard.is_expelled();
  // A delayed message says nothing about the history of the run that has replaced its sender.
  const bool is_replaced =
      message.incarnation < context.get_incarnation(from) && peers.find_status(from) != nullptr;
  if (!is_replaced && !history_guard.admit_message(from, message)) {
    if (history_guard.must_yield() && !context.conflicting_commit) exclude_self();
    return dispatch_other_history(from, message);
  }
  if (was_expelled && !history_guard.must_yield()) {  // The forced quorum has added this node again.
    context.conflicting_commit.reset();
    recovery.restart();
  }
  if (context.conflicting_commit && !std::holds_alternative<Ping>(message.body))
    return dispatch_other_history(from, message);
  if (const Incarnation latest = context.get_incarnation(from); message.incarnation < latest) {
    // Two nodes may each know a later incarnation of the other.
    if (const auto* notice = std::get_if<StaleIncarnation>(&message.body)) {
      context.merge_incarnation({context.self, notice->latest});
    } else {
      context.send_message(from, StaleIncarnation{latest});
      // An empty node may need the reply to adopt this cluster's ID, and ignores the notice until it has.
      if (message.cluster_id == ClusterId() && std::holds_alternative<RecoveryRequest>(message.body))
        recovery.on_request(from, message.incarnation);
    }
    return;
  }
  context.merge_incarnation({from, message.incarnation});
  context.log.learn_reproduction(message.reproduced_index);
  if (message.term > context.durable.term) {
    end_mastership();
    context.enter_term(message.term);
    election.on_new_term();
  }
  dispatch_any_term(from, message);
  if (message.term == context.durable.term) dispatch_current_term(from, message);
  check_incarnation();
}

// A node of an abandoned history has voted for no batch of the later one, so its reply counts toward a
// recovery there. Its term, and what it knows of other nodes, do not apply.
void Core::Components::dispatch_other_history(NodeId from, Message& message) {
  if (std::holds_alternative<RecoveryRequest>(message.body)) recovery.on_request(from, message.incarnation);
  auto* reply = std::get_if<RecoveryReply>(&message.body);
  if (reply == nullptr || context.conflicting_commit) return;
  reply->is_recovered = false;
  reply->incarnations.clear();
  reply->is_disk_suspect |= message.incarnation < context.get_incarnation(from);
  recovery.on_reply(from, context.get_incarnation(from), std::move(*reply));
}

void Core::Components::dispatch_any_term(NodeId from, Message& message) {
  std::visit(
      Overloaded{
          [&](Ping& ping) {
            peers.on_ping(from, ping);
            if (!ping.is_reply) recovery.on_ping(from, ping.status);
          },
          [&](StaleIncarnation& notice) { context.merge_incarnation({context.self, notice.latest}); },
          [&](RecoveryRequest&) { recovery.on_request(from, message.incarnation); },
          [&](RecoveryReply& reply) { recovery.on_reply(from, message.incarnation, std::move(reply)); },
          [&](FetchRequest& request) { fetch_server.on_request(from, std::move(request)); },
          [&](FetchReply& reply) { fetch_client.on_reply(from, message.term, std::move(reply)); },
          [&](ReadIndexReply& reply) { read_client.on_reply(reply); },
          [&](LogUnavailable& notice) {
            if (!master && notice.first_index > context.log.get_commit_index()) {
              context.missing_index = notice.first_index;
            }
          },
          [](auto&) {},
      },
      message.body);
}

void Core::Components::dispatch_current_term(NodeId from, Message& message) {
  if (master) {
    // Before this term's first commit, a node of another history is not yet in conflict with this one. It
    // would acknowledge its own commits as this master's batches.
    if (lacks_commit(context.log.get_shape(), message.committed)) return;
    std::visit(Overloaded{
                   [&](Acknowledgement& body) {
                     master->get_replicator().on_acknowledgement(from, std::move(body));
                   },
                   [&](ProbeReply& reply) { master->get_replicator().on_probe_reply(from, reply); },
                   [&](ReadIndexRequest& request) {
                     master->get_heartbeats().on_read_request(from, message.incarnation, request);
                   },
                   [](auto&) {},
               },
               message.body);
    return;
  }
  std::visit(
      Overloaded{
          [&](VoteRequest& request) { election.on_vote_request(from, message.incarnation, request); },
          [&](VoteGrant& grant) { election.on_vote_grant(from, message.incarnation, grant); },
          [&](Resignation& resignation) { election.on_resignation(resignation); },
          [&](Heartbeat& heartbeat) { get_follower().on_heartbeat(from, std::move(heartbeat)); },
          [&](Probe& probe) { get_follower().on_probe(from, probe); },
          [&](ReadIndexRequest& request) { read_client.on_request(from, message.incarnation, request); },
          [&](Append& append) {
            for (const auto& [requester, reply] : append.read_replies) {
              if (requester == context.self) read_client.on_reply(reply);
            }
            get_follower().on_append(std::move(append));
          },
          [&](SharedVotes& votes) {
            // Such a vote may be for a commit of another history, where the master's log has a batch of this
            // term.
            std::erase_if(votes.votes, [&](const Vote& vote) {
              return vote.index <= message.committed.index && message.committed.term < message.term;
            });
            get_follower().on_votes(votes);
          },
          [](auto&) {},
      },
      message.body);
}

Follower& Core::Components::get_follower() {
  if (!follower || follower->get_term() != context.durable.term) follower.emplace(context, peers);
  return *follower;
}

void Core::Components::end_mastership() {
  if (!master) return;
  master->stop_sequencer();
  master.reset();
  context.master.reset();
  election.reset();
}

void Core::Components::exclude_self() {
  end_mastership();
  election.reset();
  context.master.reset();
  context.is_recovered = false;
  context.conflicting_commit = context.log.get_committed();
  context.output.actions.emplace_back(Alarm{describe_conflict()});
}

std::string Core::Components::describe_conflict() const {
  return fmt::format(
      "{}, up to index {} of term {}; it keeps them, and neither votes nor serves until an operator replaces "
      "its data "
      "directory",
      history_guard.is_expelled()
          ? "`quorate force-quorum` has left this node behind, and it may hold commits that the cluster lacks"
          : "this node holds commits that the cluster lacks",
      context.conflicting_commit->index, context.conflicting_commit->term);
}

// The operator's host may not reach a survivor that this node hears from.
bool Core::Components::hears_of_better_log(const ForceQuorum& action) const {
  const auto has_better_log = [&](const Member& member) {
    const PeerStatus* status = peers.find_status(member.id);
    return status != nullptr && !status->has_conflicting_commit &&
           is_more_recent(status->log_end, context.log.get_end()) &&
           std::ranges::count(action.survivor_names, member.config.name) == 0;
  };
  return recovery.find_replaying_peer(recovery.make_reply()) ||
         std::ranges::any_of(context.log.get_memberships().get_latest().membership.members, has_better_log);
}

// As the only voter, this node commits the new membership without any message that could reach a removed
// node.
std::optional<std::string> Core::Components::force_quorum(const ForceQuorum& action) {
  LocalLog& log = context.log;
  const MembershipRecord& latest = log.get_memberships().get_latest();
  if (context.conflicting_commit) return describe_conflict();
  if (context.has_heard_master_within(kMasterSilenceTimeout))
    return "it has heard from a master within the last second";
  if (is_provisional(context.durable.cluster_id) || log.get_end() == LogPosition() ||
      latest.membership.find_member(context.self) == nullptr)
    return "its log does not show it as a member of a cluster that has formed";
  if (has_requested_snapshot || log.get_refusal() || log.is_closed())
    return "it waits for a snapshot, cannot execute its log or is stopping; restart it, or stop it to use "
           "another node";
  if (recovery.make_reply().is_discovering)
    return "it has just started, and may not have heard from all its peers";
  if (hears_of_better_log(action))
    return "it hears from a node that has a more recent log, and has not answered this command";
  context.output.actions.emplace_back(Alarm{fmt::format(
      "an operator has forced a quorum; any commits after index {} are lost", log.get_end().index)});
  context.missing_index.reset();
  log.forget_reported_commit();
  election.reset();
  recovery.force_completion();
  log.append_membership(
      {context.durable.cluster_id, keep_survivors(latest.membership, context.self, action.survivor_names)},
      context.options.get_wall_time_ms(), /*is_forced=*/true);
  return std::nullopt;
}

void Core::Components::run_timers() {
  if (context.conflicting_commit) return peers.run_timers();
  check_incarnation();
  context.log_health.update(context.log, context.now);
  if (context.master && !context.has_heard_master_within(kMasterSilenceTimeout)) context.master.reset();
  if (context.is_leaving && !master &&
      (!context.is_fed_by_master() || context.now - context.master_contact_time >= kElectionTimeout))
    context.log.close();
  recovery.run_timers();
  update_membership();
  peers.run_timers();

  if (!master) {
    election.run_timers();
    if (election.has_won()) {
      master.emplace(context, peers, election.get_dropped(), election.was_handed_over());
      election.on_master_elected();
      election.reset();
    }
  }
  if (master) {
    master->run_timers();
    if (master->has_resigned()) end_mastership();
  } else {
    get_follower().run_timers();
    fetch_client.run_timers();
  }
  read_client.run_timers();
  if (context.needs_read_index) confirm_trusted_recovery();
  fetch_server.run_timers();
  catch_up.run_timers();
  request_snapshot();
}

// Any read index covers the commits from before this node's start.
void Core::Components::confirm_trusted_recovery() {
  if (const auto index = read_client.get_last_read_index()) return recovery.on_read_index(*index);
  if (!read_client.has_pending_reads()) read_client.add_read();
}

// A peer that knows a later incarnation of this node proves that this node's disk is an old copy.
void Core::Components::check_incarnation() {
  if (context.get_incarnation(context.self) == context.incarnation) return;
  end_mastership();
  election.reset();
  if (!context.is_recovered) context.durable.is_disk_suspect = true;
  context.is_witnessed = false;
  recovery.restart();
}

void Core::Components::update_membership() {
  const MembershipLog& memberships = context.log.get_memberships();
  DurableState& durable = context.durable;
  durable.has_held_commits |=
      std::min(context.log.get_commit_index(), context.log.get_flushed_index()) > Index();
  const ClusterId committed_id = memberships.get_committed().cluster_id;
  if (can_become(durable.cluster_id, committed_id)) durable.cluster_id = committed_id;
  if (memberships.get_committed_change().index > durable.committed_membership.index) {
    durable.committed_membership = memberships.get_committed_change();
  }

  if (!context.is_recovered) {
    // The log's membership may be obsolete, so the cluster file's nodes are asked as well.
    std::vector<Membership> sources = recovery.get_memberships();
    sources.insert(sources.begin(), make_membership(context.options.nodes));
    peers.set_peers(sources);
    membership_version = 0;
  } else if (membership_version != memberships.get_version()) {
    membership_version = memberships.get_version();
    peers.set_peers(context.get_quorum().get_memberships());
  }
}

void Core::Components::request_snapshot() {
  const bool has_diverged = context.log.has_diverged();
  context.is_fetching_snapshot = false;
  if (master) return;
  if (!has_requested_snapshot && context.missing_index &&
      *context.missing_index <= context.log.get_commit_index())
    context.missing_index.reset();
  if (!has_diverged && !context.missing_index) return;
  const Index min_index = has_diverged ? context.log.get_refusal()->command.index : *context.missing_index;
  context.is_fetching_snapshot = catch_up.find_snapshot_source(min_index).has_value();
  if (!context.is_fetching_snapshot || std::exchange(has_requested_snapshot, true)) return;
  context.output.actions.emplace_back(FetchSnapshot{min_index, has_diverged});
}

std::string_view get_role_name(Role role) {
  constexpr std::array<std::string_view, 5> kNames{"recovering", "learner", "follower", "candidate",
                                                   "master"};
  return kNames.at(static_cast<size_t>(role));
}

Core::Core(Options options, const InitialState& state, TimePoint now)
    : components_(std::make_unique<Components>(std::move(options), state, now)) {}

Core::~Core() = default;

void Core::tick(TimePoint now) {
  const Duration step = now - std::exchange(components_->driver_time, now);
  components_->context.now += std::clamp(step, Duration(), kMaxTickStep);
}

Output Core::take_output() {
  Context& context = components_->context;
  context.wake_time = context.now + kTickInterval;
  // A master's own request for a read index then needs no second pass.
  if (components_->master) components_->read_client.run_timers();
  do {
    for (Message& message : std::exchange(context.messages_to_self, {})) {
      components_->receive_message(context.self, std::move(message));
    }
    components_->run_timers();
  } while (!context.messages_to_self.empty());
  components_->peers.piggyback_pings();
  context.log.evict_batches();
  if (context.durable != components_->stored_state) {
    components_->stored_state = context.durable;
    components_->stored_state_hash = hash_durable_state(context.durable);
    context.output.durable_state = context.durable;
  }
  return std::exchange(context.output, {});
}

TimePoint Core::get_wake_time() const {
  const Context& context = components_->context;
  return components_->driver_time + std::max(context.wake_time - context.now, Duration());
}

void Core::step(NodeId from, Message message) {
  if (from != components_->context.self) components_->receive_message(from, std::move(message));
}

void Core::on_peer_connected(NodeId peer) {
  components_->recovery.on_connected(peer);
  if (components_->master) components_->master->get_replicator().on_peer_connected(peer);
}

void Core::on_transfer_progress(NodeId peer) {
  if (components_->master) components_->master->get_replicator().on_transfer_progress(peer);
}

bool Core::append(Batch batch) {
  return components_->master && components_->master->append(std::move(batch));
}

bool Core::should_defer_commands() const {
  return components_->master && components_->master->should_defer_commands();
}

double Core::get_paused_share() const {
  return components_->master ? components_->master->get_paused_share() : 0;
}

void Core::on_sequencer_paused(Term term) {
  if (components_->master && term == get_term()) components_->master->on_sequencer_paused();
}

void Core::on_flushed(LogEpoch epoch, LogPosition position) {
  components_->context.log.on_flushed(epoch, position);
}

void Core::on_executed(LogPosition position) {
  components_->context.log.on_executed(position);
}

void Core::on_execution_refused(const Refusal& refusal) {
  components_->context.log.on_execution_refused(refusal);
}

void Core::on_log_read(Index first_index, std::vector<Batch> batches) {
  components_->context.log.on_log_read(first_index, std::move(batches));
}

void Core::set_healthy(bool is_healthy) {
  components_->context.is_healthy = is_healthy;
}

void Core::set_page_read_wait(Duration wait) {
  components_->context.log_health.set_page_read_wait(wait);
}

void Core::report_slow_disk() {
  components_->context.log_health.mark_slow(components_->context.now);
}

void Core::set_stolen_cpu_share(double share) {
  components_->peers.set_stolen_cpu_share(share);
}

ReadId Core::request_read_index() {
  return components_->read_client.add_read();
}

std::optional<std::string> Core::transfer_mastership(std::optional<NodeId> successor) {
  return components_->master ? components_->master->transfer_mastership(successor) : kNotMasterError;
}

std::optional<std::string> Core::change_membership(const MembershipChange& change) {
  return components_->master ? components_->master->change_membership(change) : kNotMasterError;
}

bool Core::has_unlogged_membership_change() const {
  return components_->master && components_->master->has_unlogged_change();
}

OperatorReply Core::run_operator_action(const OperatorAction& action) {
  Recovery& recovery = components_->recovery;
  std::optional<std::string> refusal;
  std::visit(
      Overloaded{[](const InspectNode&) {}, [&](const PermitFormation&) { recovery.permit_formation(); },
                 [&](const TrustDisk& trust) { recovery.trust_disk(trust.accepted_log); },
                 [&](const ForceQuorum& force) { refusal = components_->force_quorum(force); }},
      action);
  return {std::move(refusal), recovery.make_reply(), get_master().has_value(), get_wait_reason(),
          components_->context.self};
}

void Core::prepare_shutdown() {
  components_->context.is_shutting_down = true;
}

void Core::leave_quorum() {
  components_->context.is_leaving = true;
}

bool Core::is_log_final() const {
  const LocalLog& log = components_->context.log;
  return log.is_closed() && log.get_commit_index() == log.get_end().index;
}

Witness Core::get_witness() const {
  const Context& context = components_->context;
  const LogPosition flushed = get_position(context.log.get_shape(), context.log.get_flushed_index());
  // A second rollback before the end of the recovery lacks the same votes.
  const bool lacks_votes = !context.is_witnessed && is_more_recent(context.missing_position, flushed);
  return {.cluster_id = context.durable.cluster_id,
          .incarnation = context.get_incarnation(context.self),
          .term = context.durable.term,
          .state_hash = components_->stored_state_hash,
          .next_state_hash = components_->stored_state_hash,
          .flushed = lacks_votes ? context.missing_position : flushed,
          .is_confirmed = context.is_witnessed};
}

RestartState Core::get_restart_state() const {
  return components_->recovery.get_restart_state();
}

Role Core::get_role() const {
  const Context& context = components_->context;
  if (components_->master) return Role::kMaster;
  if (!context.is_recovered || context.missing_index || context.log.has_diverged()) return Role::kRecovering;
  if (!context.get_quorum().has_voter(context.self)) return Role::kLearner;
  return components_->election.is_campaigning() ? Role::kCandidate : Role::kFollower;
}

Term Core::get_term() const {
  return components_->context.durable.term;
}

std::optional<NodeId> Core::get_master() const {
  return components_->context.master;
}

uint64_t Core::get_quorum_time_ms() const {
  return components_->peers.get_quorum_time_ms();
}

Index Core::get_commit_index() const {
  return components_->context.log.get_commit_index();
}

LogPosition Core::get_committed() const {
  return components_->context.log.get_committed();
}

Index Core::get_reproduced_index() const {
  return components_->context.log.get_reproduced_index();
}

Index Core::get_cluster_commit_index() const {
  return components_->context.log.get_cluster_commit_index();
}

Index Core::get_flushed_index() const {
  return components_->context.log.get_flushed_index();
}

ClusterId Core::get_cluster_id() const {
  return components_->context.durable.cluster_id;
}

bool Core::can_serve_reads() const {
  const Context& context = components_->context;
  const LocalLog& log = context.log;
  return get_role() != Role::kRecovering && !log.has_diverged() && !context.needs_read_index &&
         context.get_quorum().find_member(context.self) != nullptr &&
         std::min(log.get_commit_index(), log.get_voted_index()) >=
             components_->recovery.get_peer_commit_index();
}

bool Core::is_excluded() const {
  const Context& context = components_->context;
  return context.conflicting_commit ||
         (context.is_recovered && context.get_quorum().find_member(context.self) == nullptr);
}

const Membership& Core::get_membership() const {
  return components_->context.log.get_memberships().get_latest().membership;
}

const Membership& Core::get_committed_membership() const {
  return components_->context.log.get_memberships().get_committed().membership;
}

std::optional<std::string> Core::get_wait_reason() const {
  return components_->context.conflicting_commit ? std::nullopt : components_->recovery.get_wait_reason();
}

std::optional<std::string> Core::get_alarm() const {
  return components_->context.conflicting_commit ? std::optional(components_->describe_conflict())
                                                 : std::nullopt;
}

std::optional<Duration> Core::get_round_trip(NodeId peer) const {
  return components_->peers.get_round_trip(peer);
}

bool Core::has_just_voted() const {
  return components_->context.vote_timer.get_send_time() == components_->context.now;
}

bool Core::expects_batch() const {
  return components_->master && components_->master->get_replicator().expects_batch();
}

void Core::set_batch_interval(Duration interval) {
  components_->peers.set_batch_interval(interval);
}

Duration Core::get_piggyback_delay() const {
  return components_->peers.get_piggyback_delay();
}

std::optional<Index> Core::get_voted_index(NodeId member) const {
  if (member == components_->context.self) return components_->context.log.get_voted_index();
  if (components_->master) {
    const Progress* follower = components_->master->get_replicator().find_follower(member);
    if (follower != nullptr) return follower->get_vote();
  }
  const PeerStatus* status = components_->peers.find_status(member);
  return status == nullptr ? std::nullopt : std::optional(status->voted_index);
}

std::optional<NodeId> Core::get_snapshot_source(Index min_index, NodeId preferred) const {
  return components_->catch_up.find_snapshot_source(min_index, preferred);
}

std::optional<SnapshotProposal> Core::propose_snapshot() const {
  return components_->catch_up.propose_snapshot();
}

bool Core::is_far_behind() const {
  return components_->catch_up.is_far_behind();
}

bool Core::accept_snapshot(Index index) {
  return components_->catch_up.accept_snapshot(index);
}

std::optional<SnapshotAdmission> Core::admit_snapshot(LogPosition position,
                                                      const std::optional<Batch>& membership_batch) {
  LocalLog& log = components_->context.log;
  const MembershipRecord record =
      membership_batch ? decode_membership_record(*membership_batch->payload) : MembershipRecord();
  if (components_->context.conflicting_commit ||
      components_->recovery.is_abandoned({position, record.resumptions}))
    return std::nullopt;
  log.close();  // A further batch could be of another history than the snapshot's.
  const Index index = log.get_commit_index();
  const bool keeps_tail =
      lacks_commit(log.get_shape(), position) && log.may_tail_have_committed(index, position.term);
  return SnapshotAdmission{keeps_tail ? std::optional(index) : std::nullopt};
}

}  // namespace quorate::consensus
