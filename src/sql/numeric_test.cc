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
  std::mt19937_64 random(1);
  for (const int scale : {0, 2, 7, 15}) {
    database.run_all({"DROP TABLE IF EXISTS t", fmt::format("CREATE TABLE t (n NUMERIC(15,{}))", scale),
                      "INSERT INTO t VALUES (0)"});
    for (int index = 0; index < 100; ++index) {
      const std::string digits = std::to_string(random()).substr(0, 1 + index % 15);
      database.run_all({fmt::format("INSERT INTO t VALUES ({0}e-{1}), (-{0}e-{1})", digits, scale)});
    }
    EXPECT_EQ(database.run("SELECT count(*) FROM t WHERE n < n + 1e-40 AND n > n - 1e-400 AND n = n * 1.000"),
              "201");
  }
}

TEST(NumericTest, ColumnWithoutAScaleKeepsEveryDigit) {
  TestDatabase database;
  database.run_all({"CREATE TABLE t (n NUMERIC UNIQUE, wide NUMERIC(19,4) DEFAULT 1)",
                    "CREATE TABLE child (n INTEGER REFERENCES t (n))",
                    "CREATE PROCEDURE p(n NUMERIC) AS $$ INSERT INTO t (n) VALUES (:n) $$",
                    "CALL p(1.50) WITH (request_id = 'a')", "CALL p(1.5) WITH (request_id = 'a')",
                    "INSERT INTO t VALUES (10, 123456789012345.67895), (-1 / 3.0, 2), (9.0, NULL)",
                    "INSERT INTO child VALUES (9)"});
  EXPECT_EQ(database.run("SELECT * FROM t ORDER BY n"),
            "-0.33333333333333333333|2.0000;1.50|1.0000;9.0|NULL;10|123456789012345.6790");
  EXPECT_EQ(database.run("INSERT INTO t (n) VALUES (1.5)"), "23505");
  EXPECT_EQ(database.run("DELETE FROM t WHERE n = 9"), "23503");
  const std::string query = "SELECT n FROM t WHERE n > 2 ORDER BY n";
  EXPECT_EQ(database.run(query), "9.0;10");
  EXPECT_TRUE(database.run("EXPLAIN QUERY PLAN " + query).ends_with("(n>?)"));
}

TEST(NumericTest, ColumnComparesExactlyWithUntypedValues) {
  TestDatabase database;
  database.run_all(
      {"CREATE TABLE t (id INT, n NUMERIC(20) UNIQUE)", "CREATE TABLE other (u)",
       "INSERT INTO t SELECT column1, 89014103211118510720 + column1 FROM (VALUES (0), (1), (2))",
       "INSERT INTO other VALUES ('89014103211118510721')"});
  for (const char* condition :
       {"n = u", "u = n", "NOT n < u AND NOT n > u", "n IS NOT DISTINCT FROM u", "n IN (SELECT u FROM other)",
        "u IN (SELECT n FROM t AS s WHERE s.id = t.id)", "u = (SELECT n FROM t AS s WHERE s.id = t.id)",
        R"(n IN (SELECT value FROM json_each('["89014103211118510721", "89014103211118510729", "x", 1]')))",
        "n IN (json_extract('{}', '$.a'), '89014103211118510721')", "n = ANY(ARRAY[u])",
        "n + 0 IN (json_extract('{}', '$.a'), 89014103211118510721)", "u BETWEEN n AND n", "(n, 1) = (u, 1)",
        "CASE n WHEN u THEN true END", "CASE u WHEN 'x' THEN false WHEN n THEN true END",
        "id IN (SELECT id FROM t JOIN (SELECT u AS n FROM other) AS s USING (n))"}) {
    EXPECT_EQ(database.run(fmt::format("SELECT id FROM t, other WHERE {}", condition)), "1") << condition;
  }
}

