#include "sql/earlier_digests.h"

#include <gmock/gmock.h>

#include "testing/test_database.h"

namespace quorate::sql {
namespace {

TEST(EarlierDigestsTest, ListHasTheDigestOfAFailureButNotThatOfTheSuccess) {
  TestDatabase database;
  const Command command{"admin", {{"CREATE TABLE other (a INT)"}, {"DROP TABLE t"}}};
  const Execution failure = database.execute(command);
  ASSERT_TRUE(failure.result.error);
  database.run_all({"CREATE TABLE t (a INT)"});
  const Execution success = database.execute(command);
  ASSERT_FALSE(success.result.error);
  EXPECT_THAT(list_failure_digests(success.result), testing::Contains(failure.digest));
  EXPECT_THAT(list_failure_digests(success.result), testing::Not(testing::Contains(success.digest)));
}

TEST(EarlierDigestsTest, CommandThatComputesRowsNeedsItsExactDigest) {
  for (const auto& [text, expected] : {std::pair("CREATE VIEW v AS SELECT a FROM t", true),
                                       {"ALTER TABLE t ADD b INT", true},
                                       {"SAVEPOINT s", true},
                                       {"ALTER TABLE t ADD b INT DEFAULT 1", false},
                                       {"CREATE TABLE u AS SELECT 1", false},
                                       {"DELETE FROM t WHERE false", false},
                                       {"SELECT * FROM v", false},
                                       {"CALL p()", false}}) {
    EXPECT_EQ(has_only_definitions({"admin", {{"CREATE TABLE t (a INT DEFAULT 1)"}, {text}}}), expected)
        << text;
  }
}

}  // namespace
}  // namespace quorate::sql
