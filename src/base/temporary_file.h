// Unnamed files for data that does not fit in memory, and the disk quota that they share.
#pragma once

#include <filesystem>
#include <optional>
#include <span>

#include "base/descriptor.h"
#include "base/error.h"

namespace quorate {

// Call before any other thread uses a temporary file. Without `limit_bytes`, the files may fill half of the
// space that their disk would have free without them. The default directory is the system's.
void configure_temporary_files(std::filesystem::path directory, std::optional<uint64_t> limit_bytes);

// One owner's part of the quota. Not thread-safe.
class DiskLease {
 public:
  DiskLease() = default;
  DiskLease(const DiskLease&) = delete;
  ~DiskLease() { shrink(0); }

  // Returns whether the owner may hold `total_bytes`.
  bool try_grow(uint64_t total_bytes);
  void shrink(uint64_t total_bytes);

 private:
  uint64_t leased_bytes_ = 0;
};

// 54000, which names the quota and its setting.
Error make_disk_quota_error();

// It vanishes with the object or the process. Reads may overlap each other and one write. Methods throw
// SqlException: 54000 past the quota, 53100 on a full disk, and otherwise 58030.
class TemporaryFile {
 public:
  TemporaryFile();
  TemporaryFile(const TemporaryFile&) = delete;
  ~TemporaryFile();

  void write_at(uint64_t offset, std::span<const char> data);
  // The range must have been written.
  void read_at(uint64_t offset, std::span<char> output) const;
  uint64_t get_size() const { return size_; }

 private:
  friend class FileMapping;

  DiskLease lease_;
  Descriptor descriptor_;
  uint64_t size_ = 0;
};

// The contents of a file that is not empty, for one pass from start to end. Not thread-safe.
class FileMapping {
 public:
  // Throws as TemporaryFile does.
  explicit FileMapping(const TemporaryFile& file);
  FileMapping(const FileMapping&) = delete;
  ~FileMapping();

  std::string_view get_bytes() const { return {bytes_.data(), bytes_.size()}; }
  // Removes most of the bytes before `offset` from the resident size. They stay readable.
  void release_before(size_t offset);

 private:
  std::span<char> bytes_;
  size_t released_bytes_ = 0;
};

}  // namespace quorate
