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

TEST(EarlierDigestsTest, SchemaChangeThatCallsAChangedFunctionNeedsItsExactDigest) {
  for (const auto& [expression, is_accepted] : {std::pair("upper('a')", true),
                                                {"gen_random_uuid()", false},
                                                {"nextval('t_id_seq')", false},
                                                {"exp(0.3::float8)", false}}) {
    const Execution execution = TestDatabase().execute(
        {.user = "admin",
         .statements = {{"CREATE TABLE t (id SERIAL PRIMARY KEY, a TEXT)"},
                        {fmt::format("INSERT INTO t (a) VALUES ({}::text)", expression)}},
         .user_generation = std::nullopt});
    ASSERT_FALSE(execution.result.error) << expression;
    EXPECT_EQ(execution.is_earlier_schema_change, is_accepted) << expression;
  }
}

}  // namespace
}  // namespace quorate::sql
