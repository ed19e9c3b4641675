#pragma once

#include <filesystem>
#include <string>
#include <vector>

namespace quorate::backup {

// PRAGMA application_id of an export: "QRAT".
constexpr int64_t kExportApplicationId = 0x51524154;

// Writes the checkpoint of `state_directory` to the new SQLite file `path`, without a flush. Reports each
// definition that it changes or leaves out. Returns the tables that lack the rows of damaged pages.
std::vector<std::string> export_checkpoint(const std::filesystem::path& state_directory,
                                           const std::filesystem::path& path);

}  // namespace quorate::backup
