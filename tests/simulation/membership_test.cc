#include "tests/simulation/cluster_fixture.h"

namespace quorate::simulation {
namespace {

using consensus::AddNode;
using consensus::RemoveNode;
using consensus::Role;
using testing::HasSubstr;
using testing::Optional;

class MembershipTest : public ClusterTest {
 protected:
  std::optional<std::string> request_change(const consensus::MembershipChange& change) {
    std::optional<std::string> error;
    get_master().run_input([&](consensus::Core& core) { error = core.change_membership(change); });
    return error;
  }

  void complete_change(const consensus::MembershipChange& change) {
    ASSERT_EQ(request_change(change), std::nullopt);
    cluster_->run_for(500ms);
    ASSERT_TRUE(cluster_->commit_write(1s));
  }

  const consensus::Membership& get_membership() { return get_master().get_core().get_committed_membership(); }
};

TEST_F(MembershipTest, NewVoterIsALearnerUntilItHasCaughtUp) {
  form_cluster();
  cluster_->set_write_load(10ms);
  Node& d1 = cluster_->add_machine("d1");
  complete_change(AddNode{d1.get_config()});
  EXPECT_TRUE(get_membership().find_member(d1.get_id())->is_learner);
  start_and_settle("d1");
  EXPECT_TRUE(get_membership().has_voter(d1.get_id()));
  EXPECT_TRUE(d1.has_role(Role::kFollower));
}

TEST_F(MembershipTest, LearnerThatHasRefusedABatchIsPromotedOnlyAfterItsSnapshot) {
  form_cluster("a1");
  Node& b1 = cluster_->add_machine("b1");
  cluster_->environment.snapshot_bytes = 200 * kMiB;
  cluster_->environment.should_refuse = [&](const Node& node, const Batch&) {
    return &node == &b1 && node.get_snapshot_count() == 0;
  };
  complete_change(AddNode{b1.get_config()});
  b1.start_process();
  ASSERT_TRUE(cluster_->run_until(
      [&] { return get_node("a1").get_core().get_membership().has_voter(b1.get_id()); }, 30s));
  EXPECT_EQ(b1.get_refused_command(), std::nullopt);
}

TEST_F(MembershipTest, NonVoterServesOnlyWhileItIsAMember) {
  form_cluster();
  Node& replica = cluster_->add_machine("bn1");
  start_and_settle("bn1");
  EXPECT_FALSE(replica.get_core().can_serve_reads());
  complete_change(AddNode{replica.get_config()});
  expect_convergence();
  EXPECT_TRUE(replica.has_role(Role::kLearner));
  complete_change(RemoveNode{"bn1"});
  EXPECT_FALSE(replica.get_core().can_serve_reads());
}

TEST_F(MembershipTest, LostSiteIsReplaced) {
  form_cluster();
  cluster_->kill_processes("c1 c2");
  for (const char* name : {"c1", "c2"}) complete_change(RemoveNode{name});
  for (const char* name : {"d1", "d2"}) {
    complete_change(AddNode{cluster_->add_machine(name).get_config()});
    start_and_settle(name);
  }
  cluster_->kill_processes("a1 a2");
  EXPECT_TRUE(cluster_->commit_write(2s));
}

TEST_F(MembershipTest, RemovedMasterHandsOver) {
  form_cluster();
  const Node& old_master = get_master();
  complete_change(RemoveNode{old_master.get_name()});
  EXPECT_NE(&get_master(), &old_master);
  EXPECT_FALSE(old_master.get_core().can_serve_reads());
}

TEST_F(MembershipTest, NodeThatIsAddedAgainEmptyStartsOver) {
  form_cluster();
  complete_change(RemoveNode{"c1"});
  cluster_->kill_processes("c1");
  get_node("c1").wipe_disk();
  complete_change(AddNode{get_node("c1").get_config()});
  EXPECT_EQ(get_master().get_core().get_voted_index(get_node("c1").get_id()), Index());
  start_and_settle("c1");
  EXPECT_TRUE(get_membership().has_voter(get_node("c1").get_id()));
}

TEST_F(MembershipTest, RestartAfterARemovalDoesNotWaitForTheRemovedNode) {
  form_cluster("a1 b1 c1");
  ASSERT_EQ(request_change(RemoveNode{"c1"}), std::nullopt);
  cluster_->run_for(200ms);
  cluster_->kill_processes("c1");
  restart_processes("a1 b1");
  expect_convergence(1s);
}

TEST_F(MembershipTest, IsolatedMasterCannotRemoveItsWayToAQuorum) {
  form_cluster();
  move_mastership("a1");
  cluster_->isolate_nodes("a1 a2 b1");
  const Index commit_index = cluster_->get_commit_index();
  EXPECT_EQ(request_change(RemoveNode{"c1"}), std::nullopt);
  cluster_->run_for(100ms);
  EXPECT_THAT(request_change(RemoveNode{"c2"}), Optional(HasSubstr("in progress")));
  cluster_->run_for(5s);
  EXPECT_EQ(cluster_->get_commit_index(), commit_index);
}

TEST_F(MembershipTest, InvalidChangesAreRefused) {
  form_cluster("a1 a2 b1");
  EXPECT_THAT(request_change(RemoveNode{"b1"}), Optional(HasSubstr("two sites")));
  EXPECT_THAT(request_change(RemoveNode{"z1"}), Optional(HasSubstr("not a member")));
  EXPECT_THAT(request_change(AddNode{make_node_config("a2")}), Optional(HasSubstr("in use")));
  move_mastership("a1");
  cluster_->kill_processes("a2");
  cluster_->run_for(1s);
  EXPECT_THAT(request_change(RemoveNode{"a1"}), Optional(HasSubstr("would not form a quorum")));
}

}  // namespace
}  // namespace quorate::simulation
