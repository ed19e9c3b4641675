// File operations for which base/file.h does not serve: backups may be on read-only media.
#pragma once

#include <filesystem>
#include <string>

#include "base/codec.h"
#include "base/file.h"
#include "base/semantics.h"

namespace quorate::backup {

// Reads a manifest or a segment, and appends the semantics that version 1 lacks. Throws StorageError.
VersionedContents read_input_with_semantics(const std::filesystem::path& path, uint32_t max_version);

// A directory that held nothing, so that writing to it destroys nothing. A file named "lock" keeps every
// other run out of it, also one on another host.
class OutputDirectory {
 public:
  // Creates `path`, private to the user. Throws ConfigError if it exists and is not empty.
  explicit OutputDirectory(const std::filesystem::path& path);
  OutputDirectory(const OutputDirectory&) = delete;
  // Removes all that was written, unless keep_contents was called.
  ~OutputDirectory();

  const std::filesystem::path& get_path() const { return path_; }
  // A data directory keeps the file as its own lock.
  void remove_lock_file() const;
  void keep_contents();

  // Does the work of every instance's destructor and ends the process, for a thread that cannot unwind.
  [[noreturn]] static void remove_all_and_exit(int exit_code);

 private:
  void remove_contents() const;

  const std::filesystem::path path_;
  const bool did_exist_;
};

}  // namespace quorate::backup
