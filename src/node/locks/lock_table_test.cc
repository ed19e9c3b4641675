#include "node/locks/lock_table.h"

#include <fmt/format.h>
#include <gtest/gtest.h>

#include <map>
#include <random>

namespace quorate::node {
namespace {

using sql::LockMode;
using sql::LockWait;
using std::chrono::milliseconds;

sql::Lock make_lock(int64_t value, LockMode mode = LockMode::kUpdate) {
  return {{sql::LockKind::kRow, "t", value}, mode};
}

class LockTableTest : public testing::Test {
 protected:
  // Each returns the replies, such as "2:granted,refused 3:deadlock".
  std::string acquire(uint64_t owner, AcquireLocks request) {
    table_.acquire({1, owner}, 1, std::move(request), now_);
    return format_replies();
  }
  std::string lock(uint64_t owner, int64_t value, LockMode mode = LockMode::kUpdate,
                   LockWait wait = LockWait::kWait) {
    return acquire(owner, {.locks = {make_lock(value, mode)}, .wait = wait});
  }
  std::string release_all(uint64_t owner, Index index = {}) {
    table_.release({1, owner}, {.releases_all = true, .has_written = index != Index()}, index, now_);
    return format_replies();
  }
  bool try_write(uint64_t owner, int64_t value, Index index) {
    return locked_rows_.try_record_write(std::array{sql::RowAccess{.value = value}}, {1, owner}, index, now_)
        .empty();
  }
  std::string advance_time(Duration duration) {
    table_.expire_waits(now_ += duration);
    return format_replies();
  }

  std::string format_replies() {
    constexpr std::array kStatusNames = {"", "cancelled", "deadlock", "timeout", "full"};
    constexpr std::array kStateNames = {"untried", "granted", "refused"};
    std::string text;
    for (const LockTable::Reply& reply : table_.take_replies()) {
      text += fmt::format("{}{}:{}", text.empty() ? "" : " ", reply.owner.connection_id,
                          kStatusNames.at(static_cast<size_t>(reply.result.status)));
      release_index_ = reply.result.release_index;
      if (reply.result.status != LockStatus::kDone) continue;
      for (const LockState state : reply.result.states)
        text +=
            fmt::format("{}{}", text.back() == ':' ? "" : ",", kStateNames.at(static_cast<size_t>(state)));
    }
    return text;
  }

