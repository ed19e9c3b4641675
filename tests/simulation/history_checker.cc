#include "tests/simulation/history_checker.h"

#include "consensus/log_shape.h"
#include "tests/simulation/checker.h"

namespace quorate::simulation {

void HistoryChecker::on_commit(const std::string& node_name, LogPosition previous, const Batch& batch,
                               Term node_term) {
  const auto [entry, is_new] =
      commits_.try_emplace({batch.last_index, batch.term}, Commit{previous, batch.payload, node_term});
  if (is_new) {
    // Delayed votes can complete a commit of an abandoned term after a resumption.
    if (batch.term != previous.term || !have_diverged(latest_commit_, previous))
      latest_commit_ = consensus::get_end(batch);
    if (std::exchange(commits_[{previous.index, previous.term}].has_successor, true)) ++fork_count_;
  } else if (entry->second.previous != previous || *entry->second.payload != *batch.payload) {
    throw PromiseViolation(fmt::format("{}: committed a second batch at index {} of term {}", node_name,
                                       batch.last_index, batch.term));
  }
}

void HistoryChecker::on_snapshot(const std::string& node_name, LogPosition committed,
                                 LogPosition snapshot) const {
  if (!have_diverged(committed, snapshot)) return;
  throw PromiseViolation(
      fmt::format("{}: replaced its commit at index {} of term {} by a snapshot at index {} of term {}",
                  node_name, committed.index, committed.term, snapshot.index, snapshot.term));
}

void HistoryChecker::on_discard(const std::string& node_name, std::span<const Batch> batches,
                                LogPosition snapshot) const {
  for (const Batch& batch : batches) {
    const auto commit = commits_.find({batch.last_index, batch.term});
    if (commit == commits_.end() || commit->second.committing_term > batches.back().term) continue;
    if (snapshot != LogPosition() && !have_diverged(consensus::get_end(batch), snapshot)) continue;
    throw PromiseViolation(fmt::format("{}: discarded the committed batch at index {} of term {}", node_name,
                                       batch.last_index, batch.term));
  }
}

LogPosition HistoryChecker::find_last_commit(absl::FunctionRef<bool(LogPosition)> predicate) const {
  LogPosition end = latest_commit_;
  while (end != LogPosition() && !predicate(end)) end = commits_.at({end.index, end.term}).previous;
  return end;
}

bool HistoryChecker::have_diverged(LogPosition left, LogPosition right) const {
  if (left.index > right.index) std::swap(left, right);
  while (right.index > left.index) right = commits_.at({right.index, right.term}).previous;
  return left != right;
}

}  // namespace quorate::simulation
