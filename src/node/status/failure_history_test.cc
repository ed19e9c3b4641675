#include "node/status/failure_history.h"

#include <gtest/gtest.h>

namespace quorate::node {
namespace {

using std::chrono::minutes;
using std::chrono::seconds;

constexpr TimePoint kFirstFailureTime = TimePoint() + seconds(5);

FailureHistory make_history(Duration failure_interval) {
  FailureHistory history;
  history.record_failure(kFirstFailureTime);
  history.record_failure(kFirstFailureTime + failure_interval);
  return history;
}

TEST(FailureHistoryTest, IsolatedFailuresPredictNoOther) {
  FailureHistory history;
  history.record_failure(kFirstFailureTime);
  EXPECT_FALSE(history.is_failing_repeatedly(kFirstFailureTime));
  EXPECT_FALSE(make_history(minutes(11)).is_failing_repeatedly(kFirstFailureTime + minutes(11)));
}

TEST(FailureHistoryTest, RepeatedFailuresCountForTwiceTheirIntervalAndAtLeastAMinute) {
  EXPECT_TRUE(make_history(seconds(2)).is_failing_repeatedly(kFirstFailureTime + seconds(61)));
  EXPECT_FALSE(make_history(seconds(2)).is_failing_repeatedly(kFirstFailureTime + seconds(63)));
  EXPECT_TRUE(make_history(minutes(5)).is_failing_repeatedly(kFirstFailureTime + minutes(14)));
  EXPECT_FALSE(make_history(minutes(5)).is_failing_repeatedly(kFirstFailureTime + minutes(16)));
}

}  // namespace
}  // namespace quorate::node
