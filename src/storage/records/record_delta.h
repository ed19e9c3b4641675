// An export of a record store without the request records that its receiver already has. Those are nearly all
// of a large store. Their files differ between nodes, so the receiver adds the newer records to its own.
// Functions throw StorageError.
#pragma once

#include <filesystem>

#include "base/types.h"

namespace quorate::storage {

// Turns the export in `directory` into a delta: removes the request records that a store at `base_index` or
// later does not need. Does nothing while the export has request records of format version 1.
void trim_record_export(const std::filesystem::path& directory, Index base_index);

// Whether `directory` is a delta, instead of a whole store.
bool is_record_delta(const std::filesystem::path& directory);

// Writes the store that the delta stands for to the new `output_directory`, from the delta and the closed
// store in `base_directory`. All three are on one file system, and the two inputs stay as they are. Throws
// CorruptionError if they are damaged or do not fit together.
void merge_record_delta(const std::filesystem::path& delta_directory,
                        const std::filesystem::path& base_directory,
                        const std::filesystem::path& output_directory);

}  // namespace quorate::storage
