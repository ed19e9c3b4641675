#include "backup/plain_definition.h"

#include <fmt/format.h>
#include <gtest/gtest.h>

#include <random>

#include "backup/sqlite_database.h"
#include "dialect/types/types.h"

namespace quorate::backup {
namespace {

TEST(PlainDefinitionTest, IgnoresNamesThatAreNotCalls) {
  EXPECT_TRUE(is_plain_sql("SELECT now, 'now()', \"quorate_add\" FROM t -- now()"));
  EXPECT_FALSE(is_plain_sql("SELECT NOW ()"));
  EXPECT_FALSE(is_plain_sql("SELECT * FROM quorate_jobs"));
  EXPECT_FALSE(is_plain_sql("SELECT '1.5' COLLATE quorate_numeric < '10'"));
}

TEST(PlainDefinitionTest, ReplacesCheckedOperationsWithPlainOnes) {
  EXPECT_EQ(remove_error_checks("SELECT 2 * quorate_integer_divide(quorate_int8(a + max(b, 1)), c - 1, 64), "
                                "'quorate_int8(1)', quorate_float_sum(DISTINCT r) OVER w FROM t"),
            "SELECT 2 * (((a + max(b, 1))) / (c - 1)), 'quorate_int8(1)', sum(DISTINCT r) OVER w FROM t");
}

TEST(PlainDefinitionTest, RemovesOnlyTheClausesThatNeedANode) {
  EXPECT_EQ(make_plain_table_definition(
                "CREATE TABLE t (a INT DEFAULT (now()) NOT NULL CHECK (a > 0), b INT GENERATED ALWAYS AS "
                "(quorate_add(a, 1)) STORED, CONSTRAINT c CHECK (greatest(a, b)))"),
            "CREATE TABLE t (a INT NOT NULL CHECK (a > 0), b INT)");
}

TEST(PlainDefinitionTest, RestoresFloatTypesOnlyWhereTheyDeclareAColumn) {
  constexpr std::string_view kFormat = "CREATE TABLE t (a {0}, \"{1}\" TEXT DEFAULT '{1}', c {0} NOT NULL)";
  EXPECT_EQ(restore_plain_types(fmt::format(kFormat, sql::kStoredFloatType, sql::kStoredFloatType)),
            fmt::format(kFormat, "REAL", sql::kStoredFloatType));
}

TEST(PlainDefinitionTest, SqliteAcceptsEveryResult) {
  constexpr std::array kExpressions = {"(1)", "(now())", "(abs(quorate_add(1, (2))))", "(')')"};
  constexpr std::array kColumnClauses = {"CHECK", "DEFAULT", "CONSTRAINT n CHECK", "AS",
                                         "GENERATED ALWAYS AS"};
  std::mt19937 random(1);
  const auto choose = [&](const auto& choices) { return choices[random() % choices.size()]; };
  for (int trial = 0; trial < 500; ++trial) {
    const std::string definition = fmt::format(
        "CREATE TABLE t (a INT, b INT {} {} /* c */ CHECK {}, CHECK {}{} {})", choose(kColumnClauses),
        choose(kExpressions), choose(kExpressions), choose(kExpressions), choose(std::array{",", ""}),
        choose(std::array{"UNIQUE (a)", "CHECK (now())", "CHECK (1)"}));
    SCOPED_TRACE(definition);
    const SqliteDatabase database("/dev/null", SQLITE_OPEN_READWRITE | SQLITE_OPEN_MEMORY);
    database.run_query(make_plain_table_definition(definition));
    database.run_query("INSERT OR IGNORE INTO t (a) VALUES (1)");
    EXPECT_TRUE(is_plain_sql(database.list_schema().at(0).sql));
  }
}

}  // namespace
}  // namespace quorate::backup
