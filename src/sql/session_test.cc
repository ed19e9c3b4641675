// Interactive blocks.

#include <gtest/gtest.h>

#include "base/sqlstate.h"
#include "testing/test_database.h"

namespace quorate::sql {
namespace {

constexpr const char* kEndlessQuery =
    "WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n) SELECT count(*) FROM n";

class BlockTest : public testing::Test, public TestDatabase {
 protected:
  BlockTest() {
    run_all({"CREATE TABLE t (id INTEGER PRIMARY KEY, amount INTEGER)",
             "INSERT INTO t VALUES (1, 10), (2, 20)",
             "CREATE TABLE events (id SERIAL PRIMARY KEY, note TEXT)",
             "CREATE PROCEDURE noop() AS $$ SELECT 1 $$"});
  }
};

TEST_F(BlockTest, ReadsOwnWritesThatOthersDoNotSee) {
  Block block(*this);
  EXPECT_EQ(block.run("UPDATE t SET amount = 11 WHERE id = 1"), "UPDATE 1");
  EXPECT_EQ(block.run("SELECT amount FROM t WHERE id = 1"), "11");
  EXPECT_EQ(read("SELECT amount FROM t WHERE id = 1"), "10");
  run_all({"UPDATE t SET amount = 21 WHERE id = 2"});
  EXPECT_EQ(block.commit(), "COMMIT");
  EXPECT_EQ(read("SELECT amount FROM t"), "11;21");
}

TEST_F(BlockTest, WriteSkewIsSerializationFailure) {
  Block first(*this);
  Block second(*this);
  for (auto [block, id] : {std::pair{&first, 1}, {&second, 2}}) {
    EXPECT_EQ(block->run("SELECT sum(amount) FROM t"), "30");
    EXPECT_EQ(block->run(fmt::format("UPDATE t SET amount = 0 WHERE id = {}", id)), "UPDATE 1");
  }
  EXPECT_EQ(first.commit(), "COMMIT");
  EXPECT_EQ(second.commit(), sqlstate::kSerializationFailure);
  EXPECT_EQ(read("SELECT amount FROM t"), "0;20");
}

TEST_F(BlockTest, ReturnedKeysTimeAndRandomValuesAreFinal) {
  const std::string insert =
      "INSERT INTO events (note) VALUES (now()::text || gen_random_uuid() || random()) RETURNING *";
  Block first(*this);
  Block second(*this);
  const std::string first_row = first.run(insert);
  const std::string second_row = second.run(insert);
  const std::string third_row = first.run(insert);
  environment.time_us += 1'000'000;
  EXPECT_EQ(second.commit(), "COMMIT");
  EXPECT_EQ(first.commit(), "COMMIT");
  EXPECT_EQ(read("SELECT * FROM events ORDER BY id"), first_row + ";" + second_row + ";" + third_row);
  EXPECT_NE(first_row.substr(2), third_row.substr(2));
}

TEST_F(BlockTest, ReplayKeepsSequencesApart) {
  run_all(
      {"CREATE PROCEDURE log() AS $$ SELECT enqueue_unique('noop'); "
       "INSERT INTO events (note) VALUES ('a') RETURNING id $$"});
  environment.sequences["job"] = 100;
  Block block(*this);
  EXPECT_EQ(block.run("CALL log()"), "1");
  run_all({"SELECT enqueue_unique('noop')"});
  EXPECT_EQ(block.commit(), "COMMIT");
  EXPECT_EQ(pending_job_count, 1);
}

TEST_F(BlockTest, ReturnedJobIdSurvivesAnEqualJob) {
  Block block(*this);
  EXPECT_EQ(block.run("SELECT enqueue_unique('noop')"), "1");
  EXPECT_EQ(run("SELECT enqueue_unique('noop')"), "2");
  EXPECT_EQ(block.run("SELECT enqueue_unique('noop')"), "1");
  EXPECT_EQ(block.commit(), "COMMIT");
  EXPECT_EQ(read("SELECT id FROM quorate_jobs"), "1;2");
  drain_jobs();
  EXPECT_EQ(read("SELECT job_state(1), job_state(2)"), "committed|committed");
}

TEST_F(BlockTest, ReturnedJobThatHasRunIsAConflict) {
  EXPECT_EQ(run("SELECT enqueue_unique('noop')"), "1");
  Block block(*this);
  EXPECT_EQ(block.run("SELECT enqueue_unique('noop')"), "1");
  drain_jobs();
  EXPECT_EQ(block.commit(), "40001");
  EXPECT_EQ(read("SELECT job_state(1)"), "committed");
}

TEST_F(BlockTest, BlockDoesNotJoinAJobThatIsNearlyDue) {
  EXPECT_EQ(run("SELECT enqueue_unique('noop')"), "1");
  environment.time_us += 600'000;
  Block block(*this);
  EXPECT_EQ(block.run("SELECT enqueue_unique('noop')"), "2");
  drain_jobs();
  EXPECT_EQ(block.commit(), "COMMIT");
  EXPECT_EQ(read("SELECT job_state(1), job_state(2)"), "committed|pending");
}

TEST_F(BlockTest, SavepointUndoesRowsJobsRequestIdsAndDdl) {
  Block block(*this);
  for (const char* text : {"SELECT enqueue('noop')", "SAVEPOINT a", "DELETE FROM t WITH (request_id = 'r')",
                           "SAVEPOINT \"A\"", "SELECT enqueue_unique('noop')", "CREATE TABLE u (a INTEGER)",
                           "DROP PROCEDURE noop", "ROLLBACK TO a"}) {
    block.run(text);
  }
  EXPECT_EQ(block.run("SELECT count(*) FROM quorate_jobs, t"), "2");
  EXPECT_EQ(block.run("CALL noop() WITH (request_id = 'r')"), "1");
  EXPECT_EQ(block.run("CREATE TABLE u (b TEXT)"), "CREATE TABLE");
  EXPECT_EQ(block.run("RELEASE \"A\""), sqlstate::kInvalidSavepointSpecification);
  EXPECT_EQ(block.run("ROLLBACK TO a"), "ROLLBACK");
  EXPECT_EQ(block.run("RELEASE a"), "RELEASE");
  EXPECT_EQ(block.commit(), "COMMIT");
  EXPECT_EQ(pending_job_count, 1);
  EXPECT_EQ(read("SELECT count(*) FROM t"), "2");
}

TEST_F(BlockTest, FailedStatementMustFailTheSameWay) {
  for (const bool has_conflict : {false, true}) {
    Block block(*this);
    block.run("SAVEPOINT a");
    EXPECT_EQ(block.run("INSERT OR FAIL INTO t VALUES (3, 0), (1, 0)"), sqlstate::kUniqueViolation);
    EXPECT_EQ(block.run("SELECT 1"), sqlstate::kInFailedSqlTransaction);
    block.run("ROLLBACK TO a");
    EXPECT_EQ(block.run("UPDATE t SET amount = amount + 1 WHERE id > 1"), "UPDATE 1");
    if (has_conflict) run_all({"DELETE FROM t WHERE id = 1"});
    EXPECT_EQ(block.commit(), has_conflict ? sqlstate::kSerializationFailure : "COMMIT");
  }
  EXPECT_EQ(read("SELECT * FROM t"), "2|21");
}

TEST_F(BlockTest, FailedStatementWithoutRollbackCannotCommit) {
  Block block(*this);
  EXPECT_EQ(block.run("INSERT OR FAIL INTO t VALUES (3, 0), (1, 0)"), sqlstate::kUniqueViolation);
  EXPECT_EQ(block.commit(), sqlstate::kInFailedSqlTransaction);
}

TEST_F(BlockTest, RollbackOfWholeTransactionEndsSavepoints) {
  Block block(*this);
  block.run("DELETE FROM t WHERE id = 2");
  block.run("SAVEPOINT a");
  EXPECT_EQ(block.run("INSERT OR ROLLBACK INTO t VALUES (1, 0)"), sqlstate::kUniqueViolation);
  EXPECT_EQ(block.run("ROLLBACK TO a"), sqlstate::kInvalidSavepointSpecification);
  EXPECT_EQ(block.run("DELETE FROM t"), sqlstate::kInFailedSqlTransaction);
  EXPECT_EQ(block.commit(), sqlstate::kInFailedSqlTransaction);
}

TEST_F(BlockTest, ReadThatLosesTransactionFailsBlock) {
  environment.max_working_memory_bytes = kMiB;
  Block block(*this);
  block.run("DELETE FROM t WHERE id = 2");
  // SQLite has no transaction to lose yet, because the direct path has run the write.
  EXPECT_EQ(block.read({"SELECT hex(zeroblob(2000000 + id)) FROM t"}), sqlstate::kProgramLimitExceeded);
  EXPECT_EQ(block.read({"SELECT count(*) FROM t"}), "1");
  block.run("SAVEPOINT a");
  EXPECT_EQ(block.read({"SELECT hex(zeroblob(2000000 + id)) FROM t"}), sqlstate::kProgramLimitExceeded);
  EXPECT_EQ(block.read({"SELECT count(*) FROM t"}), sqlstate::kInFailedSqlTransaction);
  EXPECT_EQ(block.run("SELECT count(*) FROM t"), sqlstate::kInFailedSqlTransaction);
}

TEST_F(BlockTest, CancelledStatementIsSkippedAtCommit) {
  Block block(*this);
  block.run("DELETE FROM t WHERE id = 2");
  block.run("SAVEPOINT a");
  environment.on_interrupt_check = [] { throw SqlException(sqlstate::kQueryCanceled, "timeout"); };
  EXPECT_EQ(block.run(kEndlessQuery), sqlstate::kQueryCanceled);
  environment.on_interrupt_check = nullptr;
  EXPECT_EQ(block.run("ROLLBACK TO a"), "ROLLBACK");
  EXPECT_EQ(block.commit(), "COMMIT");
  EXPECT_EQ(read("SELECT id FROM t"), "1");
}

TEST_F(BlockTest, CreatesTableAndFillsIt) {
  Block block(*this);
  EXPECT_EQ(block.run("CREATE TABLE u (id BIGSERIAL PRIMARY KEY, a TEXT)"), "CREATE TABLE");
  EXPECT_EQ(block.run("INSERT INTO u (a) VALUES ('x'), ('y') RETURNING id"), "1;2");
  EXPECT_EQ(block.commit(), "COMMIT");
  EXPECT_EQ(run("INSERT INTO u (a) VALUES ('z') RETURNING id"), "3");
}

TEST_F(BlockTest, AbandonedBlockDoesNotAffectNextUserOfExecutor) {
  {
    Block block(*this, &reader);
    block.run("CREATE TABLE u (a INTEGER)");
    block.run("DELETE FROM t");
    block.run("SAVEPOINT a");
  }
  EXPECT_EQ(read("SELECT count(*) FROM t"), "2");
  EXPECT_EQ(read("SELECT * FROM u"), sqlstate::kUndefinedTable);
}

}  // namespace
}  // namespace quorate::sql
