// The master slows down for a voter that the loss of a site would make necessary, and for no other.
#include "consensus/timing.h"
#include "tests/simulation/cluster_fixture.h"

namespace quorate::simulation {
namespace {

// The load offers 1,000 batches a second.
constexpr Duration kWriteInterval = 1ms;

class VoterPacingTest : public ClusterTest {
 protected:
  void start_load(std::string_view names = kSixVoters) {
    cluster_.emplace(1, names);
    cluster_->environment.options.preferred_master_site = "a";
    start_and_settle(names);
    cluster_->run_for(consensus::kPlacementCooldown);
    if (get_master().get_config().name != "a1") move_mastership("a1");
    cluster_->set_write_load(kWriteInterval);
    cluster_->run_for(1s);
  }

  // The node then executes that share of the offered batches.
  void set_speed(std::string_view name, double share) {
    get_node(name).conditions.max_execution_time =
        std::chrono::duration_cast<Duration>(2 * kWriteInterval / share);
  }

  double measure_max_paused_share(Duration duration) {
    double max_share = 0;
    cluster_->run_until(
        [&] {
          max_share = std::max(max_share, get_master().get_core().get_paused_share());
          return false;
        },
        duration);
    return max_share;
  }

  uint64_t count_commits(Duration duration) {
    const Index first_index = cluster_->get_commit_index();
    cluster_->run_for(duration);
    return cluster_->get_commit_index() - first_index;
  }
};

TEST_F(VoterPacingTest, WritesResumeSoonAfterASiteLossBesideASlowerVoter) {
  start_load();
  const uint64_t unpaced_count = count_commits(2s);
  set_speed("c2", 0.9);
  EXPECT_LT(measure_longest_commit_gap(12s), 20ms);
  EXPECT_GT(count_commits(2s), unpaced_count * 80 / 100);
  cluster_->kill_processes("a1 a2");
  EXPECT_LT(measure_longest_commit_gap(3s), 1s) << cluster_->describe_nodes();
}

TEST_F(VoterPacingTest, SingleSiteKeepsBothFollowersCurrent) {
  cluster_.emplace(1, "a1 a2 a3");
  cluster_->environment.options.allow_single_site = true;
  start_and_settle("a1 a2 a3");
  const std::string master_name = get_master().get_config().name;
  cluster_->set_write_load(kWriteInterval);
  set_speed(master_name == "a3" ? "a2" : "a3", 0.9);
  cluster_->run_for(12s);
  cluster_->kill_processes(master_name);
  EXPECT_LT(measure_longest_commit_gap(3s), 1s) << cluster_->describe_nodes();
}

TEST_F(VoterPacingTest, PacingEndsWithTheVotersSlowness) {
  start_load();
  set_speed("b1", 0.9);
  EXPECT_GT(measure_max_paused_share(6s), 0);
  set_speed("b1", 5);
  cluster_->run_for(2s);
  EXPECT_EQ(measure_max_paused_share(2s), 0);
}

TEST_F(VoterPacingTest, PacedVoterThatStopsCausesNoGap) {
  start_load();
  set_speed("c2", 0.9);
  ASSERT_GT(measure_max_paused_share(6s), 0);
  get_node("c2").pause_process();
  EXPECT_LT(measure_longest_commit_gap(2s), 20ms);
  EXPECT_EQ(measure_max_paused_share(2s), 0);
}

TEST_F(VoterPacingTest, PacingEndsIfClientsOfferMuchMoreThanTheVoterExecutes) {
  start_load();
  set_speed("c2", 0.9);
  ASSERT_GT(measure_max_paused_share(6s), 0);
  cluster_->set_write_load(kWriteInterval * 2 / 3);
  cluster_->run_for(3s);
  cluster_->set_write_load(kWriteInterval);
  EXPECT_EQ(measure_max_paused_share(2s), 0);
}

TEST_F(VoterPacingTest, StoppedOrVerySlowVoterSlowsNothing) {
  const std::vector<std::function<void(Node&)>> faults{
      [](Node& node) { node.kill_process(); },
      [](Node& node) { node.pause_process(); },
      [](Node& node) { node.conditions.is_executor_stopped = true; },
      [](Node& node) { node.conditions.is_disk_hung = true; },
      [](Node& node) { node.conditions.min_flush_time = 250ms; },
      [&](Node& node) { set_speed(node.get_config().name, 0.6); }};
  for (size_t index = 0; index < faults.size(); ++index) {
    start_load();
    faults[index](get_node("b1"));
    EXPECT_EQ(measure_max_paused_share(3s), 0) << "fault " << index;
  }
}

TEST_F(VoterPacingTest, ReturningVoterSlowsNothing) {
  start_load();
  cluster_->isolate_nodes("b1");
  cluster_->run_for(3s);
  set_speed("b1", 2);
  get_network().heal_all_links();
  EXPECT_EQ(measure_max_paused_share(5s), 0);
}

TEST_F(VoterPacingTest, VoterThatNoSurvivingQuorumNeedsSlowsNothing) {
  start_load("a1 a2 a3 b1 b2 b3 c1 c2 c3");
  set_speed("c3", 0.9);
  EXPECT_EQ(measure_max_paused_share(6s), 0);
}

}  // namespace
}  // namespace quorate::simulation
