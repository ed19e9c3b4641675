#include <absl/strings/str_join.h>
#include <absl/strings/str_split.h>
#include <gmock/gmock.h>
#include <sqlite3.h>

#include <random>

#include "base/codec.h"
#include "base/sqlstate.h"
#include "sqlite/sqlite_value.h"
#include "testing/test_database.h"

namespace quorate::sql {
namespace {

constexpr const char* kSchema[] = {
    "CREATE TABLE parent (id INTEGER PRIMARY KEY, name TEXT UNIQUE, amount INTEGER CHECK (amount < 900))",
    R"(CREATE TABLE child (parent_id INTEGER REFERENCES parent ON DELETE CASCADE ON UPDATE CASCADE,
         rank INTEGER, body TEXT, PRIMARY KEY (parent_id, rank)) WITHOUT ROWID)",
    "CREATE TABLE audit (parent_id INTEGER, amount INTEGER)",
    "CREATE TRIGGER log AFTER UPDATE ON parent BEGIN INSERT INTO audit VALUES (NEW.id, NEW.amount); END"};

// In each, {0} and {1} are small numbers, and {2} is a larger one.
constexpr const char* kPortableStatements[] = {
    "INSERT INTO parent (name, amount) VALUES ('n{0}', {2}) RETURNING id",
    "INSERT OR IGNORE INTO parent VALUES ({0}, 'n{1}', {2}), ({1}, 'm{0}', 1)",
    "REPLACE INTO parent VALUES ({0}, 'n{1}', {2})",
    "INSERT INTO child VALUES ({0}, {1}, hex(zeroblob({2} * 5))) ON CONFLICT DO UPDATE SET body = 'short'",
    "INSERT INTO child SELECT id, {2}, name FROM parent WHERE id > {0}",
    "UPDATE parent SET amount = amount + {0} WHERE id % 3 = {1} % 3",
    "UPDATE parent SET id = {0} WHERE id = {1}",
    "DELETE FROM parent WHERE id = {0}",
    "DELETE FROM audit WHERE amount < {2}",
    "SELECT parent_id, count(*), sum(length(body)) FROM child GROUP BY 1 ORDER BY 1",
    "SELECT * FROM parent ORDER BY id",
    "SELECT count(*), sum(amount) FROM audit"};

constexpr const char* kQuorateStatements[] = {
    "INSERT INTO audit SELECT parent_id, (random() * 10)::int FROM child WHERE rank > {2} LIMIT 5",
    "UPDATE parent SET name = datetime('now') || gen_random_uuid() WHERE id = {0} WITH (request_id = '{0}')",
    "SELECT enqueue_unique('touch', {0}), job_state({1})",
    "CALL touch({0}) WITH (request_id = '{2}')",
    "SELECT retry_job(id) FROM quorate_jobs WHERE state = 'failed'",
    "SELECT last_insert_rowid(), changes()",
    "SELECT * FROM (SELECT 1 a, 1 a, 1 a, 1 a, 1 a, 1 a, 1 a)",
    "SELECT * FROM sqlite_schema",
    "INSERT INTO objects SELECT * FROM sqlite_schema",
    "SELECT rootpage FROM sqlite_schema JOIN (SELECT {0} AS rootpage) USING (rootpage)",
    "SELECT rootpage FROM (SELECT 0 AS rootpage) NATURAL FULL JOIN sqlite_schema"};

constexpr const char* kSchemaStatements[] = {"ANALYZE", "CREATE INDEX by_rank ON child (rank)",
                                             "DROP INDEX by_rank", "CREATE TABLE copy AS SELECT * FROM audit",
                                             "DROP TABLE copy"};

std::string draw_statement(std::mt19937& random, std::span<const char* const> templates) {
  const char* text = templates[random() % templates.size()];
  const std::array numbers{random() % 20, random() % 20, random() % 1000};
  return fmt::format(fmt::runtime(text), numbers[0], numbers[1], numbers[2]);
}

