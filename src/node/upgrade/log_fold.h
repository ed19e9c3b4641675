// Executes a stopped node's log on a copy of its state.
#pragma once

#include "node/data_directory.h"
#include "node/upgrade/offline_replica.h"

namespace quorate::node {

// Returns the directory of the records that belong to the checkpoint of `state_directory`.
std::filesystem::path find_records(const std::filesystem::path& state_directory);

// Copies the files of `input_directory` to `output_directory`, durably.
void copy_files(const std::filesystem::path& input_directory, const std::filesystem::path& output_directory);
// Copies the pages and records of `state_directory` to `output_directory`, durably.
void copy_state(const std::filesystem::path& state_directory, const std::filesystem::path& output_directory);

// Returns some batches of a log, from the one that starts at the index, or none if the log lacks it.
using BatchReader = std::function<std::vector<Batch>(Index)>;
BatchReader make_batch_reader(const storage::Log& log);

// Visits the batches that start from `first_index` to `last_index`. Throws CorruptionError if one is missing.
void visit_batches(const BatchReader& read_batches, Index first_index, Index last_index,
                   absl::FunctionRef<void(Batch)> visitor);

// Executes a log from the position of `replica` through `last_index`, which ends a batch. Throws ReplayError.
void replay_log(const BatchReader& read_batches, Index last_index, OfflineReplica& replica);

// Writes the upgraded state of `last_index` to the incoming path of `directory`. Throws ReplayError or
// StorageError, and then leaves no file. See OfflineReplica for `accepts_new_translations`.
// With `starts_empty`, it reads none of the node's state, and executes the log from its first index.
void fold_log(const DataDirectory& directory, const BatchReader& read_batches, Index last_index,
              bool accepts_new_translations, bool starts_empty = false);

}  // namespace quorate::node
