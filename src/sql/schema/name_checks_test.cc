#include <gtest/gtest.h>

#include "testing/test_database.h"

namespace quorate::sql {
namespace {

struct NameChecksTest : testing::Test {
  void expect_results(std::initializer_list<std::pair<std::string, std::string>> cases) {
    database.run_all(
        {"CREATE TABLE users (id INT PRIMARY KEY, email TEXT, CONSTRAINT by_email UNIQUE (email))"});
    for (const auto& [text, expected] : cases) EXPECT_EQ(database.run(text), expected) << text;
  }

  TestDatabase database;
};

TEST_F(NameChecksTest, IndexOfConstraintHasItsName) {
  expect_results({{"DROP INDEX IF EXISTS by_email", "2BP01"},
                  {"DROP INDEX public.BY_EMAIL", "2BP01"},
                  {"CREATE UNIQUE INDEX CONCURRENTLY by_email ON users (id)", "42P07"},
                  {"CREATE INDEX IF NOT EXISTS by_email ON users (id)", "CREATE INDEX"},
                  {"SELECT count(*) FROM sqlite_schema WHERE name = 'by_email'", "0"},
                  {"CREATE INDEX users_email_key ON users (email)", "CREATE INDEX"},
                  {"DROP INDEX users_email_key", "DROP INDEX"}});
}

TEST_F(NameChecksTest, ViewCannotRepeatColumnName) {
  expect_results({{"CREATE VIEW v AS SELECT * FROM users a, users b", "42701"},
                  {"CREATE VIEW v AS SELECT a.id, b.id FROM users a, users b", "42701"},
                  {"CREATE VIEW v (a, a) AS SELECT 1, 2", "42701"},
                  {"CREATE VIEW v (a, b) AS SELECT id, id FROM users", "CREATE VIEW"},
                  {R"(CREATE VIEW w AS SELECT 1 AS "9", 2 AS "9:30")", "CREATE VIEW"}});
}

TEST_F(NameChecksTest, TriggerNeedsItsColumns) {
  expect_results(
      {{"CREATE TRIGGER g BEFORE UPDATE OF id, emial ON users BEGIN SELECT 1; END", "42703"},
       {"CREATE TRIGGER g BEFORE UPDATE OF id, Email ON users BEGIN SELECT 1; END", "CREATE TRIGGER"}});
}

TEST_F(NameChecksTest, DropProcedureComparesTypes) {
  expect_results(
      {{"CREATE PROCEDURE p(a INT, date DATE, c VARCHAR(9), d FLOAT8) AS $$ SELECT 1 $$", "CREATE PROCEDURE"},
       {"DROP PROCEDURE IF EXISTS p(INT)", "DROP PROCEDURE"},
       {"DROP PROCEDURE p()", "42883"},
       {"DROP PROCEDURE p(BIGINT, DATE, VARCHAR, FLOAT8)", "42883"},
       {"DROP PROCEDURE p(INT, DATE, TEXT, FLOAT8)", "42883"},
       {"DROP PROCEDURE p(IN x int4, date date, character varying, double precision)", "DROP PROCEDURE"},
       {"DROP PROCEDURE p", "42883"}});
}

}  // namespace
}  // namespace quorate::sql
