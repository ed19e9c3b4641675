#include "tests/simulation/cluster_fixture.h"

namespace quorate::simulation {
namespace {

using consensus::Message;

constexpr size_t kBatchBytes = 4 * kKiB;

class ReplicationTest : public ClusterTest {
 protected:
  void form_with_master_a1(std::string_view names = kSixVoters, const consensus::Options& options = {}) {
    cluster_.emplace(1, names);
    consensus::Options& cluster_options = cluster_->environment.options;
    cluster_options.sends_to_each_voter = options.sends_to_each_voter;
    cluster_options.max_unvoted_bytes = options.max_unvoted_bytes;
    cluster_options.max_append_bytes = options.max_append_bytes;
    cluster_options.log_tail_bytes = options.log_tail_bytes;
    start_and_settle(names);
    move_mastership("a1");
  }

  // Returns the bytes between sites in a second of 2,000 batches.
  double measure_site_traffic() {
    cluster_->set_write_load(500us, kBatchBytes);
    cluster_->run_for(50ms);
    const uint64_t start_bytes = get_network().get_bytes_between_sites();
    cluster_->run_for(1s);
    return static_cast<double>(get_network().get_bytes_between_sites() - start_bytes);
  }

  static constexpr double kStreamBytes = 2000.0 * kBatchBytes;
};

TEST_F(ReplicationTest, WriteCommitsInOneNearRoundTripAndFollowersLearnAtOnce) {
  form_with_master_a1();
  const LogPosition write = *get_node("a1").submit_write(0);
  cluster_->run_for(12ms);
  EXPECT_EQ(get_node("a1").get_applied_index(), write.index);
  cluster_->run_for(6ms);
  EXPECT_EQ(get_node("b2").get_applied_index(), write.index);
}

TEST_F(ReplicationTest, EachRemoteSiteGetsOneCopy) {
  form_with_master_a1();
  const double byte_count = measure_site_traffic();
  RecordProperty("bytes_between_sites", static_cast<int>(byte_count));
  EXPECT_NEAR(byte_count / kStreamBytes, 2.05, 0.1);
}

TEST_F(ReplicationTest, EachVoterGetsItsOwnCopyOnRequest) {
  form_with_master_a1(kSixVoters, {.sends_to_each_voter = true});
  const double byte_count = measure_site_traffic();
  RecordProperty("bytes_between_sites", static_cast<int>(byte_count));
  EXPECT_NEAR(byte_count / kStreamBytes, 4.1, 0.15);
}

TEST_F(ReplicationTest, NonVotersAreFedWithinTheirSites) {
  std::string names(kSixVoters);
  for (int number = 0; number < 8; ++number) names += fmt::format(" an{0} bn{0} cn{0}", number);
  form_with_master_a1(names);
  const double byte_count = measure_site_traffic();
  RecordProperty("bytes_between_sites", static_cast<int>(byte_count));
  EXPECT_NEAR(byte_count / kStreamBytes, 2.05, 0.1);
  const Index index = cluster_->get_commit_index();
  cluster_->run_for(25ms);
  EXPECT_TRUE(cluster_->has_converged(index));
}

TEST_F(ReplicationTest, SiteWithoutVotersGetsOneCopy) {
  form_with_master_a1("a1 a2 b1 b2 c1 c2 dn1 dn2 dn3");
  EXPECT_NEAR(measure_site_traffic() / kStreamBytes, 3.1, 0.15);
}

TEST_F(ReplicationTest, SilentRelayIsBypassedWithin50Milliseconds) {
  form_with_master_a1();
  cluster_->set_write_load(1ms);
  get_node("b1").pause_process();
  const LogPosition write = *get_node("a1").submit_write(0);
  cluster_->run_for(50ms);
  EXPECT_TRUE(get_node("b2").has_received(write));
  EXPECT_LT(measure_longest_commit_gap(3s), 50ms);
}

TEST_F(ReplicationTest, RelayThatCannotReachItsSiteIsBypassed) {
  form_with_master_a1();
  cluster_->set_write_load(1ms);
  cluster_->kill_processes("c1 c2");
  cluster_->cut_links("b1", "b2");
  EXPECT_LT(measure_longest_commit_gap(3s), 60ms);
}

TEST_F(ReplicationTest, SiteCatchesUpOverALinkThatFitsOneCopy) {
  form_with_master_a1(kSixVoters, {.max_unvoted_bytes = kMiB, .max_append_bytes = 64 * kKiB});
  get_network().options.site_bytes_per_second = 1.5 * kStreamBytes / 4;
  cluster_->set_write_load(2ms, kBatchBytes);
  cluster_->isolate_nodes("c1");
  cluster_->run_for(500ms);
  cluster_->isolate_nodes("c2");
  cluster_->run_for(500ms);
  get_network().heal_all_links();
  cluster_->run_for(6s);
  const Index index = cluster_->get_commit_index();
  cluster_->run_for(50ms);
  EXPECT_TRUE(cluster_->has_converged(index)) << cluster_->describe_nodes();
}

TEST_F(ReplicationTest, SaturatedLinkCarriesNoDuplicates) {
  form_with_master_a1(kSixVoters, {.max_unvoted_bytes = kMiB, .max_append_bytes = 64 * kKiB});
  constexpr double kLinkBytesPerSecond = 2.5e6;
  get_network().options.site_bytes_per_second = kLinkBytesPerSecond;
  cluster_->set_write_load(1ms, kBatchBytes);
  cluster_->run_for(1s);
  const uint64_t start_bytes = get_network().get_bytes_between_sites();
  const Index start_index = cluster_->get_commit_index();
  cluster_->run_for(2s);
  EXPECT_LT(get_network().get_bytes_between_sites() - start_bytes, 2 * 2 * 1.1 * kLinkBytesPerSecond);
  const uint64_t batch_count = (cluster_->get_commit_index() - start_index) / 2;  // Two commands on average.
  EXPECT_GT(batch_count * kBatchBytes, 2 * 0.85 * kLinkBytesPerSecond);
}

TEST_F(ReplicationTest, SlowExecutorHasBoundedQueueAndCatchesUpFromDisk) {
  constexpr size_t kWindowBytes = 64 * kKiB;
  form_with_master_a1(
      "a1 a2 b1 b2 c1 c2 cn1",
      {.max_unvoted_bytes = kWindowBytes, .max_append_bytes = 16 * kKiB, .log_tail_bytes = kWindowBytes});
  const std::vector<Node*> slow_nodes = cluster_->get_nodes("c1 cn1");
  for (Node* node : slow_nodes) node->conditions.is_executor_stopped = true;
  cluster_->set_write_load(5ms, kBatchBytes);
  EXPECT_LT(measure_longest_commit_gap(3s), 20ms);
  for (Node* node : slow_nodes) {
    EXPECT_LT(node->get_unexecuted_bytes(), kWindowBytes + 16 * kKiB) << node->get_name();
    node->conditions.is_executor_stopped = false;
  }
  expect_convergence();
  for (const Node* node : slow_nodes) EXPECT_EQ(node->get_snapshot_count(), 0);
}

TEST_F(ReplicationTest, LostAppendsAreResent) {
  form_with_master_a1();
  get_network().should_drop = [](NodeId, NodeId, const Message& message) {
    return has_body<consensus::Append>(message);
  };
  const LogPosition write = *get_node("a1").submit_write(0);
  cluster_->run_for(100ms);
  get_network().should_drop = nullptr;
  EXPECT_TRUE(cluster_->run_until([&] { return cluster_->has_converged(write.index); }, 1s));
}

// The master of term T+1 gets votes from a quorum for a batch of term T, but not for its own first batch.
TEST_F(ReplicationTest, InheritedBatchCommitsOnlyWithTheTermsFirstBatch) {
  form_with_master_a1(kSixVoters, {.max_append_bytes = 1});
  const Term term = get_master().get_core().get_term();
  get_network().should_drop = [&](NodeId, NodeId to, const Message& message) {
    const auto* append = std::get_if<consensus::Append>(&message.body);
    if (append == nullptr || append->batches.empty()) return false;
    return message.term == term ? to != make_node_id(make_node_config("a2"))
                                : append->batches.front().term != term;
  };
  const LogPosition write = *get_node("a1").submit_write(0);
  cluster_->run_for(5ms);
  cluster_->kill_processes("a1 c2");
  cluster_->run_for(2s);
  ASSERT_EQ(&get_master(), &get_node("a2"));
  for (const Node* node : cluster_->get_nodes("a2 b1 b2 c1")) ASSERT_TRUE(node->has_flushed(write));
  EXPECT_LT(cluster_->get_commit_index(), write.index);
}

TEST_F(ReplicationTest, ReadTakesOneRoundTrip) {
  form_with_master_a1();
  for (const char* name : {"a1", "a2", "b1", "b2"}) EXPECT_LE(measure_read(name), 12ms) << name;
  EXPECT_LE(measure_read("c1"), 42ms);
}

TEST_F(ReplicationTest, UnderLoadBatchesConfirmAndAnswerReads) {
  form_with_master_a1();
  cluster_->set_write_load(800us);
  cluster_->run_for(50ms);
  int message_count = 0;
  get_network().should_drop = [&](NodeId, NodeId, const Message& message) {
    const auto* heartbeat = std::get_if<consensus::Heartbeat>(&message.body);
    if (has_body<consensus::ReadIndexReply>(message) || (heartbeat != nullptr && !heartbeat->incarnations))
      ++message_count;
    return false;
  };
  for (const char* name : {"a1", "a2", "b1", "b2"}) EXPECT_LE(measure_read(name), 15ms) << name;
  EXPECT_LE(measure_read("c2"), 45ms);
  get_network().should_drop = nullptr;
  EXPECT_EQ(message_count, 0);
}

// The acknowledgements from site b left before the read began, and site c hears nothing.
TEST_F(ReplicationTest, AcknowledgementOfAnEarlierBatchConfirmsNoRead) {
  form_with_master_a1();
  get_node("a1").submit_write(0);
  cluster_->isolate_nodes("c1 c2");
  cluster_->run_for(8ms);
  cluster_->cut_links("a1", "b1 b2");
  EXPECT_EQ(measure_read("a1", 100ms), 100ms);
}

TEST_F(ReplicationTest, NonVotersSendTheMasterOnlyPings) {
  form_with_master_a1("a1 a2 an1 an2 b1 b2 bn1 c1 c2");
  cluster_->set_write_load(1ms);
  cluster_->run_for(200ms);
  const std::set non_voters{get_node("an1").get_id(), get_node("an2").get_id(), get_node("bn1").get_id()};
  int message_count = 0;
  get_network().should_drop = [&, master = get_node("a1").get_id()](NodeId from, NodeId to,
                                                                    const Message& message) {
    if (to == master && non_voters.contains(from) && !std::holds_alternative<consensus::Ping>(message.body))
      ++message_count;
    return false;
  };
  for (const char* name : {"an1", "an2", "bn1"}) EXPECT_LE(measure_read(name), 14ms) << name;
  EXPECT_EQ(message_count, 0);
  get_network().should_drop = nullptr;
}

TEST_F(ReplicationTest, NonVoterAsksTheMasterIfItsProxyIsSilent) {
  form_with_master_a1("a1 a2 b1 b2 bn1 c1 c2");
  get_network().should_drop = [master = get_node("a1").get_id()](NodeId, NodeId to, const Message& message) {
    return to != master && std::holds_alternative<consensus::ReadIndexRequest>(message.body);
  };
  EXPECT_LE(measure_read("bn1"), 322ms);
  EXPECT_LE(measure_read("bn1"),
            22ms);  // It cannot confirm the term, so the master needs a round of its own.
}

TEST_F(ReplicationTest, NonVoterReturnsToItsProxyIfTheMasterIsSilent) {
  form_with_master_a1("a1 a2 b1 b2 bn1 c1 c2");
  cluster_->cut_links("bn1", "a1 a2");
  get_network().should_drop = [](NodeId, NodeId, const Message& message) {
    return has_body<consensus::ReadIndexRequest>(message);
  };
  ASSERT_EQ(measure_read("bn1", 500ms), 500ms);
  get_network().should_drop = nullptr;
  EXPECT_LT(measure_read("bn1", 2s), 2s);
}

TEST_F(ReplicationTest, NonVoterAvoidsAVoterThatCatchesUp) {
  for (const char* name : {"b1", "b2"}) {
    form_with_master_a1("a1 a2 b1 b2 bn1 c1 c2");
    get_network().should_drop = [id = get_node(name).get_id()](NodeId, NodeId to, const Message& message) {
      return to == id && (has_body<consensus::Append>(message) || has_body<consensus::FetchReply>(message));
    };
    cluster_->set_write_load(10ms);
    cluster_->run_for(2s);
    for (int round = 0; round < 20; ++round) {
      const Index index = cluster_->get_commit_index();
      cluster_->run_for(100ms);
      ASSERT_GE(get_node("bn1").get_core().get_commit_index(), index) << name;
    }
  }
}

TEST_F(ReplicationTest, RemoteNonVoterLeavesAStoppedSource) {
  for (const char* name : {"a2", "b1", "b2", "c1", "c2"}) {
    form_with_master_a1("a1 a2 b1 b2 c1 c2 dn1");
    cluster_->cut_links("dn1", "a1");  // Its source is then a follower.
    cluster_->run_for(8s);
    cluster_->kill_processes(name);
    ASSERT_TRUE(cluster_->commit_write(1s));
    const Index index = cluster_->get_commit_index();
    EXPECT_TRUE(
        cluster_->run_until([&] { return get_node("dn1").get_core().get_commit_index() >= index; }, 1500ms))
        << name;
  }
}

TEST_F(ReplicationTest, RemoteNonVoterKeepsALargeFetchDespiteLostPings) {
  form_with_master_a1("a1 b1 c1 dn1");
  cluster_->run_for(8s);
  get_network().options.site_bytes_per_second = 200e3;  // The write takes over 5 s on each link.
  const NodeId non_voter = get_node("dn1").get_id();
  std::vector<NodeId> senders;
  bool drops_pings = false;
  get_network().should_drop = [&](NodeId from, NodeId to, const Message& message) {
    if (to != non_voter) return false;
    const auto* reply = std::get_if<consensus::FetchReply>(&message.body);
    if (reply != nullptr && !reply->batches.empty()) senders.push_back(from);
    return drops_pings && from == senders.front() && has_body<consensus::Ping>(message);
  };
  const Index index = get_node("a1").submit_write(kMiB)->index;
  ASSERT_TRUE(cluster_->run_until([&] { return !senders.empty(); }, 20s));
  for (int round = 0; round < 6; ++round) {
    drops_pings = !drops_pings;
    cluster_->run_for(1200ms);
  }
  EXPECT_GE(get_node("dn1").get_core().get_commit_index(), index);
  EXPECT_LE(senders.size(), 2U);
  get_network().should_drop = nullptr;
}

TEST_F(ReplicationTest, DeposedMasterAndItsSiteAnswerNoRead) {
  form_with_master_a1("a1 a2 an1 b1 b2 c1 c2");
  cluster_->isolate_nodes("a1 a2 an1");
  get_node("a1").pause_process();
  cluster_->run_for(600ms);
  ASSERT_TRUE(cluster_->commit_write(200ms));
  get_node("a1").resume_process();
  ASSERT_TRUE(get_node("a1").has_role(consensus::Role::kMaster));
  for (const char* name : {"an1", "a1", "a2"}) EXPECT_EQ(measure_read(name, 100ms), 100ms) << name;
  get_network().heal_all_links();
  for (const char* name : {"an1", "a1", "a2"}) EXPECT_LT(measure_read(name), 1s) << name;
}

TEST_F(ReplicationTest, DelayedReplyDoesNotAnswerALaterRead) {
  form_with_master_a1();
  const NodeId a1 = get_node("a1").get_id();
  const NodeId c1 = get_node("c1").get_id();
  get_network().cut_link(a1, c1, /*holds_messages=*/true);
  get_node("c1").submit_read();
  cluster_->run_for(700ms);  // The request is resent meanwhile.
  ASSERT_TRUE(cluster_->commit_write(100ms));
  get_network().cut_link(c1, a1);
  get_node("c1").submit_read();
  get_network().heal_link(a1, c1);
  cluster_->run_for(100ms);
  EXPECT_EQ(get_node("c1").get_pending_read_count(), 1);
}

}  // namespace
}  // namespace quorate::simulation
