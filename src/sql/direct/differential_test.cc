// Runs the same random commands with and without the direct path, on generated schemas. Mode::kCompare also
// checks each statement's pages. journal/direct-path-tests.md lists the planted bugs that this finds.
#include <gtest/gtest.h>

#include "testing/direct_test_support.h"
#include "testing/random_workload.h"

namespace quorate::sql::direct {
namespace {

using Purpose = RandomWorkload::Purpose;

constexpr int kCommandsPerPhase = 1200;

int get_schema_count() {
  const char* count = std::getenv("QUORATE_DIRECT_SCHEMA_COUNT");
  return count == nullptr ? 8 : std::stoi(count);
}

class DirectDifferentialTest : public testing::TestWithParam<int> {
 protected:
  void run_definition(const std::string& text) {
    const std::string outcome = reference_.run(text);
    ASSERT_EQ(database_.run(text), outcome);
    ASSERT_TRUE(outcome.starts_with("CREATE") || outcome.starts_with("ALTER")) << text << ": " << outcome;
  }

  // `weights` are by Purpose.
  Statement draw_statement(const std::array<int, 4>& weights) {
    int purpose = 0;
    for (int64_t rest = workload_.draw(100); rest >= weights[purpose];) rest -= weights[purpose++];
    return workload_.draw_statement(static_cast<Purpose>(purpose));
  }

  // A later statement may resolve the violation of a deferred foreign key.
  static uint64_t count_error_fallbacks(const Command& command) {
    auto& counts = get_thread_statistics().fallback_counts;
    return counts["error"] + (command.statements.size() == 1 ? counts["foreign key"] : 0);
  }

  void compare_command(const Command& command) {
    SCOPED_TRACE(command.statements[0].text);
    set_mode(Mode::kOff);
    const Execution expected = reference_.execute(command);
    // SQLite also changes the pages that the direct path has built.
    set_mode(workload_.draw(10) == 0 ? Mode::kOff : workload_.draw(3) == 0 ? Mode::kOn : Mode::kCompare);
    const uint64_t earlier_error_count = count_error_fallbacks(command);
    const Execution actual = database_.execute(command);
    ASSERT_EQ(summarize_result(actual.result), summarize_result(expected.result));
    ASSERT_EQ(encode(actual.result), encode(expected.result));
    ASSERT_EQ(actual.digest, expected.digest);
    ASSERT_EQ(database_.environment.calls, reference_.environment.calls);
    // A defect must not hide behind a fallback.
    ASSERT_TRUE(expected.result.error || count_error_fallbacks(command) == earlier_error_count);
    if (expected.result.error && expected.result.error->sqlstate.starts_with("42")) ++invalid_count_;
  }

  // The statements run on the client's node, and then as a command.
  void compare_block(std::vector<Statement> statements) {
    std::vector<std::string> outcomes[2];
    for (TestDatabase* database : {&reference_, &database_}) {
      set_mode(database == &reference_ ? Mode::kOff : Mode::kCompare);
      std::vector<std::string>& outcome = outcomes[database == &database_];
      TestDatabase::Block block(*database, &database->reader);
      for (const Statement& statement : statements) outcome.push_back(block.run(statement));
      outcome.push_back(block.commit());
    }
    ASSERT_EQ(outcomes[1], outcomes[0]) << statements[0].text;
  }

  void run_phase(const std::array<int, 4>& weights) {
    for (int count = 0; count < kCommandsPerPhase && !HasFatalFailure(); ++count) {
      std::vector<Statement> statements(workload_.draw(4) == 0 ? 3 : 1);
      for (Statement& statement : statements) statement = draw_statement(weights);
      // SQLite runs this query, and must not keep a page that the statement in between has changed.
      if (statements.size() == 3 && workload_.draw(4) == 0) {
        sqlite_query_count_ += 2;
        statements[0] = statements[2] = {
            "SELECT (SELECT count(*) FROM t0), (SELECT count(*) FROM t1), (SELECT count(*) FROM t2)"};
      }
      if (statements.size() == 1 || workload_.draw(3) != 0) {
        compare_command({"admin", std::move(statements)});
        continue;
      }
      if (workload_.draw(3) == 0) {
        statements.insert(statements.begin() + 1, {"SAVEPOINT first"});
        statements.insert(statements.begin() + 3, {"ROLLBACK TO first"});
      }
      compare_block(std::move(statements));
    }
  }

