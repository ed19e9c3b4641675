// Replays seeded logs with a new thread and connection for each entry, as after a restart at every index. The
// original runs on one connection, between executions that are interrupted or discarded.
//
// For other logs: sql_test --gtest_filter='*ColdReplay*' --gtest_shuffle --gtest_repeat=100
#include <gmock/gmock.h>

#include <future>
#include <random>

#include "base/codec.h"
#include "base/sqlstate.h"
#include "testing/test_database.h"

namespace quorate::sql {
namespace {

constexpr int kSeedCount = 10;
constexpr int kEntryCount = 400;

using Texts = std::vector<std::string_view>;

// A placeholder stands for one of its texts, which may use the placeholders after it.
const std::vector<std::pair<std::string_view, Texts>> kPlaceholders = {
    {"{where}",
     {"id = {n}", "id > {n}", "true", "amount < {number}", "note ~* '^[[:alpha:]]'", "note LIKE 'a%'",
      "id IN (SELECT id FROM {table})", "parent_id IS NULL", "random() < 0.5", "id = {n} OR amount = {n}"}},
    {"{returning}", {"", "", " RETURNING *", " RETURNING id, {text}", " WITH (request_id = 'r{n}')"}},
    {"{text}",
     {"'a{n}'", "upper('é{n}')", "char(0)", "now()::text", "gen_random_uuid()::text", "hex(randomblob(4))",
      "({number})::text", "date_trunc('day', now())::text", "json_array({n}, 'a')::text", "NULL",
      "(SELECT string_agg(note, ',') FROM {table})", "job_state({n})"}},
    {"{number}",
     {"{n}", "-{n}", "{n}.5", "10 / ({n} - 1)", "random() * 9", "exp({n}::float8)", "changes()",
      "last_insert_rowid()", "(SELECT count(*) FROM {table})", "(SELECT max(amount) FROM {table})"}},
    // From many rows in a page to chains of overflow pages.
    {"{body}", {"printf('%.*c', {n}0, 'a')", "printf('%.*c', {n}00, 'b')", "printf('%.*c', {n}000, 'c')"}},
    {"{table}", {"parents", "children", "leaves"}},
    {"{n}", {"1", "2", "3", "4", "5", "6", "7"}}};

const Texts kSchema = {
    R"(CREATE TABLE IF NOT EXISTS parents (id SERIAL PRIMARY KEY, amount NUMERIC(9, 2) CHECK (amount > -5),
         parent_id INT REFERENCES parents ON UPDATE CASCADE ON DELETE SET NULL, note TEXT))",
    R"(CREATE TABLE IF NOT EXISTS children (id INTEGER PRIMARY KEY AUTOINCREMENT, amount FLOAT,
         parent_id INT REFERENCES parents ON UPDATE CASCADE ON DELETE RESTRICT, note TEXT DEFAULT 'none'))",
    R"(CREATE TABLE IF NOT EXISTS leaves (id INT PRIMARY KEY DEFAULT 1, amount BIGINT, note VARCHAR(40),
         parent_id INT REFERENCES children DEFERRABLE INITIALLY DEFERRED) WITHOUT ROWID)",
    "CREATE TABLE IF NOT EXISTS audit (note TEXT, at TIMESTAMPTZ DEFAULT now())",
    "CREATE TABLE files (id BIGINT PRIMARY KEY, body TEXT)",
    "CREATE INDEX files_by_body ON files (body)",
    "CREATE PROCEDURE add_note(n INTEGER) AS $$ INSERT INTO audit (note) VALUES ((10 / (:n - 1))::text) $$"};

