#include "sql/executor.h"

#include <absl/cleanup/cleanup.h>
#include <gmock/gmock.h>

#include "base/sqlstate.h"
#include "sqlite/temporary_file.h"
#include "testing/test_database.h"

namespace quorate::sql {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

class ExecutorTest : public testing::Test, public TestDatabase {
 protected:
  ExecutorTest() {
    run_all(
        {"CREATE TABLE items (id INTEGER PRIMARY KEY, name TEXT NOT NULL UNIQUE, "
         "amount INTEGER CONSTRAINT positive CHECK (amount > 0))",
         "INSERT INTO items VALUES (1, 'one', 10)"});
  }
};

TEST_F(ExecutorTest, ReturnsCommandTags) {
  EXPECT_EQ(run("INSERT INTO items VALUES (2, 'two', 20), (3, 'three', 30)"), "INSERT 0 2");
  EXPECT_EQ(run("UPDATE items SET amount = amount + $1 WHERE id > $2", {"5", int64_t{1}}), "UPDATE 2");
  EXPECT_EQ(run("DELETE FROM items WHERE id = 99"), "DELETE 0");
  EXPECT_EQ(execute({user, {{"SELECT * FROM items"}}}).result.statements[0].tag, "SELECT 3");
  EXPECT_EQ(run("DELETE FROM items WHERE id > 1 RETURNING amount"), "25;35");
  EXPECT_EQ(run("DELETE FROM items"), "DELETE 1");
  EXPECT_EQ(run("DROP TABLE items"), "DROP TABLE");
}

TEST_F(ExecutorTest, CommandIsAllOrNothing) {
  const Execution execution = execute(
      {user, {{"INSERT INTO items VALUES (2, 'two', 20)"}, {"INSERT INTO items VALUES (3, 'one', 30)"}}});
  EXPECT_EQ(summarize_result(execution.result), sqlstate::kUniqueViolation);
  EXPECT_EQ(execution.result.statements.size(), 1);
  EXPECT_EQ(run("INSERT OR FAIL INTO items VALUES (4, 'four', 1), (1, 'five', 1)"),
            sqlstate::kUniqueViolation);
  EXPECT_EQ(run("INSERT OR ROLLBACK INTO items VALUES (1, 'six', 1)"), sqlstate::kUniqueViolation);
  EXPECT_EQ(run("SELECT id FROM items"), "1");
}

TEST_F(ExecutorTest, FailureAfterCacheSpillLeavesNoEffect) {
  EXPECT_EQ(run("WITH RECURSIVE n(i) AS (SELECT 2 UNION ALL SELECT i + 1 FROM n WHERE i < 20000) "
                "INSERT INTO items SELECT i, hex(zeroblob(100)) || i, 20000 - i FROM n"),
            sqlstate::kCheckViolation);
  EXPECT_EQ(run("INSERT INTO items VALUES (2, 'two', 20)"), "INSERT 0 1");
  EXPECT_EQ(read("SELECT name FROM items ORDER BY name"), "one;two");
}

TEST_F(ExecutorTest, FailedDdlLeavesNoTable) {
  EXPECT_EQ(
      summarize_result(execute({user, {{"CREATE TABLE other (a INTEGER)"}, {"SELECT fail('no')"}}}).result),
      sqlstate::kRaiseException);
  EXPECT_EQ(run("SELECT * FROM other"), sqlstate::kUndefinedTable);
}

TEST_F(ExecutorTest, ReportsSchemaChanges) {
  const auto changes_schema = [&](const std::string& text) {
    return execute({user, {{text}}}).pages.changes_schema;
  };
  EXPECT_TRUE(changes_schema("ANALYZE"));
  EXPECT_FALSE(changes_schema("INSERT INTO items VALUES (2, 'two', 20)"));
  EXPECT_TRUE(changes_schema("ANALYZE"));
  EXPECT_TRUE(changes_schema("CREATE PROCEDURE p() AS $$ SELECT 1 $$"));
  EXPECT_TRUE(changes_schema("CREATE OR REPLACE PROCEDURE p() AS $$ SELECT 2 $$"));
  EXPECT_TRUE(changes_schema("CREATE USER ann"));
  EXPECT_TRUE(changes_schema("ALTER USER ann ROLE admin"));
  EXPECT_FALSE(changes_schema("CREATE TABLE IF NOT EXISTS items (a INTEGER)"));
}

TEST_F(ExecutorTest, CachedStatementFollowsSchema) {
  EXPECT_EQ(read("SELECT * FROM items"), "1|one|10");
  run_all({"ALTER TABLE items ADD COLUMN note TEXT DEFAULT 'none'"});
  EXPECT_EQ(read("SELECT * FROM items"), "1|one|10|none");
}

TEST_F(ExecutorTest, NamesViolatedConstraint) {
  run_all({"CREATE TABLE parts (item_id INTEGER REFERENCES items ON DELETE RESTRICT, a INTEGER, b INTEGER)",
           "CREATE TABLE tags (a TEXT CHECK (a <> ''), b TEXT, CONSTRAINT one_a UNIQUE (a))",
           "CREATE UNIQUE INDEX tags_by_b ON tags (lower(b))", "INSERT INTO tags VALUES ('a', 'b')",
           "CREATE UNIQUE INDEX parts_by_pair ON parts (a, b)", "INSERT INTO parts VALUES (1, 1, 1)"});
  const auto describe_error = [&](const std::string& text) {
    const Error error = run_for_error(text);
    return fmt::format("{}|{}|{}|{}", error.sqlstate, error.table, error.column, error.constraint);
  };
  EXPECT_EQ(describe_error("INSERT INTO items VALUES (1, 'x', 1)"), "23505|items|id|items_pkey");
  EXPECT_EQ(describe_error("INSERT INTO items VALUES (2, 'one', 1)"), "23505|items|name|items_name_key");
  EXPECT_EQ(describe_error("INSERT INTO parts VALUES (1, 1, 1)"), "23505|parts|a, b|parts_by_pair");
  EXPECT_EQ(describe_error("INSERT INTO items VALUES (2, NULL, 1)"), "23502|items|name|");
  EXPECT_EQ(describe_error("INSERT INTO items VALUES (2, 'x', 0)"), "23514|items||positive");
  EXPECT_EQ(describe_error("INSERT INTO parts VALUES (9, 2, 2)"), "23503|parts||parts_item_id_fkey");
  EXPECT_EQ(describe_error("INSERT INTO tags VALUES ('', 'x')"), "23514|tags||tags_a_check");
  EXPECT_EQ(describe_error("INSERT INTO tags VALUES ('a', 'x')"), "23505|tags|a|one_a");
  EXPECT_EQ(describe_error("INSERT INTO tags VALUES ('x', 'B')"), "23505|tags||tags_by_b");
  EXPECT_EQ(describe_error("DELETE FROM items"), "23001|parts||parts_item_id_fkey");
}

TEST_F(ExecutorTest, RaiseIsNoRestrictViolation) {
  run_all(
      {"CREATE TRIGGER g BEFORE DELETE ON items BEGIN "
       "SELECT RAISE(ABORT, 'FOREIGN KEY constraint failed: no owner'); END"});
  EXPECT_EQ(run("DELETE FROM items"), sqlstate::kRaiseException);
}

TEST_F(ExecutorTest, ErrorNamesTheViolatedOneOfIndexesWithEqualColumns) {
  run_all({"CREATE TABLE t (a INT, b INT)", "CREATE UNIQUE INDEX i ON t (a) WHERE b = 1",
           "CREATE UNIQUE INDEX j ON t (a) WHERE b = 2", "INSERT INTO t VALUES (1, 2)"});
  EXPECT_EQ(run_for_error("INSERT INTO t VALUES (1, 2)").constraint, "j");
}

TEST_F(ExecutorTest, OnConstraintPrefersTheExactName) {
  run_all({R"(CREATE TABLE t (a INT CONSTRAINT "K" UNIQUE, b INT CONSTRAINT k UNIQUE))",
           "INSERT INTO t VALUES (1, 1)",
           "INSERT INTO t VALUES (2, 1) ON CONFLICT ON CONSTRAINT K DO NOTHING",
           R"(INSERT INTO t VALUES (1, 2) ON CONFLICT ON CONSTRAINT "K" DO NOTHING)"});
  EXPECT_EQ(run(R"(INSERT INTO t VALUES (1, 2) ON CONFLICT ON CONSTRAINT "k" DO NOTHING)"),
            sqlstate::kUniqueViolation);
}

TEST_F(ExecutorTest, MapsStatementErrors) {
  EXPECT_EQ(read("SELECT \"misspelled\" FROM items"), sqlstate::kUndefinedColumn);
  EXPECT_EQ(read("SELECT missing(1)"), sqlstate::kUndefinedFunction);
  EXPECT_EQ(read("SELECT FROM WHERE"), sqlstate::kSyntaxError);
  EXPECT_EQ(read("SELECT $1"), sqlstate::kUndefinedParameter);
  EXPECT_EQ(run("CREATE TABLE items (a INTEGER)"), sqlstate::kDuplicateTable);
  EXPECT_EQ(run_for_error("SELECT 'é'::text, missing FROM items").position, 19);
}

TEST_F(ExecutorTest, RefusesValuesThatDoNotFit) {
  EXPECT_EQ(run("UPDATE items SET amount = '$12.50'"), sqlstate::kInvalidTextRepresentation);
  EXPECT_EQ(run("UPDATE items SET amount = amount + 9223372036854775807"), sqlstate::kNumericValueOutOfRange);
  EXPECT_EQ(run("UPDATE items SET name = char(0)"), sqlstate::kCharacterNotInRepertoire);
  // A cascade bypasses the conversions of the translated statement.
  run_all(
      {"CREATE TABLE codes (code TEXT PRIMARY KEY)", "INSERT INTO codes VALUES ('ab')",
       "CREATE TABLE uses (twice INTEGER AS (2) VIRTUAL, code VARCHAR(2) REFERENCES codes ON UPDATE CASCADE)",
       "INSERT INTO uses (code) VALUES ('ab')"});
  const Error error = run_for_error("UPDATE codes SET code = 'abc'");
  EXPECT_EQ(error.sqlstate, sqlstate::kStringDataRightTruncation);
  EXPECT_EQ(error.table + "." + error.column, "uses.code");
}

TEST_F(ExecutorTest, ChecksColumnsBehindVirtualColumns) {
  for (const char* options : {"", "WITHOUT ROWID"}) {
    run_all(
        {"DROP TABLE IF EXISTS t",
         fmt::format("CREATE TABLE t (v TEXT AS ('v') VIRTUAL, b BYTEA, k TEXT PRIMARY KEY, n INTEGER) {}",
                     options),
         "INSERT INTO t (b, k, n) VALUES (x'00', 'k', 1)", "UPDATE t SET n = 2", "UPDATE t SET k = 'j'"});
    EXPECT_EQ(run("DELETE FROM t RETURNING *"), "v|00|j|2");
  }
  EXPECT_EQ(run("CREATE TABLE u (v TEXT AS ('v') VIRTUAL, id INTEGER PRIMARY KEY, n TEXT)"),
            sqlstate::kFeatureNotSupported);
}

TEST_F(ExecutorTest, AltersTableWithAutoincrementAndStatistics) {
  run_all({"CREATE TABLE t (id INTEGER PRIMARY KEY AUTOINCREMENT, a TEXT UNIQUE, b TEXT)",
           "CREATE VIEW v AS SELECT id, a FROM t", "INSERT INTO t (a) VALUES ('x'), ('y')", "ANALYZE",
           "REINDEX", "DELETE FROM t WHERE id = 2", "ALTER TABLE t RENAME COLUMN a TO c",
           "ALTER TABLE t DROP COLUMN b", "ALTER TABLE t RENAME TO u", "INSERT INTO u (c) VALUES ('z')"});
  EXPECT_EQ(read("SELECT * FROM v ORDER BY id"), "1|x;3|z");
  EXPECT_EQ(run("DROP VIEW v"), "DROP VIEW");
  EXPECT_EQ(run("DROP TABLE u"), "DROP TABLE");
  EXPECT_EQ(run_for_error("INSERT INTO items VALUES (2, 'one', 1)").sqlstate, sqlstate::kUniqueViolation);
}

TEST_F(ExecutorTest, SortsMoreThanThePageCacheHolds) {
  EXPECT_EQ(
      read("WITH RECURSIVE n(i) AS (SELECT 1 UNION SELECT i + 1 FROM n WHERE i < 50000) "
           "SELECT count(DISTINCT t), sum(i) FROM (SELECT i, printf('%0200d', i * 7919 % 50000) AS t FROM n "
           "ORDER BY t LIMIT 50000)"),
      "50000|1250025000");
}

TEST_F(ExecutorTest, RunsProcedures) {
  run_all(
      {"CREATE PROCEDURE Add_Item(id INTEGER, name VARCHAR(3)) AS $$ INSERT INTO items VALUES (:id, :name, "
       "1); "
       "SELECT fail('too many') WHERE :id > 5; SELECT count(*) AS total FROM items; $$"});
  EXPECT_EQ(run("CALL add_item(2, 'two')"), "2");
  EXPECT_EQ(run("CALL add_item($2, $1)", {"ten", "3"}), "3");
  EXPECT_EQ(run("CALL add_item((SELECT max(id) + 1 FROM items), 'a' || $1)", {"b"}), "4");
  EXPECT_EQ(run("CALL add_item(5, 'five')"), sqlstate::kStringDataRightTruncation);
  EXPECT_EQ(run_for_error("CALL add_item(6, 'six')").message, "too many");
  EXPECT_EQ(run("CALL add_item(5)"), sqlstate::kUndefinedFunction);
  EXPECT_EQ(read("CALL add_item(5, 'x')"), sqlstate::kReadOnlySqlTransaction);
  EXPECT_EQ(read("SELECT count(*) FROM items"), "4");

  const StatementDescription description =
      Block(*this).get_executor().describe_local(user, "CALL add_item($1, $2)", {});
  EXPECT_THAT(description.parameter_types, ElementsAre(Type::kInt4, Type::kVarchar));
  EXPECT_THAT(description.columns, ElementsAre(Column{"total", Type::kInt8}));
}

TEST_F(ExecutorTest, CreatesAndDropsProcedures) {
  EXPECT_EQ(run("DROP PROCEDURE p"), sqlstate::kUndefinedFunction);
  EXPECT_EQ(run("DROP PROCEDURE IF EXISTS p"), "DROP PROCEDURE");
  EXPECT_EQ(run("CREATE PROCEDURE p() AS $$ SELECT FROM WHERE $$"), sqlstate::kSyntaxError);
  EXPECT_EQ(run("CREATE PROCEDURE p() AS $$ SELECT :missing $$"), sqlstate::kUndefinedParameter);
  EXPECT_EQ(run("CREATE PROCEDURE p() AS $$ SELECT * FROM later $$"), "CREATE PROCEDURE");
  EXPECT_EQ(run("CALL p()"), sqlstate::kUndefinedTable);
  EXPECT_EQ(run("CREATE PROCEDURE p() AS $$ SELECT 1 $$"), sqlstate::kDuplicateFunction);
  run_all({"CREATE OR REPLACE PROCEDURE p() AS $$ SELECT 1 $$"});
  EXPECT_EQ(read("CALL p()"), "1");
  run_all({"DROP PROCEDURE p"});
  EXPECT_EQ(read("CALL p()"), sqlstate::kUndefinedFunction);
}

TEST_F(ExecutorTest, TriggerRaisesException) {
  run_all({"CREATE TRIGGER keep BEFORE DELETE ON items BEGIN SELECT RAISE(ABORT, 'keep it'); END"});
  const Error error = run_for_error("DELETE FROM items");
  EXPECT_EQ(error.sqlstate + error.message, "P0001keep it");
}

TEST_F(ExecutorTest, CopiesInAndOut) {
  const auto copy_in = [&](const std::string& data) {
    return execute({user, {{.text = "COPY items FROM STDIN (FORMAT csv)", .copy_data = data}}}).result;
  };
  EXPECT_THAT(copy_in("2,two,20\n3,one,30\n").error.value_or(Error{}).message, HasSubstr("line 2"));
  EXPECT_EQ(summarize_result(copy_in("2,two,20\n3,\"a,b\",\n")), "COPY 2");
  EXPECT_EQ(read("COPY items (name, amount) TO STDOUT"), "one|10;two|20;a,b|NULL");
}

TEST_F(ExecutorTest, LimitsResultAndValueSize) {
  // This environment grants no stream, which a retry might get.
  EXPECT_EQ(
      read("WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n) SELECT zeroblob(1000000) FROM n"),
      sqlstate::kBusy);
  EXPECT_EQ(read("SELECT length(randomblob(1000000000))"), sqlstate::kProgramLimitExceeded);
  EXPECT_EQ(read("SELECT length(zeroblob(1000000000))"), sqlstate::kProgramLimitExceeded);
}

TEST_F(ExecutorTest, LimitsWorkingMemory) {
  environment.max_working_memory_bytes = 8 * kMiB;
  const std::string sum = "length(hex(zeroblob(1000000 + id)) || hex(zeroblob(3000000 + id)))";
  EXPECT_EQ(read("SELECT " + sum + " FROM items"), sqlstate::kProgramLimitExceeded);
  EXPECT_THROW(run("UPDATE items SET amount = " + sum), SqlException);
  EXPECT_EQ(run("SELECT amount FROM items"), "10");
  // Freed memory returns to the budget.
  EXPECT_EQ(read("WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < 100) "
                 "SELECT count(hex(zeroblob(100000 + i))) FROM n"),
            "100");
}

TEST_F(ExecutorTest, LimitsTemporaryFilesExceptOnAFollower) {
  TemporaryFileBudget::set_limit(8 * kMiB);
  const absl::Cleanup remove_limit = [] { TemporaryFileBudget::set_limit(SIZE_MAX); };
  const auto make_query = [](int row_count, std::string_view clause) {
    return fmt::format(
        "SELECT count(body) FROM (WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n LIMIT {}) "
        "SELECT {}) ",
        row_count, clause);
  };
  for (const std::string_view clause :
       {"DISTINCT printf('%01000d', i) AS body FROM n", "printf('%01000d', i) AS body FROM n GROUP BY 1"}) {
    environment.max_working_memory_bytes = limits::kMaxWorkingMemoryBytes;
    const std::string update = "UPDATE items SET amount = (" + make_query(20'000, clause) + ")";
    EXPECT_EQ(read(make_query(20'000, clause)), sqlstate::kProgramLimitExceeded);
    EXPECT_THROW(run(update), SqlException);
    EXPECT_EQ(read(make_query(1000, clause)), "1000");
    environment.max_working_memory_bytes = SIZE_MAX;
    EXPECT_EQ(run(update + " RETURNING amount"), "20000");
  }
}

TEST_F(ExecutorTest, InterruptIsThrownAndLeavesNoEffect) {
  environment.on_interrupt_check = [] { throw SqlException(sqlstate::kQueryCanceled, "timeout"); };
  EXPECT_THROW(run("WITH RECURSIVE n(i) AS (SELECT 2 UNION ALL SELECT i + 1 FROM n) "
                   "INSERT INTO items SELECT i, i, 1 FROM n WITH (request_id = 'a')"),
               SqlException);
  environment.on_interrupt_check = nullptr;
  EXPECT_EQ(run("DELETE FROM items WITH (request_id = 'a')"), "DELETE 1");
}

TEST_F(ExecutorTest, OverlayLimitIsThrown) {
  {
    storage::PageTransaction pages(store, store.open_installed_snapshot(),
                                   storage::PageTransaction::Purpose::kInstall, 64 * kKiB);
    EXPECT_THROW(executor->execute_command(pages, environment,
                                           {user, {{"UPDATE items SET name = hex(zeroblob(99999))"}}}),
                 SqlException);
  }
  EXPECT_EQ(run("SELECT name FROM items"), "one");
}

}  // namespace
}  // namespace quorate::sql
