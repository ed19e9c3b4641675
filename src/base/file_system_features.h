// Optional features of the kernel and the file system. Files work without them, but more slowly.
#pragma once

#include <array>
#include <cerrno>
#include <filesystem>
#include <system_error>

namespace quorate {

// Returns the error of io_setup, if it fails.
std::error_code probe_asynchronous_io();

// The errors with which Linux reports an unreadable sector. A direct read gets ENODATA for a medium error and
// EILSEQ for a protection error, and ext4 and XFS give EBADMSG or EUCLEAN for damaged metadata.
inline constexpr std::array kBadSectorErrors = {EIO, ENODATA, EILSEQ, EBADMSG, EUCLEAN};

// False only if the file system of `directory` refuses O_DIRECT. Creates a file there for a moment.
bool supports_direct_io(const std::filesystem::path& directory);

// Whether `directory` is on tmpfs or ramfs, whose flushes do nothing.
bool is_in_memory(const std::filesystem::path& directory);
// The environment variable with which a test or a benchmark lets a node keep its data there.
inline constexpr const char* kAllowMemoryDataVariable = "QUORATE_ALLOW_DATA_IN_MEMORY";

// Gives the blocks of a range of the file back to the file system, after which they read as zeros. Does
// nothing where that is not possible.
void deallocate_range(const std::filesystem::path& file_path, uint64_t offset, uint64_t byte_count);

}  // namespace quorate
