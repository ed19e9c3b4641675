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

constexpr Duration kCheckpointPollInterval = std::chrono::milliseconds(100);
// If the records took longer, the pages are brought up to date again, so that the log still reaches them.
constexpr Duration kMaxFinalRoundDuration = std::chrono::seconds(30);
// On a narrow link every round may take that long.
constexpr int kMaxRoundCount = 3;

// The outstanding requests of a transfer, oldest first. They cover a round trip at the recent rate, but are
// few on a narrow link, where other calls wait behind their replies.
class RequestWindow {
 public:
  size_t get_size() const { return replies_.size(); }
  bool has_room() const { return replies_.size() < std::clamp(arrival_times_.size(), kMinSize, kMaxSize); }
  void add_request(std::future<std::string> reply) { replies_.push_back(std::move(reply)); }
  void clear() { replies_.clear(); }

  template <typename Body>
  typename Body::Reply take_reply(SnapshotClient& client) {
    typename Body::Reply reply = client.wait_for_reply<Body>(std::move(replies_.front()));
    replies_.pop_front();
    arrival_times_.push_back(Clock::now());
    while (arrival_times_.front() < arrival_times_.back() - kCoveredDuration) arrival_times_.pop_front();
    return reply;
  }

 private:
  static constexpr size_t kMinSize = 6;
  static constexpr size_t kMaxSize = 16;  // 200 MiB/s at 80 ms.
  static constexpr Duration kCoveredDuration = std::chrono::milliseconds(250);

  std::deque<std::future<std::string>> replies_;
  std::deque<TimePoint> arrival_times_;
};

}  // namespace

storage::CheckpointMetadata SnapshotReceiver::receive_snapshot() {
  return receive_snapshot({});
}

storage::CheckpointMetadata SnapshotReceiver::receive_snapshot(const Options& options) {
  using storage::DatabaseCopyTarget;
  const fs::path path = directory_ / execution::kPagesDirectoryName;
  const uint64_t source_id = client_.get_source().value;
  const auto [copy_id, origin, is_new_continuation] =
      client_.resume_session(DatabaseCopyTarget::read_partial_copy(file_system_, path, source_id));
  file_system_.create_directory(directory_);
  fs::remove_all(directory_ / kPageDeltaDirectoryName);
  if (is_new_continuation) DatabaseCopyTarget::continue_partial_copy(file_system_, path, copy_id);
  DatabaseCopyTarget target(file_system_, path, copy_id);
  target.set_origin(source_id, origin);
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
                                     client_.open_session());
  while (!target.is_complete()) target.write_chunk(receive_pages(target));
}

// Returns the last chunk, unwritten.
storage::DatabaseChunk SnapshotReceiver::receive_pages(storage::DatabaseCopyTarget& target) {
  RequestWindow window;
  while (true) {
    while (window.has_room()) {
      window.add_request(client_.send_request(
          protocol::ReadPages{target.get_next_sequence_number() + window.get_size(), min_index_}));
    }
    auto [is_in_window, chunk, spooled_index, free_page_bytes] =
        window.take_reply<protocol::ReadPages>(client_);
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
      window.clear();
      std::this_thread::sleep_for(kCheckpointPollInterval);
    } else {
      client_.close_session();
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
  std::vector<protocol::RecordFile> files = client_.call_source(protocol::ExportRecords{index});
  // RocksDB's data files never change. All others are small, and are received again.
  for (const std::string& name : file_system_.list_directory(get_records_path())) {
    const bool is_current = storage::is_record_data_file(name) &&
                            std::ranges::count(files, name, &protocol::RecordFile::name) > 0;
    if (!is_current) fs::remove(get_records_path() / name);
  }
  if (!std::ranges::all_of(files, protocol::is_plain_file_name, &protocol::RecordFile::name))
    throw TransferError("the source named a file outside the snapshot");
  std::erase_if(files, [this](const auto& file) { return fs::exists(get_records_path() / file.name); });
  receive_record_files(files);
  file_system_.flush_directory(get_records_path());
}

// Most files are small, so the requests run ahead into the later ones.
void SnapshotReceiver::receive_record_files(std::span<const protocol::RecordFile> files) {
  RequestWindow window;
  auto requested_file = files.begin();
  uint64_t requested_bytes = 0;  // Of that file.
  const auto send_requests = [&] {
    while (window.has_room() && requested_file != files.end()) {
      if (requested_bytes >= requested_file->size_bytes) {
        ++requested_file;
        requested_bytes = 0;
        continue;
      }
      window.add_request(client_.send_request(protocol::ReadRecordFile{requested_file->name, requested_bytes,
                                                                       client_.accepts_damaged_records()}));
      requested_bytes += protocol::kChunkBytes;
    }
  };
  for (const protocol::RecordFile& file : files) {
    const fs::path partial_path = get_records_path() / (file.name + ".partial");
    const std::unique_ptr<File> output = file_system_.open_file(partial_path, Caching::kBuffered);
    for (uint64_t offset = 0; offset < file.size_bytes; offset += protocol::kChunkBytes) {
      send_requests();
      output->write_at(offset, window.take_reply<protocol::ReadRecordFile>(client_));
      if ((offset + protocol::kChunkBytes) % storage::PageWriter::kMaxUnflushedBytes == 0) output->flush();
    }
    output->flush();
    file_system_.rename_file(partial_path, get_records_path() / file.name);
  }
}

fs::path SnapshotReceiver::get_records_path() const {
  return directory_ / execution::kRecordsDirectoryName;
}

}  // namespace quorate::node
