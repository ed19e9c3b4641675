// The tuning of RocksDB for the record store. journal/record-store.md has the measurements.
#pragma once

#include <rocksdb/options.h>

namespace quorate::storage {

struct RecordStoreOptions {
  rocksdb::DBOptions database;
  rocksdb::ColumnFamilyOptions transient;  // Few live keys, constantly put and deleted.
  rocksdb::ColumnFamilyOptions permanent;  // Keys of kPermanentRecordKind.
};

// Of the WriteBuffer, in a store that has `memory_bytes`.
size_t get_max_segment_bytes(size_t memory_bytes);

// Half of `memory_bytes` goes to the cache of filters, indexes and data. The rest is for recent writes.
RecordStoreOptions make_record_store_options(size_t memory_bytes);

// Whether `status` reports a failed checksum, or a sector that the disk cannot read.
bool is_record_damage(const rocksdb::Status& status);

}  // namespace quorate::storage
