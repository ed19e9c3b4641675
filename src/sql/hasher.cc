#include "sql/hasher.h"

#define XXH_INLINE_ALL
#include <xxhash.h>

#include <bit>

namespace quorate::sql {

void Hasher::add_result(const StatementResult& result) {
  add_values(result.tag, result.columns, result.values.size());
  for (const Value& value : result.values) add_values(value);
}

Digest Hasher::take_digest() {
  XXH128_canonical_t canonical;
  XXH128_canonicalFromHash(&canonical, XXH3_128bits(buffer_.bytes.data(), buffer_.size));
  clear();
  if (buffer_.bytes.size() > 4 * kChunkBytes) buffer_ = {};
  return std::bit_cast<Digest>(canonical);
}

void Hasher::Buffer::grow(size_t byte_count) {
  bytes.resize(std::max(size + byte_count, std::min(2 * bytes.size(), 2 * kChunkBytes)));
}

void Hasher::fold_buffer() {
  const Digest digest = take_digest();
  encode_to(buffer_, digest);
}

}  // namespace quorate::sql
