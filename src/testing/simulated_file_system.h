// An in-memory file system with fault injection, for tests.
#pragma once

#include <memory>

#include "base/file.h"

namespace quorate {

// Sparse, thread-safe, and deterministic given the seed and the order of calls. It enforces the
// alignment of Caching::kDirect. Files must not outlive it. Directories cannot be renamed or removed.
class SimulatedFileSystem final : public FileSystem {
 public:
  // The unit that a power loss leaves either old or new.
  static constexpr size_t kSectorBytes = 512;

  explicit SimulatedFileSystem(uint64_t seed);
  ~SimulatedFileSystem() override;

  std::unique_ptr<File> open_file(const std::filesystem::path& path, Caching caching) override;
  bool has_file(const std::filesystem::path& path) override;
  void rename_file(const std::filesystem::path& from, const std::filesystem::path& to) override;
  void remove_file(const std::filesystem::path& path) override;
  void create_directory(const std::filesystem::path& path) override;
  std::vector<std::string> list_directory(const std::filesystem::path& directory) override;
  void flush_directory(const std::filesystem::path& directory) override;

  // Each unflushed sector write, resize and directory operation survives or not, at random. Files that
  // are open fail from now on. Ends the effect of fail_after.
  void lose_power();

  // Lets `operation_count` more operations succeed. Every later one throws StorageError and has no
  // effect, except that a write may be partial. Together with lose_power, this is a crash at that point.
  void fail_after(uint64_t operation_count);
  void stop_failing();
  // The number of calls so far to the methods of File and FileSystem.
  uint64_t get_operation_count() const;

  // Writes and resizes fail if they would take the sum of file sizes past `capacity_bytes`.
  void set_capacity(uint64_t capacity_bytes);
  uint64_t get_used_bytes() const;

  // Changes the byte at `offset` of an existing file to another value, durably.
  void corrupt_byte(const std::filesystem::path& path, uint64_t offset);

  // Returns an independent copy of the disk, with its unflushed state but without injected faults.
  std::unique_ptr<SimulatedFileSystem> clone() const;

 private:
  class OpenFile;
  struct State;

  std::unique_ptr<State> state_;
};

}  // namespace quorate
