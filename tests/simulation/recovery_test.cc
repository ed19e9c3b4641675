#include "consensus/timing.h"
#include "tests/simulation/cluster_fixture.h"

namespace quorate::simulation {
namespace {

using consensus::Message;
using consensus::Role;
using testing::Contains;
using testing::Field;
using testing::HasSubstr;

class RecoveryTest : public ClusterTest {
 protected:
  // Commits a write that only sites a and b hold, and leaves site c cut off.
  void commit_without_site_c() {
    cluster_->isolate_nodes("c1 c2");
    ASSERT_TRUE(cluster_->commit_write(1s));
  }

  // Lets sites b and c reach each other, but not site a, then all.
  void expect_wait_for_site_a() {
    get_network().heal_all_links();
    cluster_->isolate_nodes("a1 a2");
    EXPECT_FALSE(cluster_->commit_write(10s));
    for (const Node* node : cluster_->get_nodes("b1 b2")) EXPECT_FALSE(node->get_core().can_serve_reads());
    get_network().heal_all_links();
    expect_convergence();
  }

  void lose_all_power() {
    for (Node* node : cluster_->get_all_nodes()) node->lose_power();
  }

  void form_cluster_and_trim_log_without(std::string_view names) {
    cluster_.emplace(1, kSixVoters);
    cluster_->environment.options.log_tail_bytes = 0;
    start_and_settle(kSixVoters);
    cluster_->kill_processes(names);
    cluster_->set_write_load(10ms, 4 * kKiB);
    cluster_->run_for(1s);
    for (Node* node : cluster_->get_all_nodes()) node->write_checkpoint();
  }

  // Restarts sites a and b, as after a replay during which `connected_names` were connected for `age`.
  void restart_two_sites_after_replay(std::string_view connected_names, Duration age) {
    form_cluster(kSixVoters);
    ASSERT_TRUE(cluster_->commit_write(1s));
    lose_all_power();
    for (Node* node : cluster_->get_nodes("a1 a2 b1 b2")) {
      for (const Node* peer : cluster_->get_nodes(connected_names)) {
        if (peer != node) node->conditions.connection_ages[peer->get_id()] = age;
      }
    }
    cluster_->start_processes("a1 a2 b1 b2");
  }

  void copy_site_b() {
    for (Node* node : cluster_->get_nodes("b1 b2")) copies_.emplace_back(node, node->copy_disk());
  }

  void roll_back_site_b() {
    cluster_->kill_processes("b1 b2");
    for (const auto& [node, copy] : copies_) node->restore_disk(*copy, /*is_detectable=*/false);
    cluster_->start_processes("b1 b2");
  }

