#include "storage/checkpoint/change_summary.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <random>

#include "base/codec.h"
#include "base/error.h"

namespace quorate::storage {
namespace {

constexpr std::string_view kFileNamePrefix = "changes-";
// Two summaries merge once the later ones have this many times their pages. So a merged summary without
// exact indexes adds little to a query.
constexpr uint64_t kMergeRatio = 4;
// A smaller summary counts as this many pages, which bounds the number of small files.
constexpr uint64_t kMinPageCountWeight = 4096;
constexpr int kMaxMergesPerSummary = 2;

struct StoredSummary {
  std::string pages;
  std::vector<uint64_t> write_ages;  // The distances of the write indexes from the last one.
};

std::string format_file_name(const SummaryList::Entry& entry) {
  return fmt::format("{}{:016x}", kFileNamePrefix, entry.file_id);
}

// Returns the position of the newest entry that is due to merge with the next.
std::optional<size_t> find_merge(std::span<const SummaryList::Entry> entries) {
  const auto get_weight = [&](size_t position) {
    return std::max(entries[position].page_count, kMinPageCountWeight);
  };
  uint64_t later_weight = 0;
  for (size_t end = entries.size(); end >= 2; --end) {
    if (kMergeRatio * (get_weight(end - 2) + get_weight(end - 1)) <= later_weight) return end - 2;
    later_weight += get_weight(end - 1);
  }
  return std::nullopt;
}

}  // namespace

void SummaryFiles::add_summary(SummaryList& list, const ChangeSummary& summary) const {
  if (summary.pages.is_empty()) return;
  std::vector<SummaryList::Entry>& entries = list.entries;
  entries.push_back(write_summary(summary));
  for (int merge_count = 0; merge_count < kMaxMergesPerSummary; ++merge_count) {
    const std::optional<size_t> position = find_merge(entries);
    if (!position) return;
    const auto older_entry = entries.begin() + static_cast<ptrdiff_t>(*position);
    const std::optional<ChangeSummary> older = read_summary(older_entry[0]);
    const std::optional<ChangeSummary> newer = read_summary(older_entry[1]);
    if (older && newer) {
      older_entry[1] = write_summary(merge_summaries(*older, *newer));
      entries.erase(older_entry);
    } else {
      list.start_index = older_entry[1].last_write_index;
      entries.erase(entries.begin(), older_entry + 2);
    }
  }
}

std::optional<PageSet> SummaryFiles::find_pages_written_after(const SummaryList& list, Index index) const {
  if (index < list.start_index) return std::nullopt;
  PageSet pages;
  Index previous_write_index = list.start_index;
  for (const SummaryList::Entry& entry : list.entries) {
    const bool is_wholly_later = std::exchange(previous_write_index, entry.last_write_index) >= index;
    if (entry.last_write_index <= index) continue;
    const std::optional<ChangeSummary> summary = read_summary(entry);
    if (!summary) return std::nullopt;
    if (is_wholly_later || summary->write_indexes.empty()) {
      pages.insert(summary->pages);
      continue;
    }
    for (auto write_index = summary->write_indexes.begin();
         const PageNumber number : summary->pages.list_pages()) {
      if (*write_index++ > index) pages.insert(number);
    }
  }
  return pages;
}

void SummaryFiles::remove_unlisted_files(const SummaryList& list) const {
  for (const std::string& name : file_system_.list_directory(directory_)) {
    if (name.starts_with(kFileNamePrefix) && std::ranges::count(list.entries, name, format_file_name) == 0)
      file_system_.remove_file(directory_ / name);
  }
}

SummaryList::Entry SummaryFiles::write_summary(const ChangeSummary& summary) const {
  std::random_device device;
  const SummaryList::Entry entry{std::uniform_int_distribution<uint64_t>()(device), summary.last_write_index,
                                 summary.pages.get_page_count()};
  StoredSummary stored{summary.pages.serialize()};
  stored.write_ages.reserve(summary.write_indexes.size());
  for (const Index index : summary.write_indexes) stored.write_ages.push_back(entry.last_write_index - index);
  write_checked_file(file_system_, directory_ / format_file_name(entry), kPageStoreFormatVersion,
                     encode(stored));
  return entry;
}

// A summary holds no data, so its loss costs only time.
std::optional<ChangeSummary> SummaryFiles::read_summary(const SummaryList::Entry& entry) const {
  std::optional<std::string> contents;
  try {
    contents = read_checked_file(file_system_, directory_ / format_file_name(entry), kPageStoreFormatVersion);
  } catch (const CorruptionError& error) {
    spdlog::warn("{}; a sync that needs this summary compares all pages instead", error.what());
  }
  if (!contents) return std::nullopt;
  const auto stored = decode<StoredSummary>(*contents);
  ChangeSummary summary{PageSet::deserialize(stored.pages), entry.last_write_index};
  summary.write_indexes.reserve(stored.write_ages.size());
  for (const uint64_t age : stored.write_ages) summary.write_indexes.push_back(entry.last_write_index - age);
  return summary;
}

ChangeSummary SummaryFiles::merge_summaries(const ChangeSummary& older, const ChangeSummary& newer) const {
  ChangeSummary merged{older.pages, newer.last_write_index};
  merged.pages.insert(newer.pages);
  if (merged.pages.get_page_count() > max_exact_page_count_) return merged;
  const auto get_write_index = [](const ChangeSummary& summary, size_t position) {
    return summary.write_indexes.empty() ? summary.last_write_index : summary.write_indexes[position];
  };
  size_t older_position = 0;
  size_t newer_position = 0;
  for (const PageNumber number : merged.pages.list_pages()) {
    Index index;
    if (older.pages.contains(number)) index = get_write_index(older, older_position++);
    if (newer.pages.contains(number)) index = get_write_index(newer, newer_position++);
    merged.write_indexes.push_back(index);
  }
  return merged;
}

std::optional<uint64_t> estimate_pages_written_after(const SummaryList& list, Index index) {
  if (index < list.start_index) return std::nullopt;
  uint64_t page_count = 0;
  for (const SummaryList::Entry& entry : list.entries)
    page_count += entry.last_write_index > index ? entry.page_count : 0;
  return page_count;
}

}  // namespace quorate::storage
