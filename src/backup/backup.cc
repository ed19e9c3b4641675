#include "backup/backup.h"

#include "backup/files.h"
#include "backup/node_copy.h"
#include "node/data_directory.h"
#include "node/log_replay.h"

namespace quorate::backup {
namespace {

namespace fs = std::filesystem;

void copy_running_node(const ClusterConfig& config, const std::string& node_name, size_t max_bytes_per_second,
                       const fs::path& directory) {
  ClusterClient cluster(config);
  const std::vector<Source> sources =
      node_name.empty() ? cluster.find_sources() : cluster.find_sources({node_name});
  const Source& source = choose_source(sources, node_name);
  const bool has_master =
      std::ranges::any_of(sources, [](const Source& other) { return other.state.is_master; });
  if (!has_master) report_step("warning: no master answers, so the backup may lack the latest writes");
  const Index min_index = has_master ? get_highest_commit_index(sources) : source.state.readable_index;
  if (min_index == Index()) throw node::TransferError(fmt::format("node {} has no data yet", source.name));

  report_step("copying node {}", source.name);
  NodeCopy copy(cluster, source, directory, min_index, max_bytes_per_second);
  copy.roll_forward(copy.get_replica().get_first_consistent_index());
}

void replay_whole_log(const storage::Log& log, OfflineReplica& replica) {
  while (replica.get_position().index < log.get_end().index) {
    const Index first_index = replica.get_position().index + 1;
    std::vector<Batch> batches = log.read_batches(first_index, kMiB);
    if (batches.empty()) throw CorruptionError(fmt::format("log lacks the batch at index {}", first_index));
    for (Batch& batch : batches) replica.replay_batch(std::move(batch));
  }
  replica.finish_replay();
}

void copy_stopped_node(const node::DataDirectory& data_directory, const fs::path& directory) {
  const storage::Log log(data_directory.get_file_system(), data_directory.get_log_path());
  if (log.has_lost_batches()) report_step("warning: the log is damaged after index {}", log.get_end().index);
  report_step("copying {}", data_directory.get_state_path().string());
  for (const char* name : {execution::kPagesDirectoryName, execution::kRecordsDirectoryName}) {
    fs::copy(data_directory.get_state_path() / name, directory / name);
  }
  OfflineReplica replica(directory);
  try {
    if (node::has_position(log, replica.get_position())) replay_whole_log(log, replica);
  } catch (const ReplayError& error) {
    // The node never voted for that batch or any later one.
    report_step("warning: {}; the backup ends before it", error.what());
  }
  if (replica.get_position().index == Index()) throw ConfigError("the data directory holds no data");
  replica.write_checkpoint();
}

}  // namespace

Manifest back_up_cluster(const ClusterConfig& config, const std::string& node_name,
                         size_t max_bytes_per_second, const fs::path& output_directory) {
  if (!node_name.empty()) config.get_node(node_name);
  return write_backup(output_directory, [&](const fs::path& directory) {
    copy_running_node(config, node_name, max_bytes_per_second, directory);
  });
}

Manifest back_up_data_directory(const ClusterConfig& config, const std::string& node_name,
                                const fs::path& data_directory, const fs::path& output_directory) {
  if (!fs::exists(data_directory / "identity"))
    throw ConfigError(fmt::format("{} is not a data directory", data_directory.string()));
  const node::DataDirectory locked_directory(get_posix_file_system(), data_directory, config.name, node_name);
  return write_backup(output_directory,
                      [&](const fs::path& directory) { copy_stopped_node(locked_directory, directory); });
}

}  // namespace quorate::backup
