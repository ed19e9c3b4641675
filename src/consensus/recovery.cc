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

void Recovery::on_request(NodeId from, Incarnation incarnation) {
  context_.send_message(from, RecoveryReply{.requester = incarnation,
                                            .is_recovered = context_.is_recovered,
                                            .is_disk_suspect = context_.durable.is_disk_suspect,
                                            .has_followed_master = has_followed_master_,
                                            .log_end = context_.log.get_end(),
                                            .commit_index = context_.log.get_commit_index(),
                                            .memberships = context_.get_quorum().get_memberships(),
                                            .incarnations = context_.durable.incarnations});
}

void Recovery::on_reply(NodeId from, Incarnation incarnation, RecoveryReply reply) {
  if (context_.is_recovered || reply.requester != context_.incarnation) return;
  context_.merge_incarnations(reply.incarnations);
  responses_[from] = {incarnation, context_.now, std::move(reply)};
}

void Recovery::restart() {
  context_.is_recovered = false;
  context_.start_incarnation();
  responses_.clear();
  request_time_ = {};
  trust_start_time_.reset();
  target_.reset();
}

void Recovery::run_timers() {
  has_followed_master_ |= context_.is_recovered && context_.master;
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

  const LocalLog& log = context_.log;
  if (has_enough_replies()) {
    // Any sufficient set of replies gives a valid target. The least one is reachable under load.
    const auto peer = find_most_recent_peer();
    const LogPosition end = peer ? find_reply(*peer)->log_end : log.get_end();
    if (!target_ || is_more_recent(*target_, end)) target_ = end;
  } else if (const auto reason = now >= report_time_ ? get_wait_reason() : std::nullopt) {
    report_time_ = now + kWaitReportInterval;
    context_.output.actions.emplace_back(Alarm{"this node cannot recover yet: " + *reason});
  }
  if (target_ && !is_more_recent(*target_, get_position(log.get_shape(), log.get_flushed_index())))
    complete();
}

std::optional<std::string> Recovery::get_wait_reason() const {
  if (context_.is_recovered || target_) return std::nullopt;
  const Membership& membership = get_memberships().back();
  if (membership.find_member(context_.self) == nullptr) return "it has not been added to the cluster";
  std::vector<std::string> silent_names;
  std::vector<std::string> restored_names;
  std::vector<std::string> empty_names;
  for (const Member& member : membership.members) {
    const bool is_self = member.id == context_.self;
    if (!is_self && find_reply(member.id) == nullptr) silent_names.push_back(member.config.name);
    const auto other_id = context_.other_cluster_ids.find(member.id);
    if (!is_self && other_id == context_.other_cluster_ids.end()) continue;
    const ClusterId id = is_self ? context_.durable.cluster_id : other_id->second;
    if (is_provisional(id)) (id == ClusterId() ? empty_names : restored_names).push_back(member.config.name);
  }
  if (!restored_names.empty() && !empty_names.empty()) {
    return fmt::format("a backup was restored on {}, but not on {}; run `quorate restore` for every node",
                       fmt::join(restored_names, ", "), fmt::join(empty_names, ", "));
  }
  if (silent_names.empty()) return "too many voters have empty disks, or the cluster files differ";
  return fmt::format("it waits for {}{}", fmt::join(silent_names, ", "),
                     context_.durable.is_disk_suspect
                         ? ""
                         : "; if they are lost for good, stop all other voters, then start them again");
}

void Recovery::complete() {
  for (const auto& [id, response] : responses_) {
    peer_commit_index_ = std::max(peer_commit_index_, response.reply.commit_index);
  }
  responses_.clear();
  context_.is_recovered = true;
  context_.durable.is_disk_suspect = false;
  context_.durable.voted_for = context_.self;  // An earlier incarnation may have voted in this term.
  context_.log.assume_voted_through_end();
}

bool Recovery::has_enough_replies() {
  if (is_cluster_new()) return true;
  if (is_membership_disputed()) return false;
  const Quorum quorum(get_memberships());
  if (quorum.find_member(context_.self) == nullptr) return false;
  if (quorum.is_reached([&](NodeId id) { return id == context_.self; })) return true;
  const auto is_reliable = [&](const Membership& membership) {
    return can_restore_own_state(membership) && covers_any_bad_site(membership);
  };
  if (std::ranges::all_of(quorum.get_memberships(), is_reliable)) return true;

  if (has_all_replies(quorum)) {
    if (!target_ && context_.durable.is_disk_suspect) {
      context_.output.actions.emplace_back(
          Alarm{"many voters have empty, damaged or copied disks; resuming from the most recent log of all"});
    }
    return true;
  }
  if (!has_all_lost_power(quorum)) {
    trust_start_time_.reset();
    return false;
  }
  if (!trust_start_time_) trust_start_time_ = context_.now;
  if (context_.now - *trust_start_time_ < kDiskTrustDelay) return false;
  if (!target_) {
    context_.output.actions.emplace_back(
        Alarm{"too few running voters can confirm this node's disk; resuming from the most recent log"});
  }
  return true;
}

// Whether every node of the cluster file has an empty log, so that nothing has ever committed.
bool Recovery::is_cluster_new() const {
  const std::vector<Membership>& memberships = context_.get_quorum().get_memberships();
  return context_.log.get_end() == LogPosition() &&
         std::ranges::all_of(memberships.front().members, [&](const Member& member) {
           const RecoveryReply* reply = find_reply(member.id);
           return member.id == context_.self ||
                  (reply != nullptr && reply->log_end == LogPosition() && reply->memberships == memberships);
         });
}

// Whether no known log has a membership, and a peer's cluster file differs from this node's. This node's may
// then list voters that were never added, and its quorums prove nothing.
bool Recovery::is_membership_disputed() const {
  return context_.log.get_end() == LogPosition() && !find_most_recent_peer() &&
         std::ranges::any_of(responses_, [&](const auto& entry) {
           return entry.second.reply.memberships != context_.get_quorum().get_memberships();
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

// Whether every replying voter has restarted too, and those with plausible disks form a quorum.
bool Recovery::has_all_lost_power(const Quorum& quorum) const {
  const auto has_followed_master = [&](NodeId id) {
    const RecoveryReply* reply = find_reply(id);
    return reply != nullptr && reply->has_followed_master;
  };
  const auto is_plausible = [&](NodeId id) { return get_disk_state(id) >= DiskState::kUnconfirmed; };
  return is_plausible(context_.self) && quorum.is_reached(is_plausible) &&
         std::ranges::none_of(quorum.get_voters(), has_followed_master);
}

// Whether no voter is left to wait for, and every quorum has a disk that is not blank. Copies count, so that
// a cluster resumes after all its directories were copied.
bool Recovery::has_all_replies(const Quorum& quorum) const {
  const auto has_replied = [&](NodeId id) { return get_disk_state(id) != DiskState::kUnknown; };
  const auto has_data = [&](NodeId id) {
    const LogPosition log_end = id == context_.self ? context_.log.get_end() : find_reply(id)->log_end;
    return get_disk_state(id) != DiskState::kSuspect || log_end != LogPosition();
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

const std::vector<Membership>& Recovery::get_memberships() const {
  const auto peer = find_most_recent_peer();
  return peer ? find_reply(*peer)->memberships : context_.get_quorum().get_memberships();
}

std::optional<NodeId> Recovery::get_log_source() const {
  if (!target_ || !is_more_recent(*target_, context_.log.get_end())) return std::nullopt;
  return find_most_recent_peer();
}

}  // namespace quorate::consensus
