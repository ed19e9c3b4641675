#include "node/upgrade/stored_page_reader.h"

#include "execution/replica.h"
#include "node/snapshot/snapshot_protocol.h"

namespace quorate::node {
namespace {

using storage::PageNumber;

constexpr uint64_t kChunkPageCount = snapshot_protocol::kChunkBytes / storage::kPageBytes;

}  // namespace

StoredPageReader::StoredPageReader(const std::filesystem::path& state_directory)
    : directory_(state_directory / execution::kPagesDirectoryName),
      manifest_(storage::read_manifest(get_posix_file_system(), directory_)
                    .value_or(storage::CheckpointManifest{})),
      layout_{manifest_.page_count, storage::PageSet::deserialize(manifest_.free_pages)} {
  if (manifest_.page_count == 0) return;
  database_ = get_posix_file_system().open_file(directory_ / storage::kDatabaseFileName, Caching::kBuffered);
  journal_ = get_posix_file_system().open_file(directory_ / storage::kJournalFileName, Caching::kBuffered);
  storage::AlignedPage page{};
  for (const storage::JournalSegment& segment : manifest_.journal) {
    for (PageNumber position = segment.first_position + 1;
         position <= segment.first_position + segment.page_count; ++position) {
      const auto trailer = read_page(*journal_, position, page.bytes);
      if (trailer && trailer->checkpoint_number >= segment.checkpoint_number) {
        journal_positions_[trailer->number] = position;
      } else {
        is_journal_damaged_ = true;  // Any page of the database file may be outdated.
      }
    }
  }
}

storage::DatabaseChunk StoredPageReader::read_chunk(uint64_t sequence_number) const {
  storage::DatabaseChunk chunk{kCopyId, sequence_number};
  if (sequence_number > layout_.page_count / kChunkPageCount) {
    chunk.manifest = manifest_;
    chunk.manifest->journal.clear();
    return chunk;
  }
  storage::AlignedPage page{};
  for (uint64_t offset = 1; offset <= kChunkPageCount; ++offset) {
    const auto number = static_cast<PageNumber>(sequence_number * kChunkPageCount + offset);
    if (!layout_.has_contents(number)) continue;
    const auto journaled = journal_positions_.find(number);
    const auto trailer = journaled != journal_positions_.end()
                             ? read_page(*journal_, journaled->second, page.bytes)
                             : read_page(*database_, number, page.bytes);
    if (trailer && trailer->number == number && !is_journal_damaged_) {
      chunk.pages.append(page.bytes.begin(), page.bytes.end());
    } else {
      chunk.damaged_pages.push_back(number);
    }
  }
  return chunk;
}

void StoredPageReader::verify_pages() const {
  for (uint64_t sequence_number = 0;; ++sequence_number) {
    const storage::DatabaseChunk chunk = read_chunk(sequence_number);
    if (chunk.manifest) return;
    if (chunk.damaged_pages.empty()) continue;
    throw CorruptionError(fmt::format("page {} of {} is damaged", chunk.damaged_pages.front(),
                                      (directory_ / storage::kDatabaseFileName).string()));
  }
}

// Returns nullopt if the page is damaged, or later than the checkpoint.
std::optional<storage::PageTrailer> StoredPageReader::read_page(File& file, PageNumber position,
                                                                storage::PageSpan output) const {
  try {
    if (file.read_at(storage::get_page_offset(position), output) < output.size()) return std::nullopt;
  } catch (const CorruptionError&) {
    return std::nullopt;  // An unreadable sector.
  }
  const std::optional<storage::PageTrailer> trailer = storage::verify_page(output);
  return trailer && trailer->checkpoint_number <= manifest_.checkpoint_number ? trailer : std::nullopt;
}

}  // namespace quorate::node
