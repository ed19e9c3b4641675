// Statement forms that tests/drivers/agreement cannot compare with PostgreSQL.
#include <gmock/gmock.h>

#include "testing/test_database.h"

namespace quorate::sql {
namespace {

class StatementFormsTest : public testing::Test {
 protected:
  StatementFormsTest() {
    database_.run_all({"CREATE TABLE t (id INT PRIMARY KEY, code TEXT UNIQUE, a INT, b INT, CHECK (b > id))",
                       "INSERT INTO t VALUES (1, 'x', 2, 3)"});
  }

  TestDatabase database_;
};

TEST_F(StatementFormsTest, KeyIsAssignedDespiteDefaultNull) {
  for (const std::string options :
       {"AUTOINCREMENT DEFAULT NULL", "DEFAULT NULL", "AUTOINCREMENT DEFAULT 0"}) {
    database_.run_all({"DROP TABLE IF EXISTS k"});
    database_.run("CREATE TABLE k (id INTEGER PRIMARY KEY " + options + ", v INT)");
    EXPECT_EQ(database_.run("INSERT INTO k (v) VALUES (7), (8) RETURNING id"), "1;2") << options;
    EXPECT_EQ(database_.run("INSERT INTO k VALUES (DEFAULT, 7), (DEFAULT, 8) RETURNING id"), "3;4")
        << options;
  }
}

TEST_F(StatementFormsTest, AliasRepeatsAVolatileCall) {
  EXPECT_EQ(database_.run("SELECT id + floor(random()) AS k FROM t WHERE k < 2 ORDER BY -k"), "1");
}

TEST_F(StatementFormsTest, ProceduresAndTriggersMayOmitColumns) {
  database_.run_all(
      {"CREATE TABLE history (id INT, note TEXT DEFAULT 'new')",
       "CREATE TRIGGER log_insert AFTER INSERT ON t BEGIN INSERT INTO history VALUES (new.id); END",
       "CREATE PROCEDURE add_row(id INT) AS $$ INSERT INTO t VALUES (:id, 'y', 0, 9) RETURNING t.* $$",
       "ALTER TABLE t ADD c INT DEFAULT 5"});
  EXPECT_EQ(database_.run("CALL add_row(2)"), "2|y|0|9|5");
  EXPECT_EQ(database_.run("SELECT * FROM history"), "2|new");
}

TEST_F(StatementFormsTest, FailedColumnDropKeepsItsIndexes) {
  database_.run_all({"CREATE UNIQUE INDEX by_a ON t (a)", "CREATE VIEW v AS SELECT a FROM t"});
  EXPECT_EQ(database_.run("ALTER TABLE t DROP a"), "2BP01");
  EXPECT_EQ(database_.run("INSERT INTO t (id, a) VALUES (2, 2)"), "23505");
  database_.run_all({"DROP VIEW v", "ALTER TABLE t DROP a"});
  EXPECT_EQ(database_.run("DROP INDEX by_a"), "42704");
}

TEST_F(StatementFormsTest, RefusalsNameAnAlternative) {
  for (const auto& [text, expected] : std::initializer_list<std::pair<const char*, const char*>>{
           {"ALTER TABLE t ADD c TEXT UNIQUE ON CONFLICT IGNORE", "CREATE UNIQUE INDEX"},
           {"SELECT FROM t", "SELECT 1"},
       }) {
    EXPECT_THAT(database_.run_for_error(text).hint, testing::HasSubstr(expected)) << text;
  }
}

}  // namespace
}  // namespace quorate::sql