  void compare_tables() {
    set_mode(Mode::kOff);
    for (int index = 0; index <= RandomWorkload::kTableCount; ++index) {
      const std::string table = index == RandomWorkload::kTableCount ? "log" : fmt::format("t{}", index);
      const std::string query = fmt::format("SELECT * FROM {}", table);
      ASSERT_TRUE(database_.read(query) == reference_.read(query)) << table;
      ASSERT_EQ(check_integrity(database_, table), "ok") << table;
    }
  }

  const ScopedMode mode_{Mode::kOff};
  RandomWorkload workload_{static_cast<uint64_t>(GetParam())};
  TestDatabase reference_;
  TestDatabase database_;
  int invalid_count_ = 0;
  uint64_t sqlite_query_count_ = 0;  // Those that are meant to leave the direct path.
};

TEST_P(DirectDifferentialTest, MatchesSqlite) {
  for (const std::string& text : workload_.get_definitions()) ASSERT_NO_FATAL_FAILURE(run_definition(text));
  const int64_t empty_page_count = database_.used_page_count;
  ASSERT_NO_FATAL_FAILURE(run_phase({80, 10, 0, 10}));
  ASSERT_NO_FATAL_FAILURE(compare_tables());
  ASSERT_NO_FATAL_FAILURE(run_definition("ALTER TABLE t1 ADD COLUMN added TEXT DEFAULT 'default'"));
  ASSERT_NO_FATAL_FAILURE(run_phase({35, 30, 5, 30}));
  ASSERT_NO_FATAL_FAILURE(compare_tables());
  ASSERT_NO_FATAL_FAILURE(run_phase({10, 10, 70, 10}));
  ASSERT_NO_FATAL_FAILURE(compare_tables());

  PathStatistics statistics = get_thread_statistics();
  if (std::getenv("QUORATE_DIRECT_SCHEMA_COUNT") != nullptr) {
    fmt::print("direct {}, untranslated {}, invalid {}, fallbacks {}\n", statistics.direct_count,
               statistics.untranslated_count, invalid_count_, statistics.fallback_counts);
  }
  EXPECT_LT(invalid_count_, kCommandsPerPhase / 10);
  EXPECT_GT(statistics.direct_count, 2 * kCommandsPerPhase);
  EXPECT_LT(statistics.untranslated_count, statistics.direct_count / 10 + sqlite_query_count_);
  EXPECT_LT(statistics.fallback_counts["large value"] + statistics.fallback_counts["large ephemeral table"] +
                statistics.fallback_counts["many rewritten pages"] +
                statistics.fallback_counts["large sort"] + statistics.fallback_counts["many conversions"],
            statistics.direct_count / 20);
  for (const char* reason : {"error", "foreign key", "large value", "large ephemeral table",
                             "many rewritten pages", "large sort", "many conversions"})
    statistics.fallback_counts.erase(reason);
  EXPECT_EQ(statistics.fallback_counts, (std::map<std::string, uint64_t>{}));

  // No page has been lost: without rows, the trees are their roots again.
  for (int index = RandomWorkload::kTableCount - 1; index >= 0; --index) {
    database_.run_all({fmt::format("UPDATE t{} SET parent = NULL WHERE parent IS NOT NULL", index)});
  }
  set_mode(Mode::kCompare);
  for (int index = 0; index < RandomWorkload::kTableCount; ++index)
    database_.run_all({fmt::format("DELETE FROM t{} WHERE j >= 0", index)});
  database_.run_all({"DELETE FROM log WHERE id > 0"});
  EXPECT_NEAR(database_.used_page_count, empty_page_count,
              3);  // ADD COLUMN may extend the schema and the catalog.
}

INSTANTIATE_TEST_SUITE_P(Seeds, DirectDifferentialTest, testing::Range(0, get_schema_count()));

}  // namespace
}  // namespace quorate::sql::direct
