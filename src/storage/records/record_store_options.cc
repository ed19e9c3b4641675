#include "storage/records/record_store_options.h"

#include <absl/strings/match.h>
#include <rocksdb/cache.h>
#include <rocksdb/filter_policy.h>
#include <rocksdb/listener.h>
#include <rocksdb/rate_limiter.h>
#include <rocksdb/table.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <array>
#include <cstdio>
#include <limits>

#include "base/descriptor_shares.h"
#include "base/file_system_features.h"
#include "base/types.h"
#include "storage/damage_state.h"
#include "storage/records/record_store_numbered_keys.h"

namespace quorate::storage {
namespace {

constexpr int kCompactionThreadCount = 3;
constexpr int64_t kMaxWriteBytesPerSecond = 256 * kMiB;
constexpr int64_t kRateLimiterPeriodUs = 2000;

// Replaces RocksDB's own LOG file, whose writer fails an assertion when the disk is full.
class ForwardingLogger final : public rocksdb::Logger {
 public:
  ForwardingLogger() : rocksdb::Logger(rocksdb::WARN_LEVEL) {}

  using rocksdb::Logger::Logv;
  void Logv(const char* format, va_list arguments) override {
    std::array<char, kKiB> message{};
    std::vsnprintf(message.data(), message.size(), format, arguments);
    // RocksDB logs two steps of every export as warnings.
    if (absl::StrContains(message.data(), "File Deletions ")) return;
    spdlog::warn("record store: {}", message.data());
  }
  void LogHeader(const char* /*format*/, va_list /*arguments*/) override {}
};

// By default, a compaction that meets a damaged block makes every later write fail.
class DamageListener final : public rocksdb::EventListener {
 public:
  void OnBackgroundError(rocksdb::BackgroundErrorReason reason, rocksdb::Status* error) override {
    if (reason != rocksdb::BackgroundErrorReason::kCompaction || !is_record_damage(*error)) return;
    report_damage(CorruptionError("record store: " + error->ToString()));
    *error = rocksdb::Status::OK();
  }
};

rocksdb::DBOptions make_database_options() {
  rocksdb::DBOptions options;
  options.create_if_missing = true;
  options.max_total_wal_size = kMiB;  // It stays empty, and would be preallocated to the size of a memtable.
  options.avoid_flush_during_shutdown = true;
  options.avoid_unnecessary_blocking_io = true;
  options.allow_concurrent_memtable_write = false;
  options.max_open_files = static_cast<int>(get_descriptor_shares().record_store_count);
  options.max_manifest_file_size = 16 * kMiB;

  // Background writes are small, paced and uncached, so that the log's flushes do not queue behind them.
  options.use_direct_io_for_flush_and_compaction = true;
  options.writable_file_max_buffer_size = 128 * kKiB;
  options.compaction_readahead_size = 256 * kKiB;
  options.rate_limiter.reset(rocksdb::NewGenericRateLimiter(kMaxWriteBytesPerSecond, kRateLimiterPeriodUs));
  options.max_background_jobs = kCompactionThreadCount + 1;
  // Only compactions yield the CPU. Checkpoints and, once the memtables are full, all writes wait for
  // flushes.
  options.env->LowerThreadPoolCPUPriority(rocksdb::Env::LOW, rocksdb::CpuPriority::kLow);

  options.listeners.push_back(std::make_shared<DamageListener>());
  options.info_log = std::make_shared<ForwardingLogger>();
  options.stats_dump_period_sec = 0;
  options.stats_persist_period_sec = 0;
  return options;
}

rocksdb::BlockBasedTableOptions make_table_options(size_t cache_bytes) {
  rocksdb::LRUCacheOptions cache_options;
  cache_options.capacity = cache_bytes;
  cache_options.high_pri_pool_ratio = 0.9;  // Filters and indexes.

  rocksdb::BlockBasedTableOptions options;
  options.block_cache = rocksdb::NewLRUCache(cache_options);
  // A false positive is a disk read in a command, and a lookup probes every sorted run.
  options.filter_policy.reset(rocksdb::NewBloomFilterPolicy(16));
  options.optimize_filters_for_memory = true;
  options.partition_filters = true;
  options.index_type = rocksdb::BlockBasedTableOptions::kTwoLevelIndexSearch;
  options.cache_index_and_filter_blocks = true;
  options.block_size = 16 * kKiB;
  options.checksum = rocksdb::kXXH3;
  return options;
}

size_t get_block_cache_bytes(size_t memory_bytes) {
  return std::min(memory_bytes / 6, 256 * kMiB);
}

}  // namespace

// RocksDB keeps only the text of errno.
bool is_record_damage(const rocksdb::Status& status) {
  const std::string text = status.ToString();
  // It reports every failed stat of a table as corruption. For a missing file, errno's text precedes "while".
  if (status.IsCorruption()) return !absl::StrContains(text, "IO error: while stat");
  return status.IsIOError() &&
         (absl::StrContains(text, "While pread") || absl::StrContains(text, "While reading")) &&
         std::ranges::any_of(kBadSectorErrors, [&](int error) {
           return text.ends_with(std::generic_category().message(error));
         });
}

// The buffer has two to four segments. A flush copies one into a batch, and that into a memtable.
size_t get_max_segment_bytes(size_t memory_bytes) {
  return std::min(memory_bytes / 12, 32 * kMiB);
}

size_t get_request_filter_bytes(size_t memory_bytes) {
  return memory_bytes - 6 * get_max_segment_bytes(memory_bytes) - get_block_cache_bytes(memory_bytes);
}

RecordStoreOptions make_record_store_options(size_t memory_bytes) {
  rocksdb::ColumnFamilyOptions common;
  common.table_factory.reset(
      rocksdb::NewBlockBasedTableFactory(make_table_options(get_block_cache_bytes(memory_bytes))));
  // Only RecordStore may flush: in between, the request records are ahead of the others.
  common.write_buffer_size = 64 * kGiB;
  common.arena_block_size = 256 * kKiB;
  common.compression = rocksdb::kLZ4Compression;
  // A scan or compaction holds one block of each file of level 0, so large values must stay out of blocks.
  // A blob file is deleted with its last value. Garbage collection would rewrite failed jobs at every flush.
  common.enable_blob_files = true;
  common.min_blob_size = 32 * kKiB;
  common.blob_file_size = 8 * kMiB;
  common.blob_compression_type = rocksdb::kLZ4Compression;  // verify_record_data_file expects it.
  // Delaying apply would delay every command; more sorted runs only slow lookups a little. A damaged table
  // prevents compaction, so a limit on their number would stop a node without a peer.
  common.level0_slowdown_writes_trigger = common.level0_stop_writes_trigger = std::numeric_limits<int>::max();

  RecordStoreOptions options{make_database_options(), common, common};
  options.records.level0_file_num_compaction_trigger = 2;  // Scans step over every tombstone.
  options.records.level_compaction_dynamic_level_bytes = true;
  // Each flush spans the whole queue of jobs, and so rewrites the base level.
  options.records.max_bytes_for_level_base = 8 * kMiB;
  options.records.target_file_size_base = 8 * kMiB;
  options.records.sst_partitioner_factory = std::make_shared<NumberedKeyPartitionerFactory>();
  options.legacy_requests.compaction_style = rocksdb::kCompactionStyleUniversal;
  options.legacy_requests.num_levels = 20;
  options.legacy_requests.disable_auto_compactions = true;
  return options;
}

}  // namespace quorate::storage
