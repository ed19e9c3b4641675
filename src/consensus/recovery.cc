#include "consensus/recovery.h"

#include <algorithm>

namespace quorate::consensus {
namespace {

// A peer that stops replying cannot supply its log, so its reply expires.
constexpr Duration kReplyLifetime = 1s;
constexpr Duration kWaitReportInterval = 60s;

size_t count_voters(const Membership& membership, absl::FunctionRef<bool(const Member&)> predicate) {
  return std::ranges::count_if(membership.members,
                               [&](const Member& member) { return member.is_voter() && predicate(member); });
}

// The number of disks that may be bad at once: a site's worth, up to the failures that a majority allows.
size_t get_max_bad_disk_count(const Membership& membership) {
  size_t largest_site_size = 0;
  for (const Member& member : membership.members) {
    const auto is_in_site = [&](const Member& other) { return other.config.site == member.config.site; };
    largest_site_size = std::max(largest_site_size, count_voters(membership, is_in_site));
  }
  return std::min(largest_site_size, (count_voters(membership, [](const Member&) { return true; }) - 1) / 2);
}

}  // namespace

Recovery::Recovery(Context& context, const PeerMonitor& peers, const InitialState& state)
    : context_(context), peers_(peers) {
  const std::optional<RestartState>& previous = state.restart_state;
  if (!previous || state.has_lost_data || previous->incarnation != context.get_incarnation(context.self)) {
    restart();
    return;
  }
  // No quorum learns of this incarnation. It keeps the start count, so that the next start exceeds it anyway.
  context.incarnation = previous->incarnation + 1;
  context.merge_incarnation({context.self, context.incarnation});
  context.is_recovered = previous->is_recovered;
  if (context.is_recovered) context.durable.is_disk_suspect = context.durable.is_log_partial = false;
  first_incarnation_ = previous->first_incarnation;
  target_ = previous->recovery_target;
  peer_commit_index_ = previous->commit_index;
  needs_read_index_ = previous->needs_read_index;
}

RestartState Recovery::get_restart_state() const {
  return {.first_incarnation = first_incarnation_,
          .incarnation = context_.incarnation,
          .is_recovered = context_.is_recovered,
          .recovery_target = is_target_trusted_ || must_skip_terms_ ? std::nullopt : target_,
          .commit_index = std::max(peer_commit_index_, context_.log.get_commit_index()),
          .needs_read_index = needs_read_index_};
}

void Recovery::on_read_index(Index index) {
  peer_commit_index_ = std::max(peer_commit_index_, index);
  needs_read_index_ = false;
}

void Recovery::on_ping(NodeId from, const PeerStatus& status) {
  adopt_resumptions(status);
  // The sender takes this node for a member, so it may know a later membership than the log and the cluster
  // file.
  if ((context_.is_recovered && !(status.is_following && has_lost_voters())) || context_.conflicting_commit)
    return;
  if (std::ranges::count(peers_.get_peer_ids(), from) == 0) context_.send_message(from, RecoveryRequest{});
}

void Recovery::on_request(NodeId from, Incarnation incarnation) {
  const auto trusted = trusted_peers_.find(from);
  context_.send_message(
      from,
      RecoveryReply{.requester = incarnation,
                    .is_recovered = context_.is_recovered,
                    .is_disk_suspect = context_.durable.is_disk_suspect,
                    .has_lost_commits = context_.has_lost_commits(),
                    .trusted_requester = trusted == trusted_peers_.end() ? Incarnation() : trusted->second,
                    .log_end = context_.log.get_end(),
                    .commit_index = context_.log.get_commit_index(),
                    .memberships = context_.get_quorum().get_memberships(),
                    .incarnations = context_.durable.incarnations,
                    .is_log_partial = context_.durable.is_log_partial,
                    .has_skipped_terms = has_skipped_terms_,
                    .formation_id = context_.durable.formation_id,
                    .is_discovering = is_discovering(),
                    .has_heard_of_cluster = !context_.is_recovered && has_heard_of_cluster()});
}

void Recovery::on_reply(NodeId from, Incarnation incarnation, RecoveryReply reply) {
  // Recovery takes its peers from the most recent log, and so dials the new address.
  if (context_.is_recovered && reply.requester == context_.incarnation && is_from_later_voter(from, reply))
    return restart();
  if (context_.is_recovered || reply.requester != context_.incarnation) return;
  context_.merge_incarnations(reply.incarnations);
  if (is_in_same_outage(reply)) {
    recovered_peers_.erase(from);
  } else {
    recovered_peers_.insert(from);
  }
  responses_[from] = {incarnation, context_.now, std::move(reply)};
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
         is_more_recent(reply.log_end, context_.log.get_end());
}

void Recovery::restart() {
  context_.is_recovered = false;
  context_.start_incarnation();
  first_incarnation_ = context_.incarnation;
  recovered_peers_.clear();
  trusted_peers_.clear();
  responses_.clear();
  start_time_ = context_.now;
  request_time_ = {};
  trust_start_time_.reset();
  target_.reset();
  is_target_trusted_ = must_skip_terms_ = has_skipped_terms_ = false;
}

void Recovery::record_resumption() {
  const LocalLog& log = context_.log;
  if (std::exchange(committed_term_, log.get_committed().term) == log.get_committed().term) return;
  for (const LogPosition& start : log.get_shape().term_starts) {
    if (start.term <= committed_term_ && start.term > log.get_term_at(start.index - 1) + kTrustTermGap)
      add_resumption(start);
  }
}

// A snapshot does not show the resumptions before it. A peer without a master may have another history.
void Recovery::adopt_resumptions(const PeerStatus& status) {
  if (!status.is_following || context_.conflicting_commit) return;
  for (const LogPosition& start : status.resumptions) {
    if (start.index <= context_.log.get_shape().start.index && !context_.contradicts_commit(start))
      add_resumption(start);
  }
}

void Recovery::add_resumption(LogPosition start) {
  std::vector<LogPosition>& resumptions = context_.durable.resumptions;
  const auto next = std::ranges::lower_bound(resumptions, start.term, {}, &LogPosition::term);
  if (next == resumptions.end() || next->term != start.term) resumptions.insert(next, start);
}

void Recovery::run_timers() {
  record_resumption();
  if (context_.is_recovered) return;
  const TimePoint now = context_.now;
  if (now - request_time_ >= kRequestInterval) {
    request_time_ = now;
    for (const NodeId peer : peers_.get_peer_ids()) context_.send_message(peer, RecoveryRequest{});
  }
  std::erase_if(responses_, [&](const auto& entry) {
    const auto& [id, response] = entry;
    return now - response.time > kReplyLifetime || response.incarnation != context_.get_incarnation(id);
  });

  update_target();
  if (const auto reason = now >= report_time_ ? get_wait_reason() : std::nullopt) {
    report_time_ = now + kWaitReportInterval;
    context_.output.actions.emplace_back(Alarm{"this node cannot recover yet: " + *reason});
  }
  const LocalLog& log = context_.log;
  if (target_ && !is_more_recent(*target_, get_position(log.get_shape(), log.get_flushed_index())))
    complete();
}

void Recovery::update_target() {
  const bool is_sufficient = has_enough_replies();
  const bool is_trusted = !is_sufficient && (!target_ || is_target_trusted_) && may_trust_disks();
  // A target that rests on trust lasts only as long as the reason for the trust.
  if (std::exchange(is_target_trusted_, is_trusted) && !is_trusted) target_.reset();
  if (!is_sufficient && !is_trusted) return;
  // One skip for each outage suffices, since messages carry the term.
  const auto has_skipped = [&](const auto& entry) {
    return entry.second.reply.has_skipped_terms && is_in_same_outage(entry.second.reply);
  };
  must_skip_terms_ = is_trusted ? std::ranges::none_of(responses_, has_skipped)
                                : !has_recovered_voter() && may_fork_history();

  if (!target_ && is_trusted) {
    context_.output.actions.emplace_back(
        Alarm{"too few running voters can confirm this node's disk; resuming from the most recent log"});
  } else if (!target_ && context_.durable.is_disk_suspect && !responses_.empty() && !is_cluster_new() &&
             !is_confirmed_by_peers()) {
    context_.output.actions.emplace_back(
        Alarm{"many voters have empty, damaged or copied disks; resuming from the most recent log of all"});
  }
  // Any sufficient set of replies gives a valid target. The least one is reachable under load.
  const LogPosition end = get_most_recent_end();
  if (!target_ || is_more_recent(*target_, end)) target_ = end;
}

std::optional<std::string> Recovery::get_wait_reason() const {
  const bool is_target_reachable = target_ && !is_more_recent(*target_, get_most_recent_end());
  if (context_.is_recovered || is_target_reachable) return std::nullopt;
  const Membership& membership = get_memberships().back();
  const Member* namesake = membership.find_member_by_name(context_.options.node_name);
  if (namesake == nullptr) return "it has not been added to the cluster";
  if (namesake->id != context_.self) {
    return fmt::format(
        "the member {} has the peer_address {}, not {}; restore that address, or see \"Change peer "
        "addresses\" in "
        "docs/operations.md",
        namesake->config.name, format_address(namesake->config.peer_address),
        format_address(context_.options.get_own_config().peer_address));
  }
  std::vector<std::string> silent_names;
  std::vector<std::string> restored_names;
  std::vector<std::string> empty_names;
  std::vector<std::string> damaged_names;
  std::vector<std::string> contacted_names;
  for (const Member& member : membership.members) {
    const bool is_self = member.id == context_.self;
    const RecoveryReply* reply = find_reply(member.id);
    if (!is_self && reply == nullptr) silent_names.push_back(member.config.name);
    if (reply != nullptr && reply->has_heard_of_cluster) contacted_names.push_back(member.config.name);
    if (has_lost_commits(member.id)) damaged_names.push_back(member.config.name);
    const auto other_id = context_.other_cluster_ids.find(member.id);
    if (!is_self && other_id == context_.other_cluster_ids.end()) continue;
    const ClusterId id = is_self ? context_.durable.cluster_id : other_id->second;
    if (is_provisional(id)) (id == ClusterId() ? empty_names : restored_names).push_back(member.config.name);
  }
  if (!restored_names.empty() && !empty_names.empty()) {
    return fmt::format("a backup was restored on {}, but not on {}; run `quorate restore` for every node",
                       fmt::join(restored_names, ", "), fmt::join(empty_names, ", "));
  }
  const auto is_listed_in_formed_cluster = [&](const auto& entry) {
    return !is_provisional(entry.second) && membership.find_member(entry.first) != nullptr;
  };
  const size_t formed_count = std::ranges::count_if(context_.other_cluster_ids, is_listed_in_formed_cluster);
  // These nodes answer, but are too few for this one to adopt their cluster ID.
  if (has_heard_of_cluster() && formed_count > 0 && formed_count == silent_names.size()) {
    return fmt::format(
        "the cluster's data is only on {}; mount the other disks, or see \"Lose a majority\" in "
        "docs/operations.md",
        fmt::join(silent_names, ", "));
  }
  if (has_heard_of_cluster() && (silent_names.empty() || formed_count == 0)) {
    return fmt::format(
        "{}a running cluster has this node as a member, but no node that made contact has its name and "
        "peer_address in this node's cluster file; install the current cluster file, or stop that cluster{} "
        "to "
        "form a new one",
        silent_names.empty() ? "" : fmt::format("it waits for {}; ", fmt::join(silent_names, ", ")),
        context_.has_heard_other_master ? " and restart this node" : "");
  }
  if (silent_names.empty() && !contacted_names.empty()) {
    return fmt::format(
        "a running cluster has contacted {}; install the current cluster file, or use a new secret to form a "
        "new cluster",
        fmt::join(contacted_names, ", "));
  }
  if (silent_names.empty() && context_.has_member_marker && context_.durable.cluster_id == ClusterId()) {
    return "its data directory is empty, but has held a cluster's data; mount its disk, install the current "
           "cluster file or restore a backup, or delete every node's *.member file and restart to form a new "
           "cluster";
  }
  if (silent_names.empty() && context_.may_predate_growth) {
    return "its data directory is a copy that may predate the addition of a voter; start that voter. If "
           "there is none, delete the file `member` in the data directory and any *.member file of this "
           "node, and restart";
  }
  if (silent_names.empty() && !damaged_names.empty()) {
    return fmt::format(
        "{} lost data, and too few voters have an intact copy; restore a backup, or see has_lost_commits in "
        "docs/operations.md to accept the loss",
        fmt::join(damaged_names, ", "));
  }
  if (silent_names.empty() && (is_discovering() || is_cluster_new())) return std::nullopt;
  if (const auto names = list_silent_witnesses();
      silent_names.empty() && may_have_grown() && !names.empty()) {
    return fmt::format(
        "it waits for {}, since its disk may predate their addition; if they are not voters, "
        "delete them from the cluster file",
        fmt::join(names, ", "));
  }
  if (silent_names.empty()) return "too many voters have empty disks, or the cluster files differ";
  return fmt::format("it waits for {}{}", fmt::join(silent_names, ", "),
                     context_.durable.is_disk_suspect
                         ? ""
                         : "; if they are lost for good, stop all other voters, then start them again");
}

// Founders agree on the ID of the first listed node. One that has recovered before passes it on, since that
// node's disk may have been replaced.
void Recovery::adopt_formation_id() {
  const auto has_adopted = [](const auto& entry) { return !entry.second.reply.is_log_partial; };
  const auto founder = std::ranges::find_if(responses_, has_adopted);
  const RecoveryReply* reply =
      find_reply(founder != responses_.end() ? founder->first : get_memberships().front().members.front().id);
  if (reply != nullptr) context_.durable.formation_id = reply->formation_id;
}

void Recovery::complete() {
  if (context_.durable.is_log_partial) adopt_formation_id();
  for (const auto& [id, response] : responses_) {
    peer_commit_index_ = std::max(peer_commit_index_, response.reply.commit_index);
    trusted_peers_[id] = response.incarnation;
  }
  needs_read_index_ = is_target_trusted_;
  has_skipped_terms_ = std::exchange(must_skip_terms_, false);
  if (has_skipped_terms_) {
    const uint64_t gap_count = 1 + context_.random() % kMaxTrustTermGapCount;
    context_.enter_term(context_.durable.term + gap_count * kTrustTermGap);
  }
  responses_.clear();
  target_.reset();
  context_.is_recovered = true;
  context_.durable.is_disk_suspect = context_.durable.is_log_partial = false;
  context_.durable.voted_for = context_.self;  // An earlier incarnation may have voted in this term.
  context_.log.assume_voted_through_end();
}

bool Recovery::has_enough_replies() const {
  if (is_cluster_new()) {
    return !is_discovering() && std::ranges::none_of(responses_, [](const auto& entry) {
      return entry.second.reply.is_discovering;
    });
  }
  if (may_have_grown() &&
      (is_discovering() || has_heard_of_later_commit() || !list_silent_witnesses().empty()))
    return false;
  return is_undisputed_member() && (is_confirmed_by_peers() || has_all_replies());
}

bool Recovery::has_recovered_voter() const {
  return std::ranges::any_of(responses_, [&](const auto& entry) {
    return entry.second.reply.is_recovered && get_memberships().back().has_voter(entry.first);
  });
}

// Whether some node has reported a commit beyond all the logs at hand. Meaningful only while none can commit.
bool Recovery::has_heard_of_later_commit() const {
  return context_.log.get_cluster_commit_index() > get_most_recent_end().index;
}

// A membership that spans two sites cannot change without a disk outside the bad site, so its voters reveal
// the next one. One within a site may be obsolete although all its voters confirm it, unless every quorum
// that could have changed it has an intact disk.
bool Recovery::may_have_grown() const {
  return !std::ranges::all_of(get_memberships(), &Membership::spans_two_sites) &&
         !Quorum(get_memberships()).is_blocked([&](NodeId id) {
           return get_disk_state(id) == DiskState::kIntact;
         });
}

// Returns the nodes of the cluster file that may have become voters, and have not replied.
std::vector<std::string> Recovery::list_silent_witnesses() const {
  std::vector<std::string> names;
  for (const Member& member : make_membership(context_.options.nodes).members) {
    if (member.is_voter() && !get_memberships().back().has_voter(member.id) &&
        get_disk_state(member.id) == DiskState::kUnknown) {
      names.push_back(member.config.name);
    }
  }
  return names;
}

// Whether the voters resume from disks that may all be old copies, and their later history may exist
// elsewhere: on an absent member or, if a disk is known to be a copy, on a later member, in an archive or in
// a backup.
bool Recovery::may_fork_history() const {
  return !is_provisional(context_.durable.cluster_id) && !is_confirmed_by_peers() &&
         std::ranges::any_of(get_memberships().back().members, [&](const Member& member) {
           return get_disk_state(member.id) <= DiskState::kSuspect;
         });
}

// Whether the fault model allows enough bad disks to hide the addition of the cluster file's other voters. A
// majority has voted for the first addition, and each of them that has replied must have been rolled back.
bool Recovery::may_faults_hide_growth() const {
  return std::ranges::any_of(get_memberships(), [&](const Membership& membership) {
    Membership grown = membership;
    for (const Member& member : make_membership(context_.options.nodes).members) {
      if (!membership.has_voter(member.id)) grown.members.push_back(member);
    }
    const size_t majority_size = count_voters(membership, [](const Member&) { return true; }) / 2 + 1;
    const size_t uninformative_count = count_voters(
        membership, [&](const Member& member) { return get_disk_state(member.id) <= DiskState::kSuspect; });
    return grown.spans_two_sites() || uninformative_count + get_max_bad_disk_count(grown) >= majority_size;
  });
}

// Whether the voters' replies would suffice, but for a silent node of the cluster file that must have been
// removed, or not yet added.
bool Recovery::lacks_only_witnesses() const {
  return may_have_grown() && !list_silent_witnesses().empty() && !may_faults_hide_growth() &&
         has_plausible_quorum() && (is_confirmed_by_peers() || has_all_replies());
}

bool Recovery::may_trust_disks() {
  if (!is_undisputed_member() || !(has_all_lost_power() || lacks_only_witnesses()) ||
      has_heard_of_later_commit()) {
    trust_start_time_.reset();
    return false;
  }
  if (!trust_start_time_) trust_start_time_ = context_.now;
  return context_.now - *trust_start_time_ >= kDiskTrustDelay;
}

bool Recovery::has_lost_commits(NodeId id) const {
  if (id == context_.self) return context_.has_lost_commits();
  const RecoveryReply* reply = find_reply(id);
  return reply != nullptr && reply->has_lost_commits;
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

// Whether every node of the cluster file has an empty log, none has lost an earlier one, and no cluster
// that has grown beyond the file has contacted any of them.
bool Recovery::is_cluster_new() const {
  const std::vector<Membership>& memberships = context_.get_quorum().get_memberships();
  return context_.log.get_end() == LogPosition() && context_.durable.cluster_id == ClusterId() &&
         !has_heard_of_cluster() &&
         std::ranges::all_of(memberships.front().members, [&](const Member& member) {
           if (has_lost_commits(member.id)) return false;
           const RecoveryReply* reply = find_reply(member.id);
           return member.id == context_.self ||
                  (reply != nullptr && reply->log_end == LogPosition() && reply->memberships == memberships &&
                   !reply->has_heard_of_cluster);
         });
}

// If no known log has a membership and a peer's cluster file differs from this node's, this node's may list
// voters that were never added, and its quorums prove nothing.
bool Recovery::is_undisputed_member() const {
  const bool is_disputed = context_.log.get_end() == LogPosition() && !find_most_recent_peer() &&
                           std::ranges::any_of(responses_, [&](const auto& entry) {
                             return entry.second.reply.memberships != context_.get_quorum().get_memberships();
                           });
  return !is_disputed && std::ranges::any_of(get_memberships(), [&](const Membership& membership) {
    return membership.find_member(context_.self) != nullptr;
  });
}

bool Recovery::is_confirmed_by_peers() const {
  return std::ranges::all_of(get_memberships(), [&](const Membership& membership) {
    return can_restore_own_state(membership) && covers_any_bad_site(membership);
  });
}

Recovery::DiskState Recovery::get_disk_state(NodeId id) const {
  if (id == context_.self)
    return context_.durable.is_disk_suspect ? DiskState::kSuspect : DiskState::kUnconfirmed;
  const RecoveryReply* reply = find_reply(id);
  if (reply == nullptr) return DiskState::kUnknown;
  if (reply->is_recovered) return DiskState::kIntact;
  return reply->is_disk_suspect ? DiskState::kSuspect : DiskState::kUnconfirmed;
}

// Whether every majority has a peer that replied from an intact disk, even if this node's disk is bad
// together with those of its site, or with as many others anywhere. Any two such sets of peers intersect,
// which is how a node learns of its earlier incarnations.
bool Recovery::can_restore_own_state(const Membership& membership) const {
  const auto count_peers = [&](DiskState state, const std::string* site = nullptr) {
    return count_voters(membership, [&](const Member& member) {
      return member.id != context_.self && get_disk_state(member.id) == state &&
             (site == nullptr || member.config.site == *site);
    });
  };
  const size_t known_bad_count =
      (membership.has_voter(context_.self) ? 1 : 0) + count_peers(DiskState::kSuspect);
  size_t hidden_bad_count = std::max(get_max_bad_disk_count(membership), known_bad_count) - known_bad_count;
  if (const Member* own = membership.find_member(context_.self);
      own != nullptr && membership.spans_two_sites()) {
    hidden_bad_count = std::max(hidden_bad_count, count_peers(DiskState::kUnconfirmed, &own->config.site));
  }
  const size_t intact_count = count_peers(DiskState::kIntact) +
                              std::max(count_peers(DiskState::kUnconfirmed), hidden_bad_count) -
                              hidden_bad_count;
  const size_t voter_count = count_voters(membership, [](const Member&) { return true; });
  return voter_count - intact_count <= voter_count / 2;
}

// Whether this node and its replies hold every committed batch, whichever site's disks are bad.
bool Recovery::covers_any_bad_site(const Membership& membership) const {
  if (!membership.spans_two_sites()) return true;
  const Quorum quorum({membership});
  return std::ranges::all_of(membership.members, [&](const Member& representative) {
    const std::string& bad_site = representative.config.site;
    const auto is_bad_elsewhere = [&](const Member& member) {
      return member.config.site != bad_site && get_disk_state(member.id) == DiskState::kSuspect;
    };
    return count_voters(membership, is_bad_elsewhere) > 0 || quorum.is_blocked([&](NodeId id) {
      const DiskState state = get_disk_state(id);
      return state == DiskState::kIntact ||
             (state == DiskState::kUnconfirmed && membership.find_member(id)->config.site != bad_site);
    });
  });
}

// Whether the peer has restarted too, and had not recovered before this node's restart.
bool Recovery::is_in_same_outage(const RecoveryReply& reply) const {
  return !reply.is_recovered ||
         (first_incarnation_ <= reply.trusted_requester && reply.trusted_requester <= context_.incarnation);
}

// Whether every voter heard from has restarted too, and those with plausible disks form a quorum. A voter
// that has recovered shows that the cluster ran, and may have committed, before this node's restart.
bool Recovery::has_all_lost_power() const {
  const Quorum quorum(get_memberships());
  const auto has_recovered = [&](NodeId id) {
    // Across a one-way cut, a peer's pings arrive although it gets no request.
    return recovered_peers_.contains(id) || (find_reply(id) == nullptr && peers_.has_reported_recovery(id));
  };
  return has_plausible_quorum() && std::ranges::none_of(quorum.get_voters(), has_recovered);
}

// Whether this node's disk, and those of a quorum, are neither empty, damaged nor detectably copies.
bool Recovery::has_plausible_quorum() const {
  const auto is_plausible = [&](NodeId id) { return get_disk_state(id) >= DiskState::kUnconfirmed; };
  return is_plausible(context_.self) && Quorum(get_memberships()).is_reached(is_plausible);
}

// Whether no voter is left to wait for, and every quorum has a disk that is neither blank nor damaged. Copies
// count, so that a cluster resumes after all its directories were copied. A sole voter recovers this way.
bool Recovery::has_all_replies() const {
  const Quorum quorum(get_memberships());
  const auto has_replied = [&](NodeId id) { return get_disk_state(id) != DiskState::kUnknown; };
  const auto has_data = [&](NodeId id) {
    const RecoveryReply* reply = find_reply(id);
    const bool is_copy = id == context_.self
                             ? !context_.durable.is_log_partial && context_.log.get_end() != LogPosition()
                             : !reply->is_log_partial && reply->log_end != LogPosition();
    return get_disk_state(id) != DiskState::kSuspect || (is_copy && !has_lost_commits(id));
  };
  return std::ranges::all_of(quorum.get_voters(), has_replied) && quorum.is_blocked(has_data);
}

const RecoveryReply* Recovery::find_reply(NodeId id) const {
  const auto entry = responses_.find(id);
  return entry == responses_.end() ? nullptr : &entry->second.reply;
}

// Returns nullopt if no log is more recent than this node's.
std::optional<NodeId> Recovery::find_most_recent_peer() const {
  std::optional<NodeId> best;
  LogPosition best_end = context_.log.get_end();
  for (const auto& [id, response] : responses_) {
    if (!is_more_recent(response.reply.log_end, best_end)) continue;
    best = id;
    best_end = response.reply.log_end;
  }
  return best;
}

LogPosition Recovery::get_most_recent_end() const {
  const auto peer = find_most_recent_peer();
  return peer ? find_reply(*peer)->log_end : context_.log.get_end();
}

const std::vector<Membership>& Recovery::get_memberships() const {
  const auto peer = find_most_recent_peer();
  return peer ? find_reply(*peer)->memberships : context_.get_quorum().get_memberships();
}

std::optional<NodeId> Recovery::get_log_source() const {
  // Survivors that are too few to recover still converge, so that a backup of any one has all their commits.
  const bool needs_log =
      target_ ? is_more_recent(*target_, context_.log.get_end())
              : !context_.durable.is_disk_suspect && context_.now - start_time_ >= kMasterSilenceTimeout;
  return needs_log ? find_most_recent_peer() : std::nullopt;
}

}  // namespace quorate::consensus