  std::vector<std::pair<Node*, std::unique_ptr<SimulatedFileSystem>>> copies_;
};

TEST_F(RecoveryTest, ClusterFormsOnlyWithAllListedNodes) {
  cluster_.emplace(1, "a1 a2 b1 b2 c1 c2 cn1");
  cluster_->start_processes(kSixVoters);
  EXPECT_FALSE(cluster_->commit_write(10s));
  start_and_settle("cn1");
  EXPECT_NE(get_node("cn1").get_core().get_cluster_id(), consensus::ClusterId());
  EXPECT_EQ(get_node("cn1").get_core().get_cluster_id(), get_master().get_core().get_cluster_id());
}

TEST_F(RecoveryTest, ReplayCountsTowardTheWaitForAMissingSite) {
  restart_two_sites_after_replay("a1 a2 b1 b2", consensus::kDiskTrustDelay);
  EXPECT_TRUE(cluster_->commit_write(1500ms));
}

TEST_F(RecoveryTest, ShortReplayLeavesTheRestOfTheWaitForAMissingSite) {
  restart_two_sites_after_replay("a1 a2 b1 b2", 1s);
  EXPECT_FALSE(cluster_->run_until([&] { return get_node("a1").has_recovered(); },
                                   consensus::kDiskTrustDelay - 1100ms));
  EXPECT_TRUE(cluster_->commit_write(1500ms));
}

TEST_F(RecoveryTest, ReplayDoesNotShortenTheWaitForAConnectedVoter) {
  restart_two_sites_after_replay("a1 a2 b1 b2 c1", 10s);
  EXPECT_FALSE(cluster_->run_until([&] { return get_node("a1").has_recovered(); },
                                   consensus::kDiskTrustDelay - 100ms));
  EXPECT_TRUE(cluster_->commit_write(1500ms));
}

TEST_F(RecoveryTest, PowerLossAtAnyMomentOfFormationDoesNotBlockIt) {
  for (Duration delay = 0ms; delay < 600ms; delay += 7ms) {
    cluster_.emplace(delay / 1ms, kSixVoters);
    cluster_->start_processes(kSixVoters);
    cluster_->run_for(delay);
    lose_all_power();
    cluster_->start_processes(kSixVoters);
    expect_convergence(2s);
  }
}

TEST_F(RecoveryTest, FounderThatMissedAllCommitsHasLostNone) {
  cluster_.emplace(1, "a1 b1 c1");
  get_network().should_drop = [](NodeId, NodeId to, const Message& message) {
    return to == make_node_id(make_node_config("c1")) && consensus::uses_replication_channel(message);
  };
  cluster_->start_processes("a1 b1 c1");
  cluster_->run_for(2s);
  ASSERT_NE(get_node("c1").get_core().get_cluster_id(), consensus::ClusterId());
  ASSERT_EQ(get_node("c1").get_core().get_flushed_index(), Index());
  restart_processes("c1");
  wipe_and_restart("b1");
  get_network().should_drop = nullptr;
  expect_convergence();
}

TEST_F(RecoveryTest, SingleNodeFormsAndRestartsAfterTheDiscoveryPeriod) {
  cluster_.emplace(1, "a1");
  for (int round = 0; round < 2; ++round) {
    restart_processes("a1");
    EXPECT_TRUE(cluster_->commit_write(consensus::kDiscoveryPeriod + 20ms));
    EXPECT_EQ(measure_read("a1"), 0ms);
  }
}

TEST_F(RecoveryTest, WipedSiteWaitsForTheSiteThatHoldsTheWrites) {
  form_cluster();
  commit_without_site_c();
  wipe_and_restart("b1 b2");
  expect_wait_for_site_a();
}

TEST_F(RecoveryTest, RolledBackSiteWaitsForTheSiteThatHoldsTheWrites) {
  form_cluster();
  copy_site_b();
  commit_without_site_c();
  cluster_->isolate_nodes("b1 b2");
  roll_back_site_b();
  expect_wait_for_site_a();
  EXPECT_THAT(get_checker().get_alarms(),
              Contains(Field(&consensus::Alarm::text, HasSubstr("waits for a1, a2"))));
}

TEST_F(RecoveryTest, EmptyDisksAreNotTrustedAfterTotalPowerLoss) {
  form_cluster();
  commit_without_site_c();
  lose_all_power();
  cluster_->isolate_nodes("a1 a2");
  wipe_and_restart("b1 b2");
  cluster_->start_processes(kSixVoters);
  expect_wait_for_site_a();
}

TEST_F(RecoveryTest, TwoSitesResumeAfterTotalPowerLoss) {
  form_cluster();
  commit_without_site_c();
  lose_all_power();
  get_network().heal_all_links();
  cluster_->start_processes("b1 b2 c1 c2");
  EXPECT_TRUE(cluster_->commit_write(5s)) << cluster_->describe_nodes();
  start_and_settle("a1 a2");
}

TEST_F(RecoveryTest, AllSitesResumeAfterTotalPowerLossWithoutWaiting) {
  form_cluster();
  cluster_->set_write_load(1ms);
  cluster_->run_for(100ms);
  lose_all_power();
  cluster_->start_processes(kSixVoters);
  expect_convergence(1s);
}

TEST_F(RecoveryTest, NodeRestartsWhileASiteIsDown) {
  form_cluster();
  cluster_->kill_processes("c1 c2");
  for (const char* name : {"a1", "a2", "b1", "b2"}) {
    restart_processes(name);
    EXPECT_TRUE(cluster_->commit_write(1s)) << name;
  }
}

// Sites b and c could have elected a master and committed, after which b could have been rolled back.
TEST_F(RecoveryTest, SiteThatRestartsWhileAnotherIsDownDoesNotCount) {
  form_cluster();
  move_mastership("a1");
  cluster_->kill_processes("c1 c2");
  restart_processes("b1 b2");
  EXPECT_FALSE(cluster_->commit_write(10s));
  restart_processes("a1 a2");  // The operator's way to accept that risk.
  EXPECT_TRUE(cluster_->commit_write(5s));
}

TEST_F(RecoveryTest, VoterThatRecoveredWithoutAMasterPreventsTrust) {
  form_cluster();
  move_mastership("a1");
  copy_site_b();
  cluster_->cut_links("a1", "c1 c2");
  for (const char* name : {"c1", "c2"}) {
    restart_processes(name);
    ASSERT_TRUE(cluster_->run_until([&] { return get_node(name).has_recovered(); }, 1s));
  }
  commit_without_site_c();
  cluster_->isolate_nodes("b1 b2");
  roll_back_site_b();
  expect_wait_for_site_a();
}

TEST_F(RecoveryTest, VoterThatIsHeardOverAOneWayLinkPreventsTrust) {
  form_cluster();
  copy_site_b();
  commit_without_site_c();
  get_network().heal_all_links();
  for (const Node* sender : cluster_->get_nodes("b1 b2 c1 c2")) {
    for (const Node* receiver : cluster_->get_nodes("a1 a2"))
      get_network().cut_link(sender->get_id(), receiver->get_id());
  }
  restart_processes("c1 c2");
  roll_back_site_b();
  EXPECT_FALSE(cluster_->commit_write(10s));
  get_network().heal_all_links();
  expect_convergence();
}

// a1 replies from an old copy, and recovers from c1. b1 then trusts that reply, the last one that it gets.
TEST_F(RecoveryTest, StaleReplyOfARolledBackDiskHidesNoCommit) {
  form_cluster("a1 b1 c1");
  Node& a1 = get_node("a1");
  Node& b1 = get_node("b1");
  const auto copy = a1.copy_disk();
  cluster_->kill_processes("b1");
  ASSERT_TRUE(cluster_->commit_write(2s));
  const LogPosition write = get_master().get_core().get_committed();
  cluster_->kill_processes("a1");
  cluster_->isolate_nodes("c1");
  cluster_->run_for(2s);
  a1.restore_disk(*copy, /*is_detectable=*/false);
  cluster_->start_processes("a1 b1");
  cluster_->run_for(consensus::kDiskTrustDelay - 700ms);

  get_network().heal_all_links();
  cluster_->isolate_nodes("b1");
  ASSERT_TRUE(cluster_->run_until([&] { return a1.has_recovered(); }, 1s));
  ASSERT_FALSE(b1.has_recovered());
  EXPECT_FALSE(cluster_->run_until([&] { return b1.get_core().can_serve_reads(); }, 10s));
  EXPECT_FALSE(b1.has_received(write));
  get_network().heal_all_links();
  expect_convergence();
  EXPECT_FALSE(get_checker().has_exceeded_fault_model());
}

// The voters with data intersect every quorum of the membership, but not of the cluster file.
TEST_F(RecoveryTest, WipedSiteRecoversAlthoughItsClusterFileListsAFutureVoter) {
  for (const bool restarts_other_site : {false, true}) {
    form_cluster("a1 a2 b1 b2");
    restart_processes("a1 a2");  // The incarnations of the empty disks are then stale.
    expect_convergence();
    const Node& future_voter = cluster_->add_machine("c1");
    for (Node* node : cluster_->get_nodes("a1 a2")) {
      node->listed_nodes = cluster_->environment.options.nodes;
      node->listed_nodes.push_back(future_voter.get_config());
    }
    cluster_->kill_processes("a1 a2");
    cluster_->run_for(2s);
    if (restarts_other_site) restart_processes("b1 b2");
    wipe_and_restart("a1 a2");
    expect_convergence();
  }
}

TEST_F(RecoveryTest, TrustAfterOneOutageDoesNotCoverALaterRestart) {
  form_cluster();
  lose_all_power();
  get_network().should_drop = [](NodeId, NodeId, const Message& message) {
    return has_body<consensus::VoteRequest>(message);
  };
  cluster_->start_processes("b1 b2 c1 c2");
  cluster_->run_for(4s);
  ASSERT_TRUE(get_node("b1").has_recovered());
  restart_processes("b1 b2");
  cluster_->run_for(10s);
  EXPECT_FALSE(get_node("b1").has_recovered());
}

TEST_F(RecoveryTest, SiteInstallsSnapshotsWhileTheMastersSiteIsLost) {
  form_cluster_and_trim_log_without("c1 c2");
  cluster_->start_processes("c1 c2");
  cluster_->run_for(60ms);
  cluster_->kill_processes("a1 a2");
  EXPECT_TRUE(cluster_->commit_write(5s)) << cluster_->describe_nodes();
  for (const Node* node : cluster_->get_nodes("c1 c2")) EXPECT_EQ(node->get_snapshot_count(), 1);
}

TEST_F(RecoveryTest, ClusterResumesAfterAllDirectoriesAreCopied) {
  form_cluster();
  cluster_->kill_processes(kSixVoters);
  for (Node* node : cluster_->get_all_nodes()) node->restore_disk(*node->copy_disk(), /*is_detectable=*/true);
  start_and_settle(kSixVoters);
}

// b1's vote reaches the master, b1 loses its disk and recovers from nodes that lack the write, and only
// then do those nodes vote. Their votes must void b1's, or the write would commit on three disks.
TEST_F(RecoveryTest, VoteOfAnEarlierIncarnationIsDropped) {
  form_cluster();
  move_mastership("a1");
  const NodeId a1 = get_node("a1").get_id();
  const NodeId b1 = get_node("b1").get_id();
  bool is_withheld = true;
  get_network().should_drop = [&](NodeId from, NodeId to, const Message& message) {
    if (has_body<consensus::Append>(message) && is_withheld) return to != b1;
    // The master learns of the restart through the votes alone.
    return !is_withheld && to == a1 && has_body<consensus::Ping>(message) && from != b1;
  };
  cluster_->kill_processes("c2");
  const LogPosition write = *get_node("a1").submit_write(0);
  cluster_->run_for(50ms);
  ASSERT_TRUE(get_node("b1").has_flushed(write));

  for (const Node* node : cluster_->get_nodes("a2 b2 c1"))
    get_network().cut_link(node->get_id(), a1, /*holds_messages=*/false);
  cluster_->cut_links("a1", "b1");
  wipe_and_restart("b1");
  ASSERT_TRUE(cluster_->run_until([&] { return !get_node("b1").has_bad_disk(); }, 400ms));
  ASSERT_FALSE(get_node("b1").has_flushed(write));

  is_withheld = false;
  cluster_->cut_links("b1", "a2 b2 c1");
  for (const Node* node : cluster_->get_nodes("a2 b2")) get_network().heal_link(node->get_id(), a1);
  ASSERT_TRUE(cluster_->run_until(
      [&] { return get_node("a2").has_flushed(write) && get_node("b2").has_flushed(write); }, 1s));
  cluster_->run_for(100ms);
  EXPECT_LT(cluster_->get_commit_index(), write.index);
}

// By its own cluster file d1 is a fourth voter and the one bad disk, so two empty logs would satisfy it.
TEST_F(RecoveryTest, NodeThatWasNotAddedDoesNotRecoverOnItsOwnClusterFile) {
  cluster_.emplace(1, "a1 b1 c1");
  cluster_->start_processes("a1 b1 c1");
  const std::vector<Node*> founders = cluster_->get_all_nodes();
  ASSERT_TRUE(
      cluster_->run_until([&] { return std::ranges::all_of(founders, &Node::has_ever_recovered); }, 1s));
  ASSERT_EQ(cluster_->find_master(), nullptr);
  const auto empty_copy = get_node("b1").copy_disk();
  cluster_->isolate_nodes("c1");
  ASSERT_TRUE(cluster_->commit_write(2s));

  cluster_->kill_processes("a1 b1");
  get_node("b1").restore_disk(*empty_copy, /*is_detectable=*/false);
  const Node& d1 = cluster_->add_machine("d1");
  cluster_->start_processes("b1 d1");
  cluster_->run_for(2s);
  EXPECT_FALSE(d1.has_ever_recovered());
}

TEST_F(RecoveryTest, NodeBehindTheTrimmedLogTakesASnapshot) {
  form_cluster_and_trim_log_without("c1");
  start_and_settle("c1");
  EXPECT_EQ(get_node("c1").get_snapshot_count(), 1);
  EXPECT_EQ(get_node("c1").get_core().get_snapshot_source(Index{1}), get_node("c2").get_id());
}

TEST_F(RecoveryTest, DirectoryOfAnotherNodeIsRefused) {
  form_cluster();
  cluster_->kill_processes("a1");
  get_node("a1").restore_disk(*get_node("b1").copy_disk(), /*is_detectable=*/true);
  EXPECT_THAT([&] { get_node("a1").start_process(); },
              testing::ThrowsMessage<ConfigError>(HasSubstr(R"(belongs to node "b1")")));
}

TEST_F(RecoveryTest, DirectoryOfAnotherClusterIsRefused) {
  form_cluster(kSixVoters, 2);
  get_node("c1").write_checkpoint();
  const auto foreign_disk = get_node("c1").copy_disk();
  form_cluster(kSixVoters, 3);
  cluster_->kill_processes("c1");
  get_node("c1").restore_disk(*foreign_disk, /*is_detectable=*/false);
  cluster_->start_processes("c1");
  wipe_and_restart("c2");  // It hears the other cluster's ID first.
  cluster_->run_for(1s);

  EXPECT_FALSE(get_node("c1").is_running());
  EXPECT_THAT(
      get_checker().get_alarms(),
      Contains(Field(&consensus::Alarm::text, HasSubstr("data directory belongs to another cluster"))));
  EXPECT_TRUE(get_node("c2").has_role(Role::kFollower));
  EXPECT_EQ(get_node("c2").get_core().get_cluster_id(), get_master().get_core().get_cluster_id());
}

}  // namespace
}  // namespace quorate::simulation
