#include "pgwire/server/request_loop_detector.h"

#include <gtest/gtest.h>

namespace quorate::pgwire {
namespace {

constexpr Duration kShortGap = RequestLoopDetector::kMaxGap / 2;
constexpr int kRequestCount = 20;

RequestLoopDetector make_detector_in_loop() {
  RequestLoopDetector detector;
  for (int count = 0; count < kRequestCount; ++count) detector.record_wait(kShortGap, 1);
  return detector;
}

TEST(RequestLoopDetectorTest, ExpectsTheNextRequestOfOneFastClient) {
  EXPECT_TRUE(make_detector_in_loop().expects_request());
}

TEST(RequestLoopDetectorTest, IgnoresClientsThatTakeTurns) {
  RequestLoopDetector detector;
  for (int count = 0; count < kRequestCount; ++count) {
    detector.record_wait(kShortGap, count % 2);
    EXPECT_FALSE(detector.expects_request());
  }
}

TEST(RequestLoopDetectorTest, ALongGapOrAnotherEventEndsTheLoop) {
  RequestLoopDetector detector = make_detector_in_loop();
  detector.record_wait(RequestLoopDetector::kMaxGap, 1);
  EXPECT_FALSE(detector.expects_request());
  detector = make_detector_in_loop();
  detector.record_wait(kShortGap, std::nullopt);
  EXPECT_FALSE(detector.expects_request());
}

}  // namespace
}  // namespace quorate::pgwire
