#pragma once

#include <absl/functional/function_ref.h>

#include <map>
#include <span>
#include <string>

#include "base/batch.h"

namespace quorate::simulation {

// Records every commit of every node as a tree, which branches where a resumption from an old copy has lost
// commits. Unlike Checker, it also applies outside the fault model. Throws PromiseViolation.
class HistoryChecker {
 public:
  // A position identifies one batch with one predecessor, in all histories.
  void on_commit(const std::string& node_name, LogPosition previous, const Batch& batch, Term node_term);
  // A snapshot at `snapshot` replaces only commits of its own history.
  void on_snapshot(const std::string& node_name, LogPosition committed, LogPosition snapshot) const;
  // The node discards `batches` and keeps no copy. Those that its votes can have committed must be covered by
  // `snapshot`, which is position 0 for a truncation.
  void on_discard(const std::string& node_name, std::span<const Batch> batches, LogPosition snapshot) const;

  // Whether neither committed position is a prefix of the other.
  bool have_diverged(LogPosition left, LogPosition right) const;
  // The last commit of the history in which a term began to commit last, in simulated time.
  LogPosition get_latest_commit() const { return latest_commit_; }
  // Returns the last commit of that history that satisfies `predicate`, or position 0.
  LogPosition find_last_commit(absl::FunctionRef<bool(LogPosition)> predicate) const;
  size_t get_fork_count() const { return fork_count_; }

 private:
  struct Commit {
    LogPosition previous;
    SharedBytes payload;
    Term committing_term;
    bool has_successor = false;
  };

  std::map<std::pair<Index, Term>, Commit> commits_;  // By the end of the batch.
  LogPosition latest_commit_;
  size_t fork_count_ = 0;
};

}  // namespace quorate::simulation
