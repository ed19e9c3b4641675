// Unnamed files for data that does not fit in memory, and the disk quota that they share.
#pragma once

#include <filesystem>
#include <optional>
#include <span>

#include "base/block_checksums.h"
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

// It vanishes with the object or the process. Reads may overlap as in BlockChecksums, and return only what
// was written. Methods throw SqlException: 54000 past the quota, 53100 on a full disk, and otherwise 58030.
class TemporaryFile {
 public:
  // `block_bytes` is the unit of its checksums.
  explicit TemporaryFile(size_t block_bytes);
  TemporaryFile(const TemporaryFile&) = delete;
  ~TemporaryFile();

  void write_at(uint64_t offset, std::span<const char> data);
  // The range must have been written.
  void read_at(uint64_t offset, std::span<char> output) const;
  uint64_t get_size() const { return checksums_.get_size(); }

 private:
  friend class FileMapping;

  int read_unchecked(uint64_t offset, std::span<char> output) const;

  DiskLease lease_;
  Descriptor descriptor_;
  BlockChecksums checksums_;
};

// The contents of a file that is not empty, for one pass from start to end. Not thread-safe.
class FileMapping {
 public:
  // Throws as TemporaryFile does.
  explicit FileMapping(const TemporaryFile& file);
  FileMapping(const FileMapping&) = delete;
  ~FileMapping();

  // Nothing that is computed from them may be used before check_and_release has covered them.
  std::string_view get_bytes() const { return {bytes_.data(), bytes_.size()}; }
  // Throws 58030 unless the bytes from the last call's `offset` to this one's, and a few more, are those that
  // were written. Then removes most of them from the resident size. They stay readable.
  void check_and_release(size_t offset);

 private:
  const TemporaryFile& file_;
  std::span<char> bytes_;
  size_t checked_bytes_ = 0;
  size_t released_bytes_ = 0;
};

}  // namespace quorate
