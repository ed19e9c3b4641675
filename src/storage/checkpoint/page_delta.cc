#include "storage/checkpoint/page_delta.h"

#include <algorithm>
#include <ranges>

#include "base/codec.h"
#include "base/error.h"
#include "storage/checkpoint/database_file.h"
#include "storage/checkpoint/page_reads.h"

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

PageDeltaDescription read_description(FileSystem& file_system, const fs::path& delta_directory) {
  const fs::path path = delta_directory / kDescriptionFileName;
  return decode<PageDeltaDescription>(
      require_file(read_checked_file(file_system, path, kPageStoreFormatVersion), path));
}

// Visits the pages of the delta's file `path` in groups, the last group first. Each group is in the file's
// order, and comes with the position of its first page.
void visit_page_groups(
    FileSystem& file_system, const fs::path& path,
    absl::FunctionRef<void(uint32_t, std::span<const AlignedPage>, std::span<const PageNumber>)> visitor) {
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
    visitor(end - pages.size(), pages, numbers);
  }
}

// Serves the pages of a delta to a checkpoint, which takes them in ascending runs. The delta has few such
// runs too, so a group of pages takes few reads.
class DeltaReader {
 public:
  struct Entry {
    PageNumber number = 0;
    uint32_t position = 0;
  };

  DeltaReader(FileSystem& file_system, fs::path path, std::vector<Entry> entries)
      : path_(std::move(path)),
        file_(file_system.open_file(path_, Caching::kDirect)),
        entries_(std::move(entries)) {
    std::ranges::sort(entries_, {}, &Entry::number);
  }

  void read_page(PageNumber number, PageSpan output) {
    const size_t index = std::ranges::lower_bound(entries_, number, {}, &Entry::number) - entries_.begin();
    if (index < first_index_ || index >= first_index_ + pages_.size()) read_group(index);
    const PageBytes& page = pages_[index - first_index_].bytes;
    if (const std::optional<PageTrailer> trailer = verify_page(page); !trailer || trailer->number != number)
      throw CorruptionError(fmt::format("page {} of {} is damaged", number, path_.string()));
    copy_page(page, output);
  }

 private:
  void read_group(size_t first_index) {
    first_index_ = first_index;
    pages_.resize(std::min(kPagesPerRead, entries_.size() - first_index));
    std::vector<PageRead> reads;
    reads.reserve(pages_.size());
    for (AlignedPage& page : pages_) reads.push_back({entries_[first_index++].position, page.bytes});
    read_scattered_pages(*file_, std::move(reads));
  }

  const fs::path path_;
  const std::unique_ptr<File> file_;
  std::vector<Entry> entries_;
  size_t first_index_ = 0;  // Of the entry of the first of `pages_`.
  std::vector<AlignedPage> pages_;
};

class DeltaApplier {
 public:
  DeltaApplier(FileSystem& file_system, const fs::path& delta_directory, fs::path directory)
      : file_system_(file_system),
        delta_path_(delta_directory / kDeltaPagesFileName),
        directory_(std::move(directory)),
        description_(read_description(file_system, delta_directory)),
        previous_(require_manifest(file_system, directory_)),
        result_(require_manifest(file_system, delta_directory)),
        previous_layout_{previous_.page_count, PageSet::deserialize(previous_.free_pages)},
        layout_{result_.page_count, PageSet::deserialize(result_.free_pages)} {}

  void apply_delta(uint64_t max_journal_bytes) {
    check_base();
    if (can_use_journal(max_journal_bytes)) return write_checkpoint();
    overwrite_pages();
  }

 private:
  // The journal takes only intact pages that continue the store's history. An interrupted overwrite_pages
  // must be completed in the same way.
  bool can_use_journal(uint64_t max_journal_bytes) const {
    return file_system_.open_file(delta_path_, Caching::kDirect)->get_size() <= max_journal_bytes &&
           is_in_delta_history() && description_.damaged_pages.empty() &&
           (!previous_.journal.empty() || has_previous_header());
  }

  bool has_previous_header() const {
    AlignedPage page{};
    read_tolerating_bad_sectors(*file_system_.open_file(directory_ / kDatabaseFileName, Caching::kDirect),
                                get_page_offset(kHeaderPage), page.bytes);
    const std::optional<PageTrailer> trailer = verify_page(page.bytes);
    return trailer && trailer->checkpoint_number == previous_.checkpoint_number;
  }

