// After a resumption from old copies, a site returns with commits that the cluster lacks.
#include "consensus/timing.h"
#include "tests/simulation/cluster_fixture.h"

namespace quorate::simulation {
namespace {

class ForkTest : public ClusterTest {
 protected:
  // Forms a cluster, stops it, and copies the disks of site b.
  void prepare_cluster(uint64_t seed) {
    cluster_.emplace(seed, kSixVoters);
    cluster_->environment.options.log_tail_bytes = 0;
    start_and_settle(kSixVoters);
    for (Node* node : cluster_->get_all_nodes()) node->is_checked = false;
    cluster_->kill_processes(kSixVoters);
    copies_ = copy_disks("b1 b2");
  }

  // Stops all nodes, and commits on `names` alone. Returns the term.
  Term resume_nodes(std::string_view names) {
    cluster_->kill_processes(kSixVoters);
    cluster_->run_for(100ms);
    cluster_->start_processes(names);
    commit_writes(5);
    return get_master().get_core().get_term();
  }

  // No log of `names` then shows the earlier terms.
  void trim_logs(std::string_view names) {
    cluster_->set_write_load(10ms, 8 * kKiB);
    cluster_->run_for(500ms);
    cluster_->set_write_load(0ms);
    cluster_->run_for(200ms);
    for (Node* node : cluster_->get_nodes(names)) {
      node->write_checkpoint();
      restart_processes(node->get_name());
      commit_writes(1);
    }
  }

  void expect_alarms_in_site(std::string_view site) {
    cluster_->run_for(5s);
    for (const Node* node : cluster_->get_all_nodes()) {
      const bool is_in_site = node->get_config().site == site;
      EXPECT_EQ(node->get_core().get_alarm().has_value(), is_in_site) << cluster_->describe_nodes();
      EXPECT_EQ(node->get_core().can_serve_reads(), !is_in_site) << cluster_->describe_nodes();
    }
    EXPECT_TRUE(cluster_->commit_write(1s));
  }

  DiskCopies copies_;
};

TEST_F(ForkTest, WaitingSiteJoinsTheLaterOfTwoHistoriesThatReturnTogether) {
  prepare_cluster(1);
  resume_nodes("a1 a2 b1 b2");
  restore_disks(copies_, /*is_detectable=*/false);
  resume_nodes("b1 b2 c1 c2");
  cluster_->kill_processes(kSixVoters);
  restore_disks(copies_, /*is_detectable=*/false);
  cluster_->start_processes("b1 b2");
  cluster_->run_for(2s);
  cluster_->start_processes("a1 a2");
  cluster_->run_for(200ms);
  cluster_->start_processes("c1 c2");
  expect_alarms_in_site("a");
}

// The seeds give either history the higher term. Site a is nearer to site b than site c is.
TEST_F(ForkTest, EmptySiteJoinsTheHistoryThatHasResumedLast) {
  for (uint64_t seed = 1; seed <= 8; ++seed) {
    const bool is_near = seed % 2 == 0;
    const std::string_view current_names = is_near ? "b1 b2 c1 c2" : "a1 a2 b1 b2";
    prepare_cluster(seed);
    resume_nodes(is_near ? "a1 a2 b1 b2" : "b1 b2 c1 c2");
    restore_disks(copies_, /*is_detectable=*/false);
    resume_nodes(current_names);
    trim_logs(current_names);
    wipe_and_restart("b1 b2");
    cluster_->kill_processes("b2");
    cluster_->start_processes(is_near ? "a1 a2" : "c1 c2");
    cluster_->run_for(3s);
    cluster_->start_processes("b2");
    expect_alarms_in_site(is_near ? "a" : "c");
  }
}

TEST_F(ForkTest, TermBetweenTwoResumptionsIsAConflict) {
  size_t case_count = 0;
  for (uint64_t seed = 1; seed <= 12; ++seed) {
    prepare_cluster(seed);
    const Term lost_term = resume_nodes("a1 a2 b1 b2");
    restore_disks(copies_, /*is_detectable=*/false);
    if (resume_nodes("b1 b2 c1 c2") > lost_term) continue;
    commit_writes(5);
    if (resume_nodes("b1 b2 c1 c2") < lost_term) continue;
    ++case_count;
    trim_logs("b1 b2 c1 c2");
    cluster_->start_processes("a1 a2");
    expect_alarms_in_site("a");
  }
  EXPECT_GT(case_count, 0);
}

// The first batch of the abandoned resumption has reached only a1, and its term may be the highest of all.
TEST_F(ForkTest, UncommittedResumptionDoesNotWinAnElection) {
  for (uint64_t seed = 1; seed <= 8; ++seed) {
    prepare_cluster(seed);
    const Index common_index = cluster_->get_commit_index();
    get_network().should_drop = [](NodeId, NodeId, const consensus::Message& message) {
      return consensus::uses_replication_channel(message);
    };
    cluster_->start_processes("a1 a2 b1 b2");
    ASSERT_TRUE(cluster_->run_until([&] { return cluster_->find_master() != nullptr; }, 5s));
    ASSERT_TRUE(
        cluster_->run_until([&] { return get_master().get_core().get_flushed_index() > common_index; }, 1s));
    cluster_->kill_processes(kSixVoters);
    get_network().should_drop = nullptr;
    restore_disks(copies_, /*is_detectable=*/false);
    resume_nodes("b1 b2 c1 c2");
    if (seed % 2 == 0) cluster_->kill_processes(kSixVoters);
    cluster_->start_processes(kSixVoters);
    cluster_->run_for(2s);
    expect_convergence();
  }
}

// The delayed first batch of the lost history arrives after the skip of terms, and may have a higher term.
TEST_F(ForkTest, DelayedBatchDoesNotUndoASkipOfTerms) {
  for (uint64_t seed = 1; seed <= 12; ++seed) {
    prepare_cluster(seed);
    std::optional<std::pair<NodeId, consensus::Message>> first_append;
    get_network().should_drop = [&](NodeId from, NodeId, const consensus::Message& message) {
      if (!first_append && has_body<consensus::Append>(message)) first_append = {from, message};
      return false;
    };
    resume_nodes("b1 b2 c1 c2");
    cluster_->kill_processes(kSixVoters);
    restore_disks(copies_, /*is_detectable=*/false);
    get_network().should_drop = [](NodeId, NodeId, const consensus::Message& message) {
      return has_body<consensus::VoteRequest>(message);
    };
    cluster_->start_processes("a1 a2 b1 b2");
    cluster_->run_for(consensus::kDiskTrustDelay + 1s);
    for (Node* node : cluster_->get_nodes("a1 a2 b1 b2"))
      node->run_input([&](consensus::Core& core) { core.step(first_append->first, first_append->second); });
    get_network().should_drop = nullptr;
    commit_writes(20);
    trim_logs("a1 a2 b1 b2");
    cluster_->start_processes("c1 c2");
    expect_alarms_in_site("c");
  }
}

TEST_F(ForkTest, NodeWithAnAlarmAdmitsNoSnapshot) {
  prepare_cluster(1);
  resume_nodes("a1 a2 b1 b2");
  restore_disks(copies_, /*is_detectable=*/false);
  resume_nodes("b1 b2 c1 c2");
  cluster_->start_processes("a1 a2");
  expect_alarms_in_site("a");
  get_node("a1").run_input(
      [](consensus::Core& core) { EXPECT_FALSE(core.admit_snapshot({}, std::nullopt)); });
}

}  // namespace
}  // namespace quorate::simulation
