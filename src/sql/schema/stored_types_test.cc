#include <gtest/gtest.h>

#include "sql/transaction_context.h"
#include "testing/test_database.h"

namespace quorate::sql {
namespace {

// Writes to the pages as e1da65a did, without translation.
void run_untranslated(TestDatabase& database, std::initializer_list<std::string_view> texts) {
  storage::PageTransaction pages(database.store, database.store.open_installed_snapshot(),
                                 storage::PageTransaction::Purpose::kInstall, TestDatabase::kCacheBytes);
  {
    Inputs inputs;
    inputs.reset(&database.environment);
    Connection connection(pages, JournalMode::kMemory, inputs);
    connection.run_as_ddl([&] {
      for (const std::string_view text : texts) connection.run_query(text);
    });
  }
  storage::PageChanges changes = pages.take_changes();
  changes.changes_schema = true;
  database.install_pages(std::move(changes));
}

std::vector<Type> list_result_types(TestDatabase& database, const std::string& text) {
  const Execution execution = database.execute({"admin", {{text}}});
  std::vector<Type> types;
  for (const Column& column : execution.result.statements.at(0).columns) types.push_back(column.type);
  return types;
}

TEST(StoredTypesTest, EarlierColumnsAndProceduresKeep64Bits) {
  TestDatabase database;
  run_untranslated(
      database,
      {"CREATE TABLE t (id INTEGER NOT NULL PRIMARY KEY, n INT, r quorate_float blob)",
       "CREATE TABLE quorate_internal_procedures (name TEXT PRIMARY KEY, definition TEXT NOT NULL)",
       "INSERT INTO quorate_internal_procedures VALUES ('p', 'CREATE PROCEDURE p(n INTEGER, r REAL) "
       "AS $$ SELECT :n + 1, 100000 * 100000, :n::int, :r, 0.1::real $$')"});
  EXPECT_EQ(database.run("INSERT INTO t VALUES (5000000000, 5000000000, 0.1) RETURNING n + 1, r = 0.1"),
            "5000000001|1");
  EXPECT_EQ(database.run("INSERT INTO t DEFAULT VALUES RETURNING id"), "5000000001");
  EXPECT_EQ(list_result_types(database, "SELECT max(id), sum(n), max(r) FROM t"),
            std::vector({Type::kInt8, Type::kInt8, Type::kFloat8}));
  EXPECT_EQ(database.run("CALL p(5000000000, 0.1)"), "5000000001|10000000000|5000000000|0.1|0.1");

  database.run_all({"CREATE OR REPLACE PROCEDURE p(n INTEGER) AS $$ SELECT :n + 1 $$"});
  EXPECT_EQ(database.run("CALL p(5000000000)"), "22003");
  EXPECT_EQ(database.run("CALL p(2147483647)"), "22003");
  EXPECT_EQ(list_result_types(database, "CALL p(1)"), std::vector{Type::kInt4});
}

TEST(StoredTypesTest, IntegerAndBigintKeysAreTheRowid) {
  TestDatabase database;
  database.run_all({"CREATE TABLE narrow (id INTEGER PRIMARY KEY)",
                    "CREATE TABLE wide (id BIGINT PRIMARY KEY)",
                    "CREATE TABLE assigned (id BIGINT PRIMARY KEY AUTOINCREMENT)",
                    "ALTER TABLE narrow RENAME id TO key", "INSERT INTO narrow VALUES (2147483646)",
                    "INSERT INTO wide VALUES (5000000000)", "INSERT INTO assigned VALUES (5000000000)"});
  EXPECT_EQ(database.run("SELECT count(*) FROM sqlite_schema WHERE name LIKE 'sqlite_autoindex%'"), "0");
  EXPECT_EQ(database.run("SELECT rowid FROM wide"), "5000000000");
  EXPECT_EQ(list_result_types(database, "SELECT * FROM narrow, wide"),
            std::vector({Type::kInt4, Type::kInt8}));
  EXPECT_EQ(database.run("INSERT INTO narrow DEFAULT VALUES RETURNING key"), "2147483647");
  EXPECT_EQ(database.run("INSERT INTO narrow DEFAULT VALUES"), "22003");
  EXPECT_EQ(database.run("INSERT INTO assigned DEFAULT VALUES RETURNING id"), "5000000001");
}

TEST(StoredTypesTest, TriggerCannotOmitBigintKey) {
  for (const char* rows :
       {"(n) VALUES (1)", "VALUES (NULL, 1)", "SELECT NULL, 1", "SELECT NULL, * FROM inbox"}) {
    TestDatabase database;
    database.run_all(
        {"CREATE TABLE inbox (n INTEGER)", "CREATE TABLE t (id BIGINT PRIMARY KEY, n INTEGER)",
         fmt::format("CREATE TRIGGER copy AFTER INSERT ON inbox BEGIN INSERT INTO t {}; END", rows)});
    EXPECT_EQ(database.run("INSERT INTO inbox VALUES (1)"), "23502") << rows;
  }
}

TEST(StoredTypesTest, SerialEndsAt32Bits) {
  TestDatabase database;
  database.run_all({"CREATE TABLE t (id SERIAL PRIMARY KEY)"});
  EXPECT_EQ(database.run("SELECT setval('t_id_seq', 2147483648)"), "22003");
  EXPECT_EQ(database.run("CREATE TABLE ranges (nights int4range)"), "0A000");
}

}  // namespace
}  // namespace quorate::sql
