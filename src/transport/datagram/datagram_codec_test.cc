#include "transport/datagram/datagram_codec.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <random>

namespace quorate::transport {
namespace {

using Block = std::vector<std::string>;  // Its datagrams.

class DatagramCodecTest : public testing::Test {
 protected:
  // Appends random bytes to the stream.
  std::vector<Block> write_bytes(size_t byte_count) {
    std::string bytes(byte_count, '\0');
    std::ranges::generate(bytes, std::ref(random));
    std::vector<Block> blocks;
    encoder_.encode_bytes(sent.size(), bytes, [&](std::span<const Datagram> datagrams) {
      Block& block = blocks.emplace_back();
      for (const auto& [header, shard] : datagrams) {
        block.emplace_back(reinterpret_cast<const char*>(&header), sizeof header).append(shard);
        EXPECT_LE(block.back().size(), kMaxDatagramBytes);
      }
    });
    sent += bytes;
    return blocks;
  }

  void receive_block(const Block& block) {
    for (const std::string& bytes : block) {
      if (const auto datagram = parse_datagram(bytes)) decoder.add_datagram(*datagram, received.size());
      for (std::string part; !(part = decoder.take_bytes(received.size())).empty();) received += part;
    }
  }

  std::mt19937_64 random{1};
  std::string sent;
  std::string received;
  DatagramDecoder decoder{{.key = {1}}};

 private:
  DatagramEncoder encoder_{{.key = {1}}};
};

TEST_F(DatagramCodecTest, RestoresBlocksOfAllSizesThatLackAnyTwoShards) {
  for (int count = 0; count < 1000; ++count) {
    for (Block& block : write_bytes(1 + random() % (size_t{1} << random() % 18))) {
      std::ranges::shuffle(block, random);
      block.resize(block.size() - 2);
      receive_block(block);
    }
    ASSERT_EQ(received.size(), sent.size());
  }
  EXPECT_TRUE(received == sent);
}

TEST_F(DatagramCodecTest, ContinuesAfterTcpHasFilledAGap) {
  Block incomplete = write_bytes(5000).front();
  incomplete.resize(2);
  receive_block(incomplete);
  receive_block(write_bytes(5000).front());
  const Block last = write_bytes(5000).front();
  EXPECT_EQ(received, "");
  received = sent.substr(0, 7000);
  receive_block(last);
  EXPECT_TRUE(received == sent);
}

TEST_F(DatagramCodecTest, IgnoresARepeatedBlock) {
  const Block block = write_bytes(100).front();
  receive_block(block);
  receive_block(block);
  EXPECT_EQ(received, sent);
}

TEST_F(DatagramCodecTest, RejectsAnotherKey) {
  decoder = DatagramDecoder({.key = {2}});
  receive_block(write_bytes(100).front());
  EXPECT_EQ(received, "");
}

TEST_F(DatagramCodecTest, NeverReturnsAlteredBytes) {
  int spoiled_count = 0;
  for (int count = 0; count < 3000; ++count) {
    Block block = write_bytes(1 + random() % 4000).front();
    std::string& datagram = block[random() % block.size()];
    datagram[random() % (random() % 2 == 0 ? sizeof(ShardHeader) : datagram.size())] =
        static_cast<char>(random());
    const size_t offset = received.size();
    receive_block(block);
    ASSERT_TRUE(std::string_view(sent).substr(offset).starts_with(received.substr(offset)));
    spoiled_count += received.size() < sent.size() ? 1 : 0;
    received.append(sent, received.size());
  }
  EXPECT_GT(spoiled_count, 0);
}

TEST_F(DatagramCodecTest, BoundsTheBytesBehindAGap) {
  write_bytes(1);
  for (const Block& block : write_bytes(2 * DatagramDecoder::kMaxBufferedBytes)) receive_block(block);
  received = sent.substr(0, 1);
  receive_block({""});
  EXPECT_GT(received.size(), DatagramDecoder::kMaxBufferedBytes / 2);
  EXPECT_LE(received.size(), DatagramDecoder::kMaxBufferedBytes);
}

}  // namespace
}  // namespace quorate::transport
