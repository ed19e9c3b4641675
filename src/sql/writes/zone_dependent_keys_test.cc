#include <gtest/gtest.h>

#include "base/sqlstate.h"
#include "testing/test_database.h"

namespace quorate::sql {
namespace {

TEST(ZoneDependentKeyTest, ExistingKeyIsWrittenOnlyInUtc) {
  TestDatabase database;
  database.run_all(
      {"CREATE TABLE parent (at TIMESTAMPTZ PRIMARY KEY)", "INSERT INTO parent VALUES ('2026-01-01 15:00')"});
  database.store_untranslated_definition(
      "CREATE TABLE child (at TIMESTAMP REFERENCES parent ON UPDATE CASCADE)");
  for (const char* text : {"INSERT INTO child VALUES ('2026-01-01 15:00')", "DELETE FROM parent"}) {
    EXPECT_EQ(
        summarize_result(database.execute({"admin", {{.text = text, .time_zone = "Asia/Tokyo"}}}).result),
        sqlstate::kFeatureNotSupported);
  }
  EXPECT_EQ(database.run("INSERT INTO child VALUES ('2026-01-01 15:00')"), "INSERT 0 1");
}

}  // namespace
}  // namespace quorate::sql
