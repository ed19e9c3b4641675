// The number and order of a volatile function's calls. The expected values are PostgreSQL 18's.
#include <gmock/gmock.h>

#include "testing/test_database.h"

namespace quorate::sql {
namespace {

class VolatileCallTest : public testing::Test {
 protected:
  VolatileCallTest() {
    database_.run_all({"CREATE TABLE t (id INT PRIMARY KEY, due INT, team INT, job_id BIGINT)",
                       "INSERT INTO t (id, due, team) VALUES (1, 40, 1), (2, 30, 1), (3, 20, 2), (4, 10, 3)",
                       "CREATE TABLE sent (number SERIAL, id INT)", "CREATE TABLE counter (id SERIAL)",
                       "CREATE PROCEDURE send(id INT) AS $$ INSERT INTO sent (id) VALUES (:id) $$"});
  }

  std::string run(const std::string& text) { return database_.run(text); }

  // Each case is a statement, and the arguments of the jobs that it queues in their order.
  void expect_jobs(std::initializer_list<std::pair<std::string, std::string>> cases) {
    for (const auto& [text, expected] : cases) {
      EXPECT_EQ(database_.run_for_error(text).message, "") << text;
      database_.drain_jobs();
      EXPECT_EQ(run("SELECT id FROM sent ORDER BY number"), expected) << text;
      run("DELETE FROM sent");
    }
  }

  // Each @ in a statement is a call of nextval, whose first value is 1.
  void expect_rows(std::initializer_list<std::pair<std::string, std::string>> cases) {
    for (auto [text, expected] : cases) {
      for (size_t index = text.find('@'); index != std::string::npos; index = text.find('@'))
        text.replace(index, 1, "nextval('counter_id_seq')");
      run("SELECT setval('counter_id_seq', 1, false)");
      EXPECT_EQ(run(text), expected) << text;
    }
  }

