#include "sqlite/random_generator.h"

#include <algorithm>

#include "base/check.h"

namespace quorate::sql {

RandomGenerator::RandomGenerator(const RandomSeed& seed)
    : cipher_(EVP_CIPHER_CTX_new(), EVP_CIPHER_CTX_free) {
  static const EVP_CIPHER* const kChaCha20 = EVP_CIPHER_fetch(nullptr, "ChaCha20", nullptr);
  constexpr std::array<uint8_t, 16> kCounterAndNonce{};
  QUORATE_CHECK(EVP_EncryptInit_ex2(cipher_.get(), kChaCha20, seed.data(), kCounterAndNonce.data(), nullptr));
}

void RandomGenerator::fill_bytes(std::span<uint8_t> output) {
  std::ranges::fill(output, 0);
  int size = static_cast<int>(output.size());
  QUORATE_CHECK(EVP_EncryptUpdate(cipher_.get(), output.data(), &size, output.data(), size));
}

}  // namespace quorate::sql
