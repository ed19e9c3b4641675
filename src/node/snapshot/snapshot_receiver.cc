#include "node/snapshot/snapshot_receiver.h"

#include <deque>
#include <thread>

#include "execution/replica.h"
#include "node/snapshot/state_delta.h"
#include "storage/records/record_data_file.h"

namespace quorate::node {
namespace {

namespace fs = std::filesystem;
namespace protocol = snapshot_protocol;

constexpr size_t kRequestsInFlight = 6;  // Enough for 1 Gbit/s at 40 ms.
constexpr Duration kCheckpointPollInterval = std::chrono::milliseconds(100);
// If the records took longer, the pages are brought up to date again, so that the log still reaches them.
constexpr Duration kMaxFinalRoundDuration = std::chrono::seconds(30);
// On a narrow link every round may take that long.
constexpr int kMaxRoundCount = 3;

}  // namespace

storage::CheckpointMetadata SnapshotReceiver::receive_snapshot() {
  return receive_snapshot({});
}

storage::CheckpointMetadata SnapshotReceiver::receive_snapshot(const Options& options) {
  const uint64_t copy_id = client_.open_session(/*discards_session=*/false);
  file_system_.create_directory(directory_);
  fs::remove_all(directory_ / kPageDeltaDirectoryName);
  storage::DatabaseCopyTarget target(file_system_, directory_ / execution::kPagesDirectoryName, copy_id);
  return receive_state(target, options);
}

storage::CheckpointMetadata SnapshotReceiver::receive_delta(const protocol::OpenDelta::Session& session,
                                                            const Options& options) {
  file_system_.create_directory(directory_);
  fs::remove_all(directory_ / execution::kPagesDirectoryName);
  storage::DatabaseCopyTarget target(file_system_, directory_ / kPageDeltaDirectoryName, session.copy_id,
                                     session.base);
  return receive_state(target, options);
}

storage::CheckpointMetadata SnapshotReceiver::receive_state(storage::DatabaseCopyTarget& target,
                                                            const Options& options) {
  // File names identify contents only within one session.
  if (target.get_next_sequence_number() == 0) fs::remove_all(get_records_path());
  fs::create_directory(get_records_path());
  if (options.prefetches_records) receive_records(std::nullopt);

  for (int round_count = 1;; ++round_count) {
    const storage::DatabaseChunk last_chunk = receive_pages(target);
    const storage::CheckpointManifest& manifest = *last_chunk.manifest;
    const TimePoint records_started_at = Clock::now();
    receive_records(manifest.metadata.position.index);
    if (Clock::now() - records_started_at >= kMaxFinalRoundDuration && round_count < kMaxRoundCount) continue;
    min_index_ = std::max(min_index_, options.get_final_min_index());
    if (manifest.metadata.position.index < min_index_) continue;
    if (options.on_damaged_pages && !target.get_damaged_pages().is_empty()) {
      options.on_damaged_pages({manifest.checkpoint_number,
                                manifest.metadata,
                                {manifest.page_count, storage::PageSet::deserialize(manifest.free_pages)}},
                               target);
    }
    if (!target.write_chunk(last_chunk)) continue;
    file_system_.flush_directory(directory_);
    return manifest.metadata;
  }
}

void SnapshotReceiver::receive_page_store() {
  storage::DatabaseCopyTarget target(file_system_, directory_ / execution::kPagesDirectoryName,
                                     client_.open_session(/*discards_session=*/true));
  while (!target.is_complete()) target.write_chunk(receive_pages(target));
}

// Returns the last chunk, unwritten.
storage::DatabaseChunk SnapshotReceiver::receive_pages(storage::DatabaseCopyTarget& target) {
  std::deque<std::future<std::string>> replies;
  while (true) {
    while (replies.size() < kRequestsInFlight) {
      replies.push_back(client_.send_request(
          protocol::ReadPages{target.get_next_sequence_number() + replies.size(), min_index_}));
    }
    auto [is_in_window, chunk, spooled_index, free_page_bytes] =
        client_.wait_for_reply<protocol::ReadPages>(std::move(replies.front()));
    replies.pop_front();
    // The master trims its log up to its own checkpoint, which may be later than the source's.
    client_.report_needed_log(spooled_index.value_or(min_index_));
    if (chunk && chunk->manifest) {
      receive_free_pages(*chunk->manifest, free_page_bytes);
      return std::move(*chunk);
    }
    if (chunk) {
      if (!chunk->damaged_pages.empty() && !client_.accepts_damaged_pages()) {
        throw DamagedSourceError(
            fmt::format("page {} of the source is damaged", chunk->damaged_pages.front()));
      }
      target.write_chunk(*chunk);
    } else if (is_in_window) {
      replies.clear();
      std::this_thread::sleep_for(kCheckpointPollInterval);
    } else {
      client_.open_session(/*discards_session=*/true);
      throw TransferError("the source can no longer resume the transfer");
    }
  }
}

void SnapshotReceiver::receive_free_pages(storage::CheckpointManifest& manifest, uint64_t size_bytes) {
  std::string& bytes = manifest.free_pages;
  while (bytes.size() < size_bytes)
    bytes += client_.call_source(protocol::ReadFreePages{manifest.checkpoint_number, bytes.size()});
}

void SnapshotReceiver::receive_records(std::optional<Index> index) {
  const std::vector<protocol::RecordFile> files = client_.call_source(protocol::ExportRecords{index});
  // RocksDB's data files never change. All others are small, and are received again.
  for (const std::string& name : file_system_.list_directory(get_records_path())) {
    const bool is_current = storage::is_record_data_file(name) &&
                            std::ranges::count(files, name, &protocol::RecordFile::name) > 0;
    if (!is_current) fs::remove(get_records_path() / name);
  }
  for (const protocol::RecordFile& file : files) {
    if (!protocol::is_plain_file_name(file.name))
      throw TransferError("the source named a file outside the snapshot");
    if (!fs::exists(get_records_path() / file.name)) receive_record_file(file);
  }
  file_system_.flush_directory(get_records_path());
}

void SnapshotReceiver::receive_record_file(const protocol::RecordFile& file) {
  const fs::path partial_path = get_records_path() / (file.name + ".partial");
  const std::unique_ptr<File> output = file_system_.open_file(partial_path, Caching::kBuffered);
  std::deque<std::future<std::string>> replies;
  uint64_t requested_bytes = 0;
  for (uint64_t offset = 0; offset < file.size_bytes; offset += protocol::kChunkBytes) {
    for (; replies.size() < kRequestsInFlight && requested_bytes < file.size_bytes;
         requested_bytes += protocol::kChunkBytes) {
      replies.push_back(client_.send_request(
          protocol::ReadRecordFile{file.name, requested_bytes, client_.accepts_damaged_records()}));
    }
    output->write_at(offset, client_.wait_for_reply<protocol::ReadRecordFile>(std::move(replies.front())));
    replies.pop_front();
    if ((offset + protocol::kChunkBytes) % storage::PageWriter::kMaxUnflushedBytes == 0) output->flush();
  }
  output->flush();
  file_system_.rename_file(partial_path, get_records_path() / file.name);
}

fs::path SnapshotReceiver::get_records_path() const {
  return directory_ / execution::kRecordsDirectoryName;
}

}  // namespace quorate::node
