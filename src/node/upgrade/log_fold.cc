#include "node/upgrade/log_fold.h"

#include <absl/cleanup/cleanup.h>

#include "node/upgrade/state_upgrade.h"
#include "storage/records/checkpoint_records.h"

namespace quorate::node {

namespace fs = std::filesystem;

void copy_state(const fs::path& state_directory, const fs::path& output_directory) {
  FileSystem& file_system = get_posix_file_system();
  const Index checkpoint_index = read_checkpoint_metadata(state_directory).position.index;
  for (const char* subdirectory : {execution::kPagesDirectoryName, execution::kRecordsDirectoryName}) {
    const fs::path target = output_directory / subdirectory;
    fs::path source = state_directory / subdirectory;
    if (const fs::path reverted = storage::get_checkpoint_records_path(source, checkpoint_index);
        file_system.has_file(reverted)) {
      source = reverted;
    }
    file_system.create_directory(target);
    for (const std::string& name : file_system.list_directory(source)) {
      std::error_code error;
      fs::copy_file(source / name, target / name, error);
      if (error)
        throw StorageError(fmt::format("cannot write {}: {}", (target / name).string(), error.message()));
      file_system.open_file(target / name, Caching::kBuffered)->flush();
    }
    file_system.flush_directory(target);
  }
}

BatchReader make_batch_reader(const storage::Log& log) {
  return [&log](Index first_index) { return log.read_batches(first_index, kMiB); };
}

void replay_log(const BatchReader& read_batches, Index last_index, OfflineReplica& replica) {
  while (replica.get_position().index < last_index) {
    const Index first_index = replica.get_position().index + 1;
    std::vector<Batch> batches = read_batches(first_index);
    if (batches.empty()) throw CorruptionError(fmt::format("log lacks the batch at index {}", first_index));
    for (Batch& batch : batches) {
      if (batch.first_index <= last_index) replica.replay_batch(std::move(batch));
    }
  }
  replica.finish_replay();
}

void fold_log(const DataDirectory& directory, const BatchReader& read_batches, Index last_index,
              bool accepts_new_translations) {
  const fs::path path = directory.get_incoming_path();
  fs::remove_all(path);
  absl::Cleanup remove_copy = [&] {
    std::error_code ignored;
    fs::remove_all(path, ignored);
  };
  copy_state(directory.get_state_path(), path);
  OfflineReplica replica(path, [](Index) {}, std::nullopt, accepts_new_translations);
  replay_log(read_batches, last_index, replica);
  replica.write_checkpoint();
  std::move(remove_copy).Cancel();
}

}  // namespace quorate::node
