#include "storage/checkpoint/page_delta.h"

#include <algorithm>
#include <ranges>

#include "base/codec.h"
#include "base/error.h"
#include "storage/checkpoint/database_file.h"

namespace quorate::storage {
namespace {

namespace fs = std::filesystem;

constexpr const char* kDescriptionFileName = "description";
constexpr uint64_t kPagesPerRead = 2048;

template <typename Contents>
Contents require_file(std::optional<Contents> contents, const fs::path& path) {
  if (!contents) throw CorruptionError(fmt::format("{} is missing", path.string()));
  return std::move(*contents);
}

CheckpointManifest require_manifest(FileSystem& file_system, const fs::path& directory) {
  return require_file(read_manifest(file_system, directory), directory / kManifestFileName);
}

// Writes the journal back first.
CheckpointManifest read_settled_manifest(FileSystem& file_system, const fs::path& directory) {
  CheckpointManifest manifest = require_manifest(file_system, directory);
  if (manifest.journal.empty()) return manifest;
  return DatabaseFile(file_system, directory).get_checkpoint()->make_manifest();
}

PageDeltaDescription read_description(FileSystem& file_system, const fs::path& delta_directory) {
  const fs::path path = delta_directory / kDescriptionFileName;
  return decode<PageDeltaDescription>(
      require_file(read_checked_file(file_system, path, kPageStoreFormatVersion), path));
}

// Visits the pages of the delta's file `path` in groups, the last group first. Each group is in the file's
// order.
void visit_page_groups(
    FileSystem& file_system, const fs::path& path,
    absl::FunctionRef<void(std::span<const AlignedPage>, std::span<const PageNumber>)> visitor) {
  const std::unique_ptr<File> delta = file_system.open_file(path, Caching::kDirect);
  std::vector<AlignedPage> pages;
  std::vector<PageNumber> numbers;
  for (uint64_t end = delta->get_size() / kPageBytes; end > 0; end -= pages.size(), numbers.clear()) {
    pages.resize(std::min(end, kPagesPerRead));
    delta->read_at((end - pages.size()) * kPageBytes, get_bytes(pages));
    for (const AlignedPage& page : pages) {
      const std::optional<PageTrailer> trailer = verify_page(page.bytes);
      if (!trailer) throw CorruptionError(fmt::format("a page of {} is damaged", path.string()));
      numbers.push_back(trailer->number);
    }
    visitor(pages, numbers);
  }
}

class DeltaApplier {
 public:
  DeltaApplier(FileSystem& file_system, const fs::path& delta_directory, fs::path directory)
      : file_system_(file_system),
        delta_path_(delta_directory / kDeltaPagesFileName),
        directory_(std::move(directory)),
        description_(read_description(file_system, delta_directory)),
        previous_(read_settled_manifest(file_system, directory_)),
        result_(require_manifest(file_system, delta_directory)),
        previous_layout_{previous_.page_count, PageSet::deserialize(previous_.free_pages)},
        layout_{result_.page_count, PageSet::deserialize(result_.free_pages)} {
    result_.checkpoint_number = previous_.checkpoint_number + 1;
    result_.skipped_numbers = previous_.skipped_numbers;
  }

  void apply_delta() {
    check_base();
    std::optional<AlignedPage> header_page;
    const PageSet delta_pages = visit_last_versions([&](PageNumber number, const AlignedPage& page) {
      if (number == kHeaderPage) header_page = page;
    });
    if (!header_page) throw CorruptionError(fmt::format("{} lacks page 1", delta_path_.string()));
    check_allocated_pages(delta_pages);

    const std::unique_ptr<File> database =
        file_system_.open_file(directory_ / kDatabaseFileName, Caching::kDirect);
    PageWriter writer(*database, skip_pacing);
    const auto write_page = [&](PageNumber number, const AlignedPage& page) {
      const PageSpan output = writer.add_page(number);
      copy_page(page.bytes, output);
      layout_.finish_page(number, result_.checkpoint_number, output);
    };
    // From here on, page 1 does not match the previous manifest.
    write_page(kHeaderPage, *header_page);
    writer.finish();
    database->resize(std::max(database->get_size(), get_page_offset(layout_.page_count + 1)));
    database->flush();
    visit_last_versions([&](PageNumber number, const AlignedPage& page) {
      if (number != kHeaderPage) write_page(number, page);
    });
    for (const PageNumber number : description_.damaged_pages) {
      if (layout_.is_in_use(number)) std::ranges::fill(writer.add_page(number), 0);
    }
    for (const PageNumber trunk : layout_.list_trunks()) {
      if (!has_same_trunk(trunk)) write_page(trunk, {});
    }
    writer.finish();
    write_result_manifest(delta_pages);
  }

