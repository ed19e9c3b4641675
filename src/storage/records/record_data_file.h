// The files that hold a record store's data: RocksDB's tables (*.sst) and blob files (*.blob), and the
// request records (*.ids) with their indexes (*.idx).
#pragma once

#include <filesystem>

namespace quorate::storage {

// Such a file never changes once it is part of an export.
bool is_record_data_file(const std::filesystem::path& path);

// Reads all of a data file of an export. Throws CorruptionError if it is damaged or incomplete.
void verify_record_data_file(const std::filesystem::path& path);

}  // namespace quorate::storage
