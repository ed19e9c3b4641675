#include "transport/framing.h"

#include <gmock/gmock.h>

#include <random>

namespace quorate::transport {
namespace {

TEST(FramingTest, JoinsSmallMessagesAndDoesNotCopyLargeOnes) {
  const auto large_message = std::make_shared<const std::string>(kMiB, 'x');
  SendQueue queue;
  queue.push_message("x");
  queue.push_message("");
  queue.push_message(large_message);
  EXPECT_EQ(queue.get_byte_count(), kMiB + 13);
  EXPECT_EQ(queue.advance_chunk(), std::string_view("\1\0\0\0x\0\0\0\0\0\0\x10\0", 13));
  EXPECT_TRUE(queue.advance_chunk().data() == large_message->data());
  EXPECT_EQ(queue.advance_chunk(), "");
  EXPECT_EQ(queue.get_byte_count(), 0);
}

TEST(FramingTest, ReassemblesAStreamThatIsSplitAnywhere) {
  std::mt19937_64 random(1);
  const auto make_size = [&] { return random() % (size_t{1} << random() % 19); };
  SendQueue queue;
  std::vector<std::string> expected;
  for (int count = 0; count < 1000; ++count) {
    queue.push_message(expected.emplace_back(make_size(), static_cast<char>(count)));
    if (random() % 10 == 0) queue.push_padding(make_size());
  }
  ReceiveBuffer buffer;
  std::vector<std::string> messages;
  for (std::string_view chunk; !chunk.empty() || !(chunk = queue.advance_chunk()).empty();) {
    std::string_view part = chunk.substr(0, make_size());
    chunk.remove_prefix(part.size());
    while (const auto message = buffer.read_message(part)) messages.emplace_back(*message);
  }
  EXPECT_TRUE(messages == expected);
}

}  // namespace
}  // namespace quorate::transport
