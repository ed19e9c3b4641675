// Brings a state directory's checkpoint to this process's semantics. See journal/upgrades.md.
#pragma once

#include "storage/checkpoint/checkpoint_manifest.h"

namespace quorate::node {

// Returns empty metadata if `state_directory` has no checkpoint. Writes nothing.
storage::CheckpointMetadata read_checkpoint_metadata(const std::filesystem::path& state_directory);

bool is_from_earlier_release(const storage::CheckpointMetadata& checkpoint);

// Translates the definitions of 279b3df again, and rebuilds the indexes that other semantics computed.
// Then records the current semantics in a checkpoint at the same log position, so a call after a crash
// repeats the work. Does nothing if they are recorded already. Throws ConfigError for a later release's
// state, and for definitions that cannot be translated. A damaged page leaves its table with the earlier
// values, or without `tolerates_damage` throws CorruptionError.
void upgrade_state(const std::filesystem::path& state_directory, bool tolerates_damage = true);
// Brings a state of 279b3df only as far as 2843095 did, so that a log of that release can follow.
void upgrade_to_typed_state(const std::filesystem::path& state_directory);

// upgrade_state replaces the record of the libraries under which the log after the checkpoint was written.
// Called before it, this keeps their differences in a file, until that log has been reproduced.
void record_library_change(const std::filesystem::path& state_directory);
// Describes the other release or libraries under which the log may have been written. Empty if there are
// none.
std::string describe_library_change(const std::filesystem::path& state_directory);
void clear_library_change(const std::filesystem::path& state_directory);

}  // namespace quorate::node
