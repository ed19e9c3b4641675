#include "tools/bench/statistics.h"

#include <gtest/gtest.h>

#include "tools/bench/topology.h"

namespace quorate::bench {
namespace {

WriteRecord make_write(uint32_t due_ms, uint32_t latency_ms, bool is_acknowledged = true) {
  return {.due_us = due_ms * 1000, .latency_us = latency_ms * 1000, .is_acknowledged = is_acknowledged};
}

TEST(Statistics, PercentilesAreByNearestRank) {
  std::vector<uint32_t> durations_us(2000);
  for (uint32_t index = 0; index < 2000; ++index) durations_us[index] = (index * 7 % 2000 + 1) * 1000;
  const Distribution distribution = summarize_durations(durations_us);
  EXPECT_EQ(distribution.p50_ms, 1000);
  EXPECT_EQ(distribution.p99_ms, 1980);
  EXPECT_EQ(distribution.p999_ms, 1998);
  EXPECT_EQ(distribution.max_ms, 2000);
  EXPECT_EQ(summarize_durations({5000}).p50_ms, 5);
}

TEST(Statistics, LateAndAbandonedWritesCountAsLatencyButNotAsGoodput) {
  const std::deque<History> histories = {
      {.site = "a",
       .writes = {make_write(99, 1), make_write(100, 10), make_write(110, 1001), make_write(120, 5000, false),
                  make_write(200, 9000)}}};
  const WindowStatistics statistics = compute_statistics(histories, {100 * kMillisecond, 200 * kMillisecond});
  EXPECT_EQ(statistics.offered_count, 3);
  EXPECT_EQ(statistics.timely_count, 1);
  EXPECT_EQ(statistics.abandoned_count, 1);
  EXPECT_EQ(statistics.sites.at("a").commit.max_ms, 5000);
}

TEST(Statistics, AGapCountsWholeInEachWindowThatItOverlaps) {
  const AcknowledgementTimes times(
      {{.site = "a",
        .writes = {make_write(0, 10), make_write(10, 10), make_write(30, 700), make_write(735, 10)}}});
  const auto find_gap_ms = [&](Micros begin_ms, Micros end_ms) {
    return times.find_longest_gap("a", {begin_ms * kMillisecond, end_ms * kMillisecond}) / kMillisecond;
  };
  EXPECT_EQ(find_gap_ms(0, 20), 10);
  EXPECT_EQ(find_gap_ms(0, 100), 710);
  EXPECT_EQ(find_gap_ms(700, 740), 710);
  EXPECT_EQ(find_gap_ms(730, 745), 15);
  EXPECT_EQ(find_gap_ms(740, 2745), 2000);
}

TEST(Topology, FloorFollowsTheReachableVoters) {
  Topology topology{.round_trips = {{{"a", "b"}, 10}, {{"a", "c"}, 40}, {{"b", "c"}, 40}}};
  for (const auto& [sites, round_trip] : std::map(topology.round_trips))
    topology.round_trips[{sites.second, sites.first}] = round_trip;
  for (const std::string name : {"a1", "a2", "a3", "b1", "b2", "c1", "c2"}) {
    topology.config.nodes.push_back({.name = name, .site = name.substr(0, 1), .is_voter = name != "a3"});
  }
  const auto compute_floors = [&](const std::string& master,
                                  const std::vector<std::string>& reachable_nodes) {
    std::vector<Micros> floors;
    for (const char* site : {"a", "b", "c"})
      floors.push_back(topology.compute_floor(site, master, reachable_nodes).value_or(-1));
    return floors;
  };
  EXPECT_EQ(compute_floors("a1", {"a1", "a2", "b1", "b2", "c1", "c2"}), (std::vector<Micros>{10, 10, 40}));
  EXPECT_EQ(compute_floors("a1", {"a1", "a2", "a3", "b1", "c1"}), (std::vector<Micros>{40, 45, 45}));
  EXPECT_EQ(compute_floors("b1", {"b1", "b2", "c1", "c2"}), (std::vector<Micros>{45, 40, 40}));
  EXPECT_EQ(compute_floors("a1", {"a1", "a2", "a3", "b1"}), (std::vector<Micros>{-1, -1, -1}));
}

}  // namespace
}  // namespace quorate::bench
