// Writes a database as a file that needs nothing but SQLite. It has every table and row, and no users,
// procedures, request IDs or jobs. Definitions that call Quorate's functions are reported: such a view
// becomes a table of its rows, such a generated column an ordinary one, and the others are left out.
//
// `output_file` must not exist. It appears only when it is complete.
#pragma once

#include "base/cluster_config.h"

namespace quorate::backup {

// Each returns the commit index of the exported state.
Index export_backup(const std::filesystem::path& backup_directory, const std::filesystem::path& output_file);
// Takes a temporary backup beside `output_file`, as back_up_cluster does.
Index export_cluster(const ClusterConfig& config, const std::string& node_name, size_t max_bytes_per_second,
                     const std::filesystem::path& output_file);

}  // namespace quorate::backup
