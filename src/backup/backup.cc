#include "backup/backup.h"

#include "backup/files.h"
#include "backup/node_copy.h"
#include "node/data_directory.h"
#include "node/log_replay.h"
#include "node/upgrade/log_fold.h"
#include "node/upgrade/state_upgrade.h"
#include "sqlite/temporary_file.h"

namespace quorate::backup {
namespace {

namespace fs = std::filesystem;

using node::snapshot_protocol::DeltaBase;

constexpr Duration kSourceBarrierTimeout = std::chrono::seconds(30);

class UnconfirmedSourceError : public node::TransferError {
 public:
  using TransferError::TransferError;
};

// Returns nullopt if `base` is set, and the node has no delta from it.
std::optional<CopyResult> copy_source(ClusterClient& cluster, const Source& source, const fs::path& directory,
                                      Index min_index, const node::SnapshotClient::Options& options,
                                      const std::optional<DeltaBase>& base) {
  report_step("copying node {}", source.name);
  // A commit index alone would not show that the node has the master's history.
  if (!cluster.find_read_index({source}, kSourceBarrierTimeout)) {
    throw UnconfirmedSourceError(
        fmt::format("node {} cannot confirm that it has the cluster's commits: it is behind, cut off or of "
                    "another history",
                    source.name));
  }
  NodeCopy copy(cluster, source, directory, min_index, options);
  std::optional<Index> index;
  try {
    if (base) {
      index = copy.copy_delta(*base);
    } else {
      copy.copy_state();
      copy.roll_forward(copy.get_replica().get_first_consistent_index());
      index = copy.get_replica().get_position().index;
    }
  } catch (const node::DamagedSourceError&) {
    if (!options.accepts_damaged_pages) throw;
    report_step("warning: node {} has damaged records; copying only its pages", source.name);
    copy.copy_pages();
    index = node::read_checkpoint_metadata(directory).position.index;
  }
  if (!index) return std::nullopt;
  return CopyResult{.commit_index = *index, .cluster_time_us = copy.read_cluster_time_us()};
}

// Returns nullopt for a backup of an earlier release, whose pages no node has.
std::optional<DeltaBase> find_delta_base(const Manifest& manifest) {
  const std::optional<ChainLink>& link = manifest.link;
  if (!link) return std::nullopt;
  return DeltaBase{.checkpoint = link->checkpoint, .needs_all_records = link->has_legacy_requests};
}

// A delta has only what the log has written, so it would never replace a page that a repair has corrected.
bool may_hold_wrong_data(ClusterClient& cluster, const std::vector<Source>& sources, const DeltaBase& base) {
  return std::ranges::any_of(sources, [&](const Source& source) {
    const auto reply = cluster.try_call(source.name, node::snapshot_protocol::DescribeRepairs{});
    return reply && reply->wrong_data_index >= base.checkpoint.position.index;
  });
}

CopyResult copy_running_node(const ClusterConfig& config, const CopyOptions& options,
                             const fs::path& directory, const std::optional<BaseBackup>& base_backup) {
  std::optional<DeltaBase> delta_base = base_backup ? find_delta_base(base_backup->manifest) : std::nullopt;
  const std::string& node_name = options.node_name;
  ClusterClient cluster(config);
  std::vector<Source> sources =
      node_name.empty() ? cluster.find_sources() : cluster.find_sources({config.get_node(node_name).name});
  const bool is_base_suspect = delta_base && may_hold_wrong_data(cluster, sources, *delta_base);
  if (is_base_suspect) delta_base.reset();
  const Index min_index = cluster.get_read_index(sources);
  if (!node_name.empty()) sources = {choose_source(sources, node_name)};

  const auto copy_first_source = [&](const std::optional<DeltaBase>& base) -> std::optional<CopyResult> {
    for (const Source& source : sources) {
      const bool is_last = !base && &source == &sources.back();
      try {
        if (auto result = copy_source(cluster, source, directory, min_index,
                                      {.max_bytes_per_second = options.max_bytes_per_second,
                                       .accepts_damaged_pages = options.accepts_damaged_pages && is_last},
                                      base))
          return result;
      } catch (const UnconfirmedSourceError& error) {
        if (is_last) throw;
        report_step("warning: {}", error.what());
      } catch (const node::DamagedSourceError& error) {
        if (is_last) throw;
        report_step("warning: cannot copy node {}: {}", source.name, error.what());
      }
    }
    return std::nullopt;
  };
  if (std::optional<CopyResult> result = delta_base ? copy_first_source(delta_base) : std::nullopt)
    return std::move(*result);
  if (is_base_suspect) {
    report_step("warning: a node has had wrong data, which {} may hold; writing a full backup",
                options.base_directory.string());
  } else if (!options.base_directory.empty()) {
    report_step(
        "warning: no node has the changes since {}, as after an upgrade or in another cluster; writing a "
        "full backup",
        options.base_directory.string());
  }
  return copy_first_source(std::nullopt).value();
}

CopyResult copy_stopped_node(const ClusterConfig& config, const CopyOptions& options,
                             const fs::path& directory) {
  if (!fs::exists(options.data_directory / "identity"))
    throw ConfigError(fmt::format("{} is not a data directory", options.data_directory.string()));
  const node::DataDirectory data_directory(get_posix_file_system(), options.data_directory, config.name,
                                           options.node_name);
  storage::Log log(data_directory.get_file_system(), data_directory.get_log_path());
  const auto checkpoint = node::read_checkpoint_metadata(data_directory.get_state_path());
  if (node::has_position(log, checkpoint.position)) log.verify_batches_after(checkpoint.position.index);
  std::vector<std::string> losses;
  if (log.has_lost_batches())
    losses.push_back(fmt::format("the log is damaged after index {}", log.get_end().index));
  if (data_directory.has_lost_commits() || (log.get_end() == LogPosition() && !data_directory.is_first_log()))
    losses.emplace_back("the node has lost data or has no log");
  report_step("copying {}", data_directory.get_state_path().string());
  node::copy_state(data_directory.get_state_path(), directory);
  const std::string differences = node::describe_library_change(data_directory.get_state_path());
  std::atomic<uint64_t> difference_count = 0;
  const execution::Engine::Salvage salvage{data_directory.get_state_path(), [&](const std::string& text) {
                                             ++difference_count;
                                             fmt::print(stderr, "warning: {}\n", text);
                                           }};
  node::OfflineReplica replica(directory, make_replay_reporter(),
                               options.is_salvage ? std::optional(salvage) : std::nullopt);
  try {
    if (log.get_start().index > replica.get_position().index) {
      losses.push_back(fmt::format("the log starts at index {}, after the checkpoint at index {}",
                                   log.get_start().index, replica.get_position().index));
    } else if (node::has_position(log, replica.get_position())) {
      node::replay_log(node::make_batch_reader(log), log.get_end().index, replica);
    }
  } catch (const node::ReplayError& error) {
    if (!differences.empty())
      throw node::ReplayError(fmt::format(
          "{}; the node had {}. Copy it with the earlier release and libraries, or else add --salvage{}",
          error.what(), differences, node::suggest_upgrade_program(checkpoint.semantics)));
    losses.push_back(fmt::format("{}, so the copy ends before it", error.what()));
  }
  if (difference_count > 0)
    losses.push_back(fmt::format("{} of the log's commands were not reproduced", difference_count.load()));
  if (replica.get_position().index == Index()) throw ConfigError("the data directory holds no data");
  replica.write_checkpoint();
  return {replica.get_position().index, std::move(losses)};
}

}  // namespace

CopyResult copy_node(const ClusterConfig& config, const CopyOptions& options, const fs::path& directory,
                     const std::optional<BaseBackup>& base) {
  sql::set_default_temporary_directory(directory);
  if (options.data_directory.empty()) return copy_running_node(config, options, directory, base);
  return copy_stopped_node(config, options, directory);
}

BackupResult back_up_node(const ClusterConfig& config, const CopyOptions& options,
                          const fs::path& output_directory) {
  std::optional<BaseBackup> base;
  if (!options.base_directory.empty()) {
    const fs::path base_directory = fs::weakly_canonical(options.base_directory);
    base = {base_directory, read_manifest_alone(base_directory)};
  }
  BackupResult result;
  result.manifest = write_backup(
      output_directory,
      [&](const fs::path& directory) {
        CopyResult copy = copy_node(config, options, directory, base);
        result.losses = std::move(copy.losses);
        if (result.losses.empty() || options.is_salvage) return copy.cluster_time_us;
        throw StorageError(
            fmt::format("the backup may lack acknowledged writes: {}. Copy another node, or add --salvage to "
                        "keep all that "
                        "this one has",
                        fmt::join(result.losses, "; ")));
      },
      base,
      // The node holds the same pages, and a backup of them is better than none.
      [&](const std::string& description) { result.inconsistency = description; });
  return result;
}

}  // namespace quorate::backup
