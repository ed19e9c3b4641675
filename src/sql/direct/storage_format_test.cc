// Enumerates what random statements seldom reach. Mode::kCompare checks each statement against SQLite.
#include <gtest/gtest.h>

#include "sql/direct/direct_statement.h"
#include "sqlite/sqlite_value.h"
#include "testing/direct_test_support.h"

namespace quorate::sql::direct {
namespace {

TEST(DirectDifferentialFormatTest, EveryPayloadSize) {
  const ScopedMode mode(Mode::kCompare);
  TestDatabase database;
  database.run_all(
      {"CREATE TABLE t (id BIGINT PRIMARY KEY, note TEXT)", "CREATE INDEX t_by_note ON t (note)"});
  get_thread_statistics() = {};
  // This passes the largest local payload, and each size of the last overflow page.
  for (int64_t size = 0; size < 5200; ++size)
    ASSERT_EQ(database.run("REPLACE INTO t VALUES ($1, $2)", {size % 8, std::string(size, 'x')}),
              "INSERT 0 1");
  EXPECT_EQ(get_thread_statistics().direct_count, 5200);
}

// One cursor scans the index while another deletes from it. The first statement has written its pages, so the
// scan is not on an unchanging version of them.
TEST(DirectDifferentialFormatTest, TwoCursorsOnAWrittenPage) {
  const ScopedMode mode(Mode::kCompare);
  TestDatabase database;
  database.run_all(
      {"CREATE TABLE t (id BIGINT PRIMARY KEY, parent BIGINT)", "CREATE INDEX t_by_parent ON t (parent)"});
  get_thread_statistics() = {};
  const Command command{"admin",
                        {{"WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < 2000) "
                          "INSERT INTO t SELECT i, i % 2 FROM n"},
                         {"DELETE FROM t WHERE id = 2 OR parent = 1"}}};
  EXPECT_EQ(summarize_result(database.execute(command).result), "DELETE 1001");
  EXPECT_EQ(get_thread_statistics().direct_count, 2);
}

// The translator converts most values before SQLite does, so these statements bypass it.
TEST(DirectDifferentialFormatTest, EveryAffinity) {
  const ScopedMode mode(Mode::kCompare);
  TestDatabase database;
  database.run_all({"CREATE TABLE t (i BIGINT, n NUMERIC(12, 2), x TEXT, u)"});
  storage::PageTransaction pages(database.store, database.store.open_installed_snapshot(),
                                 storage::PageTransaction::Purpose::kInstall, TestDatabase::kCacheBytes);
  TransactionContext context(pages, JournalMode::kOff);
  context.inputs.reset(&database.environment);
  context.connection.defer_transaction();
  const std::vector<Value> values = {Null(), 7,  int64_t{1} << 53, 7.0, 7.5, 0x1p63, "7", " 7e0 ",
                                     "7-1",  "", Blob{"7"}};
  get_thread_statistics() = {};
  for (const char* text :
       {"INSERT INTO t (i, n, u) VALUES (?1, ?1, ?1)", "INSERT INTO t (x) VALUES (?1)",
        "SELECT i = ?1, n < ?1, x = ?1, x > i, u >= i, CAST(u AS REAL) = ?1, u + ?1 FROM t"}) {
    const StatementHandle handle = context.connection.prepare_statement(text).handle;
    DirectStatement statement(context, handle.get());
    for (const Value& value : values) {
      const auto run_on_sqlite = [&](RowSink add_row) {
        bind_values(handle.get(), {&value, 1});
        uint64_t row_count = 0;
        for (std::vector<Datum> row; context.connection.step_statement(handle.get()); ++row_count) {
          row.resize(sqlite3_data_count(handle.get()));
          for (int index = 0; Datum & datum : row)
            datum = view_value(sqlite3_column_value(handle.get(), index++));
          add_row(row);
        }
        context.connection.reset_statement(handle.get());
        return row_count;
      };
      context.rows.begin_statement();
      statement.run_statement({&value, 1}, {[](auto) {}, [] {}, run_on_sqlite});
    }
  }
  EXPECT_EQ(get_thread_statistics().direct_count, 3 * values.size());
}

}  // namespace
}  // namespace quorate::sql::direct
