#include "node/snapshot/snapshot_merge.h"

#include <absl/cleanup/cleanup.h>
#include <sqlite3.h>

#include <map>

#include "node/snapshot/snapshot_receiver.h"
#include "node/upgrade/offline_replica.h"
#include "node/upgrade/state_upgrade.h"
#include "storage/checkpoint/page_repair.h"

namespace quorate::node {
namespace {

namespace fs = std::filesystem;
namespace protocol = snapshot_protocol;

constexpr Duration kLogPollInterval = std::chrono::milliseconds(100);
constexpr int kMaxEmptyReplyCount = 100;

// Returns the root page of each table and index by name, or nullopt if the schema is damaged.
std::optional<std::map<std::string, storage::PageNumber>> read_roots(const fs::path& pages_directory) {
  std::map<std::string, storage::PageNumber> roots;
  const auto add_row = [](void* context, int /*column_count*/, char** values, char** /*names*/) {
    (*static_cast<decltype(roots)*>(context))[values[0]] = std::stoul(values[1]);
    return 0;
  };
  sqlite3* handle = nullptr;
  int code = sqlite3_open_v2((pages_directory / storage::kDatabaseFileName).c_str(), &handle,
                             SQLITE_OPEN_READONLY, "unix-none");
  if (code == SQLITE_OK) {
    code = sqlite3_exec(handle, "SELECT name, rootpage FROM sqlite_schema WHERE rootpage > 0", add_row,
                        &roots, nullptr);
  }
  sqlite3_close(handle);
  return code == SQLITE_OK ? std::optional(std::move(roots)) : std::nullopt;
}

void roll_forward(const fs::path& directory, SnapshotClient& source, Index index) {
  if (read_checkpoint_metadata(directory).position.index == index) return;
  try {
    OfflineReplica replica(directory, [](Index) {});
    for (int empty_reply_count = 0; replica.get_position().index < index;) {
      const Index first_index = replica.get_position().index + 1;
      std::vector<Batch> batches = source.call_source(protocol::ReadLog{first_index}).batches;
      if (batches.empty() && ++empty_reply_count == kMaxEmptyReplyCount)
        throw TransferError(fmt::format("the source has no committed batch at index {}", first_index));
      if (batches.empty()) std::this_thread::sleep_for(kLogPollInterval);
      for (Batch& batch : batches) {
        if (batch.first_index <= index) replica.replay_batch(std::move(batch));
      }
    }
    replica.write_checkpoint();
  } catch (const ReplayError& error) {
    throw TransferError(error.what());
  }
}

}  // namespace

bool merge_snapshot(const fs::path& directory, SnapshotClient& source, SnapshotClient& donor) {
  FileSystem& file_system = get_posix_file_system();
  const fs::path donor_directory = directory / "donor";
  const absl::Cleanup remove_donor = [&] {
    std::error_code ignored;
    fs::remove_all(donor_directory, ignored);
  };
  // It is not below the index of the snapshot's records.
  const Index min_index = source.call_source(protocol::Describe{}).commit_index;
  SnapshotReceiver(donor, file_system, donor_directory, min_index).receive_page_store();
  donor.close_session();
  roll_forward(directory, source, read_checkpoint_metadata(donor_directory).position.index);
  return replace_damaged_pages(directory, donor_directory);
}

bool replace_damaged_pages(const fs::path& directory, const fs::path& donor_directory) {
  FileSystem& file_system = get_posix_file_system();
  const fs::path target_path = directory / execution::kPagesDirectoryName;
  const fs::path donor_path = donor_directory / execution::kPagesDirectoryName;
  storage::DatabaseFile target_file(file_system, target_path);
  if (const storage::LayoutId layout_id = target_file.get_checkpoint()->metadata.layout_id;
      layout_id != storage::kUnknownLayoutId &&
      layout_id == read_checkpoint_metadata(donor_directory).layout_id) {
    storage::DatabaseFile donor_file(file_system, donor_path);
    return storage::copy_damaged_pages(target_file, donor_file) == 0;
  }
  const auto target_roots = read_roots(target_path);
  auto donor_roots = read_roots(donor_path);
  if (!target_roots || !donor_roots) return false;
  storage::DatabaseFile donor_file(file_system, donor_path);
  std::vector<storage::RootPair> roots;
  for (const auto& [name, root] : *target_roots) roots.push_back({root, (*donor_roots)[name]});
  return storage::repair_pages(target_file, donor_file, roots) == 0;
}

}  // namespace quorate::node