const Texts kSchemaChanges = {
    "CREATE INDEX index_{n} ON {table} (lower(note))",
    "CREATE UNIQUE INDEX index_{n} ON {table} (amount) WHERE amount > {n}",
    "DROP INDEX index_{n}",
    "ALTER TABLE {table} ADD COLUMN extra_{n} INT DEFAULT {n}",
    "ALTER TABLE {table} DROP COLUMN extra_{n}",
    "ALTER TABLE {table} RENAME COLUMN extra_{n} TO extra_{n}",
    "CREATE VIEW summary AS SELECT note, count(*) AS n FROM {table} WHERE {where} GROUP BY note",
    "DROP VIEW summary",
    "CREATE TRIGGER trigger_{n} AFTER INSERT ON {table} BEGIN INSERT INTO audit (note) VALUES ({text}); END",
    "CREATE TRIGGER trigger_{n} AFTER DELETE ON {table} BEGIN SELECT enqueue('add_note', old.id); END",
    "CREATE TRIGGER trigger_1 BEFORE UPDATE ON {table} WHEN new.id = 6 BEGIN SELECT RAISE(ABORT, 'no'); END",
    "DROP TRIGGER trigger_{n}",
    "CREATE TABLE staging AS SELECT * FROM {table}",
    "DROP TABLE staging",
    "CREATE PROCEDURE change() AS $$ UPDATE {table} SET note = {text} WHERE {where} RETURNING id $$",
    "DROP PROCEDURE change",
    "CREATE USER user_{n} PASSWORD 'secret'",
    "DROP USER user_{n}",
    "ANALYZE",
    "REINDEX {table}"};

const Texts kStatements = {
    "INSERT INTO {table} (amount, note) VALUES ({number}, {text}){returning}",
    "INSERT INTO {table} (id, parent_id, amount) VALUES ({n}, {n}, {number}), ({n}0, NULL, {n}){returning}",
    "INSERT INTO {table} (id, note) VALUES ({n}, {text}) ON CONFLICT (id) DO UPDATE SET note = excluded.note",
    "INSERT INTO {table} (id, note) SELECT id + {n}, note FROM {table} WHERE {where} ON CONFLICT DO NOTHING",
    "INSERT OR ROLLBACK INTO {table} (id) VALUES ({n})",
    "INSERT OR FAIL INTO {table} (id) VALUES ({n}1), ({n})",
    "REPLACE INTO {table} (id, note) VALUES ({n}, {text}){returning}",
    "UPDATE {table} SET amount = {number}, note = {text} WHERE {where}{returning}",
    "UPDATE {table} SET id = id + {n} WHERE {where}{returning}",
    "UPDATE {table} SET parent_id = {n} WHERE {where}{returning}",
    "DELETE FROM {table} WHERE {where}{returning}", "INSERT INTO audit (note) VALUES (char(0))",
    "INSERT INTO audit (at) VALUES ({text})", "TRUNCATE audit", "INSERT INTO files VALUES ({n}{n}, {body})",
    "UPDATE files SET body = {body} WHERE id = {n}{n}", "DELETE FROM files WHERE id = {n}{n}",
    "DELETE FROM files WHERE id % {n} = 0",
    // These outgrow SQLite's cache, which then writes pages before the commit.
    "REPLACE INTO files SELECT i * {n}, {body} FROM generate_series(1, {n}0) i",
    "UPDATE files SET body = {body} WHERE id % {n} = 0", "UPDATE files SET id = id * {n} + 1, body = {body}",
    "SELECT * FROM {table} WHERE {where}", "SELECT {number}, {text}", "SELECT * FROM summary",
    "SELECT note, sum(amount) OVER (ORDER BY id) FROM {table} WHERE {where} LIMIT {n}",
    "SELECT * FROM pragma_table_info('{table}')", "SELECT name, sql FROM sqlite_schema",
    "EXPLAIN QUERY PLAN DELETE FROM {table} WHERE {where}",
    "EXPLAIN QUERY PLAN SELECT * FROM summary JOIN {table} USING (note)",
    "SELECT setval('parents_id_seq', {n}00)", "SELECT nextval('parents_id_seq')",
    "CREATE PROCEDURE read_{n}() AS $$ SELECT {number} $$", "DROP PROCEDURE read_{n}", "CALL change()",
    "CALL add_note({n}) WITH (request_id = 'call{n}')",
    "SELECT enqueue('add_note', {n}), enqueue_unique('change')", "SELECT retry_job({n}), delete_job({n})",
    "SELECT * FROM quorate_jobs"};

const Texts kTimeZones = {"", "America/New_York", "Asia/Kolkata"};

class ColdReplayTest : public testing::TestWithParam<int> {
 protected:
  void SetUp() override {
    for (const std::string_view text : kSchema) ASSERT_TRUE(commit_command({"admin", {{std::string(text)}}}));
  }

  // Each returns whether the entry succeeded.
  bool commit_command(const Command& command) {
    std::string texts;
    for (const Statement& statement : command.statements) texts += statement.text + "; ";
    SCOPED_TRACE(texts);
    return commit_entry([&](TestDatabase& database) { return database.execute(command); });
  }