std::string draw_any_statement(std::mt19937& random) {
  const auto choice = random() % 30;
  if (choice == 0) return draw_statement(random, kSchemaStatements);
  return choice < 12 ? draw_statement(random, kQuorateStatements)
                     : draw_statement(random, kPortableStatements);
}

class PlainSqlite {
 public:
  PlainSqlite() {
    sqlite3_open(":memory:", &handle_);
    run("PRAGMA foreign_keys = ON");
  }
  ~PlainSqlite() { sqlite3_close(handle_); }

  // Returns nullopt on an error.
  std::optional<std::vector<Value>> run(const std::string& text) {
    sqlite3_stmt* statement = nullptr;
    if (sqlite3_prepare_v2(handle_, text.c_str(), -1, &statement, nullptr) != SQLITE_OK) return std::nullopt;
    std::vector<Value> values;
    while (sqlite3_step(statement) == SQLITE_ROW) {
      for (int index = 0; index < sqlite3_column_count(statement); ++index) {
        values.push_back(copy_value(sqlite3_column_value(statement, index)));
      }
    }
    return sqlite3_finalize(statement) == SQLITE_OK ? std::optional(values) : std::nullopt;
  }

 private:
  sqlite3* handle_ = nullptr;
};

struct SeededTest : testing::TestWithParam<uint32_t> {
  void SetUp() override {
    for (const char* text : kSchema) {
      database.run_all({text});
      ASSERT_TRUE(reference.run(text));
    }
  }

  std::mt19937 random{GetParam()};
  TestDatabase database;
  PlainSqlite reference;
};
INSTANTIATE_TEST_SUITE_P(Seeds, SeededTest, testing::Range(0U, 4U));

TEST_P(SeededTest, CommandsMatchPlainSqlite) {
  for (int round = 0; round < 1000; ++round) {
    Command command{.user = "admin", .is_block = random() % 2 == 0};
    for (size_t count = 1 + random() % 3; count > 0; --count) {
      command.statements.push_back({draw_statement(random, kPortableStatements)});
    }
    const CommandResult result = database.execute(command).result;
    reference.run("BEGIN");
    for (size_t index = 0; index < command.statements.size(); ++index) {
      const auto expected = reference.run(command.statements[index].text);
      ASSERT_EQ(expected.has_value(), index < result.statements.size()) << command.statements[index].text;
      if (!expected) break;
      ASSERT_EQ(result.statements[index].values, *expected) << command.statements[index].text;
    }
    reference.run(result.error ? "ROLLBACK" : "COMMIT");
  }
}

TEST_P(SeededTest, InteractiveBlocksMatchPlainSqlite) {
  for (int round = 0; round < 200; ++round) {
    TestDatabase::Block block(database, &database.reader);
    const auto run_on_both = [&](const std::string& text) {
      block.run(text);
      return reference.run(text).has_value();
    };
    reference.run("BEGIN");
    run_on_both("SAVEPOINT a");
    for (int count = 0; count < 6; ++count) {
      if (random() % 2 == 0) run_on_both("SAVEPOINT a");
      if (!run_on_both(draw_statement(random, kPortableStatements)) || random() % 5 == 0)
        run_on_both("ROLLBACK TO a");
    }
    reference.run("COMMIT");
    ASSERT_EQ(block.commit(), "COMMIT");
    for (const std::string table : {"parent", "child", "audit"}) {
      const std::string query = "SELECT * FROM " + table;
      ASSERT_EQ(database.execute({"admin", {{query}}}).result.statements.at(0).values, reference.run(query));
    }
  }
}

// Replaces a few words by words of other statements.
std::string mutate_statement(std::mt19937& random, const std::string& text) {
  std::vector<std::string> words = absl::StrSplit(text, ' ');
  for (size_t count = 1 + random() % 2; count > 0; --count) {
    const std::vector<std::string> donors = absl::StrSplit(draw_any_statement(random), ' ');
    words[random() % words.size()] = donors[random() % donors.size()];
  }
  return absl::StrJoin(words, " ");
}

