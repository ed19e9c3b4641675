#include <gtest/gtest.h>

#include "base/sqlstate.h"
#include "testing/test_database.h"

namespace quorate::sql {
namespace {

// Interrupt checks count SQLite's steps.
int count_interrupt_checks(int table_count, const std::string& statement, std::string_view expected) {
  TestDatabase database;
  for (int index = 0; index < table_count; ++index) {
    database.run_all({fmt::format("CREATE TABLE t{} (name TEXT UNIQUE)", index)});
  }
  int check_count = 0;
  database.environment.on_interrupt_check = [&] { ++check_count; };
  EXPECT_EQ(database.run(statement), expected);
  return check_count;
}

void expect_linear_step_count(const std::string& statement, std::string_view expected) {
  EXPECT_LE(count_interrupt_checks(240, statement, expected),
            6 * (count_interrupt_checks(60, statement, expected) + 1));
}

TEST(SchemaCache, NamingAConstraintTakesLinearSteps) {
  expect_linear_step_count("INSERT INTO t0 VALUES ('a'), ('a')", sqlstate::kUniqueViolation);
}

TEST(SchemaCache, LoadingTheCatalogTakesLinearSteps) {
  expect_linear_step_count("SELECT count(*) FROM pg_class WHERE relname = 't0'", "1");
}

}  // namespace
}  // namespace quorate::sql
