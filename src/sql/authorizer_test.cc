#include <gtest/gtest.h>

#include "base/sqlstate.h"
#include "testing/test_database.h"

namespace quorate::sql {
namespace {

constexpr const char* kVerifier = "SCRAM-SHA-256$4096:c2FsdA==$a2V5:a2V5";

class AccessTest : public testing::Test, public TestDatabase {
 protected:
  AccessTest() {
    run_all({"CREATE TABLE t (a INTEGER)", "CREATE TABLE s (id SERIAL)",
             "CREATE PROCEDURE put() AS $$ INSERT INTO t VALUES (1) $$",
             fmt::format("CREATE USER reader PASSWORD '{}' ROLE read_only", kVerifier),
             "CREATE USER writer ROLE read_write"});
  }

  std::optional<std::string> find_verifier(const std::string& name) {
    const std::optional<User> found = Block(*this).get_executor().find_user_local(name);
    return found ? std::optional(found->scram_verifier) : std::nullopt;
  }
};

TEST_F(AccessTest, ReadOnlyUserCannotWrite) {
  user = "reader";
  for (const char* text :
       {"INSERT INTO t VALUES (1)", "CALL put()", "SELECT enqueue('put')", "SELECT retry_job(1)",
        "COPY t FROM STDIN", "CALL put() WITH (request_id = 'a')", "DROP TABLE t",
        "SELECT setval('s_id_seq', 1)", "SELECT nextval('s_id_seq')", "ALTER USER reader ROLE admin"}) {
    EXPECT_EQ(run(text), sqlstate::kInsufficientPrivilege) << text;
  }
  EXPECT_EQ(read("SELECT count(*), current_user FROM t"), "0|reader");
  EXPECT_EQ(run(fmt::format("ALTER USER reader PASSWORD '{}2'", kVerifier)), "ALTER ROLE");
}

TEST_F(AccessTest, ReadWriteUserCannotAdminister) {
  run_all({"SELECT enqueue('put')"});
  execute_job(1, Error{"XX000", "test"});
  user = "writer";
  EXPECT_EQ(run("CALL put()"), "CALL");
  for (const std::string& text : std::vector<std::string>{
           "DROP TABLE t", "ANALYZE", "DROP PROCEDURE put", "CREATE USER other", "DROP USER reader",
           "SELECT retry_job(1)", fmt::format("ALTER USER admin PASSWORD '{}'", kVerifier)}) {
    EXPECT_EQ(run(text), sqlstate::kInsufficientPrivilege) << text;
  }
}

TEST_F(AccessTest, ManagesUsers) {
  EXPECT_EQ(find_verifier("admin"), "");
  EXPECT_EQ(find_verifier("reader"), kVerifier);
  EXPECT_EQ(run("CREATE USER admin"), sqlstate::kDuplicateObject);
  EXPECT_EQ(run("DROP USER admin"), sqlstate::kInsufficientPrivilege);
  EXPECT_EQ(run("ALTER USER admin ROLE read_only"), sqlstate::kInsufficientPrivilege);
  EXPECT_EQ(run("ALTER USER missing ROLE admin"), sqlstate::kUndefinedObject);
  EXPECT_EQ(run("ALTER USER reader PASSWORD 'plain'"), sqlstate::kInvalidPassword);
  run_all({fmt::format("ALTER USER admin PASSWORD '{}'", kVerifier), "DROP USER reader",
           "DROP USER IF EXISTS reader"});
  EXPECT_EQ(find_verifier("admin"), kVerifier);
  EXPECT_EQ(find_verifier("reader"), std::nullopt);
  user = "reader";
  EXPECT_EQ(read("SELECT 1"), sqlstate::kInvalidAuthorizationSpecification);
}

TEST_F(AccessTest, InternalTablesAreUnreachable) {
  run_all(
      {"CREATE TABLE twin (name TEXT PRIMARY KEY, role INTEGER NOT NULL, scram_verifier TEXT NOT NULL) "
       "WITHOUT ROWID",
       "ANALYZE"});
  for (const char* text :
       {"SELECT * FROM quorate_internal_users", "SELECT * FROM 'QUORATE_internal_users'",
        "INSERT INTO twin SELECT * FROM quorate_internal_users", "DELETE FROM quorate_internal_procedures",
        "CREATE VIEW v AS SELECT * FROM quorate_internal_users", "COPY quorate_internal_users TO STDOUT",
        "ALTER TABLE twin RENAME TO quorate_internal_other", "DROP TABLE quorate_internal_users",
        "CREATE TABLE Quorate_Jobs (a INTEGER)", "DELETE FROM sqlite_master", "DELETE FROM sqlite_stat1"}) {
    EXPECT_EQ(run(text), sqlstate::kInsufficientPrivilege) << text;
  }
}

TEST_F(AccessTest, RefusesWhatDiffersBetweenNodes) {
  for (const char* text :
       {"CREATE TABLE versions (a TEXT DEFAULT (sqlite_version()))", "SELECT sqlite_version()",
        "SELECT total_changes()", "SELECT load_extension('missing')", "SELECT fts3_tokenizer('simple')",
        "SELECT * FROM dbstat", "SELECT * FROM sqlite_stmt", "SELECT * FROM pragma_page_count",
        "SELECT * FROM pragma_database_list", "PRAGMA foreign_keys = OFF", "ATTACH ':memory:' AS other",
        "CREATE TEMP VIEW v AS SELECT 1", "CREATE TABLE temp.u (a INTEGER)",
        "CREATE TRIGGER temp.r AFTER INSERT ON main.t BEGIN SELECT 1; END",
        "CREATE VIRTUAL TABLE f USING fts5(a)", "EXPLAIN SELECT * FROM t",
        "SELECT datetime('now', 'localtime')", "SELECT datetime('2026-01-01', 'utc')",
        "CREATE TABLE u AS SELECT a, a, a, a, a, a, a FROM t"}) {
    EXPECT_NE(run_for_error(text).sqlstate, "") << text;
  }
  run_all(
      {"CREATE VIEW pages AS SELECT rootpage FROM (SELECT 0 AS rootpage) NATURAL FULL JOIN sqlite_schema"});
  run_all({"CREATE TABLE u AS SELECT rootpage FROM pages"});
  EXPECT_EQ(run("SELECT DISTINCT rootpage FROM u ORDER BY 1"), "0;NULL");
  run_all({"INSERT INTO t SELECT count(*) FROM sqlite_schema", "ALTER TABLE t RENAME TO r",
           "ALTER TABLE r RENAME TO t"});
  EXPECT_EQ(run("SELECT DISTINCT rootpage FROM sqlite_schema"), "NULL");
  EXPECT_EQ(run("SELECT name FROM pragma_table_info('t')"), "a");
  EXPECT_EQ(run("SELECT sum(value) FROM json_each('[1, 2]')"), "3");
}

}  // namespace
}  // namespace quorate::sql
