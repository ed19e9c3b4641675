#include "node/admission/overload_controller.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <deque>
#include <numeric>
#include <random>

namespace quorate::node {
namespace {

using std::chrono::milliseconds;
using std::chrono::seconds;

constexpr uint32_t kSeedCount = 10;

// Origins that share a first-in, first-out server with a delay behind it, in simulated time. Each write has
// its own connection, so none can be paused.
class SimulatedCluster {
 public:
  // There is one origin for each priority.
  explicit SimulatedCluster(uint32_t seed,
                            const std::vector<Priority>& priorities = std::vector(6, Priority::kNormal))
      : random_(seed) {
    for (const Priority priority : priorities) origins_.push_back({OverloadController(priority)});
  }

  // Rates are writes a millisecond, of all origins together.
  struct Conditions {
    int offered_rate = 0;
    int capacity = 0;
    Duration delay = milliseconds(15);
    int max_jitter_ms = 0;
    bool has_far_origins = false;
    int max_stall_ms = 0;  // Of the server, about twice a second.
  };

  struct Totals {
    std::vector<int> completed_counts;
    int refused_count = 0;
    Duration max_latency{};
    int capacity = 0;

    int get_completed_count() const { return std::reduce(completed_counts.begin(), completed_counts.end()); }
  };

  Totals run(Duration duration, const Conditions& conditions) {
    Totals totals{std::vector<int>(origins_.size())};
    for (const TimePoint end = now_ + duration; now_ < end; now_ += milliseconds(1)) {
      for (int index = 0; index < conditions.offered_rate; ++index) offer_write(totals);
      if (random_() % 50 == 0) jitter_ = milliseconds(random_() % (conditions.max_jitter_ms + 1));
      if (conditions.max_stall_ms > 0 && random_() % 500 == 0)
        stalled_until_ = now_ + milliseconds(random_() % conditions.max_stall_ms);
      const int capacity = now_ < stalled_until_ ? 0 : conditions.capacity;
      totals.capacity += capacity;
      for (int index = 0; index < capacity && !queued_.empty(); ++index, queued_.pop_front()) {
        Write& write = queued_.front();
        write.index = ++last_index_;
        // A far origin's writes take 10 ms longer than its round trip of 40 ms explains.
        const bool is_far = conditions.has_far_origins && write.origin_index >= origins_.size() * 2 / 3;
        write.queue_delay = now_ - write.submitted_at + milliseconds(is_far ? 10 : 0);
        origins_[write.origin_index].served.emplace_back(
            now_ + conditions.delay + jitter_ + milliseconds(is_far ? 50 : 0), write);
      }
      for (Origin& origin : origins_) {
        for (; !origin.served.empty() && origin.served.front().first <= now_; origin.served.pop_front()) {
          complete_write(origin.served.front().second, totals);
        }
        if (now_.time_since_epoch() % milliseconds(10) != Duration()) continue;
        origin.controller.update_limit(
            {origin.outstanding_count, origin.outstanding_count, origin.refusal_count, true,
             std::ranges::any_of(origins_, &Origin::is_refusing), origins_.size()},
            now_);
      }
    }
    return totals;
  }

 private:
  struct Write {
    size_t origin_index = 0;
    TimePoint submitted_at;
    Duration queue_delay{};
    Index index;
  };
  struct Origin {
    bool is_refusing() const { return controller.get_limit() && controller.get_limit()->refuses; }

    OverloadController controller;
    size_t outstanding_count = 0;
    uint64_t refusal_count = 0;
    std::deque<std::pair<TimePoint, Write>> served;
  };

