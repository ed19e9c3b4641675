// The binary encoding of messages and records. An aggregate is its fields in order, so a change to
// an encoded struct, or to the order of an enum or variant, is a change of format version.
//
//   unsigned integer, enum, bool   LEB128           signed integer   zigzag LEB128
//   double, std::array of bytes    raw bytes        optional         presence flag, value
//   string, SharedBytes, vector    size, elements   variant          alternative index, value
#pragma once

#include <array>
#include <boost/mp11/algorithm.hpp>
#include <boost/pfr/core.hpp>
#include <limits>
#include <optional>
#include <stdexcept>
#include <string>
#include <string_view>
#include <variant>
#include <vector>

#include "base/types.h"

namespace quorate {

class DecodeError : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

// A field that is left out of the encoding.
template <typename T>
struct Unencoded {
  T value;
};

// An output for encode_to. Of a SharedBytes of kMinAttachmentBytes or more, `bytes` has only the size.
struct EncodedMessage {
  std::string bytes;
  std::vector<SharedBytes> attachments;

  void push_back(char byte) { bytes.push_back(byte); }
  void append(const char* data, size_t size) { bytes.append(data, size); }
};

namespace codec_detail {
template <typename T, template <typename...> typename Template>
constexpr bool kIsInstance = false;
template <template <typename...> typename Template, typename... Arguments>
constexpr bool kIsInstance<Template<Arguments...>, Template> = true;

template <typename T>
constexpr bool kIsRaw = std::is_same_v<T, double>;
template <size_t size>
constexpr bool kIsRaw<std::array<uint8_t, size>> = true;
}  // namespace codec_detail

// Appends the encoding of `value` to `output`, which has std::string's push_back and append.
template <typename Output, typename T>
void encode_to(Output& output, const T& value) {
  using codec_detail::kIsInstance;
  if constexpr (std::is_unsigned_v<T> || std::is_enum_v<T>) {
    auto bits = static_cast<uint64_t>(value);
    for (; bits >= 0x80; bits >>= 7) output.push_back(static_cast<char>(bits | 0x80));
    output.push_back(static_cast<char>(bits));
  } else if constexpr (std::is_integral_v<T>) {
    encode_to(output, (static_cast<uint64_t>(value) << 1) ^ static_cast<uint64_t>(int64_t{value} >> 63));
  } else if constexpr (codec_detail::kIsRaw<T>) {
    output.append(reinterpret_cast<const char*>(&value), sizeof value);
  } else if constexpr (std::is_same_v<T, std::string> || std::is_same_v<T, std::string_view>) {
    encode_to(output, value.size());
    output.append(value.data(), value.size());
  } else if constexpr (std::is_same_v<T, SharedBytes>) {
    if constexpr (std::is_same_v<Output, EncodedMessage>) {
      if (value && value->size() >= kMinAttachmentBytes) {
        output.attachments.push_back(value);
        return encode_to(output, value->size());
      }
    }
    encode_to(output, value ? std::string_view(*value) : std::string_view());
  } else if constexpr (kIsInstance<T, std::vector>) {
    encode_to(output, value.size());
    for (const auto& element : value) encode_to(output, element);
  } else if constexpr (kIsInstance<T, std::optional>) {
    encode_to(output, value.has_value());
    if (value) encode_to(output, *value);
  } else if constexpr (kIsInstance<T, std::variant>) {
    encode_to(output, value.index());
    std::visit([&](const auto& alternative) { encode_to(output, alternative); }, value);
  } else if constexpr (!std::is_empty_v<T> && !kIsInstance<T, Unencoded>) {
    boost::pfr::for_each_field(value, [&](const auto& field) { encode_to(output, field); });
  }
}

template <typename T>
std::string encode(const T& value) {
  std::string output;
  encode_to(output, value);
  return output;
}

// Reads consecutive values from untrusted bytes, and throws DecodeError on malformed ones. A decoded
// string_view points into the input. An enum is checked only against its underlying type.
class Decoder {
 public:
  // `attachments` are those of the EncodedMessage whose bytes are `input`.
  explicit Decoder(std::string_view input, Attachments attachments = {})
      : input_(input), attachments_(attachments) {}

  bool is_at_end() const { return input_.empty() && attachments_.empty(); }

  template <typename T>
  T read() {
    T value{};
    read_into(value);
    return value;
  }

