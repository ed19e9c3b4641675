#include "execution/reusable_sequence_values.h"

#include <gtest/gtest.h>

#include "base/temporary_directory.h"
#include "execution/attempt.h"
#include "sql/schema/schema_cache.h"

namespace quorate::execution {
namespace {

using Values = std::vector<int64_t>;

constexpr std::string_view kName = "serial_1";

class ReusableSequenceValuesTest : public ::testing::Test {
 protected:
  Values run_attempt(ReusableSequenceValues& task_values, size_t draw_count, std::string_view name = kName) {
    task_values.begin_attempt();
    Values values(draw_count);
    for (int64_t& value : values) value = task_values.draw_value(records_, name);
    return values;
  }

  TemporaryDirectory directory_;
  storage::RecordStore store_{directory_.get_path(), 16 * kMiB};
  RecordState records_{store_};
  ReusableSequenceValues first_task_;
  ReusableSequenceValues second_task_;
};

TEST_F(ReusableSequenceValuesTest, LaterAttemptReusesOnlyTheValuesOfItsTaskAndSequence) {
  EXPECT_EQ(run_attempt(first_task_, 2), (Values{1, 2}));
  EXPECT_EQ(run_attempt(second_task_, 2), (Values{3, 4}));
  EXPECT_EQ(run_attempt(first_task_, 3), (Values{1, 2, 5}));
  EXPECT_EQ(run_attempt(first_task_, 1), (Values{1}));
  EXPECT_EQ(run_attempt(second_task_, 3), (Values{3, 4, 6}));
  EXPECT_EQ(run_attempt(second_task_, 1, "serial_2"), (Values{1}));
  EXPECT_EQ(run_attempt(first_task_, 4), (Values{1, 2, 5, 7}));
}

TEST_F(ReusableSequenceValuesTest, ValuesPastTheLimitOfRangesAreNew) {
  constexpr int64_t kDrawCount = 20'000;
  for (int64_t index = 0; index < kDrawCount; ++index) {
    first_task_.draw_value(records_, kName);
    second_task_.draw_value(records_, kName);
  }
  const Values values = run_attempt(first_task_, kDrawCount);
  EXPECT_EQ(values[16'383], 32'767);
  EXPECT_EQ(values[16'384], 2 * kDrawCount + 1);
  EXPECT_EQ(std::ranges::adjacent_find(values, std::greater_equal()), values.end());
}

TEST_F(ReusableSequenceValuesTest, SetvalNeverFollowsAReusedValue) {
  run_attempt(first_task_, 1);
  EXPECT_EQ(run_attempt(first_task_, 1), (Values{1}));
  EXPECT_THROW(first_task_.draw_value(records_, sql::kSequenceNameCounter), AttemptStale);
  for (const int64_t value : {2, 3}) {
    EXPECT_EQ(run_attempt(first_task_, 1), (Values{value}));
    EXPECT_EQ(first_task_.draw_value(records_, sql::kSequenceNameCounter), value - 1);
  }
}

}  // namespace
}  // namespace quorate::execution
