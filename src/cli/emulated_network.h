#pragma once

#include <filesystem>

namespace quorate::cli {

// If `config_path` is the cluster file of a `quorate dev` that emulates links, moves this process into that
// network, where the file's peer addresses are valid. No thread may have been started. Throws ConfigError if
// that `quorate dev` is not running.
void join_emulated_network(const std::filesystem::path& config_path);

}  // namespace quorate::cli
