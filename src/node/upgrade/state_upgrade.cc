#include "node/upgrade/state_upgrade.h"

#include <spdlog/spdlog.h>

#include "execution/replica.h"
#include "node/format_versions.h"
#include "node/upgrade/earlier_payload.h"
#include "node/upgrade/offline_page_store.h"
#include "sql/schema/schema_migration.h"
#include "storage/damage_state.h"

namespace quorate::node {
namespace {

constexpr const char* kLibraryChangeFileName = "library_change";
constexpr uint32_t kLibraryChangeVersion = 1;

// A definition must not be migrated twice, so all changes are left to one checkpoint.
std::vector<std::string> migrate_definitions(std::optional<OfflinePageStore>& pages,
                                             const std::filesystem::path& state_directory,
                                             sql::MigrationOptions options) {
  const auto run_transaction = [&](OfflinePageStore::Transaction execute) {
    pages->run_transaction(execute);
  };
  for (;; pages.emplace(state_directory)) {  // Discards the changes.
    try {
      return sql::migrate_schema(run_transaction, options);
    } catch (const CorruptionError&) {
      if (std::exchange(options.has_damage, true)) throw;
    } catch (const sql::MigrationError& error) {
      if (std::exchange(options.keeps_columns, true)) throw;
      spdlog::warn("repeating the upgrade without converting NUMERIC columns, because of {}", error.what());
    }
  }
}

void migrate_state(const std::filesystem::path& state_directory, const Semantics& semantics,
                   bool tolerates_damage) {
  storage::CheckpointMetadata checkpoint = read_checkpoint_metadata(state_directory);
  if (checkpoint.semantics == semantics) return;
  const std::string differences = describe_differences(checkpoint.semantics, semantics);
  if (checkpoint.semantics.version > semantics.version) {
    throw ConfigError(
        fmt::format("{} is from a later release: it has {}", state_directory.string(), differences));
  }

  std::optional<OfflinePageStore> pages(state_directory);
  std::vector<std::string> warnings;
  if (checkpoint.semantics.version >= kFirstTypedPayloadVersion) {
    spdlog::warn("rebuilding expression and partial indexes, because the checkpoint has {}", differences);
    const auto run_transaction = [&](OfflinePageStore::Transaction execute) {
      if (pages->is_checkpoint_due()) pages->write_checkpoint(checkpoint);
      pages->run_transaction(execute);
    };
    // Only a change of release happens at the same log position on all nodes.
    warnings = is_from_earlier_release(checkpoint) ? sql::refresh_stored_values(run_transaction)
                                                   : sql::rebuild_computed_indexes(run_transaction);
  } else if (checkpoint.position.index != Index()) {
    spdlog::warn("upgrading an earlier release's definitions and indexes, at index {}",
                 checkpoint.position.index);
    try {
      warnings = migrate_definitions(
          pages, state_directory, {.precedes_earlier_log = semantics.version == kFirstTypedPayloadVersion});
    } catch (const sql::MigrationError& error) {
      throw ConfigError(fmt::format(
          "this release cannot keep the meaning of {}. The data is unchanged: correct or drop them with the "
          "earlier release, and upgrade again",
          error.what()));
    }
  }
  if (!tolerates_damage && storage::has_damage())
    throw CorruptionError("a damaged page prevents the upgrade of its table");
  for (const std::string& warning : warnings) spdlog::warn("{}", warning);
  checkpoint.semantics = semantics;
  pages->write_checkpoint(std::move(checkpoint));
}

}  // namespace

storage::CheckpointMetadata read_checkpoint_metadata(const std::filesystem::path& state_directory) {
  return storage::read_manifest(get_posix_file_system(), state_directory / execution::kPagesDirectoryName)
      .value_or(storage::CheckpointManifest{})
      .metadata;
}

bool is_from_earlier_release(const storage::CheckpointMetadata& checkpoint) {
  return checkpoint.semantics.version < get_current_semantics().version;
}

void upgrade_state(const std::filesystem::path& state_directory, bool tolerates_damage) {
  migrate_state(state_directory, get_current_semantics(), tolerates_damage);
}

void upgrade_to_typed_state(const std::filesystem::path& state_directory) {
  migrate_state(state_directory, {.version = kFirstTypedPayloadVersion}, /*tolerates_damage=*/true);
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
