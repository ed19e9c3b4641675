#include "execution/conflict_table.h"

#include <gtest/gtest.h>

#include <map>
#include <optional>
#include <random>

namespace quorate::execution {
namespace {

constexpr Resource kSlotPeriod = Resource{1} << 20;

TEST(ConflictTable, NeverHidesAWriteAndIsExactWhileWatched) {
  for (const size_t max_history_bytes : {kKiB, kMiB}) {
    std::mt19937 random(1);
    const auto draw_page = [&] { return random() % 8 + random() % 8 * kSlotPeriod; };
    ConflictTable table(max_history_bytes);
    std::map<Resource, Index> last_writes;
    std::optional<ConflictTable::Watch> watch;
    Index watched_index;
    for (Index index{1}; index < Index{20'000}; ++index) {
      const std::vector<Resource> pages{draw_page(), draw_page()};
      table.record_writes(pages, {}, index);
      for (const Resource page : pages) last_writes[page] = index;
      if (random() % 50 == 0) {
        watch ? watch.reset() : void(watch.emplace(table));
        watched_index = index;
      }
      const Resource page = draw_page();
      const Index snapshot_index = index - random() % std::min<uint64_t>(index.value, 60);
      const bool is_written = last_writes[page] > snapshot_index;
      const bool is_exact = watch && snapshot_index >= watched_index && max_history_bytes == kMiB;
      if (is_written || is_exact) {
        ASSERT_EQ(table.has_write_after({&page, 1}, snapshot_index), is_written) << index.value;
      }
    }
  }
}

TEST(ConflictTable, NeverHidesAWriteAcrossOverflowsAndDiscards) {
  std::mt19937 random(1);
  const auto draw_page = [&] { return random() % 32 + random() % 8 * kSlotPeriod; };
  ConflictTable table(kKiB / 4);
  std::multimap<Resource, Index> writes;
  std::deque<ConflictTable::Watch> watches;
  const auto is_written_after = [&](Resource page, Index index) {
    const auto [begin, end] = writes.equal_range(page);
    return begin != end && std::prev(end)->second > index;
  };
  for (Index index{1}; index < Index{20'000}; ++index) {
    std::vector<Resource> pages(random() % 50 == 0 ? 20 : random() % 3);
    std::ranges::generate(pages, draw_page);
    table.record_writes(pages, {}, index);
    for (const Resource page : pages) writes.emplace(page, index);
    if (index > Index{10} && random() % 500 == 0) {
      watches.clear();
      index = index - 10;
      table.discard_after(index);
      std::erase_if(writes, [&](const auto& write) { return write.second > index; });
    } else if (random() % 80 == 0) {
      watches.emplace_back(table);
    } else if (!watches.empty() && random() % 40 == 0) {
      watches.pop_front();
    }
    const Resource page = draw_page();
    const Index snapshot_index = index - random() % std::min<uint64_t>(index.value, 100);
    ASSERT_GE(table.has_write_after({&page, 1}, snapshot_index), is_written_after(page, snapshot_index))
        << index.value;
  }
}

TEST(ConflictTable, UnwrittenPageHasNoConflictPastTheHistory) {
  ConflictTable table(kKiB);
  Index index;
  for (const Resource written_page : {Resource{10}, 10 + kSlotPeriod}) {
    const std::vector<Resource> read_set{written_page ^ kSlotPeriod};
    table.record_writes(read_set, {}, ++index);
    const ConflictTable::Watch watch(table);
    const Index snapshot_index = index;
    for (int count = 0; count < 1000; ++count) table.record_writes({&written_page, 1}, {}, ++index);
    EXPECT_FALSE(table.has_write_after(read_set, snapshot_index));
  }
}

TEST(ConflictTable, OverlappingWatchesHaveNoFalseConflictPastTheHistory) {
  ConflictTable table(kKiB);
  Index index;
  const std::vector<Resource> read_set{10};
  const std::vector<Resource> write_set{10 + kSlotPeriod};
  const ConflictTable::Watch first_watch(table);
  table.record_writes(read_set, {}, ++index);
  const ConflictTable::Watch second_watch(table);
  const Index snapshot_index = index;
  for (int count = 0; count < 1000; ++count) table.record_writes(write_set, {}, ++index);
  EXPECT_FALSE(table.has_write_after(read_set, snapshot_index));
  EXPECT_TRUE(table.has_write_after(read_set, Index{}));
}

TEST(ConflictTable, FollowsPageSplits) {
  ConflictTable table(kMiB);
  const ConflictTable::Watch watch(table);
  const auto split_page = [&](Resource page, storage::PageNumber new_page, uint64_t index) {
    table.record_writes(std::vector<Resource>{page, new_page}, {&new_page, 1}, Index{index});
  };
  split_page(10, 20, 1);
  split_page(10, 21, 2);
  split_page(11, 22, 3);
  split_page(21, 23, 4);
  EXPECT_EQ(table.find_split_pages(std::vector<Resource>{10}, Index{1}), (std::vector<Resource>{21, 23}));
}

}  // namespace
}  // namespace quorate::execution
