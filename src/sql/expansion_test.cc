// Statements that are deep, or that SQLite would expand. Each must run or be refused, and never crash.
#include <gtest/gtest.h>

#include "base/sqlstate.h"
#include "testing/test_database.h"

namespace quorate::sql {
namespace {

constexpr std::string_view kRefused = sqlstate::kProgramLimitExceeded;

// Applies `pattern` to `text` `count` times.
std::string nest_text(std::string_view pattern, std::string text, int count) {
  for (int level = 0; level < count; ++level) text = fmt::format(fmt::runtime(pattern), text);
  return text;
}

// In `pattern`, {0} is the preceding common table.
std::string chain_common_tables(std::string_view pattern, int count) {
  std::string text = "WITH c0 AS (SELECT x FROM t)";
  for (int index = 1; index <= count; ++index)
    text += fmt::format(", c{} AS ({})", index,
                        fmt::format(fmt::runtime(pattern), fmt::format("c{}", index - 1)));
  return fmt::format("{} SELECT x FROM c{}", text, count);
}

class ExpansionTest : public testing::Test, public TestDatabase {
 protected:
  ExpansionTest() { run_all({"CREATE TABLE t (x INTEGER)", "INSERT INTO t VALUES (1)"}); }

  // Creates views, each on the one before, until one is refused. Returns the row count of the last.
  std::string read_deepest_view(std::string_view pattern) {
    std::string previous = "t";
    for (int index = 0; index < 2000; ++index) {
      const std::string name = fmt::format("v{}", index);
      if (run(fmt::format("CREATE VIEW {} AS {}", name, fmt::format(fmt::runtime(pattern), previous))) ==
          kRefused)
        return run("SELECT count(*) FROM " + previous);
      previous = name;
    }
    return "no view was refused";
  }
};

TEST_F(ExpansionTest, NestsAHundredLevels) {
  for (const char* pattern :
       {"SELECT x FROM ({}) s", "SELECT ({}) FROM t", "SELECT x FROM t WHERE x > 0 AND x IN ({})",
        "SELECT x FROM t WHERE EXISTS ({})", "SELECT x FROM t WHERE x * 1.0 = ({}) + 0.0"}) {
    EXPECT_EQ(run(nest_text(pattern, "SELECT x FROM t", 100)), "1") << pattern;
    EXPECT_EQ(run(nest_text(pattern, "SELECT x FROM t", 101)), kRefused) << pattern;
  }
  EXPECT_EQ(run("SELECT " + nest_text("abs({} + 0.0)", "x", 100) + " FROM t"), "1.0");
}

TEST_F(ExpansionTest, ChainsOperatorsToTheDepthLimit) {
  EXPECT_EQ(run("SELECT " + nest_text("{} + x", "x", 990) + " FROM t"), "991");
  EXPECT_EQ(run("SELECT " + nest_text("{} + 0.5", "x", 990) + " FROM t"), "496.0");
  const std::string terms = nest_text("{} + 1", "", 900);
  EXPECT_EQ(run(nest_text("SELECT ({})" + terms, "SELECT 1", 99)), kRefused);
  EXPECT_EQ(run(nest_text("SELECT x" + terms + " AS x FROM ({})", "SELECT x FROM t", 99)), kRefused);
}

TEST_F(ExpansionTest, RefusesLongChainsOfCommonTables) {
  EXPECT_EQ(run(chain_common_tables("SELECT * FROM {0}", 900)), "1");
  EXPECT_EQ(run(chain_common_tables("SELECT * FROM {0}", 30'000)), kRefused);
  EXPECT_EQ(run(chain_common_tables("SELECT 1 AS x WHERE 1 IN {0}", 30'000)), kRefused);
  const std::string wide_union = nest_text("{} UNION SELECT 1", "SELECT x FROM {0}", 499);
  EXPECT_EQ(run(chain_common_tables(wide_union, 5)), "1");
  EXPECT_EQ(run(chain_common_tables(wide_union, 30)), kRefused);
}

TEST_F(ExpansionTest, RefusesExponentialExpansion) {
  for (const char* pattern : {"SELECT x FROM {0} UNION SELECT x FROM {0}", "SELECT x * x AS x FROM {0}",
                              "SELECT (SELECT x FROM {0}) AS x FROM t ORDER BY 1, 1"}) {
    EXPECT_EQ(run(chain_common_tables(pattern, 4)), "1") << pattern;
    EXPECT_EQ(run(chain_common_tables(pattern, 60)), kRefused) << pattern;
  }
}

TEST_F(ExpansionTest, RefusesAViewThatIsTooDeep) {
  EXPECT_EQ(read_deepest_view(nest_text("SELECT x FROM ({})", "SELECT x FROM {0}", 49)), "1");
}

TEST_F(ExpansionTest, RefusesAViewThatIsTooLarge) {
  EXPECT_EQ(read_deepest_view("SELECT x * x * x * x AS x FROM {0}"), "1");
}

TEST_F(ExpansionTest, RefusesAChainOfGeneratedColumns) {
  EXPECT_EQ(run("ALTER TABLE t ADD y INTEGER AS (x + x)"), "ALTER TABLE");
  EXPECT_EQ(run("ALTER TABLE t ADD z INTEGER AS (y + y)"), sqlstate::kInvalidObjectDefinition);
}

}  // namespace
}  // namespace quorate::sql