  bool commit_entry(const std::function<Execution(TestDatabase&)>& execute) {
    cold_.environment = warm_.environment;  // Stands for the logged inputs.
    const Execution expected = execute(warm_);
    cold_.logged_pages = warm_.last_reserved_pages;
    const Execution actual = std::async(std::launch::async, [&] {
                               cold_.executor = std::make_unique<Executor>();
                               return execute(cold_);
                             }).get();
    EXPECT_EQ(summarize_execution(actual), summarize_execution(expected));
    EXPECT_EQ(actual.digest, expected.digest);
    EXPECT_EQ(cold_.last_page_hash, warm_.last_page_hash);
    EXPECT_EQ(cold_.environment.calls, warm_.environment.calls);
    return !expected.result.error;
  }

  bool commit_job() {
    const auto record = warm_.environment.records.lower_bound(make_pending_job_key(0));
    if (record == warm_.environment.records.end() || record->first[0] != kPendingJobKind) return false;
    const int64_t job_id = decode_pending_job_header(record->first, record->second).id;
    return commit_entry([&](TestDatabase& database) { return database.execute_job(job_id); });
  }

  // Stands for an attempt that conflicts, times out or is cancelled.
  void discard_execution(const Command& command) {
    TestEnvironment environment = warm_.environment;
    environment.on_interrupt_check = [remaining_count = draw_number(6)]() mutable {
      if (remaining_count-- == 0) throw SqlException(sqlstate::kQueryCanceled, "interrupted");
    };
    storage::PageTransaction pages(warm_.store, warm_.store.open_installed_snapshot(),
                                   storage::PageTransaction::Purpose::kInstall, TestDatabase::kCacheBytes);
    try {
      warm_.store.abandon(warm_.executor->execute_command(pages, environment, command).pages);
    } catch (const SqlException& exception) {
      EXPECT_EQ(exception.get_error().sqlstate, sqlstate::kQueryCanceled);
    }
  }

  Command generate_batch() {
    Command command{.user = "admin"};
    for (size_t count = draw_number(3) == 0 ? 3 : 1; count > 0; --count)
      command.statements.push_back(
          {.text = generate_text(), .time_zone = std::string(draw_text(kTimeZones))});
    return command;
  }

  // Its COMMIT gets the inputs that its statements had.
  Command generate_block() {
    const TestEnvironment environment = warm_.environment;
    TestDatabase::Block block(warm_);
    block.run("INSERT INTO audit (note) VALUES ('block')");
    block.run("SAVEPOINT attempt");
    block.run(generate_text());
    block.run("ROLLBACK TO attempt");
    block.run(generate_text());
    warm_.environment = environment;
    return block.get_command();
  }

  size_t draw_number(size_t count) { return random_() % count; }

 private:
  static std::string summarize_execution(const Execution& execution) {
    const CommandResult& result = execution.result;
    return result.error || !result.statements.empty() ? summarize_result(result) : "";
  }

  std::string_view draw_text(const Texts& texts) { return texts[draw_number(texts.size())]; }

  std::string generate_text() {
    std::string text(draw_text(draw_number(5) == 0 ? kSchemaChanges : kStatements));
    for (const auto& [placeholder, texts] : kPlaceholders) {
      for (size_t offset = 0; (offset = text.find(placeholder)) != std::string::npos;)
        text.replace(offset, placeholder.size(), draw_text(texts));
    }
    return text;
  }

  std::mt19937 random_{static_cast<uint32_t>(
      GetParam() +
      (GTEST_FLAG_GET(shuffle) ? kSeedCount * testing::UnitTest::GetInstance()->random_seed() : 0))};
  TestDatabase warm_;
  TestDatabase cold_;
};

TEST_P(ColdReplayTest, EachEntryHasTheSameDigestPagesAndInputs) {
  int success_count = 0;
  for (int entry = 0; entry < kEntryCount && !HasFailure(); ++entry) {
    if (draw_number(3) == 0) discard_execution(draw_number(4) == 0 ? generate_block() : generate_batch());
    const size_t kind = draw_number(10);
    success_count +=
        kind == 0 ? commit_job() : commit_command(kind < 4 ? generate_block() : generate_batch());
  }
  EXPECT_GT(success_count, kEntryCount / 4);
}

INSTANTIATE_TEST_SUITE_P(Seeds, ColdReplayTest, testing::Range(0, kSeedCount));

}  // namespace
}  // namespace quorate::sql
