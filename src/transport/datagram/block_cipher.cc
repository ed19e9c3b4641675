#include "transport/datagram/block_cipher.h"

#include <openssl/hmac.h>

#include <boost/endian/conversion.hpp>

#include "base/check.h"

namespace quorate::transport {

BlockCipher::BlockCipher(const Key& root_key)
    : root_key_(root_key), context_(EVP_CIPHER_CTX_new(), EVP_CIPHER_CTX_free) {
  QUORATE_CHECK(context_ != nullptr);
  select_key(0);
}

void BlockCipher::select_key(uint64_t key_index) {
  std::array<uint8_t, sizeof key_index> label{};
  boost::endian::store_little_u64(label.data(), key_index);
  std::array<uint8_t, EVP_MAX_MD_SIZE> key{};
  QUORATE_CHECK(HMAC(EVP_sha256(), root_key_.data(), sizeof root_key_, label.data(), label.size(), key.data(),
                     nullptr));
  QUORATE_CHECK(EVP_EncryptInit_ex2(context_.get(), EVP_aes_128_gcm(), key.data(), nullptr, nullptr));
  key_index_ = key_index;
}

void BlockCipher::encrypt_block(uint64_t nonce, std::span<char> block) {
  uint8_t* const tag = transform_text(nonce, block, /*is_encrypting=*/true);
  int output_bytes = 0;
  QUORATE_CHECK(EVP_CipherFinal_ex(context_.get(), tag, &output_bytes));
  QUORATE_CHECK(EVP_CIPHER_CTX_ctrl(context_.get(), EVP_CTRL_AEAD_GET_TAG, kTagBytes, tag) > 0);
}

bool BlockCipher::decrypt_block(uint64_t nonce, std::span<char> block) {
  uint8_t* const tag = transform_text(nonce, block, /*is_encrypting=*/false);
  int output_bytes = 0;
  QUORATE_CHECK(EVP_CIPHER_CTX_ctrl(context_.get(), EVP_CTRL_AEAD_SET_TAG, kTagBytes, tag) > 0);
  return EVP_CipherFinal_ex(context_.get(), tag, &output_bytes) > 0;
}

uint8_t* BlockCipher::transform_text(uint64_t nonce, std::span<char> block, bool is_encrypting) {
  QUORATE_CHECK(block.size() > kTagBytes);
  if (nonce / kNoncesPerKey != key_index_) select_key(nonce / kNoncesPerKey);
  std::array<uint8_t, 12> initialization_vector{};
  boost::endian::store_little_u64(initialization_vector.data(), nonce % kNoncesPerKey);
  auto* const text = reinterpret_cast<uint8_t*>(block.data());
  auto text_bytes = static_cast<int>(block.size() - kTagBytes);
  QUORATE_CHECK(EVP_CipherInit_ex2(context_.get(), nullptr, nullptr, initialization_vector.data(),
                                   is_encrypting ? 1 : 0, nullptr));
  QUORATE_CHECK(EVP_CipherUpdate(context_.get(), text, &text_bytes, text, text_bytes));
  return text + text_bytes;
}

}  // namespace quorate::transport
