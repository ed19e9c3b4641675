#include "tests/simulation/cluster_fixture.h"

namespace quorate::simulation {
namespace {

class ShutdownTest : public ClusterTest {
 protected:
  // Each node ends as soon as its log is final.
  void stop_nodes(std::string_view names) {
    std::vector<Node*> nodes = cluster_->get_nodes(names);
    for (Node* node : nodes) {
      node->run_input([](consensus::Core& core) {
        core.prepare_shutdown();
        core.leave_quorum();
      });
    }
    for (int step = 0; step < 2000 && !nodes.empty(); ++step) {
      cluster_->run_for(1ms);
      std::erase_if(nodes, [](Node* node) {
        if (node->get_core().is_log_final()) node->kill_process();
        return !node->is_running();
      });
    }
    for (const Node* node : nodes) ADD_FAILURE() << node->get_name() << " has no final log";
  }

  void form_under_load(uint64_t seed) {
    form_cluster(kSixVoters, seed);
    move_mastership("a1");
    cluster_->set_write_load(1ms);
    cluster_->run_for(100ms + seed * 7ms);
  }
};

TEST_F(ShutdownTest, AllNodesAtOnceLeaveCommittedLogs) {
  for (uint64_t seed = 0; seed < 10; ++seed) {
    form_under_load(seed);
    stop_nodes("a1 a2 b1 b2 c1 c2");
  }
}

TEST_F(ShutdownTest, NodesInTurnLeaveCommittedLogs) {
  for (uint64_t seed = 0; seed < 20; ++seed) {
    form_under_load(seed);
    std::array names = {"a1", "a2", "b1", "b2", "c1", "c2"};
    std::ranges::shuffle(names, std::mt19937_64(seed));
    SCOPED_TRACE(fmt::to_string(fmt::join(names, " ")));
    for (const char* name : names) stop_nodes(name);
  }
}

TEST_F(ShutdownTest, WritesGoOnWithoutAMinorityAndResumeWithAQuorum) {
  form_under_load(0);
  stop_nodes("c1 c2");
  EXPECT_LT(measure_longest_commit_gap(1s), 50ms);
  stop_nodes("b1");
  get_node("b1").start_process();
  EXPECT_TRUE(cluster_->commit_write(5s));
}

}  // namespace
}  // namespace quorate::simulation
