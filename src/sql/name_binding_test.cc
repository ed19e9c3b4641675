// SQLite must bind each name of a translation as the resolver did. The expected values are PostgreSQL 18's.
#include <gmock/gmock.h>

#include "testing/test_database.h"

namespace quorate::sql {
namespace {

class NameBindingTest : public testing::Test {
 protected:
  NameBindingTest() {
    database_.run_all({"CREATE TABLE users (id INT PRIMARY KEY, name TEXT)",
                       "CREATE TABLE bills (id INT PRIMARY KEY, user_id INT, amount INT)",
                       "INSERT INTO users VALUES (1, 'ann'), (2, 'bob')",
                       "INSERT INTO bills VALUES (1, 1, 5), (2, 2, 7), (3, 2, 100)"});
  }

  void expect_results(std::initializer_list<std::pair<std::string, std::string>> cases) {
    for (const auto& [text, expected] : cases) EXPECT_EQ(database_.run(text), expected) << text;
  }

  TestDatabase database_;
};

TEST_F(NameBindingTest, OuterReferenceSkipsHiddenTables) {
  expect_results({
      {"SELECT (SELECT count(*) FROM (users JOIN bills USING (id)) j WHERE j.amount > 5 * users.id) FROM "
       "users",
       "1;0"},
      {"SELECT (SELECT count(*) FROM users, bills a JOIN bills b ON a.user_id = users.id) FROM users",
       "6;12"},
      {"SELECT (SELECT count(*) FROM bills a JOIN bills b ON a.user_id = users.id, users) FROM users",
       "6;12"},
      {"SELECT (SELECT name FROM users AS users (a, b) WHERE a = 1) FROM users", "ann;bob"},
      {"SELECT (WITH c AS (SELECT u.id) SELECT (SELECT * FROM c) FROM bills u WHERE u.id = 3) FROM users u",
       "1;2"},
      {"SELECT (SELECT count(*) FROM users t WHERE t.amount > 6) FROM bills t", "42703"},
      {"SELECT (SELECT t.* FROM (SELECT 9) t), (SELECT max(t.rowid) FROM bills t) FROM users t", "9|3;9|3"},
      {"SELECT count(*) FROM (users JOIN bills USING (id)) j, users", "4"},
  });
}

TEST_F(NameBindingTest, ReturningReadsTheWrittenRow) {
  const std::string total = " RETURNING b.id, (SELECT sum(amount) FROM bills WHERE user_id = b.user_id)";
  expect_results({
      {"UPDATE bills b SET amount = 6 WHERE id = 1" + total, "1|5"},
      {"INSERT INTO bills AS b VALUES (4, 1, 9)" + total, "4|6"},
      {"DELETE FROM bills b WHERE b.id = 4" + total, "4|15"},
      {"DELETE FROM bills b WHERE id = (SELECT max(id) FROM bills WHERE user_id = b.user_id) AND b.user_id = "
       "2 "
       "RETURNING b.id, (SELECT count(*) FROM bills o WHERE o.user_id = b.user_id)",
       "3|2"},
      {"UPDATE bills b SET amount = 0 FROM bills WHERE bills.id = b.id RETURNING bills.amount", "6;7"},
      {"UPDATE bills b SET amount = 0 FROM bills WHERE bills.id = b.id RETURNING b.amount", "0;0"},
      {"UPDATE bills SET amount = 0 FROM users WHERE users.id = user_id RETURNING id", "42702"},
  });
}

TEST_F(NameBindingTest, CommonTableHidesOnlyItsOwnName) {
  database_.run_all(
      {"CREATE TABLE tree (id INT PRIMARY KEY, parent INT REFERENCES tree ON DELETE CASCADE, size INT)",
       "INSERT INTO tree VALUES (1, NULL, 1), (2, NULL, 2), (3, NULL, 3)",
       "CREATE VIEW roots AS WITH tree AS (SELECT * FROM tree WHERE parent IS NULL) SELECT * FROM tree"});
  expect_results({
      {"WITH bills AS (SELECT * FROM public.bills WHERE id < 3) "
       "SELECT sum(bills.amount), (SELECT sum(amount) FROM public.bills) FROM bills",
       "12|112"},
      {"WITH users AS (SELECT 0 AS id UNION SELECT id FROM public.users) SELECT count(*) FROM users", "3"},
      {"WITH c AS (SELECT 1 AS n) SELECT (WITH c AS (SELECT n + 1 AS n FROM c) SELECT n FROM c)", "2"},
      {"WITH json_each AS (SELECT 1) SELECT id FROM users WHERE id = ANY('{2}')", "2"},
      {"WITH users AS (SELECT 2) SELECT id FROM bills WHERE id IN users", "2"},
      {"INSERT INTO tree (id) VALUES (2), (3) ON CONFLICT (id) DO UPDATE "
       "SET size = (SELECT sum(size) + 10 FROM roots WHERE roots.id < excluded.id) RETURNING size",
       "11;13"},
      {"UPDATE tree SET size = 0 RETURNING (SELECT sum(size) FROM main.tree)", "25;25;25"},
      {"WITH tree AS (SELECT 3 AS id) DELETE FROM tree WHERE id NOT IN (SELECT id FROM tree)", "DELETE 2"},
  });
}

TEST_F(NameBindingTest, ValuesKeepsItsColumnNames) {
  expect_results(
      {{"SELECT (SELECT v FROM (VALUES (tax, net)) x (v, w)) FROM (VALUES (100, 7)) y (net, tax)", "7"},
       {"SELECT (SELECT max(v) FROM (VALUES (id), (user_id)) x (v)) FROM bills", "1;2;3"}});
}

TEST_F(NameBindingTest, BooleanLiteralIsNoColumn) {
  database_.run_all(
      {R"(CREATE TABLE t ("true" BOOLEAN, "false" BOOLEAN))", "INSERT INTO t VALUES (false, true)"});
  expect_results({{R"(SELECT true, false, "true", "false" IS FALSE FROM t WHERE true)", "1|0|0|0"}});
}

TEST_F(NameBindingTest, WriteNamesOnlyDeclaredColumns) {
  database_.run_all({"CREATE TABLE t (id INTEGER PRIMARY KEY)", R"(CREATE TABLE s (id "serial", n INT))"});
  expect_results({{"UPDATE t SET oid = 9", "42703"},
                  {"INSERT INTO t (rowid) VALUES (9)", "42703"},
                  {"UPDATE users SET oid = 9", "42703"},
                  {"INSERT INTO s (n) VALUES (5) RETURNING id", "1"}});
}

TEST_F(NameBindingTest, UpsertRefusesAColumnThatItsOwnActionChanged) {
  database_.run_all(
      {"CREATE TABLE nodes (id INT PRIMARY KEY, code INT UNIQUE, parent INT REFERENCES nodes ON UPDATE SET "
       "NULL)",
       "CREATE TRIGGER audit AFTER UPDATE ON nodes BEGIN SELECT 1; END",
       "INSERT INTO nodes VALUES (1, 1, NULL), (2, 2, 1)"});
  expect_results(
      {{"INSERT INTO nodes (id, code) VALUES (11, 1), (12, 2) ON CONFLICT (code) "
        "DO UPDATE SET id = excluded.id, parent = nodes.parent + 10",
        "0A000"}});
}

}  // namespace
}  // namespace quorate::sql
