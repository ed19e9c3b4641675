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
    if (buffer_.size >= kChunkBytes) fold_buffer();
  }

  void add_result(const StatementResult& result);

  // Returns the digest and starts a new sequence.
  Digest take_digest();
  Digest get_digest() const;
  void clear() {
    buffer_.size = 0;
    set_savepoint();
  }

  // There is one savepoint. A rollback keeps it.
  void set_savepoint() {
    savepoint_size_ = buffer_.size;
    has_saved_bytes_ = false;
  }
  void roll_back_to_savepoint();

 private:
  static constexpr size_t kChunkBytes = 16 * kKiB;

  // An output for encode_to that, unlike std::string, writes no terminator and is always inlined.
  struct Buffer {
    void push_back(char byte) { *extend(1) = byte; }
    void append(const char* data, size_t byte_count) { std::copy_n(data, byte_count, extend(byte_count)); }

    char* extend(size_t byte_count) {
      if (bytes.size() - size < byte_count) grow(byte_count);
      return bytes.data() + std::exchange(size, size + byte_count);
    }
    void grow(size_t byte_count);

    std::vector<char> bytes;
    size_t size = 0;
  };

  // Replaces the buffer by its digest.
  void fold_buffer();

  Buffer buffer_;
  size_t savepoint_size_ = 0;
  bool has_saved_bytes_ = false;  // The buffer has been folded since the savepoint.
  std::string saved_bytes_;
};

}  // namespace quorate::sql
