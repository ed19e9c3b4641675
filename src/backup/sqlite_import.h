#pragma once

#include "backup/manifest.h"

namespace quorate::backup {

// Writes a backup that holds the schema and rows of the SQLite file `input_file`, whatever its page size,
// encoding and journal mode. Definitions and values are checked as a client's would be, and the first that
// fails is named in a ConfigError. `output_directory` is as for write_backup.
Manifest import_sqlite_file(const std::filesystem::path& input_file,
                            const std::filesystem::path& output_directory);

}  // namespace quorate::backup
