#pragma once

#include <algorithm>
#include <memory>

#include "base/codec.h"

namespace quorate::sql {

// An output for encode_to that, unlike std::string, writes no terminator and checks its capacity once for
// each integer or string.
class EncodingBuffer {
 public:
  void push_back(char byte) { append(&byte, 1); }
  void append(const char* data, size_t byte_count) {
    next_ = std::copy_n(data, byte_count, reserve_bytes(byte_count));
  }

  size_t get_size() const { return next_ - bytes_.get(); }
  size_t get_capacity() const { return end_ - bytes_.get(); }
  std::string_view get_bytes() const { return {bytes_.get(), get_size()}; }
  // `size` is at most the present one.
  void truncate(size_t size) { next_ = bytes_.get() + size; }

  // The generic encode_to finds these overloads by their first argument.
  template <std::unsigned_integral Integer>
  [[gnu::always_inline]] friend void encode_to(EncodingBuffer& buffer, const Integer& integer) {
    Cursor cursor{buffer.reserve_bytes(kMaxIntegerBytes)};
    quorate::encode_to(cursor, integer);
    buffer.next_ = cursor.next;
  }
  [[gnu::always_inline]] friend void encode_to(EncodingBuffer& buffer, const std::string_view& text) {
    Cursor cursor{buffer.reserve_bytes(kMaxIntegerBytes + text.size())};
    quorate::encode_to(cursor, text);
    buffer.next_ = cursor.next;
  }
  friend void encode_to(EncodingBuffer& buffer, const std::string& text) {
    encode_to(buffer, std::string_view(text));
  }

 private:
  static constexpr size_t kMaxIntegerBytes = 10;

  // Writes to reserved bytes.
  struct Cursor {
    void push_back(char byte) { *next++ = byte; }
    void append(const char* data, size_t byte_count) { next = std::copy_n(data, byte_count, next); }

    char* next;
  };

  char* reserve_bytes(size_t byte_count) {
    if (static_cast<size_t>(end_ - next_) < byte_count) [[unlikely]]
      grow_buffer(byte_count);
    return next_;
  }

  [[gnu::noinline]] void grow_buffer(size_t byte_count) {
    constexpr size_t kMaxSpareBytes = 32 * kKiB;
    const size_t capacity = get_size() + byte_count + std::min(get_capacity(), kMaxSpareBytes);
    auto bytes = std::make_unique_for_overwrite<char[]>(capacity);
    next_ = std::copy_n(bytes_.get(), get_size(), bytes.get());
    end_ = bytes.get() + capacity;
    bytes_ = std::move(bytes);
  }

  std::unique_ptr<char[]> bytes_;
  char* next_ = nullptr;
  char* end_ = nullptr;
};

}  // namespace quorate::sql
