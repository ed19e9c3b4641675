#include "consensus/fetch_client.h"

#include <algorithm>
#include <tuple>

namespace quorate::consensus {
namespace {

// Exceeds the age of a local peer's status.
constexpr Duration kCommitSampleInterval = 5 * kPingInterval;
// Exceeds the noise in round trips. Another source would send the batches in transit again.
constexpr Duration kSourceSwitchCost = 2ms;

}  // namespace

void FetchClient::on_reply(NodeId from, Term term, FetchReply reply) {
  if (!request_time_ || reply.id != request_id_) return;
  if (from != source_->id && reply.batches.empty()) return;
  request_time_.reset();
  if (context_.master == context_.self) return;
  const bool names_master =
      term == context_.durable.term && reply.master != NodeId() && reply.master != context_.self;
  if (names_master && !context_.is_fed_by_master()) context_.note_master_contact(reply.master);

  LocalLog& log = context_.log;
  // Uncommitted batches may replace others only if they come from a more recent log, which proves that
  // the replaced ones have not committed, and only while this node votes for no master.
  const bool is_voting = context_.is_recovered && context_.has_heard_master_within(kMasterSilenceTimeout);
  if (is_voting || !is_more_recent(reply.log_end, log.get_end()))
    std::erase_if(reply.batches,
                  [&](const Batch& batch) { return batch.last_index > reply.committed.index; });
  if (!reply.batches.empty() && log.merge_batches(reply.previous_term, reply.batches)) {
    log.commit_through(std::min(reply.committed.index, reply.batches.back().last_index));
  }
  log.learn_commit(reply.committed);
}

void FetchClient::run_timers() {
  const TimePoint now = context_.now;
  if (now - latest_sample_.time >= kCommitSampleInterval) {
    previous_sample_ = std::exchange(
        latest_sample_, {now, context_.log.get_commit_index(), context_.log.get_cluster_commit_index()});
  }
  if (now - choice_time_ >= kTickInterval) {
    choice_time_ = now;
    if (const auto source = choose_source(); source != source_) {
      // Committed batches are the same at every source. The request is resent at once with the same ID, so
      // that a reply in transit stays valid, and no source sends its batches twice.
      const bool keeps_request =
          request_time_ && source && !source->includes_uncommitted && !source_->includes_uncommitted;
      request_time_ = keeps_request ? std::optional(now - kResendTimeout) : std::nullopt;
      source_ = source;
    }
  }
  if (!source_ || context_.log.get_queued_bytes() >= context_.options.max_unvoted_bytes / 2) return;
  if (request_time_ && now - *request_time_ < kResendTimeout) return;
  if (request_time_) {
    peers_.request_ping(source_->id);  // Tells a stopped source from a large reply on a slow link.
  } else {
    ++request_id_;
  }
  request_time_ = now;
  context_.send_message(source_->id, FetchRequest{request_id_, context_.log.get_uncommitted_shape(),
                                                  source_->includes_uncommitted});
}

std::optional<NodeId> FetchClient::find_local_voter_source() const {
  if (!source_ || !peers_.is_in_own_site(source_->id) || !context_.get_quorum().has_voter(source_->id))
    return std::nullopt;
  return source_->id;
}

std::optional<FetchClient::Source> FetchClient::choose_source() const {
  if (context_.missing_index || context_.log.has_diverged() || context_.log.is_closed()) return std::nullopt;
  const Member* member = recovery_.get_memberships().back().find_member(context_.self);
  const bool is_voter = member != nullptr && member->config.is_voter;
  if (is_voter) {
    const bool is_pushed =
        context_.has_heard_master_within(kMasterSilenceTimeout) && context_.is_fed_by_master();
    if (is_pushed) return std::nullopt;
    if (const auto peer = recovery_.get_log_source()) return Source{*peer, /*includes_uncommitted=*/true};
    if (!context_.is_recovered) return std::nullopt;
  }
  const bool is_removed = member == nullptr && context_.get_quorum().find_member(context_.self) == nullptr;
  if (member == nullptr && !context_.is_recovered) return std::nullopt;
  if (is_removed && !peers_.was_pinged_recently()) return std::nullopt;
  if (const auto peer = choose_committed_source()) return Source{*peer};
  const auto peer = is_voter ? find_most_recent_peer() : std::nullopt;
  return peer ? std::optional(Source{*peer, /*includes_uncommitted=*/true}) : std::nullopt;
}

// The voters with the most recent log may reach no quorum. One that does can win only with that log.
std::optional<NodeId> FetchClient::find_most_recent_peer() const {
  std::optional<NodeId> best;
  LogPosition best_end = context_.log.get_end();
  for (const NodeId id : peers_.get_peers_by_distance()) {
    const PeerStatus& status = *peers_.find_status(id);
    if (!status.can_vote || !is_more_recent(status.log_end, best_end) ||
        recovery_.is_abandoned(status.get_history()))
      continue;
    best = id;
    best_end = status.log_end;
  }
  return best;
}

// Avoids a source whose log or execution has stalled, or that is behind this node. Within this site, it also
// avoids one that is behind the cluster. Prefers the voters of this site, then its non-voters with lower IDs,
// which rules out cycles, then the nearest voter. Nodes spread over the sources of their own site, and spare
// the master if they can.
std::optional<NodeId> FetchClient::choose_committed_source() const {
  std::optional<std::tuple<bool, bool, bool, bool, bool, uint64_t, NodeId>> best;
  for (const NodeId id : peers_.get_peers_by_distance()) {
    const bool is_voter = recovery_.get_memberships().back().has_voter(id);
    const bool is_local = peers_.is_in_own_site(id);
    if (!peers_.find_status(id)->is_following || !(is_voter || (is_local && id < context_.self))) continue;
    const Duration switch_cost = source_ && source_->id == id ? Duration() : kSourceSwitchCost;
    const uint64_t order =
        is_local ? id.value ^ context_.self.value : (*peers_.get_round_trip(id) + switch_cost).count();
    const bool is_stalled = !peers_.find_status(id)->can_vote || !peers_.find_status(id)->is_state_intact ||
                            peers_.is_reply_overdue(id);
    const auto is_behind = [&](Index index) {
      return is_local && peers_.find_status(id)->committed.index < index;
    };
    const std::tuple key(is_stalled || is_behind(previous_sample_.own_index), !is_local, !is_voter,
                         is_behind(previous_sample_.cluster_index), is_local && id == context_.master, order,
                         id);
    if (!best || key < *best) best = key;
  }
  return best ? std::optional(std::get<NodeId>(*best)) : std::nullopt;
}

}  // namespace quorate::consensus
