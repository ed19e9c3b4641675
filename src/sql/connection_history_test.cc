// A command's digest must not depend on what its connection has executed or compiled before.
#include <gmock/gmock.h>

#include <random>

#include "base/codec.h"
#include "base/sqlstate.h"
#include "testing/test_database.h"

namespace quorate::sql {
namespace {

// `warm` keeps its connection. `cold` opens one for each command, as a restarted node does.
struct ConnectionHistoryTest : testing::Test {
  void SetUp() override {
    for (const char* text :
         {"CREATE TABLE notes (body TEXT)",
          "CREATE TABLE accounts (id INT PRIMARY KEY, parent_id INT REFERENCES accounts ON UPDATE CASCADE)",
          "CREATE TABLE entries (account_id INT REFERENCES accounts ON UPDATE CASCADE ON DELETE RESTRICT)",
          "CREATE TRIGGER audit AFTER UPDATE ON accounts BEGIN SELECT 1; END",
          "CREATE TABLE tree (id INT PRIMARY KEY, parent_id INT REFERENCES tree ON UPDATE CASCADE)",
          "INSERT INTO tree VALUES (1, NULL), (2, 1), (3, 2)",
          "INSERT INTO accounts VALUES (1, NULL), (2, 1), (3, 2)", "INSERT INTO entries VALUES (3)"}) {
      ASSERT_FALSE(execute_on_both({"admin", {{text}}}).error) << text;
    }
  }

  CommandResult execute_on_both(const Command& command) {
    SCOPED_TRACE(command.statements.front().text);
    cold.executor = std::make_unique<Executor>();
    const Execution expected = warm.execute(command);
    const Execution actual = cold.execute(command);
    EXPECT_EQ(encode(actual.result), encode(expected.result));
    EXPECT_EQ(actual.digest, expected.digest);
    return actual.result;
  }

  std::string run_batch(const std::vector<std::string>& texts) {
    Command command{.user = "admin"};
    for (const std::string& text : texts) command.statements.push_back({text});
    return summarize_result(execute_on_both(command));
  }

  // Commits an interactive block that runs `text` and rolls it back. Returns the result of `text`.
  std::string run_under_savepoint(const std::string& text) {
    Command command;
    std::string result;
    {
      TestDatabase::Block block(warm);
      block.run("INSERT INTO notes VALUES ('block')");
      block.run("SAVEPOINT attempt");
      result = block.run(text);
      block.run("ROLLBACK TO attempt");
      command = block.get_command();
    }
    EXPECT_FALSE(execute_on_both(command).error) << text;
    return result;
  }

