// Checks that SQL neither reaches nor hides the executor's own functions and tables.
#include <gmock/gmock.h>

#include "testing/test_database.h"

namespace quorate::sql {
namespace {

class InternalNamesTest : public testing::Test, public TestDatabase {};

TEST_F(InternalNamesTest, RefusesCallsOfInternalFunctions) {
  for (const char* text : {"SELECT quorate_nextval('serial_9')", R"(SELECT "QUORATE_NEXTVAL"('serial_9'))",
                           "CREATE TABLE t (id INT DEFAULT quorate_nextval('serial_9'))",
                           "CREATE VIEW v AS SELECT quorate_nextval('serial_9')",
                           "SELECT quorate_copy_field(1, 1)", "SELECT quorate_int8(1)"}) {
    EXPECT_EQ(run(text), "42883") << text;
  }
}

TEST_F(InternalNamesTest, RefusesToHideBuiltInTables) {
  run_all({"CREATE TABLE t (id INT)"});
  for (const std::string name :
       {"quorate_jobs", "quorate_statements", "JSON_EACH", "pragma_foreign_key_list"}) {
    ASSERT_EQ(run("ALTER TABLE t RENAME TO " + name), "42501") << name;
    EXPECT_EQ(run("CREATE TABLE " + name + " (id INT)"), "42501") << name;
    EXPECT_EQ(run("CREATE VIEW " + name + " AS SELECT 1"), "42501") << name;
  }
}

TEST_F(InternalNamesTest, RenamesATableThatHidesABuiltInOne) {
  run_all({"CREATE TABLE json_tree (id INT)", "INSERT INTO json_tree VALUES (7)",
           "ALTER TABLE json_tree RENAME TO documents"});
  EXPECT_EQ(run("SELECT id FROM documents"), "7");
}

}  // namespace
}  // namespace quorate::sql
