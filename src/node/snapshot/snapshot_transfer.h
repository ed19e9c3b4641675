#pragma once

#include "execution/replica.h"
#include "node/snapshot/page_fetcher.h"
#include "node/snapshot/snapshot_receiver.h"
#include "node/snapshot/snapshot_space.h"

namespace quorate::node {

// The disk cannot hold what the source would send.
class NoSpaceError : public TransferError {
 public:
  explicit NoSpaceError(uint64_t required_bytes)
      : TransferError("the disk lacks space"), required_bytes(required_bytes) {}

  uint64_t required_bytes;
};

// One attempt to bring a source's state into this node's incoming path. Any node that has the pages which the
// source has damaged supplies them, this one included. After a delta, this node's checkpoints stay suspended
// until the object is destroyed. Methods block, and throw TransferError or StorageError.
class SnapshotTransfer {
 public:
  struct Parts {
    RpcEndpoint& rpc;
    const DataDirectory& directory;
    execution::Replica& replica;
    SnapshotSpace& space;
    PeerLister list_peers;
  };

  struct Options {
    Index min_index;
    bool is_stalled = false;         // This node cannot go on without the snapshot.
    bool may_have_diverged = false;  // Any of its pages and records may be wrong.
    // Whether a full copy may end with damaged pages. The present state then goes into quarantine.
    bool accepts_loss = false;
    bool prefetches_records = false;
    std::function<void()> on_started = [] {};  // The transfer is possible, and fits the disk.
  };

  // `client` must accept damaged pages.
  SnapshotTransfer(const Parts& parts, SnapshotClient& client, Options options)
      : parts_(parts), client_(client), options_(std::move(options)) {}
  SnapshotTransfer(const SnapshotTransfer&) = delete;
  ~SnapshotTransfer() { parts_.replica.get_checkpointer().resume_checkpoints(); }

  // Receives only what this node's checkpoint lacks, and its damaged pages. Returns nullopt if the source has
  // no such delta, or a full copy needs less space. Throws DamagedSourceError instead of replacing an intact
  // page with a damaged one.
  std::optional<storage::CheckpointMetadata> receive_delta();
  storage::CheckpointMetadata receive_full_copy();

 private:
  snapshot_protocol::OpenDelta make_delta_request();
  void compare_pages(storage::PageNumber first_number, storage::PageNumber page_count);
  void check_space(uint64_t required_bytes) const;
  SnapshotReceiver prepare_receiver() const;
  storage::PageSet restore_damaged_pages(const storage::DatabaseFile::Checkpoint& checkpoint,
                                         storage::DatabaseCopyTarget& target);
  void check_no_intact_copy(const storage::PageSet& damaged_pages) const;

  const Parts& parts_;
  SnapshotClient& client_;
  const Options options_;
};

// Waits until the checkpoint has reached `index`, and returns true, or until it makes no progress.
bool wait_for_checkpoint(execution::Replica& replica, Index index);

// The source of the transfer that has left files in the incoming path. Only it can resume that.
std::optional<NodeId> read_previous_source(const DataDirectory& directory);
void remove_previous_source(const DataDirectory& directory);

}  // namespace quorate::node
