#include <gmock/gmock.h>

#include "testing/test_database.h"

namespace quorate::sql {
namespace {

TEST(CopyOptionsTest, ParametersDoNotTakeTheTypesOfColumns) {
  TestDatabase database;
  database.run_all({"CREATE TABLE t (x BIGINT)"});
  Statement copy{.text = "COPY t FROM STDIN WITH (request_id $1, priority $2)",
                 .parameters = {std::string("load"), std::string("low")},
                 .copy_data = "1\n"};
  EXPECT_EQ(summarize_result(database.execute({"admin", {copy}}).result), "COPY 1");
  EXPECT_EQ(summarize_result(database.execute({"admin", {copy}}).result), "COPY 1");
  copy.copy_data = "2\n";
  EXPECT_EQ(summarize_result(database.execute({"admin", {copy}}).result), "22023");
  EXPECT_EQ(database.run("SELECT x FROM t"), "1");
}

}  // namespace
}  // namespace quorate::sql
