#pragma once

#include <filesystem>

namespace quorate {

// Whether the process's control group, or one above it, limits its CPU time. `root_directory` has proc and
// sys.
bool has_cpu_quota(const std::filesystem::path& root_directory = "/");

}  // namespace quorate
