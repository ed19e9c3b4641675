#pragma once

#include <optional>
#include <vector>

#include "consensus/byte_window.h"
#include "consensus/log_cache.h"
#include "consensus/log_shape.h"
#include "consensus/membership_log.h"

namespace quorate::consensus {

// This node's log, with how far it is flushed, executed and committed. Every change becomes an action
// for the driver. All indexes are ends of batches.
class LocalLog {
 public:
  // `term` refers to this node's current term.
  LocalLog(const Options& options, const InitialState& state, const Term& term, std::vector<Action>& actions);

  void append_batch(const Batch& batch, bool needs_execution);
  // Appends `record` in the current term, with the log's resumptions. If that term follows a skip, the batch
  // is a further one, at `time_ms`.
  void append_membership(MembershipRecord record, uint64_t time_ms, bool is_forced = false);
  void truncate_after(Index index);
  // Writes those of `batches` that the log lacks, replacing any that conflict. Returns false, and does
  // nothing, if the log lacks the position before them, or they conflict with committed ones.
  bool merge_batches(Term previous_term, const std::vector<Batch>& batches);

  // Does nothing unless `index` is above the commit index.
  void commit_through(Index index);
  // The commit rule, for the master and its followers alike: commits as much of the log as a quorum has voted
  // for in `term`, if that ends with a batch of `term`.
  void commit_voted(Term term, absl::FunctionRef<Index(NodeId)> get_vote);
  // Raises the reproduced index to what a quorum has executed, as far as that is committed.
  void count_unforced_votes(absl::FunctionRef<Index(NodeId)> get_unforced_vote);
  void learn_reproduction(Index index) { reproduced_index_ = std::max(reproduced_index_, index); }
  // From now on, merge_batches writes nothing.
  void close() { is_closed_ = true; }
  bool is_closed() const { return is_closed_; }
  // Commits as much as the log provably shares with a log that is committed up to `position`.
  void learn_commit(LogPosition position);
  // Resets get_cluster_commit_index, after a peer that has reported one turned out to have another history.
  void forget_reported_commit() { reported_commit_index_ = {}; }

  void on_flushed(LogEpoch epoch, LogPosition position);
  void on_executed(LogPosition position);
  void on_execution_refused(const Refusal& refusal);
  void on_log_read(Index first_index, std::vector<Batch> batches);

  // See LogCache::read_batches.
  std::optional<std::vector<Batch>> read_batches(Index first_index, Index last_index, size_t max_bytes);
  bool is_in_tail(Index index) const { return cache_.is_in_tail(index); }
  void evict_batches() { cache_.evict_batches(flushed_index_); }

  const LogShape& get_shape() const { return shape_; }
  LogShape get_uncommitted_shape() const { return get_suffix(shape_, commit_index_); }
  LogPosition get_end() const { return shape_.end; }
  Term get_term_at(Index index) const { return get_position(shape_, index).term; }
  Index get_commit_index() const { return commit_index_; }
  // The highest that learn_commit has seen. It may be beyond the end of this log.
  Index get_cluster_commit_index() const { return std::max(commit_index_, reported_commit_index_); }
  // Up to here the log is committed, and a quorum has executed it or holds a snapshot of it. Forced votes
  // commit a batch that perhaps only one site can execute, so only this index lets a write be acknowledged.
  Index get_reproduced_index() const { return std::min(reproduced_index_, commit_index_); }
  LogPosition get_committed() const { return get_position(shape_, commit_index_); }
  History get_history() const { return {get_committed(), memberships_.get_committed().resumptions}; }
  // Whether the batches after `index` may have committed, although a history of `term` lacks them. That takes
  // a resumption after `index` in either history. A node may have reached some of the skipped terms.
  bool may_tail_have_committed(Index index, Term term) const;
  Index get_flushed_index() const { return flushed_index_; }
  Index get_executed_index() const { return executed_index_; }
  Index get_voted_index() const { return std::min(flushed_index_, executed_index_); }
  const MembershipLog& get_memberships() const { return memberships_; }
  const ByteWindow& get_unflushed_window() const { return unflushed_; }
  // The bytes that wait in the driver's queues.
  size_t get_queued_bytes() const;

  const std::optional<Refusal>& get_refusal() const { return refusal_; }
  bool has_diverged() const { return refusal_ && refusal_->batch_first_index <= commit_index_; }
  // Records that this node may have voted for anything now in its log, whether or not it executes it.
  void assume_voted_through_end() { raise_vote_bound(shape_.end.index); }
  // After recovery, no vote of this node that any node can count was for a more recent position.
  LogPosition get_vote_bound() const { return vote_bound_; }

 private:
  void raise_vote_bound(Index index);

  const Term& term_;
  std::vector<Action>& actions_;
  LogShape shape_;
  LogCache cache_;
  MembershipLog memberships_;
  LogEpoch epoch_;
  Index commit_index_;
  Index reported_commit_index_;
  Index reproduced_index_;
  bool is_closed_ = false;
  Index flushed_index_;
  Index executed_index_;
  ByteWindow unflushed_;
  ByteWindow unexecuted_;
  std::optional<Refusal> refusal_;
  LogPosition vote_bound_;
};

}  // namespace quorate::consensus
