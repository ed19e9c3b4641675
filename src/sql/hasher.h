#pragma once

#include <string>

#include "dialect/command.h"
#include "sql/encoding_buffer.h"

namespace quorate::sql {

// XXH3-128 over the encodings of a sequence of values. It detects accidents, not attacks.
class Hasher {
 public:
  static constexpr size_t kChunkBytes = 16 * kKiB;

  template <typename... Values>
  [[gnu::flatten]] void add_values(const Values&... values) {
    (encode_to(buffer_, values), ...);
    if (buffer_.get_size() >= kChunkBytes) fold_buffer();
  }
  // Adds the values of `other` without encoding them again. Both together must have under kChunkBytes.
  void add_values_of(const Hasher& other) {
    buffer_.append(other.buffer_.get_bytes().begin(), other.buffer_.get_size());
  }

  // Like add_values(value, text) for the value with `encoding`, but it does not copy a long `text`.
  void add_long_text(std::string_view encoding, std::string_view text);
  void add_result(const StatementResult& result);

  // Returns the digest and starts a new sequence.
  Digest take_digest();
  Digest get_digest() const;
  void clear() {
    buffer_.truncate(0);
    set_savepoint();
  }

  // There is one savepoint. A rollback keeps it.
  void set_savepoint() {
    savepoint_size_ = buffer_.get_size();
    has_saved_bytes_ = false;
  }
  void roll_back_to_savepoint();

 private:
  // Replaces the buffer by its digest.
  [[gnu::noinline]] void fold_buffer();

  EncodingBuffer buffer_;
  size_t savepoint_size_ = 0;
  bool has_saved_bytes_ = false;  // The buffer has been folded since the savepoint.
  std::string saved_bytes_;
};

}  // namespace quorate::sql