  // Reuses the memory of the strings and vectors in `value`, and leaves its Unencoded fields as they are.
  template <typename T>
  void read_into(T& value) {
    using codec_detail::kIsInstance;
    if constexpr (std::is_enum_v<T>) {
      value = static_cast<T>(read<std::make_unsigned_t<std::underlying_type_t<T>>>());
    } else if constexpr (std::is_unsigned_v<T>) {
      value = static_cast<T>(read_varint(std::numeric_limits<T>::max()));
    } else if constexpr (std::is_integral_v<T>) {
      const uint64_t bits = read<std::make_unsigned_t<T>>();
      value = static_cast<T>((bits >> 1) ^ (0 - (bits & 1)));
    } else if constexpr (codec_detail::kIsRaw<T>) {
      read_bytes(sizeof value).copy(reinterpret_cast<char*>(&value), sizeof value);
    } else if constexpr (std::is_same_v<T, std::string> || std::is_same_v<T, std::string_view>) {
      value = read_bytes(read<size_t>());
    } else if constexpr (std::is_same_v<T, SharedBytes>) {
      value = read_shared_bytes(read<size_t>());
    } else if constexpr (kIsInstance<T, std::vector>) {
      // Every element takes a byte or more, which bounds the size by the input.
      const size_t size = read_varint(input_.size());
      if (size < value.size()) value.erase(value.begin() + size, value.end());
      value.reserve(std::min<size_t>(size, kMaxReservedElementCount));
      for (auto& element : value) read_into(element);
      while (value.size() < size) read_into(value.emplace_back());
    } else if constexpr (kIsInstance<T, std::optional>) {
      value.reset();
      if (read<bool>()) read_into(value.emplace());
    } else if constexpr (kIsInstance<T, std::variant>) {
      constexpr size_t kCount = std::variant_size_v<T>;
      boost::mp11::mp_with_index<kCount>(read_varint(kCount - 1), [&](auto index) {
        this->read_into(value.index() == index ? std::get<index>(value) : value.template emplace<index>());
      });
    } else if constexpr (!std::is_empty_v<T> && !kIsInstance<T, Unencoded>) {
      boost::pfr::for_each_field(value, [&](auto& field) { this->read_into(field); });
    }
  }

 private:
  static constexpr size_t kMaxReservedElementCount = 256;

  std::string_view read_bytes(size_t size) {
    if (size > input_.size()) throw DecodeError("encoded value is truncated");
    const std::string_view bytes = input_.substr(0, size);
    input_.remove_prefix(size);
    return bytes;
  }

  SharedBytes read_shared_bytes(size_t size) {
    if (size < kMinAttachmentBytes || attachments_.empty())
      return make_shared_bytes(std::string(read_bytes(size)));
    SharedBytes attachment = attachments_.front();
    if (attachment->size() != size) throw DecodeError("attachment does not have the encoded size");
    attachments_ = attachments_.subspan(1);
    return attachment;
  }

  uint64_t read_varint(uint64_t max_value) {
    if (input_.empty() || static_cast<uint8_t>(input_[0]) > std::min<uint64_t>(max_value, 0x7f))
      return read_long_varint(max_value);
    return static_cast<uint8_t>(read_bytes(1)[0]);
  }

  [[gnu::noinline]] uint64_t read_long_varint(uint64_t max_value) {
    uint64_t value = 0;
    for (int shift = 0; shift < 64; shift += 7) {
      const auto byte = static_cast<uint8_t>(read_bytes(1)[0]);
      if (shift == 63 && byte > 1) break;
      value |= uint64_t{byte & 0x7fU} << shift;
      if (byte < 0x80 && value <= max_value) return value;
      if (byte < 0x80) break;
    }
    throw DecodeError("encoded integer is out of range");
  }

  std::string_view input_;
  Attachments attachments_;
};

// Decodes a value that spans all of `input`.
template <typename T>
void decode_into(std::string_view input, T& value, Attachments attachments = {}) {
  Decoder decoder(input, attachments);
  decoder.read_into(value);
  if (!decoder.is_at_end()) throw DecodeError("encoded value has trailing bytes");
}

template <typename T>
T decode(std::string_view input, Attachments attachments = {}) {
  T value{};
  decode_into(input, value, attachments);
  return value;
}

}  // namespace quorate
