#pragma once

#include <openssl/evp.h>

#include <memory>
#include <span>

#include "dialect/command.h"

namespace quorate::sql {

// The ChaCha20 key stream of a seed, so that a client cannot predict one value from others.
class RandomGenerator {
 public:
  explicit RandomGenerator(const RandomSeed& seed);

  // `output` is smaller than 2 GiB.
  void fill_bytes(std::span<uint8_t> output);

 private:
  std::unique_ptr<EVP_CIPHER_CTX, void (*)(EVP_CIPHER_CTX*)> cipher_;
};

}  // namespace quorate::sql
