// A schema change keeps the meaning of each view, trigger and default, or gives 2BP01.
#include <gmock/gmock.h>

#include "sqlite/connection.h"
#include "testing/test_database.h"

namespace quorate::sql {
namespace {

class DependentsTest : public testing::Test {
 protected:
  DependentsTest() {
    database_.run_all({"CREATE TABLE users (id INT, name TEXT, is_active BOOLEAN)",
                       "CREATE TABLE cards (user_id INT UNIQUE, is_active BOOLEAN, note TEXT)",
                       "INSERT INTO users VALUES (1, 'ann', false), (2, 'bob', true)",
                       "INSERT INTO cards VALUES (1, true, NULL), (2, false, NULL)",
                       "CREATE TABLE events (id INT, paid_at TIMESTAMPTZ)"});
  }

  void create_trigger(const std::string& body) {
    database_.run_all({"DROP TRIGGER IF EXISTS on_event",
                       "CREATE TRIGGER on_event AFTER INSERT ON events BEGIN " + body + "; END"});
  }

  void expect_results(std::initializer_list<std::pair<std::string, std::string>> cases) {
    for (const auto& [text, expected] : cases) EXPECT_EQ(database_.run(text), expected) << text;
  }

  TestDatabase database_;
};

constexpr const char* kHolders =
    "CREATE VIEW holders AS SELECT name FROM users u WHERE EXISTS "
    "(SELECT 1 FROM cards WHERE user_id = u.id AND is_active AND name <> '')";

TEST_F(DependentsTest, ViewKeepsItsBindings) {
  database_.run_all({kHolders,
                     "CREATE VIEW ids AS WITH recent AS (SELECT 9) SELECT * FROM recent UNION ALL "
                     "SELECT user_id FROM cards"});
  expect_results({{"ALTER TABLE cards DROP COLUMN is_active", "2BP01"},
                  {"ALTER TABLE cards ADD COLUMN name TEXT", "ALTER TABLE"},
                  {"ALTER TABLE cards RENAME COLUMN note TO id", "ALTER TABLE"},
                  {"ALTER TABLE cards RENAME TO u", "ALTER TABLE"},
                  {"SELECT * FROM holders", "ann"},
                  {"ALTER TABLE u RENAME TO recent", "ALTER TABLE"},
                  {"SELECT * FROM ids", "9;1;2"},
                  {"ALTER TABLE recent DROP COLUMN name", "ALTER TABLE"},
                  {"DROP TABLE recent", "2BP01"}});
}

TEST_F(DependentsTest, UnqualifiedViewRefusesACapturingName) {
  database_.store_untranslated_definition(kHolders);
  database_.store_untranslated_definition(
      "CREATE VIEW ids AS WITH events AS (SELECT id FROM main.events) SELECT * FROM events");
  expect_results({{"ALTER TABLE cards DROP COLUMN is_active", "2BP01"},
                  {"ALTER TABLE cards ADD COLUMN name TEXT", "2BP01"},
                  {"ALTER TABLE cards RENAME COLUMN note TO name", "2BP01"},
                  {"DROP TABLE events", "2BP01"},
                  {"ALTER TABLE cards ADD COLUMN id INT", "ALTER TABLE"},
                  {"ALTER TABLE cards RENAME TO u", "2BP01"},
                  {"ALTER TABLE users ADD COLUMN user_id INT", "ALTER TABLE"},
                  {"ALTER TABLE cards DROP COLUMN note", "ALTER TABLE"},
                  {"SELECT * FROM holders", "ann"}});
}

TEST_F(DependentsTest, TriggerKeepsTheColumnsThatItUses) {
  for (const char* body :
       {"INSERT INTO cards (note) VALUES (new.id)", "INSERT INTO cards VALUES (1, true, 'x')",
        "INSERT INTO cards SELECT * FROM cards", "UPDATE cards SET note = 'x'",
        "INSERT INTO cards (user_id) VALUES (1) ON CONFLICT DO UPDATE SET note = 'x'",
        "DELETE FROM users WHERE id IN (SELECT user_id FROM cards WHERE note = name)"}) {
    create_trigger(body);
    EXPECT_EQ(database_.run("ALTER TABLE cards DROP COLUMN note"), "2BP01") << body;
  }
  create_trigger("INSERT INTO cards VALUES (new.id, true, 'x')");
  database_.run_all({"CREATE TRIGGER keep_name BEFORE UPDATE OF id, name ON users BEGIN SELECT 1; END"});
  expect_results({{"ALTER TABLE users DROP COLUMN name", "2BP01"},
                  {"ALTER TABLE events DROP COLUMN id", "2BP01"},
                  {"ALTER TABLE events DROP COLUMN paid_at", "ALTER TABLE"},
                  {"ALTER TABLE cards ADD COLUMN id INT DEFAULT 7", "ALTER TABLE"},
                  {"INSERT INTO events VALUES (3)", "INSERT 0 1"},
                  {"SELECT id FROM cards WHERE user_id = 3", "7"},
                  {"ALTER TABLE cards DROP COLUMN id", "ALTER TABLE"}});
}

TEST_F(DependentsTest, TriggerWithAnUpsertSurvivesRenames) {
  database_.run_all({"CREATE TABLE totals (id INT PRIMARY KEY, n INT)"});
  create_trigger(
      "INSERT INTO totals VALUES (new.id, 1) ON CONFLICT (id) DO UPDATE SET n = totals.n + excluded.n");
  database_.run_all({"ALTER TABLE totals RENAME TO sums", "ALTER TABLE sums RENAME COLUMN n TO total",
                     "ALTER TABLE sums RENAME COLUMN id TO event_id",
                     "INSERT INTO events (id) VALUES (1), (1)"});
  expect_results({{"SELECT * FROM sums", "1|2"}});
}

TEST_F(DependentsTest, RecreatedTableKeepsTheDefaultsAndPositionsThatATriggerUses) {
  database_.run_all({"CREATE TABLE audit (a TEXT DEFAULT 'old', b TEXT, id SERIAL)"});
  create_trigger("INSERT INTO audit (a, b) VALUES (DEFAULT, DEFAULT)");
  expect_results({{"DROP TABLE audit", "DROP TABLE"},
                  {"CREATE TABLE audit (a TEXT DEFAULT 'new', b TEXT, id SERIAL)", "2BP01"},
                  {"CREATE TABLE audit (a TEXT DEFAULT 'old', b TEXT DEFAULT 'new', id SERIAL)", "2BP01"},
                  {"CREATE TABLE audit (id SERIAL, b TEXT, a TEXT DEFAULT 'old')", "CREATE TABLE"}});
  create_trigger("INSERT INTO audit (id) VALUES (DEFAULT)");
  expect_results({{"DROP TABLE audit", "DROP TABLE"}, {"CREATE TABLE audit (id SERIAL)", "2BP01"}});
  database_.run_all({"DROP TRIGGER on_event", "CREATE TABLE audit (a TEXT, b TEXT)"});
  database_.store_untranslated_definition(
      "CREATE TRIGGER on_event AFTER INSERT ON events BEGIN INSERT INTO audit VALUES ('a', 'b'); END");
  expect_results({{"DROP TABLE audit", "DROP TABLE"},
                  {"CREATE TABLE audit (b TEXT, a TEXT)", "2BP01"},
                  {"CREATE TABLE audit (a TEXT, b TEXT)", "CREATE TABLE"}});
}

TEST_F(DependentsTest, ParenthesizedJoinSurvivesRenames) {
  database_.store_untranslated_definition(
      "CREATE VIEW notes AS SELECT name, cards.user_id, u.id FROM events "
      "RIGHT JOIN (users u JOIN cards ON user_id = u.id) ON events.id = u.id");
  create_trigger(
      "UPDATE events SET id = -user_id FROM users, cards WHERE user_id = users.id AND name = 'bob'");
  database_.run_all({"ALTER TABLE users RENAME name TO login", "ALTER TABLE cards RENAME user_id TO owner",
                     "ALTER TABLE cards RENAME TO badges", "ALTER TABLE users RENAME TO people",
                     "ALTER TABLE badges DROP note", "INSERT INTO events (id) VALUES (1)"});
  expect_results({{"SELECT * FROM notes", "ann|1|1;bob|2|2"},
                  {"SELECT id FROM events", "-2"},
                  {"ALTER TABLE people DROP login", "2BP01"}});
}

TEST_F(DependentsTest, StarInATriggerTakesOnlyColumnsThatNeedNoConversion) {
  database_.run_all({"CREATE TABLE history (id INT, paid_at TIMESTAMPTZ)"});
  create_trigger("INSERT INTO history SELECT * FROM events WHERE id = new.id + 0 AND true");
  expect_results({{"ALTER TABLE events ADD is_paid BOOLEAN", "ALTER TABLE"},
                  {"ALTER TABLE history ADD is_paid TEXT", "2BP01"},
                  {"ALTER TABLE history ADD is_paid BOOLEAN", "ALTER TABLE"},
                  {"INSERT INTO events VALUES (1, NULL, true)", "INSERT 0 1"},
                  {"SELECT id FROM history WHERE is_paid", "1"},
                  {"CREATE TABLE texts (id TEXT, paid_at TEXT, is_paid TEXT)", "CREATE TABLE"}});
  create_trigger("INSERT INTO texts SELECT * FROM events");
  expect_results({{"ALTER TABLE texts ADD note TEXT", "2BP01"}});
}

TEST_F(DependentsTest, AddedColumnCapturesNoNameThroughAStar) {
  create_trigger(
      "INSERT INTO cards (note) SELECT name FROM (SELECT e.*, name FROM events e JOIN users u ON u.id = "
      "e.id) q "
      "UNION ALL SELECT name FROM (SELECT * FROM events, (SELECT 'x' AS name) n) q");
  database_.run_all(
      {"ALTER TABLE events ADD name TEXT DEFAULT 'event'", "INSERT INTO events (id) VALUES (1)"});
  expect_results({{"SELECT note FROM cards WHERE user_id IS NULL", "ann;x"}});
}

TEST_F(DependentsTest, RecreatedTableKeepsNotNullOnASortKey) {
  database_.run_all({"CREATE TABLE bills (due DATE NOT NULL, amount INT NOT NULL)"});
  create_trigger("SELECT due FROM bills ORDER BY due LIMIT 1");
  expect_results({{"DROP TABLE bills", "DROP TABLE"},
                  {"CREATE TABLE bills (due DATE, amount INT)", "2BP01"},
                  {"CREATE TABLE bills (due DATE NOT NULL, amount INT)", "CREATE TABLE"}});
}

TEST_F(DependentsTest, DropRunsNoActionOfASelfReference) {
  for (const std::string action : {"CASCADE", "SET NULL", "RESTRICT"}) {
    database_.run_all(
        {"CREATE TABLE tree (id INT PRIMARY KEY, parent INT REFERENCES tree ON DELETE " + action + ")",
         "INSERT INTO tree VALUES (1, NULL), (2, 1), (3, 3)",
         "CREATE TRIGGER on_update AFTER UPDATE ON tree BEGIN DELETE FROM users; END"});
    if (action == "SET NULL") expect_results({{"TRUNCATE tree", "0A000"}});
    database_.run_all(
        {"CREATE TRIGGER on_delete AFTER DELETE ON tree BEGIN DELETE FROM users; END", "DROP TABLE tree"});
    EXPECT_EQ(database_.run("SELECT count(*) FROM users"), "2") << action;
  }
}

TEST_F(DependentsTest, WriteToAViewNeedsATriggerForItsOperation) {
  database_.run_all({"CREATE VIEW names AS SELECT id, name FROM users",
                     "CREATE TRIGGER on_rename INSTEAD OF UPDATE OF name ON names BEGIN SELECT 1; END"});
  expect_results({{"INSERT INTO names VALUES (3, 'cy') RETURNING id", "42809"},
                  {"UPDATE names SET id = 3 RETURNING id", "42809"},
                  {"DELETE FROM names RETURNING id", "42809"},
                  {"UPDATE names SET name = 'cy' WHERE id = 1 RETURNING id", "1"}});
}

TEST_F(DependentsTest, PositionalInsertInATriggerStaysValid) {
  database_.run_all({"CREATE TABLE history (id INT, paid_at TIMESTAMPTZ)"});
  create_trigger("INSERT INTO history SELECT * FROM events");
  expect_results({{"ALTER TABLE events ADD seen_at TIMESTAMPTZ", "ALTER TABLE"},
                  {"DROP TABLE history", "DROP TABLE"},
                  {"CREATE TABLE history (id INT, paid_at TIMESTAMPTZ, seen_at TIMESTAMP)", "2BP01"},
                  {"CREATE TABLE history (id INT, paid_at TIMESTAMPTZ)", "CREATE TABLE"},
                  {"ALTER TABLE history ADD seen_at TIMESTAMPTZ", "ALTER TABLE"},
                  {"INSERT INTO events (id) VALUES (1)", "INSERT 0 1"}});
  database_.store_untranslated_definition(
      "CREATE TRIGGER on_user AFTER INSERT ON users BEGIN INSERT INTO cards VALUES (1, 1, 'a'); END");
  expect_results(
      {{"ALTER TABLE cards ADD color TEXT", "2BP01"}, {"ALTER TABLE users ADD age INT", "ALTER TABLE"}});
  create_trigger("SELECT count(*) FROM (SELECT DISTINCT *, 1 AS one FROM users) q");
  expect_results(
      {{"ALTER TABLE users ADD city TEXT", "2BP01"}, {"ALTER TABLE events ADD city TEXT", "ALTER TABLE"}});
}

TEST_F(DependentsTest, RecreatedViewKeepsNotNullOnASortKey) {
  database_.run_all({"CREATE TABLE bills (due INT NOT NULL, paid INT)",
                     "CREATE VIEW dues AS SELECT due, due AS other FROM bills",
                     "CREATE VIEW ids AS SELECT id FROM users dues"});
  create_trigger("SELECT ifnull(due, 0) * 2 FROM dues ORDER BY due LIMIT 1");
  expect_results({{"DROP VIEW dues", "DROP VIEW"},
                  {"CREATE VIEW dues AS SELECT paid AS due FROM bills", "2BP01"},
                  {"CREATE VIEW dues AS SELECT due, paid AS other FROM bills", "CREATE VIEW"}});
  // An alias is no dependency.
  database_.run_all({"DROP TRIGGER on_event", "DROP VIEW dues", "CREATE TABLE dues (due TEXT)"});
}

TEST_F(DependentsTest, ForeignKeyCheckIsNoDependency) {
  database_.run_all(
      {"CREATE TABLE audit (id INT)", "CREATE TABLE fees (id INT, card INT REFERENCES cards (user_id))"});
  create_trigger("INSERT INTO audit (id) VALUES (1); INSERT INTO cards (user_id) SELECT id FROM fees");
  expect_results({{"ALTER TABLE audit ADD user_id INT REFERENCES cards (user_id)", "ALTER TABLE"},
                  {"ALTER TABLE fees DROP card", "ALTER TABLE"},
                  {"INSERT INTO audit VALUES (1, 9)", "23503"}});
}

TEST_F(DependentsTest, RenameReachesAColumnBehindAStar) {
  database_.run_all({"CREATE TABLE names (name TEXT)"});
  for (const std::string query : {
           "SELECT name FROM (SELECT * FROM users) q WHERE id = 1",
           "SELECT min(name) FROM (SELECT * FROM (SELECT 1 AS n, users.* FROM users))",
           "SELECT min(name) FROM (SELECT name FROM (SELECT * FROM users) q) q",
           "SELECT (WITH q AS (SELECT * FROM users) SELECT min(name) FROM q)",
           "SELECT (WITH q (id, name, b) AS (SELECT * FROM users) SELECT min(name) FROM q)",
           "SELECT min(name) FROM (SELECT * FROM users) q (id, name, b)",
           "SELECT name FROM (SELECT * FROM users UNION SELECT 3, 'cy', true) q ORDER BY name LIMIT 1",
           "SELECT name FROM cards JOIN (SELECT * FROM users) q ON id = user_id WHERE cards.is_active",
           "SELECT min(name) FROM events e JOIN (cards JOIN (SELECT * FROM users) q ON true) ON true",
           "SELECT min(name) FROM (SELECT * FROM users) p JOIN (SELECT * FROM users) q USING (name)",
       }) {
    SCOPED_TRACE(query);
    create_trigger("INSERT INTO names " + query);
    expect_results({{"ALTER TABLE users RENAME name TO note", "ALTER TABLE"},
                    {"INSERT INTO events (id) VALUES (1)", "INSERT 0 1"},
                    {"DELETE FROM names RETURNING name", "ann"},
                    {"ALTER TABLE users RENAME note TO name", "ALTER TABLE"}});
  }
  create_trigger("INSERT INTO names SELECT name FROM (SELECT 'x' AS note, * FROM users) q");
  EXPECT_EQ(database_.run("ALTER TABLE users RENAME name TO note"), "42000");
}

TEST_F(DependentsTest, RebuiltTableTakesTheNameThatATriggerUses) {
  create_trigger("INSERT INTO cards (user_id) VALUES (new.id)");
  database_.run_all(
      {"CREATE TABLE rebuilt (user_id INT)", "CREATE TABLE texts (user_id TEXT)", "DROP TABLE cards"});
  expect_results({{"ALTER TABLE texts RENAME TO cards", "2BP01"},
                  {"ALTER TABLE users RENAME name TO login", "ALTER TABLE"},
                  {"ALTER TABLE users DROP login", "ALTER TABLE"},
                  {"ALTER TABLE events DROP id", "42P01"},
                  {"ALTER TABLE events RENAME id TO number", "42000"},
                  {"ALTER TABLE rebuilt RENAME TO cards", "ALTER TABLE"},
                  {"INSERT INTO events (id) VALUES (3)", "INSERT 0 1"},
                  {"SELECT * FROM cards", "3"}});
}

TEST_F(DependentsTest, ColumnCannotCaptureARowidWhileATableIsMissing) {
  create_trigger("DELETE FROM users WHERE rowid = new.id");
  database_.run_all(
      {"CREATE TRIGGER sibling AFTER INSERT ON events BEGIN DELETE FROM cards; END", "DROP TABLE cards"});
  expect_results({{"ALTER TABLE users RENAME name TO rowid", "42P01"},
                  {"ALTER TABLE users ADD rowid INT", "42P01"},
                  {"ALTER TABLE users RENAME name TO login", "ALTER TABLE"}});
}

TEST_F(DependentsTest, EnqueuedProcedureKeepsItsParameterTypes) {
  const auto define = [](const char* type) {
    return fmt::format("CREATE OR REPLACE PROCEDURE note(value {}) AS $$ SELECT 1 $$", type);
  };
  EXPECT_THROW(create_trigger("SELECT enqueue('note', new.paid_at)"), SqlException);
  create_trigger("SELECT enqueue('note', new.id)");
  expect_results({{define("DATE"), "2BP01"}, {define("INT"), "CREATE PROCEDURE"}});
  database_.run_all({"DROP TRIGGER on_event", define("DATE")});
  create_trigger("SELECT enqueue('note', new.paid_at)");
  expect_results({{define("TIMESTAMPTZ"), "2BP01"},
                  {define("DATE"), "CREATE PROCEDURE"},
                  {"DROP PROCEDURE note", "DROP PROCEDURE"},
                  {"CREATE TABLE other (id INT)", "CREATE TABLE"},
                  {define("TEXT"), "2BP01"},
                  {define("DATE"), "CREATE PROCEDURE"}});
}

TEST_F(DependentsTest, DefaultKeepsItsSequence) {
  database_.run_all({"CREATE TABLE invoices (id SERIAL, amount INT)",
                     "CREATE TABLE credits (id BIGINT DEFAULT nextval('public.invoices_id_seq'))"});
  expect_results(
      {{"DROP TABLE invoices", "2BP01"},
       {"ALTER TABLE invoices DROP COLUMN id", "2BP01"},
       {"DROP TABLE credits", "DROP TABLE"},
       {"ALTER TABLE invoices ADD COLUMN copy BIGINT DEFAULT nextval('invoices_id_seq')", "ALTER TABLE"},
       {"ALTER TABLE invoices DROP COLUMN id", "2BP01"},
       {"DROP TABLE invoices", "DROP TABLE"}});
}

}  // namespace
}  // namespace quorate::sql
