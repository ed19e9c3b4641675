#include "pgwire/server/io_threads.h"

#include <gtest/gtest.h>

#include <future>
#include <latch>
#include <random>
#include <set>

#include "pgwire/test_database.h"

namespace quorate::pgwire {
namespace {

using namespace std::chrono_literals;

constexpr size_t kLoopCount = 4;

class IoThreadsTest : public testing::Test {
 protected:
  IoThreadsTest() {
    std::vector<std::unique_ptr<IoLoop>> loops(kLoopCount);
    for (auto& loop : loops)
      loop = std::make_unique<IoLoop>(SessionResources{database_, "ledger", nullptr, budget_});
    threads_.emplace(std::move(loops));
  }

  SessionResources& get_resources(size_t index) { return threads_->get_loops()[index]->get_resources(); }

  // Runs a task that takes `duration` in each loop, and returns the number of threads that they used.
  size_t count_threads(Duration duration) {
    std::array<std::future<std::thread::id>, kLoopCount> futures;
    for (size_t index = 0; index < kLoopCount; ++index) {
      std::packaged_task task([duration] {
        std::this_thread::sleep_for(duration);
        return std::this_thread::get_id();
      });
      futures[index] = task.get_future();
      get_resources(index).mailbox->post(std::move(task));
    }
    std::set<std::thread::id> thread_ids;
    for (auto& future : futures) thread_ids.insert(future.get());
    return thread_ids.size();
  }

  TestDatabase database_;
  ClientMemoryBudget budget_{kGiB};
  std::optional<IoThreads> threads_;
};

// A failure of these tests is a timeout.
TEST_F(IoThreadsTest, LoopsRunWhileAReaderTaskBlocksTheirThread) {
  std::latch started(1);
  std::latch released(1);
  get_resources(0).reader_queue->post([&] {
    started.count_down();
    released.wait();
  });
  started.wait();
  EXPECT_GE(count_threads({}), 1);
  released.count_down();
  threads_.reset();
}

TEST_F(IoThreadsTest, LoopsSpreadUnderLoadAndMergeAfterIt) {
  while (count_threads(10ms) != kLoopCount) {
  }
  while (count_threads({}) != 1) std::this_thread::sleep_for(50ms);
}

TEST_F(IoThreadsTest, EachLoopRunsItsTasksOnceAndInOrderThroughTakeovers) {
  constexpr int kTaskCount = 4000;
  std::mt19937 random(1);
  std::array<int, kLoopCount> posted_counts{};
  std::array<int, kLoopCount> run_counts{};  // Each is accessed only by its loop.
  std::latch finished(2 * ptrdiff_t{kTaskCount});
  for (int count = 0; count < kTaskCount; ++count) {
    const size_t index = random() % kLoopCount;
    SessionResources& resources = get_resources(index);
    resources.mailbox->post([&, index, expected_count = posted_counts[index]++] {
      EXPECT_EQ(run_counts[index]++, expected_count);
      finished.count_down();
    });
    resources.reader_queue->post([&, is_slow = random() % 200 == 0] {
      if (is_slow) std::this_thread::sleep_for(5ms);
      resources.mailbox->post([&] { finished.count_down(); });
    });
    if (random() % 4 == 0) std::this_thread::sleep_for(1ms);
  }
  finished.wait();
  threads_.reset();
  EXPECT_EQ(run_counts, posted_counts);
}

}  // namespace
}  // namespace quorate::pgwire