TEST(NumericTest, ColumnOrdersAgainstEachStorageClass) {
  TestDatabase database;
  database.run_all({"CREATE TABLE t (n NUMERIC, u)", "INSERT INTO t VALUES (1.50, NULL)"});
  for (const auto& [value, expected] : {std::pair("1.5", "equal"),
                                        {"' +15e-1 '", "equal"},
                                        {"'1.500000000000000000001'", "less"},
                                        {"1", "greater"},
                                        {"10", "less"},
                                        {"'-0'", "greater"},
                                        {"''", "less"},
                                        {"'1x'", "less"},
                                        {"'1'::bytea", "less"},
                                        {"'Infinity'::float8", "less"},
                                        {"'-Infinity'::float8", "greater"},
                                        {"1e308::float8", "less"},
                                        {"5e-324::float8", "greater"},
                                        {"NULL", "NULL"}}) {
    database.run_all({fmt::format("UPDATE t SET u = {}", value)});
    EXPECT_EQ(database.run("SELECT CASE WHEN n < u THEN 'less' WHEN n = u THEN 'equal' "
                           "WHEN n > u THEN 'greater' END FROM t"),
              expected)
        << value;
  }
}

TEST(NumericTest, UntypedOperandRoundsNoValueSilently) {
  TestDatabase database;
  database.run_all(
      {"CREATE TABLE t (id INT, n NUMERIC, third NUMERIC, card NUMERIC(20), one, missing)",
       "INSERT INTO t VALUES (1, 1.00000000000000000001, 100 / 3.0, 89014103211118510721, 1, NULL)",
       "CREATE VIEW v AS SELECT third, coalesce(missing, 100 / 3.0) AS rounded FROM t"});
  for (const char* value : {"n = coalesce(missing, n)",
                            "ifnull(missing, n)",
                            "iif(id, n, one)",
                            "CASE WHEN id = 1 THEN n ELSE one END",
                            "greatest(n, one)",
                            "max(n, one)",
                            "nullif(n, one)",
                            "nullif(one, n)",
                            "id IN (missing, n)",
                            "id BETWEEN n AND one",
                            "n + 0 = one",
                            "one = 1.00000000000000000001",
                            "CASE one WHEN n * 1 THEN 1 END",
                            "third = coalesce(missing, 100 / 3.0)",
                            "(SELECT third = rounded FROM v)",
                            "(SELECT count(*) FROM (SELECT n UNION SELECT one) q)",
                            "coalesce(missing, round(third, 14))::numeric",
                            "coalesce(missing, card / 1)",
                            "card || one",
                            "json_object('a', card)",
                            "coalesce(missing, id * 1e400)",
                            "coalesce(missing, id * 1e-400)"}) {
    EXPECT_EQ(database.run(fmt::format("SELECT {} FROM t", value)), "22003") << value;
  }
  EXPECT_EQ(database.run("UPDATE t SET third = coalesce(missing, third)"), "22003");
  EXPECT_EQ(database.run("UPDATE t SET one = card"), "22003");
}

TEST(NumericTest, UntypedOperandAcceptsShortValuesAndQuotients) {
  TestDatabase database;
  database.run_all({"CREATE TABLE t (n NUMERIC, third NUMERIC, u, missing)",
                    "INSERT INTO t VALUES (2.50, 100 / 3.0, 0.33333333333333333333, NULL)"});
  for (const auto& [value, expected] : {std::pair("coalesce(missing, n)", "2.5"),
                                        {"coalesce(missing, n * 2) / 2", "2.5"},
                                        {"coalesce(missing, n * 1.00000000000000000000)", "2.5"},
                                        {"coalesce(missing, n * 0 + 9007199254740993)", "9007199254740993"},
                                        {"coalesce(missing, 0.30000000000000004) > 0.3", "1"},
                                        {"coalesce(missing, n * 1e30) = 2.5e30", "1"},
                                        {"coalesce(missing::numeric, third)", "33.3333333333333333"},
                                        {"coalesce(third, fail('no value'))", "33.3333333333333333"},
                                        {"coalesce(u, third) = 1 / 3.0", "1"},
                                        {"(SELECT q = coalesce(missing, q) FROM (SELECT n / 3 AS q) s)", "1"},
                                        {"round(third * u)", "11"},
                                        {"printf('%.2f', third)", "33.33"}}) {
    EXPECT_EQ(database.run(fmt::format("SELECT {} FROM t", value)), expected) << value;
  }
}

