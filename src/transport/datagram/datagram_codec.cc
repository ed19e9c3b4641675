#include "transport/datagram/datagram_codec.h"

#include <cstring>

#include "base/check.h"

namespace quorate::transport {
namespace {

constexpr size_t kMaxShardBytes = kMaxDatagramBytes - sizeof(ShardHeader);
constexpr size_t kMaxBlockBytes = 24 * kMaxShardBytes;
constexpr size_t kTagBytes = BlockCipher::kTagBytes;

// With independent losses of 1%, fewer than one block in 50,000 loses more shards than it has parity.
ShardLayout get_layout(size_t block_bytes) {
  const size_t data_count = (block_bytes + kMaxShardBytes - 1) / kMaxShardBytes;
  return {.data_count = data_count,
          .parity_count = 2 + (data_count + 4) / 8,
          .shard_bytes = (block_bytes + data_count - 1) / data_count};
}

uint64_t get_end_offset(uint64_t offset, size_t block_bytes) {
  return offset + (block_bytes - kTagBytes);
}

}  // namespace

std::optional<Datagram> parse_datagram(std::string_view bytes) {
  Datagram datagram{};
  if (bytes.size() < sizeof(ShardHeader)) return std::nullopt;
  std::memcpy(&datagram.header, bytes.data(), sizeof(ShardHeader));
  datagram.shard = bytes.substr(sizeof(ShardHeader));
  const size_t block_bytes = datagram.header.block_bytes.value();
  if (block_bytes <= kTagBytes || block_bytes > kMaxBlockBytes) return std::nullopt;
  const ShardLayout layout = get_layout(block_bytes);
  if (datagram.header.shard_index >= layout.get_shard_count() ||
      datagram.shard.size() != layout.shard_bytes) {
    return std::nullopt;
  }
  return datagram;
}

void DatagramEncoder::encode_bytes(uint64_t offset, std::string_view bytes,
                                   absl::FunctionRef<void(std::span<const Datagram>)> send_block) {
  QUORATE_CHECK(offset >= end_offset_);  // A repeated nonce would break the encryption.
  end_offset_ = offset + bytes.size();
  while (!bytes.empty()) {
    const std::string_view text = bytes.substr(0, kMaxBlockBytes - kTagBytes);
    const size_t block_bytes = text.size() + kTagBytes;
    const ShardLayout layout = get_layout(block_bytes);
    shards_.assign(text).resize(layout.get_byte_count());
    cipher_.encrypt_block(offset, std::span(shards_).first(block_bytes));
    compute_parity(layout, shards_);

    ShardHeader header{.stream_id = secret_.stream_id};
    header.offset = offset;
    header.block_bytes = block_bytes;
    std::array<Datagram, kMaxShardCount> datagrams{};
    for (size_t index = 0; index < layout.get_shard_count(); ++index) {
      header.shard_index = index;
      datagrams[index] = {header, {&shards_[index * layout.shard_bytes], layout.shard_bytes}};
    }
    send_block(std::span(datagrams).first(layout.get_shard_count()));
    offset += text.size();
    bytes.remove_prefix(text.size());
  }
}

size_t DatagramDecoder::get_buffered_bytes(const ShardLayout& layout) {
  return sizeof(decltype(blocks_)::value_type) + layout.get_byte_count();
}

void DatagramDecoder::add_datagram(const Datagram& datagram, uint64_t next_offset) {
  const uint64_t offset = datagram.header.offset.value();
  const size_t block_bytes = datagram.header.block_bytes.value();
  if (offset > next_offset + kMaxBufferedBytes || get_end_offset(offset, block_bytes) <= next_offset) return;
  const ShardLayout layout = get_layout(block_bytes);
  auto entry = blocks_.find(offset);
  if (entry == blocks_.end()) {
    if (buffered_bytes_ + get_buffered_bytes(layout) > kMaxBufferedBytes) return;
    buffered_bytes_ += get_buffered_bytes(layout);
    entry = blocks_.emplace(offset, Block{block_bytes, {}, std::string(layout.get_byte_count(), '\0')}).first;
  }
  Block& block = entry->second;
  if (block.block_bytes != block_bytes) return;
  block.present.set(datagram.header.shard_index);
  datagram.shard.copy(&block.shards[datagram.header.shard_index * layout.shard_bytes], layout.shard_bytes);
}

std::string DatagramDecoder::take_bytes(uint64_t next_offset) {
  while (!blocks_.empty() && blocks_.begin()->first <= next_offset) {
    const uint64_t offset = blocks_.begin()->first;
    const size_t block_bytes = blocks_.begin()->second.block_bytes;
    const ShardLayout layout = get_layout(block_bytes);
    const bool is_needed = get_end_offset(offset, block_bytes) > next_offset;
    if (is_needed && blocks_.begin()->second.present.count() < layout.data_count) break;

    Block block = std::move(blocks_.extract(blocks_.begin()).mapped());
    buffered_bytes_ -= get_buffered_bytes(layout);
    if (!is_needed) continue;
    restore_data(layout, block.present, block.shards);
    if (!cipher_.decrypt_block(offset, std::span(block.shards).first(block_bytes))) continue;
    block.shards.resize(block_bytes - kTagBytes);
    block.shards.erase(0, next_offset - offset);
    return std::move(block.shards);
  }
  return {};
}

}  // namespace quorate::transport
