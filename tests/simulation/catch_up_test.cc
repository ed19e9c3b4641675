// The choice between replaying a log that reaches back far enough and taking an optional snapshot.
#include "consensus/timing.h"
#include "tests/simulation/cluster_fixture.h"

namespace quorate::simulation {
namespace {

class CatchUpTest : public ClusterTest {
 protected:
  // Commits 100 batches a second, of which `names` miss 20 s. They execute about 160 a second.
  void fall_behind(std::string_view names) {
    form_cluster();
    move_mastership("a1");
    cluster_->environment.snapshot_bytes = 100 * kMiB;
    cluster_->set_write_load(10ms);
    cluster_->isolate_nodes(names);
    cluster_->run_for(20s);
    for (Node* node : cluster_->get_nodes(names)) node->conditions.max_execution_time = 12ms;
    get_network().heal_all_links();
  }

  bool catch_up(Duration timeout) {
    const auto is_current = [&](const Node* node) {
      return !node->is_running() || node->get_applied_index() + 50 > cluster_->get_commit_index();
    };
    const std::vector<Node*> nodes = cluster_->get_all_nodes();
    return cluster_->run_until([&] { return std::ranges::all_of(nodes, is_current); }, timeout);
  }

  size_t count_snapshots() {
    size_t count = 0;
    for (const Node* node : cluster_->get_all_nodes()) count += node->get_snapshot_count();
    return count;
  }
};

TEST_F(CatchUpTest, BothNodesOfASiteTakeOneSnapshot) {
  fall_behind("b1 b2");
  EXPECT_TRUE(catch_up(5s));
  expect_convergence();
  EXPECT_EQ(get_node("b1").get_snapshot_count(), 1);
  EXPECT_EQ(get_node("b2").get_snapshot_count(), 1);
}

TEST_F(CatchUpTest, WipedNodeTakesOneSnapshot) {
  fall_behind("b1");
  wipe_and_restart("b1");
  EXPECT_TRUE(catch_up(5s));
  expect_convergence();
  EXPECT_EQ(count_snapshots(), 1);
}

TEST_F(CatchUpTest, VotersThatWritesWaitForTakeDifferentSources) {
  fall_behind("c1 c2");
  cluster_->kill_processes("b1 b2");
  cluster_->run_for(1s);
  const auto get_source = [&](std::string_view name) {
    return get_node(name).get_core().get_snapshot_source(get_node("a1").get_applied_index());
  };
  EXPECT_THAT((std::vector{get_source("c1"), get_source("c2")}),
              testing::UnorderedElementsAre(get_node("a1").get_id(), get_node("a2").get_id()));
}

TEST_F(CatchUpTest, NodeThatIsBehindTheLogTooIsNoSource) {
  size_t choice_count = 0;
  for (uint64_t seed = 1; seed <= 6; ++seed) {
    cluster_.emplace(seed, kSixVoters);
    cluster_->environment.options.log_tail_bytes = 0;
    start_and_settle(kSixVoters);
    cluster_->set_write_load(10ms, 8 * kKiB);
    for (const auto& [name, duration] : {std::pair("c1", 300ms), std::pair("c2", 3000ms)}) {
      cluster_->isolate_nodes(name);
      cluster_->run_for(duration);
    }
    for (Node* node : cluster_->get_all_nodes()) node->write_checkpoint();
    get_network().heal_all_links();
    cluster_->isolate_nodes("c2");  // So it does not learn that it needs a snapshot.
    Node& node = get_node("c1");
    const NodeId neighbor_id = get_node("c2").get_id();
    const auto get_source = [&, min_index = node.get_applied_index() + 1](NodeId preferred) {
      return node.get_core().get_snapshot_source(min_index, preferred);
    };
    ASSERT_TRUE(cluster_->run_until(
        [&] { return node.get_core().get_role() == consensus::Role::kRecovering && get_source({}); }, 5s));
    get_network().heal_link(node.get_id(), neighbor_id);
    get_network().heal_link(neighbor_id, node.get_id());
    cluster_->run_until(
        [&] { return node.get_snapshot_count() > 0 || get_source(neighbor_id) == neighbor_id; }, 5s);
    if (node.get_snapshot_count() > 0) continue;
    ++choice_count;
    EXPECT_NE(get_source({}).value_or(neighbor_id), neighbor_id);
  }
  EXPECT_GT(choice_count, 0);
}

TEST_F(CatchUpTest, SourceIsTheNearestCurrentNodeButNotTheMaster) {
  for (const auto& [names, expected_source] : {std::pair("b1", "b2"), std::pair("b1 b2", "a2")}) {
    fall_behind(names);
    std::optional<consensus::SnapshotProposal> proposal;
    ASSERT_TRUE(cluster_->run_until(
        [&] { return (proposal = get_node("b1").get_core().propose_snapshot()).has_value(); }, 5s));
    EXPECT_EQ(proposal->source, get_node(expected_source).get_id());
  }
}

TEST_F(CatchUpTest, LargeDatabaseIsCaughtUpFromTheLog) {
  fall_behind("b1 b2");
  cluster_->environment.snapshot_bytes = 2048 * kGiB;
  EXPECT_FALSE(catch_up(10s));
  EXPECT_TRUE(catch_up(60s));
  EXPECT_EQ(count_snapshots(), 0);
}

TEST_F(CatchUpTest, ShortReplayTakesNoSnapshot) {
  fall_behind("b1");
  get_node("b1").conditions.max_execution_time = 2ms;
  EXPECT_TRUE(catch_up(10s));
  EXPECT_EQ(count_snapshots(), 0);
}

TEST_F(CatchUpTest, BurstThatHasEndedDoesNotInflateTheEstimate) {
  form_cluster();
  move_mastership("a1");
  cluster_->environment.snapshot_bytes = 2048 * kGiB;  // No snapshot starts during the burst.
  Node& node = get_node("b1");
  node.conditions.max_execution_time = 12ms;
  cluster_->set_write_load(1ms);
  cluster_->run_for(2s);
  cluster_->set_write_load(0ms);
  // Five seconds of replay remain.
  ASSERT_TRUE(cluster_->run_until(
      [&] { return node.get_applied_index() + 1600 > cluster_->get_commit_index(); }, 30s));
  EXPECT_FALSE(node.get_core().propose_snapshot());
}

TEST_F(CatchUpTest, StalledExecutorTakesNoSnapshot) {
  fall_behind("b1");
  get_node("b1").conditions.is_executor_stopped = true;
  cluster_->run_for(10s);
  EXPECT_EQ(count_snapshots(), 0);
}

// After restarting together, b1 and b2 could not recover until site c returns.
TEST_F(CatchUpTest, NodesThatTheQuorumNeedsDoNotRestart) {
  fall_behind("b1 b2");
  cluster_->kill_processes("c1 c2");
  cluster_->set_write_load(0ms);
  EXPECT_TRUE(cluster_->commit_write(30s));
  EXPECT_EQ(count_snapshots(), 0);
}

TEST_F(CatchUpTest, NodeTakesAnotherSnapshotOnlyAfterItHasCaughtUp) {
  fall_behind("b1");
  Node& node = get_node("b1");
  node.conditions.max_execution_time = 100ms;
  cluster_->run_for(consensus::kSnapshotCooldown + 10s);
  EXPECT_EQ(count_snapshots(), 1);
  node.conditions = {};
  ASSERT_TRUE(catch_up(5s));
  cluster_->run_for(1s);
  node.conditions.max_execution_time = 100ms;
  cluster_->run_for(10s);
  EXPECT_EQ(count_snapshots(), 2);
}

TEST_F(CatchUpTest, VoterDoesNotWaitForANeighborThatCopiesTheLog) {
  for (const bool is_needed : {false, true}) {
    cluster_.emplace(1, kSixVoters);
    cluster_->environment.options.max_unvoted_bytes = 256 * kKiB;
    cluster_->environment.options.max_append_bytes = 32 * kKiB;
    cluster_->environment.options.log_tail_bytes = is_needed ? 0 : 256 * kKiB;
    cluster_->environment.options.preferred_master_site = "a";
    start_and_settle(kSixVoters);
    cluster_->set_write_load(20ms, 32 * kKiB);
    cluster_->run_for(6s);
    cluster_->set_write_load(20ms);
    get_network().options.site_bytes_per_second = 600e3;
    wipe_and_restart("c2");
    cluster_->run_for(1s);
    cluster_->isolate_nodes("c1");
    cluster_->run_for(600ms);
    get_network().heal_all_links();
    if (is_needed) {
      cluster_->kill_processes("b1");
      EXPECT_LT(measure_longest_commit_gap(4s), 1s);
    } else {
      cluster_->run_for(4s);
      EXPECT_GT(get_node("c1").get_applied_index() + 100, cluster_->get_commit_index());
    }
    EXPECT_FALSE(get_node("c2").has_recovered());
  }
}

}  // namespace
}  // namespace quorate::simulation
