#include "consensus/recovery_decision.h"

#include <algorithm>

#include "consensus/log_shape.h"
#include "consensus/quorum.h"

namespace quorate::consensus {
namespace {

using recovery_decision::CatchUp;
using recovery_decision::Form;
using recovery_decision::TrustDisks;
using recovery_decision::Wait;
using MemberPredicate = absl::FunctionRef<bool(const Member&)>;

// In order of trust. kUnconfirmed has restarted, so its disk may be an undetectable old copy.
enum class DiskState { kUnknown, kSuspect, kUnconfirmed, kIntact };

size_t count_voters(const Membership& membership, MemberPredicate predicate) {
  return std::ranges::count_if(membership.members,
                               [&](const Member& member) { return member.is_voter() && predicate(member); });
}

size_t count_voters(const Membership& membership) {
  return std::ranges::count_if(membership.members, &Member::is_voter);
}

// Returns the names of the members that satisfy `predicate`, separated by commas.
std::string join_names(const Membership& membership, MemberPredicate predicate) {
  std::vector<std::string_view> names;
  for (const Member& member : membership.members) {
    if (predicate(member)) names.emplace_back(member.config.name);
  }
  return fmt::to_string(fmt::join(names, ", "));
}

// The number of disks that may be bad at once: a site's worth, up to the failures that a majority allows.
size_t get_max_bad_disk_count(const Membership& membership) {
  size_t largest_site_size = 0;
  for (const Member& member : membership.members) {
    const auto is_in_site = [&](const Member& other) { return other.config.site == member.config.site; };
    largest_site_size = std::max(largest_site_size, count_voters(membership, is_in_site));
  }
  return std::min(largest_site_size, (count_voters(membership) - 1) / 2);
}

// Evaluates the rules on one RecoveryEvidence.
class RecoveryRules {
 public:
  explicit RecoveryRules(const RecoveryEvidence& evidence)
      : evidence_(evidence),
        own_(evidence.own_reply),
        source_(find_most_recent_reply(own_.get_history(), own_.log, evidence.replies)),
        most_recent_(source_ ? evidence.replies.at(*source_) : own_),
        quorum_(most_recent_.memberships),
        membership_(most_recent_.memberships.back()),
        listed_(make_membership(evidence.options.nodes)) {}

  RecoveryDecision make_decision() const;

 private:
  // This node's reply is `own_`. Returns nullptr for a silent peer.
  const RecoveryReply* find_reply(NodeId id) const;
  DiskState get_disk_state(NodeId id) const;
  bool has_any_reply(bool RecoveryReply::* flag) const;

  bool is_cluster_new() const;
  bool is_formation_permitted() const;
  bool is_undisputed_member() const;
  bool is_confirmed_by_peers() const;
  bool can_restore_own_state(const Membership& membership) const;
  bool covers_any_bad_site(const Membership& membership) const;
  bool has_all_replies() const;
  bool has_quorum_of(DiskState min_state) const;
  bool have_all_voters_restarted() const;
  bool is_blocked_by_intact_disks() const;
  bool has_no_margin() const;
  bool may_have_grown() const;
  bool may_faults_hide_growth() const;
  bool may_fork_history() const;
  bool may_repeat_terms() const;
  std::string list_unresponsive_configured_voters() const;

  std::optional<std::string> describe_identity_problem() const;
  std::optional<std::string> describe_wait(const std::string& possible_voter_names) const;
  std::string describe_replay_wait() const;
  std::string list_silent_members() const;

