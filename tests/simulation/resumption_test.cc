// A quorum whose voters are up must resume writes, also if its links or disks are uneven.
#include "tests/simulation/cluster_fixture.h"

namespace quorate::simulation {
namespace {

using consensus::Message;

class ResumptionTest : public ClusterTest {};

TEST_F(ResumptionTest, AllNodesRestartWithOneLinkBetweenSitesDown) {
  for (uint64_t seed = 1; seed <= 10; ++seed) {
    form_cluster(kSixVoters, seed);
    cluster_->cut_links("b1 b2", "c1 c2");
    restart_processes(kSixVoters);
    EXPECT_TRUE(cluster_->commit_write(5s)) << cluster_->describe_nodes();
  }
}

TEST_F(ResumptionTest, FourGoodDisksDoNotWaitForAnEmptyOne) {
  form_cluster();
  cluster_->kill_processes(kSixVoters);
  get_node("c1").wipe_disk();
  get_node("c1").conditions.is_disk_hung = true;
  cluster_->start_processes("a1 b1 b2 c1 c2");
  EXPECT_TRUE(cluster_->commit_write(5s)) << cluster_->describe_nodes();
}

TEST_F(ResumptionTest, OnlyConnectedVoterFetchesTheMostRecentLog) {
  form_cluster();
  move_mastership("a1");
  cluster_->cut_links("c2", "b1 b2");
  cluster_->cut_links("a1 a2", "c1 c2");
  const LogPosition write = *get_node("a1").submit_write(0);
  ASSERT_TRUE(cluster_->run_until([&] { return get_node("b1").has_flushed(write); }, 1s));
  cluster_->kill_processes("a1 a2");
  EXPECT_TRUE(cluster_->commit_write(3s)) << cluster_->describe_nodes();
}

TEST_F(ResumptionTest, SurvivorsWithoutAQuorumConvergeOnTheMostRecentLog) {
  form_cluster();
  move_mastership("a1");
  cluster_->isolate_nodes("a1 a2");
  for (int count = 0; count < 10; ++count) ASSERT_TRUE(get_node("a1").submit_write(0));
  cluster_->run_for(2s);
  ASSERT_TRUE(cluster_->commit_write(3s));
  cluster_->run_for(1s);
  cluster_->kill_processes("b1 b2 c2");
  restart_processes("a1 a2");
  get_network().heal_all_links();
  cluster_->run_for(3s);
  for (const Node* node : cluster_->get_nodes("a1 a2")) {
    EXPECT_TRUE(node->has_flushed(get_node("c1").get_core().get_committed()));
    EXPECT_FALSE(node->has_recovered());
  }
}

// The process waits for two flushes of its vote before it answers.
TEST_F(ResumptionTest, ElectionOutlastsASlowVoter) {
  form_cluster();
  move_mastership("a1");
  Node& slow_voter = get_node("c2");
  Scheduler& scheduler = cluster_->environment.scheduler;
  Term stored_term = slow_voter.get_core().get_term();
  get_network().should_drop = [&](NodeId, NodeId to, const Message& message) {
    if (to == slow_voter.get_id() && message.term > stored_term) {
      stored_term = message.term;
      slow_voter.pause_process();
      scheduler.schedule_after(700ms, [&, term = stored_term] {
        if (term == stored_term) slow_voter.resume_process();
      });
    }
    return false;
  };
  cluster_->kill_processes("a1 a2");
  EXPECT_TRUE(cluster_->commit_write(6s)) << cluster_->describe_nodes();
}

}  // namespace
}  // namespace quorate::simulation
