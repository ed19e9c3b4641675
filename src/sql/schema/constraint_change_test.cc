// ADD COLUMN and DROP COLUMN beside the features that only SQLite has.
#include <gmock/gmock.h>

#include "testing/test_database.h"

namespace quorate::sql {
namespace {

TEST(ConstraintChangeTest, OtherIndexesKeepTheirEntriesAndStatistics) {
  for (const std::string definition : {
           "(id INTEGER PRIMARY KEY AUTOINCREMENT, a TEXT UNIQUE, b TEXT UNIQUE)",
           "(id INTEGER PRIMARY KEY, a TEXT UNIQUE, b TEXT UNIQUE) WITHOUT ROWID",
           "(id INT, a TEXT UNIQUE ON CONFLICT REPLACE, b TEXT UNIQUE, PRIMARY KEY (id DESC)) WITHOUT ROWID",
           "(id INT UNIQUE, a TEXT, b TEXT, UNIQUE (a) UNIQUE (b), PRIMARY KEY (id)) STRICT",
           "(id INT PRIMARY KEY, a TEXT, b TEXT UNIQUE -- ,\n, UNIQUE (a COLLATE NOCASE) UNIQUE (b DESC, a))",
       }) {
    SCOPED_TRACE(definition);
    TestDatabase database;
    database.run_all({"CREATE TABLE t " + definition, "INSERT INTO t VALUES (1, 'a', 'y'), (2, 'b', 'x')",
                      "ANALYZE", "ALTER TABLE t ADD c INT UNIQUE", "ALTER TABLE t DROP a",
                      "UPDATE t SET c = 7 WHERE id = 1"});
    EXPECT_EQ(database.read("SELECT name FROM sqlite_stat1, pragma_index_info(idx) WHERE name <> 'id' AND "
                            "tbl NOT LIKE 'quorate%'"),
              "b");
    database.run_all({"ALTER TABLE t RENAME TO u"});
    EXPECT_EQ(database.read("SELECT * FROM u WHERE b = 'x'"), "2|x|NULL");
    EXPECT_EQ(database.read("SELECT * FROM u WHERE c = 7"), "1|y|7");
    EXPECT_EQ(database.read("SELECT id FROM u WHERE c IS NULL"), "2");
    for (const std::string row : {"(1, 'z', 0)", "(3, 'x', 0)", "(3, 'z', 7)"})
      EXPECT_EQ(database.run("INSERT INTO u VALUES " + row), "23505");
  }
}

TEST(ConstraintChangeTest, FillingAColumnFiresNoTriggerAndKeepsRowids) {
  TestDatabase database;
  database.run_all({"CREATE TABLE t (a INT, b INT AS (a + 1))", "INSERT INTO t (rowid, a) VALUES (5, 1)",
                    "CREATE TRIGGER g BEFORE UPDATE ON t BEGIN SELECT fail('fired'); END",
                    "ALTER TABLE t ADD day DATE DEFAULT CURRENT_DATE",
                    "ALTER TABLE t ADD c INT AS (a + 2) STORED"});
  EXPECT_EQ(database.read("SELECT rowid, * FROM t"), "5|1|2|2026-04-15|3");
  EXPECT_EQ(database.run("UPDATE t SET a = 2"), "P0001");
}

TEST(ConstraintChangeTest, InternalUpdatesGiveNoChangeCount) {
  TestDatabase database;
  database.run_all({"CREATE TABLE t (a INT UNIQUE, b INT)", "INSERT INTO t VALUES (1, 1)"});
  for (const std::string action : {"ADD c DATE DEFAULT CURRENT_DATE", "ADD c INT UNIQUE", "DROP a"}) {
    TestDatabase::Block block(database);
    EXPECT_EQ(block.run("INSERT INTO t VALUES (2, 2), (3, 3)"), "INSERT 0 2");
    EXPECT_EQ(block.run("ALTER TABLE t " + action), "ALTER TABLE");
    EXPECT_EQ(block.run("SELECT changes()"), "55000") << action;
  }
}

TEST(ConstraintChangeTest, ConflictTargetOfATriggerCannotBeDropped) {
  TestDatabase database;
  database.run_all({"CREATE TABLE t (a INT UNIQUE DEFAULT 1, b INT)", "CREATE TABLE e (b INT)",
                    "CREATE TRIGGER g AFTER INSERT ON e BEGIN "
                    "INSERT INTO t (b) VALUES (1) ON CONFLICT (a) DO NOTHING; END"});
  EXPECT_EQ(database.run("ALTER TABLE t DROP a"), "2BP01");
}

}  // namespace
}  // namespace quorate::sql
