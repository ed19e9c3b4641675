#include "node/admission/lag_monitor.h"

#include <gtest/gtest.h>

namespace quorate::node {
namespace {

using std::chrono::milliseconds;

constexpr TimePoint kStart = TimePoint() + std::chrono::hours(1);

TEST(LagMonitorTest, OwnLagIsTheAgeOfTheOldestProbeThatIsNotInstalled) {
  LagMonitor monitor;
  monitor.record_probe({Index{10}}, kStart);
  // It was sent 10 ms after the first, and waited 15 ms on the link.
  monitor.record_probe({.installed_index = Index{20}, .send_time_us = 10'000}, kStart + milliseconds(25));
  const std::optional<Duration> lag = monitor.update_own_lag(Index{15}, kStart + milliseconds(40));
  EXPECT_EQ(std::chrono::round<milliseconds>(lag.value()), milliseconds(30));
  EXPECT_EQ(monitor.update_own_lag(Index{20}, kStart + milliseconds(50)), std::nullopt);
  EXPECT_EQ(std::chrono::round<milliseconds>(monitor.get_own_lag()), milliseconds(15));
  monitor.update_own_lag(Index{20}, kStart + std::chrono::seconds(1));
  EXPECT_EQ(monitor.get_own_lag(), Duration());
}

TEST(LagMonitorTest, QuorumLagIgnoresVotersThatNoQuorumNeeds) {
  const std::vector<NodeConfig> nodes = {
      {.name = "a1", .site = "a"}, {.name = "b1", .site = "b"}, {.name = "c1", .site = "c"}};
  const consensus::Quorum quorum({consensus::make_membership(nodes)});
  LagMonitor monitor;
  monitor.record_follower_lag(make_node_id(nodes[1]), milliseconds(30));
  monitor.record_follower_lag(make_node_id(nodes[2]), milliseconds(900));
  EXPECT_EQ(monitor.make_probe({}, quorum, [](NodeId) { return true; }, kStart).quorum_lag_us, 30'000);
  monitor.make_probe({}, quorum, [&](NodeId node) { return node != make_node_id(nodes[1]); }, kStart);
  EXPECT_EQ(monitor.get_quorum_lag(kStart), milliseconds(900));
  EXPECT_EQ(monitor.get_quorum_lag(kStart + std::chrono::seconds(1)), Duration());
}

}  // namespace
}  // namespace quorate::node
