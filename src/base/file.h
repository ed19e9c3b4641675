// All file I/O of the log and the page store goes through these interfaces, so that tests can drop
// unflushed data. Every method is thread-safe and throws StorageError, naming the path, on failure.
#pragma once

#include <cstdint>
#include <filesystem>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

namespace quorate {

// Offsets, sizes and buffer addresses of a file opened with Caching::kDirect are multiples of this.
constexpr size_t kDirectIoAlignment = 4096;

enum class Caching { kBuffered, kDirect };

struct FileWrite {
  uint64_t offset = 0;
  std::span<const char> data;
};

class ReadQueue;

class File {
 public:
  static constexpr size_t kMaxBatchWriteCount = 32;

  virtual ~File() = default;

  // Returns the byte count read, which is short only at the end of the file.
  virtual size_t read_at(uint64_t offset, std::span<char> buffer) = 0;
  // Returns a queue for up to `depth` reads at once, which must not outlive the file. By default, each read
  // blocks.
  virtual std::unique_ptr<ReadQueue> open_read_queue(size_t depth);
  virtual void write_at(uint64_t offset, std::span<const char> data) = 0;
  // Performs up to kMaxBatchWriteCount disjoint writes in any order, and waits for all of them.
  virtual void write_batch(std::span<const FileWrite> writes) = 0;
  // Makes earlier writes and the size durable. After one failure, every later flush fails.
  virtual void flush() = 0;
  virtual void resize(uint64_t size) = 0;
  virtual uint64_t get_size() = 0;
};

class FileSystem {
 public:
  virtual ~FileSystem() = default;

  // Opens for reading and writing, and creates the file if it is missing.
  virtual std::unique_ptr<File> open_file(const std::filesystem::path& path, Caching caching) = 0;
  virtual bool has_file(const std::filesystem::path& path) = 0;
  virtual void rename_file(const std::filesystem::path& from, const std::filesystem::path& to) = 0;
  // Does nothing if the file is missing.
  virtual void remove_file(const std::filesystem::path& path) = 0;
  // Durably creates the directory and its missing ancestors.
  virtual void create_directory(const std::filesystem::path& path) = 0;
  // Returns the file names in `directory`, sorted.
  virtual std::vector<std::string> list_directory(const std::filesystem::path& directory) = 0;
  // Makes earlier creations, renames and removals in `directory` durable.
  virtual void flush_directory(const std::filesystem::path& directory) = 0;
};

FileSystem& get_posix_file_system();

// Atomically and durably replaces a small file with `contents`, a format version and a checksum.
void write_checked_file(FileSystem& file_system, const std::filesystem::path& path, uint32_t version,
                        std::string_view contents);

// Returns nullopt if the file is missing. Throws CorruptionError on a checksum mismatch, and
// StorageError on another version.
std::optional<std::string> read_checked_file(FileSystem& file_system, const std::filesystem::path& path,
                                             uint32_t version);

struct VersionedContents {
  uint32_t version = 0;
  std::string contents;
};

// The same, for a format of which several versions are read.
std::optional<VersionedContents> read_checked_file(FileSystem& file_system, const std::filesystem::path& path,
                                                   uint32_t min_version, uint32_t max_version);
// The same, for the `bytes` of a file that the caller has read from `path`.
VersionedContents decode_checked_file(std::string_view bytes, const std::filesystem::path& path,
                                      uint32_t min_version, uint32_t max_version);

}  // namespace quorate
