#include "storage/pages/page_set.h"

#include <gtest/gtest.h>

#include <algorithm>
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

// The numbers span the boundary of two containers, which change between arrays and bitmaps.
TEST(PageSetTest, DenseSetMatchesOrderedSetAfterSerialization) {
  constexpr PageNumber kBase = 0xfffe'0000 - 10'000;
  std::mt19937 random(2);
  PageSet actual;
  std::set<PageNumber> expected;
  for (int step = 0; step < 200'000; ++step) {
    const PageNumber number = kBase + random() % 20'000;
    const bool is_growing = step / 50'000 % 2 == 0;
    if ((random() % 8 != 0) == is_growing) {
      ASSERT_EQ(actual.insert(number), expected.insert(number).second);
    } else {
      ASSERT_EQ(actual.erase(number), expected.erase(number) == 1);
    }
    if (step % 10'000 == 0) actual = PageSet::deserialize(actual.serialize());

    const PageNumber probe = kBase - 100 + random() % 20'200;
    const auto next = expected.lower_bound(probe);
    ASSERT_EQ(actual.get_page_count(), expected.size());
    ASSERT_EQ(actual.find_at_or_after(probe), next == expected.end() ? std::nullopt : std::optional(*next));
    ASSERT_EQ(actual.find_before(probe),
              next == expected.begin() ? std::nullopt : std::optional(*std::prev(next)));
  }
}

TEST(PageSetTest, RunsAtTheBoundsOfContainersSurviveSerializationAndSetOperations) {
  constexpr PageNumber kContainerSize = 1 << 16;
  std::mt19937 random(3);
  const auto make_set = [&](std::vector<bool>& members) {
    PageSet pages;
    for (int count = 0; count < 3; ++count) {
      const PageNumber length = 1 + random() % (random() % 4 == 0 ? 70'000 : 3000);
      const PageNumber end = (2 + random() % 3) * kContainerSize + (random() % 2 == 0 ? 0 : random() % 2000);
      pages.insert({end - length, end});
      std::fill(members.begin() + end - length, members.begin() + end, true);
    }
    return PageSet::deserialize(pages.serialize());
  };
  for (int round = 0; round < 100; ++round) {
    std::vector<bool> left(size_t{5} * kContainerSize);
    std::vector<bool> right(left.size());
    PageSet pages = make_set(left);
    const bool is_union = round % 2 == 0;
    is_union ? pages.insert(make_set(right)) : pages.erase(make_set(right));
    std::vector<PageNumber> expected;
    for (PageNumber number = 0; number < left.size(); ++number) {
      if (is_union ? left[number] || right[number] : left[number] && !right[number])
        expected.push_back(number);
    }
    ASSERT_EQ(pages.get_page_count(), expected.size());
    ASSERT_EQ(PageSet::deserialize(pages.serialize()).list_pages(), expected);
    const PageNumber first_number = random() % left.size();
    expected.erase(expected.begin(), std::ranges::lower_bound(expected, first_number));
    ASSERT_EQ(pages.list_pages(first_number), expected);
  }
}

TEST(PageSetTest, ScatteredPagesTakeOneBitEach) {
  constexpr PageNumber kPageCount = 1 << 22;
  PageSet pages = PageSet::deserialize(PageSet({{0, kPageCount}}).serialize());
  for (PageNumber number = 0; number < kPageCount; number += 2) pages.erase(number);
  EXPECT_LT(pages.get_used_bytes(), kPageCount / 8 * 101 / 100);
  EXPECT_LT(pages.serialize().size(), kPageCount / 8 * 101 / 100);
}

TEST(PageSetTest, MergesAdjacentRanges) {
  const PageSet pages({{1, 3}, {5, 7}, {3, 5}, {8, 9}});
  EXPECT_EQ(pages.get_ranges(), (std::vector<PageRange>{{1, 7}, {8, 9}}));
}

}  // namespace
}  // namespace quorate::storage
