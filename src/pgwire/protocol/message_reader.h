#pragma once

#include <boost/endian/conversion.hpp>
#include <string_view>

#include "pgwire/errors.h"

namespace quorate::pgwire {

// Reads the fields of a message from untrusted bytes. Throws SqlException (08P01) on malformed ones.
class MessageReader {
 public:
  explicit MessageReader(std::string_view body) : body_(body) {}

  std::string_view read_bytes(size_t size) {
    if (size > body_.size()) throw_malformed("a field is longer than the message");
    const std::string_view bytes = body_.substr(0, size);
    body_.remove_prefix(size);
    return bytes;
  }

  char read_byte() { return read_bytes(1)[0]; }
  uint16_t read_uint16() { return boost::endian::load_big_u16(read_unsigned_bytes(2)); }
  uint32_t read_uint32() { return boost::endian::load_big_u32(read_unsigned_bytes(4)); }
  int32_t read_int32() { return static_cast<int32_t>(read_uint32()); }

  // Reads a NUL-terminated string.
  std::string_view read_string() {
    const size_t size = body_.find('\0');
    if (size == std::string_view::npos) throw_malformed("a string has no terminator");
    return read_bytes(size + 1).substr(0, size);
  }

  std::string_view read_remainder() { return read_bytes(body_.size()); }

  void check_at_end() const {
    if (!body_.empty()) throw_malformed("bytes follow the last field");
  }

  [[noreturn]] static void throw_malformed(const std::string& cause) {
    throw SqlException(sqlstate::kProtocolViolation, "invalid message format: " + cause);
  }

 private:
  const unsigned char* read_unsigned_bytes(size_t size) {
    return reinterpret_cast<const unsigned char*>(read_bytes(size).data());
  }

  std::string_view body_;
};

}  // namespace quorate::pgwire
