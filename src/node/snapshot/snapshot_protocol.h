// Catch-up by snapshot, repairs and backups. The receiver pulls, and the source keeps one session for each
// receiver. Each request names the type of its reply, which is compressed. nullopt means that the session is
// gone.
#pragma once

#include <xxhash.h>

#include <optional>
#include <variant>

#include "base/codec.h"
#include "consensus/operator_action.h"
#include "node/upgrade/log_tail.h"
#include "node/verification/record_digest.h"
#include "storage/checkpoint/database_copy.h"
#include "storage/checkpoint/page_exchange.h"

namespace quorate::node::snapshot_protocol {

// Opens a new session for a full copy.
struct Open {
  using Reply = uint64_t;  // The copy ID.
};

// Finds the open session of a full copy, or opens one. If it can, a new one continues `partial`.
struct ResumeCopy {
  struct Reply {
    uint64_t copy_id = 0;
    storage::CheckpointMetadata origin;  // See storage::PartialCopy.
    bool is_new_continuation = false;
  };
  std::optional<storage::PartialCopy> partial;
};

// The state that the receiver of a delta has.
struct DeltaBase {
  storage::CheckpointMetadata checkpoint;
  // Set if the receiver's database file no longer changes, so that the source can ask for ComparePages.
  std::optional<uint32_t> fixed_checkpoint_number;
  storage::PageNumber page_count = 0;
  bool may_have_diverged = false;  // Any of its pages may differ from those of the log.
  bool needs_all_records = false;
};

// Opens a session for a delta, or finds an open one that fits `base`.
struct OpenDelta {
  struct Session {
    uint64_t copy_id = 0;
    storage::PageDeltaBase base;  // May be that of an earlier request.
    // If the pages are compared, the first that the source has not compared yet.
    storage::PageNumber next_compared_page = 1;
    uint64_t remaining_page_bytes = 0;
  };
  using Reply = std::optional<Session>;  // nullopt if the source can give only a full copy.
  DeltaBase base;
  std::vector<storage::PageRange> added_pages;  // Are sent even if they have not changed.
  bool discards_session = false;
};

// Adds the pages with other hashes to the delta. The ranges are consecutive, and precede ReadPages.
struct ComparePages {
  using Reply = bool;
  storage::PageNumber first_number = 0;
  std::vector<uint64_t> hashes;  // See storage::hash_stored_pages.
};

struct ReadPages {
  struct Reply {
    bool is_in_window = true;
    std::optional<storage::DatabaseChunk> chunk;  // nullopt until a checkpoint has ended.
    std::optional<Index> spooled_index;           // See SpooledCopySource. The cluster's log may pass it.
    // If not 0, the last chunk lacks its free pages, which may not fit a message.
    uint64_t free_page_bytes = 0;
  };
  uint64_t sequence_number = 0;
  Index min_index;  // The last chunk waits for a checkpoint at or above it.
};

struct ReadFreePages {
  using Reply = std::string;  // Up to kChunkBytes.
  uint32_t checkpoint_number = 0;
  uint64_t offset = 0;
};

struct RecordFile {
  std::string name;
  uint64_t size_bytes = 0;
};

// Lists the files of the records at a checkpoint. For a delta, they may be a storage/records/record_delta.h.
struct ExportRecords {
  using Reply = std::vector<RecordFile>;
  std::optional<Index> index;  // Of the last chunk. By default, that of the present checkpoint.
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
  using Reply = uint64_t;                           // About the bytes of a snapshot, before compression.
  std::optional<storage::CheckpointMetadata> base;  // Measures a delta instead, if the summaries give one.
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

// See storage/checkpoint/page_exchange.h for these two.
struct DonatePages {
  using Reply = storage::DonatedPages;
  storage::CheckpointMetadata checkpoint;
  std::vector<storage::PageNumber> numbers;  // Of up to kChunkBytes.
};

struct FindUnchangedPages {
  using Reply = std::vector<storage::PageNumber>;
  storage::CheckpointMetadata earlier_checkpoint;
  std::vector<storage::PageNumber> numbers;
};

struct ReadStoredPages {
  using Reply = std::vector<std::string>;    // See storage::read_unchecked_pages.
  std::vector<storage::PageNumber> numbers;  // Of up to kChunkBytes.
};

struct DescribeRepairs {
  struct Reply {
    bool is_current = false;            // See SourceState.
    bool is_restart_announced = false;  // See RestartTurn.
    Index wrong_data_index;             // See DataDirectory.
  };
};

// A range of pages, or else the records.
using StatePart = std::optional<storage::PageRange>;

// The first request with an ID starts to hash a part of the state, and replaces the sender's previous job.
// The job ends if no request asks for it for half a minute.
struct HashState {
  static constexpr storage::PageNumber kMaxPageCount = 16'384;

  struct Reply {
    bool is_finished = false;
    // Of the state that is hashed: the end of the first batch that reaches `min_index`, unless the node had
    // passed that. Stays nullopt if it does not get there within two seconds.
    std::optional<LogPosition> position;
    storage::LayoutId layout_id;
    std::vector<uint64_t> page_hashes;  // See storage::PageStore::hash_pages.
    std::vector<NamedDigest> record_digests;
    std::string error;                 // Why a finished job has neither.
    bool is_unconfirmed_copy = false;  // See DataDirectory. Such a node outvotes no other.
    bool is_unchecked_copy = false;    // See DataDirectory. Implies the above.
  };
  uint64_t job_id = 0;
  Index min_index;
  StatePart part;
  uint64_t max_bytes_per_second = 0;  // For the records.
};

// Makes the node compare `part` with its peers now. It repairs it only if they outvote it.
struct StartVerification {
  using Reply = bool;
  StatePart part;
};

struct RunOperatorAction {
  using Reply = consensus::OperatorReply;
  consensus::OperatorAction action;
};

struct Request {
  uint64_t copy_id = 0;  // Ignored by the requests that open a session.
  std::variant<Open, ReadPages, ExportRecords, ReadRecordFile, Close, Describe, ReadLog, MeasureState,
               QueryDamage, PollReadIndex, FindTail, RetainLog, RunOperatorAction, OpenDelta, ComparePages,
               ReadFreePages, DonatePages, FindUnchangedPages, HashState, StartVerification, ResumeCopy,
               ReadStoredPages, DescribeRepairs>
      body;
};

// A peer that has only the backup key may send no others.
using BackupRequests =
    boost::mp11::mp_list<Open, ResumeCopy, OpenDelta, ReadPages, ReadFreePages, ExportRecords, ReadRecordFile,
                         Close, Describe, ReadLog, MeasureState, QueryDamage, PollReadIndex, HashState,
                         StartVerification, DescribeRepairs>;

// A node answers these even while it replays its log.
using PageRequests = boost::mp11::mp_list<DonatePages, FindUnchangedPages, ReadStoredPages>;

constexpr size_t kChunkBytes = kMiB;

// Whether a peer's `name` stays inside the directory that it is appended to.
inline bool is_plain_file_name(std::string_view name) {
  return !name.empty() && name[0] != '.' && name.find('/') == std::string_view::npos;
}

}  // namespace quorate::node::snapshot_protocol
