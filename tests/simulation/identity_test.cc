// A node must not mistake which cluster it is in, or which membership and history that cluster has.
#include "consensus/timing.h"
#include "tests/simulation/cluster_fixture.h"

namespace quorate::simulation {
namespace {

using consensus::Message;
using testing::HasSubstr;
using testing::Optional;

class IdentityTest : public ClusterTest {
 protected:
  // Adds `names`. Their cluster files list all machines.
  void grow_cluster(std::string_view names, bool are_members_connected = true) {
    for (size_t offset = 0; offset < names.size(); offset += 3)
      cluster_->add_machine(names.substr(offset, 2));
    for (Node* node : cluster_->get_nodes(names)) {
      install_current_file(*node);
      node->start_process();
      get_master().run_input([&](consensus::Core& core) {
        EXPECT_EQ(core.change_membership(consensus::AddNode{node->get_config()}), std::nullopt);
      });
      cluster_->run_for(1s);
      if (are_members_connected) expect_convergence();
    }
  }

  void remove_members(std::string_view names) {
    for (const Node* node : cluster_->get_nodes(names)) {
      get_master().run_input([&](consensus::Core& core) {
        EXPECT_EQ(core.change_membership(consensus::RemoveNode{node->get_name()}), std::nullopt);
      });
      cluster_->run_for(2s);
    }
  }

  void install_current_file(Node& node) {
    node.listed_nodes.clear();
    for (const Node* other : cluster_->get_all_nodes()) node.listed_nodes.push_back(other->get_config());
  }

  // Starts `name` on an empty disk, and lets it receive the log only up to `last_index`.
  void start_partial_catch_up(std::string_view name, Index last_index) {
    Node& node = get_node(name);
    get_network().should_drop = [&node, last_index](NodeId, NodeId to, const Message& message) {
      const auto* append = std::get_if<consensus::Append>(&message.body);
      return to == node.get_id() &&
             (has_body<consensus::FetchReply>(message) || (append != nullptr && !append->batches.empty() &&
                                                           append->batches.back().last_index > last_index));
    };
    wipe_and_restart(name);
    ASSERT_TRUE(cluster_->run_until([&] { return node.get_core().get_flushed_index() == last_index; }, 5s));
    ASSERT_FALSE(node.has_recovered());
  }

