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
