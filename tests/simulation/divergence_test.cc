#include "consensus/log_shape.h"
#include "tests/simulation/cluster_fixture.h"

namespace quorate::simulation {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

class DivergenceTest : public ClusterTest {
 protected:
  void SetUp() override {
    form_cluster();
    move_mastership("a1");
  }

  void refuse_write(std::string_view names, LogPosition write) {
    cluster_->environment.should_refuse = [nodes = cluster_->get_nodes(names), write](const Node& node,
                                                                                      const Batch& batch) {
      return consensus::get_end(batch) == write && std::ranges::count(nodes, &node) > 0;
    };
  }

  LogPosition submit_write_refused_by(std::string_view names) {
    const LogPosition write = *get_node("a1").submit_write(0);
    refuse_write(names, write);
    return write;
  }

  void expect_snapshots_only_on(std::string_view names) {
    const std::vector<Node*> nodes = cluster_->get_nodes(names);
    for (const Node* node : cluster_->get_all_nodes()) {
      EXPECT_EQ(node->get_snapshot_count(), std::ranges::count(nodes, node)) << node->get_name();
    }
  }
};

TEST_F(DivergenceTest, MinorityStopsServingAndResynchronises) {
  submit_write_refused_by("b1 c2");
  cluster_->run_for(50ms);
  EXPECT_FALSE(get_node("b1").get_core().can_serve_reads());
  expect_convergence();
  expect_snapshots_only_on("b1 c2");
  EXPECT_THAT(get_checker().get_dropped_commands(), IsEmpty());
}

TEST_F(DivergenceTest, BatchThatAMajorityRefusesIsDroppedByAnotherMaster) {
  const LogPosition write = submit_write_refused_by("a2 b1 b2 c1 c2");
  cluster_->set_write_load(1ms);
  EXPECT_LT(measure_longest_commit_gap(1s), 200ms);
  EXPECT_THAT(get_checker().get_dropped_commands(), ElementsAre(write));
  EXPECT_NE(&get_master(), &get_node("a1"));
  expect_convergence();
  expect_snapshots_only_on("");
}

TEST_F(DivergenceTest, InheritedBatchIsDroppedIfAMajorityNeverVotedForIt) {
  const LogPosition write = submit_write_refused_by("a2 b1 b2 c1 c2");
  cluster_->run_for(100us);
  cluster_->kill_processes("a1");
  EXPECT_TRUE(cluster_->commit_write(2s));
  EXPECT_THAT(get_checker().get_dropped_commands(), ElementsAre(write));
}

// The write commits, but only the master learns that. Three of its voters then restart and refuse it.
TEST_F(DivergenceTest, InheritedBatchThatMayHaveCommittedIsKept) {
  cluster_->kill_processes("c2");
  const LogPosition write = *get_node("a1").submit_write(0);
  get_network().should_drop = [&](NodeId from, NodeId, const consensus::Message& message) {
    return has_body<consensus::SharedVotes>(message) ||
           (from == make_node_id(make_node_config("a1")) && cluster_->get_commit_index() >= write.index);
  };
  cluster_->run_for(30ms);
  ASSERT_EQ(cluster_->get_commit_index(), write.index);
  cluster_->kill_processes("a1");
  get_network().should_drop = nullptr;
  refuse_write("a2 b1 b2", write);
  restart_processes("a2 b1 b2 c2");

  EXPECT_TRUE(cluster_->commit_write(10s)) << cluster_->describe_nodes();
  EXPECT_TRUE(get_checker().has_forced_votes());
  EXPECT_THAT(get_checker().get_dropped_commands(), IsEmpty());
  start_and_settle("a1");
  expect_snapshots_only_on("a2 b1 b2");
}

TEST_F(DivergenceTest, MinorityThatBlocksCommitsWhileASiteIsDownResynchronises) {
  cluster_->kill_processes("c1 c2");
  submit_write_refused_by("b2");
  cluster_->run_for(4s);
  EXPECT_TRUE(cluster_->commit_write(1s));
  EXPECT_TRUE(get_checker().has_forced_votes());
  expect_snapshots_only_on("b2");
}

TEST_F(DivergenceTest, ForcedVotesAcknowledgeNoWrite) {
  cluster_->kill_processes("c1 c2");
  const LogPosition write = submit_write_refused_by("b1 b2");
  const consensus::Core& master = get_node("a1").get_core();
  for (int step = 0; step < 4000 && master.get_commit_index() < write.index; ++step) cluster_->run_for(1ms);
  ASSERT_GE(master.get_commit_index(), write.index);
  EXPECT_LT(master.get_reproduced_index(), write.index);
  cluster_->run_for(4s);
  expect_snapshots_only_on("b1 b2");
  for (Node* node : cluster_->get_nodes("a1 a2 b1 b2"))
    EXPECT_GE(node->get_core().get_reproduced_index(), write.index);
}

}  // namespace
}  // namespace quorate::simulation
