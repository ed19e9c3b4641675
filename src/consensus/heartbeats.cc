#include "consensus/heartbeats.h"

#include <algorithm>

namespace quorate::consensus {
namespace {

// The oldest are dropped. The reply to a later request of the same node serves their reads.
constexpr size_t kMaxAnsweredReadCount = 4096;

}  // namespace

void Heartbeats::on_read_request(NodeId from, Incarnation incarnation, const ReadIndexRequest& request) {
  reads_.push_back({from, incarnation, request.id, replicator_.get_commit_bound(),
                    context_.log.get_end().index, round_ + 1});
}

void Heartbeats::run_timers() {
  const TimePoint now = context_.now;
  std::erase_if(reads_, [&](const Read& read) { return try_answer(read); });
  lower_read_indexes();
  if (now - broadcast_time_ >= kHeartbeatInterval) {
    broadcast_time_ = now;
    std::vector<NodeId> receivers;
    for (const Progress& follower : replicator_.get_followers()) receivers.push_back(follower.id);
    send_round(receivers, IncarnationList{context_.incarnation_list_version, context_.durable.incarnations});
  } else if (needs_round()) {
    const bool has_open_round = reads_.front().round <= round_;
    if (!has_open_round || now - round_time_ >= kReadRequestSpacing) {
      send_round(choose_confirmers(), std::nullopt);
    } else {
      context_.request_wakeup(round_time_ + kReadRequestSpacing);
    }
  }
}

// A batch that follows the latest read, or is about to, confirms the term as well as a heartbeat does.
bool Heartbeats::needs_round() const {
  return !reads_.empty() && reads_.back().round > round_ &&
         reads_.back().end_index == context_.log.get_end().index && !replicator_.expects_batch();
}

bool Heartbeats::try_answer(const Read& read) {
  const auto has_confirmed = [&](NodeId id) {
    if (id == context_.self || id == read.requester) return true;
    const Progress* follower = replicator_.find_follower(id);
    return follower != nullptr &&
           (follower->confirmed_round >= read.round || follower->confirmed_index > read.end_index);
  };
  if (!context_.get_quorum().is_blocked(has_confirmed)) return false;
  replicator_.send_read_reply(read.requester, {read.incarnation, read.id, read.index});
  if (answered_reads_.size() == kMaxAnsweredReadCount) answered_reads_.pop_front();
  answered_reads_.push_back(read);
  return true;
}

// Keeps reads from waiting for a batch that is slow to commit, such as a long command. The commit index
// serves as well, if every quorum has a node that had voted for nothing beyond it after the request arrived.
void Heartbeats::lower_read_indexes() {
  const LogPosition committed = context_.log.get_committed();
  for (; !answered_reads_.empty(); answered_reads_.pop_front()) {
    const Read& read = answered_reads_.front();
    if (read.index <= committed.index) continue;
    const auto has_voted_no_further = [&](NodeId id) {
      const Progress* follower = replicator_.find_follower(id);
      return (follower == nullptr || follower->acknowledgement.round >= read.round) &&
             replicator_.has_never_voted_for(id, {committed.index + 1, committed.term});
    };
    // Until the term's first batch commits, the commit index may be behind an earlier master's.
    if (committed.term != context_.durable.term || !context_.get_quorum().is_blocked(has_voted_no_further))
      return;
    context_.send_message(read.requester, ReadIndexReply{read.incarnation, read.id, committed.index});
  }
}

// Returns the nearest voters that suffice for the new reads. If one of them is slow, the next
// broadcast replaces it.
std::vector<NodeId> Heartbeats::choose_confirmers() const {
  std::vector<NodeId> confirmers;
  const auto is_covered = [&](const Read& read) {
    return read.round <= round_ || context_.get_quorum().is_blocked([&](NodeId id) {
      return id == context_.self || id == read.requester || std::ranges::count(confirmers, id) > 0;
    });
  };
  for (const NodeId id : peers_.get_peers_by_distance()) {
    if (std::ranges::all_of(reads_, is_covered)) break;
    const Progress* follower = replicator_.find_follower(id);
    if (follower != nullptr && follower->acknowledgement.is_recovered) confirmers.push_back(id);
  }
  return confirmers;
}

void Heartbeats::send_round(const std::vector<NodeId>& receivers,
                            std::optional<IncarnationList> incarnations) {
  round_time_ = context_.now;
  const Heartbeat heartbeat{++round_, context_.log.get_committed(), forced_index_, std::move(incarnations),
                            released_followers_};
  for (const NodeId id : receivers) context_.send_message(id, heartbeat);
}

}  // namespace quorate::consensus
