#pragma once

#include <array>
#include <boost/endian/conversion.hpp>
#include <concepts>
#include <string>
#include <string_view>

namespace quorate::pgwire {

// Appends one message to `output`. Its length is valid after finish.
class MessageWriter {
 public:
  MessageWriter(std::string& output, char type) : output_(output), length_offset_(output.size() + 1) {
    const std::array<char, 1 + sizeof(uint32_t)> header = {type};
    add_bytes({header.data(), header.size()});
  }

  MessageWriter& add_byte(char byte) {
    output_.push_back(byte);
    return *this;
  }
  MessageWriter& add_bytes(std::string_view bytes) {
    output_.append(bytes);
    return *this;
  }
  MessageWriter& add_int16(std::integral auto value) { return add_integer(static_cast<uint16_t>(value)); }
  MessageWriter& add_int32(std::integral auto value) { return add_integer(static_cast<uint32_t>(value)); }

  // Adds `text` up to its first NUL, so that user data cannot start another field, and a terminator.
  MessageWriter& add_string(std::string_view text) {
    return add_bytes(text.substr(0, text.find('\0'))).add_byte('\0');
  }

  // Adds a length, and the bytes that `append_field` then appends to the output.
  template <typename Function>
  void add_sized_field(const Function& append_field) {
    const size_t offset = output_.size();
    add_int32(0);
    append_field();
    store_length(offset, output_.size() - offset - sizeof(uint32_t));
  }

  void finish() { store_length(length_offset_, output_.size() - length_offset_); }

 private:
  template <typename Integer>
  MessageWriter& add_integer(Integer value) {
    boost::endian::native_to_big_inplace(value);
    return add_bytes({reinterpret_cast<const char*>(&value), sizeof value});
  }

  void store_length(size_t offset, size_t length) {
    boost::endian::store_big_u32(reinterpret_cast<unsigned char*>(&output_[offset]), length);
  }

  std::string& output_;
  size_t length_offset_;
};

}  // namespace quorate::pgwire
