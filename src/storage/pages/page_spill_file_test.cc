#include "storage/pages/page_spill_file.h"

#include <gtest/gtest.h>

#include <thread>
#include <vector>

namespace quorate::storage {
namespace {

std::vector<PageBuffer> allocate_buffers(size_t count) {
  std::vector<PageBuffer> buffers(count);
  for (PageBuffer& buffer : buffers) buffer = allocate_page_buffer();
  return buffers;
}

// The thread that reads ahead for a scan evicts pages that the scanning thread has allocated.
TEST(PageSpillFileTest, BufferThatAnotherThreadFreesIsNotReusedAfterItsUnmapping) {
  constexpr size_t kBufferCount = 100;
  {
    const PageSpillFile spill_file(testing::TempDir());
    std::jthread([buffers = allocate_buffers(kBufferCount)]() mutable { buffers.clear(); }).join();
  }
  for (const PageBuffer& buffer : allocate_buffers(4 * kBufferCount)) {
    buffer->fill('x');
    EXPECT_EQ(buffer->back(), 'x');
  }
}

}  // namespace
}  // namespace quorate::storage
