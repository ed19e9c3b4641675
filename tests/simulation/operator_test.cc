// An operator can end every wait for a quorum.
#include "consensus/timing.h"
#include "tests/simulation/cluster_fixture.h"

namespace quorate::simulation {
namespace {

using consensus::ForceQuorum;
using consensus::TrustDisk;
using testing::HasSubstr;
using testing::Optional;

class OperatorTest : public ClusterTest {
 protected:
  // Returns the refusal, if any.
  std::optional<std::string> run_action(std::string_view name, const consensus::OperatorAction& action) {
    std::optional<std::string> refusal;
    get_node(name).run_input(
        [&](consensus::Core& core) { refusal = core.run_operator_action(action).refusal; });
    return refusal;
  }

  void change_membership(const consensus::MembershipChange& change) {
    get_master().run_input(
        [&](consensus::Core& core) { EXPECT_EQ(core.change_membership(change), std::nullopt); });
    cluster_->run_for(2s);
  }

  void set_votes(std::string_view names, bool is_voter) {
    for (const Node* node : cluster_->get_nodes(names)) {
      consensus::SetNode change{node->get_config()};
      change.config.is_voter = is_voter;
      change_membership(change);
    }
  }

  void expect_wait(std::string_view name, const std::string& reason) {
    EXPECT_FALSE(cluster_->commit_write(2 * consensus::kDiskTrustDelay));
    EXPECT_THAT(get_node(name).get_core().get_wait_reason(), Optional(HasSubstr(reason)));
  }

  size_t count_voters() {
    return std::ranges::count_if(get_master().get_core().get_membership().members,
                                 &consensus::Member::is_voter);
  }

