#include "transport/framing.h"

#include <gmock/gmock.h>

#include <random>

#include "base/codec.h"
#include "base/limits.h"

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
    std::vector<SharedBytes> attachments;
    while (random() % 10 == 0) {
      attachments.push_back(
          make_shared_bytes(std::string(kMinAttachmentBytes + make_size(), static_cast<char>(random()))));
      expected.push_back("attachment " + *attachments.back());
    }
    queue.push_message(expected.emplace_back(make_size(), static_cast<char>(count)), attachments);
    if (random() % 10 == 0) queue.push_padding(make_size());
  }
  ReceiveBuffer buffer;
  std::vector<std::string> messages;
  for (std::string_view chunk; !chunk.empty() || !(chunk = queue.advance_chunk()).empty();) {
    std::string_view part = chunk.substr(0, make_size());
    chunk.remove_prefix(part.size());
    while (const auto message = buffer.read_message(part)) {
      for (const SharedBytes& attachment : buffer.get_attachments())
        messages.push_back("attachment " + *attachment);
      messages.emplace_back(*message);
    }
  }
  EXPECT_TRUE(messages == expected);
}

TEST(FramingTest, DoesNotCopyAttachments) {
  const std::vector attachments{make_shared_bytes(std::string(kMiB, 'x'))};
  SendQueue queue;
  queue.push_message("y", attachments);
  EXPECT_EQ(queue.get_byte_count(), kMiB + 9);
  EXPECT_EQ(queue.advance_chunk(), std::string_view("\0\0\x10\x40", 4));
  EXPECT_TRUE(queue.advance_chunk().data() == attachments[0]->data());
  EXPECT_EQ(queue.advance_chunk(), std::string_view("\1\0\0\0y", 5));
}

TEST(FramingTest, BoundsTheCountAndTotalSizeOfAttachments) {
  std::string_view input("\0\0\0\x40", 4);
  EXPECT_THROW(ReceiveBuffer().read_message(input), DecodeError);

  static_assert(limits::kMaxPeerMessageBytes == 0x1000'0000);
  const std::string stream =
      std::string("\0\0\x10\x40", 4) + std::string(kMiB, 'x') + std::string("\0\0\0\x10", 4);
  input = stream;
  EXPECT_THROW(ReceiveBuffer().read_message(input), DecodeError);
}

}  // namespace
}  // namespace quorate::transport
