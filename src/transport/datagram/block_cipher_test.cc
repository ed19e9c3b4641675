#include "transport/datagram/block_cipher.h"

#include <gtest/gtest.h>

#include <map>

namespace quorate::transport {
namespace {

// All these nonces give the same initialization vector, so only a new key can change the ciphertext.
TEST(BlockCipherTest, RenewsItsKeyAndDecryptsInAnyOrder) {
  const std::string text(64, 'x');
  BlockCipher sender({1});
  std::map<std::string, uint64_t> nonces_by_block;
  for (uint64_t key_index = 0; key_index < 20; ++key_index) {
    const uint64_t nonce = key_index * BlockCipher::kNoncesPerKey;
    std::string block = text + std::string(BlockCipher::kTagBytes, '\0');
    sender.encrypt_block(nonce, block);
    EXPECT_TRUE(nonces_by_block.emplace(block, nonce).second);
  }
  BlockCipher receiver({1});
  for (const auto& [ciphertext, nonce] : nonces_by_block) {
    std::string block = ciphertext;
    EXPECT_FALSE(receiver.decrypt_block(nonce + BlockCipher::kNoncesPerKey, block));
    block = ciphertext;
    EXPECT_TRUE(receiver.decrypt_block(nonce, block));
    EXPECT_TRUE(block.starts_with(text));
  }
}

}  // namespace
}  // namespace quorate::transport