 private:
  // Also true if the store has the result already.
  bool is_in_delta_history() const {
    return !description_.base.compared_checkpoint_number &&
           is_page_ancestor(description_.base.checkpoint, previous_.metadata) &&
           is_page_ancestor(previous_.metadata, result_.metadata);
  }

  void check_base() const {
    const auto& [base, compared_number] = description_.base;
    const auto is_at = [&](const CheckpointMetadata& checkpoint) {
      return encode(previous_.metadata) == encode(checkpoint);
    };
    if (is_in_delta_history() || (previous_.checkpoint_number == compared_number && is_at(base)) ||
        (compared_number && previous_.checkpoint_number > *compared_number && is_at(result_.metadata)))
      return;
    throw CorruptionError(
        fmt::format("the changes from index {} to {} in {} do not fit the checkpoint at index {} in {}",
                    base.position.index, result_.metadata.position.index, delta_path_.string(),
                    previous_.metadata.position.index, directory_.string()));
  }

  // A page that has come into use since the previous checkpoint must be in the delta.
  void check_allocated_pages(const PageSet& delta_pages) const {
    PageSet missing_pages = previous_layout_.free_pages;
    missing_pages.insert(PageRange{previous_layout_.page_count + 1, layout_.page_count + 1});
    missing_pages.erase(layout_.free_pages);
    missing_pages.erase(delta_pages);
    missing_pages.erase(kLockBytePage);
    const std::optional<PageNumber> number = missing_pages.find_at_or_after(0);
    if (number && *number <= layout_.page_count)
      throw CorruptionError(fmt::format("{} lacks page {}", delta_path_.string(), *number));
  }

  // Visits each intact page that the result uses once. Returns their numbers, and those of the damaged pages.
  PageSet visit_last_versions(absl::FunctionRef<void(PageNumber, const AlignedPage&)> visitor) const {
    PageSet visited_pages;
    for (const PageNumber number : description_.damaged_pages) visited_pages.insert(number);
    visit_page_groups(file_system_, delta_path_, [&](auto pages, auto numbers) {
      std::vector<size_t> positions;
      for (size_t position = pages.size(); position-- > 0;) {
        if (layout_.is_in_use(numbers[position]) && visited_pages.insert(numbers[position]))
          positions.push_back(position);
      }
      // In ascending order, adjacent pages become one write.
      for (const size_t position : std::views::reverse(positions))
        visitor(numbers[position], pages[position]);
    });
    return visited_pages;
  }

  bool has_same_trunk(PageNumber trunk) const {
    if (previous_layout_.find_trunk(trunk) != trunk) return false;
    PageBytes previous_page;
    PageBytes page;
    previous_layout_.format_trunk(trunk, previous_page);
    layout_.format_trunk(trunk, page);
    return previous_page == page;
  }

  void write_result_manifest(const PageSet& delta_pages) {
    const Index index = result_.metadata.position.index;
    result_.summaries = is_in_delta_history() ? previous_.summaries : SummaryList{index};
    if (is_in_delta_history() && index > previous_.metadata.position.index)
      SummaryFiles(file_system_, directory_).add_summary(result_.summaries, {delta_pages, index});
    write_manifest(file_system_, directory_, result_);
  }

  FileSystem& file_system_;
  const fs::path delta_path_;
  const fs::path directory_;
  const PageDeltaDescription description_;
  const CheckpointManifest previous_;
  CheckpointManifest result_;
  const FileLayout previous_layout_;
  const FileLayout layout_;
};

}  // namespace

void write_delta_description(FileSystem& file_system, const fs::path& delta_directory,
                             const PageDeltaDescription& description) {
  write_checked_file(file_system, delta_directory / kDescriptionFileName, kPageStoreFormatVersion,
                     encode(description));
}

void verify_page_delta(FileSystem& file_system, const fs::path& delta_directory) {
  if (const auto numbers = read_description(file_system, delta_directory).damaged_pages; !numbers.empty())
    throw CorruptionError(fmt::format("page {} was damaged at its source", numbers.front()));
  visit_page_groups(file_system, delta_directory / kDeltaPagesFileName, [](auto, auto) {});
}

void apply_page_delta(FileSystem& file_system, const fs::path& delta_directory, const fs::path& directory) {
  DeltaApplier(file_system, delta_directory, directory).apply_delta();
}

}  // namespace quorate::storage
