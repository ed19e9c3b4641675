#pragma once

#include <openssl/evp.h>

#include <array>
#include <memory>
#include <span>

namespace quorate::transport {

// AES-128-GCM in place. The last kTagBytes of a block hold its tag.
class BlockCipher {
 public:
  static constexpr size_t kTagBytes = 16;
  using Key = std::array<uint8_t, 16>;

  explicit BlockCipher(const Key& key);

  // No two calls with one key may have the same `nonce`.
  void encrypt_block(uint64_t nonce, std::span<char> block);
  // Returns whether the block is authentic.
  bool decrypt_block(uint64_t nonce, std::span<char> block);

 private:
  // Transforms all but the tag, and returns the tag's address.
  uint8_t* transform_text(uint64_t nonce, std::span<char> block, bool is_encrypting);

  std::unique_ptr<EVP_CIPHER_CTX, decltype(&EVP_CIPHER_CTX_free)> context_;
};

}  // namespace quorate::transport
