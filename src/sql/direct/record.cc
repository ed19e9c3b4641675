#include "sql/direct/record.h"

#include <cstring>

namespace quorate::sql::direct {
namespace {

constexpr size_t kMaxShortHeaderBytes = 127;

// For fields of at most kMaxRecordBytes.
size_t count_header_bytes(std::span<const Datum> fields) {
  constexpr size_t kMaxOneByteSize = (0x7f - 13) / 2;
  constexpr size_t kMaxTwoByteSize = (0x3fff - 13) / 2;
  size_t byte_count = 1 + fields.size();
  for (const Datum& field : fields) {
    if (field.has_bytes()) byte_count += (field.size > kMaxOneByteSize) + (field.size > kMaxTwoByteSize);
  }
  return byte_count;
}

}  // namespace

void unpack_record(Bytes record, std::vector<Datum>& fields, size_t max_count) {
  RecordReader reader(record);
  if (!reader.has_whole_header()) fall_back("malformed record");
  for (fields.clear(); !reader.is_at_end() && fields.size() < max_count;) {
    if (!reader.try_read_field(fields.emplace_back())) fall_back("malformed record");
  }
}

std::optional<size_t> bound_record_size(std::span<const Datum> fields) {
  if (fields.size() >= kMaxShortHeaderBytes / 3 && count_header_bytes(fields) > kMaxShortHeaderBytes)
    return std::nullopt;
  size_t byte_count = 1 + fields.size() * (1 + sizeof(int64_t));
  for (const Datum& field : fields) byte_count += field.has_bytes() ? field.size : 0;
  return byte_count;
}

size_t write_record(std::span<const Datum> fields, uint8_t* output) {
  static constexpr uint8_t kSerialTypeBySize[9] = {0, 1, 2, 3, 4, 5, 5, 6, 6};
  uint8_t* data = output + count_header_bytes(fields);
  uint8_t* header = output;
  *header++ = data - output;
  for (const Datum& field : fields) {
    if (field.has_bytes()) {
      header = write_varint(header, 12 + 2 * uint64_t{field.size} + field.is_text());
      std::memcpy(data, field.bytes, field.size);
      data += field.size;
    } else if (field.is_null()) {
      *header++ = 0;
    } else if (field.type != DatumType::kReal && static_cast<uint64_t>(field.integer) < 2) {
      *header++ = 8 + field.integer;
    } else {
      const auto magnitude = static_cast<uint64_t>(field.integer ^ field.integer >> 63);
      const uint8_t serial_type =
          field.type == DatumType::kReal ? 7 : kSerialTypeBySize[std::bit_width(magnitude) / 8 + 1];
      const size_t size = get_field_size(serial_type);
      *header++ = serial_type;
      boost::endian::store_big_u64(data, static_cast<uint64_t>(field.integer) << (64 - 8 * size));
      data += size;
    }
  }
  return data - output;
}

}  // namespace quorate::sql::direct
