// Followers count votes themselves, so they can commit a batch before the master does.
#include <gmock/gmock.h>

#include "consensus/log_shape.h"
#include "tests/simulation/cluster_fixture.h"

namespace quorate::simulation {
namespace {

using consensus::Message;

class SharedVotesTest : public ClusterTest {
 protected:
  void SetUp() override {
    form_cluster();
    move_mastership("a1");
    cluster_->run_for(200ms);
  }

  bool is_one_of(NodeId id, std::string_view names) {
    return std::ranges::count(cluster_->get_nodes(names), id, &Node::get_id) > 0;
  }

  static bool has_batches(const Message& message) {
    const auto* append = std::get_if<consensus::Append>(&message.body);
    return append != nullptr && !append->batches.empty();
  }

  // Returns the time from a write at the master until `name` has applied it.
  Duration measure_write(std::string_view name) {
    const TimePoint start = cluster_->get_time();
    const LogPosition write = *get_master().submit_write(0);
    cluster_->run_until([&] { return get_node(name).get_applied_index() >= write.index; }, 1s);
    const Duration duration = cluster_->get_time() - start;
    cluster_->run_for(100ms);
    return duration;
  }

  // Site c gets no batch, and no other site hears from site b.
  LogPosition commit_in_site_b_alone() {
    get_network().should_drop = [this](NodeId from, NodeId to, const Message& message) {
      return (is_one_of(from, "b1 b2") && !is_one_of(to, "b1 b2")) ||
             (is_one_of(to, "c1 c2") && has_batches(message));
    };
    const LogPosition write = *get_node("a1").submit_write(0);
    cluster_->run_for(30ms);
    EXPECT_EQ(get_node("b1").get_applied_index(), write.index);
    EXPECT_LT(get_node("a1").get_core().get_commit_index(), write.index);
    return write;
  }