  TestDatabase warm;
  TestDatabase cold;
};

constexpr const char* kInvalidInsert = "INSERT INTO notes VALUES (char(0))";
constexpr const char* kRefusedUpdate = "UPDATE accounts SET id = id + 10 RETURNING *";
constexpr const char* kExplainDelete =
    "EXPLAIN QUERY PLAN DELETE FROM accounts WHERE id = 9 RETURNING (SELECT count(*) OVER () FROM notes)";

TEST_F(ConnectionHistoryTest, TypeViolationDoesNotOutliveCommand) {
  EXPECT_EQ(run_batch({kInvalidInsert}), "22021");
  EXPECT_EQ(run_batch({"CREATE PROCEDURE p() AS $$ SELECT 1 $$"}), "CREATE PROCEDURE");
}

TEST_F(ConnectionHistoryTest, SchemaChangeDoesNotSeeCachedViewColumns) {
  run_batch({"CREATE INDEX by_body ON notes (body)",
             "CREATE VIEW bodies AS SELECT body FROM notes INDEXED BY by_body"});
  run_batch({"INSERT INTO notes SELECT * FROM bodies"});
  run_batch({"/* migration */ DROP INDEX by_body", "SELECT name FROM pragma_table_info('bodies')"});
}

TEST_F(ConnectionHistoryTest, DropDoesNotExposeEarlierChangeCount) {
  run_batch({"CREATE VIEW bodies AS SELECT body FROM notes"});
  for (const char* text : {"DROP TABLE entries", "DROP VIEW bodies"}) {
    run_batch({"INSERT INTO notes VALUES ('a'), ('b')"});
    EXPECT_EQ(run_batch({text, "SELECT changes()"}), sqlstate::kObjectNotInPrerequisiteState);
  }
}

TEST_F(ConnectionHistoryTest, CompilationDoesNotResetChangeCount) {
  run_batch({"CREATE VIEW table_names AS SELECT name FROM sqlite_schema"});
  for (int count = 0; count < 2; ++count) {
    EXPECT_EQ(run_batch({"INSERT INTO notes VALUES ('a')",
                         "INSERT INTO notes VALUES (changes()::text) RETURNING body"}),
              "1");
  }
}

TEST_F(ConnectionHistoryTest, PendingErrorDoesNotFailNestedQuery) {
  // Commands with savepoints have their own connection, which this warms.
  run_under_savepoint("INSERT INTO entries VALUES (3)");
  EXPECT_EQ(run_under_savepoint(kRefusedUpdate), sqlstate::kFeatureNotSupported);
}

TEST_F(ConnectionHistoryTest, QueryPlanIgnoresCompiledForeignKeyActions) {
  run_batch({"DELETE FROM accounts WHERE id = 8"});
  EXPECT_THAT(run_batch({"INSERT INTO notes VALUES ('a')", kExplainDelete}), testing::HasSubstr("subquery-"));
}

TEST_F(ConnectionHistoryTest, UpsertCannotObserveRandomRowid) {
  run_batch({"CREATE TABLE items (id INTEGER PRIMARY KEY, code INT UNIQUE, other_id INT) STRICT",
             "INSERT INTO items VALUES (9223372036854775806, 1, 0)"});
  EXPECT_EQ(run_batch({"INSERT INTO items (code) VALUES (2), (1) "
                       "ON CONFLICT (code) DO UPDATE SET other_id = excluded.id"}),
            sqlstate::kNumericValueOutOfRange);
}

TEST_F(ConnectionHistoryTest, DuplicateColumnNamesAreNotRandom) {
  run_batch({"CREATE VIEW numbers (a, a, a, a, a, a, a) AS SELECT 1, 2, 3, 4, 5, 6, 7"});
  EXPECT_THAT(run_batch({"INSERT INTO notes SELECT name FROM pragma_table_info('numbers')"}),
              testing::StartsWith("INSERT"));
}

TEST_F(ConnectionHistoryTest, SeededLogReplaysOnColdConnections) {
  const std::vector<std::string> texts = {
      kInvalidInsert,
      kRefusedUpdate,
      "UPDATE tree SET id = id + 10 RETURNING *",
      kExplainDelete,
      "INSERT INTO notes VALUES ('a'), ('b')",
      "INSERT INTO entries VALUES (3)",
      "INSERT INTO accounts VALUES (4, 1), (4, 2) ON CONFLICT (id) DO UPDATE SET parent_id = 3",
      "REPLACE INTO accounts VALUES (5, 1)",
      "DELETE FROM accounts WHERE id = 3",
      "DELETE FROM notes",
      "SELECT changes()",
      "SELECT last_insert_rowid()",
      "CREATE PROCEDURE p() AS $$ DELETE FROM accounts WHERE id = 5 $$",
      "CALL p()",
      "DROP PROCEDURE p",
      "CREATE TABLE staging AS SELECT * FROM notes",
      "DROP TABLE staging",
      "CREATE VIEW bodies AS SELECT DISTINCT body FROM notes",
      "EXPLAIN QUERY PLAN SELECT count(*) OVER () FROM bodies",
      "DROP VIEW bodies",
      "ANALYZE"};
  for (uint32_t seed = 0; seed < 4; ++seed) {
    std::mt19937 random(seed);
    for (int round = 0; round < 300 && !HasFailure(); ++round) {
      std::vector<std::string> batch(1 + random() % 2);
      for (std::string& text : batch) text = texts[random() % texts.size()];
      SCOPED_TRACE(batch.front() + "; " + batch.back());
      random() % 4 == 0 ? run_under_savepoint(batch.front()) : run_batch(batch);
    }
  }
}

}  // namespace
}  // namespace quorate::sql
