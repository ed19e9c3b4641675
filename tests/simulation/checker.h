#pragma once

#include <absl/functional/function_ref.h>

#include <map>
#include <set>
#include <stdexcept>
#include <vector>

#include "consensus/core.h"

namespace quorate::simulation {

class Node;

class PromiseViolation : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

// States the quorum rule again, so that a bug in the core's own is caught.
bool is_quorum(const consensus::Membership& membership, absl::FunctionRef<bool(NodeId)> predicate);

// Sees every node's disk and output, and throws PromiseViolation at the first step that breaks a promise.
class Checker {
 public:
  void add_node(const Node& node);

  // A batch commits in one place in one order, and only once a quorum has flushed and executed it.
  void on_commit(const Node& node, const Batch& batch);
  // A term has one master, and that master holds every batch that earlier terms committed.
  void on_mastership(const Node& node, Term term);
  // A node that leaves recovery holds every batch that was committed when it started. If it has
  // trusted a disk that may have been an old copy, that holds only once it serves reads.
  void on_recovered(const Node& node, Index commit_index_at_start);
  void on_serving_reads(const Node& node, Index commit_index_at_start) const;
  // A read index covers every batch that was committed when the read began.
  void on_read_index(const Node& node, Index index, Index commit_index_at_start);
  // A command that is reported failed has not committed, and never does.
  void on_command_dropped(const Node& node, LogPosition command);
  void on_alarm(const Node& node, const consensus::Alarm& alarm);
  void on_started(const Node& node);
  // The node would acknowledge the writes up to `index`.
  void on_reproduced(const Node& node, Index index);
  // Forgets the commits after `index`, for a scenario that loses them on purpose.
  void discard_commits_after(Index index) { commits_.erase(commits_.upper_bound(index), commits_.end()); }

  // The end of what any node has committed.
  Index get_commit_index() const { return commits_.empty() ? Index() : commits_.rbegin()->first; }
  // The last that any node has committed.
  const std::optional<consensus::Membership>& get_membership() const { return membership_; }
  size_t get_mastership_count() const { return masters_.size(); }
  const std::vector<LogPosition>& get_dropped_commands() const { return dropped_commands_; }
  const std::vector<consensus::Alarm>& get_alarms() const { return alarms_; }
  bool has_forced_votes() const { return has_forced_votes_; }
  // Whether a node has rightly trusted its own disk, which was an undetectable copy. That amounts to two
  // lost sites, about which nothing is promised.
  bool has_exceeded_fault_model() const { return has_exceeded_fault_model_; }

 private:
  struct CommitRecord {
    Batch batch;
    Term committing_term;
  };

  void check_quorum(const Node& node, const Batch& batch) const;
  void check_holds_through(const Node& node, Index index, const char* event) const;
  bool has_committed(LogPosition command) const;

  std::map<NodeId, const Node*> nodes_;
  std::map<Index, CommitRecord> commits_;  // By last index.
  std::optional<consensus::Membership> membership_;
  std::map<Term, NodeId> masters_;
  std::vector<LogPosition> dropped_commands_;
  std::vector<consensus::Alarm> alarms_;
  // The nodes that were part of a quorum in which none had recovered, and have not recovered since.
  std::set<NodeId> outage_nodes_;
  // Those of them that have run beside an undetectable copy, and may have a reply from it.
  std::set<NodeId> misinformed_nodes_;
  Index reproduced_index_;
  bool has_forced_votes_ = false;
  bool has_exceeded_fault_model_ = false;
};

}  // namespace quorate::simulation
