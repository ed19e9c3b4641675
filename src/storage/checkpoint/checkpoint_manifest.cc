#include "storage/checkpoint/checkpoint_manifest.h"

#include "base/codec.h"

namespace quorate::storage {
namespace {

// Version 1 has no semantics.
CheckpointManifest decode_version_1(std::string_view contents) {
  struct Fields {
    uint32_t checkpoint_number;
    LogPosition position;
    std::string membership;
    PageNumber page_count;
    std::vector<PageRange> free_ranges;
    uint32_t journal_page_count;
  };
  auto fields = decode<Fields>(contents);
  return {fields.checkpoint_number,
          {fields.position, std::move(fields.membership)},
          fields.page_count,
          std::move(fields.free_ranges),
          fields.journal_page_count};
}

// Version 2 ends before the skipped numbers.
CheckpointManifest decode_version_2(const std::string& contents) {
  return decode<CheckpointManifest>(contents + encode(std::vector<CheckpointRange>()));
}

}  // namespace

void write_manifest(FileSystem& file_system, const std::filesystem::path& directory,
                    const CheckpointManifest& manifest) {
  write_checked_file(file_system, directory / kManifestFileName, kPageStoreFormatVersion, encode(manifest));
}

std::optional<CheckpointManifest> read_manifest(FileSystem& file_system,
                                                const std::filesystem::path& directory) {
  const auto file = read_checked_file(file_system, directory / kManifestFileName, 1, kPageStoreFormatVersion);
  if (!file) return std::nullopt;
  if (file->version == 1) return decode_version_1(file->contents);
  return file->version == 2 ? decode_version_2(file->contents) : decode<CheckpointManifest>(file->contents);
}

}  // namespace quorate::storage
