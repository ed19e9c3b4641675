#include "storage/checkpoint/checkpoint_manifest.h"

#include "base/codec.h"

namespace quorate::storage {

void write_manifest(FileSystem& file_system, const std::filesystem::path& directory,
                    const CheckpointManifest& manifest) {
  write_checked_file(file_system, directory / kManifestFileName, kPageStoreFormatVersion, encode(manifest));
}

std::optional<CheckpointManifest> read_manifest(FileSystem& file_system,
                                                const std::filesystem::path& directory) {
  const std::optional<std::string> contents =
      read_checked_file(file_system, directory / kManifestFileName, kPageStoreFormatVersion);
  if (!contents) return std::nullopt;
  return decode<CheckpointManifest>(*contents);
}

}  // namespace quorate::storage
