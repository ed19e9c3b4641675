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
    : directory_(directory), config_(config), cluster_(config) {
  get_posix_file_system().create_directory(directory_);
  get_posix_file_system().open_file(directory_ / "lock", Caching::kBuffered);
  lock_ = boost::interprocess::file_lock((directory_ / "lock").c_str());
  if (!lock_.try_lock())
    throw ConfigError(fmt::format("archive {} is in use by another process", directory_.string()));

  const Source source = cluster_->find_sources().front();
  cluster_id_ = source.state.cluster_id;
  if (consensus::is_provisional(cluster_id_)) throw node::TransferError("the cluster has not formed yet");
  const std::vector<Index> segments = list_segments(directory_);
  archived_index_ = source.state.log_start_index;
  if (segments.empty()) return;
  last_batch_ = read_segment(directory_, segments.back(), cluster_id_).batches.back();
  archived_index_ = last_batch_->last_index;
}

void Archiver::update_config(const ClusterConfig& config) {
  const auto get_link_settings = [](const ClusterConfig& cluster) {
    return std::tie(cluster.name, cluster.secret, cluster.accepted_secret, cluster.nodes);
  };
  if (get_link_settings(config) == get_link_settings(config_)) return;
  spdlog::info("the cluster file has changed; connecting again");
  config_ = config;
  cluster_.emplace(config);
  source_name_.reset();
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
        last_batch_.reset();
        has_gap_ = true;
      }
      source_name_ = source.name;
      spdlog::info("archiving from index {}, from node {}", archived_index_ + 1, source.name);
    }
    copy_from(*source_name_);
    failure_counts_.clear();
    return true;
  } catch (const node::TransferError& error) {
    spdlog::warn("archiving is interrupted after index {}: {}", archived_index_, error.what());
    last_error_ = error.what();
    if (source_name_) ++failure_counts_[*source_name_];
    source_name_.reset();
    return false;
  }
}

// Among the current nodes, one whose log continues the archive, or else one with the least gap. Of those, the
// first that has failed least often.
Source Archiver::find_best_source() {
  std::vector<Source> sources = cluster_->find_sources();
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
    return std::tuple(!source.state.is_current, std::max(source.state.log_start_index, archived_index_),
                      failure_counts_[source.name]);
  });
}

bool Archiver::is_other_history(const protocol::ReadLog::Reply& reply) const {
  if (!last_batch_ || !reply.previous_position) return false;
  const auto [index, term] = *reply.previous_position;
  if (index < archived_index_) return term > last_batch_->term;
  return term != last_batch_->term ||
         (reply.previous_hash && *reply.previous_hash != protocol::hash_batch(*last_batch_));
}

void Archiver::throw_lost_commits(const std::string& node_name) const {
  throw StorageError(
      fmt::format("the cluster has lost commits that the archive holds: the log of node {} does not continue "
                  "the archive's "
                  "index {}. Keep this archive, start a new archive, and take a new backup",
                  node_name, archived_index_));
}

void Archiver::copy_from(const std::string& node_name) {
  node::SnapshotClient client = cluster_->make_snapshot_client(node_name, {.reply_timeout = kReplyTimeout});
  // Each time is the safest of three clocks, so a jump makes a restore refuse that period. The quorum's
  // counts because the archiver may share its source's host.
  const int64_t start_time_us = get_wall_time_us();
  const Source source{node_name, client.call_source(protocol::Describe{})};
  const std::optional<Index> read_index = cluster_->find_read_index({source}, kReadIndexTimeout);
  const TimePoint deadline = Clock::now() + kReplyTimeout;
  while (true) {
    protocol::ReadLog::Reply reply = client.call_source(protocol::ReadLog{
        archived_index_ + 1, last_batch_ ? std::optional(last_batch_->first_index) : std::nullopt});
    const protocol::SourceState& state = reply.state;
    if (state.cluster_id != cluster_id_)
      throw node::TransferError(fmt::format("node {} is not in this archive's cluster", node_name));
    if (is_other_history(reply)) {
      if (read_index) throw_lost_commits(node_name);
      // Without a master, this node may be the one that differs from its cluster.
      throw node::TransferError(fmt::format("the log of node {} differs from the archive", node_name));
    }
    if (!reply.previous_position || (reply.batches.empty() && archived_index_ < state.readable_index))
      throw node::TransferError(fmt::format("node {} lacks that part of the log", node_name));
    if (!reply.batches.empty()) {
      const ArchiveSegment segment{cluster_id_,
                                   caught_up_time_us_,
                                   std::max({state.time_us, state.quorum_time_us, get_wall_time_us()}),
                                   std::move(reply.batches),
                                   state.semantics,
                                   reply.previous_position->term};
      write_segment(directory_, segment);
      last_batch_ = segment.batches.back();
      archived_index_ = last_batch_->last_index;
    }
    if (archived_index_ < state.readable_index) continue;
    if (!read_index)
      throw node::TransferError(fmt::format("no master with a quorum answers node {}", node_name));
    // A source that is behind the archive has not shown that its log continues it.
    if (archived_index_ >= *read_index && archived_index_ == state.readable_index) break;
    if (Clock::now() > deadline) {
      if (last_batch_ && std::max(*read_index, state.commit_index) < archived_index_)
        throw_lost_commits(node_name);
      throw node::TransferError(fmt::format("node {} is catching up", node_name));
    }
    std::this_thread::sleep_for(kFlushPollInterval);
  }
  caught_up_time_us_ = std::min(source.state.time_us, start_time_us);
  if (source.state.quorum_time_us != 0)
    caught_up_time_us_ = std::min(caught_up_time_us_, source.state.quorum_time_us);
}

}  // namespace quorate::backup
