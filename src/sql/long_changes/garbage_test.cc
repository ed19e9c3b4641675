#include <gtest/gtest.h>

#include <random>

#include "sql/long_changes/steps.h"
#include "testing/test_database.h"

namespace quorate::sql {
namespace {

std::string format_insert(std::string_view table, int row_count, std::string_view values) {
  return fmt::format(
      "WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < {}) INSERT INTO {} SELECT {} "
      "FROM n",
      row_count, table, values);
}

// Has overflow pages below the leaves and the interior pages of its trees.
void fill_table(TestDatabase& database, int row_count = 3000) {
  database.run_all(
      {format_insert("t", row_count, "i, i || repeat('k', i % 7 * 400), repeat('v', i % 5 * 3000)")});
}

// Returns the number of steps.
int free_all_garbage(TestDatabase& database) {
  int step_count = 0;
  for (; decode_step_result<PendingChanges>(
             database.execute({"admin", {make_step_statement(ListPendingChanges())}}).result.statements.at(0))
             .has_garbage;
       ++step_count) {
    const int64_t earlier_page_count = database.used_page_count;
    EXPECT_FALSE(database.execute({"admin", {make_step_statement(FreeGarbage())}}).result.error);
    EXPECT_LE(earlier_page_count - database.used_page_count, 256);
  }
  return step_count;
}

class GarbageTest : public testing::TestWithParam<const char*> {
 protected:
  GarbageTest() {
    create_table();
    // The first large statement creates the garbage table.
    fill_table(database_, 300);
    database_.run_all({"TRUNCATE t"});
    free_all_garbage(database_);
    empty_page_count_ = database_.used_page_count;
    fill_table(database_);
  }

  void create_table() {
    database_.run_all(
        {fmt::format("CREATE TABLE t (id BIGINT PRIMARY KEY, name TEXT UNIQUE, body TEXT) {}", GetParam()),
         "CREATE INDEX by_name ON t (name, id)"});
  }

  // `statement` must write few pages, and leave most for the steps to free.
  void run_detaching(const std::string& statement) {
    const int64_t written_page_count = database_.written_page_count;
    const int64_t used_page_count = database_.used_page_count;
    database_.run_all({statement});
    EXPECT_LT(database_.written_page_count - written_page_count, 30) << statement;
    EXPECT_LT(used_page_count - database_.used_page_count, 30) << statement;
  }

