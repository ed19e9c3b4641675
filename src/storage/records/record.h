#pragma once

#include <optional>
#include <string>

namespace quorate::storage {

// The first byte of a key is its kind, a printable character. Records of this kind, the request IDs, are
// stored for billions of keys, and for lookups that mostly miss. They have no order, so scans omit them.
constexpr char kRequestRecordKind = 'r';

// Records of this kind, the committed jobs, must have an empty value. One with a numbered key takes one bit.
constexpr char kNumberSetKind = 'c';

struct Record {
  std::string key;
  std::string value;
};

struct RecordWrite {
  std::string key;
  std::optional<std::string> value;  // nullopt deletes the record.
};

}  // namespace quorate::storage
