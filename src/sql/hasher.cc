#include "sql/hasher.h"

#include <xxhash.h>

#include <bit>

namespace quorate::sql {

void Hasher::add_result(const StatementResult& result) {
  add_values(result.tag, result.columns, result.values.size());
  for (const Value& value : result.values) add_values(value);
}

Digest Hasher::take_digest() {
  XXH128_canonical_t canonical;
  XXH128_canonicalFromHash(&canonical, XXH3_128bits(buffer_.data(), buffer_.size()));
  buffer_.clear();
  if (buffer_.capacity() > 4 * kChunkBytes) buffer_.shrink_to_fit();
  return std::bit_cast<Digest>(canonical);
}

void Hasher::fold_buffer() {
  const Digest digest = take_digest();
  encode_to(buffer_, digest);
}

}  // namespace quorate::sql
