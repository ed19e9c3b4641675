// Catch-up by snapshot, and backups. The receiver pulls, and the source keeps one session for each receiver.
// Each request names the type of its reply, which is compressed. nullopt means that the session is gone.
#pragma once

#include <xxhash.h>

#include <optional>
#include <variant>

#include "base/codec.h"
#include "consensus/operator_action.h"
#include "node/upgrade/log_tail.h"
#include "storage/checkpoint/database_copy.h"

namespace quorate::node::snapshot_protocol {

// Opens a session, or finds the one that is open.
struct Open {
  using Reply = uint64_t;  // The copy ID.
  bool discards_session = false;
};

struct ReadPages {
  struct Reply {
    bool is_in_window = true;
    std::optional<storage::DatabaseChunk> chunk;  // nullopt until a checkpoint has ended.
    std::optional<Index> spooled_index;           // See SpooledCopySource. The cluster's log may pass it.
  };
  uint64_t sequence_number = 0;
  Index min_index;  // The last chunk waits for a checkpoint at or above it.
};

struct RecordFile {
  std::string name;
  uint64_t size_bytes = 0;
};

// Fixes the present state of the records, which is at or past any checkpoint read so far.
struct ExportRecords {
  using Reply = std::vector<RecordFile>;
};

struct ReadRecordFile {
  using Reply = std::string;  // Up to kChunkBytes.
  std::string name;
  uint64_t offset = 0;
  bool accepts_damage = false;  // Otherwise the source refuses a file with a damaged block.
};

struct Close {
  using Reply = bool;
};

struct SourceState {
  consensus::ClusterId cluster_id;
  bool is_master = false;
  bool is_current = false;  // It has caught up, and hears from a master.
  Index commit_index;
  Index readable_index;  // Through it, the log on disk holds only committed batches.
  Index log_start_index;
  int64_t time_us = 0;         // Read after the indexes.
  int64_t quorum_time_us = 0;  // See Core::get_quorum_time_ms.
  uint64_t database_bytes = 0;
  Semantics semantics;
  std::vector<std::string> member_names;  // Of the committed membership.
  storage::LayoutId layout_id;
};

// This request and the following ones need no session.
struct Describe {
  using Reply = SourceState;
};

struct ReadLog {
  struct Reply {
    SourceState state;
    std::vector<Batch> batches;  // About kChunkBytes, and none past state.readable_index.
    // The last readable position before first_index. nullopt if the log starts after it.
    std::optional<LogPosition> previous_position;
    // hash_batch of the batch at previous_first_index, or 0 if none starts there. nullopt if it cannot be
    // read.
    std::optional<uint64_t> previous_hash;
  };
  Index first_index;  // Of a batch.
  // Of the batch that the sender holds before first_index. A node that returns to earlier files repeats
  // terms.
  std::optional<Index> previous_first_index;
};

inline uint64_t hash_batch(const Batch& batch) {
  const std::string bytes = encode(batch);
  return XXH3_64bits(bytes.data(), bytes.size());
}

struct MeasureState {
  using Reply = uint64_t;  // About the bytes of a snapshot, before compression.
};

struct QueryDamage {
  // kStalled: a checkpoint for a copy makes no progress.
  enum class Reply : uint8_t { kIntact, kDamaged, kStalled };
};

// See storage::Log::retain_batches_after.
struct RetainLog {
  using Reply = bool;
  Index index;
};

// The first request with an ID starts a linearizable read barrier. The reply is nullopt until that has
// passed.
struct PollReadIndex {
  using Reply = Index;  // Committed, and covers every write acknowledged before the first request.
  uint64_t barrier_id = 0;
};

// A node that waits to upgrade answers this request too.
struct FindTail {
  using Reply = TailReport;
  storage::CheckpointMetadata checkpoint;
};

// Refused for a peer that has only the backup key.
struct RunOperatorAction {
  using Reply = consensus::OperatorReply;
  consensus::OperatorAction action;
};

struct Request {
  uint64_t copy_id = 0;  // Ignored by Open.
  std::variant<Open, ReadPages, ExportRecords, ReadRecordFile, Close, Describe, ReadLog, MeasureState,
               QueryDamage, PollReadIndex, FindTail, RetainLog, RunOperatorAction>
      body;
};

constexpr size_t kChunkBytes = kMiB;

// Whether a peer's `name` stays inside the directory that it is appended to.
inline bool is_plain_file_name(std::string_view name) {
  return !name.empty() && name[0] != '.' && name.find('/') == std::string_view::npos;
}

}  // namespace quorate::node::snapshot_protocol
