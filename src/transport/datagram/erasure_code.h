// A Reed-Solomon code: any `data_count` shards of a set restore its data shards.
#pragma once

#include <bitset>
#include <span>

namespace quorate::transport {

constexpr size_t kMaxShardCount = 32;

using ShardMask = std::bitset<kMaxShardCount>;

// The shards lie consecutively in one buffer, data before parity.
struct ShardLayout {
  size_t data_count = 0;
  size_t parity_count = 0;
  size_t shard_bytes = 0;

  size_t get_shard_count() const { return data_count + parity_count; }
  size_t get_byte_count() const { return get_shard_count() * shard_bytes; }
};

void compute_parity(const ShardLayout& layout, std::span<char> shards);
// Writes the data shards that are not in `present`, which must hold at least `layout.data_count` shards.
void restore_data(const ShardLayout& layout, const ShardMask& present, std::span<char> shards);

}  // namespace quorate::transport
