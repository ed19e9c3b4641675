#include "storage/checkpoint/free_page_base.h"

#include <fmt/format.h>

#include <random>

#include "base/error.h"

namespace quorate::storage {
namespace {

constexpr std::string_view kFileNamePrefix = "free_pages-";
// A manifest takes differences of up to this size, or of up to this share of the base.
constexpr size_t kMinBaseBytes = 16 * kKiB;
constexpr size_t kBaseBytesPerDifferenceByte = 32;

std::string format_file_name(uint64_t id) {
  return fmt::format("{}{:016x}", kFileNamePrefix, id);
}

}  // namespace

void FreePageBase::store_free_pages(const PageSet& free_pages, CheckpointManifest& manifest) {
  manifest.free_pages = free_pages.find_differences(pages_).serialize();
  if (manifest.free_pages.size() >
      std::max(kMinBaseBytes, pages_.get_used_bytes() / kBaseBytesPerDifferenceByte)) {
    std::random_device device;
    id_ = std::uniform_int_distribution<uint64_t>(1)(device);
    pages_ = free_pages;
    write_checked_file(file_system_, directory_ / format_file_name(id_), kPageStoreFormatVersion,
                       pages_.serialize());
    manifest.free_pages.clear();
  }
  manifest.free_page_base_id = id_;
}

void FreePageBase::remove_earlier_files() const {
  for (const std::string& name : file_system_.list_directory(directory_)) {
    if (name.starts_with(kFileNamePrefix) && name != format_file_name(id_))
      file_system_.remove_file(directory_ / name);
  }
}

void FreePageBase::resolve_free_pages(FileSystem& file_system, const std::filesystem::path& directory,
                                      CheckpointManifest& manifest) {
  if (manifest.free_page_base_id == 0) return;
  const std::filesystem::path path =
      directory / format_file_name(std::exchange(manifest.free_page_base_id, 0));
  const std::optional<std::string> base = read_checked_file(file_system, path, kPageStoreFormatVersion);
  if (!base) throw CorruptionError(fmt::format("{} is missing", path.string()));
  manifest.free_pages =
      PageSet::deserialize(*base).find_differences(PageSet::deserialize(manifest.free_pages)).serialize();
}

}  // namespace quorate::storage
