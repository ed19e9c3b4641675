#pragma once

#include "node/snapshot/snapshot_client.h"

namespace quorate::node {

// Copies a peer's state, or a delta of it, into a directory, in constant memory. Its pages and records are at
// one checkpoint. A transfer that breaks off resumes where it stopped, also after a restart, if the source is
// the same. The pages of a full copy also outlast a restart of the source.
class SnapshotReceiver {
 public:
  struct Options {
    // Shortens the time between the snapshot's checkpoint and the end of the transfer, but pins the source's
    // record files while the pages are copied.
    bool prefetches_records = false;
    // Called when the copy could end. If it returns a later index, the copy goes on to that.
    std::function<Index()> get_final_min_index = [] { return Index(); };
    // Called last, if the source has sent damaged pages. It may restore them, or throw.
    std::function<void(const storage::DatabaseFile::Checkpoint&, storage::DatabaseCopyTarget&)>
        on_damaged_pages;
  };

  // The copy's checkpoint will be at or above `min_index`.
  SnapshotReceiver(SnapshotClient& client, FileSystem& file_system, std::filesystem::path directory,
                   Index min_index)
      : client_(client), file_system_(file_system), directory_(std::move(directory)), min_index_(min_index) {}

  // Each blocks until the result is complete and durable, and returns its checkpoint. The caller then closes
  // the client's session. They throw TransferError or StorageError.
  storage::CheckpointMetadata receive_snapshot(const Options& options);
  storage::CheckpointMetadata receive_snapshot();
  // Writes a state_delta.h. `session` is the client's, and has no pages left to compare.
  storage::CheckpointMetadata receive_delta(const snapshot_protocol::OpenDelta::Session& session,
                                            const Options& options);
  // Like receive_snapshot, but without the records, and without resuming.
  void receive_page_store();

 private:
  storage::CheckpointMetadata receive_state(storage::DatabaseCopyTarget& target, const Options& options);
  storage::DatabaseChunk receive_pages(storage::DatabaseCopyTarget& target);
  void receive_free_pages(storage::CheckpointManifest& manifest, uint64_t size_bytes);
  void receive_records(std::optional<Index> index);
  void receive_record_files(std::span<const snapshot_protocol::RecordFile> files);
  std::filesystem::path get_records_path() const;

  SnapshotClient& client_;
  FileSystem& file_system_;
  const std::filesystem::path directory_;
  Index min_index_;
};

}  // namespace quorate::node
