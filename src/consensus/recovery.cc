#include "consensus/recovery.h"

#include <algorithm>
#include <ranges>

namespace quorate::consensus {
namespace {

// A peer that stops replying cannot supply its log, so its reply expires.
constexpr Duration kReplyLifetime = 1s;
// Lets the pings of all connected peers arrive.
constexpr Duration kMinDiskTrustDelay = 2 * kPingInterval;
constexpr Duration kWaitReportInterval = 60s;

}  // namespace

Recovery::Recovery(Context& context, const PeerMonitor& peers, const InitialState& state)
    : context_(context), peers_(peers) {
  for (const auto& [peer, age] : state.connection_ages) connection_times_[peer] = context.now - age;
  const std::optional<RestartState>& previous = state.restart_state;
  if (!previous || state.has_lost_data || previous->incarnation != context.get_incarnation(context.self)) {
    restart();
    return;
  }
  // No quorum learns of this incarnation. It keeps the start count, so that the next start exceeds it anyway.
  context.incarnation = previous->incarnation + 1;
  context.merge_incarnation({context.self, context.incarnation});
  context.is_recovered = previous->is_recovered;
  context.is_witnessed |= context.is_recovered;
  if (context.is_recovered) context.durable.is_disk_suspect = context.durable.is_log_partial = false;
  first_incarnation_ = previous->first_incarnation;
  target_ = previous->recovery_target;
  peer_commit_index_ = previous->commit_index;
  context.needs_read_index = previous->needs_read_index;
  if (previous->accepted_log) trust_disk(*previous->accepted_log);
}

RestartState Recovery::get_restart_state() const {
  return {.first_incarnation = first_incarnation_,
          .incarnation = context_.incarnation,
          .is_recovered = context_.is_recovered,
          .recovery_target = is_target_trusted_ || must_skip_terms_ ? std::nullopt : target_,
          .commit_index = std::max(peer_commit_index_, context_.log.get_commit_index()),
          .needs_read_index = context_.needs_read_index,
          .accepted_log = get_accepted_log()};
}

std::optional<LogShape> Recovery::get_accepted_log() const {
  return context_.is_trusted_by_operator() ? std::optional(accepted_log_) : std::nullopt;
}

void Recovery::on_read_index(Index index) {
  peer_commit_index_ = std::max(peer_commit_index_, index);
  context_.needs_read_index = false;
}

void Recovery::on_ping(NodeId from, const PeerStatus& status) {
  // The sender takes this node for a member, so it may know a later membership than the log and the cluster
  // file.
  if ((context_.is_recovered && !(status.is_following && has_lost_voters())) || context_.conflicting_commit)
    return;
  if (std::ranges::count(peers_.get_peer_ids(), from) == 0) context_.send_message(from, RecoveryRequest{});
}

void Recovery::on_request(NodeId from, Incarnation incarnation) {
  RecoveryReply reply = make_reply();
  reply.requester = incarnation;
  if (const auto trusted = trusted_peers_.find(from); trusted != trusted_peers_.end())
    reply.trusted_requester = trusted->second;
  context_.send_message(from, std::move(reply));
}

RecoveryReply Recovery::make_reply() const {
  return {.is_recovered = context_.is_recovered,
          .is_disk_suspect = context_.durable.is_disk_suspect,
          .has_lost_commits = context_.has_lost_commits(),
          .log = context_.log.get_uncommitted_shape(),
          .resumptions = context_.log.get_memberships().get_committed().resumptions,
          .memberships = context_.get_quorum().get_memberships(),
          .has_conflicting_commit = context_.conflicting_commit.has_value(),
          .incarnations = context_.durable.incarnations,
          .is_log_partial = context_.durable.is_log_partial,
          .has_skipped_terms = has_skipped_terms_,
          .formation_id = context_.durable.formation_id,
          .is_discovering = context_.now - start_time_ < kDiscoveryPeriod,
          .has_heard_of_cluster = !context_.is_recovered && has_heard_of_cluster(),
          .permits_formation = permits_formation()};
}

void Recovery::on_reply(NodeId from, Incarnation incarnation, RecoveryReply reply) {
  // Recovery takes its peers from the most recent log, and so dials the new address.
  if (context_.is_recovered && reply.requester == context_.incarnation && is_from_later_voter(from, reply))
    return restart();
  if (context_.is_recovered || reply.requester != context_.incarnation || !is_usable(reply)) return;
  context_.merge_incarnations(reply.incarnations);
  if (is_in_same_outage(reply)) {
    recovered_peers_.erase(from);
  } else {
    recovered_peers_.insert(from);
  }
  replays_.erase(from);
  if (!replies_.contains(from)) new_peer_time_ = context_.now;
  replies_[from] = std::move(reply);
  receipts_[from] = {incarnation, context_.now};
}

void Recovery::on_replay_notice(NodeId from, ReplayNotice notice) {
  replays_[from] = {std::move(notice), context_.now};
}

std::optional<NodeId> Recovery::find_replaying_peer(const RecoveryReply& reply) const {
  for (const auto& [id, replay] : replays_) {
    if (context_.now - replay.time > kReplyLifetime) continue;
    // The terms of two histories say nothing about which is the later.
    const History history = replay.notice.get_history();
    if (is_more_recent(replay.notice.log_end, reply.log.end) ||
        (have_diverged(history, reply.get_history()) && is_later(history, reply.get_history())))
      return id;
  }
  return std::nullopt;
}

// A reply whose log this node cannot copy is of use only if a later history supersedes it.
bool Recovery::is_usable(const RecoveryReply& reply) const {
  if (!reply.has_conflicting_commit && !context_.contradicts_history(reply.get_history())) return true;
  const History history = find_latest_history(context_.log.get_history(), replies_);
  return is_later(history, reply.get_history()) && have_diverged(history, reply.get_history());
}

bool Recovery::is_abandoned(const History& history) const {
  return peers_.is_abandoned(history) ||
         have_diverged(find_latest_history(context_.log.get_history(), replies_), history);
}

void Recovery::trust_disk(const LogShape& accepted_log) {
  if (context_.is_recovered) return;
  context_.operator_trust_end = context_.now + kOperatorPermitTimeout;
  accepted_log_ = accepted_log;
}

void Recovery::force_completion() {
  replies_.clear();
  is_target_trusted_ = must_skip_terms_ = true;
  peer_commit_index_ = {};
  complete();
}

// Whether this node is no voter, and none of the voters that it knows leads it to a master.
bool Recovery::has_lost_voters() const {
  const Quorum& quorum = context_.get_quorum();
  return !quorum.has_voter(context_.self) && !context_.has_heard_master_within(kMasterSilenceTimeout) &&
         std::ranges::none_of(quorum.get_voters(), [&](NodeId id) {
           const PeerStatus* status = peers_.find_status(id);
           return status != nullptr && status->is_following;
         });
}

// Whether `reply` is from a voter that replaces them: one that was added since, or a sole voter at another
// peer_address. See readdress_sole_voter.
bool Recovery::is_from_later_voter(NodeId from, const RecoveryReply& reply) const {
  const Membership& membership = reply.memberships.back();
  return has_lost_voters() && reply.is_recovered && !context_.get_quorum().has_voter(from) &&
         membership.has_voter(from) && membership.find_member(context_.self) != nullptr &&
         is_more_recent(reply.log.end, context_.log.get_end());
}

void Recovery::restart() {
  context_.is_recovered = false;
  context_.start_incarnation();
  first_incarnation_ = context_.incarnation;
  recovered_peers_.clear();
  trusted_peers_.clear();
  replies_.clear();
  receipts_.clear();
  start_time_ = context_.now;
  request_time_ = {};
  trust_start_time_.reset();
  target_.reset();
  is_target_trusted_ = must_skip_terms_ = has_skipped_terms_ = false;
}

void Recovery::run_timers() {
  if (context_.is_recovered) return;
  const TimePoint now = context_.now;
  if (now - request_time_ >= kRequestInterval) {
    request_time_ = now;
    for (const NodeId peer : peers_.get_peer_ids()) context_.send_message(peer, RecoveryRequest{});
  }
  std::erase_if(receipts_, [&](const auto& entry) {
    const auto& [id, receipt] = entry;
    if (!is_usable(replies_.at(id))) return true;
    return now - receipt.time > kReplyLifetime || receipt.incarnation != context_.get_incarnation(id);
  });
  std::erase_if(replies_, [&](const auto& entry) { return !receipts_.contains(entry.first); });

  apply_decision(decide_recovery(collect_evidence()));
  if (const auto reason = now >= report_time_ ? get_wait_reason() : std::nullopt) {
    report_time_ = now + kWaitReportInterval;
    context_.output.actions.emplace_back(Alarm{"this node cannot recover yet: " + *reason});
  }
  const LocalLog& log = context_.log;
  if (target_ && !is_more_recent(*target_, get_position(log.get_shape(), log.get_flushed_index())))
    complete();
}

RecoveryEvidence Recovery::collect_evidence() const {
  std::set<NodeId> recovered_peers = recovered_peers_;
  for (const NodeId id : peers_.get_peer_ids()) {
    // Across a one-way cut, a peer's pings arrive although it gets no request.
    if (!replies_.contains(id) && peers_.has_reported_recovery(id)) recovered_peers.insert(id);
  }
  const auto has_skipped_terms = [&](const auto& entry) {
    return entry.second.has_skipped_terms && is_in_same_outage(entry.second);
  };
  RecoveryReply own_reply = make_reply();
  const std::optional<NodeId> source = find_most_recent_peer();
  const std::optional<NodeId> replaying_peer = find_replaying_peer(source ? replies_.at(*source) : own_reply);
  return {.options = context_.options,
          .self = context_.self,
          .own_reply = std::move(own_reply),
          .replies = replies_,
          .recovered_peers = std::move(recovered_peers),
          .has_peer_skipped_terms = std::ranges::any_of(replies_, has_skipped_terms),
          .cluster_commit_index = context_.log.get_cluster_commit_index(),
          .cluster_id = context_.durable.cluster_id,
          .other_cluster_ids = context_.other_cluster_ids,
          .has_heard_other_master = context_.has_heard_other_master,
          .has_member_marker = context_.has_member_marker,
          .may_predate_growth = context_.may_predate_growth,
          .is_witnessed = context_.is_witnessed,
          .accepted_log = get_accepted_log(),
          .replaying_peer = replaying_peer};
}

void Recovery::apply_decision(RecoveryDecision decision) {
  using recovery_decision::CatchUp;
  using recovery_decision::TrustDisks;
  using recovery_decision::Wait;
  // A target that rests on trust lasts only as long as the reason for the trust. Any other one stays valid.
  if (!std::holds_alternative<TrustDisks>(decision)) {
    trust_start_time_.reset();
    if (std::exchange(is_target_trusted_, false)) target_.reset();
  }
  const auto set_target = [&](LogPosition target, bool must_skip_terms, const char* warning) {
    if (!target_ && warning != nullptr) context_.output.actions.emplace_back(Alarm{warning});
    // Any sufficient set of replies gives a valid target. The least one is reachable under load.
    if (!target_ || is_more_recent(*target_, target)) target_ = target;
    must_skip_terms_ = must_skip_terms;
  };
  wait_reason_.reset();
  std::visit(
      Overloaded{
          [&](Wait& wait) { wait_reason_ = std::move(wait.reason); },
          [&](recovery_decision::Form&) { set_target(get_most_recent_end(), false, nullptr); },
          [&](CatchUp& catch_up) {
            const bool is_doubtful =
                !catch_up.is_confirmed && context_.durable.is_disk_suspect && !replies_.empty();
            set_target(catch_up.target, catch_up.must_skip_terms,
                       is_doubtful
                           ? "many voters have empty, damaged or copied disks; resuming from the most "
                             "recent log of all"
                           : nullptr);
          },
          [&](TrustDisks& trust) {
            wait_reason_ = std::move(trust.wait.reason);
            if (target_ && !is_target_trusted_) return;
            if (!trust_start_time_) trust_start_time_ = context_.now;
            if (context_.is_trusted_by_operator()) {
              trust_disk(accepted_log_);  // The catch-up may outlast the permit.
            } else if (!has_waited_for_missing_voters()) {
              return;
            }
            is_target_trusted_ = true;
            set_target(
                trust.target, trust.must_skip_terms,
                "too few running voters can confirm this node's disk; resuming from the most recent log");
          },
      },
      decision);
}

// The replay of a log counts toward kDiskTrustDelay if the same peers were connected throughout, and all of
// them have replied. A missing voter has then had as long to connect as it would have after the replay.
bool Recovery::has_waited_for_missing_voters() const {
  const Duration decision_age = context_.now - *trust_start_time_;
  if (decision_age >= kDiskTrustDelay) return true;
  return decision_age >= kMinDiskTrustDelay && !replies_.empty() &&
         std::ranges::equal(std::views::keys(connection_times_), std::views::keys(replies_)) &&
         context_.now - std::ranges::max(std::views::values(connection_times_)) >= kDiskTrustDelay;
}

std::optional<std::string> Recovery::get_wait_reason() const {
  const bool is_target_reachable = target_ && !is_more_recent(*target_, get_most_recent_end());
  return context_.is_recovered || is_target_reachable ? std::nullopt : wait_reason_;
}

// Founders agree on the ID of the first listed node. One that has recovered before passes it on, since that
// node's disk may have been replaced.
void Recovery::adopt_formation_id() {
  auto founder =
      std::ranges::find_if(replies_, [](const auto& entry) { return !entry.second.is_log_partial; });
  if (founder == replies_.end()) founder = replies_.find(get_memberships().front().members.front().id);
  if (founder != replies_.end()) context_.durable.formation_id = founder->second.formation_id;
}

void Recovery::complete() {
  if (context_.durable.is_log_partial) adopt_formation_id();
  const History history = find_latest_history(context_.log.get_history(), replies_);
  peer_commit_index_ = std::max(peer_commit_index_, history.committed.index);
  for (const auto& [id, receipt] : receipts_) trusted_peers_[id] = receipt.incarnation;
  context_.needs_read_index = is_target_trusted_;
  has_skipped_terms_ = std::exchange(must_skip_terms_, false);
  if (has_skipped_terms_) context_.enter_term(context_.durable.term + context_.draw_term_skip());
  replies_.clear();
  receipts_.clear();
  target_.reset();
  context_.is_recovered = context_.is_witnessed = true;
  context_.operator_trust_end = {};
  context_.durable.is_disk_suspect = context_.durable.is_log_partial = false;
  context_.durable.voted_for = context_.self;  // An earlier incarnation may have voted in this term.
  context_.log.assume_voted_through_end();
}

// A founder that has recovered had the permission, and passes it on, so that a crash does not end the
// formation.
bool Recovery::permits_formation() const {
  const std::optional<uint64_t>& deadline_ms = context_.options.formation_deadline_ms;
  return !deadline_ms || context_.options.get_wall_time_ms() < *deadline_ms ||
         context_.now < formation_permit_end_ || !context_.durable.is_log_partial;
}

// Whether this node has no cluster ID, and a node of a formed cluster has contacted it. A master's contact
// never expires, since its cluster may continue to commit behind a partition.
bool Recovery::has_heard_of_cluster() const {
  const bool is_contact_valid = context_.has_heard_other_master ||
                                context_.now - context_.other_cluster_contact_time < kClusterContactTimeout;
  return context_.durable.cluster_id == ClusterId() && is_contact_valid &&
         std::ranges::any_of(context_.other_cluster_ids,
                             [](const auto& entry) { return !is_provisional(entry.second); });
}

// Whether the peer has restarted too, and had not recovered before this node's restart.
bool Recovery::is_in_same_outage(const RecoveryReply& reply) const {
  return !reply.is_recovered ||
         (first_incarnation_ <= reply.trusted_requester && reply.trusted_requester <= context_.incarnation);
}

std::optional<NodeId> Recovery::find_most_recent_peer() const {
  return find_most_recent_reply(context_.log.get_history(), context_.log.get_shape(), replies_);
}

LogPosition Recovery::get_most_recent_end() const {
  const auto peer = find_most_recent_peer();
  return peer ? replies_.at(*peer).log.end : context_.log.get_end();
}

const std::vector<Membership>& Recovery::get_memberships() const {
  const auto peer = find_most_recent_peer();
  return peer ? replies_.at(*peer).memberships : context_.get_quorum().get_memberships();
}

std::optional<NodeId> Recovery::get_log_source() const {
  // Survivors that are too few to recover still converge, so that a backup of any one has all their commits.
  // Of peers that return together, the nearest may have an abandoned history.
  const bool may_converge = !context_.durable.is_disk_suspect &&
                            context_.now - start_time_ >= kMasterSilenceTimeout &&
                            context_.now - new_peer_time_ >= kDiscoveryPeriod;
  const bool needs_log = target_ ? is_more_recent(*target_, context_.log.get_end()) : may_converge;
  // A log that ends in an abandoned term must be replaced before it can reach any target.
  const bool has_abandoned_tail = is_more_recent(context_.log.get_end(), get_most_recent_end());
  return needs_log || has_abandoned_tail ? find_most_recent_peer() : std::nullopt;
}

}  // namespace quorate::consensus
