#include "backup/archiver.h"

#include <spdlog/spdlog.h>

#include "base/error.h"

namespace quorate::backup {
namespace {

namespace protocol = node::snapshot_protocol;

constexpr Duration kReplyTimeout = std::chrono::seconds(5);
constexpr Duration kReadIndexTimeout = std::chrono::seconds(2);
constexpr Duration kFlushPollInterval = std::chrono::milliseconds(5);

}  // namespace

Archiver::Archiver(const ClusterConfig& config, const std::filesystem::path& directory)
    : directory_(directory), cluster_(config) {
  get_posix_file_system().create_directory(directory_);
  get_posix_file_system().open_file(directory_ / "lock", Caching::kBuffered);
  lock_ = boost::interprocess::file_lock((directory_ / "lock").c_str());
  if (!lock_.try_lock())
    throw ConfigError(fmt::format("archive {} is in use by another process", directory_.string()));

  const Source source = cluster_.find_sources().front();
  cluster_id_ = source.state.cluster_id;
  if (consensus::is_provisional(cluster_id_)) throw node::TransferError("the cluster has not formed yet");
  const std::vector<Index> segments = list_segments(directory_);
  archived_index_ = segments.empty()
                        ? source.state.log_start_index
                        : read_segment(directory_, segments.back(), cluster_id_).batches.back().last_index;
}

bool Archiver::archive_new_batches() {
  try {
    if (!source_name_) {
      const Source source = find_best_source();
      if (source.state.log_start_index > archived_index_) {
        spdlog::error(
            "the archive has a gap: no node that answers has the indexes {} to {}; take a new backup",
            archived_index_ + 1, source.state.log_start_index);
        archived_index_ = source.state.log_start_index;
      }
      source_name_ = source.name;
      spdlog::info("archiving from index {}, from node {}", archived_index_ + 1, source.name);
    }
    copy_from(*source_name_);
    return true;
  } catch (const node::TransferError& error) {
    spdlog::warn("archiving is interrupted after index {}: {}", archived_index_, error.what());
    source_name_.reset();
    return false;
  }
}

// Among the current nodes, the first whose log continues the archive, or else the one with the least gap.
Source Archiver::find_best_source() {
  std::vector<Source> sources = cluster_.find_sources();
  const Source first = sources.front();
  std::erase_if(sources, [this](const Source& source) { return source.state.cluster_id != cluster_id_; });
  if (sources.empty()) {
    if (!first.state.is_current) throw node::TransferError("no node of this archive's cluster answers");
    throw StorageError(
        fmt::format("node {} belongs to another cluster: its cluster ID is {:016x}, not {:016x}; "
                    "start a new archive",
                    first.name, first.state.cluster_id, cluster_id_));
  }
  return *std::ranges::min_element(sources, {}, [this](const Source& source) {
    return std::pair(!source.state.is_current, std::max(source.state.log_start_index, archived_index_));
  });
}

void Archiver::copy_from(const std::string& node_name) {
  node::SnapshotClient client = cluster_.make_snapshot_client(node_name, {.reply_timeout = kReplyTimeout});
  const Source source{node_name, client.call_source(protocol::Describe{})};
  const std::optional<Index> read_index = cluster_.find_read_index({source}, kReadIndexTimeout);
  const TimePoint deadline = Clock::now() + kReplyTimeout;
  while (true) {
    auto [state, batches] = client.call_source(protocol::ReadLog{archived_index_ + 1});
    if (state.cluster_id != cluster_id_)
      throw node::TransferError(fmt::format("node {} is not in this archive's cluster", node_name));
    if (!batches.empty()) {
      archived_index_ = batches.back().last_index;
      write_segment(directory_,
                    {cluster_id_, caught_up_time_us_, state.time_us, std::move(batches), state.semantics});
    } else if (archived_index_ < state.readable_index) {
      throw node::TransferError(fmt::format("node {} lacks that part of the log", node_name));
    }
    if (archived_index_ < state.readable_index) continue;
    if (read_index && archived_index_ >= *read_index) break;
    if (!read_index || Clock::now() > deadline)
      throw node::TransferError(fmt::format("node {} has no master, or is catching up", node_name));
    std::this_thread::sleep_for(kFlushPollInterval);
  }
  caught_up_time_us_ = source.state.time_us;
}

}  // namespace quorate::backup