TEST(NumericTest, ValueBesideAnErrorKeepsItsType) {
  TestDatabase database;
  database.run_all({"CREATE TABLE t (price NUMERIC(12,2), quantity INT, day DATE)",
                    "INSERT INTO t VALUES (0.70, 3, '2026-01-31')"});
  for (const auto& [value, expected] :
       {std::pair("round(coalesce(price, fail('x')) * 0.05, 2)", "0.04"),
        {"price * coalesce(quantity, fail('x'))", "2.10"},
        {"CAST(CASE WHEN price > 0 THEN price ELSE fail('x') END AS INTEGER)", "1"},
        {"CAST(0.9 * coalesce(quantity, fail('x')) AS INTEGER)", "3"},
        {R"(coalesce('{"a": 9}'::jsonb, fail('x')) ->> 'a' = '9')", "1"},
        {"CAST(coalesce('a', fail('x')) AS INTEGER)", "22P02"},
        {"(SELECT CAST(0.9 * coalesce(quantity, fail('x')) AS INTEGER) WHERE (SELECT coalesce(1, "
         "fail('y')))::boolean)",
         "3"},
        {"(SELECT coalesce(price, e) * 0.05 FROM (SELECT CASE WHEN false THEN fail('x') END AS e) q)",
         "0.0350"},
        {"coalesce(price, fail('x')) + missing", "42703"},
        {"coalesce(day, fail('x')) + 1", "2026-02-01"},
        {"NOT CASE WHEN price > 0 THEN 1 ELSE fail('x') END", "42804"},
        {"CASE quantity WHEN 1 THEN price WHEN 3 THEN 'none' ELSE fail('x') END", "22P02"},
        {"coalesce(nullif(price, 0.7), fail('x'))", "P0001"}}) {
    EXPECT_EQ(database.run(fmt::format("SELECT {} FROM t", value)), expected) << value;
  }
}

TEST(NumericTest, ValueBesideANestedErrorKeepsItsType) {
  TestDatabase database;
  database.run_all({"CREATE TABLE t (price NUMERIC(12,2))", "INSERT INTO t VALUES (0.70)"});
  for (const char* error :
       {"CASE WHEN price > 0 THEN fail('a') ELSE fail('b') END", "coalesce(NULL, fail('x'))",
        "(SELECT fail('x') FROM t)", "iif(price > 0, fail('a'), NULL)", "CAST(fail('x') AS INTEGER)",
        "fail('x')::numeric", "-fail('x')"}) {
    EXPECT_EQ(
        database.run(fmt::format(
            "SELECT round(coalesce(price, {0}) * 0.05, 2), CAST(coalesce(price, {0}) AS INTEGER) FROM t",
            error)),
        "0.04|1")
        << error;
  }
}

TEST(NumericTest, ErrorsInDefinitionsTakeTheTypeOfTheirAlternatives) {
  TestDatabase database;
  database.run_all({"CREATE TABLE t (quantity INT)", "CREATE TABLE copies (quantity INT)",
                    R"(CREATE TRIGGER copy_row AFTER INSERT ON t BEGIN
                         INSERT INTO copies SELECT CAST(0.9 * coalesce(new.quantity, RAISE(ABORT, 'x')) AS INTEGER)
                         WHERE (SELECT coalesce(new.quantity, RAISE(IGNORE)))::boolean;
                       END)",
                    R"(CREATE PROCEDURE add_row(quantity INT) AS $$
                         INSERT INTO t SELECT CAST(0.9 * coalesce(:quantity, fail('x')) AS INTEGER)
                         FROM (SELECT CASE WHEN :quantity > 0 THEN 1 ELSE fail('y') END AS is_valid) q
                         WHERE is_valid::boolean $$)",
                    "CALL add_row(3)"});
  EXPECT_EQ(database.run("CALL add_row(0)"), "P0001");
  EXPECT_EQ(database.run("SELECT * FROM t, copies"), "3|3");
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
