#include "storage/checkpoint/page_exchange.h"

#include "storage/damage_state.h"

namespace quorate::storage {

std::vector<PageNumber> find_unchanged_pages(const DatabaseFile& file, const CheckpointMetadata& earlier,
                                             std::vector<PageNumber> numbers) {
  // The summaries are those of this checkpoint or of a later one.
  const std::shared_ptr<const DatabaseFile::Checkpoint> checkpoint = file.get_checkpoint();
  if (!is_page_ancestor(earlier, checkpoint->metadata)) return {};
  const std::optional<PageSet> written = file.find_pages_written_after(earlier.position.index);
  std::erase_if(numbers, [&](PageNumber number) {
    return !written || written->contains(number) || !checkpoint->layout.is_in_use(number);
  });
  return numbers;
}

DonatedPages donate_pages(DatabaseFile& file, const CheckpointMetadata& requested,
                          std::vector<PageNumber> numbers) {
  const std::shared_ptr<const DatabaseFile::Checkpoint> checkpoint = file.get_checkpoint();
  if (checkpoint->metadata.position.index >= requested.position.index) {
    numbers = find_unchanged_pages(file, requested, std::move(numbers));
  } else if (!is_page_ancestor(checkpoint->metadata, requested)) {
    numbers.clear();
  }
  DonatedPages donation{checkpoint->metadata};
  AlignedPage page{};
  for (const PageNumber number : numbers) {
    if (!checkpoint->layout.is_in_use(number)) continue;
    run_tolerating_damage([&] {
      file.read_pages(number, page.bytes);
      // A running checkpoint may have overwritten it.
      if (verify_page(page.bytes)->checkpoint_number <= checkpoint->number)
        donation.pages.append(page.bytes.begin(), page.bytes.end());
    });
  }
  return donation;
}

std::vector<std::string> read_unchecked_pages(DatabaseFile& file, std::span<const PageNumber> numbers) {
  const std::shared_ptr<const DatabaseFile::Checkpoint> checkpoint = file.get_checkpoint();
  std::vector<std::string> pages;
  for (const PageNumber number : numbers) {
    std::string& bytes = pages.emplace_back();
    if (!checkpoint->layout.is_in_use(number)) continue;
    try {
      AlignedPage page{};
      file.get_journaled_file().read_at(get_page_offset(number), page.bytes);
      bytes.assign(page.bytes.begin(), page.bytes.end());
    } catch (const CorruptionError&) {
      bytes.resize(kPageBytes);
    }
  }
  return pages;
}

std::optional<AlignedPage> match_damaged_page(const DatabaseFile::Checkpoint& checkpoint, PageNumber number,
                                              ConstPageSpan damaged_page, ConstPageSpan candidate) {
  AlignedPage page{};
  copy_page(damaged_page, page.bytes);
  std::copy_n(candidate.begin(), kPageBytes - kTrailerBytes, page.bytes.begin());
  const std::optional<PageTrailer> trailer = verify_page(page.bytes);
  if (!trailer || trailer->number != number || !checkpoint.has_number_in_history(trailer->checkpoint_number))
    return std::nullopt;
  return page;
}

void append_trunk_pages(const FileLayout& layout, std::span<const PageNumber> numbers,
                        std::vector<AlignedPage>& pages) {
  for (const PageNumber number : numbers) {
    if (layout.has_contents(number) && !layout.is_in_use(number))
      seal_page(pages.emplace_back().bytes, {number});
  }
}

PageSet find_damaged_pages(DatabaseFile& file, const PageSet& numbers) {
  const std::shared_ptr<const DatabaseFile::Checkpoint> checkpoint = file.get_checkpoint();
  PageSet damaged_pages;
  numbers.visit_ranges([&](PageRange range) {
    file.visit_stored_pages(checkpoint->layout, range, [&](PageNumber number, const PageBytes* page) {
      if (page == nullptr) damaged_pages.insert(number);
    });
  });
  return damaged_pages;
}

std::vector<uint64_t> hash_stored_pages(DatabaseFile& file, PageRange range) {
  const std::shared_ptr<const DatabaseFile::Checkpoint> checkpoint = file.get_checkpoint();
  std::vector<uint64_t> hashes(range.end - range.begin, kUnknownPageHash);
  PageNumber next_reported_number = 0;
  file.visit_stored_pages(checkpoint->layout, range, [&](PageNumber number, const PageBytes* page) {
    if (page == nullptr && number >= next_reported_number) {
      next_reported_number = number - number % kRepairedRangePageCount + kRepairedRangePageCount;
      AlignedPage buffer{};
      run_tolerating_damage([&] { file.read_pages(number, buffer.bytes); });
    }
    if (page != nullptr && checkpoint->layout.is_in_use(number) &&
        verify_page(*page)->checkpoint_number <= checkpoint->number)
      hashes[number - range.begin] = hash_page(number, *page);
  });
  return hashes;
}

}  // namespace quorate::storage
