// Scripts in which the test plays the five peers of node a1. tests/simulation runs whole clusters.
#include "consensus/core.h"

#include <gmock/gmock.h>

#include "consensus/test_support.h"
#include "consensus/timing.h"

namespace quorate::consensus {
namespace {

using testing::IsEmpty;
using testing::SizeIs;

class CoreTest : public testing::Test {
 protected:
  // Starts a1 in term 1, with a log of indexes 1 to 3 of which 1 is committed.
  void SetUp() override {
    const InitialState state{
        .durable_state =
            DurableState{.node_name = "a1", .cluster_id = {7}, .term = {1}, .is_disk_suspect = false},
        .log = {{}, {make_position(1, 1)}, make_position(3, 1)},
        .membership_batches = {make_term_start(1, 1)},
        .commit_index = {1}};
    core_.emplace(Options{.node_name = "a1", .nodes = make_six_nodes()}, state, now_);
    output_ = core_->take_output();
    incarnation_ = output_.messages.at(0).message.incarnation;
  }

  void receive(const std::string& from, uint64_t term, MessageBody body, uint64_t incarnation = 1) {
    core_->step(make_test_id(from), {ClusterId{7}, {incarnation}, {term}, std::move(body)});
    output_ = core_->take_output();
  }

  void receive_recovery_reply(const std::string& from, bool is_recovered,
                              LogPosition log_end = make_position(3, 1)) {
    receive(from, log_end.term.value,
            RecoveryReply{.requester = incarnation_,
                          .is_recovered = is_recovered,
                          .log = make_shape(log_end),
                          .memberships = {make_membership(make_six_nodes())}});
  }

  void receive_append(uint64_t term, uint64_t previous_term, std::vector<Batch> batches) {
    receive("b1", term, Append{make_test_id("b1"), {previous_term}, std::move(batches)});
  }

  void recover() {
    for (const char* name : {"a2", "b1", "b2"}) receive_recovery_reply(name, /*is_recovered=*/true);
    ASSERT_EQ(core_->get_role(), Role::kFollower);
  }

  void advance_until(Role role) {
    for (int tick = 0; tick < 1000 && core_->get_role() != role; ++tick) {
      core_->tick(now_ += kTickInterval);
      output_ = core_->take_output();
    }
  }

  // Makes a1 a candidate of term 2, with the votes of a2 and b1.
  void start_election() {
    recover();
    advance_until(Role::kCandidate);
    for (const char* name : {"a2", "b1", "b2"})
      receive(name, 1, VoteGrant{/*is_pre_vote=*/true, incarnation_});
    for (const char* name : {"a2", "b1"}) receive(name, 2, VoteGrant{/*is_pre_vote=*/false, incarnation_});
  }

  void win_election() {
    start_election();
    receive("b2", 2, VoteGrant{/*is_pre_vote=*/false, incarnation_});
    ASSERT_EQ(core_->get_role(), Role::kMaster);
    report_done(LogEpoch{0}, make_position(4, 2));
  }

  void receive_vote(const std::string& from, uint64_t index, bool is_recovered = true) {
    receive(from, 2, Acknowledgement{1, {index}, {index}, {index}, is_recovered});
  }

  // The sender refuses index 5 of term 2. It has voted up to `vote_bound`, now or before a restart.
  void receive_refusal(const std::string& from, uint64_t vote_bound) {
    receive(from, 2,
            Acknowledgement{
                1, {5}, {5}, {4}, true, Refusal{make_position(5, 2), {5}}, make_position(vote_bound, 2)});
  }

  // Advances the time until a1 resigns, at most by `duration`.
  std::optional<Resignation> wait_for_resignation(Duration duration) {
    for (const TimePoint end = now_ + duration; now_ < end && get_sent<Resignation>().empty();) {
      core_->tick(now_ += kTickInterval);
      output_ = core_->take_output();
    }
    return get_sent<Resignation>().empty() ? std::nullopt : std::optional(get_sent<Resignation>().front());
  }

  void report_done(LogEpoch epoch, LogPosition position) {
    core_->on_executed(position);
    core_->on_flushed(epoch, position);
    output_ = core_->take_output();
  }

  // Returns the messages of the last output that have this type.
  template <typename Body>
  std::vector<Body> get_sent() const {
    std::vector<Body> bodies;
    for (const OutgoingMessage& outgoing : output_.messages) {
      if (const auto* body = std::get_if<Body>(&outgoing.message.body)) bodies.push_back(*body);
    }
    return bodies;
  }

  Index get_own_vote() const { return *core_->get_voted_index(make_test_id("a1")); }

