#include <gmock/gmock.h>

#include <random>

#include "pgwire/test_client.h"

namespace quorate::pgwire {
namespace {

using testing::HasSubstr;
using testing::Not;

class SessionTest : public testing::Test, protected TestClient {};

TEST_F(SessionTest, ReportsWhatDriversNeedAtStartup) {
  EXPECT_EQ(parameters["server_version"], "15.0");
  EXPECT_EQ(parameters["in_hot_standby"], "off");
  EXPECT_EQ(parameters["quorate.commit_index"], "0");
}

TEST_F(SessionTest, AnswersEmptyQueries) {
  EXPECT_EQ(query("-- ping"), "I Z(I)");
  EXPECT_EQ(send(make_parse("", "") + make_bind("", "") + make_describe('P', "") + make_execute() + kSync),
            "1 2 n I Z(I)");
}

TEST_F(SessionTest, DescribesEachTextOncePerSchemaVersion) {
  const std::string parse = make_parse("", "SELECT $1") + make_describe('S', "") + kFlush;
  EXPECT_EQ(send(parse + parse), "1 t T 1 t T");
  EXPECT_EQ(database.describe_count, 1);
  EXPECT_FALSE(database.snapshots.at(0).request.is_linearizable);
  ++database.schema_version;
  send(parse);
  EXPECT_EQ(database.describe_count, 2);
}

TEST_F(SessionTest, RetriesAFailedDescriptionOnALinearizableSnapshot) {
  EXPECT_EQ(send(make_statement("SELECT missing") + kSync), "E(42P01) Z(I)");
  EXPECT_TRUE(database.snapshots.at(1).request.is_linearizable);
}

TEST_F(SessionTest, DoesNotCacheDescriptionsOfUncommittedSchema) {
  EXPECT_EQ(send(make_statement("CREATE TABLE t (a)") + make_parse("", "SELECT a FROM t") +
                 make_describe('S', "") + kFlush),
            "1 2 C(CREATE TABLE) 1 t T");
  query("ROLLBACK");
  send(make_parse("", "SELECT a FROM t") + kSync);
  EXPECT_EQ(database.describe_count, 2);
}

TEST_F(SessionTest, RefusesAStatementWhoseColumnsChangedBeforeItWrites) {
  send(make_parse("s", "DELETE FROM t RETURNING *") + kSync);
  database.columns.push_back({"added", sql::Type::kInt8});
  ++database.schema_version;
  EXPECT_EQ(send(make_bind("", "s") + make_execute() + kSync), "E(0A000) Z(I)");
  EXPECT_EQ(last_error['R'], "RevalidateCachedQuery");
  EXPECT_TRUE(database.writes.empty());
}

TEST_F(SessionTest, NeverReportsNoEffectForACommittedWrite) {
  send(make_statement("DELETE FROM t RETURNING *") + kSync);
  database.columns.push_back({"added", sql::Type::kInt8});
  database.finish_write(0);
  EXPECT_EQ(read_replies(), "1 2 E(40003) Z(I)");
}

TEST_F(SessionTest, PortalResumesUntilItsTransactionEnds) {
  database.row_count = 3;
  query("BEGIN");
  EXPECT_EQ(send(make_parse("", "SELECT 1") + make_bind("p", "") + make_execute("p", 2) + kSync),
            "1 2 D(1) D(1) s Z(T)");
  EXPECT_EQ(send(make_execute("p", 2) + kSync), "D(1) C(SELECT 1) Z(T)");
  query("COMMIT");
  EXPECT_EQ(send(make_execute("p") + kSync), "E(34000) Z(I)");
}

TEST_F(SessionTest, SuspendedWriteCommits) {
  database.row_count = 2;
  send(make_parse("", "DELETE FROM t RETURNING *") + make_bind("", "") + make_execute("", 1) + kSync);
  database.finish_write(0);
  EXPECT_EQ(read_replies(), "1 2 D(2) s Z(I)");
}

TEST_F(SessionTest, CopyCollectsItsDataIntoOneCommand) {
  EXPECT_EQ(send(make_statement("COPY t FROM STDIN") + kSync), "1 2 G");
  send(make_raw_message('d', "1\n2") + make_raw_message('d', "\n") + make_raw_message('c') + kSync);
  EXPECT_EQ(database.writes.at(0).request.command.statements.at(0).copy_data, "1\n2\n");
  database.finish_write(0);
  EXPECT_EQ(read_replies(), "C(COPY) Z(I)");

  query("COPY t FROM STDIN");
  EXPECT_EQ(send(make_raw_message('f', {"no\0", 3}) + make_raw_message('d', "1\n")), "E(57014) Z(I)");
  EXPECT_EQ(query("COPY (SELECT 1) TO STDOUT (FORMAT csv, HEADER)"), "H d d c C(COPY) Z(I)");
  EXPECT_EQ(database.writes.size(), 1);
}

TEST_F(SessionTest, SubmitsAVerifierInsteadOfAPassword) {
  query("CREATE USER ann PASSWORD 'plain text'");
  const std::string text = database.writes.at(0).request.command.statements.at(0).text;
  EXPECT_THAT(text, Not(HasSubstr("plain text")));
  EXPECT_THAT(text, HasSubstr("SCRAM-SHA-256$4096:"));
}

TEST_F(SessionTest, ResetStatementsNeedNoDatabase) {
  send(make_parse("s", "SHOW TimeZone") + kSync);
  query("SET statement_timeout = '1.5s'");
  EXPECT_EQ(query("SHOW statement_timeout"), "T D(1500ms) C(SHOW) Z(I)");
  EXPECT_EQ(
      query("SELECT pg_advisory_unlock_all(); CLOSE ALL; UNLISTEN *; RESET ALL; SHOW statement_timeout"),
      "T D() C(SELECT 1) C(CLOSE CURSOR ALL) C(UNLISTEN) C(RESET) T D(0) C(SHOW) Z(I)");
  EXPECT_EQ(query("DISCARD ALL"), "C(DISCARD ALL) Z(I)");
  EXPECT_EQ(query("DEALLOCATE s"), "E(26000) Z(I)");
  EXPECT_TRUE(database.snapshots.empty());
}

TEST_F(SessionTest, RefusesBadSettings) {
  EXPECT_EQ(query("SET quorate.priority = 'urgent'"), "E(22P02) Z(I)");
  EXPECT_EQ(query("SET quorate.min_commit_index = -1"), "E(22P02) Z(I)");
  EXPECT_EQ(query("SET quorate.prority = 'low'"), "E(42704) Z(I)");
  EXPECT_EQ(query("SET quorate.commit_index = 1"), "E(55P02) Z(I)");
  EXPECT_EQ(query("SET quorate.request_id = 'r'"), "E(0A000) Z(I)");
  EXPECT_EQ(query("SET TIME ZONE 'Mars/Olympus'"), "E(22P02) Z(I)");
  EXPECT_EQ(query("SET TIME ZONE 'America/New_York'; SET TIME ZONE 'UTC'"), "C(SET) C(SET) Z(I)");
  EXPECT_EQ(query("SET client_encoding = 'latin1'"), "E(22P02) Z(I)");
  EXPECT_EQ(query(fmt::format("SET my.value = '{}'", std::string(limits::kMaxSettingsBytes, 'x'))),
            "E(54000) Z(I)");
}

TEST_F(SessionTest, LimitsTheNamesOfCustomSettings) {
  const auto set_locally = [this](char character) {
    return query(fmt::format("SELECT set_config('app.{}', '1', true)",
                             std::string(limits::kMaxSettingsBytes / 2, character)));
  };
  EXPECT_THAT(set_locally('a') + set_locally('a'), Not(HasSubstr("E(")));
  EXPECT_THAT(set_locally('b'), HasSubstr("E(54000)"));
}

TEST_F(SessionTest, LimitsPreparedStatements) {
  std::string messages;
  for (size_t index = 0; index < limits::kMaxPreparedStatementCount; ++index) {
    messages += make_parse(std::to_string(index), "SELECT 1");
  }
  EXPECT_THAT(send(messages + kSync), Not(HasSubstr("E")));
  EXPECT_EQ(send(make_parse("last", "SELECT 1") + kSync), "E(54000) Z(I)");
}

TEST_F(SessionTest, SkipsAnOversizedMessageAndContinues) {
  const std::string message = make_raw_message('Q', std::string(limits::kMaxCommandBytes + 1, 'x'));
  EXPECT_EQ(send(message.substr(0, 100)), "E(54000) Z(I)");
  EXPECT_EQ(send(message.substr(100) + make_query("")), "I Z(I)");
}

TEST_F(SessionTest, SurvivesAMalformedBodyButNotAMalformedHeader) {
  EXPECT_EQ(send(make_raw_message('B', "no terminator") + make_execute() + kSync), "E(08P01) Z(I)");
  EXPECT_EQ(query("SELECT '\xff'"), "E(22021) Z(I)");
  EXPECT_EQ(send(make_raw_message('?')), "E(08P01)");
  EXPECT_TRUE(session->is_finished());
}

TEST(SessionFuzzTest, RandomMessageSequencesGiveWellFormedOutput) {
  std::vector<std::string> messages = {kSync,
                                       kSync,
                                       kFlush,
                                       make_bind("p", "s"),
                                       make_bind("", "s", {"1"}),
                                       make_bind("", ""),
                                       make_execute(),
                                       make_execute("p", 1),
                                       make_describe('P', "p"),
                                       make_describe('S', "s"),
                                       make_raw_message('C', {"Ss\0", 3}),
                                       make_raw_message('c')};
  for (const char* text : {"BEGIN",
                           "COMMIT",
                           "ROLLBACK",
                           "SAVEPOINT a",
                           "RELEASE a",
                           "ROLLBACK TO a",
                           "SELECT 1",
                           "CALL p($1)",
                           "DELETE FROM t RETURNING 1",
                           "DELETE FROM duplicate",
                           "SELECT missing",
                           "CREATE TABLE t (a)",
                           "SHOW ALL",
                           "SET statement_timeout = 1",
                           "SET LOCAL quorate.request_id = 'r'",
                           "DISCARD ALL",
                           "CLOSE ALL",
                           "COPY t FROM STDIN",
                           "COPY (SELECT 1) TO STDOUT",
                           "SELECT set_config('a.b', $1, true)"}) {
    messages.insert(messages.end(), {make_query(text), make_statement(text), make_parse("s", text)});
  }
  std::mt19937 random(20270108);
  for (int run = 0; run < 3000; ++run) {
    std::string input;
    for (int count = 0; count < 40; ++count) input += messages[random() % messages.size()];
    for (int count = run % 3; count > 0; --count)
      input[random() % input.size()] = static_cast<char>(random());
    ASSERT_NO_THROW(run_untrusted_input(input)) << "run " << run;
  }
}

}  // namespace
}  // namespace quorate::pgwire
