// File operations for which base/file.h does not serve: backups may be on read-only media.
#pragma once

#include <filesystem>
#include <string>

#include "base/codec.h"
#include "base/file.h"
#include "base/semantics.h"

namespace quorate::backup {

// Returns the contents of a file from write_checked_file. Throws StorageError.
VersionedContents read_checked_input(const std::filesystem::path& path, uint32_t max_version);

// Reads a manifest or a segment. Both end with their semantics, which version 1 lacks.
template <typename Contents>
Contents read_input_with_semantics(const std::filesystem::path& path, uint32_t max_version) {
  VersionedContents file = read_checked_input(path, max_version);
  if (file.version == 1) encode_to(file.contents, Semantics{});
  return decode<Contents>(file.contents);
}

// A directory that held nothing, so that writing to it destroys nothing.
class OutputDirectory {
 public:
  // Creates `path`, private to the user. Throws ConfigError if it exists and is not empty.
  explicit OutputDirectory(const std::filesystem::path& path);
  OutputDirectory(const OutputDirectory&) = delete;
  // Removes all that was written, unless keep_contents was called.
  ~OutputDirectory();

  const std::filesystem::path& get_path() const { return path_; }
  void keep_contents() { keeps_contents_ = true; }

 private:
  const std::filesystem::path path_;
  const bool did_exist_;
  bool keeps_contents_ = false;
};

}  // namespace quorate::backup
