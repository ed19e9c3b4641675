// SQLite's record format. See "Database File Format" in its documentation.
#pragma once

#include <bit>
#include <boost/endian/conversion.hpp>
#include <optional>
#include <span>
#include <utility>
#include <vector>

#include "sql/direct/fallback.h"
#include "sqlite/datum.h"

namespace quorate::sql::direct {

using Bytes = std::span<const uint8_t>;

// Integers are loaded and stored as whole words, so this many accessible bytes must follow every record. In a
// page they are the trailer.
constexpr size_t kRecordSlackBytes = 16;
// SQLite runs a statement that meets a larger value or record. Its cost is then in the bytes.
constexpr size_t kMaxValueBytes = 64 * 1024;
constexpr size_t kMaxRecordBytes = 4 * kMaxValueBytes;
constexpr size_t kMaxVarintBytes = 9;

inline Bytes get_record_bytes(const Datum& record) {
  return {reinterpret_cast<const uint8_t*>(record.bytes), record.size};
}

// Advances `input`, which must have kMaxVarintBytes readable bytes.
[[gnu::always_inline]] inline uint64_t read_varint(const uint8_t*& input) {
  if (*input < 0x80) [[likely]]
    return *input++;
  uint64_t value = *input++ & 0x7f;
  for (size_t count = 1; count < kMaxVarintBytes - 1; ++count) {
    value = value << 7 | (*input & 0x7f);
    if (*input++ < 0x80) return value;
  }
  return value << 8 | *input++;
}

// Returns the end of what it has written.
inline uint8_t* write_varint(uint8_t* output, uint64_t value) {
  const bool has_nine_bytes = value >> 56 != 0;
  if (has_nine_bytes) {
    for (int shift = 57; shift >= 8; shift -= 7) *output++ = value >> shift | 0x80;
  } else if (value >= 0x80) {
    for (int shift = (static_cast<int>(std::bit_width(value)) - 1) / 7 * 7; shift > 0; shift -= 7)
      *output++ = value >> shift | 0x80;
  }
  *output = has_nine_bytes ? value : value & 0x7f;
  return output + 1;
}

inline size_t get_field_size(uint64_t serial_type) {
  static constexpr uint8_t kSizes[12] = {0, 1, 2, 3, 4, 6, 8, 8, 0, 0, 0, 0};
  return serial_type >= 12 ? (serial_type - 12) / 2 : kSizes[serial_type];
}

// `size` is 1 to 8.
[[gnu::always_inline]] inline int64_t read_integer(const uint8_t* input, size_t size) {
  return boost::endian::load_big_s64(input) >> (64 - 8 * size);
}

// Reads the fields of a record in order. It may be given only the first bytes of the record.
class RecordReader {
 public:
  RecordReader() = default;
  explicit RecordReader(Bytes record) : header_(record.data()), record_(record) {
    data_offset_ = read_varint(header_);
    header_end_ = data_offset_ <= record.size() ? record.data() + data_offset_ : nullptr;
  }

  // If this is false, no other method may be called.
  bool has_whole_header() const { return header_end_ != nullptr; }
  bool is_at_end() const { return header_ >= header_end_; }

  void skip_field() { data_offset_ += std::min(get_field_size(read_varint(header_)), kMaxSkippedBytes); }

  // Returns false if the field ends after the bytes that the reader has.
  [[gnu::always_inline]] bool try_read_field(Datum& output) {
    const uint64_t serial_type = read_varint(header_);
    const size_t size = get_field_size(serial_type);
    if (data_offset_ > record_.size() || size > record_.size() - data_offset_) return false;
    const uint8_t* field = record_.data() + std::exchange(data_offset_, data_offset_ + size);
    if (serial_type - 1 < 6) {
      output = make_integer_datum(read_integer(field, size));
    } else if (serial_type >= 12) {
      output = make_bytes_datum(serial_type % 2 ? DatumType::kText : DatumType::kBlob, field, size);
    } else if (serial_type == 7) {
      const auto real = std::bit_cast<double>(read_integer(field, 8));
      output = std::isnan(real) ? Datum() : make_real_datum(real);
    } else {
      output = serial_type - 8 < 2 ? make_integer_datum(static_cast<int64_t>(serial_type - 8)) : Datum();
    }
    return true;
  }

 private:
  static constexpr size_t kMaxSkippedBytes = size_t{1} << 32;  // Keeps a malformed header from overflowing.

  const uint8_t* header_ = nullptr;
  const uint8_t* header_end_ = nullptr;
  size_t data_offset_ = 0;
  Bytes record_;
};

// Replaces `fields` by the first `max_count` of a whole record.
void unpack_record(Bytes record, std::vector<Datum>& fields, size_t max_count = SIZE_MAX);

// An upper bound for the result of write_record, or nullopt if the header needs over 127 bytes.
std::optional<size_t> bound_record_size(std::span<const Datum> fields);
// Returns the record's size. Requires a bound from bound_record_size.
size_t write_record(std::span<const Datum> fields, uint8_t* output);

}  // namespace quorate::sql::direct
