#pragma once

#include <openssl/evp.h>

#include <array>
#include <memory>
#include <span>

namespace quorate::transport {

// AES-128-GCM in place. The last kTagBytes of a block hold its tag.
//
// Each range of kNoncesPerKey nonces has its own key, derived from the root key, so that no key nears the
// usage limits of AES-GCM.
class BlockCipher {
 public:
  static constexpr size_t kTagBytes = 16;
  using Key = std::array<uint8_t, 16>;
  static constexpr uint64_t kNoncesPerKey = uint64_t{1} << 26;

  explicit BlockCipher(const Key& root_key);

  // No two calls with one root key may have the same `nonce`.
  void encrypt_block(uint64_t nonce, std::span<char> block);
  // Returns whether the block is authentic.
  bool decrypt_block(uint64_t nonce, std::span<char> block);

 private:
  void select_key(uint64_t key_index);
  // Transforms all but the tag, and returns the tag's address.
  uint8_t* transform_text(uint64_t nonce, std::span<char> block, bool is_encrypting);

  Key root_key_;
  uint64_t key_index_ = 0;  // Of the key in `context_`.
  std::unique_ptr<EVP_CIPHER_CTX, decltype(&EVP_CIPHER_CTX_free)> context_;
};

}  // namespace quorate::transport
