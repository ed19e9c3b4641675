#include "node/read/read_barrier.h"

#include <gtest/gtest.h>

#include <list>

#include "base/limits.h"

namespace quorate::node {
namespace {

class ReadBarrierTest : public testing::Test {
 protected:
  ReadBarrierTest() {
    barrier_.set_applied_index({10});
    barrier_.set_first_readable_index(Index{10});
  }

  const std::string& start_read(SnapshotRequest request) {
    std::string& state = states_.emplace_back("waiting");
    barrier_.wait(std::move(request),
                  [&state](std::optional<Error> error) { state = error ? error->sqlstate : "passed"; });
    return state;
  }

  std::list<std::string> states_;
  ReadBarrier barrier_{[](bool) {}};
};

TEST_F(ReadBarrierTest, LinearizableReadNeedsARequestMadeAfterItArrived) {
  const std::string& first = start_read({});
  barrier_.start_request(1);
  const std::string& second = start_read({});
  barrier_.finish_requests(1, {11});
  EXPECT_EQ(first, "waiting");
  barrier_.set_applied_index({11});
  EXPECT_EQ(first, "passed");
  EXPECT_EQ(second, "waiting");
}

TEST_F(ReadBarrierTest, IndexOfLockIsAwaitedOnlyWhileItsLeaseLasts) {
  const auto lease = std::make_shared<LockLease>();
  const std::string& state =
      start_read({.is_linearizable = false, .min_commit_index = {11}, .lease = lease, .lock_index = {60}});
  barrier_.expire_reads(Clock::now(), /*is_lagging=*/false);
  lease->is_lost = true;
  barrier_.expire_reads(Clock::now(), /*is_lagging=*/false);
  EXPECT_EQ(state, "waiting");
  barrier_.set_applied_index({11});
  EXPECT_EQ(state, "passed");
}

TEST(ReadRequestTest, IsUrgentUnlessAnotherIsOpen) {
  std::vector<bool> urgencies;
  ReadBarrier barrier([&](bool is_urgent) { urgencies.push_back(is_urgent); });
  for (const uint64_t request_id : {1, 2, 3}) {
    barrier.wait({}, [](const auto&) {});
    barrier.start_request(request_id);
    if (request_id == 2) barrier.finish_requests(request_id, {});
  }
  EXPECT_EQ(urgencies, (std::vector{true, false, true}));
}

TEST(ReadRequestTest, KnownReadIndexNeedsNone) {
  ReadBarrier barrier([](bool) { ADD_FAILURE(); }, [] { return Index{5}; });
  barrier.set_first_readable_index(Index{});
  bool has_passed = false;
  barrier.wait({}, [&](const std::optional<Error>& error) { has_passed = !error; });
  EXPECT_FALSE(has_passed);
  barrier.set_applied_index({5});
  EXPECT_TRUE(has_passed);
}

TEST_F(ReadBarrierTest, SessionReadWaitsForItsIndexThenIsRefused) {
  EXPECT_EQ(start_read({false, {10}}), "passed");
  const std::string& read = start_read({false, {11}});
  barrier_.expire_reads(Clock::now() + 2 * limits::kMaxMasterWait);
  EXPECT_EQ(read, "57P03");
}

TEST_F(ReadBarrierTest, LaggingNodeRefusesOnlyTheReadsThatWouldWait) {
  const std::string& linearizable_read = start_read({});
  barrier_.expire_reads(Clock::now(), /*is_lagging=*/true);
  EXPECT_EQ(linearizable_read, "57P03");
  EXPECT_EQ(start_read({false, {10}}), "passed");
}

TEST_F(ReadBarrierTest, NoReadPassesUntilTheNodeHasCaughtUp) {
  barrier_.set_first_readable_index(std::nullopt);
  const std::string& read = start_read({false});
  barrier_.set_first_readable_index(Index{12});
  EXPECT_EQ(read, "waiting");
  barrier_.set_applied_index({12});
  EXPECT_EQ(read, "passed");
}

TEST_F(ReadBarrierTest, CancellationEndsTheWait) {
  const std::string& read =
      start_read({.interrupt = {.is_cancelled = std::make_shared<std::atomic<bool>>(true)}});
  barrier_.expire_reads(Clock::now());
  EXPECT_EQ(read, "57014");
}

}  // namespace
}  // namespace quorate::node
