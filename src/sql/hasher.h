#pragma once

#include <string>

#include "base/codec.h"
#include "dialect/command.h"

namespace quorate::sql {

// XXH3-128 over the encodings of a sequence of values. It detects accidents, not attacks.
class Hasher {
 public:
  template <typename... Values>
  void add_values(const Values&... values) {
    (encode_to(buffer_, values), ...);
    if (buffer_.size() >= kChunkBytes) fold_buffer();
  }

  void add_result(const StatementResult& result);

  // Returns the digest and starts a new sequence.
  Digest take_digest();
  void clear() { buffer_.clear(); }

 private:
  static constexpr size_t kChunkBytes = 16 * kKiB;

  // Replaces the buffer by its digest.
  void fold_buffer();

  std::string buffer_;
};

}  // namespace quorate::sql