  void create_cluster_after_its_deadline(std::string_view names) {
    cluster_.emplace(1, names);
    cluster_->environment.options.formation_deadline_ms = 0;
    cluster_->start_processes(names);
  }
};

TEST_F(OperatorTest, EmptyNodesFormAClusterAfterTheDeadlineOnlyWithAPermit) {
  create_cluster_after_its_deadline(kSixVoters);
  expect_wait("a1", "quorate bootstrap");
  run_action("c2", consensus::PermitFormation{});
  expect_convergence();
  wipe_and_restart("a1");
  expect_convergence();
}

TEST_F(OperatorTest, FormationPermitExpires) {
  create_cluster_after_its_deadline("a1 b1 c1");
  cluster_->kill_processes("c1");
  run_action("a1", consensus::PermitFormation{});
  cluster_->run_for(consensus::kOperatorPermitTimeout);
  cluster_->start_processes("c1");
  expect_wait("a1", "quorate bootstrap");
}

TEST_F(OperatorTest, PermittedFormationOutlastsACrash) {
  create_cluster_after_its_deadline("a1 b1 c1");
  run_action("a1", consensus::PermitFormation{});
  ASSERT_TRUE(cluster_->run_until([&] { return get_node("a1").has_recovered(); }, 2s));
  restart_processes("a1 b1 c1");
  expect_convergence();
}

TEST_F(OperatorTest, FormerSoleVoterWithItsFirstClusterFileFormsNoSecondCluster) {
  cluster_.emplace(1, "a1");
  cluster_->environment.options.formation_deadline_ms = (cluster_->get_time() + 2s).time_since_epoch() / 1ms;
  start_and_settle("a1");
  wipe_and_restart("a1");
  expect_wait("a1", "formation_deadline");
}

TEST_F(OperatorTest, TrustEndsTheWaitOfTwoRestartedVoters) {
  for (const bool are_disks_empty : {false, true}) {
    form_cluster();
    const Term term = get_master().get_core().get_term();
    cluster_->kill_processes("c1 c2");
    are_disks_empty ? wipe_and_restart("b1 b2") : restart_processes("b1 b2");
    expect_wait("b1", are_disks_empty ? "waits for" : "quorate trust-disk");
    run_action("b1", TrustDisk{});
    run_action("b2", TrustDisk{});
    ASSERT_TRUE(cluster_->commit_write(3s)) << cluster_->describe_nodes();
    EXPECT_GT(get_master().get_core().get_term(), term + consensus::kTrustTermGap);
    start_and_settle("c1 c2");
  }
}

TEST_F(OperatorTest, TrustWaitsForTheAcceptedLog) {
  form_cluster();
  cluster_->set_write_load(10ms, 8 * kKiB);
  cluster_->run_for(1s);
  cluster_->set_write_load(0ms);
  cluster_->run_for(200ms);
  for (Node* node : cluster_->get_all_nodes()) node->is_checked = false;
  const LogPosition committed = get_node("c1").get_core().get_committed();
  cluster_->environment.options.max_unvoted_bytes = 32 * kKiB;
  cluster_->kill_processes("c1 c2");
  wipe_and_restart("a1 a2 b1 b2");
  cluster_->start_processes("c1 c2");
  cluster_->run_for(2s);
  for (const char* name : {"a1", "a2", "b1", "b2"}) run_action(name, TrustDisk{{committed, {}, committed}});
  const auto has_part = [](const Node* node) { return node->get_core().get_flushed_index() > Index{9}; };
  ASSERT_TRUE(cluster_->run_until(
      [&] { return std::ranges::any_of(cluster_->get_nodes("a1 a2 b1 b2"), has_part); }, 5s));
  cluster_->isolate_nodes("c1 c2");
  expect_wait("a1", fmt::format("ends at index {}", committed.index));
  get_network().heal_all_links();
  ASSERT_TRUE(cluster_->commit_write(10s)) << cluster_->describe_nodes();
  EXPECT_EQ(cluster_->environment.history_checker.get_fork_count(), 0);
}

TEST_F(OperatorTest, LaggingSurvivorDoesNotKeepOutANodeThatWasAddedAgain) {
  form_cluster();
  for (Node* node : cluster_->get_all_nodes()) node->is_checked = false;
  cluster_->kill_processes("a1 a2 b1 b2");
  cluster_->run_for(2s);
  ASSERT_EQ(run_action("c1", ForceQuorum{{"c1", "c2"}}), std::nullopt);
  expect_convergence();
  commit_writes(1);
  set_votes("c2", /*is_voter=*/false);
  cluster_->cut_links("c1", "c2");
  cluster_->start_processes("a1");
  cluster_->run_for(1s);
  ASSERT_TRUE(get_node("a1").get_core().get_alarm());
  change_membership(consensus::AddNode{get_node("a1").get_config()});
  EXPECT_TRUE(cluster_->run_until([&] { return count_voters() == 2; }, 5s)) << cluster_->describe_nodes();
}

TEST_F(OperatorTest, LaterOfTwoForcedQuorumsPrevails) {
  form_cluster();
  for (Node* node : cluster_->get_all_nodes()) node->is_checked = false;
  cluster_->kill_processes("b1 b2");
  cluster_->isolate_nodes("c1 c2");
  cluster_->run_for(3s);
  ASSERT_EQ(run_action("c1", ForceQuorum{{"c1", "c2"}}), std::nullopt);
  cluster_->run_for(3s);
  ASSERT_EQ(run_action("a1", ForceQuorum{{"a1", "a2"}}), std::nullopt);
  cluster_->run_for(3s);
  get_network().heal_all_links();
  restart_processes("c1 c2");  // They then contact the nodes of their cluster file.
  cluster_->run_for(3s);
  for (const Node* node : cluster_->get_nodes("a1 a2 c1 c2"))
    EXPECT_EQ(node->get_core().get_alarm().has_value(), node->get_config().site == "c") << node->get_name();
}

TEST_F(OperatorTest, TrustNeedsTheRepliesOfAQuorum) {
  form_cluster();
  cluster_->kill_processes("b2 c1 c2");
  restart_processes("a2 b1");
  run_action("b1", TrustDisk{});
  expect_wait("b1", "quorate force-quorum");
}

TEST_F(OperatorTest, ResumptionAfterAnOutageCanWaitForAnOperator) {
  form_cluster();
  cluster_->environment.options.trusts_disks_after_outage = false;
  restart_processes(kSixVoters);
  expect_convergence();
  for (Node* node : cluster_->get_all_nodes()) node->lose_power();
  cluster_->start_processes("a1 a2 b1 b2");
  expect_wait("a1", "quorate trust-disk");
  for (const char* name : {"a1", "a2", "b1", "b2"}) run_action(name, TrustDisk{});
  EXPECT_TRUE(cluster_->commit_write(3s)) << cluster_->describe_nodes();
}

TEST_F(OperatorTest, TwoVotersRestartTogetherOnceTheLostSiteIsDemoted) {
  form_cluster();
  cluster_->kill_processes("c1 c2");
  ASSERT_TRUE(cluster_->commit_write(3s));
  set_votes("c1 c2", /*is_voter=*/false);
  restart_processes("b1 b2");
  EXPECT_TRUE(cluster_->commit_write(2s)) << cluster_->describe_nodes();
  start_and_settle("c1 c2");
  set_votes("c1 c2", /*is_voter=*/true);
  EXPECT_EQ(count_voters(), 6);
  EXPECT_EQ(get_node("c1").get_snapshot_count(), 0);
}

TEST_F(OperatorTest, DemotedMasterHandsOver) {
  form_cluster();
  const std::string name = get_master().get_name();
  set_votes(name, /*is_voter=*/false);
  expect_convergence();
  EXPECT_TRUE(get_node(name).has_role(consensus::Role::kLearner));
}

TEST_F(OperatorTest, VoterMovesToAnotherAddressWithItsData) {
  form_cluster("a1 b1 c1");
  cluster_->kill_processes("c1");
  Node& moved = cluster_->add_machine("c1*");
  moved.restore_disk(*get_node("c1").copy_disk(), /*is_detectable=*/false);
  moved.start_process();
  ASSERT_TRUE(cluster_->commit_write(3s));
  change_membership(consensus::SetNode{moved.get_config()});
  expect_convergence();
  EXPECT_TRUE(moved.has_role(consensus::Role::kFollower));
}

TEST_F(OperatorTest, ForcedQuorumGoesOnAndStopsTheRemovedNodes) {
  for (const bool has_restarted : {false, true}) {
    form_cluster();
    for (Node* node : cluster_->get_all_nodes()) node->is_checked = false;
    EXPECT_THAT(run_action("c1", ForceQuorum{}), Optional(HasSubstr("master")));
    cluster_->kill_processes("a1 a2 b1 b2");
    if (has_restarted) restart_processes("c1 c2");
    cluster_->run_for(2s);
    EXPECT_EQ(run_action("c1", ForceQuorum{{"c1", "c2"}}), std::nullopt);
    expect_convergence();
    EXPECT_EQ(count_voters(), 2);

    cluster_->start_processes("a1 a2 b1 b2");
    cluster_->run_for(3s);
    for (const Node* node : cluster_->get_nodes("a1 a2 b1 b2"))
      EXPECT_THAT(node->get_core().get_alarm(), Optional(HasSubstr("force-quorum")));
    // These have no further commit, so they can return with their data.
    for (const Node* node : cluster_->get_nodes("a1 b1")) {
      change_membership(consensus::AddNode{node->get_config()});
      restart_processes(node->get_name());
      cluster_->run_for(5s);
      expect_convergence();
    }
    EXPECT_EQ(count_voters(), 4);
  }
}

}  // namespace
}  // namespace quorate::simulation
