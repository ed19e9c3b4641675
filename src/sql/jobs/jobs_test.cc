#include <gmock/gmock.h>

#include "base/limits.h"
#include "base/sqlstate.h"
#include "testing/test_database.h"

namespace quorate::sql {
namespace {

class JobTest : public testing::Test, public TestDatabase {
 protected:
  JobTest() {
    run_all({"CREATE TABLE t (id INTEGER PRIMARY KEY, author TEXT)",
             "CREATE PROCEDURE put(id INTEGER) AS $$ INSERT INTO t VALUES (:id, current_user) $$",
             "CREATE PROCEDURE ignore_text(a TEXT, b BYTEA) AS $$ SELECT 1 $$"});
  }
};

TEST_F(JobTest, NumericArgumentKeepsItsScaleAndJoinsByValue) {
  run_all({"CREATE PROCEDURE note(amount NUMERIC) AS $$ INSERT INTO t (author) VALUES ('' || :amount) $$"});
  EXPECT_EQ(run("SELECT enqueue($1, $2), enqueue_unique($1, $3), enqueue_unique($1, $4)",
                {"note", "1.50", "2.50", "2.5"}),
            "1|2|2");
  for (const int64_t job_id : {1, 2})
    EXPECT_EQ(execute_job(job_id).result.error.value_or(Error{}).message, "");
  EXPECT_EQ(read("SELECT author FROM t"), "1.50;2.50");
  EXPECT_EQ(run("SELECT enqueue_unique('note', 2.50)"), "3");
}

TEST_F(JobTest, StartOfAnOlderEqualJobKeepsTheUniqueKey) {
  EXPECT_EQ(run("SELECT enqueue_unique('put', 1)"), "1");
  environment.time_us += 700'000;
  Command command;
  {
    Block block(*this);
    EXPECT_EQ(block.run("SELECT enqueue_unique('put', 1)"), "2");
    command = block.get_command();
  }
  EXPECT_FALSE(execute(command).result.error);
  execute_job(1);
  EXPECT_EQ(run("SELECT enqueue_unique('put', 1)"), "2");
}

TEST_F(JobTest, OneCallServesTheEqualJobsOfConcurrentBlocks) {
  run_all({"CREATE PROCEDURE note() AS $$ INSERT INTO t (author) VALUES ('job') $$"});
  std::vector<Command> commands;
  for (const char* job_id : {"1", "2", "3", "4"}) {
    Block block(*this);
    EXPECT_EQ(block.run("SELECT enqueue_unique('note')"), job_id);
    EXPECT_EQ(block.run("SELECT enqueue_unique('note')"), job_id);
    commands.push_back(block.get_command());
  }
  for (const Command& command : std::span(commands).first(3)) EXPECT_FALSE(execute(command).result.error);
  execute_job(3);  // The first job has not made the call yet.
  EXPECT_EQ(run("SELECT enqueue_unique('note')"), "1");
  execute_job(1);
  EXPECT_FALSE(execute(commands[3]).result.error);
  execute_job(2);
  EXPECT_EQ(read("SELECT count(*), job_state(2) FROM t"), "2|committed");
  EXPECT_EQ(run("SELECT enqueue_unique('note')"), "4");
  execute_job(4);  // Its block has committed after the last call.
  EXPECT_EQ(read("SELECT count(*) FROM t"), "3");
}

TEST_F(JobTest, JobMakesItsOwnCallIfTheEqualJobHasFailed) {
  Command command;
  {
    Block block(*this);
    EXPECT_EQ(block.run("SELECT enqueue_unique('put', 1)"), "1");
    command = block.get_command();
  }
  EXPECT_EQ(run("INSERT INTO t VALUES (1, '') RETURNING enqueue_unique('put', 1)"), "2");
  EXPECT_FALSE(execute(command).result.error);
  EXPECT_TRUE(execute_job(2).result.error);
  run("DELETE FROM t");
  execute_job(1);
  EXPECT_EQ(read("SELECT count(*) FROM t"), "1");
}

TEST_F(JobTest, ScanDoesNotSeeTheJobsOfItsOwnStatement) {
  run_all(
      {"WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < 1000) SELECT enqueue('put', "
       "i) FROM n",
       "SELECT enqueue('put', id) FROM quorate_jobs"});
  EXPECT_EQ(pending_job_count, 2000);
}

TEST_F(JobTest, LedgerCoalescesRebuilds) {
  create_ledger(*this);
  const auto add_receipt = [&](int64_t receipt_id, const char* category) {
    return run("CALL add_receipt($1, $2, $3, $4, $5, $6, $7) WITH (request_id = $8)",
               {"7", receipt_id, "2026-04-15", "shop", category, "100", "note", fmt::to_string(receipt_id)});
  };
  EXPECT_EQ(add_receipt(1, "food"), "1");
  EXPECT_EQ(add_receipt(2, "food"), "1");
  EXPECT_EQ(environment.calls.size(), 2);  // The request ID and the unique key.
  EXPECT_EQ(add_receipt(3, "fuel"), "1");
  EXPECT_EQ(pending_job_count, 1);
  drain_jobs();
  EXPECT_EQ(pending_job_count, 0);
  EXPECT_EQ(read("SELECT * FROM accounts"), "7|3|300");
  EXPECT_EQ(read("SELECT * FROM summary_cache"), "7|food|2|200;7|fuel|1|100");
  EXPECT_EQ(add_receipt(4, "fuel"), "2");
}

TEST_F(JobTest, RunsOnceAsItsUser) {
  run_all({"CREATE USER ann ROLE read_write"});
  user = "ann";
  EXPECT_EQ(run("SELECT enqueue('put', 5)"), "1");
  EXPECT_EQ(read("SELECT job_state(1), job_state(2), job_state(NULL)"), "pending|NULL|NULL");
  execute_job(1);
  EXPECT_THAT(execute_job(1).records, testing::IsEmpty());
  EXPECT_EQ(read("SELECT *, job_state(1) FROM t"), "5|ann|committed");
}

TEST_F(JobTest, GainsNoRoleFromAPromotion) {
  run_all({"CREATE USER ann ROLE read_write", "CREATE PROCEDURE purge() AS $$ SELECT delete_job(1) $$",
           "CREATE PROCEDURE send() AS $$ SELECT fail('down') $$", "SELECT enqueue('send')"});
  execute_job(1);
  user = "ann";
  EXPECT_EQ(run("SELECT enqueue('purge'), enqueue('put', 5)"), "2|3");
  user = "admin";
  run_all({"ALTER USER ann ROLE admin"});
  EXPECT_EQ(execute_job(2).result.error.value_or(Error{}).sqlstate, sqlstate::kInsufficientPrivilege);
  run("SELECT retry_job(2)");
  drain_jobs();
  EXPECT_EQ(read("SELECT job_state(1), job_state(2), job_state(3)"), "failed|failed|committed");
}

TEST_F(JobTest, LaterUserOfTheSameNameJoinsNoJob) {
  const std::string calls = "SELECT enqueue_unique('put', 5), enqueue_unique('put', 5)";
  for (const char* expected_ids : {"1|1", "2|2"}) {
    run_all({"DROP USER IF EXISTS ann", "CREATE USER ann ROLE read_write"});
    const Command command{.user = "ann", .statements = {{calls}}, .user_generation = std::nullopt};
    EXPECT_EQ(summarize_result(execute(command).result), expected_ids);
  }
  drain_jobs();
  EXPECT_EQ(read("SELECT job_state(1), job_state(2)"), "failed|committed");
}

TEST_F(JobTest, AdminJoinsNoJobFromBeforeThePromotion) {
  run_all({"CREATE USER ann ROLE read_write"});
  const std::string calls = "SELECT enqueue_unique('put', 5), enqueue_unique('put', 5)";
  user = "ann";
  EXPECT_EQ(run(calls), "1|1");
  user = "admin";
  run_all({"ALTER USER ann ROLE admin"});
  user = "ann";
  EXPECT_EQ(run(calls), "2|2");
}

TEST_F(JobTest, UniqueJobComparesConvertedArguments) {
  EXPECT_EQ(run("SELECT enqueue_unique('put', 5), enqueue_unique('PUT', '5'), enqueue_unique('put', 6)"),
            "1|1|2");
  const std::string call = "SELECT enqueue_unique('ignore_text', $1, NULL)";
  EXPECT_EQ(run(call, {std::string(500, 'a')}), "3");
  EXPECT_EQ(run(call, {std::string(500, 'a')}), "3");
  EXPECT_EQ(run(call, {std::string(501, 'a')}), "4");
}

TEST_F(JobTest, LimitsSizeOfCallAndError) {
  const std::string large_text(limits::kMaxJobBytes, 'a');
  EXPECT_EQ(run("SELECT enqueue('ignore_text', $1, NULL)", {large_text}), sqlstate::kProgramLimitExceeded);
  EXPECT_EQ(pending_job_count, 0);

  run_all({"CREATE PROCEDURE fail_with(size INTEGER) AS $$ SELECT fail(hex(zeroblob(:size))) $$"});
  run("SELECT enqueue('fail_with', $1)", {int64_t{limits::kMaxJobBytes}});
  drain_jobs();
  EXPECT_THAT(read("SELECT error FROM quorate_jobs"), testing::StartsWith(sqlstate::kProgramLimitExceeded));
}

TEST_F(JobTest, RefusesInvalidCall) {
  EXPECT_EQ(run("SELECT enqueue('missing')"), sqlstate::kUndefinedFunction);
  EXPECT_EQ(run("SELECT enqueue('put')"), sqlstate::kUndefinedFunction);
  EXPECT_EQ(run("SELECT enqueue('put', 'x')"), sqlstate::kInvalidTextRepresentation);
  EXPECT_EQ(read("SELECT enqueue('put', 1)"), sqlstate::kReadOnlySqlTransaction);
}

TEST_F(JobTest, FailedJobIsReportedRetriedAndDeleted) {
  run_all({"CALL put(5)", "SELECT enqueue_unique('put', 5), enqueue('put', 6)"});
  execute_job(1);
  execute_job(2, Error{sqlstate::kQueryCanceled, "timeout"});
  EXPECT_EQ(
      read("SELECT id, procedure, arguments, state, substr(error, 1, 5), enqueued_at FROM quorate_jobs"),
      "1|put|[5]|failed|23505|2026-04-15 23:30:00.25;2|put|[6]|failed|57014|2026-04-15 23:30:00.25");
  EXPECT_EQ(pending_job_count, 0);

  run_all({"DELETE FROM t"});
  EXPECT_EQ(run("SELECT retry_job(1), retry_job(1), delete_job(1), delete_job(2)"), "1|0|0|1");
  EXPECT_EQ(pending_job_count, 1);
  drain_jobs();
  EXPECT_EQ(read("SELECT id, job_state(1), job_state(2) FROM t"), "5|committed|NULL");
}

TEST_F(JobTest, FailedJobQueuesNothing) {
  run_all({"CREATE PROCEDURE chain() AS $$ SELECT enqueue_unique('chain'); SELECT fail('no') $$",
           "SELECT enqueue_unique('chain')"});
  execute_job(1);
  EXPECT_EQ(pending_job_count, 0);
  EXPECT_EQ(read("SELECT id, state FROM quorate_jobs"), "1|failed");
  EXPECT_EQ(run("SELECT enqueue_unique('chain')"), "3");
}

TEST_F(JobTest, TriggerQueuesJobOnlyIfCommandCommits) {
  run_all({"CREATE TABLE source (id INTEGER PRIMARY KEY)",
           "CREATE TRIGGER forward AFTER INSERT ON source BEGIN SELECT enqueue('put', NEW.id); END"});
  EXPECT_EQ(run("INSERT INTO source VALUES (1), (1)"), sqlstate::kUniqueViolation);
  EXPECT_EQ(run("INSERT INTO source VALUES (2)"), "INSERT 0 1");
  drain_jobs();
  EXPECT_EQ(read("SELECT id FROM t"), "2");
}

TEST_F(JobTest, ViewMergesPagesWithOwnWrites) {
  run_all(
      {"WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < 1000) "
       "SELECT enqueue('put', i) FROM n"});
  for (int64_t job_id = 2; job_id <= 1000; job_id += 2) execute_job(job_id, Error{"XX000", "test"});

  Block block(*this);
  EXPECT_EQ(
      block.run("SELECT sum(retry_job(id)::int) FROM quorate_jobs WHERE state = 'failed' AND id <= 800"),
      "400");
  EXPECT_EQ(block.run("SELECT enqueue('ignore_text', 'a\"\n', x'00ff')"), "1001");
  EXPECT_EQ(block.run("SELECT state, count(*), count(DISTINCT id) FROM quorate_jobs GROUP BY 1"),
            "failed|100|100;pending|901|901");
  EXPECT_EQ(block.run("SELECT arguments FROM quorate_jobs WHERE id = 1001"), R"(["a\"\u000a", "\\x00ff"])");
  EXPECT_EQ(block.commit(), "COMMIT");
  EXPECT_EQ(pending_job_count, 901);
}

}  // namespace
}  // namespace quorate::sql
