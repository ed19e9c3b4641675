#include <gtest/gtest.h>

#include <random>

#include "testing/damaged_tree_check.h"

namespace quorate::sql::direct {
namespace {

TEST(BtreeCursorTest, FallsBackOnlyOnDamagedPages) {
  DamagedTreeCheck check;
  std::mt19937 random(1);
  int fallback_count = 0;
  for (int count = 0; count < 3000; ++count) {
    std::string input(600, '\0');
    std::ranges::generate(input, std::ref(random));
    const bool is_intact = count % 10 == 0;
    if (is_intact) input[1] = 0;
    const int input_fallback_count = check.check_input(input);
    ASSERT_TRUE(!is_intact || input_fallback_count == 0) << count;
    fallback_count += input_fallback_count;
  }
  EXPECT_GT(fallback_count, 1000);
}

}  // namespace
}  // namespace quorate::sql::direct
