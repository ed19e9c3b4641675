// A redundant copy of a connection's byte stream in datagrams, which lets the receiver go on while TCP
// repairs a loss. The stream is cut into blocks. Each is encrypted, and sent as data and parity shards.
// Nothing is acknowledged or sent again: TCP delivers what the datagrams do not.
#pragma once

#include <absl/functional/function_ref.h>

#include <boost/endian/buffers.hpp>
#include <map>
#include <optional>
#include <string>

#include "base/types.h"
#include "transport/datagram/block_cipher.h"
#include "transport/datagram/erasure_code.h"

namespace quorate::transport {

// Fits IPv6's minimum MTU.
constexpr size_t kMaxDatagramBytes = 1232;

// For one direction of one connection.
struct StreamSecret {
  boost::endian::little_uint64_buf_t stream_id;
  BlockCipher::Key key;
};

struct ShardHeader {
  boost::endian::little_uint64_buf_t stream_id;
  boost::endian::little_uint64_buf_t offset;       // Of the block in the stream. Also its nonce.
  boost::endian::little_uint16_buf_t block_bytes;  // With its tag. Determines the ShardLayout.
  uint8_t shard_index;
};

struct Datagram {
  ShardHeader header;
  std::string_view shard;
};

// Returns nullopt if the sizes or the index in `bytes` are inconsistent.
std::optional<Datagram> parse_datagram(std::string_view bytes);

class DatagramEncoder {
 public:
  explicit DatagramEncoder(const StreamSecret& secret) : secret_(secret), cipher_(secret.key) {}

  // Calls `send_block` with the datagrams of each block. `offset` must be past all bytes of earlier calls.
  void encode_bytes(uint64_t offset, std::string_view bytes,
                    absl::FunctionRef<void(std::span<const Datagram>)> send_block);

 private:
  const StreamSecret secret_;
  BlockCipher cipher_;
  uint64_t end_offset_ = 0;
  std::string shards_;
};

// Datagrams may be lost, repeated, reordered or forged. A forged one can only spoil its block.
class DatagramDecoder {
 public:
  // Of the blocks that wait for a shard or for earlier bytes. Further blocks are dropped.
  static constexpr size_t kMaxBufferedBytes = 8 * kMiB;

  explicit DatagramDecoder(const StreamSecret& secret) : cipher_(secret.key) {}

  // `next_offset` is that of the first byte that the receiver lacks. It never decreases.
  void add_datagram(const Datagram& datagram, uint64_t next_offset);
  // Returns authentic bytes of the stream from `next_offset` on, or none.
  std::string take_bytes(uint64_t next_offset);

 private:
  struct Block {
    size_t block_bytes = 0;
    ShardMask present;
    std::string shards;
  };

  static size_t get_buffered_bytes(const ShardLayout& layout);

  BlockCipher cipher_;
  std::map<uint64_t, Block> blocks_;  // By offset.
  size_t buffered_bytes_ = 0;
};

}  // namespace quorate::transport
