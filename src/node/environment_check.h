#pragma once

#include <filesystem>

namespace quorate::node {

// Throws ConfigError, naming the cause, if the process lacks something that a node needs and that no restart
// would bring. `data_directory` must exist.
void check_environment(const std::filesystem::path& data_directory);

// Throws ConfigError unless this process may read and write `data_directory` and its direct entries.
void check_directory_access(const std::filesystem::path& data_directory);

}  // namespace quorate::node
