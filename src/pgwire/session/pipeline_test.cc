#include <gtest/gtest.h>

#include "pgwire/test_client.h"

namespace quorate::pgwire {
namespace {

class PipelineTest : public testing::Test, protected TestClient {};

std::string repeat_text(const std::string& text, size_t count) {
  std::string result;
  while (count-- != 0) result += text;
  return result;
}

TEST_F(PipelineTest, SubmitsWritesAtOnceAndRepliesInOrder) {
  EXPECT_EQ(send(make_parse("w", "CALL add($1)") + kSync), "1 Z(I)");
  const auto make_call = [](const char* value) {
    return make_bind("", "w", {value}) + make_execute() + kSync;
  };
  EXPECT_EQ(send(make_call("1") + make_call("2") + make_call("3")), "");
  ASSERT_EQ(database.writes.size(), 3);
  EXPECT_EQ(database.writes[1].request.command.statements.at(0).parameters, std::vector<sql::Value>{"2"});
  EXPECT_FALSE(database.writes[1].request.command.is_block);
  EXPECT_EQ(database.snapshots.size(), 2);  // The description and the read barrier of the Parse.

  database.finish_write(2);
  database.fail_write(1, sqlstate::kBusy);
  EXPECT_EQ(read_replies(), "");
  database.finish_write(0);
  EXPECT_EQ(read_replies(), "2 C(CALL) Z(I) 2 E(53000) Z(I) 2 C(CALL) Z(I)");
  EXPECT_EQ(parameters["quorate.commit_index"], "3");
}

TEST_F(PipelineTest, CompleteRepliesWaitForAnEarlierWrite) {
  EXPECT_EQ(send(make_statement("CALL add(1)") + kSync + make_execute() + kSync + kSync +
                 make_statement("BEGIN") + kSync),
            "");
  database.finish_write(0);
  EXPECT_EQ(read_replies(), "1 2 C(CALL) Z(I) E(34000) Z(I) Z(I) 1 2 C(BEGIN) Z(T)");
}

TEST_F(PipelineTest, EachReadReportsItsCommitIndex) {
  query("SELECT 1");
  for (const char* text : {"SELECT 1", "BEGIN; SELECT 1"}) {
    parameters.clear();
    query(text);
    EXPECT_TRUE(parameters.contains("quorate.commit_index")) << text;
  }
}

TEST_F(PipelineTest, ReadWaitsForEarlierWritesAndHidesLaterOnes) {
  database.holds_snapshots = true;
  send(make_query("DELETE FROM t") + make_query("SELECT 1") + make_query("DELETE FROM t"));
  EXPECT_TRUE(database.snapshots.empty());
  database.finish_write(0);
  EXPECT_EQ(read_replies(), "C(DELETE) Z(I)");
  EXPECT_EQ(database.snapshots.at(0).request.min_commit_index, Index{2});
  EXPECT_EQ(database.writes.size(), 1);
  database.open_snapshot(0, Index{2});
  EXPECT_EQ(read_replies(), "T D(2) C(SELECT) Z(I)");
  EXPECT_EQ(database.writes.size(), 2);
}

TEST_F(PipelineTest, OverlappingReadsNeverGoBack) {
  database.holds_snapshots = true;
  send(make_query("SELECT 1") + make_query("SELECT 2"));
  ASSERT_EQ(database.snapshots.size(), 2);
  database.open_snapshot(1, Index{5});
  database.open_snapshot(0, Index{7});
  EXPECT_EQ(read_replies(), "T D(7) C(SELECT) Z(I)");
  EXPECT_EQ(database.snapshots.at(2).request.min_commit_index, Index{7});
  EXPECT_FALSE(database.snapshots.at(2).request.is_linearizable);
  database.open_snapshot(2, Index{8});
  EXPECT_EQ(read_replies(), "T D(8) C(SELECT) Z(I)");
}

TEST_F(PipelineTest, ShowsTheCommitIndexOfEarlierWrites) {
  send(make_query("DELETE FROM t") + make_query("DELETE FROM t; SHOW quorate.commit_index"));
  database.finish_write(0);
  database.finish_write(1);
  EXPECT_EQ(read_replies(), "C(DELETE) Z(I) C(DELETE) T D(3) C(SHOW) Z(I)");
}

TEST_F(PipelineTest, StopsReadingAtTheDepthLimit) {
  send(repeat_text(make_query("DELETE FROM t"), 2 * limits::kMaxPipelineDepth));
  EXPECT_EQ(database.writes.size(), limits::kMaxPipelineDepth);
  EXPECT_FALSE(session->can_accept_input());
  database.finish_write(0);
  read_replies();
  EXPECT_EQ(database.writes.size(), limits::kMaxPipelineDepth + 1);
}

TEST_F(PipelineTest, StopsReadingWhileAdmissionPausesItsWrites) {
  database.max_connection_write_count = 3;
  send(repeat_text(make_query("DELETE FROM t"), 10'000));
  EXPECT_EQ(database.writes.size(), 3);
  EXPECT_FALSE(session->can_accept_input());
  database.finish_write(0);
  EXPECT_EQ(read_replies(), "C(DELETE) Z(I)");
  EXPECT_EQ(database.writes.size(), 4);
}

TEST_F(PipelineTest, RefusesAWriteAtItsBindInOrder) {
  const std::string write = make_bind("", "w", {"1"}) + make_execute();
  EXPECT_EQ(send(make_parse("w", "CALL add($1)") + kSync + write + kSync), "1 Z(I)");
  database.refuses_writes = true;
  EXPECT_EQ(send(write + write + kSync), "");
  database.finish_write(0);
  EXPECT_EQ(read_replies(), "2 C(CALL) Z(I) E(53000) Z(I)");
  EXPECT_EQ(send(make_statement("SELECT 1") + kSync), "1 2 D(2) C(SELECT) Z(I)");
  send(make_statement("CALL add(1) WITH (priority = 'high')") + kSync);
  send(make_statement("BEGIN") + write + make_statement("COMMIT") + kSync);
  EXPECT_EQ(database.writes.size(), 3);
}

TEST_F(PipelineTest, PostponesLargeReadsUntilTheClientReads) {
  constexpr size_t kReadCount = 10;
  database.row_count = limits::kMaxUnsentReplyBytes / 6;
  session->receive_input(repeat_text(make_query("SELECT 1"), kReadCount));
  advance();
  EXPECT_LE(database.local_statements.size(), 2);
  while (!session->get_output().empty()) {
    session->consume_output(session->get_output().size());
    advance();
  }
  EXPECT_EQ(database.local_statements.size(), kReadCount);
}

TEST_F(PipelineTest, CancelsWritesAfterADisconnectionButNotAfterTerminate) {
  query("DELETE FROM t");
  session->handle_disconnection();
  EXPECT_EQ(database.cancel_count, 1);
  send(make_raw_message('X'));
  session->handle_disconnection();
  EXPECT_EQ(database.cancel_count, 1);
}

TEST_F(PipelineTest, CancelAffectsOnlyStartedReads) {
  query("SELECT 1");
  session->cancel();
  query("SELECT 1");
  EXPECT_TRUE(*database.snapshots.at(0).request.interrupt.is_cancelled);
  EXPECT_FALSE(*database.snapshots.at(1).request.interrupt.is_cancelled);
}

TEST_F(PipelineTest, ShutdownFollowsTheRepliesToSubmittedCommands) {
  send(make_query("DELETE FROM t") + make_statement("DELETE FROM t"));
  session->end_with_error(make_shutdown_error());
  EXPECT_EQ(send(kSync), "");
  EXPECT_FALSE(session->is_finished());
  database.finish_write(0);
  EXPECT_EQ(read_replies(), "C(DELETE) Z(I) E(57P01)");
  EXPECT_TRUE(session->is_finished());
  EXPECT_EQ(database.writes.size(), 1);
}

TEST_F(PipelineTest, IgnoresResultsAfterTheSessionIsDestroyed) {
  database.holds_snapshots = true;
  send(make_query("DELETE FROM t") + make_parse("", "SELECT 1"));
  session.reset();
  database.finish_write(0);
  database.open_snapshot(0, Index{1});
  advance();
  EXPECT_TRUE(*database.snapshots.at(0).request.interrupt.is_cancelled);
}

TEST(MemoryBudgetTest, EndsAConnectionThatCannotFreeItsExcess) {
  TestClient client(std::nullopt, kMiB);
  EXPECT_EQ(client.send(make_query(std::string(4 * kMiB, ' ')).substr(0, 2 * kMiB)), "E(53000)");
  EXPECT_TRUE(client.session->is_finished());
}

TEST(MemoryBudgetTest, PausesAConnectionThatHasCommandsInFlight) {
  TestClient client(std::nullopt, kMiB);
  const std::string write = make_query("CALL p('" + std::string(100 * kKiB, 'x') + "')");
  while (client.session->can_accept_input()) ASSERT_EQ(client.send(write), "");
  const size_t submitted_count = client.database.writes.size();
  EXPECT_LE(submitted_count, 11);
  for (size_t index = 0; index < submitted_count; ++index) client.database.finish_write(index);
  client.read_replies();
  EXPECT_GT(client.database.writes.size(), submitted_count);
}

}  // namespace
}  // namespace quorate::pgwire
