#include "storage/pages/page_set.h"

#include <gtest/gtest.h>

#include <random>
#include <set>

namespace quorate::storage {
namespace {

TEST(PageSetTest, MatchesOrderedSet) {
  constexpr PageNumber kLimit = 200;
  std::mt19937 random(1);
  PageSet actual;
  std::set<PageNumber> expected;
  for (int step = 0; step < 20'000; ++step) {
    const PageNumber number = random() % kLimit;
    if (random() % 3 == 0) {
      const PageNumber end = number + random() % 5;
      actual.insert({number, end});
      for (PageNumber member = number; member < end; ++member) expected.insert(member);
    } else {
      actual.erase(number);
      expected.erase(number);
    }

    const PageNumber probe = random() % kLimit;
    const auto next = expected.lower_bound(probe);
    ASSERT_EQ(actual.get_page_count(), expected.size());
    ASSERT_EQ(actual.find_at_or_after(probe), next == expected.end() ? std::nullopt : std::optional(*next));
    ASSERT_EQ(actual.find_before(probe),
              next == expected.begin() ? std::nullopt : std::optional(*std::prev(next)));
  }
}

TEST(PageSetTest, MergesAdjacentRanges) {
  const PageSet pages({{1, 3}, {5, 7}, {3, 5}, {8, 9}});
  EXPECT_EQ(pages.get_ranges(), (std::vector<PageRange>{{1, 7}, {8, 9}}));
}

}  // namespace
}  // namespace quorate::storage
