// Writes a database as a file that needs nothing but SQLite. It has every table and row, and no users,
// procedures, request IDs or jobs. Definitions that call Quorate's functions are reported: such a view
// becomes a table of its rows, such a generated column an ordinary one, and the others are left out.
//
// `output_file` must not exist. It appears only when it is complete.
#pragma once

#include "backup/backup.h"

namespace quorate::backup {

struct ExportResult {
  Index commit_index;
  std::vector<std::string> damaged_tables;  // These lack the rows of damaged pages.
  std::vector<std::string> losses;          // See CopyResult.
};

ExportResult export_backup(const std::filesystem::path& backup_directory,
                           std::span<const std::filesystem::path> base_directories,
                           const std::filesystem::path& output_file);
// Makes a temporary copy of the node beside `output_file`.
ExportResult export_node(const ClusterConfig& config, CopyOptions options,
                         const std::filesystem::path& output_file);

}  // namespace quorate::backup
