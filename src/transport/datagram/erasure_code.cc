#include "transport/datagram/erasure_code.h"

#include <isa-l/erasure_code.h>

#include <algorithm>
#include <array>
#include <vector>

#include "base/check.h"

namespace quorate::transport {
namespace {

constexpr size_t kTableBytesPerCoefficient = 32;

// Row-major, with `data_count` columns.
using Matrix = std::array<uint8_t, kMaxShardCount * kMaxShardCount>;
using ShardPointers = std::array<uint8_t*, kMaxShardCount>;

// Row i gives shard i as a combination of the data shards.
Matrix make_generator_matrix(const ShardLayout& layout) {
  QUORATE_CHECK(layout.get_shard_count() <= kMaxShardCount);
  Matrix matrix{};
  gf_gen_cauchy1_matrix(matrix.data(), static_cast<int>(layout.get_shard_count()),
                        static_cast<int>(layout.data_count));
  return matrix;
}

ShardPointers get_shard_pointers(const ShardLayout& layout, std::span<char> shards) {
  QUORATE_CHECK(shards.size() == layout.get_byte_count());
  ShardPointers pointers{};
  for (size_t index = 0; index < layout.get_shard_count(); ++index) {
    pointers[index] = reinterpret_cast<uint8_t*>(&shards[index * layout.shard_bytes]);
  }
  return pointers;
}

// Writes the combinations of `sources` that the `row_count` rows at `rows` give.
void combine_shards(const ShardLayout& layout, uint8_t* rows, size_t row_count, uint8_t** sources,
                    uint8_t** destinations) {
  const auto source_count = static_cast<int>(layout.data_count);
  std::vector<uint8_t> tables(kTableBytesPerCoefficient * layout.data_count * row_count);
  ec_init_tables(source_count, static_cast<int>(row_count), rows, tables.data());
  ec_encode_data(static_cast<int>(layout.shard_bytes), source_count, static_cast<int>(row_count),
                 tables.data(), sources, destinations);
}

}  // namespace

void compute_parity(const ShardLayout& layout, std::span<char> shards) {
  Matrix generator = make_generator_matrix(layout);
  ShardPointers pointers = get_shard_pointers(layout, shards);
  combine_shards(layout, &generator[layout.data_count * layout.data_count], layout.parity_count,
                 pointers.data(), &pointers[layout.data_count]);
}

void restore_data(const ShardLayout& layout, const ShardMask& present, std::span<char> shards) {
  const size_t data_count = layout.data_count;
  QUORATE_CHECK(present.count() >= data_count);
  if ((~present << (kMaxShardCount - data_count)).none()) return;

  const Matrix generator = make_generator_matrix(layout);
  ShardPointers pointers = get_shard_pointers(layout, shards);
  Matrix source_rows{};
  ShardPointers sources{};
  for (size_t index = 0, source_count = 0; source_count < data_count; ++index) {
    if (!present[index]) continue;
    std::copy_n(&generator[index * data_count], data_count, &source_rows[source_count * data_count]);
    sources[source_count++] = pointers[index];
  }
  Matrix inverse{};
  QUORATE_CHECK(gf_invert_matrix(source_rows.data(), inverse.data(), static_cast<int>(data_count)) == 0);
  for (size_t index = 0; index < data_count; ++index) {
    if (!present[index])
      combine_shards(layout, &inverse[index * data_count], 1, sources.data(), &pointers[index]);
  }
}

}  // namespace quorate::transport
