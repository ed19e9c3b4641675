#include <gmock/gmock.h>

#include "pgwire/test_client.h"

namespace quorate::pgwire {
namespace {

using testing::ElementsAre;

class TransactionTest : public testing::Test, protected TestClient {
 protected:
  const sql::Command& get_last_command() { return database.writes.back().request.command; }

  std::vector<std::string> list_submitted_texts() {
    std::vector<std::string> texts;
    for (const sql::Statement& statement : get_last_command().statements)
      texts.emplace_back(sql::split_statements(statement.text).front());
    return texts;
  }

  std::string finish_last_write() {
    database.finish_write(database.writes.size() - 1);
    return read_replies();
  }
};

TEST_F(TransactionTest, BlockAwaitsOneReadIndex) {
  const auto count_read_indexes = [&] {
    return std::ranges::count_if(database.snapshots,
                                 [](const auto& snapshot) { return snapshot.request.is_linearizable; });
  };
  for (const char* text : {"BEGIN", "SET LOCAL quorate.request_id = 'r'", "SAVEPOINT s"}) query(text);
  EXPECT_EQ(count_read_indexes(), 0);
  for (const char* text : {"DELETE FROM a", "SELECT 1", "RELEASE s", "COMMIT"}) query(text);
  EXPECT_EQ(finish_last_write(), "C(COMMIT) Z(I)");
  EXPECT_EQ(count_read_indexes(), 1);
  EXPECT_EQ(database.writes.size(), 1);
  EXPECT_TRUE(database.writes.back().request.load.is_admitted_block);
}

TEST_F(TransactionTest, StatementsBeforeOneSyncAreOneCommand) {
  EXPECT_EQ(send(make_statement("DELETE FROM a") + make_statement("SELECT 1") + kFlush + kSync), "");
  EXPECT_THAT(list_submitted_texts(), ElementsAre("DELETE FROM a", "SELECT 1"));
  EXPECT_FALSE(get_last_command().is_block);
  EXPECT_TRUE(database.local_statements.empty());
  EXPECT_EQ(finish_last_write(), "1 2 C(DELETE) 1 2 D(2) C(SELECT) Z(I)");
}

TEST_F(TransactionTest, FailureSkipsTheLaterMessages) {
  send(make_statement("DELETE FROM a") + make_statement("DELETE FROM duplicate") +
       make_parse("s", "SELECT 1") + kSync);
  EXPECT_EQ(finish_last_write(), "1 2 C(DELETE) 1 2 E(23505) Z(I)");
  EXPECT_EQ(send(make_bind("", "s") + kSync), "E(26000) Z(I)");
  EXPECT_EQ(send(make_parse("s", "SELECT 1") + kSync), "1 Z(I)");
}

TEST_F(TransactionTest, ErrorPositionCountsCharactersOfTheWholeQuery) {
  EXPECT_EQ(query("SELECT 'é';SELECT duplicate"), "T D(1) C(SELECT) E(23505) Z(I)");
  EXPECT_EQ(last_error['P'], "12");
}

TEST_F(TransactionTest, MessageErrorSubmitsNothing) {
  EXPECT_EQ(send(make_statement("DELETE FROM a") + make_statement("DELETE FROM missing") + kSync),
            "1 2 C(DELETE) E(42P01) Z(I)");
  EXPECT_TRUE(database.writes.empty());
}

TEST_F(TransactionTest, WholeBlockNeedsNoLocalRunAndPipelines) {
  const std::string block = make_query("BEGIN; SET LOCAL quorate.request_id = 'r'; DELETE FROM a; COMMIT");
  EXPECT_EQ(send(block + block), "");
  ASSERT_EQ(database.writes.size(), 2);
  EXPECT_TRUE(get_last_command().is_block);
  EXPECT_EQ(get_last_command().block_request_id, "r");
  EXPECT_TRUE(database.snapshots.empty());
  database.finish_write(0);
  database.fail_write(1, sqlstate::kRequestIdReused);
  EXPECT_EQ(read_replies(), "C(BEGIN) C(SET) C(DELETE) C(COMMIT) Z(I) C(BEGIN) C(SET) E(22023) Z(I)");
}

TEST_F(TransactionTest, ErrorBeforeCommitLeavesTheBlockAborted) {
  query("BEGIN; DELETE FROM duplicate; COMMIT");
  EXPECT_EQ(finish_last_write(), "C(BEGIN) E(23505) Z(E)");
  EXPECT_EQ(query("SELECT 1"), "E(25P02) Z(E)");
  EXPECT_EQ(query("ROLLBACK"), "C(ROLLBACK) Z(I)");
  EXPECT_EQ(query("BEGIN; SELECT duplicate; COMMIT; SELECT 1"), "C(BEGIN) E(23505) Z(E)");
}

TEST_F(TransactionTest, PipelinedBlocksFailAlone) {
  const std::string block = make_query("BEGIN; DELETE FROM duplicate; COMMIT");
  send(block);
  send(block);
  EXPECT_EQ(finish_last_write(), "C(BEGIN) E(23505) Z(I)");
  EXPECT_EQ(finish_last_write(), "C(BEGIN) E(23505) Z(I)");
}

TEST_F(TransactionTest, StatementAfterAFailedCommitDoesNotRun) {
  query("BEGIN; DELETE FROM a; COMMIT; DELETE FROM b");
  database.fail_write(0, sqlstate::kBusy);
  EXPECT_EQ(read_replies(), "C(BEGIN) E(53000) Z(I)");
  EXPECT_EQ(database.writes.size(), 1);
}

TEST_F(TransactionTest, InteractiveBlockSubmitsEveryStatementWithItsExpectation) {
  EXPECT_EQ(query("BEGIN; SELECT 1"), "C(BEGIN) T D(1) C(SELECT) Z(T)");
  EXPECT_EQ(query("SAVEPOINT s"), "C(SAVEPOINT) Z(T)");
  EXPECT_EQ(query("DELETE FROM duplicate; DELETE FROM skipped"), "E(23505) Z(E)");
  EXPECT_EQ(query("SELECT 2"), "E(25P02) Z(E)");
  EXPECT_EQ(query("ROLLBACK TO other"), "E(3B001) Z(E)");
  EXPECT_EQ(query("ROLLBACK TO s"), "C(ROLLBACK) Z(T)");
  EXPECT_EQ(query("COMMIT"), "");
  EXPECT_THAT(list_submitted_texts(),
              ElementsAre("SELECT 1", "SAVEPOINT s", "DELETE FROM duplicate", "ROLLBACK TO s"));
  EXPECT_TRUE(std::ranges::all_of(get_last_command().statements,
                                  [](const auto& statement) { return statement.expectation.has_value(); }));
  EXPECT_EQ(database.snapshots.size(), 1);
  database.fail_write(0, sqlstate::kSerializationFailure);
  EXPECT_EQ(read_replies(), "E(40001) Z(I)");
}

TEST_F(TransactionTest, BlockThatDoesNotWriteSubmitsNothing) {
  query("BEGIN; SELECT 1");
  EXPECT_EQ(query("COMMIT"), "C(COMMIT) Z(I)");
  query("BEGIN; DELETE FROM duplicate");
  EXPECT_EQ(query("COMMIT"), "C(ROLLBACK) Z(I)");
  EXPECT_EQ(query("BEGIN; DELETE FROM a; ROLLBACK"), "C(BEGIN) C(DELETE) C(ROLLBACK) Z(I)");
  EXPECT_TRUE(database.writes.empty());
}

TEST_F(TransactionTest, FlushRunsAWriteLocallyAndSyncCommitsIt) {
  EXPECT_EQ(send(make_statement("DELETE FROM a") + kFlush), "1 2 C(DELETE)");
  EXPECT_EQ(send(kSync), "");
  EXPECT_TRUE(get_last_command().is_block);
  database.fail_write(0, sqlstate::kSerializationFailure);
  EXPECT_EQ(read_replies(), "E(40001) Z(I)");
}

TEST_F(TransactionTest, FlushDoesNotRunLaterStatements) {
  EXPECT_EQ(send(make_parse("", "DELETE FROM a") + kFlush + make_bind("", "") + make_execute()), "1");
  EXPECT_TRUE(database.local_statements.empty());
}

TEST_F(TransactionTest, ReadOnlyTransactionCannotWriteLater) {
  EXPECT_EQ(query("BEGIN READ ONLY; DELETE FROM a"), "C(BEGIN) E(25006) Z(E)");
  EXPECT_THAT(query("ROLLBACK; BEGIN READ ONLY; SELECT 1; SET TRANSACTION READ WRITE"),
              testing::EndsWith("E(25001) Z(E)"));
  EXPECT_EQ(query("DELETE FROM a"), "E(25P02) Z(E)");
}

TEST_F(TransactionTest, RequestIdIsCheckedWhereItIsSet) {
  EXPECT_EQ(query("BEGIN; SET LOCAL quorate.request_id = 'duplicate'"), "C(BEGIN) C(SET) E(23505) Z(E)");
  EXPECT_THAT(database.local_statements, ElementsAre("SET LOCAL quorate.request_id = 'duplicate'"));
}

TEST_F(TransactionTest, SettingsFollowTheOutcome) {
  send(make_query("SET quorate.priority = 'low'; DELETE FROM duplicate") + make_query("DELETE FROM a"));
  EXPECT_EQ(database.writes.at(0).request.priority, Priority::kLow);
  finish_last_write();
  EXPECT_EQ(database.writes.at(1).request.priority, Priority::kNormal);
  send(make_statement("DELETE FROM a WITH (priority = $1)", {"high"}) + kSync);
  EXPECT_EQ(database.writes.at(2).request.priority, Priority::kHigh);
}

TEST_F(TransactionTest, RollbackToRestoresSettings) {
  query("BEGIN; SET application_name = 'a'; SAVEPOINT s; SET application_name = 'b'");
  EXPECT_EQ(parameters["application_name"], "b");
  query("ROLLBACK TO s; COMMIT");
  EXPECT_EQ(parameters["application_name"], "a");
}

TEST_F(TransactionTest, IdleDeadlineAppliesOnlyToAnOpenTransaction) {
  EXPECT_EQ(session->get_idle_deadline(), TimePoint::max());
  query("BEGIN");
  EXPECT_LE(session->get_idle_deadline(), Clock::now() + limits::kDefaultIdleInTransactionTimeout);
}

TEST_F(TransactionTest, CopyOutlastsTheIdleTimeoutButNotItsOwn) {
  EXPECT_EQ(query("BEGIN; COPY t FROM STDIN"), "C(BEGIN) G");
  session->check_idle_transaction(Clock::now() + std::chrono::minutes(30));
  EXPECT_EQ(read_replies(), "");
  session->check_idle_transaction(Clock::now() + std::chrono::hours(1));
  EXPECT_EQ(read_replies(), "E(25P03)");
}

TEST_F(TransactionTest, IdleTimeoutAppliesAgainAfterCopy) {
  query("BEGIN; COPY t FROM STDIN");
  EXPECT_EQ(send(make_raw_message('c')), "C(COPY) Z(T)");
  session->check_idle_transaction(Clock::now() + limits::kDefaultIdleInTransactionTimeout);
  EXPECT_EQ(read_replies(), "E(25P03)");
}

TEST_F(TransactionTest, CommitGetsTimeToRepeatTheBlock) {
  database.local_execution_time = std::chrono::milliseconds(25);
  query("SET statement_timeout = 100; BEGIN");
  for (int index = 0; index < 5; ++index) query("DELETE FROM t");
  const TimePoint sent_at = Clock::now();
  query("COMMIT");
  EXPECT_GE(database.writes.at(0).request.deadline, sent_at + std::chrono::milliseconds(1100));
}

TEST(StatementTimeoutTest, CommitKeepsTheLimitOfACommand) {
  using namespace std::chrono_literals;
  const auto get_commit_timeout = [](std::chrono::milliseconds timeout, Duration execution_time) {
    return StatementSettings{.timeout = timeout}.get_commit_timeout(execution_time);
  };
  EXPECT_EQ(get_commit_timeout(2s, 0s), 2s);
  EXPECT_EQ(get_commit_timeout(2s, 3s), 26s);
  EXPECT_EQ(get_commit_timeout(20s, 3s), 30s);
  EXPECT_EQ(get_commit_timeout(2s, 1h), 0s);  // The default limit applies.
  EXPECT_EQ(get_commit_timeout(0s, 1s), 0s);
  EXPECT_EQ(get_commit_timeout(5min, 1h), 5min);
}

TEST_F(TransactionTest, OversizedCommandIsRefusedWithoutRunning) {
  const std::string bind = make_bind("", "s", {std::string(limits::kMaxCommandBytes / 2, '1')});
  send(make_parse("s", "CALL p($1)") + kSync);
  EXPECT_EQ(send(bind + make_execute() + bind + make_execute() + kSync), "2 E(54000) Z(I)");
  EXPECT_TRUE(database.writes.empty() && database.local_statements.empty());
}

TEST(StatementTimeoutTest, DefaultDoesNotShortenALongerTimeoutOfTheSameCommand) {
  TestClient client;
  client.query("DELETE FROM t; SET statement_timeout = '20min'; DELETE FROM t");
  const TimePoint deadline = client.database.writes.at(0).request.deadline;
  EXPECT_GT(deadline, Clock::now() + std::chrono::minutes(10));
  EXPECT_NE(deadline, TimePoint::max());
}

}  // namespace
}  // namespace quorate::pgwire
