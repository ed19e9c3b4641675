// Statements that share a template must behave as if each were compiled with its literals.
#include <gtest/gtest.h>

#include <random>

#include "dialect/syntax/literal_template.h"
#include "testing/test_database.h"

namespace quorate::sql {
namespace {

constexpr auto kColumns =
    std::to_array<std::string_view>({"i", "h", "r", "s", "v", "b", "n", "d", "u", "j", "y", "a"});
constexpr auto kLiterals = std::to_array<std::string_view>({"0",
                                                            "1",
                                                            "-7",
                                                            "70000",
                                                            "9223372036854775807",
                                                            "-9223372036854775808",
                                                            "9223372036854775808",
                                                            "1.5",
                                                            "-2.0",
                                                            "1.005",
                                                            "0.123456789012345678",
                                                            "''",
                                                            "'5'",
                                                            "'1.50'",
                                                            "'it''s'",
                                                            "'true'",
                                                            "'too long'",
                                                            "'2026-04-15'",
                                                            "'2026-04-15'::date",
                                                            "'7'::int",
                                                            "E'\\\\x00'",
                                                            "'a0eebc999c0b4ef8bb6d6bb9bd380a11'",
                                                            "NULL",
                                                            "0x10"});
constexpr auto kStatements = std::to_array<std::string_view>({
    "INSERT INTO t ({0}) VALUES ({1}), ({2}) RETURNING {0}",
    "UPDATE t SET {0} = {1} WHERE i = {2} RETURNING {0}",
    "UPDATE t SET {0} = {0} + {1} WHERE rowid < 3 RETURNING {0}",
    "SELECT {0} FROM t WHERE {0} = {1} OR {0} > {2} ORDER BY 1 LIMIT 5",
    "SELECT count(*) FROM t WHERE {0} BETWEEN {1} AND {2}",
    "DELETE FROM t WHERE {0} <= {1} AND {0} <> {2}",
});

std::string extract_template(std::string_view text, const NameSet& fixed_columns = {}) {
  return extract_literals(text, fixed_columns, 100).value_or(LiteralTemplate{}).text;
}

TEST(LiteralTemplateTest, ExtractsOnlyWholeValues) {
  EXPECT_EQ(extract_template("INSERT INTO t VALUES(-1,'a',2*3,f(4))"),
            "INSERT INTO t VALUES( $1 , $2 ,2*3,f(4))");
  EXPECT_EQ(extract_template("UPDATE t SET a=a-5,b=c+1 WHERE d=7"),
            "UPDATE t SET a=a- $1 ,b=c+1 WHERE d= $2 ");
  EXPECT_EQ(extract_template("SELECT 1 FROM t WHERE a=2 AND b=3 ORDER BY 1", {"a"}),
            "SELECT 1 FROM t WHERE a=2 AND b= $1  ORDER BY 1");
  EXPECT_EQ(extract_template("SELECT " + std::string(100, 'a') + " = 1"), "");
}

// A statement with a declared parameter type never uses a template.
TEST(TemplateCacheTest, RandomStatementsHaveTheEffectsOfTheirLiteralForms) {
  std::array<TestDatabase, 2> databases;
  for (TestDatabase& database : databases) {
    database.run_all(
        {"CREATE TABLE t (i INTEGER, h SMALLINT, r REAL, s TEXT, v VARCHAR(4), b BOOLEAN, "
         "n NUMERIC(6,2), d DATE, u UUID, j JSON, y BYTEA, a)"});
  }
  std::mt19937 random(1);
  const auto choose_element = [&](const auto& elements) { return elements[random() % elements.size()]; };
  size_t success_count = 0;
  for (int round = 0; round < 6000; ++round) {
    const std::string text = fmt::format(fmt::runtime(choose_element(kStatements)), choose_element(kColumns),
                                         choose_element(kLiterals), choose_element(kLiterals));
    const Execution expected = databases[0].execute({"admin", {{text, {Type::kText}}}});
    const Execution actual = databases[1].execute({"admin", {{text}}});
    ASSERT_EQ(summarize_result(actual.result), summarize_result(expected.result)) << text;
    ASSERT_TRUE(expected.result.error || actual.digest == expected.digest) << text;
    success_count += expected.result.error ? 0 : 1;
  }
  EXPECT_GT(success_count, 1500);
}

TEST(TemplateCacheTest, PartialIndexSeesItsLiteral) {
  TestDatabase database;
  database.run_all({"CREATE TABLE t (id INTEGER, state TEXT)",
                    "INSERT INTO t VALUES (2, 'open'), (1, 'open')",
                    "CREATE INDEX open_ids ON t (id) WHERE state = 'open'"});
  EXPECT_EQ(database.run("SELECT id FROM t WHERE state = 'open' AND id > 0"), "1;2");
}

TEST(TemplateCacheTest, ErrorKeepsItsPositionAndColumn) {
  TestDatabase database;
  database.run_all({"CREATE TABLE t (id INTEGER, code VARCHAR(2))"});
  const Error error = database.run_for_error("INSERT INTO t VALUES (100000, 'abc')");
  EXPECT_EQ(error.position, 31);
  EXPECT_EQ(error.column, "code");
}

}  // namespace
}  // namespace quorate::sql
