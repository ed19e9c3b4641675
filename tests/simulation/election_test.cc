#include "consensus/timing.h"
#include "tests/simulation/cluster_fixture.h"

namespace quorate::simulation {
namespace {

using consensus::Core;
using consensus::Role;

// All times are simulated, so these bounds are properties of the protocol, not of the machine.
class ElectionTest : public ClusterTest {
 protected:
  void form_with_master_a1(uint64_t seed = 1) {
    form_cluster(kSixVoters, seed);
    move_mastership("a1");
    cluster_->set_write_load(2ms);
    cluster_->run_for(200ms);
  }

  void expect_no_election(Duration duration) {
    const Term term = get_master().get_core().get_term();
    cluster_->run_for(duration);
    EXPECT_EQ(get_master().get_core().get_term(), term);
  }

  // Returns the time until a node other than `old_master` is master.
  Duration measure_failover(const Node& old_master) {
    const TimePoint start = cluster_->get_time();
    cluster_->run_until(
        [&] { return cluster_->find_master() != nullptr && cluster_->find_master() != &old_master; }, 10s);
    return cluster_->get_time() - start;
  }
};

TEST_F(ElectionTest, NewClusterHasWellPlacedMasterWithinTwoSeconds) {
  for (uint64_t seed = 0; seed < 20; ++seed) {
    cluster_.emplace(seed, kSixVoters);
    cluster_->start_processes(kSixVoters);
    cluster_->run_for(2s);
    EXPECT_NE(get_master().get_config().site, "c") << "seed " << seed;
    expect_no_election(3s);
  }
}

TEST_F(ElectionTest, MasterLeavesADistantSiteUnderLoad) {
  for (const Duration delay : {200ms, 300ms, 550ms}) {
    form_with_master_a1();
    // A sudden rise would cause an election.
    for (Duration& site_delay = get_network().options.site_a_delay; site_delay < delay; site_delay += 50ms)
      cluster_->run_for(200ms);
    cluster_->set_write_load(20ms);
    cluster_->run_for(2s);
    ASSERT_EQ(get_master().get_config().site, "a");
    cluster_->run_for(45s);
    EXPECT_NE(get_master().get_config().site, "a") << delay / 1ms;
  }
}

TEST_F(ElectionTest, SiteLossEndsInOneElectionWithin650Milliseconds) {
  Duration longest{};
  for (uint64_t seed = 0; seed < 40; ++seed) {
    form_with_master_a1(seed);
    const Term term = get_master().get_core().get_term();
    // The survivors' logs end at different indexes, in an order that varies with the seed.
    for (const char* name : {"b1", "b2", "c1", "c2"}) {
      cluster_->run_for(cluster_->environment.scheduler.draw_duration(0ms, 4ms));
      if (cluster_->environment.scheduler.draw_chance(0.5)) cluster_->cut_links("a1", name);
    }
    cluster_->isolate_nodes("a1 a2");
    longest = std::max(longest, measure_failover(get_node("a1")));
    EXPECT_EQ(get_master().get_core().get_term(), term + 1) << "seed " << seed;
    EXPECT_TRUE(cluster_->commit_write(150ms)) << "seed " << seed;
  }
  RecordProperty("longest_election_ms", static_cast<int>(longest / 1ms));
  EXPECT_LT(longest, 650ms);
}

TEST_F(ElectionTest, PacketLossCausesNoElection) {
  form_with_master_a1();
  get_network().options.stall_probability = 0.02;
  cluster_->set_write_load(20ms);
  expect_no_election(60s);
}

TEST_F(ElectionTest, ShortStallOfTheMasterCausesNoElection) {
  form_with_master_a1();
  for (int round = 0; round < 10; ++round) {
    get_node("a1").pause_process();
    cluster_->run_for(200ms);
    get_node("a1").resume_process();
    expect_no_election(310ms);
  }
  EXPECT_EQ(&get_master(), &get_node("a1"));
}

TEST_F(ElectionTest, ClockJumpsCauseNoElection) {
  form_with_master_a1();
  for (const Duration jump : {1h, -2h}) {
    for (Node* node : cluster_->get_all_nodes()) node->conditions.clock_offset += jump;
    expect_no_election(2s);
  }
}

TEST_F(ElectionTest, LongCommandOnFollowersCausesNoElection) {
  form_with_master_a1();
  cluster_->set_write_load(500ms);
  for (Node* node : cluster_->get_nodes("a2 b1 b2 c1 c2")) node->conditions.is_executor_stopped = true;
  expect_no_election(60s);
}

TEST_F(ElectionTest, SaturatedLinksCauseNoElection) {
  form_with_master_a1();
  get_network().options.site_bytes_per_second = 2.5e6;
  cluster_->set_write_load(5ms, 32 * kKiB);
  expect_no_election(5s);
}

TEST_F(ElectionTest, NodeThatReachesOnlyFollowersCausesNoElectionAndStaysCurrent) {
  form_with_master_a1();
  cluster_->cut_links("a1", "c1");
  expect_no_election(3s);
  const Index index = cluster_->get_commit_index();
  expect_no_election(200ms);
  EXPECT_GE(get_node("c1").get_applied_index(), index);
}

TEST_F(ElectionTest, MasterThatReachesOneFollowerIsReplaced) {
  form_with_master_a1();
  cluster_->cut_links("a1", "b1 b2 c1 c2");
  EXPECT_LT(measure_failover(get_node("a1")), 2s);
  EXPECT_TRUE(cluster_->commit_write(1s));
}

TEST_F(ElectionTest, MasterThatCannotReceiveResigns) {
  form_with_master_a1();
  for (const Node* node : cluster_->get_nodes("a2 b1 b2 c1 c2"))
    get_network().cut_link(node->get_id(), get_node("a1").get_id());
  EXPECT_LT(measure_failover(get_node("a1")), 1500ms);
  EXPECT_FALSE(get_node("a1").has_role(Role::kMaster));
}

TEST_F(ElectionTest, IsolatedMasterDropsItsUncommittedWritesAndRejoins) {
  form_with_master_a1();
  cluster_->isolate_nodes("a1");
  const LogPosition lost_write = *get_node("a1").submit_write(0);
  cluster_->run_for(2s);
  EXPECT_TRUE(get_node("a1").has_flushed(lost_write));
  get_network().heal_all_links();
  expect_convergence();
  EXPECT_FALSE(get_node("a1").has_flushed(lost_write));
}

TEST_F(ElectionTest, MasterWithHungDiskIsReplaced) {
  form_with_master_a1();
  get_node("a1").conditions.is_disk_hung = true;
  EXPECT_LT(measure_failover(get_node("a1")), 2s);
  EXPECT_TRUE(cluster_->commit_write(1s));
}

TEST_F(ElectionTest, MasterLeavesASiteWithSlowDisksAndReturnsOnce) {
  cluster_.emplace(1, kSixVoters);
  cluster_->environment.options.preferred_master_site = "a";
  start_and_settle(kSixVoters);
  ASSERT_EQ(get_master().get_config().site, "a");
  cluster_->set_write_load(20ms);
  cluster_->run_for(consensus::kPlacementCooldown);
  const Term first_term = get_master().get_core().get_term();
  // The disks are slow for 10 s of every 30.
  for (int round = 0; round < 3; ++round) {
    for (Node* node : cluster_->get_nodes("a1 a2")) node->conditions.min_flush_time = 300ms;
    cluster_->run_for(5s);
    EXPECT_NE(get_master().get_config().site, "a");
    EXPECT_LT(measure_longest_commit_gap(5s), 100ms);
    for (Node* node : cluster_->get_nodes("a1 a2")) node->conditions = {};
    cluster_->run_for(20s);
    EXPECT_EQ(get_master().get_core().get_term(), first_term + 1);
  }
  cluster_->run_for(consensus::kSlowDiskHoldPeriod);
  EXPECT_EQ(get_master().get_config().site, "a");
  EXPECT_EQ(get_master().get_core().get_term(), first_term + 2);
}

TEST_F(ElectionTest, MasterLeavesASaturatedDiskWhoseFlushesTakeUnder100Ms) {
  form_with_master_a1();
  cluster_->set_write_load(20ms);
  cluster_->run_for(consensus::kPlacementCooldown);
  for (Node* node : cluster_->get_nodes("a1 a2")) node->conditions.min_flush_time = 70ms;
  cluster_->run_for(5s);
  EXPECT_NE(get_master().get_config().site, "a");
}

TEST_F(ElectionTest, NewMasterLeavesASlowDiskWithin3Seconds) {
  form_with_master_a1();
  move_mastership("a2");
  cluster_->set_write_load(20ms);
  for (Node* node : cluster_->get_nodes("a1 a2")) node->conditions.min_flush_time = 100ms;
  cluster_->run_for(3s);
  EXPECT_NE(get_master().get_config().site, "a");
}

TEST_F(ElectionTest, MasterLeavesASlowDiskAlthoughACommandDoesNotEnd) {
  form_with_master_a1();
  cluster_->set_write_load(20ms);
  for (Node* node : cluster_->get_nodes("a1 a2"))
    node->conditions = {.min_flush_time = 100ms, .pause_time = 60s};
  cluster_->run_for(3500ms);
  EXPECT_NE(get_master().get_config().site, "a");
}

TEST_F(ElectionTest, MasterWhoseBatchesDoNotArriveResigns) {
  form_with_master_a1();
  const NodeId master_id = get_master().get_id();
  const NodeId neighbour_id = get_node("a2").get_id();
  get_network().should_drop = [&](NodeId from, NodeId to, const consensus::Message& message) {
    return from == master_id && to != neighbour_id && consensus::uses_replication_channel(message);
  };
  EXPECT_TRUE(cluster_->commit_write(consensus::kDeliveryTimeout + 2s)) << cluster_->describe_nodes();
}

TEST_F(ElectionTest, MasterStaysWhileItsFollowersExecuteALongCommand) {
  form_with_master_a1();
  const Term term = get_master().get_core().get_term();
  for (Node* node : cluster_->get_nodes("a2 b1 b2 c1 c2")) node->conditions.is_executor_stopped = true;
  cluster_->set_write_load(20ms, kMiB / 2);
  cluster_->run_for(3 * consensus::kDeliveryTimeout);
  EXPECT_EQ(get_master().get_core().get_term(), term);
}

TEST_F(ElectionTest, MasterStaysWhenAllDisksAreSlowOrItsOwnStallsBriefly) {
  form_with_master_a1();
  cluster_->set_write_load(20ms);
  cluster_->run_for(consensus::kPlacementCooldown);
  const Term term = get_master().get_core().get_term();
  for (int round = 0; round < 5; ++round) {
    get_master().conditions.min_flush_time = 500ms;
    cluster_->run_for(1s);
    get_master().conditions = {};
    cluster_->run_for(2s);
  }
  for (Node* node : cluster_->get_all_nodes()) node->conditions.min_flush_time = 120ms;
  cluster_->run_for(20s);
  EXPECT_EQ(get_master().get_core().get_term(), term);
}

TEST_F(ElectionTest, MasterWithHungSequencerIsReplaced) {
  form_with_master_a1();
  get_node("a1").conditions.is_healthy = false;
  EXPECT_LT(measure_failover(get_node("a1")), 200ms);
  EXPECT_TRUE(cluster_->commit_write(1s));
}

TEST_F(ElectionTest, ShutdownHandsOverWithAShortGap) {
  form_with_master_a1();
  get_node("a1").run_input([](Core& core) { core.prepare_shutdown(); });
  const Duration gap = measure_longest_commit_gap(1s);
  RecordProperty("gap_ms", static_cast<int>(gap / 1ms));
  EXPECT_LT(gap, 60ms);
  EXPECT_NE(&get_master(), &get_node("a1"));
  EXPECT_EQ(get_master().get_config().site, "a");
}

TEST_F(ElectionTest, FirstBatchOfATermNeedsNoProbe) {
  form_with_master_a1();
  get_node("a1").run_input([](Core& core) { core.prepare_shutdown(); });
  measure_failover(get_node("a1"));
  const Index index = get_master().get_core().get_commit_index();
  cluster_->run_for(19ms);  // A probe and an append would take two round trips of 10 ms.
  EXPECT_GT(get_master().get_core().get_commit_index(), index);
}

TEST_F(ElectionTest, MasterElectedDuringASiteLossStaysWhenTheSiteReturns) {
  for (uint64_t seed = 0; seed < 10; ++seed) {
    form_cluster(kSixVoters, seed);
    move_mastership("a1");  // Without load, all logs are equal.
    cluster_->kill_processes("a1 a2");
    measure_failover(get_node("a1"));
    EXPECT_EQ(get_master().get_config().site, "b") << "seed " << seed;
    cluster_->start_processes("a1 a2");
    expect_no_election(3s);
  }
}

TEST_F(ElectionTest, TransferToAFailedNodeIsAbandoned) {
  form_with_master_a1();
  cluster_->kill_processes("b1");
  const auto transfer = [](Core& core) {
    return core.transfer_mastership(make_node_id(make_node_config("b1")));
  };
  get_node("a1").run_input([&](Core& core) { EXPECT_EQ(transfer(core), std::nullopt); });
  expect_no_election(1s);
  EXPECT_TRUE(cluster_->commit_write(100ms));
  get_node("a1").run_input([&](Core& core) { EXPECT_NE(transfer(core), std::nullopt); });
}

TEST_F(ElectionTest, MasterReturnsToANearSiteOnce) {
  form_with_master_a1();
  move_mastership("c1");
  const size_t mastership_count = get_checker().get_mastership_count();
  cluster_->set_write_load(20ms);
  cluster_->run_for(30s);
  EXPECT_NE(get_master().get_config().site, "c");
  EXPECT_EQ(get_checker().get_mastership_count(), mastership_count + 1);
}

TEST_F(ElectionTest, PreferredSiteOverridesDistance) {
  cluster_.emplace(1, kSixVoters);
  cluster_->environment.options.preferred_master_site = "c";
  start_and_settle(kSixVoters);
  EXPECT_EQ(get_master().get_config().site, "c");
  cluster_->kill_processes("c1 c2");
  EXPECT_TRUE(cluster_->commit_write(1s));
  start_and_settle("c1 c2");
  EXPECT_EQ(get_master().get_config().site, "c");
}

TEST_F(ElectionTest, MajorityInOneSiteIsNoQuorum) {
  form_cluster("a1 a2 a3 a4 b1 c1");
  cluster_->isolate_nodes("b1 c1");
  EXPECT_FALSE(cluster_->commit_write(5s));
}

}  // namespace
}  // namespace quorate::simulation
