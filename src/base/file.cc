#include "base/file.h"

#include <xxhash.h>

#include "base/codec.h"
#include "base/error.h"

namespace quorate {
namespace {

struct CheckedFile {
  uint32_t version;
  std::string_view contents;
  uint64_t checksum;  // Of the contents, seeded with the version.
};

uint64_t compute_checksum(uint32_t version, std::string_view contents) {
  return XXH3_64bits_withSeed(contents.data(), contents.size(), version);
}

std::optional<CheckedFile> parse_checked_file(std::string_view bytes) {
  try {
    const auto file = decode<CheckedFile>(bytes);
    if (file.checksum == compute_checksum(file.version, file.contents)) return file;
    return std::nullopt;
  } catch (const DecodeError&) {
    return std::nullopt;
  }
}

}  // namespace

void write_checked_file(FileSystem& file_system, const std::filesystem::path& path, uint32_t version,
                        std::string_view contents) {
  const std::filesystem::path temporary_path = path.string() + ".tmp";
  const auto file = file_system.open_file(temporary_path, Caching::kBuffered);
  file->resize(0);
  file->write_at(0, encode(CheckedFile{version, contents, compute_checksum(version, contents)}));
  file->flush();
  file_system.rename_file(temporary_path, path);
  file_system.flush_directory(path.has_parent_path() ? path.parent_path() : ".");
}

std::optional<std::string> read_checked_file(FileSystem& file_system, const std::filesystem::path& path,
                                             uint32_t version) {
  auto file = read_checked_file(file_system, path, version, version);
  return file ? std::optional(std::move(file->contents)) : std::nullopt;
}

std::optional<VersionedContents> read_checked_file(FileSystem& file_system, const std::filesystem::path& path,
                                                   uint32_t min_version, uint32_t max_version) {
  if (!file_system.has_file(path)) return std::nullopt;
  const auto file = file_system.open_file(path, Caching::kBuffered);
  std::string bytes(file->get_size(), '\0');
  bytes.resize(file->read_at(0, bytes));
  return decode_checked_file(bytes, path, min_version, max_version);
}

VersionedContents decode_checked_file(std::string_view bytes, const std::filesystem::path& path,
                                      uint32_t min_version, uint32_t max_version) {
  const auto parsed = parse_checked_file(bytes);
  if (!parsed) throw CorruptionError(fmt::format("{} fails its checksum", path.string()));
  if (parsed->version < min_version || parsed->version > max_version) {
    throw StorageError(fmt::format("{} has format version {}, but this release reads version {}",
                                   path.string(), parsed->version, max_version));
  }
  return {parsed->version, std::string(parsed->contents)};
}

}  // namespace quorate
