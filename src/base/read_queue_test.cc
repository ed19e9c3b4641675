#include "base/read_queue.h"

#include <gtest/gtest.h>
#include <unistd.h>

#include <array>

#include "base/error.h"

namespace quorate {
namespace {

// A pipe completes its read only after the submission, as a disk does.
TEST(ReadQueueTest, CallThatDoesNotWaitReportsFinishedReads) {
  std::array<int, 2> pipe_ends{};
  ASSERT_EQ(pipe(pipe_ends.data()), 0);
  std::array<char, 1> buffer{};
  std::unique_ptr<ReadQueue> queue;
  try {
    queue = open_descriptor_read_queue(pipe_ends[0], 1);
  } catch (const StorageError& error) {
    GTEST_SKIP() << error.what();
  }
  size_t finished_count = 0;
  const auto count_read = [&](uint64_t /*tag*/, bool has_succeeded) { finished_count += has_succeeded; };
  queue->add_read(0, buffer, 7);
  queue->finish_reads(0, {}, count_read);
  ASSERT_EQ(write(pipe_ends[1], "x", 1), 1);
  for (const TimePoint deadline = Clock::now() + std::chrono::seconds(10);
       finished_count == 0 && Clock::now() < deadline;)
    queue->finish_reads(0, {}, count_read);
  EXPECT_EQ(finished_count, 1);
  queue.reset();
  for (const int descriptor : pipe_ends) close(descriptor);
}

}  // namespace
}  // namespace quorate
