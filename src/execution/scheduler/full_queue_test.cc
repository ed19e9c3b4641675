// One client that fills the master's queue must not get the others refused.
#include <gtest/gtest.h>

#include "execution/scheduler/task_scheduler.h"

namespace quorate::execution {
namespace {

constexpr size_t kMaxQueuedBytes = kMiB;
constexpr size_t kCommandBytes = 8 * kKiB;

struct FullQueueTest : testing::Test {
  // Returns whether the queue has accepted the command. A refusal drops its work.
  bool submit_command(uint64_t connection_id, Priority priority) {
    const size_t queued_bytes = scheduler.get_queue().get_queued_bytes();
    scheduler.submit({.id = {{1}, ++last_number},
                      .connection_id = connection_id,
                      .priority = priority,
                      .work = make_shared_bytes(std::string(kCommandBytes, ' '))});
    return scheduler.get_queue().get_queued_bytes() > queued_bytes + kCommandBytes;
  }

  void SetUp() override {
    while (submit_command(0, Priority::kNormal)) continue;
  }

  ConflictTable conflicts{kKiB};
  TaskScheduler scheduler{conflicts, {.max_queued_bytes = kMaxQueuedBytes}};
  uint64_t last_number = 0;
};

TEST_F(FullQueueTest, AcceptsPipelinesOfOtherPriorities) {
  for (int command = 0; command < 5; ++command) {
    EXPECT_TRUE(submit_command(1, Priority::kHigh));
    EXPECT_TRUE(submit_command(2, Priority::kLow));
  }
}

TEST_F(FullQueueTest, AcceptsTheFirstCommandOfAnotherConnection) {
  EXPECT_TRUE(submit_command(1, Priority::kNormal));
  EXPECT_FALSE(submit_command(1, Priority::kNormal));
}

TEST_F(FullQueueTest, BoundsWhatItAcceptsPastItsLimit) {
  size_t accepted_bytes = 0;
  for (uint64_t connection_id = 1; connection_id <= 300; ++connection_id) {
    if (submit_command(connection_id, static_cast<Priority>(connection_id % kPriorityCount)))
      accepted_bytes += kCommandBytes;
  }
  EXPECT_LE(accepted_bytes, kMaxQueuedBytes * 3 / 8);
}

}  // namespace
}  // namespace quorate::execution
