#include "storage/pages/page_spill_file.h"

#include <fcntl.h>
#include <sys/mman.h>

#include <ranges>

#include "base/error.h"
#include "base/types.h"

namespace quorate::storage {
namespace {

constexpr size_t kMappingBytes = 128 * kMiB;
constexpr size_t kMaxResidentFileBytes = 16 * kMiB;

}  // namespace

void PageSpillFile::Unmapper::operator()(char* mapping) const {
  munmap(mapping, kMappingBytes);
}

PageSpillFile::PageSpillFile(std::filesystem::path directory)
    : directory_(std::move(directory)),
      pool_([this] { return allocate_slab(); }, [this](size_t byte_count) { count_access(byte_count); }) {}

void PageSpillFile::count_access(size_t byte_count) {
  accessed_bytes_ += byte_count;
  if (accessed_bytes_ < kMaxResidentFileBytes) return;
  accessed_bytes_ = 0;
  for (const auto& mapping : std::views::drop(mappings_, 1))
    madvise(mapping.get(), kMappingBytes, MADV_DONTNEED);
}

void* PageSpillFile::allocate_slab() {
  try {
    while (std::align(kSlabAlignment, kSlabAlignment, next_slab_, unused_bytes_) == nullptr) add_mapping();
  } catch (const std::system_error& error) {
    throw StorageError(fmt::format("cannot spill pages to {}: {}", directory_.string(), error.what()));
  }
  unused_bytes_ -= kSlabAlignment;
  return std::exchange(next_slab_, static_cast<char*>(next_slab_) + kSlabAlignment);
}

void PageSpillFile::add_mapping() {
  if (mappings_.size() == 1) {
    std::string path = directory_ / "spill-XXXXXX";
    file_ = Descriptor(mkostemp(path.data(), O_CLOEXEC), "mkostemp");
    std::filesystem::remove(path);
  }
  off_t offset = 0;
  if (!mappings_.empty()) {
    offset = static_cast<off_t>((mappings_.size() - 1) * kMappingBytes);
    // On a full disk, a write to an unallocated part would raise SIGBUS.
    if (const int code = posix_fallocate(file_.get_number(), offset, kMappingBytes); code != 0)
      throw std::system_error(code, std::generic_category(), "posix_fallocate");
  }
  void* mapping =
      mmap(nullptr, kMappingBytes, PROT_READ | PROT_WRITE,
           mappings_.empty() ? MAP_PRIVATE | MAP_ANONYMOUS : MAP_SHARED, file_.get_number(), offset);
  if (mapping == MAP_FAILED) throw std::system_error(errno, std::generic_category(), "mmap");
  // Readahead makes large folios, so that one access of a buffer's annotation would map its whole slab.
  madvise(mapping, kMappingBytes, MADV_RANDOM);
  next_slab_ = mappings_.emplace_back(static_cast<char*>(mapping)).get();
  unused_bytes_ = kMappingBytes;
}

}  // namespace quorate::storage
