#pragma once

#include "node/snapshot/snapshot_client.h"

namespace quorate::node {

// Copies a peer's state into a directory, in constant memory. A transfer that
// breaks off resumes where it stopped, also after a restart, if the source is the same.
class SnapshotReceiver {
 public:
  // The copy's checkpoint will be at or above `min_index`.
  SnapshotReceiver(SnapshotClient& client, FileSystem& file_system, std::filesystem::path directory,
                   Index min_index)
      : client_(client), file_system_(file_system), directory_(std::move(directory)), min_index_(min_index) {}

  // Blocks until the snapshot is complete and durable, and returns its index. The caller then closes the
  // client's session. Throws TransferError or StorageError.
  // `prefetches_records` shortens the time between the snapshot's checkpoint and the return, but pins the
  // source's record files while the pages are copied.
  Index receive_snapshot(bool prefetches_records = false);
  // The same without the records, and without resuming.
  void receive_page_store();

 private:
  storage::DatabaseChunk receive_pages(storage::DatabaseCopyTarget& target);
  void receive_records();
  void receive_record_file(const snapshot_protocol::RecordFile& file);
  std::filesystem::path get_records_path() const;

  SnapshotClient& client_;
  FileSystem& file_system_;
  const std::filesystem::path directory_;
  const Index min_index_;
};

}  // namespace quorate::node