// One replica keeps its connection. The other has other page numbers, and a new connection each time.
TEST_P(SeededTest, DigestIgnoresHistoryAndPageNumbers) {
  TestDatabase warm;
  TestDatabase cold;
  warm.run_all({"CREATE TABLE padding AS SELECT zeroblob(0) AS a"});
  cold.run_all({"CREATE TABLE padding AS SELECT zeroblob(100000) AS a"});
  for (TestDatabase* replica : {&warm, &cold}) {
    for (const char* text : kSchema) replica->run_all({text});
    replica->run_all({"DROP TABLE padding"});
    replica->run_all(
        {"CREATE PROCEDURE touch(id INTEGER) AS $$ "
         "UPDATE parent SET amount = amount + (random() * 500)::int WHERE id = :id $$",
         "CREATE TABLE objects (a TEXT, b TEXT, c TEXT, rootpage INT, d TEXT)"});
  }
  for (int round = 0; round < 1000; ++round) {
    Command command{.user = "admin", .is_block = random() % 4 == 0};
    for (size_t count = 1 + random() % 2; count > 0; --count) {
      const std::string text = draw_any_statement(random);
      command.statements.push_back({random() % 4 == 0 ? mutate_statement(random, text) : text});
    }
    SCOPED_TRACE(command.statements.front().text + "; " + command.statements.back().text);
    cold.executor = std::make_unique<Executor>();
    const auto execute = [&](TestDatabase& replica) {
      return round % 5 == 0 ? replica.execute_job(round / 20) : replica.execute(command);
    };
    const Execution first = execute(warm);
    const Execution second = execute(cold);
    ASSERT_EQ(encode(first.result), encode(second.result));
    ASSERT_EQ(first.digest, second.digest);
    ASSERT_EQ(warm.environment.calls, cold.environment.calls);
  }
}

TEST(DigestTest, CoversEveryKindOfEffect) {
  const auto compute_digest = [](const std::string& text, uint8_t seed) {
    TestDatabase database;
    database.run_all({"CREATE TABLE t (a INTEGER)", "CREATE TABLE k (a BIGINT PRIMARY KEY) WITHOUT ROWID",
                      "CREATE PROCEDURE p(a BIGINT) AS $$ SELECT 1 $$",
                      fmt::format("INSERT INTO t (rowid) VALUES ({})", seed),
                      fmt::format("INSERT INTO k VALUES ({})", seed)});
    database.environment.seed[1] = seed;
    return database.execute({"admin", {{fmt::format(fmt::runtime(text), seed)}}}).digest;
  };
  for (const char* text :
       {"INSERT INTO k VALUES (random() * 1e15)", "INSERT INTO t VALUES (1)", "DELETE FROM t",
        "DELETE FROM k", "UPDATE k SET a = 9", "SELECT enqueue('p', (random() * 1e15)::bigint)",
        "SELECT random()", "CREATE TABLE u AS SELECT random() AS a", "CREATE INDEX i{} ON t (a)"}) {
    EXPECT_EQ(compute_digest(text, 1), compute_digest(text, 1)) << text;
    EXPECT_NE(compute_digest(text, 1), compute_digest(text, 2)) << text;
  }
}

TEST(DeterminismTest, ClockAndRandomValuesComeFromEnvironmentOnDemand) {
  TestDatabase database;
  database.run_all(
      {"CREATE TABLE t (a TIMESTAMPTZ DEFAULT now(), b TEXT DEFAULT (datetime('now')), "
       "c UUID DEFAULT gen_random_uuid(), d BYTEA DEFAULT (randomblob(8)))"});
  EXPECT_THAT(database.environment.calls, testing::IsEmpty());
  EXPECT_EQ(database.run("INSERT INTO t DEFAULT VALUES RETURNING a, b, substr(c::text, 15, 1), length(d)"),
            "2026-04-15 23:30:00.25|2026-04-15 23:30:00|4|8");
  EXPECT_THAT(database.environment.calls, testing::UnorderedElementsAre("time", "seed"));
}