  TimePoint now_;
  std::optional<Core> core_;
  Output output_;
  Incarnation incarnation_;
};

TEST_F(CoreTest, DelayedMessageOfAReplacedDiskIsNoConflict) {
  recover();
  const std::array names{"b1", "b2", "c1"};
  for (const char* name : names) receive(name, 1, Ping{.is_reply = true}, /*incarnation=*/2);
  const auto receive_conflicts = [&](uint64_t incarnation) {
    for (const char* name : names) {
      core_->step(make_test_id(name),
                  {ClusterId{7}, {incarnation}, Term{5000}, RecoveryRequest{}, make_position(1, 5000)});
    }
  };
  receive_conflicts(1);
  EXPECT_EQ(core_->get_alarm(), std::nullopt);
  receive_conflicts(2);
  EXPECT_NE(core_->get_alarm(), std::nullopt);
}

TEST_F(CoreTest, SharedVoteForACommitOfAnotherHistoryDoesNotCount) {
  recover();
  receive_append(5000, 1, {make_term_start(4, 5000), make_commands(5, 6, 5000)});
  const auto receive_votes = [&](LogPosition committed) {
    for (const char* name : {"a2", "b1", "b2", "c1"}) {
      const SharedVotes votes{1, {{make_test_id(name), Index{6}}}};
      core_->step(make_test_id(name), {ClusterId{7}, {1}, Term{5000}, votes, committed});
    }
    output_ = core_->take_output();
  };
  receive_votes(make_position(6, 1));
  EXPECT_EQ(core_->get_commit_index(), Index{1});
  receive_votes(make_position(1, 1));
  EXPECT_EQ(core_->get_commit_index(), Index{6});
}

TEST_F(CoreTest, RecoveryNeedsFourPeersThatHaveRestartedToo) {
  for (const char* name : {"b1", "b2", "c1"}) receive_recovery_reply(name, /*is_recovered=*/false);
  EXPECT_EQ(core_->get_role(), Role::kRecovering);
  receive_recovery_reply("a2", /*is_recovered=*/false);
  EXPECT_EQ(core_->get_role(), Role::kFollower);
}

TEST_F(CoreTest, RecoveryWaitsUntilTheMostRecentLogIsFlushed) {
  receive_recovery_reply("b1", /*is_recovered=*/true, make_position(5, 1));
  for (const char* name : {"b2", "c1"}) receive_recovery_reply(name, /*is_recovered=*/true);
  receive_append(1, 1, {make_commands(4, 5, 1)});
  receive("c1", 2, VoteRequest{.log = make_shape(make_position(9, 1))});
  EXPECT_THAT(get_sent<VoteGrant>(), IsEmpty());
  report_done(LogEpoch{0}, make_position(5, 1));
  EXPECT_EQ(core_->get_role(), Role::kFollower);
}

TEST_F(CoreTest, VotesOnceInEachTermAfterThatOfItsRecovery) {
  recover();
  const VoteRequest request{.log = make_shape(make_position(3, 1))};
  receive("b1", 1, request);
  EXPECT_THAT(get_sent<VoteGrant>(), IsEmpty());
  receive("b1", 2, request);
  EXPECT_THAT(get_sent<VoteGrant>(), SizeIs(1));
  EXPECT_EQ(output_.durable_state->voted_for, make_test_id("b1"));
  receive("b2", 2, request);
  EXPECT_THAT(get_sent<VoteGrant>(), IsEmpty());
}

TEST_F(CoreTest, RefusesACandidateWithAnOlderLog) {
  recover();
  receive("b1", 2, VoteRequest{.log = make_shape(make_position(2, 1))});
  EXPECT_THAT(get_sent<VoteGrant>(), IsEmpty());
}

TEST_F(CoreTest, GrantOfAnEarlierIncarnationIsDropped) {
  start_election();
  receive("b2", 2, VoteGrant{/*is_pre_vote=*/false, incarnation_, {{make_test_id("b1"), Incarnation{2}}}});
  EXPECT_EQ(core_->get_role(), Role::kCandidate);
  receive("c1", 2, VoteGrant{/*is_pre_vote=*/false, incarnation_});
  EXPECT_EQ(core_->get_role(), Role::kMaster);
}

TEST_F(CoreTest, LaterIncarnationOfItselfRevealsARollback) {
  receive("b1", 1, StaleIncarnation{incarnation_ + 1});
  EXPECT_TRUE(output_.durable_state->is_disk_suspect);
  EXPECT_GT(output_.messages.at(0).message.incarnation, incarnation_ + 1);
}

TEST_F(CoreTest, VoteNeedsBothFlushAndExecution) {
  recover();
  receive("b1", 1, Heartbeat{.round = 1});
  receive_append(1, 1, {make_commands(4, 5, 1), make_commands(6, 6, 1)});
  core_->on_flushed(LogEpoch{0}, make_position(6, 1));
  output_ = core_->take_output();
  EXPECT_THAT(get_sent<Acknowledgement>(), IsEmpty());
  report_done(LogEpoch{0}, make_position(5, 1));
  EXPECT_EQ(get_sent<Acknowledgement>().at(0).voted_index, Index{5});
}

TEST_F(CoreTest, FlushFromBeforeATruncationIsIgnored) {
  recover();
  receive_append(1, 1, {make_commands(4, 5, 1)});
  receive_append(2, 1, {make_term_start(4, 2)});
  receive_append(3, 1, {make_commands(4, 5, 1), make_term_start(6, 3)});
  report_done(LogEpoch{0}, make_position(5, 1));
  EXPECT_EQ(get_own_vote(), Index{3});
  report_done(LogEpoch{2}, make_position(5, 1));
  EXPECT_EQ(get_own_vote(), Index{5});
}

TEST_F(CoreTest, AppendThatOvertakesAnotherWaitsForIt) {
  recover();
  receive_append(1, 1, {make_commands(6, 7, 1)});
  EXPECT_THAT(output_.actions, IsEmpty());
  receive_append(1, 1, {make_commands(4, 5, 1)});
  EXPECT_EQ(std::get<WriteBatch>(output_.actions.at(1)).batch.last_index, Index{7});
}

TEST_F(CoreTest, FollowerCommitsOnlyWhatMatchesTheMaster) {
  recover();
  receive("b1", 2, Append{.master = make_test_id("b1"), .committed = make_position(3, 2)});
  receive("b1", 2, Heartbeat{.round = 1, .committed = make_position(3, 2)});
  EXPECT_EQ(core_->get_commit_index(), Index{1});
}

TEST_F(CoreTest, MasterCommitsWithThreeRecoveredFollowers) {
  win_election();
  for (const char* name : {"a2", "b1"}) receive_vote(name, 4);
  receive_vote("b2", 4, /*is_recovered=*/false);
  receive_vote("c1", 3);
  EXPECT_EQ(core_->get_commit_index(), Index{1});
  receive_vote("c1", 4);
  EXPECT_EQ(core_->get_commit_index(), Index{4});
}

TEST_F(CoreTest, FollowerSharesNoVoteBeforeItHasRecovered) {
  const std::vector<NodeIncarnation> incarnations{{make_test_id("a1"), incarnation_},
                                                  {make_test_id("a2"), {1}},
                                                  {make_test_id("b1"), {1}},
                                                  {make_test_id("b2"), {1}}};
  receive("b1", 1, Heartbeat{.round = 1, .incarnations = IncarnationList{1, incarnations}});
  EXPECT_THAT(get_sent<SharedVotes>(), IsEmpty());
  recover();
  EXPECT_THAT(get_sent<SharedVotes>(), SizeIs(1));
}

TEST_F(CoreTest, FollowerCommitsAnInheritedBatchOnlyWithTheTermsFirst) {
  recover();
  receive_append(2, 1, {make_term_start(4, 2)});
  for (const uint64_t index : {3, 4}) {
    EXPECT_EQ(core_->get_commit_index(), Index{1});
    for (const char* name : {"a2", "b1", "b2", "c1"})
      receive(name, 2, SharedVotes{1, {{make_test_id(name), {index}}}});
  }
  EXPECT_EQ(core_->get_commit_index(), Index{4});
}

TEST_F(CoreTest, BatchIsDroppedOnlyIfTheProofHoldsAtTheResignation) {
  for (const bool has_restart : {false, true}) {
    SetUp();
    win_election();
    core_->append(make_commands(5, 5, 2));
    for (const char* name : {"a2", "b1", "b2"}) receive_refusal(name, 4);
    EXPECT_FALSE(wait_for_resignation(kHandoverTimeout / 2));
    if (has_restart) receive("b2", 2, Ping{}, /*incarnation=*/2);
    EXPECT_EQ(wait_for_resignation(kHandoverTimeout).value().dropped.has_value(), !has_restart);
  }
}

TEST_F(CoreTest, DelayedRefusalsDoNotDropABatchAfterForcedVotes) {
  win_election();
  core_->append(make_commands(5, 5, 2));
  report_done(LogEpoch{0}, make_position(5, 2));
  for (Duration elapsed{}; elapsed < 2 * kForcedVoteDelay; elapsed += kRequestInterval) {
    for (const char* name : {"a2", "b1", "b2"})
      receive_refusal(name, elapsed > kForcedVoteDelay + kRequestInterval ? 4 : 5);
    ASSERT_FALSE(wait_for_resignation(kRequestInterval));
  }
}

// Indexes 2 and 3 may have committed in term 1.
TEST_F(CoreTest, ReadIndexIsNotLoweredBeforeTheTermsFirstCommit) {
  win_election();
  receive("b1", 2, ReadIndexRequest{1});
  std::vector<Index> indexes;
  for (const char* name : {"a2", "b2", "c1"}) {
    receive(name, 2, Acknowledgement{.round = 9, .is_recovered = true, .vote_bound = make_position(1, 1)});
    for (const ReadIndexReply& reply : get_sent<ReadIndexReply>()) indexes.push_back(reply.index);
  }
  EXPECT_THAT(indexes, testing::ElementsAre(Index{4}));
}

TEST_F(CoreTest, MasterOfAnEndedTermAppendsNothing) {
  win_election();
  EXPECT_TRUE(core_->append(make_commands(5, 6, 2)));
  receive("b1", 3, Ping{});
  EXPECT_EQ(std::get<StopSequencer>(output_.actions.back()).last_index, Index{6});
  EXPECT_FALSE(core_->append(make_commands(7, 7, 2)));
}

}  // namespace
}  // namespace quorate::consensus
