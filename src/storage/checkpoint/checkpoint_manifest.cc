#include "storage/checkpoint/checkpoint_manifest.h"

#include <xxhash.h>

#include <algorithm>
#include <random>

#include "base/check.h"
#include "base/codec.h"
#include "storage/checkpoint/free_page_base.h"

namespace quorate::storage {
namespace {

constexpr size_t kMaxMembershipMarkCount = 1024;

struct Version1Manifest {
  uint32_t checkpoint_number;
  LogPosition position;
  std::string membership;
  PageNumber page_count;
  std::vector<PageRange> free_ranges;
  uint32_t journal_page_count;
};

// Version 2 ends before the skipped numbers.
struct Version3Manifest {
  uint32_t checkpoint_number;
  LogPosition position;
  std::string membership;
  Semantics semantics;
  PageNumber page_count;
  std::vector<PageRange> free_ranges;
  uint32_t journal_page_count;
  std::vector<CheckpointRange> skipped_numbers;
};

Version3Manifest decode_earlier_manifest(const VersionedContents& file) {
  if (file.version == 3) return decode<Version3Manifest>(file.contents);
  if (file.version == 2)
    return decode<Version3Manifest>(file.contents + encode(std::vector<CheckpointRange>()));
  const auto first = decode<Version1Manifest>(file.contents);
  return {first.checkpoint_number, first.position,    first.membership,        {},
          first.page_count,        first.free_ranges, first.journal_page_count};
}

}  // namespace

void CheckpointMetadata::set_membership(std::string encoded_batch) {
  membership = std::move(encoded_batch);
  if (membership_marks.size() == kMaxMembershipMarkCount) membership_marks.erase(membership_marks.begin());
  membership_marks.push_back({position.index, XXH3_64bits(membership.data(), membership.size())});
}

// One master writes the whole log between two membership batches, and never replaces a batch of its own.
bool is_ancestor(const CheckpointMetadata& earlier, const CheckpointMetadata& later) {
  if (earlier.position.index == Index()) return true;
  if (earlier.membership_marks.empty() || earlier.position.index > later.position.index) return false;
  auto mark = std::ranges::find(later.membership_marks, earlier.membership_marks.back());
  if (mark == later.membership_marks.end()) return false;
  return ++mark == later.membership_marks.end() || mark->index > earlier.position.index;
}

bool is_page_ancestor(const CheckpointMetadata& earlier, const CheckpointMetadata& later) {
  return earlier.layout_id != kUnknownLayoutId && earlier.layout_id == later.layout_id &&
         is_ancestor(earlier, later);
}

LayoutId generate_layout_id() {
  thread_local std::mt19937_64 generator = [] {
    std::random_device device;
    std::seed_seq seed{device(), device(), device(), device()};
    return std::mt19937_64(seed);
  }();
  return {std::uniform_int_distribution<uint64_t>(kInitialLayoutId.value + 1)(generator)};
}

void write_manifest(FileSystem& file_system, const std::filesystem::path& directory,
                    const CheckpointManifest& manifest) {
  const std::filesystem::path path = directory / kManifestFileName;
  const auto& [position, membership, semantics, layout_id, membership_marks] = manifest.metadata;
  if (layout_id != kUnknownLayoutId)
    return write_checked_file(file_system, path, kPageStoreFormatVersion, encode(manifest));
  QUORATE_CHECK(manifest.journal.empty() || manifest.journal.back().first_position == 0);
  const uint32_t journal_page_count = manifest.journal.empty() ? 0 : manifest.journal.back().page_count;
  write_checked_file(
      file_system, path, /*version=*/3,
      encode(Version3Manifest{manifest.checkpoint_number, position, membership, semantics,
                              manifest.page_count, PageSet::deserialize(manifest.free_pages).get_ranges(),
                              journal_page_count, manifest.skipped_numbers}));
}

std::optional<CheckpointManifest> read_manifest(FileSystem& file_system,
                                                const std::filesystem::path& directory) {
  const auto file = read_checked_file(file_system, directory / kManifestFileName, 1, kPageStoreFormatVersion);
  if (!file) return std::nullopt;
  if (file->version == kPageStoreFormatVersion) {
    auto manifest = decode<CheckpointManifest>(file->contents);
    FreePageBase::resolve_free_pages(file_system, directory, manifest);
    return manifest;
  }
  const Version3Manifest earlier = decode_earlier_manifest(*file);
  std::vector<JournalSegment> journal;
  if (earlier.journal_page_count != 0)
    journal.push_back(
        {.checkpoint_number = earlier.checkpoint_number, .page_count = earlier.journal_page_count});
  return {{earlier.checkpoint_number,
           {earlier.position, earlier.membership, earlier.semantics},
           earlier.page_count,
           PageSet(earlier.free_ranges).serialize(),
           journal,
           earlier.skipped_numbers,
           {earlier.position.index}}};
}

}  // namespace quorate::storage
