// What the core asks its driver to do.
#pragma once

#include <optional>
#include <variant>
#include <vector>

#include "consensus/message.h"

namespace quorate::consensus {

// Counts the truncations of the log. A batch can be truncated and later written again, so a position
// alone does not tell which write a flush completed.
using LogEpoch = StrongInteger<struct LogEpochTag>;
using ReadId = StrongInteger<struct ReadIdTag>;

// Remove the log's batches and the executed state after `index`, which is at or above the commit index.
// If that removes a refused command, execution resumes. A WriteBatch always follows.
struct TruncateLog {
  Index index;
  bool must_keep_copy = false;  // The removed batches may have committed before a resumption.
};

// Append `batch` to the log, then call on_flushed(epoch, ...). If `needs_execution`, also execute it, in
// parallel, then call on_executed or on_execution_refused. Only batches from Core::append need none.
// Executing a kMembership batch consumes its index; a checkpoint stores the last one that it covers.
struct WriteBatch {
  Batch batch;
  LogEpoch epoch;
  bool needs_execution = true;
};

// Read flushed batches from `first_index`, then call on_log_read.
struct ReadLog {
  Index first_index;
  size_t max_bytes = 0;
};

// The log is committed up to `index`, the end of a batch. Local flushes and execution may be behind it.
struct Commit {
  Index index;
};

// This node is master. Once it has executed its log up to `last_index`, it may sequence commands from
// the next index on. Opens a mastership, and ends a pause with the same `term`.
struct StartSequencer {
  Term term;
  Index last_index;
};

// Stop sequencing, append what has been sequenced, then call on_sequencer_paused. StartSequencer or
// StopSequencer follows.
struct PauseSequencer {};

// The mastership is over. Discard the commands executed after `last_index`: they are not in the log.
struct StopSequencer {
  Index last_index;
};

// The reads up to `id` are linearizable on any committed snapshot at or above `index`, which has committed.
struct ReadIndexReady {
  ReadId id;
  Index index;
};

// The nodes to keep connections to, without this one. Also the first action after construction.
struct SetPeers {
  std::vector<NodeConfig> peers;
  bool is_voter = false;  // Whether this node is a voter or a learner.
};

// Fetch a snapshot at or above `min_index` from get_snapshot_source(), then restart on it if
// Core::admit_snapshot agrees. Keep the DurableState, and the log if it holds the snapshot's position. Occurs
// once.
struct FetchSnapshot {
  Index min_index;
  bool has_diverged = false;  // A command that this node refused has committed.
};

// Voters refused `command`, and this entry will never commit. The driver must bound its retries.
// The rest of its batch and the later batches of its term are lost as in any failover. Precedes the
// Commit of the term that dropped it, on every node.
struct CommandDropped {
  LogPosition command;
};

// Log `text` for the operator. If `is_fatal`, exit.
struct Alarm {
  std::string text;
  bool is_fatal = false;
};

using Action = std::variant<TruncateLog, WriteBatch, ReadLog, Commit, StartSequencer, PauseSequencer,
                            StopSequencer, ReadIndexReady, SetPeers, FetchSnapshot, CommandDropped, Alarm>;

// An optional snapshot from `source` is clearly faster than the replay, if it has at most `max_bytes`.
struct SnapshotProposal {
  NodeId source;
  Index min_index;
  uint64_t max_bytes = 0;
};

// The conditions under which a snapshot may replace this node's state.
struct SnapshotAdmission {
  std::optional<Index>
      kept_tail_index;  // First copy the batches after it, as for TruncateLog::must_keep_copy.
};

struct OutgoingMessage {
  NodeId to;
  Message message;
};

// The driver makes `durable_state` durable before anything else. It then starts the actions in order and
// sends the messages; neither waits for the other.
struct Output {
  std::optional<DurableState> durable_state;
  std::vector<Action> actions;
  std::vector<OutgoingMessage> messages;
};

}  // namespace quorate::consensus
