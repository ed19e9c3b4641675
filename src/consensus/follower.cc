#include "consensus/follower.h"

#include <algorithm>
#include <utility>

#include "base/metrics.h"

namespace quorate::consensus {

void Follower::on_heartbeat(NodeId from, Heartbeat heartbeat) {
  context_.note_master_contact(from);
  context_.log.learn_commit(heartbeat.committed);
  round_ = std::max(round_, heartbeat.round);
  if (context_.is_leaving && std::ranges::count(heartbeat.released_followers, context_.self) > 0)
    context_.log.close();
  forced_index_ = std::max(forced_index_, heartbeat.forced_index);
  if (heartbeat.incarnations && heartbeat.incarnations->version > incarnations_.version) {
    incarnations_ = std::move(*heartbeat.incarnations);
    context_.merge_incarnations(incarnations_.entries);
  }
  acknowledgement_deadline_ = context_.now;
}

void Follower::on_probe(NodeId from, const Probe& probe) {
  context_.note_master_contact(from);
  context_.send_message(from, ProbeReply{probe.id, context_.log.get_uncommitted_shape()});
}

void Follower::on_append(Append append) {
  context_.note_master_contact(append.master);
  relay_append(append);
  tally_.add_votes(append.votes);
  LocalLog& log = context_.log;
  if (append.batches.empty() || append.batches.front().first_index <= log.get_end().index + 1) {
    merge_append(append);
  } else if (early_bytes_ < context_.options.max_unvoted_bytes) {
    const Index first_index = append.batches.front().first_index;
    const size_t byte_count = get_byte_count(append.batches);
    if (early_appends_.try_emplace(first_index, std::move(append)).second) early_bytes_ += byte_count;
  }
  while (!early_appends_.empty() && early_appends_.begin()->first <= log.get_end().index + 1) {
    const Append early = std::move(early_appends_.extract(early_appends_.begin()).mapped());
    early_bytes_ -= get_byte_count(early.batches);
    merge_append(early);
  }
  static auto& early_gauge =
      metrics::get_gauge("quorate_out_of_order_bytes", "Batches that wait for an earlier batch");
  early_gauge.Set(static_cast<double>(early_bytes_));
}

void Follower::relay_append(Append& append) {
  for (const NodeId peer : std::exchange(append.relay_to, {})) {
    if (peer != context_.self) context_.send_message(peer, append);
  }
}

void Follower::merge_append(const Append& append) {
  LocalLog& log = context_.log;
  if (!append.batches.empty() && log.merge_batches(append.previous_term, append.batches)) {
    if (append.batches.back().last_index > get_matched_index()) matched_ = get_end(append.batches.back());
    if (!acknowledgement_deadline_) acknowledgement_deadline_ = context_.now + kReceiptDelay;
  }
  log.commit_through(std::min(append.committed.index, get_matched_index()));
}

// Returns the index up to which this node's log is known to equal the master's.
Index Follower::get_matched_index() const {
  const LocalLog& log = context_.log;
  if (log.get_end().term == term_) return log.get_end().index;
  return std::max(log.get_commit_index(),
                  contains_position(log.get_shape(), matched_) ? matched_.index : Index());
}

void Follower::run_timers() {
  if (context_.master && round_ > 0) {
    const Acknowledgement acknowledgement = make_acknowledgement();
    send_acknowledgement(acknowledgement);
    if (acknowledgement.is_recovered) share_vote(acknowledgement.get_unforced_vote());
  }
  const auto get_vote = [&](NodeId id) { return tally_.get_vote(id); };
  context_.log.commit_voted(term_, get_vote);
  context_.log.count_unforced_votes(get_vote);
}

void Follower::send_acknowledgement(Acknowledgement acknowledgement) {
  const bool has_progress =
      acknowledgement.voted_index > acknowledged_.voted_index ||
      (acknowledgement.refusal &&
       (!acknowledged_.refusal || acknowledgement.flushed_index > acknowledged_.flushed_index));
  if (!has_progress && context_.now < acknowledgement_deadline_.value_or(TimePoint::max())) return;

  if (has_progress) context_.vote_timer.record_send(context_.now, peers_.get_piggyback_delay());
  acknowledged_ = acknowledgement;
  acknowledgement_deadline_.reset();
  acknowledgement.incarnations = find_unlisted_incarnations();
  context_.send_message(*context_.master, std::move(acknowledgement));
}

std::vector<NodeIncarnation> Follower::find_unlisted_incarnations() const {
  std::vector<NodeIncarnation> unlisted;
  for (const NodeIncarnation& entry : context_.durable.incarnations) {
    if (std::ranges::count(incarnations_.entries, entry) == 0) unlisted.push_back(entry);
  }
  return unlisted;
}

void Follower::share_vote(Index index) {
  if (shared_vote_ == std::pair(incarnations_.version, index) ||
      !context_.get_quorum().has_voter(context_.self))
    return;
  // A node that knows of a later incarnation votes through the master alone, until the master lists it.
  if (!find_unlisted_incarnations().empty()) return;
  shared_vote_ = {incarnations_.version, index};
  const SharedVotes vote{incarnations_.version, {{context_.self, index}}};
  tally_.add_votes(vote);
  for (const NodeId voter : context_.get_quorum().get_voters()) {
    if (needs_vote(voter)) context_.send_message(voter, vote);
  }
}

// The master's site learns of a commit from the master at once.
bool Follower::needs_vote(NodeId voter) const {
  if (voter == context_.self || voter == context_.master) return false;
  return context_.options.shares_votes_between_sites ||
         (peers_.is_in_own_site(voter) && !peers_.is_in_own_site(*context_.master));
}

Acknowledgement Follower::make_acknowledgement() {
  LocalLog& log = context_.log;
  const Index matched_index = get_matched_index();
  Acknowledgement result{.round = round_,
                         .received_index = matched_index,
                         .flushed_index = std::min(matched_index, log.get_flushed_index()),
                         .voted_index = std::min(matched_index, log.get_voted_index()),
                         .is_recovered = context_.is_recovered,
                         .can_vote = context_.can_vote(),
                         .is_leaving = context_.is_leaving};
  const std::optional<Refusal>& refusal = log.get_refusal();
  if (refusal && refusal->command.index <= matched_index) {
    result.refusal = refusal;
    if (refusal->command.index <= forced_index_) {
      log.assume_voted_through_end();
      result.voted_index = std::min(result.flushed_index, forced_index_);
    }
  }
  result.vote_bound = log.get_vote_bound();
  return result;
}

}  // namespace quorate::consensus
