#include "backup/archiver.h"

#include <fmt/ranges.h>
#include <spdlog/spdlog.h>

#include "base/error.h"

namespace quorate::backup {
namespace {

namespace protocol = node::snapshot_protocol;

constexpr Duration kReplyTimeout = std::chrono::seconds(5);
constexpr Duration kReadIndexTimeout = std::chrono::seconds(2);
constexpr Duration kFlushPollInterval = std::chrono::milliseconds(5);
// A member that is lost for good, and not removed, must not stop the archiving of later commands.
constexpr Duration kGapTimeout = std::chrono::minutes(15);

}  // namespace

Archiver::Archiver(const ClusterConfig& config, const std::filesystem::path& directory)
    : directory_(directory), config_(config), cluster_(config) {
  get_posix_file_system().create_directory(directory_);
  get_posix_file_system().open_file(directory_ / "lock", Caching::kBuffered);
  lock_ = boost::interprocess::file_lock((directory_ / "lock").c_str());
  if (!lock_.try_lock())
    throw ConfigError(fmt::format("archive {} is in use by another process", directory_.string()));

  const std::vector<Source> sources = cluster_->find_sources();
  cluster_id_ = sources.front().state.cluster_id;
  if (consensus::is_provisional(cluster_id_)) throw node::TransferError("the cluster has not formed yet");
  const std::vector<Index> segments = list_segments(directory_);
  if (segments.empty()) {
    archived_index_ = sources.front().state.log_start_index;
    for (const auto& [name, state, round_trip] : sources) {
      if (state.cluster_id == cluster_id_ && state.is_current)
        archived_index_ = std::min(archived_index_, state.log_start_index);
    }
    return;
  }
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
      const std::vector<Source> sources = find_cluster_sources();
      if (choose_best_source(sources).state.log_start_index > archived_index_) skip_gap(sources);
      const Source& source = choose_best_source(sources);
      source_name_ = source.name;
      spdlog::info("archiving from index {}, from node {}", archived_index_ + 1, source.name);
    }
    copy_from(*source_name_);
    failure_counts_.clear();
    gap_deadline_.reset();
    return true;
  } catch (const node::TransferError& error) {
    spdlog::warn("archiving is interrupted after index {}: {}", archived_index_, error.what());
    last_error_ = error.what();
    if (source_name_) ++failure_counts_[*source_name_];
    source_name_.reset();
    return false;
  }
}

std::vector<Source> Archiver::find_cluster_sources() {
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
  return sources;
}

// Prefers a node that can supply the next batch, then a current one, then the one that has failed least
// often.
const Source& Archiver::choose_best_source(const std::vector<Source>& sources) {
  return *std::ranges::min_element(sources, {}, [this](const Source& source) {
    const protocol::SourceState& state = source.state;
    const bool continues_archive = state.log_start_index <= archived_index_ &&
                                   (state.is_current || state.readable_index > archived_index_);
    return std::tuple(!continues_archive, !state.is_current, std::max(state.log_start_index, archived_index_),
                      failure_counts_[source.name]);
  });
}

void Archiver::skip_gap(const std::vector<Source>& sources) {
  const Source& latest =
      *std::ranges::max_element(sources, {}, [](const Source& source) { return source.state.commit_index; });
  std::set<std::string> possible_holders(latest.state.member_names.begin(), latest.state.member_names.end());
  std::optional<Index> gap_end;
  for (const auto& [name, state, round_trip] : sources) {
    // A node whose log starts early enough may not know yet that the next batch has committed.
    if (state.log_start_index <= archived_index_) continue;
    possible_holders.erase(name);
    gap_end = std::min(state.log_start_index, gap_end.value_or(state.log_start_index));
  }
  if (!gap_deadline_) gap_deadline_ = Clock::now() + kGapTimeout;
  if (!possible_holders.empty() && Clock::now() < *gap_deadline_) {
    throw node::TransferError(fmt::format(
        "no node that answers has index {}; waiting up to {} more seconds for {}, which may have it",
        archived_index_ + 1, (*gap_deadline_ - Clock::now()) / std::chrono::seconds(1),
        fmt::join(possible_holders, ", ")));
  }
  spdlog::error("the archive has a gap: no node that answers has the indexes {} to {}; take a new backup",
                archived_index_ + 1, *gap_end);
  archived_index_ = *gap_end;
  last_batch_.reset();
  gap_deadline_.reset();
  has_gap_ = true;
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
      gap_deadline_.reset();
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
