#include "node/upgrade/state_upgrade.h"

#include <spdlog/spdlog.h>

#include "execution/replica.h"
#include "node/format_versions.h"
#include "node/upgrade/offline_page_store.h"
#include "node/upgrade/upgrade_program.h"
#include "sql/schema/index_rebuild.h"
#include "storage/damage_state.h"

namespace quorate::node {
namespace {

constexpr const char* kLibraryChangeFileName = "library_change";
constexpr uint32_t kLibraryChangeVersion = 1;

}  // namespace

storage::CheckpointMetadata read_checkpoint_metadata(const std::filesystem::path& state_directory) {
  return storage::read_manifest(get_posix_file_system(), state_directory / execution::kPagesDirectoryName)
      .value_or(storage::CheckpointManifest{})
      .metadata;
}

bool is_from_earlier_release(const storage::CheckpointMetadata& checkpoint) {
  return checkpoint.semantics.version < get_current_semantics().version;
}

bool needs_upgrade_program(const storage::CheckpointMetadata& checkpoint) {
  return checkpoint.semantics.version < upgrade_protocol::kSemanticsVersion &&
         checkpoint.position.index != Index();
}

void upgrade_state(const std::filesystem::path& state_directory, bool tolerates_damage) {
  if (needs_upgrade_program(read_checkpoint_metadata(state_directory)))
    UpgradeProgram(state_directory).execute_request(upgrade_protocol::Migrate{tolerates_damage});
  storage::CheckpointMetadata checkpoint = read_checkpoint_metadata(state_directory);
  const Semantics& semantics = get_current_semantics();
  if (checkpoint.semantics == semantics) return;
  const std::string differences = describe_differences(checkpoint.semantics, semantics);
  if (checkpoint.semantics.version > semantics.version) {
    throw ConfigError(
        fmt::format("{} is from a later release: it has {}", state_directory.string(), differences));
  }

  OfflinePageStore pages(state_directory);
  std::vector<std::string> warnings;
  if (checkpoint.position.index != Index()) {
    spdlog::warn("rebuilding expression and partial indexes, because the checkpoint has {}", differences);
    warnings = sql::rebuild_computed_indexes([&](OfflinePageStore::Transaction execute) {
      if (pages.is_checkpoint_due()) pages.write_checkpoint(checkpoint);
      pages.run_transaction([&](storage::PageTransaction& transaction) {
        storage::PageChanges changes = execute(transaction);
        if (!changes.written.empty() && checkpoint.layout_id != storage::kUnknownLayoutId)
          checkpoint.layout_id = storage::generate_layout_id();
        return changes;
      });
    });
  }
  if (!tolerates_damage && storage::has_damage())
    throw CorruptionError("a damaged page prevents the upgrade of its table");
  for (const std::string& warning : warnings) spdlog::warn("{}", warning);
  checkpoint.semantics = semantics;
  if (checkpoint.position.index == Index()) checkpoint.layout_id = storage::kInitialLayoutId;
  if (checkpoint.layout_id == storage::kUnknownLayoutId) checkpoint.layout_id = storage::generate_layout_id();
  pages.write_checkpoint(std::move(checkpoint));
}

void record_library_change(const std::filesystem::path& state_directory) {
  if (is_from_earlier_release(read_checkpoint_metadata(state_directory))) return;
  if (const std::string change = describe_library_change(state_directory); !change.empty()) {
    write_checked_file(get_posix_file_system(), state_directory / kLibraryChangeFileName,
                       kLibraryChangeVersion, change);
  }
}

std::string describe_library_change(const std::filesystem::path& state_directory) {
  const storage::CheckpointMetadata checkpoint = read_checkpoint_metadata(state_directory);
  return read_checked_file(get_posix_file_system(), state_directory / kLibraryChangeFileName,
                           kLibraryChangeVersion)
      .value_or(describe_differences(checkpoint.semantics, get_current_semantics()));
}

void clear_library_change(const std::filesystem::path& state_directory) {
  get_posix_file_system().remove_file(state_directory / kLibraryChangeFileName);
}

}  // namespace quorate::node
