// The forms of a NUMERIC must agree with each other.
#include <gtest/gtest.h>

#include <random>

#include "testing/test_database.h"

namespace quorate::sql {
namespace {

// A positive number with a fraction and at most 15 digits.
std::string make_storable_number(std::mt19937_64& random) {
  const std::string digits = std::to_string(random()).substr(0, 2 + random() % 14);
  const size_t point = 1 + random() % (digits.size() - 1);
  return random() % 4 == 0 ? "0." + digits : digits.substr(0, point) + "." + digits.substr(point);
}

TEST(NumericTest, LiteralsAreTheNearestDoubles) {
  TestDatabase database;
  std::mt19937_64 random(1);
  std::string rows = "(0.1::float8, '0.1')";
  for (int index = 0; index < 20'000; ++index)
    rows += fmt::format(", ({0}::float8, '{0}')", make_storable_number(random));
  EXPECT_EQ(
      database.run(fmt::format("SELECT column2 FROM (VALUES {}) WHERE column1 <> column2::float8", rows)),
      "");
}

TEST(NumericTest, ColumnsCompareExactlyWithLongerValues) {
  TestDatabase database;
  database.run_all(
      {"CREATE TABLE t (n NUMERIC)", "INSERT INTO t VALUES (0), (1), (999999999999999), (4000000000000001)"});
  std::mt19937_64 random(1);
  for (int index = 0; index < 500; ++index)
    database.run_all({fmt::format("INSERT INTO t VALUES ({0}), (-{0})", make_storable_number(random))});
  EXPECT_EQ(database.run("SELECT count(*) FROM t WHERE n < n + 1e-40 AND n > n - 1e-400 AND n = n * 1.000"),
            "1004");
}

TEST(NumericTest, ComputedValuesSortAndGroupByValue) {
  TestDatabase database;
  database.run_all(
      {"CREATE VIEW v AS SELECT column1 AS n FROM (VALUES (10), (9.5), (-2), (-10.25), (10.00), (0.0))"});
  EXPECT_EQ(database.run("SELECT n::float8::text, count(*) FROM v GROUP BY n ORDER BY v.n"),
            "-10.25|1;-2|1;0|1;9.5|1;10|2");
  // The collation of the comparison must not reach the text.
  EXPECT_EQ(database.run("SELECT DISTINCT CASE WHEN n > 0 THEN '10' ELSE '9' END FROM v ORDER BY 1"), "10;9");
}

}  // namespace
}  // namespace quorate::sql
