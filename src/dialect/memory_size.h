// Estimates of the memory that values and results take.
#pragma once

#include <span>

#include "dialect/command.h"

namespace quorate::sql {

// The sizes of the texts and blobs among `values`.
inline size_t count_content_bytes(std::span<const Value> values) {
  size_t byte_count = 0;
  for (const Value& value : values) {
    if (const auto* text = std::get_if<std::string>(&value)) byte_count += text->size();
    if (const auto* blob = std::get_if<Blob>(&value)) byte_count += blob->bytes.size();
  }
  return byte_count;
}

// What a result takes besides its texts and blobs.
inline size_t estimate_overhead_bytes(const StatementResult& statement) {
  size_t byte_count = statement.values.capacity() * sizeof(Value);
  for (const Column& column : statement.columns) byte_count += sizeof column + column.name.size();
  return byte_count;
}

inline size_t estimate_memory_bytes(const CommandResult& result) {
  size_t byte_count = result.error ? result.error->message.size() + result.error->detail.size() : 0;
  for (const StatementResult& statement : result.statements) {
    byte_count +=
        sizeof statement + estimate_overhead_bytes(statement) + count_content_bytes(statement.values);
  }
  return byte_count;
}

}  // namespace quorate::sql
