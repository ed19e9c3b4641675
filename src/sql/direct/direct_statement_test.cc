#include <gmock/gmock.h>

#include "base/sqlstate.h"
#include "dialect/updated_rows.h"
#include "sql/locks/lock_probe.h"
#include "testing/direct_test_support.h"
#include "testing/random_workload.h"

namespace quorate::sql::direct {
namespace {

using FallbackCounts = std::map<std::string, uint64_t>;

class DirectStatementTest : public testing::Test {
 protected:
  // Returns the number of statements that `action` runs, after checking that all stay on the direct path.
  static uint64_t count_direct_statements(const std::function<void()>& action) {
    get_thread_statistics() = {};
    action();
    EXPECT_EQ(get_thread_statistics().untranslated_count, 0);
    EXPECT_EQ(get_thread_statistics().fallback_counts, FallbackCounts());
    return get_thread_statistics().direct_count;
  }

  void create_numbers(int row_count) {
    database_.run_all(
        {"CREATE TABLE numbers (id BIGINT PRIMARY KEY, note TEXT)",
         fmt::format("WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < {}) "
                     "INSERT INTO numbers SELECT i, printf('%200d', i) FROM n",
                     row_count)});
  }

  const ScopedMode mode_{Mode::kCompare};
  TestDatabase database_;
};

TEST_F(DirectStatementTest, RunsTheLedger) {
  create_ledger(database_);
  const auto add_receipts = [&] {
    for (int64_t id = 0; id < 1000; ++id) {
      database_.run(
          "CALL add_receipt($1, $2, '2026-04-15', 'A merchant', $3, 1250, $4) WITH (request_id = $5)",
          {id % 10, id, fmt::format("category {}", id % 12), std::string(200, 'n'), fmt::to_string(id)});
    }
  };
  EXPECT_EQ(count_direct_statements(add_receipts), 3000);
  EXPECT_EQ(count_direct_statements([&] { database_.drain_jobs(); }), 20);
  const auto read_user = [&] {
    EXPECT_EQ(database_.read("SELECT receipt_count, total_cents FROM accounts WHERE user_id = $1", {3}),
              "100|125000");
    EXPECT_EQ(database_.read("SELECT sum(receipt_count) FROM summary_cache WHERE user_id = $1", {3}), "100");
    EXPECT_EQ(database_.read(
                  "SELECT receipt_id FROM receipts WHERE user_id = $1 ORDER BY receipt_id DESC LIMIT 2", {3}),
              "993;983");
  };
  EXPECT_EQ(count_direct_statements(read_user), 3);
}

TEST_F(DirectStatementTest, RunsAnApplicationsTypesInBlocks) {
  database_.run_all(
      {"CREATE TABLE customers (id UUID PRIMARY KEY DEFAULT gen_random_uuid(), email VARCHAR(80) UNIQUE)",
       "CREATE TABLE orders (id BIGSERIAL PRIMARY KEY, customer_id UUID REFERENCES customers ON DELETE "
       "CASCADE, "
       "price NUMERIC(12, 2), rate NUMERIC, details JSONB, created_at TIMESTAMPTZ DEFAULT now())",
       "CREATE INDEX orders_by_customer ON orders (customer_id, rate)"});
  const std::string id = database_.run("INSERT INTO customers (email) VALUES ('a@example.com') RETURNING id");
  const std::string details = fmt::format(R"({{"text": "{}"}})", std::string(9000, 'x'));
  const auto run_block = [&] {
    TestDatabase::Block block(database_);
    EXPECT_EQ(
        block.run(
            {"INSERT INTO orders (customer_id, price, rate, details) VALUES ($1, $2, $3, $4) RETURNING id",
             {},
             {id, "19.99", "0.070", details}}),
        "1");
    EXPECT_EQ(block.run({"UPDATE orders SET price = price * 2 WHERE customer_id = $1", {}, {id}}),
              "UPDATE 1");
    EXPECT_EQ(
        block.run(
            {"SELECT price, rate, length(details ->> 'text') FROM orders WHERE customer_id = $1", {}, {id}}),
        "39.98|0.070|9000");
    EXPECT_EQ(block.run({"DELETE FROM customers WHERE id = $1", {}, {id}}), "DELETE 1");
    EXPECT_EQ(block.commit(), "COMMIT");
  };
  EXPECT_EQ(count_direct_statements(run_block), 8);
  EXPECT_EQ(database_.read("SELECT count(*) FROM orders"), "0");
}

TEST_F(DirectStatementTest, FallbackRepeatsNoSideEffect) {
  database_.run_all({"CREATE TABLE t (id BIGSERIAL PRIMARY KEY, job BIGINT, note TEXT)",
                     "CREATE PROCEDURE nothing() AS $$ SELECT 1 $$"});
  get_thread_statistics() = {};
  const Execution execution =
      database_.execute({"admin",
                         {{"INSERT INTO t (note) VALUES ('kept')"},
                          {"INSERT INTO t (job, note) VALUES (enqueue('nothing'), 'short'), "
                           "(enqueue('nothing'), printf('%300000d', random() * 0)) "
                           "RETURNING id, job"}}});
  EXPECT_EQ(summarize_result(execution.result), "2|1;3|2");
  EXPECT_EQ(get_thread_statistics().fallback_counts, (FallbackCounts{{"large value", 1}}));
  EXPECT_EQ(database_.pending_job_count, 2);
  EXPECT_EQ(database_.read("SELECT id, length(note) FROM t"), "1|4;2|5;3|300000");
}

// SQLite skips the rest of an IN list once the key's prefix proves absent, and so the calls for those values.
TEST_F(DirectStatementTest, CallsTheSameFunctionsAsSqliteAfterAnInList) {
  database_.run_all({"CREATE TABLE tokens (user_id BIGINT, kind BIGINT, expires_at TIMESTAMPTZ)",
                     "CREATE INDEX tokens_by_user ON tokens (user_id, kind, expires_at)",
                     "INSERT INTO tokens VALUES (1, 1, now()), (1, 3, '2030-01-01'), (3, 1, now())"});
  const std::string query =
      "SELECT count(*) FROM tokens WHERE user_id = $1 AND kind IN (1, 2, 3) AND expires_at > now()";
  EXPECT_EQ(count_direct_statements(
                [&] { EXPECT_EQ(database_.read(query, {1}) + database_.read(query, {2}), "10"); }),
            2);
  EXPECT_EQ(database_.read("SELECT (" + query + "), fail('no')", {2}), sqlstate::kRaiseException);
}

// In both, an Integer instruction loads the address to which a subroutine returns.
TEST_F(DirectStatementTest, ReturnsToAnAddressThatIsAConstant) {
  database_.run_all({"CREATE TABLE t (id BIGINT PRIMARY KEY, part BIGINT)",
                     "CREATE INDEX t_by_part ON t (part)", "INSERT INTO t VALUES (1, 5), (2, 5), (3, 6)"});
  const auto read_all = [&] {
    EXPECT_EQ(database_.read("SELECT first_value(id) OVER (PARTITION BY part ORDER BY id) FROM t"), "1;1;3");
    EXPECT_EQ(database_.read(
                  "SELECT a.id, b.id FROM t a LEFT JOIN t b ON b.id = a.id + 2 OR b.part = a.id ORDER BY 1"),
              "1|3;2|NULL;3|NULL");
  };
  EXPECT_EQ(count_direct_statements(read_all), 2);
}

TEST_F(DirectStatementTest, InterruptOfAnEarlierStatementHasExpired) {
  create_numbers(20'000);
  set_mode(Mode::kOn);
  const std::string query = "SELECT id / 2.0::float8, note || 'x' IS NULL FROM numbers WHERE id = 1";
  ASSERT_EQ(database_.read(query), "0.5|0");
  database_.environment.on_interrupt_check = [] { throw SqlException(sqlstate::kQueryCanceled, "canceled"); };
  ASSERT_EQ(database_.read("SELECT count(*) FROM numbers"), sqlstate::kQueryCanceled);
  database_.environment.on_interrupt_check = nullptr;
  EXPECT_EQ(count_direct_statements([&] { EXPECT_EQ(database_.read(query), "0.5|0"); }), 1);
}

TEST_F(DirectStatementTest, FallbackStillLocksChangedRows) {
  create_numbers(2);
  LockProbe probe({std::make_shared<HeldLocks>(), std::make_shared<LockSet>(), /*locks_changed_rows=*/true});
  UpdatedRows updated_rows;
  database_.environment.lock_probe = &probe;
  database_.environment.updated_rows = &updated_rows;
  TestDatabase::Block block(database_);
  EXPECT_EQ(block.run({"UPDATE numbers SET note = $1", {}, {std::string(100'000, 'x')}}), "UPDATE 2");
  EXPECT_EQ(get_thread_statistics().fallback_counts["large value"], 1);
  EXPECT_EQ(probe.get_calls().size(), 2);
}

TEST_F(DirectStatementTest, LongStatementStopsAtAnInterrupt) {
  create_numbers(20'000);
  int check_count = 0;
  database_.environment.on_interrupt_check = [&] {
    if (++check_count == 10) throw SqlException(sqlstate::kQueryCanceled, "canceled");
  };
  const auto update_all = [&] {
    EXPECT_THAT([&] { database_.run("UPDATE numbers SET note = note || 'x'"); },
                testing::ThrowsMessage<SqlException>(testing::HasSubstr("canceled")));
  };
  EXPECT_EQ(count_direct_statements(update_all), 0);
  EXPECT_EQ(database_.read("SELECT max(length(note)) FROM numbers"), "200");
}

TEST_F(DirectStatementTest, LongStatementNeedsLittleMemory) {
  create_numbers(20'000);
  set_mode(Mode::kOn);
  database_.environment.max_working_memory_bytes = 512 * kKiB;
  EXPECT_EQ(count_direct_statements(
                [&] { EXPECT_EQ(database_.run("UPDATE numbers SET note = note || 'x'"), "UPDATE 20000"); }),
            1);
  EXPECT_EQ(check_integrity(database_, "numbers"), "ok");
}

TEST_F(DirectStatementTest, KeepsPagesThatTheCacheEvictsMeanwhile) {
  create_numbers(5000);
  database_.write_checkpoint();
  // Each check evicts every page and lets the next ones be cached, so that their buffers are reused.
  database_.environment.on_interrupt_check = [&] {
    for (const size_t byte_count : {TestDatabase::kCacheBytes, TestDatabase::kCacheBytes, size_t{0}})
      database_.store.withhold_memory(byte_count);
  };
  const auto read_all = [&] {
    // Without the hint, SQLite would take over, to cache the rows of b.
    EXPECT_EQ(
        database_.read("SELECT count(*) FROM numbers a JOIN numbers b NOT INDEXED ON b.id = 5001 - a.id "
                       "WHERE a.note < b.note"),
        "2500");
  };
  EXPECT_EQ(count_direct_statements(read_all), 1);
}

// One database has every plan and page cached. The other has neither.
TEST_F(DirectStatementTest, WritesTheSamePagesWhateverIsCached) {
  set_mode(Mode::kOn);
  RandomWorkload workload(/*seed=*/100);
  TestDatabase cold;
  cold.store.withhold_memory(TestDatabase::kCacheBytes);
  for (const std::string& text : workload.get_definitions()) ASSERT_EQ(cold.run(text), database_.run(text));
  for (int count = 0; count < 1000; ++count) {
    const auto purpose = static_cast<RandomWorkload::Purpose>(count < 500 ? 0 : workload.draw(4));
    const Command command{"admin", {workload.draw_statement(purpose), workload.draw_statement(purpose)}};
    if (count % 10 == 0) {
      cold.write_checkpoint();
      cold.executor = std::make_unique<Executor>();
    }
    ASSERT_EQ(cold.execute(command).digest, database_.execute(command).digest);
    ASSERT_EQ(cold.written_page_count, database_.written_page_count) << command.statements[0].text;
    ASSERT_EQ(cold.used_page_count, database_.used_page_count) << command.statements[0].text;
  }
}

}  // namespace
}  // namespace quorate::sql::direct
