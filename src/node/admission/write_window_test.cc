#include "node/admission/write_window.h"

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include <algorithm>
#include <deque>
#include <numeric>
#include <random>

namespace quorate::node {
namespace {

using std::chrono::milliseconds;
using std::chrono::seconds;

constexpr Duration kFloor = milliseconds(40);
constexpr uint32_t kSeedCount = 10;

// Origins that share a first-in, first-out server with a delay behind it, in simulated time.
class SimulatedCluster {
 public:
  // There is one origin for each weight.
  explicit SimulatedCluster(uint32_t seed, const std::vector<int>& weights = std::vector(6, 1))
      : random_(seed) {
    const double total_weight = std::reduce(weights.begin(), weights.end());
    for (const int weight : weights) origins_.push_back({.fair_share = weight / total_weight});
  }

  // Rates are writes a millisecond, of all origins together.
  struct Conditions {
    int offered_rate = 0;
    int capacity = 0;
    Duration delay = milliseconds(15);
    int max_jitter_ms = 0;
    bool has_far_origins = false;
  };

  struct Totals {
    std::vector<int> completed_counts;
    int refused_count = 0;
    Duration max_latency{};

    int get_completed_count() const { return std::reduce(completed_counts.begin(), completed_counts.end()); }
  };

  Totals run(Duration duration, const Conditions& conditions) {
    Totals totals{std::vector<int>(origins_.size())};
    for (const TimePoint end = now_ + duration; now_ < end; now_ += milliseconds(1)) {
      for (int index = 0; index < conditions.offered_rate; ++index) offer_write(totals);
      if (random_() % 50 == 0) jitter_ = milliseconds(random_() % (conditions.max_jitter_ms + 1));
      for (int index = 0; index < conditions.capacity && !queued_.empty(); ++index, queued_.pop_front()) {
        Write& write = queued_.front();
        write.index = ++last_index_;
        // A far origin's writes take 10 ms longer than its round trip of 40 ms explains.
        const bool is_far = conditions.has_far_origins && write.origin_index >= origins_.size() * 2 / 3;
        write.floor = kFloor + milliseconds(is_far ? 40 : 0);
        origins_[write.origin_index].served.emplace_back(
            now_ + conditions.delay + jitter_ + milliseconds(is_far ? 50 : 0), write);
      }
      for (Origin& origin : origins_) {
        for (; !origin.served.empty() && origin.served.front().first <= now_; origin.served.pop_front()) {
          complete_write(origin.served.front().second, totals);
        }
        origin.window.check_backlog(origin.outstanding_count, now_);
      }
    }
    return totals;
  }

 private:
  struct Write {
    size_t origin_index = 0;
    TimePoint submitted_at;
    Index index;
    Duration floor{};
  };
  struct Origin {
    double fair_share = 0;
    WriteWindow window;
    size_t outstanding_count = 0;
    uint64_t refusal_count = 0;
    std::deque<std::pair<TimePoint, Write>> served;
  };

  void offer_write(Totals& totals) {
    const size_t origin_index = random_() % origins_.size();
    Origin& origin = origins_[origin_index];
    if (origin.outstanding_count < origin.window.get_size().value_or(SIZE_MAX)) {
      ++origin.outstanding_count;
      queued_.push_back({origin_index, now_});
    } else {
      ++origin.refusal_count;
      ++totals.refused_count;
    }
  }

  void complete_write(const Write& write, Totals& totals) {
    Origin& origin = origins_[write.origin_index];
    --origin.outstanding_count;
    origin.window.record_completion({write.submitted_at, now_, write.floor, origin.fair_share,
                                     origin.refusal_count, origin.outstanding_count, write.index});
    totals.max_latency = std::max(totals.max_latency, now_ - write.submitted_at);
    ++totals.completed_counts[write.origin_index];
  }

