#pragma once

#include <cstring>
#include <memory>
#include <new>
#include <span>

#include "base/file.h"

namespace quorate {

constexpr uint64_t round_up_to_direct_io_alignment(uint64_t size) {
  return (size + kDirectIoAlignment - 1) / kDirectIoAlignment * kDirectIoAlignment;
}

// Zero-initialized memory whose address suits Caching::kDirect. Converts to std::span.
class AlignedBuffer {
 public:
  explicit AlignedBuffer(size_t size)
      : data_(static_cast<char*>(::operator new(size, kAlignment))), size_(size) {
    std::memset(data_.get(), 0, size);
  }

  char* data() const { return data_.get(); }
  size_t size() const { return size_; }
  char* begin() const { return data(); }
  char* end() const { return data() + size_; }
  std::span<char> get_span(size_t offset, size_t size) const { return {data() + offset, size}; }

 private:
  static constexpr std::align_val_t kAlignment{kDirectIoAlignment};

  struct Deleter {
    void operator()(char* data) const { ::operator delete(data, kAlignment); }
  };

  std::unique_ptr<char, Deleter> data_;
  size_t size_;
};

}  // namespace quorate