  void offer_write(Totals& totals) {
    const size_t origin_index = random_() % origins_.size();
    Origin& origin = origins_[origin_index];
    if (!origin.is_refusing() || origin.outstanding_count < origin.controller.get_limit()->write_count) {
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
    origin.controller.record_completion({write.submitted_at, now_, write.queue_delay, write.index});
    totals.max_latency = std::max(totals.max_latency, now_ - write.submitted_at);
    ++totals.completed_counts[write.origin_index];
  }

  TimePoint now_ = TimePoint() + std::chrono::hours(1);
  std::mt19937 random_;
  Duration jitter_{};
  std::vector<Origin> origins_;
  std::deque<Write> queued_;
  TimePoint stalled_until_;
  Index last_index_;
};

// The parameter is the seed.
class OverloadControllerTest : public testing::TestWithParam<uint32_t> {};
INSTANTIATE_TEST_SUITE_P(Seeds, OverloadControllerTest, testing::Range(1U, kSeedCount + 1));

TEST_P(OverloadControllerTest, RefusesNothingInABurstOrAfterAStall) {
  SimulatedCluster cluster(GetParam());
  cluster.run(seconds(1), {2, 60});
  EXPECT_EQ(cluster.run(seconds(1), {40, 60}).refused_count, 0);
  EXPECT_EQ(cluster.run(seconds(1), {40, 0}).refused_count, 0);
  EXPECT_EQ(cluster.run(seconds(3), {40, 60}).refused_count, 0);
}

TEST_P(OverloadControllerTest, RefusesNothingWhenABurstStartsSlowly) {
  SimulatedCluster cluster(GetParam());
  cluster.run(seconds(1), {2, 60});
  EXPECT_EQ(cluster.run(milliseconds(500), {40, 28}).refused_count, 0);
  EXPECT_EQ(cluster.run(seconds(3), {40, 50}).refused_count, 0);
}

TEST_P(OverloadControllerTest, RefusesNothingWhenTheLatencyIsHighAndSteady) {
  SimulatedCluster cluster(GetParam());
  cluster.run(seconds(1), {40, 60});
  EXPECT_EQ(cluster.run(seconds(5), {40, 60, milliseconds(300)}).refused_count, 0);
}

TEST_P(OverloadControllerTest, HoldsGoodputAndLatencyUnderOverloadThenRecovers) {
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

TEST_P(OverloadControllerTest, HoldsGoodputWhenTheLatencyExceedsTheTargetWithoutAQueue) {
  for (const int delay_ms : {45, 60, 120, 300}) {
    SimulatedCluster cluster(GetParam());
    const SimulatedCluster::Conditions conditions{90, 30, milliseconds(delay_ms), 30};
    cluster.run(seconds(10), conditions);
    EXPECT_GT(cluster.run(seconds(20), conditions).get_completed_count(), 20'000 * 30 * 90 / 100) << delay_ms;
  }
}

TEST_P(OverloadControllerTest, HoldsGoodputThroughLongStalls) {
  for (const int max_jitter_ms : {100, 250}) {
    SimulatedCluster cluster(GetParam());
    const SimulatedCluster::Conditions conditions{
        .offered_rate = 30, .capacity = 10, .max_jitter_ms = max_jitter_ms};
    cluster.run(seconds(10), conditions);
    EXPECT_GT(cluster.run(seconds(20), conditions).get_completed_count(), 20'000 * 10 * 90 / 100)
        << max_jitter_ms;
  }
}

TEST_P(OverloadControllerTest, HoldsGoodputThroughStallsOfTheMaster) {
  for (const int max_stall_ms : {100, 250}) {
    SimulatedCluster cluster(GetParam());
    const SimulatedCluster::Conditions conditions{
        .offered_rate = 30, .capacity = 10, .max_stall_ms = max_stall_ms};
    cluster.run(seconds(10), conditions);
    const auto totals = cluster.run(seconds(20), conditions);
    EXPECT_GT(totals.get_completed_count(), totals.capacity * 95 / 100) << max_stall_ms;
  }
}

TEST_P(OverloadControllerTest, LatencyReturnsToItsTargetAfterTheStalls) {
  SimulatedCluster cluster(GetParam());
  cluster.run(seconds(10), {.offered_rate = 30, .capacity = 10, .max_jitter_ms = 250});
  cluster.run(seconds(20), {30, 10});
  EXPECT_LT(cluster.run(seconds(2), {30, 10}).max_latency, milliseconds(100));
}

TEST_P(OverloadControllerTest, NearOriginsLeaveFarOnesTheirShare) {
  for (const int origin_count : {3, 6, 12}) {
    SimulatedCluster cluster(GetParam(), std::vector(origin_count, Priority::kNormal));
    const SimulatedCluster::Conditions conditions{
        .offered_rate = 120, .capacity = 40, .has_far_origins = true};
    cluster.run(seconds(3), conditions);
    const auto overload = cluster.run(seconds(10), conditions);
    EXPECT_GT(overload.get_completed_count(), 10'000 * 40 * 98 / 100);
    EXPECT_GT(std::ranges::min(overload.completed_counts), overload.get_completed_count() / origin_count / 2)
        << origin_count;
  }
}

TEST_P(OverloadControllerTest, LowPriorityGetsLessThanNormalButIsNotStarved) {
  using enum Priority;
  SimulatedCluster cluster(GetParam(), {kNormal, kLow, kNormal, kLow, kNormal, kLow});
  cluster.run(seconds(3), {120, 40});
  const std::vector<int> counts = cluster.run(seconds(10), {120, 40}).completed_counts;
  for (size_t index = 0; index < counts.size(); index += 2) {
    EXPECT_GT(counts[index], 2 * counts[index + 1]);
    EXPECT_LT(counts[index], 8 * counts[index + 1]);
  }
}

TEST_P(OverloadControllerTest, StartsBeforeAFloodHasQueuedHalfASecondOfWork) {
  SimulatedCluster cluster(GetParam());
  cluster.run(seconds(1), {10, 45});
  EXPECT_LT(cluster.run(seconds(3), {135, 45}).max_latency, milliseconds(500));
}

TEST_P(OverloadControllerTest, StartsInAFloodThatStopsAllCompletions) {
  SimulatedCluster cluster(GetParam());
  cluster.run(seconds(2), {1, 2});
  EXPECT_GT(cluster.run(seconds(2), {10, 0}).refused_count, 15'000);
  cluster.run(seconds(5), {1, 2});
  EXPECT_EQ(cluster.run(seconds(1), {1, 2}).refused_count, 0);
}

TEST_P(OverloadControllerTest, FollowsTheCapacity) {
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
