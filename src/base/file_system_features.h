// Optional features of the kernel and the file system. Files work without them, but more slowly.
#pragma once

#include <filesystem>
#include <system_error>

namespace quorate {

// Returns the error of io_setup, if it fails.
std::error_code probe_asynchronous_io();

// False only if the file system of `directory` refuses O_DIRECT. Creates a file there for a moment.
bool supports_direct_io(const std::filesystem::path& directory);

}  // namespace quorate
