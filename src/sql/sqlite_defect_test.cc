// Statements that SQLite 3.40 got wrong. They guard against a regression in the linked release.
#include <gmock/gmock.h>

#include "testing/test_database.h"

namespace quorate::sql {
namespace {

class SqliteDefectTest : public testing::Test {
 protected:
  SqliteDefectTest() {
    database_.run_all({"CREATE TABLE t (x INTEGER, name TEXT)",
                       "INSERT INTO t VALUES (1, '1'), (2, '2'), (2, '2'), (3, '3')",
                       "CREATE INDEX t_by_x ON t (x)"});
  }

  std::string run(const std::string& text) { return database_.run(text); }

  TestDatabase database_;
};

TEST_F(SqliteDefectTest, DistinctSubqueryHonorsItsOffset) {
  EXPECT_EQ(run("SELECT (SELECT DISTINCT x FROM t ORDER BY x DESC LIMIT 1 OFFSET 2)"), "1");
  EXPECT_EQ(run("SELECT (SELECT DISTINCT x FROM t ORDER BY x DESC LIMIT 1 OFFSET 3) IS NULL"), "1");
  EXPECT_EQ(run("SELECT (SELECT 0 UNION ALL SELECT DISTINCT x FROM t OFFSET 4) IS NULL"), "1");
  EXPECT_EQ(run("SELECT x FROM t outer_row WHERE EXISTS (SELECT DISTINCT x FROM t WHERE x <= outer_row.x "
                "OFFSET 2)"),
            "3");
}

TEST_F(SqliteDefectTest, WindowInASubqueryMayReadAGroupedColumnOfAnOuterJoin) {
  database_.run_all({"CREATE TABLE u (y INTEGER)", "INSERT INTO u VALUES (1)"});
  EXPECT_EQ(run("SELECT n, (SELECT n + count(*) OVER ()) FROM u LEFT JOIN (SELECT x + 0 AS n FROM t) s ON "
                "true GROUP BY n"),
            "1|2;2|3;3|4");
}

TEST_F(SqliteDefectTest, SlidingExtremumHonorsItsFilter) {
  EXPECT_EQ(run("SELECT ifnull(min(x) FILTER (WHERE x > 1) OVER (ORDER BY x ROWS 1 PRECEDING), 0) FROM t"),
            "0;2;2;2");
  EXPECT_EQ(run("SELECT max(x) FILTER (WHERE x < 3) OVER w FROM t "
                "WINDOW w AS (ORDER BY x RANGE BETWEEN 1 PRECEDING AND 1 FOLLOWING)"),
            "2;2;2;2");
  EXPECT_EQ(run("SELECT max(x) FILTER (WHERE x < 3) OVER "
                "(ORDER BY x ROWS BETWEEN 1 PRECEDING AND 1 FOLLOWING EXCLUDE CURRENT ROW) FROM t"),
            "2;2;2;2");
}

TEST_F(SqliteDefectTest, LeftJoinKeepsASubqueryColumnAfterARowWithoutAMatch) {
  ASSERT_EQ(run("CREATE VIEW v AS SELECT x, (SELECT count(*) FROM t) AS total, (SELECT name FROM t LIMIT 1) "
                "AS name, "
                "EXISTS (SELECT 1 FROM t) AS has_rows FROM t WHERE x <> 2"),
            "CREATE VIEW");
  EXPECT_EQ(run("SELECT total, v.name, has_rows FROM t LEFT JOIN v USING (x) ORDER BY t.x"),
            "4|1|1;NULL|NULL|NULL;NULL|NULL|NULL;4|1|1");
  EXPECT_EQ(run("SELECT count(*) FROM v WHERE name = '1' AND total = '4'"), "2");
}

TEST_F(SqliteDefectTest, RightJoinKeepsItsRowsAfterAConstantCondition) {
  for (const char* condition :
       {"false", "NULL", "'no'", "(a.x = b.x AND 1 = 0)", "a.x = b.x AND false AND a.x > 0"}) {
    for (const char* join : {"RIGHT", "FULL OUTER"}) {
      EXPECT_EQ(run(fmt::format("SELECT count(*), count(a.x) FROM t a JOIN t b ON {} {} JOIN t c ON true",
                                condition, join)),
                "4|0")
          << condition;
    }
  }
  EXPECT_EQ(run("SELECT count(a.x) FROM t a JOIN t b ON a.x = b.x AND 1 = 1 RIGHT JOIN t c ON c.x = a.x"),
            "10");
}

TEST_F(SqliteDefectTest, JoinHonorsTheRtrimCollation) {
  database_.run_all(
      {"CREATE TABLE padded (name TEXT COLLATE RTRIM)", "INSERT INTO padded VALUES ('1  '), ('3 ')"});
  EXPECT_EQ(run("SELECT x FROM t CROSS JOIN padded WHERE padded.name = t.name ORDER BY x"), "1;3");
}

TEST_F(SqliteDefectTest, RepeatedConflictTargetKeepsTheIndexIntact) {
  database_.run_all({"CREATE TABLE u (id INTEGER PRIMARY KEY, a INTEGER, b INTEGER, UNIQUE (a, b))"});
  const std::string insert = "REPLACE INTO u VALUES (1, 1, 1) ON CONFLICT (a, b) DO NOTHING ON CONFLICT ";
  EXPECT_EQ(run(insert + "(id) DO NOTHING"), "INSERT 0 1");
  EXPECT_EQ(run(insert + "(b, a) DO NOTHING"), "INSERT 0 0");
  EXPECT_EQ(run("SELECT count(*) FROM u WHERE a = 1"), "1");
}

}  // namespace
}  // namespace quorate::sql
