#include "backup/backup.h"

#include "backup/files.h"
#include "backup/node_copy.h"
#include "node/data_directory.h"
#include "node/log_replay.h"
#include "node/upgrade/log_fold.h"
#include "node/upgrade/state_upgrade.h"

namespace quorate::backup {
namespace {

namespace fs = std::filesystem;

Index copy_running_node(const ClusterConfig& config, const CopyOptions& options, const fs::path& directory) {
  const std::string& node_name = options.node_name;
  ClusterClient cluster(config);
  std::vector<Source> sources =
      node_name.empty() ? cluster.find_sources() : cluster.find_sources({config.get_node(node_name).name});
  const Index min_index = cluster.get_read_index(sources);
  if (!node_name.empty()) sources = {choose_source(sources, node_name)};
  for (auto source = sources.begin();; ++source) {
    const bool is_last = source + 1 == sources.end();
    report_step("copying node {}", source->name);
    try {
      NodeCopy copy(cluster, *source, directory, min_index,
                    {.max_bytes_per_second = options.max_bytes_per_second,
                     .accepts_damaged_pages = options.accepts_damaged_pages && is_last});
      copy.roll_forward(copy.get_replica().get_first_consistent_index());
      return copy.get_replica().get_position().index;
    } catch (const node::DamagedSourceError& error) {
      if (is_last) throw;
      report_step("warning: cannot copy node {}: {}", source->name, error.what());
    }
  }
}

Index copy_stopped_node(const ClusterConfig& config, const CopyOptions& options, const fs::path& directory) {
  if (!fs::exists(options.data_directory / "identity"))
    throw ConfigError(fmt::format("{} is not a data directory", options.data_directory.string()));
  const node::DataDirectory data_directory(get_posix_file_system(), options.data_directory, config.name,
                                           options.node_name);
  const storage::Log log(data_directory.get_file_system(), data_directory.get_log_path());
  if (log.has_lost_batches()) report_step("warning: the log is damaged after index {}", log.get_end().index);
  if (data_directory.has_lost_commits() || log.get_end() == LogPosition())
    report_step("warning: the node has lost data or has no log, so the copy may lack acknowledged writes");
  report_step("copying {}", data_directory.get_state_path().string());
  node::copy_state(data_directory.get_state_path(), directory);
  const std::string differences = node::describe_library_change(data_directory.get_state_path());
  node::OfflineReplica replica(directory, make_replay_reporter());
  try {
    if (node::has_position(log, replica.get_position())) node::replay_log(log, log.get_end().index, replica);
  } catch (const node::ReplayError& error) {
    if (!differences.empty())
      throw node::ReplayError(fmt::format(
          "{}; the node had {}. Copy it with the earlier release and libraries", error.what(), differences));
    // The node could not reproduce that batch either, so it voted for none from there on.
    report_step("warning: {}; the backup ends before it", error.what());
  }
  if (replica.get_position().index == Index()) throw ConfigError("the data directory holds no data");
  replica.write_checkpoint();
  return replica.get_position().index;
}

}  // namespace

Index copy_node(const ClusterConfig& config, const CopyOptions& options, const fs::path& directory) {
  return (options.data_directory.empty() ? copy_running_node : copy_stopped_node)(config, options, directory);
}

Manifest back_up_node(const ClusterConfig& config, const CopyOptions& options,
                      const fs::path& output_directory) {
  return write_backup(output_directory,
                      [&](const fs::path& directory) { copy_node(config, options, directory); });
}

}  // namespace quorate::backup
