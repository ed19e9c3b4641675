// The mastership avoids nodes whose page reads or executions are slow.
#include "consensus/timing.h"
#include "tests/simulation/cluster_fixture.h"

namespace quorate::simulation {
namespace {

class SlowExecutionTest : public ClusterTest {
 protected:
  void SetUp() override {
    cluster_.emplace(1, kSixVoters);
    cluster_->environment.options.preferred_master_site = "a";
    start_and_settle(kSixVoters);
    cluster_->set_write_load(20ms);
    cluster_->run_for(consensus::kPlacementCooldown);
    ASSERT_EQ(get_master().get_config().site, "a");
  }

  void set_page_read_wait(std::string_view names, Duration wait) {
    for (Node* node : cluster_->get_nodes(names))
      node->run_input([&](consensus::Core& core) { core.set_page_read_wait(wait); });
  }
};

TEST_F(SlowExecutionTest, MasterLeavesASiteWithSlowPageReads) {
  set_page_read_wait("a1 a2", 200ms);
  cluster_->run_for(5s);
  EXPECT_NE(get_master().get_config().site, "a");
}

TEST_F(SlowExecutionTest, MasterLeavesASiteWithHungPageReadsAtOnce) {
  set_page_read_wait("a1 a2", 2s);
  cluster_->run_for(1500ms);
  EXPECT_NE(get_master().get_config().site, "a");
}

TEST_F(SlowExecutionTest, MasterStaysAfterBriefSlowPageReads) {
  const Term term = get_master().get_core().get_term();
  for (int round = 0; round < 5; ++round) {
    set_page_read_wait("a1 a2", 200ms);
    cluster_->run_for(1s);
    set_page_read_wait("a1 a2", 0ms);
    cluster_->run_for(2s);
  }
  EXPECT_EQ(get_master().get_core().get_term(), term);
}

TEST_F(SlowExecutionTest, MasterMovesOnlyToAVoterThatLosesClearlyLessCpuTime) {
  const auto set_stolen_share = [](Node& node, double share) {
    node.run_input([&](consensus::Core& core) { core.set_stolen_cpu_share(share); });
  };
  Node& first_master = get_master();
  Node& neighbor = get_node(first_master.get_config().name == "a1" ? "a2" : "a1");
  set_stolen_share(neighbor, 0.45);
  set_stolen_share(first_master, 0.5);
  cluster_->run_for(3s);
  EXPECT_EQ(&get_master(), &first_master);
  set_stolen_share(neighbor, 0.1);
  cluster_->run_for(2s);
  EXPECT_EQ(&get_master(), &neighbor);
}

TEST_F(SlowExecutionTest, VoterWithABacklogDoesNotWinTheElection) {
  const std::string master_name = get_master().get_config().name;
  get_node(master_name == "a1" ? "a2" : "a1").conditions.max_execution_time = 200ms;
  cluster_->run_for(5s);
  cluster_->kill_processes(master_name);
  EXPECT_TRUE(cluster_->commit_write(2s)) << cluster_->describe_nodes();
  EXPECT_NE(get_master().get_config().site, "a");
}

// The backlog is too recent to lower the voter's rank in the election.
TEST_F(SlowExecutionTest, NewMasterWithABacklogHandsOver) {
  const std::string master_name = get_master().get_config().name;
  Node& neighbor = get_node(master_name == "a1" ? "a2" : "a1");
  neighbor.conditions.max_execution_time = 100ms;
  cluster_->set_write_load(1ms);
  cluster_->run_for(200ms);
  cluster_->kill_processes(master_name);
  ASSERT_TRUE(cluster_->run_until([&] { return cluster_->find_master() == &neighbor; }, 1s));
  EXPECT_TRUE(cluster_->commit_write(1s)) << cluster_->describe_nodes();
}

// b1 needs 20 ms for a batch, and must execute all that the master has appended while commits stalled.
TEST_F(SlowExecutionTest, StalledCommitsLeaveNoLongBacklog) {
  cluster_->isolate_nodes("b1 b2");
  get_node("c1").conditions.is_executor_stopped = true;
  get_node("b1").conditions.max_execution_time = 40ms;
  ASSERT_FALSE(cluster_->commit_write(5s));
  get_network().heal_all_links();
  cluster_->kill_processes("b2");
  EXPECT_TRUE(cluster_->commit_write(2s)) << cluster_->describe_nodes();
}

}  // namespace
}  // namespace quorate::simulation