  // Forms a cluster whose log travels one batch at a time, and returns its commit index.
  Index form_cluster_with_small_appends(std::string_view names) {
    cluster_.emplace(1, names);
    cluster_->environment.options.max_append_bytes = 1;
    start_and_settle(names);
    commit_writes(3);
    return cluster_->get_commit_index();
  }
};

TEST_F(IdentityTest, PartialLogDoesNotReviveTheFirstMembership) {
  for (const bool has_restart : {false, true}) {
    const Index sole_voter_index = form_cluster_with_small_appends("a1");
    grow_cluster("b1 c1 a2 b2 c2");
    install_current_file(get_node("a1"));
    start_partial_catch_up("a1", sole_voter_index);
    cluster_->isolate_nodes("a1");
    if (has_restart) restart_processes("a1");
    cluster_->run_for(10s);
    EXPECT_FALSE(get_node("a1").has_recovered());
    get_network().should_drop = nullptr;
    get_network().heal_all_links();
    expect_convergence();
  }
}

TEST_F(IdentityTest, CopyFromBeforeTheGrowthCatchesUp) {
  for (const bool is_detectable : {false, true}) {
    for (const bool has_current_file : {false, true}) {
      form_cluster("a1");
      const DiskCopies copies = copy_disks("a1");
      grow_cluster("b1 c1 a2 b2 c2");
      if (has_current_file) install_current_file(get_node("a1"));
      restore_disks(copies, is_detectable);
      start_and_settle("a1");
    }
  }
}

TEST_F(IdentityTest, DetectableCopyWaitsForTheVotersOfItsClusterFile) {
  form_cluster("a1");
  const DiskCopies copies = copy_disks("a1");
  grow_cluster("b1 c1");
  install_current_file(get_node("a1"));
  restore_disks(copies, /*is_detectable=*/true);
  cluster_->isolate_nodes("a1");
  cluster_->start_processes("a1");
  cluster_->run_for(10s);
  EXPECT_THAT(get_node("a1").get_core().get_wait_reason(), Optional(HasSubstr("waits for b1, c1")));
  get_network().heal_all_links();
  expect_convergence();
}

// a2 has run throughout, but has missed the growth.
TEST_F(IdentityTest, LaggingVoterDoesNotConfirmCopiesFromBeforeTheGrowth) {
  for (const std::string_view added_names : {"b1", "a4 a5"}) {
    form_cluster("a1 a2 a3");
    move_mastership("a1");
    const DiskCopies copies = copy_disks("a1 a3");
    get_node("a2").pause_process();
    get_network().should_drop = [id = get_node("a2").get_id()](NodeId, NodeId to, const Message&) {
      return to == id;
    };
    grow_cluster(added_names, /*are_members_connected=*/false);
    commit_writes(3);
    for (Node* node : cluster_->get_nodes("a1 a3")) install_current_file(*node);
    restore_disks(copies, /*is_detectable=*/false);
    cluster_->isolate_nodes(added_names);
    get_network().should_drop = nullptr;
    get_node("a2").resume_process();
    cluster_->start_processes("a1 a3");
    EXPECT_FALSE(cluster_->commit_write(10s));
    get_network().heal_all_links();
    expect_convergence();
  }
}

TEST_F(IdentityTest, TwoOfThreeVotersRestartAlthoughTheirFilesListANonMember) {
  for (const bool is_removed : {false, true}) {
    form_cluster(is_removed ? "a1 a2 a3 a4" : "a1 a2 a3");
    move_mastership("a1");
    if (is_removed) {
      remove_members("a4");
      cluster_->kill_processes("a4");
    } else {
      cluster_->add_machine("a4");
    }
    for (Node* node : cluster_->get_nodes("a1 a2 a3")) install_current_file(*node);
    for (const std::string_view names : {"a2 a3", "a1 a2"}) {
      restart_processes(names);
      EXPECT_TRUE(cluster_->commit_write(consensus::kDiskTrustDelay + 2s)) << cluster_->describe_nodes();
      cluster_->run_for(1s);
    }
  }
}

TEST_F(IdentityTest, SoleVoterRestartsAlthoughItsFileListsAFutureNode) {
  form_cluster("a1");
  cluster_->add_machine("b1");
  install_current_file(get_node("a1"));
  restart_processes("a1");
  EXPECT_TRUE(cluster_->commit_write(consensus::kDiskTrustDelay + 100ms));
}

TEST_F(IdentityTest, PartialLogIsNoCopyAfterTwoSitesAreLost) {
  const Index early_index = form_cluster_with_small_appends(kSixVoters);
  move_mastership("a2");
  cluster_->isolate_nodes("c1 c2");
  commit_writes(3);
  start_partial_catch_up("a1", early_index);
  cluster_->kill_processes("a1");
  wipe_and_restart("a2 b1 b2");
  cluster_->start_processes("a1");
  get_network().should_drop = nullptr;
  get_network().heal_all_links();
  EXPECT_FALSE(cluster_->commit_write(10s));
}

TEST_F(IdentityTest, EmptyNodeWithTheFirstClusterFileFormsNoSecondCluster) {
  form_cluster("a1");
  grow_cluster("b1 c1");
  const consensus::ClusterId cluster_id = get_master().get_core().get_cluster_id();
  wipe_and_restart("a1");
  expect_convergence();
  EXPECT_EQ(get_node("a1").get_core().get_cluster_id(), cluster_id);
}

TEST_F(IdentityTest, EmptyNodeThatAMasterHasContactedFormsNoClusterAfterARestart) {
  form_cluster("a1");
  grow_cluster("b1 c1");
  get_network().should_drop = [id = get_node("a1").get_id()](NodeId, NodeId to, const Message& message) {
    return to == id && consensus::uses_replication_channel(message);
  };
  wipe_and_restart("a1");
  cluster_->run_for(2s);
  cluster_->kill_processes("a1 b1 c1");
  cluster_->run_for(1s);
  cluster_->start_processes("a1");
  EXPECT_FALSE(cluster_->commit_write(10s));
  get_network().should_drop = nullptr;
  start_and_settle("b1 c1");
}

TEST_F(IdentityTest, EmptyNodeThatTwoClustersContactJoinsNeither) {
  form_cluster("a1");
  grow_cluster("b1 c1");
  move_mastership("b1");
  wipe_and_restart("a1");
  cluster_->run_for(consensus::kDiscoveryPeriod / 2);
  Message message{};
  message.cluster_id = consensus::make_final_id({}, 12345);
  message.body = consensus::Ping{};
  Node& a1 = get_node("a1");
  a1.run_input([&](consensus::Core& core) { core.step(make_node_id(make_node_config("d1")), message); });
  cluster_->run_for(5s);
  EXPECT_THAT(a1.get_core().get_wait_reason(), Optional(HasSubstr("current cluster file")));
  install_current_file(a1);
  restart_processes("a1");
  expect_convergence();
}

// Only a1 is still a member, so the running cluster contacts none of the others, which are a quorum of
// founders.
TEST_F(IdentityTest, ContactWithOneFounderPreventsTheFormation) {
  for (const Duration start_delay : {0s, 2s}) {
    form_cluster("a1 b1 c1");
    move_mastership("a1");
    grow_cluster("a2 b2");
    remove_members("b1 c1");
    cluster_->kill_processes("a1 b1 c1");
    cluster_->isolate_nodes("a2 b2");
    cluster_->run_for(1s);
    wipe_and_restart("b1 c1");
    cluster_->run_for(start_delay);
    wipe_and_restart("a1");
    cluster_->run_for(consensus::kDiscoveryPeriod / 2);
    get_network().heal_all_links();
    cluster_->run_for(5s);
    EXPECT_THAT(get_node("b1").get_core().get_wait_reason(), Optional(HasSubstr("has contacted a1")));
    install_current_file(get_node("a1"));
    restart_processes("a1");
    expect_convergence();
  }
}

TEST_F(IdentityTest, NonVoterFollowsAfterAllItsVotersWereReplaced) {
  form_cluster("a1 an1 b1");
  cluster_->cut_links("an1", "a1 b1");
  grow_cluster("a2 b2", /*are_members_connected=*/false);
  remove_members("a1 b1");
  cluster_->kill_processes("a1 b1");
  expect_convergence();
}

// The sender is a listed node that has joined another cluster.
TEST_F(IdentityTest, FounderPrefersTheClusterIdOfItsOwnLog) {
  cluster_.emplace(1, "a1 b1 c1");
  get_network().should_drop = [](NodeId, NodeId, const Message& message) {
    return !consensus::is_provisional(message.cluster_id) || message.committed.index > Index();
  };
  cluster_->start_processes("a1 b1 c1");
  Node* founder = nullptr;
  ASSERT_TRUE(cluster_->run_until(
      [&] {
        for (Node* node : cluster_->get_all_nodes()) {
          if (node->has_recovered() && node->get_core().get_flushed_index() > Index() &&
              consensus::is_provisional(node->get_core().get_cluster_id()))
            founder = node;
        }
        return founder != nullptr;
      },
      5s));
  const NodeId sender = get_node(founder == &get_node("a1") ? "b1" : "a1").get_id();
  Message message{};
  message.cluster_id = consensus::make_final_id({}, 12345);
  message.body = consensus::Ping{};
  founder->run_input([&](consensus::Core& core) { core.step(sender, message); });
  ASSERT_NE(founder->get_core().get_cluster_id(), message.cluster_id);
  get_network().should_drop = [](NodeId, NodeId, const Message&) { return false; };
  expect_convergence();
}

// The founder's log is empty, or has the first batch. Its only running peer has joined another cluster.
TEST_F(IdentityTest, FounderThatWasKilledJoinsNoOtherCluster) {
  for (const Index flushed_index : {Index(), Index{1}}) {
    cluster_.emplace(1, "a1 b1 c1");
    cluster_->start_processes("a1 b1 c1");
    Node& founder = get_node("a1");
    get_network().should_drop = [&](NodeId, NodeId to, const Message& message) {
      return to != founder.get_id() && has_body<consensus::Append>(message);
    };
    ASSERT_TRUE(cluster_->run_until(
        [&] { return founder.has_recovered() && founder.get_core().get_flushed_index() == flushed_index; },
        5s));
    cluster_->kill_processes("a1 b1 c1");
    cluster_->run_for(1s);
    founder.start_process();
    cluster_->run_for(20s);
    ASSERT_EQ(founder.get_core().get_cluster_id(), consensus::ClusterId());
    Message message{};
    message.cluster_id = consensus::make_final_id({}, 12345);
    message.body = consensus::Ping{};
    founder.run_input([&](consensus::Core& core) { core.step(get_node("b1").get_id(), message); });
    ASSERT_EQ(founder.get_core().get_cluster_id(), consensus::ClusterId());
    get_network().should_drop = nullptr;
    start_and_settle("b1 c1");
  }
}

TEST_F(IdentityTest, EmptyVoterNamesTheOnlyNodeWithData) {
  form_cluster("a1 an1");
  wipe_and_restart("a1");
  cluster_->run_for(5s);
  EXPECT_THAT(get_node("a1").get_core().get_wait_reason(), Optional(HasSubstr("data is only on an1")));
}

TEST_F(IdentityTest, ContactFromAMasterDoesNotExpire) {
  form_cluster("a1");
  grow_cluster("b1 c1");
  move_mastership("b1");
  wipe_and_restart("a1");
  cluster_->run_for(consensus::kDiscoveryPeriod / 2);  // a1 would join after that period.
  cluster_->kill_processes("b1 c1");
  cluster_->run_for(2 * consensus::kClusterContactTimeout);
  EXPECT_THAT(get_node("a1").get_core().get_wait_reason(), Optional(HasSubstr("restart this node")));
}

// Site a holds commits that sites b and c lack. Either side may have the higher term.
TEST_F(IdentityTest, SideWithoutAQuorumYieldsAfterSeveralResumptions) {
  for (uint64_t seed = 1; seed <= 8; ++seed) {
    form_cluster(kSixVoters, seed);
    cluster_->kill_processes(kSixVoters);
    const Index common_index = cluster_->get_commit_index();
    const DiskCopies copies = copy_disks("b1 b2");
    for (uint64_t count = 0; count <= seed % 2; ++count) {
      cluster_->start_processes("a1 a2 b1 b2");
      commit_writes(5);
      cluster_->kill_processes(kSixVoters);
    }
    restore_disks(copies, /*is_detectable=*/false);
    cluster_->environment.checker.discard_commits_after(common_index);
    cluster_->start_processes("b1 b2 c1 c2");
    commit_writes(seed <= 4 ? 2 : 20);
    for (Node* node : cluster_->get_nodes("a1 a2")) node->is_checked = false;
    cluster_->start_processes("a1 a2");
    cluster_->run_for(3s);
    for (const Node* node : cluster_->get_all_nodes()) {
      EXPECT_EQ(node->get_core().get_alarm().has_value(), node->get_config().site == "a") << node->get_name();
      EXPECT_EQ(node->get_core().can_serve_reads(), node->get_config().site != "a") << node->get_name();
    }
    EXPECT_TRUE(cluster_->commit_write(1s));
    EXPECT_LE(get_node("b1").get_core().get_cluster_commit_index(), cluster_->get_commit_index());
  }
}

// The new disks' logs start after the resumption.
TEST_F(IdentityTest, VotersWithReplacedDisksDetectCommitsFromBeforeAResumption) {
  for (const std::string_view replaced_names : {"b1 b2", "b1 b2 c1 c2"}) {
    cluster_.emplace(1, kSixVoters);
    cluster_->environment.options.log_tail_bytes = 0;
    start_and_settle(kSixVoters);
    cluster_->kill_processes("c1 c2");
    const Index common_index = cluster_->get_commit_index();
    const DiskCopies copies = copy_disks("b1 b2");
    commit_writes(5);
    cluster_->kill_processes(kSixVoters);
    restore_disks(copies, /*is_detectable=*/false);
    cluster_->environment.checker.discard_commits_after(common_index);
    cluster_->start_processes("b1 b2 c1 c2");
    commit_writes(1);
    cluster_->set_write_load(10ms, 4 * kKiB);
    cluster_->run_for(1s);
    for (Node* node : cluster_->get_nodes("b1 b2 c1 c2")) node->write_checkpoint();
    for (const Node* node : cluster_->get_nodes(replaced_names)) {
      wipe_and_restart(node->get_name());
      cluster_->run_for(5s);
      ASSERT_GE(node->get_snapshot_count(), 1) << cluster_->describe_nodes();
      commit_writes(1);
    }
    for (Node* node : cluster_->get_nodes("a1 a2")) node->is_checked = false;
    cluster_->start_processes("a1 a2");
    cluster_->run_for(5s);
    for (const Node* node : cluster_->get_all_nodes())
      EXPECT_EQ(node->get_core().get_alarm().has_value(), node->get_config().site == "a") << node->get_name();
    for (const Node* node : cluster_->get_nodes("a1 a2")) EXPECT_EQ(node->get_snapshot_count(), 0);
    EXPECT_TRUE(cluster_->commit_write(1s));
  }
}

TEST_F(IdentityTest, NonVoterDetectsThatTheVotersResumedFromCopies) {
  form_cluster("a1 an1 b1 c1");
  cluster_->kill_processes("a1 an1 b1 c1");
  const Index common_index = cluster_->get_commit_index();
  const DiskCopies copies = copy_disks("a1 b1 c1");
  start_and_settle("a1 an1 b1 c1");
  commit_writes(5);
  cluster_->kill_processes("an1");
  restore_disks(copies, /*is_detectable=*/true);
  cluster_->environment.checker.discard_commits_after(common_index);
  cluster_->start_processes("a1 b1 c1");
  commit_writes(20);
  get_node("an1").is_checked = false;
  cluster_->start_processes("an1");
  cluster_->run_for(3s);
  EXPECT_THAT(get_node("an1").get_core().get_alarm(), Optional(HasSubstr("commits that the cluster lacks")));
}

TEST_F(IdentityTest, LaterMemberDetectsThatTheClusterResumedFromCopies) {
  for (const std::string_view names : {"a1", "a1 b1 c1"}) {
    form_cluster(names);
    cluster_->kill_processes(names);
    const Index common_index = cluster_->get_commit_index();
    const DiskCopies copies = copy_disks(names);
    start_and_settle(names);
    grow_cluster("d1");
    commit_writes(5);
    cluster_->kill_processes("d1");
    restore_disks(copies, /*is_detectable=*/true);
    cluster_->environment.checker.discard_commits_after(common_index);
    cluster_->start_processes(names);
    commit_writes(20);
    get_node("d1").is_checked = false;
    cluster_->start_processes("d1");
    cluster_->run_for(3s);
    EXPECT_THAT(get_node("d1").get_core().get_alarm(), Optional(HasSubstr("commits that the cluster lacks")));
  }
}

// The copy is undetectable and the other voters are unreachable, so a1 commits alone. It alone must stop.
TEST_F(IdentityTest, ResumedNonVoterDoesNotStopVotersThatWereRestored) {
  for (const bool is_master_absent : {false, true}) {
    form_cluster("a1 a2 a3 an1");
    move_mastership("a1");
    const DiskCopies copies = copy_disks("a1 a2 a3");
    commit_writes(3);
    Node& non_voter = get_node("an1");
    non_voter.pause_process();
    cluster_->isolate_nodes("an1");
    for (Node* node : cluster_->get_all_nodes()) node->is_checked = false;
    restore_disks(copies, /*is_detectable=*/!is_master_absent);
    const std::string_view names = is_master_absent ? "a2 a3" : "a1 a2 a3";
    cluster_->start_processes(names);
    commit_writes(3);
    get_network().heal_all_links();
    non_voter.resume_process();
    cluster_->run_for(2s);
    EXPECT_TRUE(non_voter.get_core().get_alarm());
    for (const Node* node : cluster_->get_nodes(names)) EXPECT_FALSE(node->get_core().get_alarm());
  }
}

TEST_F(IdentityTest, FormerSoleVoterDoesNotExcludeTheQuorum) {
  form_cluster("a1");
  const DiskCopies copies = copy_disks("a1");
  grow_cluster("b1 c1");
  Node& a1 = get_node("a1");
  install_current_file(a1);
  restore_disks(copies, /*is_detectable=*/false);
  cluster_->isolate_nodes("a1");
  a1.is_checked = false;
  a1.start_process();
  cluster_->run_for(5s);
  ASSERT_TRUE(a1.has_role(consensus::Role::kMaster));
  get_network().heal_all_links();
  cluster_->run_for(3s);
  EXPECT_TRUE(a1.get_core().get_alarm());
  for (const Node* node : cluster_->get_nodes("b1 c1")) EXPECT_TRUE(node->get_core().can_serve_reads());
  EXPECT_TRUE(cluster_->commit_write(1s));
}

}  // namespace
}  // namespace quorate::simulation
