// By default, a disk is trusted after an outage only if the witness in its machine's memory agrees with it.
#include "consensus/timing.h"
#include "tests/simulation/cluster_fixture.h"

namespace quorate::simulation {
namespace {

constexpr Duration kWaitTimeout = 3 * consensus::kDiskTrustDelay;

class WitnessTest : public ClusterTest {
 protected:
  void form_default_cluster(std::string_view names) {
    cluster_.emplace(1, names);
    cluster_->environment.options.trusts_disks_after_outage = consensus::Options().trusts_disks_after_outage;
    start_and_settle(names);
  }

  void reboot_machines(std::string_view names) {
    for (Node* node : cluster_->get_nodes(names)) node->lose_power();
  }

  void roll_back_volumes(const DiskCopies& copies) {
    for (const auto& [node, copy] : copies) {
      node->kill_process();
      node->roll_back_volume(*copy);
    }
    cluster_->run_for(100ms);  // Delivers the messages in transit.
  }
};

TEST_F(WitnessTest, ProcessesResumeWithoutASiteAgainAndAgain) {
  form_default_cluster(kSixVoters);
  cluster_->kill_processes(kSixVoters);
  for (const Duration run_time : {Duration(), Duration(1s), Duration(4s)}) {
    cluster_->start_processes("a1 a2 b1 b2");
    cluster_->run_for(run_time);
    restart_processes("a1 a2 b1 b2");
    EXPECT_TRUE(cluster_->commit_write(consensus::kDiskTrustDelay + 2s)) << cluster_->describe_nodes();
    cluster_->kill_processes(kSixVoters);
  }
}

TEST_F(WitnessTest, RebootedMachinesWaitForASiteEvenAfterAFurtherRestart) {
  form_default_cluster(kSixVoters);
  reboot_machines(kSixVoters);
  for (int count = 0; count < 2; ++count) {
    restart_processes("a1 a2 b1 b2");
    EXPECT_FALSE(cluster_->commit_write(kWaitTimeout));
  }
  start_and_settle("c1 c2");
}

TEST_F(WitnessTest, RolledBackSiteIsNotTrusted) {
  for (const bool has_rebooted : {false, true}) {
    form_default_cluster(kSixVoters);
    move_mastership("a1");
    cluster_->kill_processes("c1 c2");
    cluster_->run_for(1s);
    const DiskCopies copies = copy_disks("b1 b2");  // They differ from the later disks only in their logs.
    commit_writes(3);
    cluster_->kill_processes(kSixVoters);
    has_rebooted ? restore_disks(copies, /*is_detectable=*/false) : roll_back_volumes(copies);
    cluster_->start_processes("b1 b2 c1 c2");
    EXPECT_FALSE(cluster_->commit_write(kWaitTimeout));
    start_and_settle("a1 a2");
  }
}

TEST_F(WitnessTest, SoleVoterWaitsAfterEachRollback) {
  form_default_cluster("a1");
  const DiskCopies copies = copy_disks("a1");
  commit_writes(1);
  for (int count = 0; count < 2; ++count) {
    roll_back_volumes(copies);
    cluster_->start_processes("a1");
    EXPECT_FALSE(cluster_->commit_write(kWaitTimeout));
    EXPECT_THAT(get_node("a1").get_core().get_wait_reason(),
                testing::Optional(testing::HasSubstr("lost data")));
  }
}

TEST_F(WitnessTest, RestartOfAllProcessesSkipsNoTerms) {
  form_default_cluster(kSixVoters);
  restart_processes(kSixVoters);
  expect_convergence();
  EXPECT_LT(get_master().get_core().get_term(), Term{consensus::kTrustTermGap});
}

TEST_F(WitnessTest, NonVoterDetectsThatAllVotersWereRolledBackAndRebooted) {
  form_default_cluster("a1 a2 a3");
  cluster_->kill_processes("a1 a2 a3");
  const DiskCopies copies = copy_disks("a1 a2 a3");
  start_and_settle("a1 a2 a3");
  Node& non_voter = cluster_->add_machine("an1");
  non_voter.start_process();
  get_master().run_input(
      [&](consensus::Core& core) { core.change_membership(consensus::AddNode{non_voter.get_config()}); });
  commit_writes(3);
  expect_convergence();
  non_voter.kill_process();
  restore_disks(copies, /*is_detectable=*/false);
  for (Node* node : cluster_->get_all_nodes()) node->is_checked = false;
  cluster_->start_processes("a1 a2 a3");
  commit_writes(10);
  non_voter.start_process();
  cluster_->run_for(3s);
  EXPECT_TRUE(non_voter.get_core().get_alarm()) << cluster_->describe_nodes();
}

}  // namespace
}  // namespace quorate::simulation
