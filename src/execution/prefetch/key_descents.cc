#include "execution/prefetch/key_descents.h"

#include <boost/endian/conversion.hpp>

namespace quorate::execution {
namespace {

using sql::direct::ChildRange;
using sql::direct::find_child_page;
using storage::SearchStep;

constexpr Duration kRecentKeyLifetime = std::chrono::seconds(1);
constexpr uint8_t kMaxCachedCount = 8;
// Of a longer range, a statement often reads only one end. If it does scan, the page store reads ahead.
constexpr size_t kMaxRangePageCount = 16;
constexpr size_t kMaxRowCount = 8;
constexpr size_t kMaxWidenedChildCount = 8;

uint64_t hash_first_field(const sql::direct::SeekTemplate& seek, std::span<const sql::Value> parameters) {
  const sql::Operand& operand = seek.key.front().operand;
  const uint32_t number = operand.parameter_number;
  const uint64_t value_hash =
      std::visit(Overloaded{[](sql::Null) { return size_t{0}; },
                            [](const sql::Blob& blob) { return absl::HashOf(blob.bytes); },
                            [](const auto& value) { return absl::HashOf(value); }},
                 number == 0 || number > parameters.size() ? operand.literal : parameters[number - 1]);
  return absl::HashOf(value_hash, seek.root, seek.key.size(), seek.is_range, seek.is_write);
}

// Whether a cell a little larger than the leaf's mean would make it pass cells to its siblings.
bool is_nearly_full(storage::ConstPageSpan leaf) {
  constexpr size_t kLeafHeaderBytes = 8;
  const auto* bytes = reinterpret_cast<const uint8_t*>(leaf.data());
  const size_t cell_count = sql::direct::get_cell_count(bytes);
  const size_t content_offset =
      std::min<size_t>(boost::endian::load_big_u16(bytes + 5), sql::direct::kUsableBytes);
  return cell_count != 0 &&
         content_offset < kLeafHeaderBytes + 2 * cell_count +
                              (sql::direct::kUsableBytes - content_offset) / cell_count * 3 / 2;
}

// The two other children among which a split of child `index` balances its cells. 0 stands for none.
std::array<storage::PageNumber, 2> find_siblings(storage::ConstPageSpan page, size_t index,
                                                 size_t child_count) {
  std::array<storage::PageNumber, 2> siblings{};
  const size_t end = std::min(child_count, std::max<size_t>(index + 2, 3));
  size_t sibling_count = 0;
  for (size_t other = end - std::min<size_t>(end, 3); other < end; ++other) {
    if (other != index) siblings.at(sibling_count++) = find_child_page(page, other);
  }
  return siblings;
}

}  // namespace

RecentKeys::Entry* RecentKeys::begin_search(uint64_t hash, TimePoint now) {
  Entry& entry = entries_[hash % entries_.size()];
  if (entry.hash != hash || now - entry.searched_at > kRecentKeyLifetime) entry = {hash};
  if (entry.skip_count > 0) {
    --entry.skip_count;
    return nullptr;
  }
  entry.searched_at = now;
  entry.search_count = std::min(entry.search_count + 1, UINT8_MAX);
  return &entry;
}

// Keys that share their first field but not their pages, such as those of a large tenant, are hardly skipped.
void RecentKeys::end_search(Entry& entry, uint64_t hash, bool was_cached) {
  if (entry.hash != hash) return;
  entry.cached_count = was_cached ? std::min<uint8_t>(entry.cached_count + 1, kMaxCachedCount) : 0;
  entry.skip_count = (1U << entry.cached_count) / 4;
}

void KeyDescents::add_roots(const SeekPlan& plan, std::span<const sql::Value> parameters, TimePoint now,
                            std::vector<SearchStep>& steps) {
  if (!plan) return;
  for (const sql::direct::SeekTemplate& seek : *plan) {
    const uint64_t hash = hash_first_field(seek, parameters);
    RecentKeys::Entry* recent = recent_keys_.begin_search(hash, now);
    if (recent == nullptr) continue;
    std::vector<sql::Value> key = sql::direct::bind_seek(seek, parameters);
    if (key.empty()) continue;
    steps.push_back({seek.root, static_cast<uint32_t>(descents_.size())});
    // A second write probably starts a run, which splits pages all over the range of its first field.
    descents_.push_back({.seek = {plan, &seek},
                         .key = std::move(key),
                         .recent = recent,
                         .hash = hash,
                         .is_widened = seek.is_write && recent->search_count == 2 && !seek.order.is_table()});
  }
}

void KeyDescents::add_children(uint32_t tag, storage::ConstPageSpan page, bool was_cached,
                               std::vector<SearchStep>& steps) {
  Descent& descent = descents_[tag];
  descent.was_cached &= was_cached;
  const std::optional<ChildRange> range = sql::direct::find_child_range(page, *descent.seek, descent.key);
  if (descent.seek->row_seek && (!range || range->first_index != range->last_index))
    add_rows(descent, page, steps);
  if (!range) {
    if (descent.recent == nullptr) return;
    RecentKeys::end_search(*std::exchange(descent.recent, nullptr), descent.hash, descent.was_cached);
    if (!descent.seek->is_write || descent.further_page_count != 0 || !is_nearly_full(page)) return;
    for (const storage::PageNumber sibling : descent.siblings) steps.push_back({sibling});
    return;
  }
  const auto [first_index, last_index, child_count] = *range;
  // Past the limit, only the two ends go on, and later only one end of each of those.
  const size_t extra_count = last_index - first_index;
  const bool takes_all = descent.further_page_count + extra_count <= kMaxRangePageCount;
  const bool takes_first = takes_all || descent.further_page_count <= kMaxRangePageCount || first_index != 0;
  const bool takes_last = takes_all || descent.further_page_count <= kMaxRangePageCount || first_index == 0;
  for (size_t index = first_index; index <= last_index; ++index) {
    if (takes_all || (index == first_index && takes_first) || (index == last_index && takes_last))
      steps.push_back({find_child_page(page, index), tag});
  }
  descent.further_page_count += extra_count;
  if (descent.seek->is_write) descent.siblings = find_siblings(page, first_index, child_count);
  if (descent.is_widened && descent.further_page_count == 0) add_neighbors(descent, page, *range, steps);
}

// Starts a descent of the table for each entry that matches. The first one tells whether the key was cached.
void KeyDescents::add_rows(Descent& descent, storage::ConstPageSpan page, std::vector<SearchStep>& steps) {
  for (const int64_t rowid :
       sql::direct::find_rowids(page, *descent.seek, descent.key, kMaxRowCount - descent.row_count)) {
    ++descent.row_count;
    steps.push_back({descent.seek->row_seek->root, static_cast<uint32_t>(descents_.size())});
    descents_.push_back({.seek = descent.seek->row_seek,
                         .key = {rowid},
                         .recent = std::exchange(descent.recent, nullptr),
                         .hash = descent.hash,
                         .was_cached = descent.was_cached});
  }
}

// Adds the children beside `range`, and those that share the key's first field if they are few.
void KeyDescents::add_neighbors(const Descent& descent, storage::ConstPageSpan page, ChildRange range,
                                std::vector<SearchStep>& steps) {
  ChildRange wide =
      sql::direct::find_child_range(page, *descent.seek, std::span(descent.key).first(1)).value_or(range);
  // A run that appends to its range needs no more than the siblings.
  const bool is_appending = range.last_index == wide.last_index && wide.first_index == 0;
  if (wide.last_index - wide.first_index >= kMaxWidenedChildCount || is_appending) wide = range;
  for (size_t index = wide.first_index - std::min<size_t>(wide.first_index, 1);
       index < std::min(wide.last_index + 2, range.child_count); ++index) {
    if (index != range.first_index) steps.push_back({find_child_page(page, index)});
  }
  for (const storage::PageNumber sibling : descent.siblings) steps.push_back({sibling});
}

}  // namespace quorate::execution