TEST(DeterminismTest, CountersDoNotOutliveCommand) {
  TestDatabase database;
  database.run_all({"CREATE TABLE t (a INTEGER)"});
  const Command command{"admin",
                        {{"INSERT INTO t VALUES (5), (6)"}, {"SELECT last_insert_rowid(), changes()"}}};
  EXPECT_EQ(summarize_result(database.execute(command).result), "2|2");
  EXPECT_EQ(database.run("SELECT last_insert_rowid()"), sqlstate::kObjectNotInPrerequisiteState);
  EXPECT_EQ(database.run("SELECT changes()"), sqlstate::kObjectNotInPrerequisiteState);

  database.run_all({"CREATE TABLE s (id SERIAL PRIMARY KEY)"});
  const Command serial{"admin", {{"INSERT INTO s DEFAULT VALUES"}, {"SELECT last_insert_rowid()"}}};
  EXPECT_EQ(summarize_result(database.execute(serial).result), sqlstate::kObjectNotInPrerequisiteState);
}

TEST(DeterminismTest, NoKeyIsAssignedAfterLargestRowid) {
  TestDatabase database;
  database.run_all({"CREATE TABLE t (id INTEGER PRIMARY KEY, a INTEGER) STRICT"});
  // Only a trigger can give some keys of one INSERT and omit others.
  database.run_all(
      {"CREATE TABLE source (i BIGINT)",
       "CREATE TRIGGER fill AFTER INSERT ON source BEGIN INSERT INTO t VALUES (new.i, 1), (NULL, 2); END"});
  EXPECT_EQ(database.run("INSERT INTO source VALUES (9223372036854775807)"),
            sqlstate::kNumericValueOutOfRange);
  EXPECT_EQ(database.run("INSERT INTO t VALUES (9223372036854775807, 1), (0, 2)"), "INSERT 0 2");
  EXPECT_EQ(database.run("INSERT INTO t (a) VALUES (3)"), sqlstate::kNumericValueOutOfRange);
  EXPECT_EQ(database.run("INSERT INTO t VALUES (5000000000, 4)"), "INSERT 0 1");
  database.run_all({"UPDATE t SET a = 5", "DELETE FROM t WHERE id = 9223372036854775807"});
  EXPECT_EQ(database.run("INSERT INTO t (a) VALUES (6) RETURNING id"), "5000000001");
}

TEST(DeterminismTest, DigestCoversAnErrorsCodeButNotItsWording) {
  const auto compute_digest = [](const std::string& text) {
    return TestDatabase().execute({"admin", {{text}}}).digest;
  };
  EXPECT_EQ(compute_digest("DELETE FROM first_missing"), compute_digest("DELETE FROM second_missing"));
  EXPECT_NE(compute_digest("DELETE FROM first_missing"), compute_digest("SELECT missing_column"));
}

TEST(DeterminismTest, LackOfMemoryIsNeverResult) {
  TestDatabase database;
  database.environment.on_interrupt_check = [] { throw std::bad_alloc(); };
  const std::string text =
      "WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n) SELECT max(i) FROM n";
  EXPECT_THROW(database.execute({"admin", {{text}}}), SqlException);
}

TEST(DeterminismTest, StorageErrorIsNeverResult) {
  TestDatabase database;
  database.environment.on_interrupt_check = [] { throw StorageError("injected"); };
  EXPECT_THROW(
      database.run("WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n) SELECT max(i) FROM n"),
      StorageError);
}

}  // namespace
}  // namespace quorate::sql