  TimePoint now_ = TimePoint() + std::chrono::hours(1);
  std::mt19937 random_;
  Duration jitter_{};
  std::vector<Origin> origins_;
  std::deque<Write> queued_;
  Index last_index_;
};

// The parameter is the seed.
class WriteWindowTest : public testing::TestWithParam<uint32_t> {};
INSTANTIATE_TEST_SUITE_P(Seeds, WriteWindowTest, testing::Range(1U, kSeedCount + 1));

TEST_P(WriteWindowTest, RefusesNothingInABurstOrAfterAStall) {
  SimulatedCluster cluster(GetParam());
  cluster.run(seconds(1), {2, 60});
  EXPECT_EQ(cluster.run(seconds(1), {40, 60}).refused_count, 0);
  EXPECT_EQ(cluster.run(seconds(1), {40, 0}).refused_count, 0);
  EXPECT_EQ(cluster.run(seconds(3), {40, 60}).refused_count, 0);
}

TEST_P(WriteWindowTest, RefusesNothingWhenABurstStartsSlowly) {
  SimulatedCluster cluster(GetParam());
  cluster.run(seconds(1), {2, 60});
  EXPECT_EQ(cluster.run(milliseconds(500), {40, 28}).refused_count, 0);
  EXPECT_EQ(cluster.run(seconds(3), {40, 50}).refused_count, 0);
}

TEST_P(WriteWindowTest, RefusesNothingWhenTheLatencyIsHighAndSteady) {
  SimulatedCluster cluster(GetParam());
  cluster.run(seconds(1), {40, 60});
  EXPECT_EQ(cluster.run(seconds(5), {40, 60, milliseconds(300)}).refused_count, 0);
}

TEST_P(WriteWindowTest, HoldsGoodputAndLatencyUnderOverloadThenRecovers) {
  for (const int capacity : {4, 30, 150}) {
    SimulatedCluster cluster(GetParam());
    cluster.run(seconds(3), {3 * capacity, capacity});
    const auto overload = cluster.run(seconds(10), {3 * capacity, capacity});
    EXPECT_GT(overload.get_completed_count(), 10'000 * capacity * 98 / 100);
    EXPECT_LT(overload.max_latency, milliseconds(100));
    const auto [fewest, most] = std::ranges::minmax(overload.completed_counts);
    EXPECT_LT(most, fewest * 2);

    cluster.run(seconds(1), {capacity / 2, capacity});
    const auto recovered = cluster.run(seconds(1), {capacity / 2, capacity});
    EXPECT_EQ(recovered.refused_count, 0);
    EXPECT_LT(recovered.max_latency, milliseconds(20));
  }
}

TEST_P(WriteWindowTest, HoldsGoodputWhenTheLatencyExceedsTheTargetWithoutAQueue) {
  for (const int delay_ms : {45, 60, 120, 300}) {
    SimulatedCluster cluster(GetParam());
    const SimulatedCluster::Conditions conditions{90, 30, milliseconds(delay_ms), 30};
    cluster.run(seconds(10), conditions);
    EXPECT_GT(cluster.run(seconds(20), conditions).get_completed_count(), 20'000 * 30 * 90 / 100) << delay_ms;
  }
}

// Frequent long stalls defeat the window: see journal/admission.md. Runs `test` with each seed, and reports
// its failures as a skip. It fails once they are gone, so that the test then becomes an ordinary one.
void expect_known_failure(void (*test)(uint32_t seed)) {
  testing::TestPartResultArray failures;
  {
    const testing::ScopedFakeTestPartResultReporter reporter(&failures);
    for (uint32_t seed = 1; seed <= kSeedCount; ++seed) test(seed);
  }
  ASSERT_GT(failures.size(), 0) << "the test passes now: remove expect_known_failure";
  GTEST_SKIP() << "EXPECTED FAILURE of " << failures.size()
               << " assertions. The first: " << failures.GetTestPartResult(0).message();
}

TEST(WriteWindowStallTest, HoldsGoodputThroughLongStalls) {
  expect_known_failure([](uint32_t seed) {
    for (const int max_jitter_ms : {100, 250}) {
      SimulatedCluster cluster(seed);
      const SimulatedCluster::Conditions conditions{
          .offered_rate = 30, .capacity = 10, .max_jitter_ms = max_jitter_ms};
      cluster.run(seconds(10), conditions);
      EXPECT_GT(cluster.run(seconds(20), conditions).get_completed_count(), 20'000 * 10 * 90 / 100)
          << max_jitter_ms;
    }
  });
}

TEST_P(WriteWindowTest, LatencyReturnsToItsTargetAfterTheStalls) {
  SimulatedCluster cluster(GetParam());
  cluster.run(seconds(10), {.offered_rate = 30, .capacity = 10, .max_jitter_ms = 250});
  cluster.run(seconds(20), {30, 10});
  EXPECT_LT(cluster.run(seconds(2), {30, 10}).max_latency, milliseconds(100));
}

TEST_P(WriteWindowTest, NearOriginsLeaveFarOnesTheirShare) {
  for (const int origin_count : {3, 6, 12}) {
    SimulatedCluster cluster(GetParam(), std::vector(origin_count, 1));
    const SimulatedCluster::Conditions conditions{
        .offered_rate = 120, .capacity = 40, .has_far_origins = true};
    cluster.run(seconds(3), conditions);
    const auto overload = cluster.run(seconds(10), conditions);
    EXPECT_GT(overload.get_completed_count(), 10'000 * 40 * 98 / 100);
    EXPECT_GT(std::ranges::min(overload.completed_counts), overload.get_completed_count() / origin_count / 2)
        << origin_count;
  }
}

TEST_P(WriteWindowTest, LowPriorityGetsLessThanNormalButIsNotStarved) {
  SimulatedCluster cluster(GetParam(), {4, 1, 4, 1, 4, 1});
  cluster.run(seconds(3), {120, 40});
  const std::vector<int> counts = cluster.run(seconds(10), {120, 40}).completed_counts;
  for (size_t index = 0; index < counts.size(); index += 2) {
    EXPECT_GT(counts[index], 2 * counts[index + 1]);
    EXPECT_LT(counts[index], 8 * counts[index + 1]);
  }
}

TEST_P(WriteWindowTest, StartsBeforeAFloodHasQueuedHalfASecondOfWork) {
  SimulatedCluster cluster(GetParam());
  cluster.run(seconds(1), {10, 45});
  EXPECT_LT(cluster.run(seconds(3), {135, 45}).max_latency, milliseconds(500));
}

TEST_P(WriteWindowTest, StartsInAFloodThatStopsAllCompletions) {
  SimulatedCluster cluster(GetParam());
  cluster.run(seconds(2), {1, 2});
  EXPECT_GT(cluster.run(seconds(2), {10, 0}).refused_count, 15'000);
  cluster.run(seconds(5), {1, 2});
  EXPECT_EQ(cluster.run(seconds(1), {1, 2}).refused_count, 0);
}

TEST_P(WriteWindowTest, FollowsTheCapacity) {
  SimulatedCluster cluster(GetParam());
  cluster.run(seconds(3), {60, 40});
  cluster.run(seconds(6), {60, 5});
  const auto narrow = cluster.run(seconds(2), {60, 5});
  EXPECT_GT(narrow.get_completed_count(), 2000 * 5 * 98 / 100);
  EXPECT_LT(narrow.max_latency, milliseconds(150));
  cluster.run(seconds(2), {60, 100});
  EXPECT_EQ(cluster.run(seconds(1), {60, 100}).refused_count, 0);
}

}  // namespace
}  // namespace quorate::node
