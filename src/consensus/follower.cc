#include "consensus/follower.h"

#include <algorithm>
#include <utility>

#include "base/metrics.h"

namespace quorate::consensus {

void Follower::on_heartbeat(NodeId from, Heartbeat heartbeat) {
  context_.note_master_contact(from);
  context_.merge_incarnations(heartbeat.incarnations);
  context_.log.learn_commit(heartbeat.committed);
  if (heartbeat.incarnations.empty()) heartbeat.incarnations = heartbeat_.incarnations;
  if (heartbeat.round > heartbeat_.round) heartbeat_ = std::move(heartbeat);
  acknowledgement_deadline_ = context_.now;
}

void Follower::on_probe(NodeId from, const Probe& probe) {
  context_.note_master_contact(from);
  context_.send_message(from, ProbeReply{probe.id, context_.log.get_uncommitted_shape()});
}

void Follower::on_append(Append append) {
  context_.note_master_contact(append.master);
  relay_append(append);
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
  if (!context_.master || heartbeat_.round == 0) return;
  Acknowledgement acknowledgement = make_acknowledgement();
  const bool has_progress =
      acknowledgement.voted_index > acknowledged_.voted_index ||
      (acknowledgement.refusal &&
       (!acknowledged_.refusal || acknowledgement.flushed_index > acknowledged_.flushed_index));
  if (!has_progress && context_.now < acknowledgement_deadline_.value_or(TimePoint::max())) return;

  for (const NodeIncarnation& entry : context_.durable.incarnations) {
    const bool is_known = std::ranges::find(heartbeat_.incarnations, entry) != heartbeat_.incarnations.end();
    if (!is_known) acknowledgement.incarnations.push_back(entry);
  }
  acknowledged_ = acknowledgement;
  acknowledgement_deadline_.reset();
  context_.send_message(*context_.master, std::move(acknowledgement));
}

Acknowledgement Follower::make_acknowledgement() {
  LocalLog& log = context_.log;
  const Index matched_index = get_matched_index();
  Acknowledgement result{.round = heartbeat_.round,
                         .received_index = matched_index,
                         .flushed_index = std::min(matched_index, log.get_flushed_index()),
                         .voted_index = std::min(matched_index, log.get_voted_index()),
                         .is_recovered = context_.is_recovered,
                         .can_vote = context_.can_vote()};
  const std::optional<Refusal>& refusal = log.get_refusal();
  if (!refusal || refusal->command.index > matched_index) return result;

  if (refusal->command.index <= heartbeat_.forced_index) {
    log.assume_voted_through_end();
    result.voted_index = std::min(result.flushed_index, heartbeat_.forced_index);
  }
  result.refusal = refusal;
  result.has_never_voted_for_refused = context_.is_recovered && log.has_never_voted_for(refusal->command);
  return result;
}

}  // namespace quorate::consensus
