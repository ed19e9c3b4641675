#include "backup/page_comparison.h"

#include <fmt/ranges.h>

#include <ranges>

#include "backup/interruption.h"
#include "base/error.h"
#include "node/upgrade/stored_page_reader.h"

namespace quorate::backup {

PageDigest compute_page_digest(const std::filesystem::path& state_directory) {
  const node::StoredPageReader reader(state_directory);
  uint64_t hash = 0;
  for (uint64_t sequence_number = 0;; ++sequence_number) {
    throw_if_interrupted();
    const storage::DatabaseChunk chunk = reader.read_chunk(sequence_number);
    if (chunk.manifest) return {chunk.manifest->metadata.layout_id, hash};
    if (!chunk.damaged_pages.empty())
      throw CorruptionError(fmt::format("its page {} is damaged", chunk.damaged_pages.front()));
    for (size_t offset = 0; offset < chunk.pages.size(); offset += storage::kPageBytes) {
      const storage::ConstPageSpan page(&chunk.pages[offset], storage::kPageBytes);
      hash += storage::hash_page(storage::verify_page(page)->number, page);
    }
  }
}

PageComparison compare_pages(const std::map<std::string, PageDigest>& digests) {
  std::map<storage::LayoutId, std::map<uint64_t, std::vector<std::string>>> names_by_layout;
  for (const auto& [name, digest] : digests) names_by_layout[digest.layout_id][digest.hash].push_back(name);
  PageComparison comparison;
  for (const auto& names_by_hash : std::views::values(names_by_layout)) {
    std::vector<std::string>& layout_names = comparison.layouts.emplace_back();
    std::vector<std::string> groups;
    for (const std::vector<std::string>& names : std::views::values(names_by_hash)) {
      layout_names.insert(layout_names.end(), names.begin(), names.end());
      groups.push_back(fmt::to_string(fmt::join(names, ", ")));
    }
    if (groups.size() > 1) {
      comparison.problems.push_back(fmt::format("the pages of {} differ, although their layout is the same",
                                                fmt::join(groups, " and of ")));
    }
  }
  std::ranges::sort(comparison.layouts);
  return comparison;
}

}  // namespace quorate::backup