  void wipe_and_recover_without(std::string_view name, LogPosition write) {
    wipe_and_restart(name);
    ASSERT_TRUE(cluster_->run_until([&] { return !get_node(name).has_bad_disk(); }, 400ms));
    ASSERT_FALSE(get_node(name).has_received(write));
  }
};

TEST_F(SharedVotesTest, RemoteSitesCommitHalfARoundTripAfterTheMasterSends) {
  for (const char* name : {"b1", "b2"}) EXPECT_LE(measure_write(name), 8ms) << name;
  for (const char* name : {"c1", "c2"}) EXPECT_LE(measure_write(name), 23ms) << name;

  cluster_->kill_processes("a1 a2");
  ASSERT_TRUE(cluster_->commit_write(2s));
  cluster_->run_for(200ms);
  for (const char* name :
       get_master().get_config().site == "b" ? std::array{"c1", "c2"} : std::array{"b1", "b2"})
    EXPECT_LE(measure_write(name), 23ms) << name;
}

TEST_F(SharedVotesTest, UnderLoadOnlyAppendsAndAcknowledgementsCrossSites) {
  cluster_->set_write_load(800us);
  cluster_->run_for(50ms);
  int extra_count = 0;
  get_network().should_drop = [&](NodeId from, NodeId to, const Message& message) {
    const auto& nodes = cluster_->environment.nodes;
    const bool is_extra = has_body<consensus::SharedVotes>(message) ||
                          (has_body<consensus::Append>(message) && !has_batches(message));
    if (is_extra && nodes.at(from)->get_config().site != nodes.at(to)->get_config().site) ++extra_count;
    return false;
  };
  EXPECT_LE(measure_write("c2"), 24ms);
  get_network().should_drop = nullptr;
  EXPECT_EQ(extra_count, 0);
}

TEST_F(SharedVotesTest, CommitThatOnlyFollowersKnowSurvivesTheirSite) {
  const LogPosition write = commit_in_site_b_alone();
  cluster_->kill_processes("a1");
  wipe_and_restart("b1 b2");
  get_network().should_drop = nullptr;
  start_and_settle("a1");
  EXPECT_TRUE(get_master().has_flushed(write));
}

// The checker requires the read index to cover the write. Site b's last acknowledgements predate its votes.
TEST_F(SharedVotesTest, ReadSeesACommitThatTheMasterDoesNotKnow) {
  commit_in_site_b_alone();
  for (const char* name : {"a1", "a2", "c1"}) EXPECT_EQ(measure_read(name, 120ms), 120ms) << name;
  get_network().should_drop = nullptr;
  for (const char* name : {"a1", "a2", "c1"}) EXPECT_LT(measure_read(name), 1s) << name;
}

// No site has the votes to commit it, so the first reply's index is below it.
TEST_F(SharedVotesTest, ReadTakesOneRoundTripBesideABatchThatNoFollowerHasExecuted) {
  for (Node* node : cluster_->get_nodes("a2 b1 b2 c1 c2")) node->conditions.is_executor_stopped = true;
  const LogPosition write = *get_node("a1").submit_write(0);
  cluster_->run_for(5ms);
  for (const char* name : {"a1", "a2", "b1"}) EXPECT_LE(measure_read(name), 12ms) << name;
  EXPECT_LE(measure_read("c1"), 42ms);
  EXPECT_LT(cluster_->get_commit_index(), write.index);
}

// The master drops the vote of a2 when it restarts, but site b has counted that vote.
TEST_F(SharedVotesTest, ReadSeesACommitByAVoteThatTheMasterHasDropped) {
  const LogPosition write = commit_in_site_b_alone();
  get_network().should_drop = [this, should_drop = get_network().should_drop](NodeId from, NodeId to,
                                                                              const Message& message) {
    return should_drop(from, to, message) ||
           (is_one_of(from, "a2") && has_body<consensus::Acknowledgement>(message));
  };
  restart_processes("a2");
  cluster_->run_for(150ms);
  ASSERT_EQ(cluster_->find_master(), &get_node("a1"));
  ASSERT_LT(get_master().get_core().get_voted_index(get_node("a2").get_id()), write.index);
  EXPECT_EQ(measure_read("c1", 120ms), 120ms);
}

// The index is lowered after a heartbeat's interval and its round trip to site c.
TEST_F(SharedVotesTest, ReadDoesNotWaitForABatchThatNoRemoteSiteHasExecuted) {
  for (Node* node : cluster_->get_nodes("b1 b2 c1 c2")) node->conditions.is_executor_stopped = true;
  const LogPosition write = *get_node("a1").submit_write(0);
  cluster_->run_for(5ms);
  for (const char* name : {"a1", "a2", "b1", "c1"}) EXPECT_LE(measure_read(name), 131ms) << name;
  EXPECT_LT(cluster_->get_commit_index(), write.index);
}

TEST_F(SharedVotesTest, ReadWhoseIndexIsReplacedGetsAnother) {
  get_network().should_drop = [this](NodeId, NodeId to, const Message& message) {
    return has_batches(message) && !is_one_of(to, "a2");
  };
  for (int count = 0; count < 10; ++count) get_node("a1").submit_write(0);
  cluster_->run_for(10ms);
  EXPECT_EQ(measure_read("b1", 12ms), 12ms);
  cluster_->kill_processes("a1 a2");
  get_network().should_drop = nullptr;
  EXPECT_TRUE(cluster_->run_until([&] { return get_node("b1").get_pending_read_count() == 0; }, 1s));
}

// b2 holds the vote of b1, which then loses the batch. The vote of a2 comes under the next list.
TEST_F(SharedVotesTest, VotesOfDifferentListsDoNotAddUp) {
  get_network().should_drop = [&](NodeId, NodeId to, const Message& message) {
    return is_one_of(to, "a2 c1 c2") && has_batches(message);
  };
  const LogPosition write = *get_node("a1").submit_write(0);
  cluster_->run_for(30ms);
  cluster_->cut_links("b1", "a1 b2");
  wipe_and_recover_without("b1", write);

  // b2 hears of no restart, and keeps the old list.
  get_network().should_drop = [&](NodeId, NodeId to, const Message& message) {
    return (is_one_of(to, "c1 c2") && has_batches(message)) ||
           (is_one_of(to, "b2") && has_body<consensus::Heartbeat>(message));
  };
  ASSERT_TRUE(cluster_->run_until([&] { return get_node("a2").has_flushed(write); }, 1s));
  cluster_->run_for(100ms);
  EXPECT_LT(cluster_->get_commit_index(), write.index);
}

// The vote of a2 reaches site b late, after a2 has lost the batch and recovered from sites b and c.
TEST_F(SharedVotesTest, NodeThatKnowsOfAnUnlistedRestartSharesNoVote) {
  const NodeId a1 = get_node("a1").get_id();
  get_network().should_drop = [&](NodeId, NodeId to, const Message& message) {
    return is_one_of(to, "c1 c2") && has_batches(message);
  };
  for (const Node* node : cluster_->get_nodes("b1 b2"))
    get_network().cut_link(a1, node->get_id(), /*holds_messages=*/true);
  const LogPosition write = *get_node("a1").submit_write(0);
  cluster_->run_for(5ms);
  for (const Node* node : cluster_->get_nodes("b1 b2 c1 c2")) get_network().cut_link(node->get_id(), a1);
  cluster_->cut_links("a1", "a2");
  wipe_and_recover_without("a2", write);

  for (const Node* node : cluster_->get_nodes("b1 b2")) get_network().heal_link(a1, node->get_id());
  cluster_->run_for(50ms);
  ASSERT_TRUE(get_node("b1").has_flushed(write) && get_node("b2").has_flushed(write));
  EXPECT_LT(cluster_->get_commit_index(), write.index);
}

// Site b commits the write, restarts, and then refuses it together with site c, all in the master's own term.
TEST_F(SharedVotesTest, BatchThatAFollowerMayHaveCommittedIsNotDropped) {
  const LogPosition write = commit_in_site_b_alone();
  cluster_->environment.should_refuse = [&](const Node& node, const Batch& batch) {
    return consensus::get_end(batch) == write && node.get_config().site != "a";
  };
  restart_processes("b1 b2");
  get_network().should_drop = nullptr;
  expect_convergence(10s);
  EXPECT_TRUE(get_checker().has_forced_votes());
  EXPECT_THAT(get_checker().get_dropped_commands(), testing::IsEmpty());
}

}  // namespace
}  // namespace quorate::simulation
