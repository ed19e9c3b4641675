// The tuning of RocksDB for the record store. journal/record-store.md has the measurements.
#pragma once

#include <rocksdb/options.h>

namespace quorate::storage {

struct RecordStoreOptions {
  rocksdb::DBOptions database;
  rocksdb::ColumnFamilyOptions records;          // Few live keys, constantly put and deleted.
  rocksdb::ColumnFamilyOptions legacy_requests;  // Only read. See LegacyRequests.
};

// These divide the `memory_bytes` of a store: among the segments of its WriteBuffer, the filters of its
// RequestStore, and RocksDB's cache.
size_t get_max_segment_bytes(size_t memory_bytes);
size_t get_request_filter_bytes(size_t memory_bytes);
RecordStoreOptions make_record_store_options(size_t memory_bytes);

// Whether `status` reports a failed checksum, or a sector that the disk cannot read.
bool is_record_damage(const rocksdb::Status& status);

}  // namespace quorate::storage
