#pragma once

#include <algorithm>
#include <string>
#include <utility>

#include "base/codec.h"
#include "sql/command.h"

namespace quorate::sql {

// XXH3-128 over the encodings of a sequence of values. It detects accidents, not attacks.
class Hasher {
 public:
  template <typename... Values>
  void add_values(const Values&... values) {
    (encode_to(buffer_, values), ...);
    if (buffer_.size >= kChunkBytes) fold_buffer();
  }

  void add_result(const StatementResult& result);

  // Returns the digest and starts a new sequence.
  Digest take_digest();
  void clear() { buffer_.size = 0; }

 private:
  static constexpr size_t kChunkBytes = 16 * kKiB;

  // Replaces the buffer by its digest.
  void fold_buffer();

  // Appends in a third of the instructions that std::string takes.
  struct Buffer {
    void push_back(char byte) { *extend(1) = byte; }
    void append(const char* data, size_t byte_count) { std::copy_n(data, byte_count, extend(byte_count)); }
    char* extend(size_t byte_count) {
      if (size + byte_count > bytes.size()) [[unlikely]]
        bytes.resize(size + byte_count + kChunkBytes / 8);
      return bytes.data() + std::exchange(size, size + byte_count);
    }

    std::string bytes;  // The first `size` are in use.
    size_t size = 0;
  };

  Buffer buffer_;
};

}  // namespace quorate::sql
