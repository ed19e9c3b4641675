#include "node/member_marker.h"

#include <absl/strings/str_split.h>
#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <sys/stat.h>
#include <sys/statvfs.h>
#include <xxhash.h>

#include <algorithm>
#include <fstream>
#include <map>

#include "base/codec.h"
#include "base/error.h"
#include "base/file.h"

namespace quorate::node {

namespace fs = std::filesystem;

namespace {

constexpr uint32_t kMarkerVersion = 1;
// In the data directory. It shows that the directory has had a marker.
constexpr const char* kInnerLinkName = "member";

struct MarkerRecord {
  std::string mount;  // See describe_mount.
  consensus::ClusterId cluster_id;
  std::vector<NodeId> peer_voter_ids;  // Sorted.
  bool spans_two_sites = false;
  // A log that ends before it may lack the addition of a voter to a single site. See
  // may_have_grown in recovery_decision.cc.
  Index growth_index;
  // The sorted IDs of each cluster file that the node has served with, and of each membership.
  std::vector<std::vector<NodeId>> cluster_files;

  bool has_cluster_file(const std::vector<NodeId>& ids) const {
    return std::ranges::count(cluster_files, ids) > 0;
  }
  bool operator==(const MarkerRecord&) const = default;
};

// Returns the f_fsid, the source directory and the mount point of the mount that holds `path`, or that would
// hold it once it is created.
std::string describe_mount(fs::path path) {
  while (!fs::exists(path)) path = path.parent_path();
  struct statvfs file_system{};
  struct statx status{};
  if (statvfs(path.c_str(), &file_system) != 0 ||
      statx(AT_FDCWD, path.c_str(), 0, STATX_MNT_ID, &status) != 0)
    throw StorageError(fmt::format("cannot stat {}", path.string()));
  std::ifstream mounts("/proc/self/mountinfo");
  for (std::string line; std::getline(mounts, line);) {
    const std::vector<std::string> fields = absl::StrSplit(line, ' ');
    if (fields.at(0) == std::to_string(status.stx_mnt_id))
      return fmt::format("{} {} {}", file_system.f_fsid, fields.at(3), fields.at(4));
  }
  throw StorageError(fmt::format("/proc/self/mountinfo lacks the mount of {}", path.string()));
}

// Returns nullopt if the marker is missing or unreadable.
std::optional<MarkerRecord> read_record(const fs::path& path) {
  try {
    const auto bytes = read_checked_file(get_posix_file_system(), path, kMarkerVersion);
    return bytes ? std::optional(decode<MarkerRecord>(*bytes)) : std::nullopt;
  } catch (const std::runtime_error&) {  // StorageError or DecodeError.
    return std::nullopt;
  }
}

// Returns each marker of `node_name` in `cluster_id`, whatever its data directory's path.
std::map<fs::path, MarkerRecord> read_records(const fs::path& marker_directory, const std::string& node_name,
                                              consensus::ClusterId cluster_id) {
  std::map<fs::path, MarkerRecord> records;
  std::error_code ignored;  // A missing or unreadable directory has no markers.
  for (const fs::path& path : fs::directory_iterator(marker_directory, ignored)) {
    if (path.extension() != ".member" || !path.filename().string().starts_with(node_name + "-")) continue;
    if (const auto record = read_record(path); record && record->cluster_id == cluster_id)
      records[path] = *record;
  }
  return records;
}

// Returns the sorted IDs of the voters other than `node_name`.
std::vector<NodeId> list_peer_voter_ids(const consensus::Membership& membership,
                                        const std::string& node_name) {
  std::vector<NodeId> voter_ids;
  for (const consensus::Member& member : membership.members) {
    if (member.is_voter() && member.config.name != node_name) voter_ids.push_back(member.id);
  }
  std::ranges::sort(voter_ids);
  return voter_ids;
}

// An empty file with a hard link in the data directory, whose link count tells a move from a deletion. The
// marker itself has none, since a copy over the directory would write through it.
fs::path get_link_path(const fs::path& marker_path) {
  return marker_path.string() + ".link";
}

// Creates a separate file instead if `data_directory` is on another mount than `link_path`.
void link_into_directory(const fs::path& link_path, const fs::path& data_directory) {
  const fs::path inner_path = data_directory / kInnerLinkName;
  std::error_code ignored;
  if (fs::equivalent(link_path, inner_path, ignored)) return;
  FileSystem& file_system = get_posix_file_system();
  file_system.remove_file(inner_path);
  file_system.remove_file(link_path);
  file_system.open_file(link_path, Caching::kBuffered);
  fs::create_hard_link(link_path, inner_path, ignored);
  file_system.open_file(inner_path, Caching::kBuffered);
  file_system.flush_directory(data_directory);
  file_system.flush_directory(link_path.parent_path());
}

bool has_other_link(const fs::path& path) {
  return fs::exists(path) && fs::hard_link_count(path) > 1;
}

bool is_missing_or_empty(const fs::path& path) {
  const auto is_lost_and_found = [](const fs::path& entry) { return entry.filename() == "lost+found"; };
  return !fs::exists(path) ||
         (fs::is_directory(path) && std::ranges::all_of(fs::directory_iterator(path), is_lost_and_found));
}

}  // namespace

MemberMarker::MemberMarker(const ClusterConfig& config, const std::string& node_name,
                           const fs::path& data_directory)
    : node_name_(node_name), data_directory_(fs::absolute(data_directory)) {
  for (const NodeConfig& node : config.nodes) listed_ids_.push_back(make_node_id(node));
  std::ranges::sort(listed_ids_);
  // Symbolic links stay unresolved, since their targets may be on the missing disk.
  const std::string directory = (data_directory_ / "").lexically_normal().string();
  const auto add_path = [&](const std::string& secret) {
    const std::string key = directory + secret;
    paths_.push_back(config.marker_directory /
                     fmt::format("{}-{:08x}.member", node_name, XXH32(key.data(), key.size(), 0)));
  };
  add_path(config.secret);
  if (config.accepted_secret) add_path(*config.accepted_secret);
}

void MemberMarker::amend_initial_state(consensus::InitialState& state) const {
  const auto path = std::ranges::find_if(paths_, [](const fs::path& entry) { return fs::exists(entry); });
  state.has_member_marker = path != paths_.end();
  if (state.log.end != LogPosition()) {
    state.may_predate_growth = may_predate_growth(state);
  } else if (state.has_member_marker) {
    spdlog::info("the data directory is empty, but {} exists, so this node forms no new cluster",
                 path->string());
    const MarkerRecord record = read_record(*path).value_or(MarkerRecord());
    // Another cluster file may be meant for another cluster.
    if (record.has_cluster_file(listed_ids_)) state.marker_cluster_id = record.cluster_id;
  }
}

bool MemberMarker::may_predate_growth(const consensus::InitialState& state) const {
  if (state.membership_batches.empty()) return false;
  const auto latest = consensus::decode_membership_record(*state.membership_batches.back().payload);
  if (latest.membership.spans_two_sites()) return false;
  const fs::path marker_directory = paths_.front().parent_path();
  const auto records = read_records(marker_directory, node_name_, latest.cluster_id);
  const std::vector<NodeId> voter_ids = list_peer_voter_ids(latest.membership, node_name_);
  for (const auto& [path, record] : records) {
    // growth_index is only an upper bound. If the log names the recorded peers, recovery asks them anyway.
    if (state.log.end.index >= record.growth_index ||
        (!voter_ids.empty() && voter_ids == record.peer_voter_ids))
      continue;
    spdlog::warn(
        "the log ends at index {}, but {} records a new voter at index {}; this node catches up before it "
        "votes. To accept the loss of the later commits instead, delete that file and {}, and restart",
        state.log.end.index, path.string(), record.growth_index, (data_directory_ / kInnerLinkName).string());
    return true;
  }
  const bool is_suspect = state.has_lost_data || !state.durable_state || state.durable_state->is_disk_suspect;
  if (!records.empty() || !is_suspect || !fs::exists(data_directory_ / kInnerLinkName)) return false;
  spdlog::warn(
      "the data directory is a copy, and {} lacks its {}-*.member file, so it may predate the addition of a "
      "voter; this node catches up before it votes. If no other voter has the data, copy that file from the "
      "original machine, or delete {} to accept the loss of any later commits, and restart",
      marker_directory.string(), node_name_, (data_directory_ / kInnerLinkName).string());
  return true;
}

void MemberMarker::record_membership(consensus::ClusterId cluster_id, const consensus::Membership& membership,
                                     Index flushed_index) const {
  std::vector<NodeId> voter_ids = list_peer_voter_ids(membership, node_name_);
  std::vector<NodeId> member_ids;
  member_ids.reserve(membership.members.size());
  for (const consensus::Member& member : membership.members) member_ids.push_back(member.id);
  std::ranges::sort(member_ids);
  const fs::path& path = paths_.front();
  const std::optional<MarkerRecord> stored = read_record(path);
  // During a rotation, the record continues that of the other secret.
  MarkerRecord record = stored ? *stored : read_record(paths_.back()).value_or(MarkerRecord());
  // A new record counts every other voter as added now, since the node's earlier marker may have been lost.
  if (record.cluster_id != cluster_id) record = {.cluster_id = cluster_id};
  if (!record.spans_two_sites && !std::ranges::includes(record.peer_voter_ids, voter_ids))
    record.growth_index = flushed_index;
  record.spans_two_sites = membership.spans_two_sites();
  record.peer_voter_ids = std::move(voter_ids);
  for (const std::vector<NodeId>& ids : {listed_ids_, member_ids}) {
    if (!record.has_cluster_file(ids)) record.cluster_files.push_back(ids);
  }
  try {
    record.mount = describe_mount(data_directory_);
    link_into_directory(get_link_path(path), data_directory_);
    if (record == stored) return;
    write_checked_file(get_posix_file_system(), path, kMarkerVersion, encode(record));
    spdlog::info("{} records {} other voters", path.string(), record.peer_voter_ids.size());
  } catch (const StorageError& error) {
    spdlog::warn(
        "{}; if all nodes start without their data disks, they will form a new cluster. Pass --marker-dir a "
        "writable directory on another disk than --data-dir",
        error.what());
  }
}

void MemberMarker::remove_file_if_wiped() const {
  if (!is_missing_or_empty(data_directory_)) return;
  FileSystem& file_system = get_posix_file_system();
  try {
    for (const fs::path& path : paths_) {
      const std::optional<MarkerRecord> record = read_record(path);
      if (!record || record->mount != describe_mount(data_directory_) || has_other_link(get_link_path(path)))
        continue;
      // No hard link crosses mounts, so the link count cannot show that the data is gone.
      if (record->mount != describe_mount(path)) continue;
      // A formation would not ask the voters that were added since this cluster file.
      if (record->has_cluster_file(listed_ids_) &&
          !std::ranges::includes(listed_ids_, record->peer_voter_ids))
        continue;
      file_system.remove_file(path);
      file_system.remove_file(get_link_path(path));
      file_system.flush_directory(path.parent_path());
      spdlog::info("data directory {} was emptied or deleted; removed {}", data_directory_.string(),
                   path.string());
    }
  } catch (const StorageError& error) {
    spdlog::warn("{}; this node forms no new cluster while its *.member file exists", error.what());
  }
}

}  // namespace quorate::node
