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

TEST_F(SlowExecutionTest, VoterWithABacklogDoesNotWinTheElection) {
  const std::string master_name = get_master().get_config().name;
  get_node(master_name == "a1" ? "a2" : "a1").conditions.max_execution_time = 200ms;
  cluster_->run_for(5s);
  cluster_->kill_processes(master_name);
  EXPECT_TRUE(cluster_->commit_write(2s)) << cluster_->describe_nodes();
  EXPECT_NE(get_master().get_config().site, "a");
}

}  // namespace
}  // namespace quorate::simulation