  TestDatabase database_;
};

TEST_F(VolatileCallTest, BetweenIsTwoComparisons) {
  database_.run_all({"CREATE VIEW v AS SELECT (nextval('counter_id_seq') BETWEEN 1 AND 3)::int FROM t"});
  expect_rows({
      {"SELECT (@ BETWEEN 1 AND 1)::int", "0"},
      {"SELECT (@ NOT BETWEEN 2 AND 3)::int FROM t", "1;0;1;1"},
      {"SELECT (@::text BETWEEN '1' AND '3')::int FROM t", "1;0;0;0"},
      {"SELECT ((SELECT @) BETWEEN 1 AND 1)::int", "0"},
      {"SELECT (id BETWEEN 2 AND @)::int FROM t", "0;0;0;0"},
      {"SELECT id FROM t WHERE @ BETWEEN id AND 4", "1;2"},
      {"SELECT * FROM v", "1;0;0;0"},
      {"SELECT count(*) FROM t WHERE random() BETWEEN 0 AND 1", "4"},
  });
}

TEST_F(VolatileCallTest, RefusesAComparisonWithAnotherCallCount) {
  for (const char* format : {"({0}, 1) BETWEEN (1, 1) AND (3, 3)", "sum({0}) BETWEEN 1 AND 10",
                             "{0} IN (id, 2)", "id IN ({0}, {0})", "id = ANY(ARRAY[1, {0}])",
                             "(id, 1) IN (({0}, 1), (2, 1))", "'1' BETWEEN 2 AND {0}"}) {
    const std::string condition = fmt::format(fmt::runtime(format), "nextval('counter_id_seq')");
    EXPECT_EQ(database_.run_for_error("SELECT " + condition + " FROM t").sqlstate, "0A000") << condition;
  }
  expect_rows({
      {"SELECT id FROM t WHERE @ IN (2, 3)", "2;3"},
      {"SELECT id FROM t WHERE @ = ANY(ARRAY[team, 4])", "1;4"},
      {"SELECT id FROM t WHERE id IN (floor(random()) + 1, 3)", "1;3"},
  });
}

TEST_F(VolatileCallTest, RunsAfterOrderByAndLimit) {
  database_.run_all({"CREATE VIEW first_due AS SELECT enqueue('send', id) FROM t ORDER BY due LIMIT 1"});
  expect_jobs({
      {"SELECT enqueue('send', id) FROM t ORDER BY due LIMIT 1", "4"},
      {"SELECT id, enqueue('send', id), due FROM t ORDER BY 3", "4;3;2;1"},
      {"SELECT * FROM first_due", "4"},
      {"SELECT enqueue('send', id) FROM (SELECT id FROM t ORDER BY due LIMIT 2) s", "4;3"},
      {"SELECT enqueue('send', id) FROM (SELECT * FROM t) s ORDER BY due FETCH FIRST 2 ROWS ONLY", "4;3"},
      {"SELECT enqueue('send', sum(due)) FROM t GROUP BY team ORDER BY min(due) LIMIT 2", "10;20"},
      {"SELECT enqueue('send', rank() OVER (ORDER BY id)) FROM t ORDER BY due LIMIT 1", "4"},
      {"SELECT (SELECT enqueue('send', t.id)) FROM t ORDER BY due LIMIT 1", "4"},
      {"SELECT (SELECT enqueue('send', id) FROM t ORDER BY due LIMIT 1)", "4"},
      {"SELECT CASE WHEN id > 1 THEN enqueue('send', 6 / (id - 1)) END FROM t ORDER BY due", "2;3;6"},
      {"INSERT INTO counter SELECT enqueue('send', id) FROM t ORDER BY due LIMIT 1", "4"},
  });
  expect_rows({{"SELECT @, id FROM t ORDER BY due", "1|4;2|3;3|2;4|1"},
               {"SELECT @ AS n, id FROM t ORDER BY n DESC LIMIT 1", "4|4"}});
  EXPECT_EQ(database_.run_for_error("SELECT fail(id) FROM t ORDER BY due LIMIT 1").message, "4");
}

TEST_F(VolatileCallTest, RunsForTheRowsThatOffsetSkips) {
  expect_rows({
      {"SELECT @, id FROM t OFFSET 2", "3|3;4|4"},
      {"SELECT @, id FROM t ORDER BY id LIMIT 1 OFFSET 2", "3|3"},
      {"SELECT @, id FROM t ORDER BY due LIMIT 2 OFFSET 1", "2|3;3|2"},
      {"SELECT @ AS n FROM t ORDER BY n DESC OFFSET 3", "1"},
      {"SELECT @, team FROM t GROUP BY team ORDER BY min(due) OFFSET 2", "3|1"},
      {"SELECT @, count(*) FROM t OFFSET 1", ""},
      {"SELECT @, rank() OVER (ORDER BY due) FROM t OFFSET 3", "4|4"},
      {"SELECT @ FROM t UNION ALL SELECT @ FROM t LIMIT 2 OFFSET 5", "6;7"},
      {"SELECT (SELECT @ FROM t ORDER BY due LIMIT 1 OFFSET 1)", "2"},
      {"SELECT (SELECT @ FROM t LIMIT 1 OFFSET 9), @", "NULL|5"},
      {"SELECT sum(n) FROM (SELECT @ AS n FROM t ORDER BY due OFFSET 2) s", "7"},
      {"SELECT n FROM t LEFT JOIN (SELECT @ AS n FROM t OFFSET 9) s ON true WHERE id = 1", "NULL"},
  });
}

TEST_F(VolatileCallTest, RunsForAColumnThatNothingReads) {
  database_.run_all({"CREATE VIEW queued AS SELECT id, enqueue('send', id) AS job_id FROM t",
                     "CREATE VIEW once AS SELECT enqueue('send', 9)"});
  expect_jobs({
      {"SELECT count(*) FROM (SELECT id, enqueue('send', id) FROM t) s", "1;2;3;4"},
      {"SELECT id FROM queued", "1;2;3;4"},
      {"SELECT count(*) FROM once a, once b", "9;9"},
      {"SELECT count(*) FROM (SELECT enqueue('send', 1) FROM t WHERE id = 1 UNION ALL SELECT id FROM t) s",
       "1"},
      {"SELECT count(*) FROM (SELECT enqueue('send', id) AS job_id FROM t) s WHERE job_id < 0", "1;2;3;4"},
      {"WITH s AS (SELECT id, enqueue('send', id) FROM t) SELECT id FROM s WHERE id = 1", "1;2;3;4"},
  });
  expect_rows({{"SELECT count(*) FROM (SELECT setval('counter_id_seq', 100)) s", "1"}});
  EXPECT_EQ(run("SELECT nextval('counter_id_seq')"), "101");
  EXPECT_EQ(run("SELECT count(*) FROM (SELECT fail('unused') FROM t) s"), "P0001");
}

TEST_F(VolatileCallTest, ConditionOnAnotherColumnAppliesFirst) {
  expect_rows(
      {{"SELECT n FROM (SELECT id, @ AS n FROM t) s WHERE id = 3", "1"},
       {"SELECT id FROM (SELECT id, @ AS n FROM t) s WHERE n = 3", "3"},
       {"SELECT id FROM (SELECT id, CASE WHEN id = 1 THEN fail('x') END FROM t) s WHERE id = 2", "2"}});
}

TEST_F(VolatileCallTest, RunsOnceForEachRow) {
  database_.run_all({"CREATE TABLE keyed (id INTEGER PRIMARY KEY)",
                     "CREATE TRIGGER check_key BEFORE INSERT ON keyed BEGIN SELECT new.id; END"});
  expect_jobs({
      {"INSERT INTO keyed VALUES (enqueue('send', 5))", "5"},
      {"UPDATE t SET job_id = enqueue('send', id) WHERE team = 1", "1;2"},
      {"UPDATE t SET (job_id, due) = (SELECT enqueue('send', t.id), t.due) FROM keyed WHERE team = 1", "1;2"},
      {"SELECT enqueue('send', id) FROM t GROUP BY 1", "1;2;3;4"},
      {"SELECT DISTINCT enqueue('send', id) FROM t ORDER BY 1 NULLS FIRST", "1;2;3;4"},
      {"SELECT count(enqueue('send', id)) FROM t ORDER BY 1", "1;2;3;4"},
      {"SELECT fail('no job') WHERE enqueue('send', 7) IS NULL", "7"},
  });
  expect_rows({{"SELECT @ % 2 AS k, count(*) FROM t GROUP BY k ORDER BY k", "0|2;1|2"},
               {"SELECT @ * 1.5, count(*) FROM t GROUP BY 1 ORDER BY 1 DESC LIMIT 1", "6.0|1"},
               {"SELECT @ AS n FROM t ORDER BY n", "1;2;3;4"},
               {"INSERT INTO counter SELECT @ FROM t ORDER BY 1 RETURNING id", "1;2;3;4"},
               {"SELECT n, n FROM (SELECT @ AS n FROM t) s WHERE n < 3", "1|1;2|2"},
               {"UPDATE t SET job_id = n FROM (SELECT id, @ AS n FROM t ORDER BY due) s WHERE s.id = t.id",
                "UPDATE 4"},
               {"SELECT job_id FROM t ORDER BY id", "4;3;2;1"}});
}

TEST_F(VolatileCallTest, ConditionRunsForEachRow) {
  expect_rows({{"SELECT count(*) FROM t WHERE id = @", "4"},
               {"SELECT count(*) FROM t WHERE id = (SELECT @)", "1"},
               {"SELECT count(*) FROM t a, t b WHERE @ <= 3", "3"}});
}

TEST_F(VolatileCallTest, KeyThatRepeatsAResultColumnIsThatColumn) {
  expect_rows({{"SELECT @ * 1.0, id FROM t ORDER BY @ * 1.0 DESC LIMIT 2", "4.0|4;3.0|3"},
               {"SELECT @ % 2 * 1.0, count(*) FROM t GROUP BY @ % 2 * 1.0 ORDER BY 1", "0.0|2;1.0|2"}});
}

TEST_F(VolatileCallTest, CommonTableAndUncorrelatedSubqueryRunOnce) {
  expect_rows({
      {"SELECT (SELECT @) FROM (SELECT id FROM t WHERE id = 1 UNION ALL SELECT id FROM t WHERE id = 2) s",
       "1;1"},
      {"WITH c AS (SELECT @ AS n) SELECT (SELECT n FROM c WHERE t.id > 0) FROM t", "1;1;1;1"},
      {"WITH c AS (SELECT @ AS n), d AS (SELECT * FROM c) SELECT (SELECT n FROM d WHERE t.id > 0) FROM t",
       "1;1;1;1"},
      {"WITH c AS NOT MATERIALIZED (SELECT @ AS n) SELECT n FROM c UNION ALL SELECT n FROM c", "1;1"},
      {"WITH RECURSIVE c AS (SELECT @ AS n), r(i, n) AS (SELECT 1, 0::bigint UNION ALL "
       "SELECT i + 1, c.n FROM r, c WHERE i < 3) SELECT n FROM r",
       "0;1;1"},
      {"WITH c AS (SELECT @ AS n) INSERT INTO counter SELECT n FROM c RETURNING id, (SELECT n FROM c)",
       "1|1"},
      {"WITH c AS (SELECT @ AS n) INSERT INTO t (id, job_id) SELECT column1, n FROM c, (VALUES (4), (5)) v "
       "ON CONFLICT (id) DO UPDATE SET job_id = (SELECT n FROM c) RETURNING job_id",
       "1;1"},
      {"WITH c AS (SELECT @ AS n) UPDATE t SET job_id = (SELECT n FROM c WHERE t.id > 0) WHERE id < 3 "
       "RETURNING job_id",
       "1;1"},
      {"WITH RECURSIVE r(n) AS (SELECT @ UNION ALL SELECT @ FROM r) SELECT n FROM r LIMIT 3", "1;2;3"},
  });
}

TEST_F(VolatileCallTest, RefusesACountThatDependsOnThePlan) {
  database_.run_all({"CREATE VIEW queued AS SELECT id, enqueue('send', id) AS job_id FROM t",
                     "CREATE VIEW through AS SELECT id FROM queued"});
  for (const char* text : {
           "SELECT enqueue('send', id) FROM t ORDER BY id OFFSET 1",
           "SELECT DISTINCT enqueue('send', id) FROM t LIMIT 1",
           "SELECT enqueue('send', id) FROM t ORDER BY 1 LIMIT 1",
           "SELECT id FROM t WHERE id = enqueue('send', 1)",
           "SELECT id FROM t ORDER BY enqueue('send', id)",
           "SELECT 1 FROM t a JOIN t b ON delete_job(a.id)",
           "DELETE FROM t WHERE team = 1 AND retry_job(job_id)",
           "SELECT EXISTS (SELECT enqueue('send', 1))",
           "SELECT 1 IN (SELECT enqueue('send', id) FROM t)",
           "SELECT 1 EXCEPT SELECT enqueue('send', id) FROM t",
           "SELECT sum(enqueue('send', id)) OVER () FROM t",
           "SELECT id FROM through WHERE id = 1",
           "SELECT id FROM through LIMIT 1",
           "SELECT id FROM t JOIN queued USING (id)",
           "SELECT id FROM (SELECT id, enqueue('send', id) FROM t) s WHERE id = 1",
           "WITH s AS (SELECT enqueue('send', id) FROM t) SELECT * FROM (SELECT * FROM s) u LIMIT 1",
           "SELECT enqueue('send', id) AS queued_id FROM t WHERE queued_id > 0",
           "SELECT sum(random()), sum(random()) FROM t",
           "SELECT random() + 1 FROM t GROUP BY random()",
       }) {
    EXPECT_EQ(run(text), "0A000") << text;
  }
  EXPECT_EQ(database_.pending_job_count, 0);
}

TEST_F(VolatileCallTest, CascadingDeleteSeesAVolatileView) {
  database_.run_all({"CREATE TABLE tree (id INT PRIMARY KEY, parent INT REFERENCES tree ON DELETE CASCADE)",
                     "CREATE VIEW sample AS SELECT id FROM tree WHERE random() < 0.5"});
  EXPECT_EQ(run("DELETE FROM tree WHERE id IN (SELECT id FROM sample) RETURNING id"), "0A000");
}

}  // namespace
}  // namespace quorate::sql
