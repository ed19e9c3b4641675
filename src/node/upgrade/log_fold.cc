#include "node/upgrade/log_fold.h"

#include <absl/cleanup/cleanup.h>
#include <spdlog/spdlog.h>

#include "node/upgrade/state_upgrade.h"
#include "storage/records/checkpoint_records.h"

namespace quorate::node {

namespace fs = std::filesystem;

fs::path find_records(const fs::path& state_directory) {
  const fs::path path = state_directory / execution::kRecordsDirectoryName;
  const fs::path reverted_path =
      storage::get_checkpoint_records_path(path, read_checkpoint_metadata(state_directory).position.index);
  return get_posix_file_system().has_file(reverted_path) ? reverted_path : path;
}

void copy_files(const fs::path& input_directory, const fs::path& output_directory) {
  FileSystem& file_system = get_posix_file_system();
  file_system.create_directory(output_directory);
  for (const std::string& name : file_system.list_directory(input_directory)) {
    const fs::path path = output_directory / name;
    std::error_code error;
    fs::copy_file(input_directory / name, path, error);
    // The library reports a short write as an input/output error.
    if (error && fs::space(output_directory).available < fs::file_size(input_directory / name))
      error = std::make_error_code(std::errc::no_space_on_device);
    if (error) throw StorageError(fmt::format("cannot write {}: {}", path.string(), error.message()));
    file_system.open_file(path, Caching::kBuffered)->flush();
  }
  file_system.flush_directory(output_directory);
}

void copy_state(const fs::path& state_directory, const fs::path& output_directory) {
  copy_files(state_directory / execution::kPagesDirectoryName,
             output_directory / execution::kPagesDirectoryName);
  copy_files(find_records(state_directory), output_directory / execution::kRecordsDirectoryName);
}

BatchReader make_batch_reader(const storage::Log& log) {
  return [&log](Index first_index) { return log.read_batches(first_index, kMiB); };
}

void visit_batches(const BatchReader& read_batches, Index first_index, Index last_index,
                   absl::FunctionRef<void(Batch)> visitor) {
  while (first_index <= last_index) {
    std::vector<Batch> batches = read_batches(first_index);
    if (batches.empty()) throw CorruptionError(fmt::format("log lacks the batch at index {}", first_index));
    first_index = batches.back().last_index + 1;
    for (Batch& batch : batches) {
      if (batch.first_index <= last_index) visitor(std::move(batch));
    }
  }
}

void replay_log(const BatchReader& read_batches, Index last_index, OfflineReplica& replica) {
  visit_batches(read_batches, replica.get_position().index + 1, last_index,
                [&](Batch batch) { replica.replay_batch(std::move(batch)); });
  replica.finish_replay();
}

void fold_log(const DataDirectory& directory, const BatchReader& read_batches, Index last_index,
              bool accepts_new_translations, bool starts_empty) {
  const fs::path path = directory.get_incoming_path();
  absl::Cleanup remove_copy = [&] {
    std::error_code ignored;
    fs::remove_all(path, ignored);
  };
  fs::remove_all(path);
  get_posix_file_system().create_directory(path);
  if (!starts_empty) copy_state(directory.get_state_path(), path);
  OfflineReplica replica(path, [](Index) {}, std::nullopt, accepts_new_translations);
  replay_log(read_batches, last_index, replica);
  replica.write_checkpoint();
  std::move(remove_copy).Cancel();
}

}  // namespace quorate::node
