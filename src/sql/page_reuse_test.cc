// Compares executors that keep their cached pages with a new executor for each command.
#include <gtest/gtest.h>

#include <random>

#include "testing/test_database.h"

namespace quorate::sql {
namespace {

using storage::PageTransaction;

std::string draw_statement(std::mt19937& random) {
  const auto id = random() % 600;
  const auto size = random() % (random() % 4 == 0 ? 20'000 : 900);
  const auto choice = random() % 100;
  if (choice < 45)
    return fmt::format("REPLACE INTO t VALUES ({}, {}, zeroblob({}))", id, random() % 50, size);
  if (choice < 53) return fmt::format("INSERT INTO t VALUES ({}, 0, NULL)", id);  // Often a duplicate.
  if (choice < 65) return fmt::format("DELETE FROM t WHERE id BETWEEN {0} AND {0} + 5", id);
  if (choice < 70) return fmt::format("UPDATE t SET n = n + 1 WHERE id BETWEEN {0} AND {0} + 300", id);
  if (choice < 71) return fmt::format("REPLACE INTO t VALUES (0, 0, zeroblob({}))", 2 * kMiB);  // Spills.
  if (choice < 72) return id % 2 == 0 ? "CREATE INDEX by_n ON t (n)" : "DROP INDEX by_n";
  if (choice < 90) return fmt::format("SELECT id, n FROM t WHERE id BETWEEN {0} AND {0} + 20", id);
  return fmt::format("SELECT sum(id * n), sum(length(contents)) FROM t WHERE n > {}", random() % 50);
}

Command draw_command(std::mt19937& random) {
  Command command{"admin", {{draw_statement(random)}, {draw_statement(random)}}};
  if (random() % 4 != 0) return command;
  command.is_block = true;
  command.statements.insert(command.statements.begin() + 1, {"SAVEPOINT s"});
  command.statements.push_back({random() % 2 == 0 ? "ROLLBACK TO s" : "RELEASE s"});
  return command;
}

class PageReuseTest : public testing::TestWithParam<unsigned> {
 protected:
  struct Attempt {
    Execution execution;
    std::vector<storage::PageNumber> read_set;
  };

  PageReuseTest() {
    const Command command{"admin", {{"CREATE TABLE t (id INTEGER PRIMARY KEY, n INTEGER, contents BLOB)"}}};
    install_on_both(command, execute(command).execution);
  }

  Attempt execute(const Command& command) {
    PageTransaction pages(actual_.store, actual_.store.open_installed_snapshot(),
                          PageTransaction::Purpose::kInstall, TestDatabase::kCacheBytes);
    Execution execution = executors_[random_() % 2].execute_command(pages, actual_.environment, command);
    return {std::move(execution), {pages.get_read_set().begin(), pages.get_read_set().end()}};
  }

  void install_on_both(const Command& command, Execution execution) {
    expected_.executor = std::make_unique<Executor>();
    ASSERT_EQ(execution.digest, expected_.execute(command).digest)
        << command.statements.front().text << "; " << command.statements.back().text;
    actual_.install_pages(std::move(execution.pages));
  }

  // Returns whether the command that it commits has invalidated `read_set`.
  bool commit_other_command(std::span<const storage::PageNumber> read_set) {
    const Command command = draw_command(random_);
    Execution execution = execute(command).execution;
    const bool has_conflict =
        execution.pages.changes_schema ||
        std::ranges::any_of(execution.pages.written, [&](const storage::PageWrite& write) {
          return std::ranges::count(read_set, write.number) != 0;
        });
    install_on_both(command, std::move(execution));
    return has_conflict;
  }

  // A block's writes are rolled back, and must not show in the same executor's next transaction.
  void compare_local_block() {
    TestDatabase::Block actual(actual_, &executors_[random_() % 2]);
    TestDatabase::Block expected(expected_);
    for (int index = 0; index < 2; ++index) {
      const std::string text = draw_statement(random_);
      ASSERT_EQ(actual.run(text), expected.run(text)) << text;
    }
  }

  std::mt19937 random_{GetParam()};
  TestDatabase actual_;
  TestDatabase expected_;
  std::array<Executor, 2> executors_;
};

TEST_P(PageReuseTest, GivesTheDigestsOfANewConnection) {
  int conflict_count = 0;
  int interruption_count = 0;
  for (int step = 0; step < 1000 && !HasFailure(); ++step) {
    if (random_() % 10 == 0) compare_local_block();
    const Command command = draw_command(random_);
    std::optional<Attempt> attempt;
    if (random_() % 8 == 0)
      actual_.environment.on_interrupt_check = [] { throw SqlException(sqlstate::kQueryCanceled, "stop"); };
    try {
      attempt = execute(command);
    } catch (const SqlException&) {
      ++interruption_count;
    }
    actual_.environment.on_interrupt_check = nullptr;
    if (!attempt) continue;

    // A page that is missing from the read set would let a stale attempt pass validation.
    const bool has_conflict = random_() % 3 == 0 && commit_other_command(attempt->read_set);
    conflict_count += has_conflict;
    if (has_conflict || random_() % 5 == 0) {
      actual_.store.abandon(std::move(attempt->execution.pages));
    } else {
      install_on_both(command, std::move(attempt->execution));
    }
  }
  EXPECT_GT(conflict_count, 0);
  EXPECT_GT(interruption_count, 0);
}

TEST_P(PageReuseTest, OlderSnapshotDoesNotSeeCachedPagesOfANewerOne) {
  actual_.run_all({"INSERT INTO t VALUES (1, 1, NULL)"});
  PageTransaction older(actual_.store, actual_.store.open_committed_snapshot(),
                        PageTransaction::Purpose::kLocal, 0);
  actual_.run_all({"UPDATE t SET n = 2"});
  EXPECT_EQ(actual_.read("SELECT n FROM t"), "2");

  actual_.reader.begin_local(older, actual_.environment);
  EXPECT_EQ(format_rows(actual_.reader.read_local("admin", {"SELECT n FROM t"})), "1");
  actual_.reader.end_local();
}

// SQLite deletes the rows of a leaf in its cache, and then frees the leaf without writing it.
TEST_P(PageReuseTest, AbandonedAttemptLeavesNoChangeInThePagesThatItFreed) {
  for (int id = 0; id < 30; ++id)
    actual_.run_all({fmt::format("INSERT INTO t VALUES ({}, 1, zeroblob(900))", id)});
  {
    PageTransaction pages(actual_.store, actual_.store.open_installed_snapshot(),
                          PageTransaction::Purpose::kInstall, TestDatabase::kCacheBytes);
    Execution execution = actual_.executor->execute_command(pages, actual_.environment,
                                                            {"admin", {{"DELETE FROM t WHERE id > 3"}}});
    ASSERT_FALSE(execution.pages.freed.empty());
    actual_.store.abandon(std::move(execution.pages));
  }
  EXPECT_EQ(actual_.run("SELECT count(*), sum(id) FROM t"), "30|435");
}

INSTANTIATE_TEST_SUITE_P(Seeds, PageReuseTest, testing::Values(1, 2, 3));

}  // namespace
}  // namespace quorate::sql
