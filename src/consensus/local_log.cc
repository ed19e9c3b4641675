#include "consensus/local_log.h"

#include <algorithm>

#include "base/check.h"
#include "consensus/timing.h"

namespace quorate::consensus {

LocalLog::LocalLog(const Options& options, const InitialState& state, const Term& term,
                   std::vector<Action>& actions)
    : term_(term),
      actions_(actions),
      shape_(state.log),
      cache_(options, actions),
      memberships_(make_membership(options.nodes)),
      commit_index_(state.commit_index),
      flushed_index_(shape_.end.index),
      executed_index_(shape_.end.index),
      vote_bound_(shape_.end) {
  QUORATE_CHECK(shape_.start.index <= commit_index_ && commit_index_ <= shape_.end.index);
  for (const Batch& batch : state.membership_batches)
    memberships_.append_batch(batch, &options.get_own_config());
  memberships_.commit_through(commit_index_);
}

void LocalLog::append_batch(const Batch& batch, bool needs_execution) {
  QUORATE_CHECK(batch.first_index == shape_.end.index + 1 && batch.term >= shape_.end.term);
  if (batch.term != shape_.end.term) shape_.term_starts.push_back({batch.first_index, batch.term});
  shape_.end = consensus::get_end(batch);
  cache_.append_batch(batch);
  unflushed_.add_range({batch.last_index, get_byte_count(batch)});
  unexecuted_.add_range({batch.last_index, get_byte_count(batch)});
  if (batch.kind == BatchKind::kMembership) memberships_.append_batch(batch);
  actions_.emplace_back(WriteBatch{batch, epoch_, needs_execution});
  if (!needs_execution) on_executed(shape_.end);
  commit_through(batch.commit_index);
}

void LocalLog::append_membership(MembershipRecord record, uint64_t time_ms, bool is_forced) {
  const Index index = shape_.end.index + 1;
  record.time_ms = time_ms;
  record.resumptions = memberships_.get_latest().resumptions;
  if (is_forced || term_ > shape_.end.term + kTrustTermGap) {
    const uint64_t previous_time_ms = record.resumptions.empty() ? 0 : record.resumptions.back().time_ms;
    record.resumptions.push_back(
        {{index, term_}, shape_.end.term, std::max(time_ms, previous_time_ms + 1), is_forced});
  }
  append_batch({.kind = BatchKind::kMembership,
                .term = term_,
                .first_index = index,
                .last_index = index,
                .commit_index = commit_index_,
                .payload = encode_membership_record(record)},
               /*needs_execution=*/true);
}

void LocalLog::truncate_after(Index index) {
  QUORATE_CHECK(index >= commit_index_);
  const bool may_have_committed = may_tail_have_committed(index, term_);
  shape_.end = get_position(shape_, index);
  std::erase_if(shape_.term_starts, [&](LogPosition start) { return start.index > index; });
  cache_.truncate_after(index);
  memberships_.truncate_after(index);
  unflushed_.truncate_after(index);
  unexecuted_.truncate_after(index);
  flushed_index_ = std::min(flushed_index_, index);
  executed_index_ = std::min(executed_index_, index);
  if (refusal_ && refusal_->batch_first_index > index) refusal_.reset();
  ++epoch_;
  actions_.emplace_back(TruncateLog{index, may_have_committed});
}

bool LocalLog::may_tail_have_committed(Index index, Term term) const {
  return index < shape_.end.index && std::max(term, term_) > get_term_at(index) + kTrustTermGap / 2;
}

bool LocalLog::merge_batches(Term previous_term, const std::vector<Batch>& batches) {
  if (is_closed_) return false;
  const LogPosition previous{batches.front().first_index - 1, previous_term};
  if (previous.index >= shape_.start.index && !contains_position(shape_, previous)) return false;
  for (const Batch& batch : batches) {
    if (batch.last_index <= shape_.start.index || contains_position(shape_, consensus::get_end(batch)))
      continue;
    if (batch.first_index <= commit_index_) return false;
    if (batch.first_index <= shape_.end.index) truncate_after(batch.first_index - 1);
    append_batch(batch, /*needs_execution=*/true);
  }
  return true;
}

void LocalLog::commit_through(Index index) {
  if (index <= commit_index_) return;
  QUORATE_CHECK(index <= shape_.end.index);
  commit_index_ = index;
  const size_t resumption_count = memberships_.get_committed().resumptions.size();
  for (const CommandDropped& dropped : memberships_.commit_through(index)) actions_.emplace_back(dropped);
  // A commit that was reported before the resumption may have been lost in it.
  if (memberships_.get_committed().resumptions.size() != resumption_count) forget_reported_commit();
  actions_.emplace_back(Commit{index});
}

void LocalLog::commit_voted(Term term, absl::FunctionRef<Index(NodeId)> get_vote) {
  if (commit_index_ == shape_.end.index) return;
  // Beyond the end of this log, the membership may have changed.
  const Index index = std::min(memberships_.get_quorum().get_voted_index(get_vote), shape_.end.index);
  // Votes for an inherited batch do not commit it: a more recent log without it could still win.
  if (index > commit_index_ && get_term_at(index) == term) commit_through(index);
}

void LocalLog::count_unforced_votes(absl::FunctionRef<Index(NodeId)> get_unforced_vote) {
  if (reproduced_index_ >= commit_index_) return;
  learn_reproduction(std::min(memberships_.get_quorum().get_voted_index(get_unforced_vote), commit_index_));
}

void LocalLog::learn_commit(LogPosition position) {
  if (position.index <= commit_index_) return;
  reported_commit_index_ = std::max(reported_commit_index_, position.index);
  if (const auto index = find_shared_index(shape_, position)) commit_through(*index);
}

void LocalLog::on_flushed(LogEpoch epoch, LogPosition position) {
  if (epoch != epoch_ || !contains_position(shape_, position)) return;
  flushed_index_ = std::max(flushed_index_, position.index);
  unflushed_.release_through(flushed_index_);
  raise_vote_bound(get_voted_index());
}

void LocalLog::on_executed(LogPosition position) {
  if (refusal_ || !contains_position(shape_, position)) return;
  executed_index_ = std::max(executed_index_, position.index);
  unexecuted_.release_through(executed_index_);
  raise_vote_bound(get_voted_index());
}

void LocalLog::on_execution_refused(const Refusal& refusal) {
  if (!contains_position(shape_, refusal.command)) return;
  refusal_.reset();
  executed_index_ = refusal.batch_first_index - 1;
  on_executed(get_position(shape_, executed_index_));
  refusal_ = refusal;
}

void LocalLog::on_log_read(Index first_index, std::vector<Batch> batches) {
  cache_.on_log_read(first_index, std::move(batches), shape_);
}

std::optional<std::vector<Batch>> LocalLog::read_batches(Index first_index, Index last_index,
                                                         size_t max_bytes) {
  if (first_index <= shape_.start.index) return std::vector<Batch>();
  return cache_.read_batches(first_index, last_index, max_bytes);
}

size_t LocalLog::get_queued_bytes() const {
  return std::max(unflushed_.get_byte_count(), refusal_ ? 0 : unexecuted_.get_byte_count());
}

void LocalLog::raise_vote_bound(Index index) {
  if (const LogPosition position = get_position(shape_, index); is_more_recent(position, vote_bound_))
    vote_bound_ = position;
}

}  // namespace quorate::consensus
