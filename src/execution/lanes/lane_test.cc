// Compares a replica that executes on its lane with one that never does.
#include <gtest/gtest.h>

#include <future>
#include <random>

#include "base/temporary_directory.h"
#include "execution/replica.h"

namespace quorate::execution {
namespace {

class TestReplica {
 public:
  // Throws AttemptAbandoned at the first interrupt check if `is_interrupted`.
  std::unique_ptr<Attempt> execute(const std::vector<std::string>& texts, bool is_interrupted = false) {
    sql::Command command{.user = "admin"};
    for (const std::string& text : texts) command.statements.push_back({.text = text});
    const auto check_interrupt = [&] {
      if (is_interrupted) throw AttemptAbandoned();
    };
    ReplayingEnvironment environment({}, SIZE_MAX, check_interrupt);
    return std::make_unique<Attempt>(replica.get_pages(), replica.get_lane(), command, environment, SIZE_MAX);
  }

  std::unique_ptr<Attempt> execute_without_lane(const std::vector<std::string>& texts) {
    const Lane::Lock lock = replica.get_lane().try_lock();
    std::unique_ptr<Attempt> attempt = std::async(std::launch::async, [&] { return execute(texts); }).get();
    EXPECT_EQ(attempt->lane_attempt_number, 0);
    return attempt;
  }

  TemporaryDirectory directory;
  // The lane gets 1 MiB, which is less than the table.
  Replica replica{get_posix_file_system(),
                  {directory.get_path(), 32 * kMiB, 16 * kMiB, [](Index, const auto&) {}}};
};

std::string draw_statement(std::mt19937& random) {
  const auto id = random() % 600;
  const auto size = random() % (random() % 4 == 0 ? 20'000 : 900);
  const auto choice = random() % 100;
  if (choice < 55)
    return fmt::format("REPLACE INTO t VALUES ({}, {}, zeroblob({}))", id, random() % 50, size);
  if (choice < 63) return fmt::format("INSERT INTO t VALUES ({}, 0, NULL)", id);  // Often a duplicate.
  if (choice < 71) return fmt::format("DELETE FROM t WHERE id BETWEEN {0} AND {0} + 3", id);
  if (choice < 85) return fmt::format("UPDATE t SET n = n + 1 WHERE id BETWEEN {0} AND {0} + 300", id);
  if (choice < 86) return fmt::format("REPLACE INTO t VALUES (0, 0, zeroblob({}))", 2 * kMiB);  // Spills.
  if (choice < 87) return id % 2 == 0 ? "CREATE INDEX by_n ON t (n)" : "DROP INDEX by_n";
  return fmt::format("SELECT sum(id * n), sum(length(contents)) FROM t WHERE n > {}", random() % 50);
}

class LaneTest : public testing::TestWithParam<unsigned> {
 protected:
  LaneTest() {
    const std::vector<std::string> texts{"CREATE TABLE t (id INTEGER PRIMARY KEY, n INTEGER, contents BLOB)"};
    install_on_both(texts, *actual_.execute(texts));
    commit_installed_entries();
  }

  void install_on_both(const std::vector<std::string>& texts, Attempt& attempt) {
    const std::unique_ptr<Attempt> expected = expected_.execute_without_lane(texts);
    ASSERT_EQ(attempt.digest, expected->digest) << texts.front() << "; " << texts.back();
    actual_.replica.install(attempt);
    expected_.replica.install(*expected);
  }

  void commit_installed_entries() {
    for (Replica* replica : {&actual_.replica, &expected_.replica}) {
      replica->end_batch({replica->get_installed_index(), Term{1}});
      replica->set_commit_index(replica->get_installed_index());
    }
  }

  TestReplica actual_;
  TestReplica expected_;
};

TEST_P(LaneTest, GivesTheDigestsOfAConnectionWithoutACache) {
  std::mt19937 random(GetParam());
  int conflict_count = 0;
  int interruption_count = 0;
  for (int step = 0; step < 1500 && !HasFailure(); ++step) {
    const std::vector<std::string> texts{draw_statement(random), draw_statement(random)};
    std::unique_ptr<Attempt> attempt;
    try {
      attempt = actual_.execute(texts, /*is_interrupted=*/random() % 8 == 0);
    } catch (const AttemptAbandoned&) {
      ++interruption_count;
      continue;
    }
    ASSERT_NE(attempt->lane_attempt_number, 0);
    // A page that is missing from the read set would let a stale attempt pass validation.
    if (random() % 3 == 0) {
      const std::vector<std::string> other_texts{draw_statement(random)};
      install_on_both(other_texts, *(random() % 2 == 0 ? actual_.execute(other_texts)
                                                       : actual_.execute_without_lane(other_texts)));
    }
    const bool is_valid = actual_.replica.is_valid(*attempt);
    conflict_count += !is_valid;
    if (is_valid && random() % 10 != 0) install_on_both(texts, *attempt);
    attempt.reset();

    if (random() % 4 == 0) commit_installed_entries();
    if (random() % 100 != 0) continue;
    for (Replica* replica : {&actual_.replica, &expected_.replica}) {
      replica->discard_after(replica->get_commit_index());
    }
  }
  EXPECT_GT(conflict_count, 0);
  EXPECT_GT(interruption_count, 0);
}

TEST_P(LaneTest, SeesAWriteThatWasTooLargeToFollow) {
  for (const auto& [text, uses_lane] : {
           std::pair{"INSERT INTO t VALUES (1, 1, NULL), (2, 1, NULL)", true},
           std::pair{"UPDATE t SET n = 2, contents = zeroblob(35000000)", false},
           std::pair{"SELECT sum(n) FROM t", true},
       }) {
    install_on_both({text}, *(uses_lane ? actual_.execute({text}) : actual_.execute_without_lane({text})));
  }
}

INSTANTIATE_TEST_SUITE_P(Seeds, LaneTest, testing::Values(1, 2, 3));

}  // namespace
}  // namespace quorate::execution
