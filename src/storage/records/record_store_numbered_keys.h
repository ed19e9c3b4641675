// Tuning for numbered keys: a kind byte and a big-endian 64-bit number. Jobs have such keys, and form queues,
// so the writes fall at a few moving positions, however many records lie between those.
#pragma once

#include <rocksdb/sst_partitioner.h>

#include <boost/endian/conversion.hpp>

#include "base/types.h"

namespace quorate::storage {

constexpr size_t kNumberedKeyBytes = 1 + sizeof(uint64_t);

// Ends a compaction's output file between kinds and at large gaps in the numbers. Otherwise one file would
// span the head and the tail of a queue, and its next compaction would rewrite the whole queue.
class NumberedKeyPartitionerFactory final : public rocksdb::SstPartitionerFactory {
 public:
  const char* Name() const override { return "QuorateNumberedKeyPartitionerFactory"; }
  std::unique_ptr<rocksdb::SstPartitioner> CreatePartitioner(
      const rocksdb::SstPartitioner::Context& /*context*/) const override {
    return std::make_unique<Partitioner>();
  }

 private:
  class Partitioner final : public rocksdb::SstPartitioner {
   public:
    const char* Name() const override { return "QuorateNumberedKeyPartitioner"; }

    rocksdb::PartitionerResult ShouldPartition(const rocksdb::PartitionerRequest& request) override {
      const rocksdb::Slice& previous_key = *request.prev_user_key;
      const rocksdb::Slice& key = *request.current_user_key;
      const bool should_end_file =
          previous_key[0] != key[0] ||
          (request.current_output_file_size >= kMinFileBytes && is_gap(previous_key, key));
      return should_end_file ? rocksdb::kRequired : rocksdb::kNotRequired;
    }
    bool CanDoTrivialMove(const rocksdb::Slice& smallest_key, const rocksdb::Slice& largest_key) override {
      return smallest_key[0] == largest_key[0];
    }

   private:
    static constexpr uint64_t kMinGapCount = 250'000;
    static constexpr uint64_t kMinFileBytes = 64 * kKiB;  // Sparse keys must not get a file each.

    static uint64_t read_number(const rocksdb::Slice& key) {
      return boost::endian::load_big_u64(reinterpret_cast<const uint8_t*>(key.data() + 1));
    }
    static bool is_gap(const rocksdb::Slice& previous_key, const rocksdb::Slice& key) {
      return previous_key.size() == kNumberedKeyBytes && key.size() == kNumberedKeyBytes &&
             read_number(key) - read_number(previous_key) >= kMinGapCount;
    }
  };
};

}  // namespace quorate::storage