  TestDatabase database_;
  int64_t empty_page_count_ = 0;
};

TEST_P(GarbageTest, EachFormOfTruncateFreesExactlyTheRowsPages) {
  database_.run_all({"CREATE PROCEDURE empty_table() AS $$ TRUNCATE t; $$", "CREATE TABLE u (id INTEGER)",
                     "CALL empty_table()"});
  free_all_garbage(database_);
  const int64_t empty_page_count = database_.used_page_count;
  for (const char* statement :
       {"TRUNCATE t", "TRUNCATE u, t", "TRUNCATE t RESTART IDENTITY", "CALL empty_table()"}) {
    fill_table(database_);
    run_detaching(statement);
    EXPECT_EQ(database_.read("SELECT count(*) FROM t INDEXED BY by_name WHERE name > ''"), "0");
    EXPECT_GT(free_all_garbage(database_), 10);
    EXPECT_EQ(database_.used_page_count, empty_page_count) << statement;
  }
}

TEST_P(GarbageTest, DropsFreeExactlyTheirPages) {
  run_detaching("DROP INDEX by_name");
  run_detaching("ALTER TABLE t DROP CONSTRAINT t_name_key");
  EXPECT_GT(free_all_garbage(database_), 10);
  EXPECT_EQ(database_.read("SELECT count(*), sum(length(body)) FROM t"), "3000|18000000");
  run_detaching("DROP TABLE t");
  create_table();
  free_all_garbage(database_);
  EXPECT_NEAR(database_.used_page_count, empty_page_count_, 1);  // The catalog may have split a page.
}

TEST_P(GarbageTest, RollbackKeepsTheRows) {
  const int64_t used_page_count = database_.used_page_count;
  TestDatabase::Block block(database_);
  for (const char* statement : {"TRUNCATE t", "DROP TABLE t"}) {
    block.run("SAVEPOINT s");
    EXPECT_EQ(block.run(statement).substr(0, 4), std::string(statement, 4));
    block.run("ROLLBACK TO s");
    EXPECT_EQ(block.run("SELECT count(*) FROM t"), "3000");
  }
  EXPECT_EQ(block.commit(), "COMMIT");
  EXPECT_TRUE(database_.execute({"admin", {{"TRUNCATE t"}, {"SELECT 1 / 0"}}}).result.error);
  EXPECT_EQ(free_all_garbage(database_), 0);
  EXPECT_EQ(database_.used_page_count, used_page_count);
  EXPECT_EQ(database_.read("SELECT count(*), sum(length(body)) FROM t"), "3000|18000000");
}

// The steps free pages that the writes between them use again.
TEST_P(GarbageTest, ReplicasHaveEqualPagesUnderRandomWrites) {
  std::mt19937 random(1);
  TestDatabase master;
  TestDatabase follower;
  const auto run_on_both = [&](const Command& command) {
    const Execution execution = master.execute(command);
    ASSERT_FALSE(execution.result.error) << execution.result.error->message;
    follower.logged_pages = master.last_reserved_pages;
    follower.executor = std::make_unique<Executor>();
    ASSERT_EQ(follower.execute(command).digest, execution.digest);
    ASSERT_EQ(follower.last_page_hash, master.last_page_hash);
  };
  run_on_both({"admin",
               {{fmt::format("CREATE TABLE t (id BIGINT PRIMARY KEY, body TEXT) {}", GetParam())},
                {"CREATE INDEX by_length ON t (length(body))"}}});
  int row_count = 0;
  const auto draw_insert = [&] {
    const int count = 1 + static_cast<int>(random() % 200);
    return Statement{format_insert(
        "t", count, fmt::format("i + {}, repeat('v', 9000)", std::exchange(row_count, row_count + count)))};
  };
  for (int round = 0; round < 150; ++round) {
    if (random() % 2 == 0) {
      run_on_both({"admin", {make_step_statement(FreeGarbage())}});
      continue;
    }
    Command command{"admin", {draw_insert()}};
    if (random() % 3 == 0) {
      row_count = 0;
      command.statements.insert(command.statements.end(), {Statement{"TRUNCATE t"}, draw_insert()});
    }
    run_on_both(command);
    ASSERT_EQ(master.read("SELECT count(*), count(DISTINCT body) FROM t"), fmt::format("{}|1", row_count));
  }
}

INSTANTIATE_TEST_SUITE_P(Tables, GarbageTest, testing::Values("", "WITHOUT ROWID"));

TEST(AnalysisTest, SampleIsCloseToTheTrueStatistics) {
  TestDatabase database;
  database.run_all(
      {"CREATE TABLE t (a INTEGER, b INTEGER, c INTEGER, d TEXT, PRIMARY KEY (a, b)) WITHOUT ROWID",
       "CREATE INDEX by_c ON t (c, d)", "CREATE INDEX partial ON t (b) WHERE c = 0",
       "CREATE TABLE u (d TEXT)", "CREATE TABLE small (id INTEGER)", "INSERT INTO small VALUES (1), (2)",
       format_insert("t", 200'000, "i / 20, i, i % 4, repeat('d', 30) || i % 1000"),
       format_insert("u", 20'000, "repeat('d', 500)"), "ANALYZE VERBOSE t (a), u, small"});
  const std::map<std::string, std::vector<double>> expected_statistics = {{"t", {200'000, 20, 1}},
                                                                          {"by_c", {200'000, 50'000, 200}},
                                                                          {"partial", {50'000, 1}},
                                                                          {"u", {20'000}},
                                                                          {"small", {2}}};
  const std::string all_rows = database.read("SELECT * FROM sqlite_stat1 ORDER BY 1, 2");
  for (const auto& [name, expected_numbers] : expected_statistics) {
    std::istringstream numbers(
        database.read("SELECT stat FROM sqlite_stat1 WHERE coalesce(idx, tbl) = $1", {name}));
    for (const double expected : expected_numbers) {
      double number = 0;
      numbers >> number;
      EXPECT_NEAR(number, expected, expected * 0.3) << all_rows;
    }
  }
  database.run_all({"ANALYZE"});
  EXPECT_EQ(database.read("SELECT * FROM sqlite_stat1 ORDER BY 1, 2"), all_rows);
  EXPECT_EQ(database.run("ANALYZE missing"), "42P01");
}

}  // namespace
}  // namespace quorate::sql