  execution::LockedRows locked_rows_;
  LockTable table_{locked_rows_, Index{5}, /*max_lock_count=*/10};
  TimePoint now_;
  Index release_index_;
};

TEST_F(LockTableTest, ServesWaitersInOrderAndSharedOnesTogether) {
  EXPECT_EQ(lock(1, 7, LockMode::kShare), "1:granted");
  EXPECT_EQ(lock(2, 7), "");
  EXPECT_EQ(lock(3, 7, LockMode::kShare), "");
  EXPECT_EQ(lock(4, 7, LockMode::kShare), "");
  EXPECT_EQ(lock(5, 7, LockMode::kShare, LockWait::kTry), "5:refused");
  EXPECT_EQ(release_all(1), "2:granted");
  EXPECT_EQ(release_all(2), "3:granted 4:granted");
}

TEST_F(LockTableTest, GrantNamesTheIndexOfTheLastWriter) {
  lock(1, 7);
  EXPECT_EQ(release_index_, Index{5});
  lock(2, 7);
  lock(3, 7);
  release_all(1, Index{20});
  EXPECT_EQ(release_index_, Index{20});
  release_all(2);
  EXPECT_EQ(release_index_, Index{20});
}

TEST_F(LockTableTest, UpgradeGoesFirstAndTwoUpgradesDeadlock) {
  lock(1, 7, LockMode::kShare);
  lock(2, 7, LockMode::kShare);
  lock(3, 7);
  EXPECT_EQ(lock(1, 7), "");
  EXPECT_EQ(lock(2, 7), "2:deadlock");
  EXPECT_EQ(release_all(2), "1:granted");
}

TEST_F(LockTableTest, FindsACycleThatALaterLockOfARequestCloses) {
  lock(1, 1);
  lock(2, 2);
  lock(3, 3);
  EXPECT_EQ(acquire(1, {.locks = {make_lock(3), make_lock(2)}}), "");
  EXPECT_EQ(lock(2, 1), "");
  EXPECT_EQ(release_all(3), "1:deadlock");
  EXPECT_EQ(release_all(1), "2:granted");
}

TEST_F(LockTableTest, WaiterPassesTheQueueToResolveACycle) {
  lock(1, 1, LockMode::kShare);
  lock(3, 2);
  lock(2, 1);
  EXPECT_EQ(lock(3, 1, LockMode::kShare), "");
  EXPECT_EQ(lock(1, 2), "3:granted");
}

TEST_F(LockTableTest, ImplicitWaiterYieldsToAvoidADeadlock) {
  lock(1, 1);
  lock(2, 2);
  lock(1, 2, LockMode::kNoKeyUpdate, LockWait::kImplicit);
  EXPECT_EQ(lock(2, 1), "1:refused");
}

TEST_F(LockTableTest, ImplicitWaitLastsWhileTheLockChangesHands) {
  lock(1, 7);
  lock(2, 7);
  lock(3, 7, LockMode::kNoKeyUpdate, LockWait::kImplicit);
  EXPECT_EQ(advance_time(milliseconds(900)), "");
  release_all(1);
  EXPECT_EQ(advance_time(milliseconds(900)), "");
  EXPECT_EQ(advance_time(milliseconds(100)), "3:refused");
}

TEST_F(LockTableTest, WaitingWritesPassTogetherBetweenHolders) {
  lock(1, 7);
  lock(2, 7, LockMode::kWrite, LockWait::kImplicit);
  lock(3, 7, LockMode::kWrite, LockWait::kImplicit);
  lock(4, 7, LockMode::kShare);
  lock(5, 7, LockMode::kWrite, LockWait::kImplicit);
  EXPECT_EQ(release_all(1), "2:granted 3:granted");
  EXPECT_TRUE(try_write(9, 7, Index{8}));  // Or writes would keep each other in the queue for ever.
  EXPECT_EQ(release_all(2), "");
  EXPECT_EQ(release_all(3), "4:granted");
  EXPECT_EQ(release_index_, Index{8});
  EXPECT_EQ(release_all(4), "5:granted");
}

TEST_F(LockTableTest, OnlyImplicitLockStopsTheWritesOfOthersUntilItsTimeout) {
  lock(1, 7, LockMode::kShare);
  lock(1, 8, LockMode::kKeyShare);
  EXPECT_TRUE(try_write(1, 7, Index{1}));
  EXPECT_FALSE(try_write(2, 7, Index{2}));
  EXPECT_TRUE(try_write(2, 8, Index{2}));
  lock(2, 7, LockMode::kShare);
  EXPECT_FALSE(try_write(1, 7, Index{3}));
  release_all(2);
  EXPECT_TRUE(try_write(1, 7, Index{3}));
  lock(1, 9, LockMode::kNoKeyUpdate, LockWait::kImplicit);
  EXPECT_FALSE(try_write(2, 9, Index{4}));
  advance_time(LockTable::kImplicitWaitTimeout);
  EXPECT_FALSE(try_write(2, 7, Index{4}));
  EXPECT_TRUE(try_write(2, 9, Index{4}));
}

TEST_F(LockTableTest, GrantCoversTheWritesBeforeTheStartOfTracking) {
  for (const Index index : {Index{6}, Index{7}}) {
    ASSERT_TRUE(locked_rows_.try_record_untracked_write(index));
    lock(1, 7);
    EXPECT_EQ(release_index_, index);
    EXPECT_FALSE(locked_rows_.try_record_untracked_write(index + 1));
    release_all(1);
    advance_time(std::chrono::minutes(1));
  }
}

TEST_F(LockTableTest, KeyChangeThatClosesCycleFailsItsWaiter) {
  lock(1, 1);
  lock(2, 3);
  lock(3, 2);
  lock(1, 3);
  lock(2, 2);
  table_.follow_key_change({make_lock(1).key.table_oid, 1, 2}, Index{6}, now_);
  EXPECT_EQ(format_replies(), "2:deadlock");
}

TEST_F(LockTableTest, EndedWaitLetsLaterWaitersPass) {
  lock(1, 7, LockMode::kShare);
  acquire(2, {.locks = {make_lock(7)}, .timeout_ms = 50});
  lock(3, 7, LockMode::kShare);
  lock(4, 7);
  lock(5, 7, LockMode::kShare);
  EXPECT_EQ(advance_time(milliseconds(50)), "2:timeout 3:granted");
  EXPECT_EQ(release_all(4), "4:cancelled 5:granted");
}

TEST_F(LockTableTest, SkipTakesTheFirstFreeRowsThatNobodyHasJustFinished) {
  lock(1, 1);
  lock(2, 2);
  release_all(2, Index{9});
  AcquireLocks request{.locks = {make_lock(1), make_lock(2), make_lock(3), make_lock(4)},
                       .wait = LockWait::kSkip,
                       .group_count = 1,
                       .snapshot_index = Index{8}};
  EXPECT_EQ(acquire(3, request), "3:refused,untried,granted,untried");
  EXPECT_EQ(release_index_, Index{9});
  request.group_count = 2;
  EXPECT_EQ(acquire(4, request), "4:refused,granted,refused,granted");
}

TEST_F(LockTableTest, SkipTakesAJoinedRowWhole) {
  lock(1, 2);
  EXPECT_EQ(acquire(2, {.locks = {make_lock(1), make_lock(2), make_lock(3), make_lock(4)},
                        .wait = LockWait::kSkip,
                        .group_size = 2}),
            "2:untried,refused,granted,granted");
}

TEST_F(LockTableTest, RefusesLocksPastItsLimit) {
  for (int value = 0; value < 10; ++value) lock(1, value);
  EXPECT_EQ(lock(2, 10), "2:full");
  EXPECT_EQ(lock(2, 10, LockMode::kNoKeyUpdate, LockWait::kImplicit), "2:refused");
}

// No two holders ever conflict, and all requests end if those that do not wait release their locks.
TEST(LockTableRandomTest, KeepsExclusionAndProgress) {
  for (uint32_t seed = 0; seed < 300; ++seed) {
    SCOPED_TRACE(seed);
    std::mt19937 random(seed);
    execution::LockedRows locked_rows;
    LockTable table(locked_rows, {});
    std::map<uint64_t, bool> is_waiting;
    const auto take_replies = [&] {
      for (const LockTable::Reply& reply : table.take_replies())
        ASSERT_TRUE(std::exchange(is_waiting[reply.owner.connection_id], false));
      const std::vector<LockTable::Row> rows = table.list_locks();
      for (const LockTable::Row& left : rows) {
        ASSERT_TRUE(std::ranges::none_of(rows, [&](const LockTable::Row& right) {
          return left.is_granted && right.is_granted && left.owner != right.owner &&
                 left.lock.key == right.lock.key && sql::are_conflicting(left.lock.mode, right.lock.mode);
        }));
      }
    };
    const auto draw_locks = [&] {
      std::vector<sql::Lock> locks(1 + random() % 3);
      for (sql::Lock& lock : locks)
        lock = make_lock(static_cast<int64_t>(random() % 4), static_cast<LockMode>(random() % 5));
      return locks;
    };
    for (int step = 0; step < 200; ++step) {
      const uint64_t owner = random() % 7;
      if (random() % 5 == 0) {
        table.release({1, owner}, {.locks = draw_locks(), .releases_all = random() % 2 == 0}, {}, {});
      } else if (!std::exchange(is_waiting[owner], true)) {
        const LockWait wait = random() % 2 == 0 ? LockWait::kWait : static_cast<LockWait>(random() % 5);
        table.acquire({1, owner}, 1, {.locks = draw_locks(), .wait = wait}, {});
      }
      take_replies();
    }
    for (int round = 0; round < 30; ++round) {
      for (const auto& [owner, has_request] : is_waiting) {
        if (!has_request) table.release({1, owner}, {.releases_all = true}, {}, {});
        take_replies();
      }
    }
    ASSERT_TRUE(table.is_empty());
  }
}

}  // namespace
}  // namespace quorate::node
