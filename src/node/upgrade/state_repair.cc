#include "node/upgrade/state_repair.h"

#include <spdlog/spdlog.h>

#include "node/snapshot/snapshot_receiver.h"
#include "node/upgrade/log_fold.h"
#include "node/upgrade/state_upgrade.h"
#include "node/upgrade/stored_page_reader.h"
#include "node/upgrade/tree_repair.h"
#include "storage/damage_state.h"
#include "storage/records/record_database.h"

namespace quorate::node {
namespace {

namespace fs = std::filesystem;

// Does not call report_damage, which would also fail the migration of an intact copy.
bool is_verification_failing(absl::FunctionRef<void()> verify) {
  try {
    verify();
    return false;
  } catch (const CorruptionError& error) {
    storage::count_damage();
    spdlog::error("this node's data is damaged: {}", error.what());
    return true;
  }
}

void receive_page_store(RpcHost& host, NodeId source_id, const fs::path& output_directory) {
  fs::remove_all(output_directory);
  SnapshotClient client = host.make_snapshot_client(source_id, {.accepts_damaged_pages = true});
  SnapshotReceiver(client, get_posix_file_system(), output_directory, Index()).receive_page_store();
}

// Returns whether no damaged page is left in `state_directory`.
bool repair_from_peer(RpcHost& host, NodeId donor_id, const fs::path& state_directory) {
  const fs::path donor_directory = state_directory / "donor";
  receive_page_store(host, donor_id, donor_directory);
  const fs::path pages_directory = donor_directory / execution::kPagesDirectoryName;
  storage::CheckpointManifest manifest = *storage::read_manifest(get_posix_file_system(), pages_directory);
  if (!is_from_earlier_release(manifest.metadata)) throw TransferError("the donor has upgraded meanwhile");
  // The checkpoints may differ by batches without commands.
  manifest.metadata = read_checkpoint_metadata(state_directory);
  storage::write_manifest(get_posix_file_system(), pages_directory, manifest);
  bool is_intact = false;
  try {
    is_intact = replace_damaged_pages(state_directory, donor_directory);
  } catch (const CorruptionError& error) {
    spdlog::warn("skipping the pages of a peer: {}", error.what());
  }
  fs::remove_all(donor_directory);
  return is_intact;
}

}  // namespace

bool has_damaged_pages(const fs::path& state_directory) {
  return is_verification_failing([&] { StoredPageReader(state_directory).verify_pages(); });
}

bool has_damaged_records(const fs::path& state_directory) {
  return is_verification_failing([&] { storage::verify_record_database(find_records(state_directory)); });
}

void upgrade_repaired_state(const DataDirectory& directory, RpcHost& host,
                            std::span<const NodeId> donor_ids) {
  const fs::path path = directory.get_incoming_path();
  receive_page_store(host, RpcEndpoint::kSelf, path);
  copy_files(find_records(directory.get_state_path()), path / execution::kRecordsDirectoryName);
  for (const NodeId donor_id : donor_ids) {
    if (repair_from_peer(host, donor_id, path)) break;
  }
  upgrade_state(path);
  if (has_damaged_pages(path)) directory.mark_incoming_snapshot_partial();
}

}  // namespace quorate::node