  const RecoveryEvidence& evidence_;
  const RecoveryReply& own_;
  const std::optional<NodeId> source_;
  const RecoveryReply& most_recent_;  // The reply with the most recent log, which may be `own_`.
  const Quorum quorum_;               // Of that log.
  const Membership& membership_;      // The latest of that log.
  const Membership listed_;           // Of the cluster file.
};

RecoveryDecision RecoveryRules::make_decision() const {
  const bool is_new = is_cluster_new();
  if (is_new && !own_.is_discovering && !has_any_reply(&RecoveryReply::is_discovering) &&
      is_formation_permitted() && !evidence_.replaying_peer)
    return Form{};

  // This log lacks a commit, but ends in the later term of an abandoned resumption, so no target could show
  // when it has caught up.
  if (is_more_recent(own_.log.end, most_recent_.log.end)) return Wait{};

  const bool is_confirmed = is_confirmed_by_peers();
  const bool are_replies_sufficient = is_confirmed || has_all_replies();
  const bool is_growth_possible = may_have_grown();
  // A replay may hang, so only a recovery that could miss a commit waits for one.
  if (evidence_.replaying_peer && (!is_confirmed || is_growth_possible || has_no_margin()))
    return Wait{describe_replay_wait()};
  const std::string possible_voter_names = is_growth_possible ? list_unresponsive_configured_voters() : "";
  // This is meaningful only while no node can commit.
  const bool has_heard_of_later_commit = evidence_.cluster_commit_index > most_recent_.log.end.index;
  const bool is_membership_current =
      !is_growth_possible ||
      (!own_.is_discovering && !has_heard_of_later_commit && possible_voter_names.empty());
  const bool is_member = is_undisputed_member();
  if (!is_new && is_member && are_replies_sufficient && is_membership_current)
    return CatchUp{most_recent_.log.end, (!is_confirmed && may_fork_history()) || may_repeat_terms(),
                   is_confirmed};

  if (const auto& accepted_log = evidence_.accepted_log;
      accepted_log && is_more_recent(*accepted_log, most_recent_.log)) {
    return Wait{
        fmt::format("it waits for the log that `quorate trust-disk` has named, which ends at index {}",
                    accepted_log->end.index)};
  }
  Wait wait{describe_wait(possible_voter_names)};
  // One skip for each outage suffices, since messages carry the term.
  const auto trust_disks = [&] {
    return TrustDisks{most_recent_.log.end, !evidence_.has_peer_skipped_terms, wait};
  };
  if (evidence_.accepted_log && is_member && most_recent_.log.end != LogPosition() &&
      has_quorum_of(DiskState::kSuspect))
    return trust_disks();
  // A witness is no proof, so it allows only what the option does.
  const bool may_trust = evidence_.options.trusts_disks_after_outage || evidence_.is_witnessed;
  if (!may_trust || !is_member || has_heard_of_later_commit || !has_quorum_of(DiskState::kUnconfirmed))
    return wait;
  // A silent node of the cluster file must then have been removed, or not yet been added.
  const bool lacks_only_non_members =
      are_replies_sufficient && !possible_voter_names.empty() && !may_faults_hide_growth();
  if (have_all_voters_restarted() || lacks_only_non_members) return trust_disks();
  return wait;
}

const RecoveryReply* RecoveryRules::find_reply(NodeId id) const {
  if (id == evidence_.self) return &own_;
  const auto entry = evidence_.replies.find(id);
  return entry == evidence_.replies.end() ? nullptr : &entry->second;
}

DiskState RecoveryRules::get_disk_state(NodeId id) const {
  const RecoveryReply* reply = find_reply(id);
  if (reply == nullptr) return DiskState::kUnknown;
  if (reply->is_recovered) return DiskState::kIntact;
  return reply->is_disk_suspect ? DiskState::kSuspect : DiskState::kUnconfirmed;
}

bool RecoveryRules::has_any_reply(bool RecoveryReply::* flag) const {
  return std::ranges::any_of(evidence_.replies, [&](const auto& entry) { return entry.second.*flag; });
}

// Whether every node of the cluster file has an empty log, none has lost an earlier one, and no cluster
// that has grown beyond the file has contacted any of them.
bool RecoveryRules::is_cluster_new() const {
  return own_.log.end == LogPosition() && evidence_.cluster_id == ClusterId() && !own_.has_heard_of_cluster &&
         std::ranges::all_of(own_.memberships.front().members, [&](const Member& member) {
           const RecoveryReply* reply = find_reply(member.id);
           return reply != nullptr && reply->log.end == LogPosition() && !reply->has_lost_commits &&
                  reply->memberships == own_.memberships && !reply->has_heard_of_cluster;
         });
}

bool RecoveryRules::is_formation_permitted() const {
  return own_.permits_formation || has_any_reply(&RecoveryReply::permits_formation);
}

// If no known log has a membership and a peer's cluster file differs from this node's, this node's may list
// voters that were never added, and its quorums prove nothing.
bool RecoveryRules::is_undisputed_member() const {
  const bool is_disputed =
      most_recent_.log.end == LogPosition() && std::ranges::any_of(evidence_.replies, [&](const auto& entry) {
        return entry.second.memberships != own_.memberships;
      });
  return !is_disputed && quorum_.find_member(evidence_.self) != nullptr;
}

bool RecoveryRules::is_confirmed_by_peers() const {
  return std::ranges::all_of(most_recent_.memberships, [&](const Membership& membership) {
    return can_restore_own_state(membership) && covers_any_bad_site(membership);
  });
}

// Whether every majority has a peer that replied from an intact disk, even if this node's disk is bad
// together with those of its site, or with as many others anywhere. Any two such sets of peers intersect,
// which is how a node learns of its earlier incarnations.
bool RecoveryRules::can_restore_own_state(const Membership& membership) const {
  const auto count_peers = [&](DiskState state, const std::string* site = nullptr) {
    return count_voters(membership, [&](const Member& member) {
      return member.id != evidence_.self && get_disk_state(member.id) == state &&
             (site == nullptr || member.config.site == *site);
    });
  };
  const size_t known_bad_count =
      (membership.has_voter(evidence_.self) ? 1 : 0) + count_peers(DiskState::kSuspect);
  size_t hidden_bad_count = std::max(get_max_bad_disk_count(membership), known_bad_count) - known_bad_count;
  if (const Member* own = membership.find_member(evidence_.self);
      own != nullptr && membership.spans_two_sites()) {
    hidden_bad_count = std::max(hidden_bad_count, count_peers(DiskState::kUnconfirmed, &own->config.site));
  }
  const size_t intact_count = count_peers(DiskState::kIntact) +
                              std::max(count_peers(DiskState::kUnconfirmed), hidden_bad_count) -
                              hidden_bad_count;
  const size_t voter_count = count_voters(membership);
  return voter_count - intact_count <= voter_count / 2;
}

// Whether this node and its replies hold every committed batch, whichever site's disks are bad.
bool RecoveryRules::covers_any_bad_site(const Membership& membership) const {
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

// Whether no voter is left to wait for, and every quorum has a disk that is neither blank nor damaged. Copies
// count, so that a cluster resumes after all its directories were copied. A sole voter recovers this way.
bool RecoveryRules::has_all_replies() const {
  const auto has_replied = [&](NodeId id) { return find_reply(id) != nullptr; };
  const auto has_data = [&](NodeId id) {
    const RecoveryReply& reply = *find_reply(id);
    const bool is_copy = !reply.is_log_partial && reply.log.end != LogPosition();
    return get_disk_state(id) != DiskState::kSuspect || (is_copy && !reply.has_lost_commits);
  };
  return std::ranges::all_of(quorum_.get_voters(), has_replied) && quorum_.is_blocked(has_data);
}

// Whether this node's disk, and those of a quorum, have at least `min_state` and are of no abandoned history.
bool RecoveryRules::has_quorum_of(DiskState min_state) const {
  const auto is_counted = [&](NodeId id) {
    return get_disk_state(id) >= min_state &&
           !have_diverged(find_reply(id)->get_history(), most_recent_.get_history());
  };
  return is_counted(evidence_.self) && quorum_.is_reached(is_counted);
}

// Considers the voters heard from. One that has recovered shows that the cluster ran, and may have committed,
// before this node's restart.
bool RecoveryRules::have_all_voters_restarted() const {
  return std::ranges::none_of(quorum_.get_voters(),
                              [&](NodeId id) { return evidence_.recovered_peers.contains(id); });
}

bool RecoveryRules::is_blocked_by_intact_disks() const {
  return quorum_.is_blocked([&](NodeId id) { return get_disk_state(id) == DiskState::kIntact; });
}

// Whether restarted disks may count as good only because those that are known to be bad use up the fault
// model.
bool RecoveryRules::has_no_margin() const {
  return !is_blocked_by_intact_disks() && std::ranges::any_of(quorum_.get_voters(), [&](NodeId id) {
    return get_disk_state(id) == DiskState::kSuspect;
  });
}

// A membership that spans two sites cannot change without a disk outside the bad site, so its voters reveal
// the next one. One within a site may be obsolete although all its voters confirm it, unless every quorum
// that could have changed it has an intact disk.
bool RecoveryRules::may_have_grown() const {
  return !std::ranges::all_of(most_recent_.memberships, &Membership::spans_two_sites) &&
         !is_blocked_by_intact_disks();
}

// Whether the fault model allows enough bad disks to hide the addition of the cluster file's other voters. A
// majority has voted for the first addition, and each of them that has replied must have been rolled back.
bool RecoveryRules::may_faults_hide_growth() const {
  return std::ranges::any_of(most_recent_.memberships, [&](const Membership& membership) {
    Membership grown = membership;
    for (const Member& member : listed_.members) {
      if (!membership.has_voter(member.id)) grown.members.push_back(member);
    }
    const size_t majority_size = count_voters(membership) / 2 + 1;
    const size_t uninformative_count = count_voters(
        membership, [&](const Member& member) { return get_disk_state(member.id) <= DiskState::kSuspect; });
    return grown.spans_two_sites() || uninformative_count + get_max_bad_disk_count(grown) >= majority_size;
  });
}

// Whether voters that no peers confirm resume from disks that may all be old copies, while their later
// history may exist elsewhere: on an absent member or, if a disk is known to be a copy, on a later member, in
// an archive or in a backup.
bool RecoveryRules::may_fork_history() const {
  const auto is_intact = [&](const Member& member) {
    return get_disk_state(member.id) == DiskState::kIntact;
  };
  return !is_provisional(evidence_.cluster_id) && count_voters(membership_, is_intact) == 0 &&
         std::ranges::any_of(membership_.members, [&](const Member& member) {
           return get_disk_state(member.id) <= DiskState::kSuspect;
         });
}

// Whether this voter's disk, and those that confirm it, may all have been rolled back together. That is
// outside the fault model, but the lost terms may live on in a non-voter, a later member, an archive or a
// backup.
bool RecoveryRules::may_repeat_terms() const {
  return !evidence_.is_witnessed && !is_provisional(evidence_.cluster_id) &&
         quorum_.has_voter(evidence_.self) && !is_blocked_by_intact_disks();
}

// Returns the names of the nodes of the cluster file that may have become voters, and have not replied.
std::string RecoveryRules::list_unresponsive_configured_voters() const {
  return join_names(listed_, [&](const Member& member) {
    return member.is_voter() && !membership_.has_voter(member.id) && find_reply(member.id) == nullptr;
  });
}

std::string RecoveryRules::list_silent_members() const {
  return join_names(membership_, [&](const Member& member) { return find_reply(member.id) == nullptr; });
}

std::string RecoveryRules::describe_replay_wait() const {
  const Member* member = membership_.find_member(*evidence_.replaying_peer);
  if (member == nullptr) member = listed_.find_member(*evidence_.replaying_peer);
  return fmt::format("it waits for {}, which is replaying a more recent log",
                     member != nullptr ? member->config.name : "a node that its cluster file lacks");
}

// Returns why this node does not know which cluster it belongs to, if it does not.
std::optional<std::string> RecoveryRules::describe_identity_problem() const {
  const NodeConfig& own_config = evidence_.options.get_own_config();
  const Member* namesake = membership_.find_member_by_name(own_config.name);
  if (namesake == nullptr) return "it has not been added to the cluster";
  if (namesake->id != evidence_.self) {
    return fmt::format(
        "the member {} has the peer_address {}, not {}; restore that address, run `quorate set-node`, or see "
        "\"Change peer addresses\" in docs/operations.md",
        own_config.name, format_address(namesake->config.peer_address),
        format_address(own_config.peer_address));
  }
  const auto list_by_cluster_id = [&](bool is_zero) {
    return join_names(membership_, [&](const Member& member) {
      const auto other_id = evidence_.other_cluster_ids.find(member.id);
      const bool is_self = member.id == evidence_.self;
      if (!is_self && other_id == evidence_.other_cluster_ids.end()) return false;
      const ClusterId id = is_self ? evidence_.cluster_id : other_id->second;
      return is_provisional(id) && (id == ClusterId()) == is_zero;
    });
  };
  if (const std::string restored_names = list_by_cluster_id(/*is_zero=*/false),
      empty_names = list_by_cluster_id(/*is_zero=*/true);
      !restored_names.empty() && !empty_names.empty()) {
    return fmt::format("a backup was restored on {}, but not on {}; run `quorate restore` for every node",
                       restored_names, empty_names);
  }
  if (!own_.has_heard_of_cluster) return std::nullopt;

  const std::string silent_names = list_silent_members();
  const auto formed_count = std::ranges::count_if(evidence_.other_cluster_ids, [&](const auto& entry) {
    return !is_provisional(entry.second) && membership_.find_member(entry.first) != nullptr;
  });
  const auto silent_count = std::ranges::count_if(
      membership_.members, [&](const Member& member) { return find_reply(member.id) == nullptr; });
  // These nodes answer, but are too few for this one to adopt their cluster ID.
  if (formed_count > 0 && formed_count == silent_count) {
    return fmt::format(
        "the cluster's data is only on {}; mount the other disks, or see \"Lose a majority\" in "
        "docs/operations.md",
        silent_names);
  }
  if (silent_count > 0 && formed_count > 0) return std::nullopt;
  return fmt::format(
      "{}a running cluster has this node as a member, but no node that made contact has its name and "
      "peer_address in this node's cluster file; install the current cluster file, or stop that cluster{} to "
      "form a new one",
      silent_names.empty() ? "" : fmt::format("it waits for {}; ", silent_names),
      evidence_.has_heard_other_master ? " and restart this node" : "");
}

std::optional<std::string> RecoveryRules::describe_wait(const std::string& possible_voter_names) const {
  if (auto problem = describe_identity_problem()) return problem;
  if (const std::string names = list_silent_members(); !names.empty()) {
    if (most_recent_.log.end == LogPosition()) return "it waits for " + names;
    return fmt::format("it waits for {}; if they are lost for good, see `quorate {} --help`", names,
                       has_quorum_of(DiskState::kSuspect) ? "trust-disk" : "force-quorum");
  }
  const auto list_members_with = [&](bool RecoveryReply::* flag) {
    return join_names(membership_, [&](const Member& member) { return find_reply(member.id)->*flag; });
  };
  if (const std::string names = list_members_with(&RecoveryReply::has_heard_of_cluster); !names.empty()) {
    return fmt::format(
        "a running cluster has contacted {}; install the current cluster file, or use a new secret to form a "
        "new cluster",
        names);
  }
  if (evidence_.has_member_marker && evidence_.cluster_id == ClusterId()) {
    return "its data directory is empty, but has held a cluster's data; mount its disk, install the current "
           "cluster file or restore a backup, or delete every node's *.member file and restart to form a new "
           "cluster";
  }
  if (evidence_.may_predate_growth) {
    return "its data directory is a copy that may predate the addition of a voter; start that voter. If "
           "there is none, delete the file `member` in the data directory and any *.member file of this "
           "node, and restart";
  }
  if (const std::string names = list_members_with(&RecoveryReply::has_lost_commits); !names.empty()) {
    return fmt::format(
        "{} lost data, and too few voters have an intact copy; restore a backup, or see has_lost_commits in "
        "docs/operations.md to accept the loss",
        names);
  }
  if (is_cluster_new() && !is_formation_permitted()) {
    return "all listed nodes are empty, but the cluster file's formation_deadline has passed; if the cluster "
           "exists, "
           "install the current cluster file or mount the disks. To form a new, empty one, run `quorate "
           "bootstrap`";
  }
  if (own_.is_discovering || is_cluster_new()) return std::nullopt;
  if (!possible_voter_names.empty()) {
    return fmt::format(
        "it waits for {}, since its disk may predate their addition; if they are not voters, delete them "
        "from the cluster file",
        possible_voter_names);
  }
  return "too many voters have empty disks, or the cluster files differ";
}

}  // namespace

RecoveryDecision decide_recovery(const RecoveryEvidence& evidence) {
  return RecoveryRules(evidence).make_decision();
}

History find_latest_history(History own_history, const std::map<NodeId, RecoveryReply>& replies) {
  History latest = own_history;
  for (const auto& [id, reply] : replies) {
    const History history = reply.get_history();
    if (!reply.has_conflicting_commit && is_later(history, latest) && !have_diverged(own_history, history))
      latest = history;
  }
  return latest;
}

std::optional<NodeId> find_most_recent_reply(const History& own_history, const LogShape& own_log,
                                             const std::map<NodeId, RecoveryReply>& replies) {
  const History latest = find_latest_history(own_history, replies);
  std::optional<NodeId> best;
  std::optional<LogPosition> best_end;
  if (!lacks_commit(own_log, latest.committed)) best_end = own_log.end;
  for (const auto& [id, reply] : replies) {
    if ((best_end && !is_more_recent(reply.log.end, *best_end)) ||
        have_diverged(reply.get_history(), latest) || lacks_commit(reply.log, latest.committed))
      continue;
    best = id;
    best_end = reply.log.end;
  }
  return best;
}

}  // namespace quorate::consensus
