// Brings a state directory's checkpoint to this process's semantics. See journal/upgrades.md.
#pragma once

#include "storage/checkpoint/checkpoint_manifest.h"

namespace quorate::node {

// Returns empty metadata if `state_directory` has no checkpoint. Writes nothing.
storage::CheckpointMetadata read_checkpoint_metadata(const std::filesystem::path& state_directory);

bool is_from_earlier_release(const storage::CheckpointMetadata& checkpoint);
// Whether only the first upgrade program can migrate the checkpoint.
bool needs_upgrade_program(const storage::CheckpointMetadata& checkpoint);

// Runs the first upgrade program on the state, if needs_upgrade_program.
void migrate_first_releases(const std::filesystem::path& state_directory, bool tolerates_damage);

// Migrates an earlier release's state, and rebuilds the indexes that other semantics computed. Then
// records the current semantics in a checkpoint at the same log position, so a call after a crash repeats the
// work. Does nothing if they are recorded already. Throws ConfigError for a later release's state, for
// definitions that cannot be translated, and if the program is missing. A damaged page leaves its table with
// the earlier values, or without `tolerates_damage` throws CorruptionError.
void upgrade_state(const std::filesystem::path& state_directory, bool tolerates_damage = true);

// Like upgrade_state, for a state of the current semantics whose indexes have entries of other libraries.
void rebuild_state_indexes(const std::filesystem::path& state_directory);

// upgrade_state replaces the record of the libraries under which the log after the checkpoint was written.
// Called before it, this keeps their differences in a file, until that log has been reproduced.
void record_library_change(const std::filesystem::path& state_directory);
// Describes the other release or libraries under which the log may have been written. Empty if there are
// none.
std::string describe_library_change(const std::filesystem::path& state_directory);
void clear_library_change(const std::filesystem::path& state_directory);

}  // namespace quorate::node
