#include "node/upgrade/state_upgrade.h"

#include <spdlog/spdlog.h>
#include <xxhash.h>

#include "base/codec.h"
#include "execution/replica.h"
#include "node/format_versions.h"
#include "node/upgrade/offline_page_store.h"
#include "node/upgrade/upgrade_program.h"
#include "sql/schema/constraint_audit.h"
#include "sql/schema/index_rebuild.h"
#include "sql/schema/state_migration.h"
#include "storage/damage_state.h"
#include "storage/pages/page_format.h"

namespace quorate::node {
namespace {

constexpr const char* kLibraryChangeFileName = "library_change";
constexpr uint32_t kLibraryChangeVersion = 1;
constexpr std::string_view kUnfinishedSuffix = " and an unfinished rebuild";
// That of release 0.4.0, whose defects could store rows against their constraints.
constexpr uint32_t kAuditedVersion = 5;

// Nodes with identical pages make the same changes at a release's upgrade. They then keep equal layout IDs,
// and none has to copy the master's pages.
storage::LayoutId derive_layout_id(storage::LayoutId earlier_id, const storage::PageChanges& changes) {
  const std::string description = encode(earlier_id) + encode(storage::hash_page_changes(changes));
  return {std::max<uint64_t>(XXH3_64bits(description.data(), description.size()),
                             storage::kInitialLayoutId.value + 1)};
}

// The result has the semantics of no program, so each rebuilds the indexes.
storage::CheckpointMetadata mark_unfinished_rebuild(storage::CheckpointMetadata checkpoint) {
  std::vector<LibraryVersion>& libraries = checkpoint.semantics.libraries;
  if (!libraries.empty() && !libraries.front().version.ends_with(kUnfinishedSuffix))
    libraries.front().version += kUnfinishedSuffix;
  return checkpoint;
}

// Updates the layout ID of `checkpoint`, and returns warnings. The caller writes the last checkpoint.
std::vector<std::string> upgrade_pages(OfflinePageStore& pages, storage::CheckpointMetadata& checkpoint) {
  const bool has_earlier_release = is_from_earlier_release(checkpoint);
  const auto run_transaction = [&](OfflinePageStore::Transaction execute) {
    pages.run_transaction([&](storage::PageTransaction& transaction) {
      storage::PageChanges changes = execute(transaction);
      if (!changes.written.empty() && checkpoint.layout_id != storage::kUnknownLayoutId) {
        checkpoint.layout_id = has_earlier_release ? derive_layout_id(checkpoint.layout_id, changes)
                                                   : storage::generate_layout_id();
      }
      return changes;
    });
  };
  const auto run_repeatable_transaction = [&](OfflinePageStore::Transaction execute) {
    // Some of its indexes are rebuilt, so the earlier release or libraries must not trust them either.
    if (pages.is_checkpoint_due()) pages.write_checkpoint(mark_unfinished_rebuild(checkpoint));
    run_transaction(execute);
  };
  const sql::AuditedTables audited_tables = checkpoint.semantics.version == kAuditedVersion
                                                ? sql::select_audited_tables(run_transaction)
                                                : sql::AuditedTables();
  std::vector<std::string> warnings = sql::rebuild_indexes(run_repeatable_transaction, audited_tables.names);
  if (has_earlier_release)
    std::ranges::move(sql::migrate_stored_data(run_transaction), std::back_inserter(warnings));
  std::ranges::move(sql::audit_constraints(run_transaction, audited_tables), std::back_inserter(warnings));
  return warnings;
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

bool needs_upgrade_program(const storage::CheckpointMetadata& checkpoint) {
  return checkpoint.semantics.version < kFirstProgramVersion && checkpoint.position.index != Index();
}

void migrate_first_releases(const std::filesystem::path& state_directory, bool tolerates_damage) {
  if (!needs_upgrade_program(read_checkpoint_metadata(state_directory))) return;
  UpgradeProgram(kFirstProgramVersion, state_directory)
      .execute_request(upgrade_protocol::Migrate{tolerates_damage});
}

void upgrade_state(const std::filesystem::path& state_directory, bool tolerates_damage) {
  migrate_first_releases(state_directory, tolerates_damage);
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
    warnings = upgrade_pages(pages, checkpoint);
  }
  if (!tolerates_damage && storage::has_damage())
    throw CorruptionError("a damaged page prevents the upgrade of its table");
  for (const std::string& warning : warnings) spdlog::warn("{}", warning);
  checkpoint.semantics = semantics;
  if (checkpoint.position.index == Index()) checkpoint.layout_id = storage::kInitialLayoutId;
  if (checkpoint.layout_id == storage::kUnknownLayoutId) checkpoint.layout_id = storage::generate_layout_id();
  pages.write_checkpoint(std::move(checkpoint));
}

void rebuild_state_indexes(const std::filesystem::path& state_directory) {
  OfflinePageStore(state_directory)
      .write_checkpoint(mark_unfinished_rebuild(read_checkpoint_metadata(state_directory)));
  upgrade_state(state_directory);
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
