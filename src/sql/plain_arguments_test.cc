#include <gtest/gtest.h>

#include "base/sqlstate.h"
#include "testing/test_database.h"

namespace quorate::sql {
namespace {

// An integer as padded text needs a conversion, so each retry takes the other way to its fingerprints.
TEST(PlainArgumentsTest, GiveTheFingerprintsOfConvertedArguments) {
  TestDatabase database;
  database.run_all(
      {"CREATE TABLE t (number BIGINT, note TEXT)",
       "CREATE PROCEDURE add(number INTEGER, note TEXT) AS $$ INSERT INTO t VALUES (:number, :note) $$"});
  int request_count = 0;
  for (const char* text :
       {"CALL add($1, $2) WITH (request_id = $3)", "INSERT INTO t VALUES ($1, $2) WITH (request_id = $3)"}) {
    for (const auto& [first, retry] : {std::pair<Value, Value>(7, " 7"),
                                       {" 7", 7},
                                       {7, "7"},
                                       {"7", " 7"},
                                       {"07", "7"},
                                       {"-0", "0"},
                                       {"0", "-0"},
                                       {"-7", -7}}) {
      const std::string id = fmt::to_string(++request_count);
      const std::string outcome = database.run(text, {first, "note", id});
      EXPECT_EQ(database.run(text, {retry, "note", id}), outcome);
      EXPECT_EQ(database.run(text, {8, "note", id}), sqlstate::kRequestIdReused);
      EXPECT_EQ(database.read("SELECT count(*) FROM t"), id);
    }
  }
  EXPECT_EQ(database.run("CALL add($1, $2)", {int64_t{1} << 31, "note"}), sqlstate::kNumericValueOutOfRange);
  EXPECT_EQ(database.run("CALL add($1, $2)", {"2147483648", "note"}), sqlstate::kNumericValueOutOfRange);
  for (const char* text : {"", "-", "7x"})
    EXPECT_EQ(database.run("CALL add($1, $2)", {text, "note"}), sqlstate::kInvalidTextRepresentation);
  EXPECT_EQ(database.run("CALL add($1, $2)", {1, "\xff"}), sqlstate::kCharacterNotInRepertoire);
}

}  // namespace
}  // namespace quorate::sql