  // Commits the delta as an ordinary checkpoint, whose writes are sequential.
  void write_checkpoint() {
    std::vector<DeltaReader::Entry> entries;
    const PageSet delta_pages =
        visit_last_versions([&](PageNumber number, uint32_t position, const AlignedPage&) {
          entries.push_back({number, position});
        });
    check_required_pages(delta_pages);
    PageSet written_pages = delta_pages;
    for (const PageNumber trunk : list_changed_trunks()) written_pages.insert(trunk);
    CheckpointPlan plan{.layout = layout_};
    for (const PageNumber number : written_pages.list_pages())
      (number > previous_layout_.page_count ? plan.direct_pages : plan.journaled_pages).push_back(number);

    DeltaReader reader(file_system_, delta_path_, std::move(entries));
    DatabaseFile file(file_system_, directory_, WriteBackMode::kDeferred);
    file.commit_checkpoint(
        result_.metadata, plan, [&](PageNumber number, PageSpan output) { reader.read_page(number, output); },
        skip_pacing, summarize_delta(delta_pages));
    file.apply_journal(skip_pacing);
  }

  // Needs no space, and memory of only a bit for each page.
  void overwrite_pages() {
    std::optional<AlignedPage> header_page;
    const PageSet delta_pages =
        visit_last_versions([&](PageNumber number, uint32_t, const AlignedPage& page) {
          if (number == kHeaderPage) header_page = page;
        });
    check_required_pages(delta_pages);
    if (!header_page) throw CorruptionError(fmt::format("page 1 of {} is damaged", delta_path_.string()));
    if (!previous_.journal.empty()) DatabaseFile(file_system_, directory_, WriteBackMode::kImmediate);
    result_.checkpoint_number = previous_.checkpoint_number + 1;
    result_.skipped_numbers = previous_.skipped_numbers;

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
    visit_last_versions([&](PageNumber number, uint32_t, const AlignedPage& page) {
      if (number != kHeaderPage) write_page(number, page);
    });
    for (const PageNumber number : description_.damaged_pages) {
      if (layout_.is_in_use(number)) std::ranges::fill(writer.add_page(number), 0);
    }
    for (const PageNumber trunk : list_changed_trunks()) write_page(trunk, {});
    writer.finish();
    write_result_manifest(delta_pages);
  }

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

  // The delta must have page 1, and each page that has come into use since the previous checkpoint.
  void check_required_pages(const PageSet& delta_pages) const {
    PageSet missing_pages = previous_layout_.free_pages;
    missing_pages.insert(kHeaderPage);
    missing_pages.insert(PageRange{previous_layout_.page_count + 1, layout_.page_count + 1});
    missing_pages.erase(layout_.free_pages);
    missing_pages.erase(delta_pages);
    missing_pages.erase(kLockBytePage);
    const std::optional<PageNumber> number = missing_pages.find_at_or_after(0);
    if (number && *number <= layout_.page_count)
      throw CorruptionError(fmt::format("{} lacks page {}", delta_path_.string(), *number));
  }

  // Visits each intact page that the result uses once, with its position. Returns their numbers, and those of
  // the damaged pages.
  PageSet visit_last_versions(
      absl::FunctionRef<void(PageNumber, uint32_t, const AlignedPage&)> visitor) const {
    PageSet visited_pages;
    for (const PageNumber number : description_.damaged_pages) visited_pages.insert(number);
    visit_page_groups(file_system_, delta_path_, [&](uint32_t first_position, auto pages, auto numbers) {
      std::vector<size_t> positions;
      for (size_t position = pages.size(); position-- > 0;) {
        if (layout_.is_in_use(numbers[position]) && visited_pages.insert(numbers[position]))
          positions.push_back(position);
      }
      // In ascending order, adjacent pages become one write.
      for (const size_t position : std::views::reverse(positions))
        visitor(numbers[position], first_position + position, pages[position]);
    });
    return visited_pages;
  }

  std::vector<PageNumber> list_changed_trunks() const {
    std::vector<PageNumber> trunks = layout_.list_trunks();
    std::erase_if(trunks, [this](PageNumber trunk) { return has_same_trunk(trunk); });
    return trunks;
  }

  bool has_same_trunk(PageNumber trunk) const {
    if (previous_layout_.find_trunk(trunk) != trunk) return false;
    PageBytes previous_page;
    PageBytes page;
    previous_layout_.format_trunk(trunk, previous_page);
    layout_.format_trunk(trunk, page);
    return previous_page == page;
  }

  // A delta that stays at the store's index only repairs pages.
  ChangeSummary summarize_delta(const PageSet& delta_pages) const {
    const Index index = result_.metadata.position.index;
    return {index > previous_.metadata.position.index ? delta_pages : PageSet(), index};
  }

  void write_result_manifest(const PageSet& delta_pages) {
    result_.summaries =
        is_in_delta_history() ? previous_.summaries : SummaryList{result_.metadata.position.index};
    if (is_in_delta_history())
      SummaryFiles(file_system_, directory_).add_summary(result_.summaries, summarize_delta(delta_pages));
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
  visit_page_groups(file_system, delta_directory / kDeltaPagesFileName, [](auto, auto, auto) {});
}

void apply_page_delta(FileSystem& file_system, const fs::path& delta_directory, const fs::path& directory,
                      uint64_t max_journal_bytes) {
  DeltaApplier(file_system, delta_directory, directory).apply_delta(max_journal_bytes);
}

}  // namespace quorate::storage
