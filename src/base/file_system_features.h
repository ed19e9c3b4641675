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
// EILSEQ for a protection error, and ext4 and XFS give EBADMSG for metadata that fails its checksum.
inline constexpr std::array kBadSectorErrors = {EIO, ENODATA, EILSEQ, EBADMSG};

// False only if the file system of `directory` refuses O_DIRECT. Creates a file there for a moment.
bool supports_direct_io(const std::filesystem::path& directory);

// Gives the blocks of a range of the file back to the file system, after which they read as zeros. Does
// nothing where that is not possible.
void deallocate_range(const std::filesystem::path& file_path, uint64_t offset, uint64_t byte_count);

}  // namespace quorate
