#include "node/data_directory.h"

#include <spdlog/spdlog.h>
#include <sys/stat.h>

#include "base/codec.h"
#include "base/error.h"
#include "base/memory/memory_shares.h"
#include "execution/replica.h"
#include "node/snapshot/state_delta.h"
#include "storage/damage_state.h"

namespace quorate::node {
namespace {

namespace fs = std::filesystem;

constexpr uint32_t kIdentityVersion = 1;
constexpr const char* kDamageMarker = "is_damaged";
constexpr const char* kDamageHistoryMarker = "has_found_damage";
constexpr const char* kDataLossMarker = "has_lost_data";
constexpr const char* kCommitLossMarker = "has_lost_commits";
constexpr const char* kPartialSnapshotMarker = "may_lack_pages";
constexpr const char* kUnconfirmedCopyMarker = "is_unconfirmed_copy";
constexpr const char* kUncheckedCopyMarker = "is_unchecked_copy";
constexpr const char* kWrongDataFileName = "wrong_data_index";
constexpr uint32_t kWrongDataVersion = 1;

struct Identity {
  std::string cluster_name;
  std::string node_name;
  // Of the lock file. A copy or a restore by files has another.
  uint64_t inode_number = 0;
};

uint64_t get_inode_number(const fs::path& path) {
  struct stat status{};
  if (stat(path.c_str(), &status) != 0) throw StorageError(fmt::format("cannot stat {}", path.string()));
  return status.st_ino;
}

// The largest delta that goes to the journal, whose index takes about 0.5% of that in memory. The delta's own
// file takes space until then.
uint64_t get_max_journaled_bytes(const fs::path& path) {
  return std::min<uint64_t>(2 * get_memory_shares().limit_bytes, fs::space(path).available / 4);
}

// A node deletes these subdirectories at times, so it must not adopt another program's.
void check_no_foreign_subdirectory(const fs::path& path) {
  if (fs::exists(path / "lock") || fs::exists(path / "identity")) return;
  for (const char* name : {"log", "state", "incoming", "outgoing", "complete", "damaged"}) {
    if (!fs::is_directory(path / name) || fs::is_empty(path / name)) continue;
    throw ConfigError(
        fmt::format("{} is not a node's data directory, but has files in {}/; use an empty directory",
                    path.string(), name));
  }
}

}  // namespace

DataDirectory::DataDirectory(FileSystem& file_system, fs::path path, const std::string& cluster_name,
                             const std::string& node_name)
    : file_system_(file_system), path_(std::move(path)) {
  // Otherwise nodes that were restored one level too high would form a new, empty cluster.
  if (const fs::path parent = fs::weakly_canonical(fs::absolute(path_) / "..");
      !fs::exists(path_ / "identity") && fs::exists(parent / "identity") &&
      fs::exists(parent / "consensus")) {
    throw ConfigError(
        fmt::format("data directory {} has no data, but is inside the data directory {}; "
                    "move those files into it, or away",
                    path_.string(), parent.string()));
  }
  check_no_foreign_subdirectory(path_);
  file_system_.create_directory(path_);
  file_system_.open_file(path_ / "lock", Caching::kBuffered);
  lock_ = boost::interprocess::file_lock((path_ / "lock").c_str());
  if (!lock_.try_lock()) {
    throw ConfigError(fmt::format("data directory {} is in use by another process", path_.string()));
  }
  if (fs::exists(get_restoring_path())) {
    throw ConfigError(fmt::format(
        "data directory {} holds an interrupted restore; empty it and restore again", path_.string()));
  }
  check_identity(cluster_name, node_name);
  is_unchecked_copy_ = file_system_.has_file(path_ / kUncheckedCopyMarker);
  if (file_system_.has_file(path_ / kDamageMarker)) quarantine_damaged_files();
  fs::remove_all(get_outgoing_path());
  has_installed_snapshot_ = fs::exists(path_ / "complete") && install_complete_snapshot();
  // The state holds users' data, whatever the mode of a directory that the operator made.
  for (const fs::path& directory : {get_log_path(), get_state_path()}) {
    if (fs::create_directory(directory)) fs::permissions(directory, fs::perms::owner_all);
  }
  file_system_.flush_directory(path_);
}

void DataDirectory::check_identity(const std::string& cluster_name, const std::string& node_name) const {
  const Identity expected{cluster_name, node_name, get_inode_number(path_ / "lock")};
  if (const auto stored = read_state_file("identity", kIdentityVersion)) {
    const auto identity = decode<Identity>(stored->contents);
    if (identity.cluster_name != cluster_name || identity.node_name != node_name) {
      throw ConfigError(
          fmt::format("data directory {} belongs to node {} of cluster {}, not to node {} of cluster {}",
                      path_.string(), identity.node_name, identity.cluster_name, node_name, cluster_name));
    }
    if (identity.inode_number == expected.inode_number) return;
    spdlog::warn("data directory {} is a copy; this node catches up before it votes", path_.string());
    mark_data_loss();
  }
  // Without its identity, a state may be a copy too.
  if (fs::exists(get_state_path() / execution::kPagesDirectoryName)) create_marker(kUncheckedCopyMarker);
  write_checked_file(file_system_, path_ / "identity", kIdentityVersion, encode(expected));
}

// A corrupt file counts as absent: the node then recovers from its peers before it votes.
std::optional<VersionedContents> DataDirectory::read_state_file(const fs::path& name,
                                                                uint32_t max_version) const {
  try {
    return read_checked_file(file_system_, path_ / name, /*min_version=*/1, max_version);
  } catch (const CorruptionError& error) {
    spdlog::error("{}; this node catches up before it votes", error.what());
    storage::count_damage();
    mark_data_loss();
    return std::nullopt;
  }
}

std::optional<consensus::DurableState> DataDirectory::read_consensus_state() const {
  const auto stored = read_state_file("consensus", consensus::kDurableStateVersion);
  return stored ? std::optional(consensus::decode_durable_state(stored->version, stored->contents))
                : std::nullopt;
}

void DataDirectory::write_consensus_state(const consensus::DurableState& state) const {
  write_checked_file(file_system_, path_ / "consensus", consensus::kDurableStateVersion, encode(state));
}

bool DataDirectory::has_lost_data() const {
  return file_system_.has_file(path_ / kDataLossMarker);
}

void DataDirectory::mark_data_loss() const {
  create_marker(kDataLossMarker);
}

void DataDirectory::clear_data_loss() const {
  if (has_lost_data()) remove_marker(kDataLossMarker);
}

void DataDirectory::mark_damaged() const {
  create_marker(kDamageMarker);
}

void DataDirectory::persist_damage_count() const {
  if (file_system_.has_file(path_ / kDamageHistoryMarker)) storage::count_damage();
  storage::set_damage_observer([this] {
    try {
      create_marker(kDamageHistoryMarker);
    } catch (const StorageError& error) {
      spdlog::error("cannot record the damage: {}", error.what());
    }
  });
}

void DataDirectory::stage_state(const fs::path& source) const {
  file_system_.rename_file(source, path_ / "complete");
  file_system_.flush_directory(path_);
}

bool DataDirectory::has_lost_commits() const {
  return file_system_.has_file(path_ / kCommitLossMarker);
}

void DataDirectory::mark_commit_loss() const {
  mark_data_loss();
  create_marker(kCommitLossMarker);
}

void DataDirectory::clear_commit_loss() const {
  if (has_lost_commits()) remove_marker(kCommitLossMarker);
}

void DataDirectory::record_log_damage(const storage::Log& log) const {
  const std::vector<fs::path> paths = log.list_damaged_files();
  // Segment names and indexes repeat, but a later damage finds another first file, or one written since.
  const auto write_time = std::chrono::file_clock::to_sys(fs::last_write_time(paths.front()));
  const std::string name =
      fmt::format("log-{}-{}", log.get_end().index, write_time.time_since_epoch().count());
  mark_data_loss();
  if (quarantine_.has_incident(name)) return;
  storage::count_damage();
  mark_commit_loss();
  quarantine_.copy_files(paths, name);
}

bool DataDirectory::is_first_log() const {
  const std::optional<consensus::DurableState> state = read_consensus_state();
  return state && (!state->has_held_commits || consensus::is_provisional(state->cluster_id));
}

void DataDirectory::record_empty_log() const {
  if (is_first_log() || has_lost_commits()) return;
  spdlog::error("{} has lost its segments, and any commits after the checkpoint", get_log_path().string());
  storage::count_damage();
  mark_commit_loss();
}

void DataDirectory::keep_log_tail(const storage::Log& log, Index index) const {
  index = std::max(index, log.get_start().index);
  const LogPosition end = log.get_end();
  const std::string name = fmt::format("tail-{}-{}-term-{}", index + 1, end.index, end.term);
  if (index >= end.index || quarantine_.has_incident(name)) return;
  quarantine_.copy_log_tail(log, index, read_consensus_state().value_or(consensus::DurableState()).cluster_id,
                            name);
}

// Returns nullopt if the damage hides it.
std::optional<Quarantine::HistoryEnd> DataDirectory::find_history_end() const {
  const std::optional<consensus::DurableState> state = read_consensus_state();
  if (!state || !fs::exists(get_log_path())) return std::nullopt;
  try {
    const storage::Log log(file_system_, get_log_path());
    const auto manifest =
        storage::read_manifest(file_system_, get_state_path() / execution::kPagesDirectoryName);
    if (log.has_lost_batches() || !manifest) return std::nullopt;
    return {{state->cluster_id,
             std::ranges::max(manifest->metadata.position, log.get_end(), {}, &LogPosition::index)}};
  } catch (const CorruptionError&) {
    return std::nullopt;
  }
}

void DataDirectory::quarantine_damaged_files() const {
  storage::count_damage();
  mark_commit_loss();
  quarantine_.move_files(std::array{get_log_path(), get_state_path()}, find_history_end());
  remove_marker(kDamageMarker);
}

void DataDirectory::mark_incoming_snapshot_partial() const {
  file_system_.open_file(get_incoming_path() / kPartialSnapshotMarker, Caching::kBuffered);
  file_system_.flush_directory(get_incoming_path());
}

bool DataDirectory::may_lack_pages() const {
  return file_system_.has_file(get_state_path() / kPartialSnapshotMarker);
}

bool DataDirectory::is_unconfirmed_copy() const {
  return file_system_.has_file(get_state_path() / kUnconfirmedCopyMarker);
}

void DataDirectory::mark_unconfirmed_copy() const {
  file_system_.open_file(get_state_path() / kUnconfirmedCopyMarker, Caching::kBuffered);
  file_system_.flush_directory(get_state_path());
}

void DataDirectory::mark_incoming_snapshot_unconfirmed() const {
  file_system_.open_file(get_incoming_path() / kUnconfirmedCopyMarker, Caching::kBuffered);
  file_system_.flush_directory(get_incoming_path());
}

void DataDirectory::clear_unconfirmed_copy() const {
  file_system_.remove_file(get_state_path() / kUnconfirmedCopyMarker);
  file_system_.flush_directory(get_state_path());
}

void DataDirectory::clear_unchecked_copy() const {
  remove_marker(kUncheckedCopyMarker);
  is_unchecked_copy_ = false;
}

Index DataDirectory::read_wrong_data_index() const {
  try {
    const auto stored = read_checked_file(file_system_, path_ / kWrongDataFileName, kWrongDataVersion);
    return stored ? decode<Index>(*stored) : Index();
  } catch (const CorruptionError& error) {
    spdlog::error("{}; take a full backup, and delete that file", error.what());
    return Index{std::numeric_limits<uint64_t>::max()};
  }
}

void DataDirectory::record_wrong_data(Index index) const {
  const std::lock_guard lock(wrong_data_mutex_);
  write_checked_file(file_system_, path_ / kWrongDataFileName, kWrongDataVersion, encode(index));
}

// Returns false if it has discarded the snapshot.
bool DataDirectory::install_complete_snapshot() const {
  try {
    if (is_state_delta(path_ / "complete")) {
      const TimePoint started_at = Clock::now();
      complete_state_delta(file_system_, path_ / "complete", get_state_path(),
                           get_max_journaled_bytes(path_));
      spdlog::info("installed the received changes in {:.1f} s",
                   std::chrono::duration<double>(Clock::now() - started_at).count());
    }
  } catch (const CorruptionError& error) {
    spdlog::error("discarding the received changes: {}", error.what());
    // A part of it could pass for a whole state, so it must go in one step.
    file_system_.rename_file(path_ / "complete", get_outgoing_path());
    file_system_.flush_directory(path_);
    fs::remove_all(get_outgoing_path());
    return false;
  }
  if (file_system_.has_file(path_ / "complete" / kPartialSnapshotMarker)) {
    quarantine_.move_files(std::array{get_state_path()}, std::nullopt);
  }
  fs::remove_all(get_state_path());
  file_system_.rename_file(path_ / "complete", get_state_path());
  return true;
}

void DataDirectory::create_marker(const fs::path& name) const {
  file_system_.open_file(path_ / name, Caching::kBuffered);
  file_system_.flush_directory(path_);
}

void DataDirectory::remove_marker(const fs::path& name) const {
  file_system_.remove_file(path_ / name);
  file_system_.flush_directory(path_);
}

}  // namespace quorate::node
