// The tuning of RocksDB for the record store. journal/record-store.md has the measurements.
#pragma once

#include <rocksdb/options.h>

namespace quorate::storage {

struct RecordStoreOptions {
  rocksdb::DBOptions database;
  rocksdb::ColumnFamilyOptions transient;  // Few live keys, constantly put and deleted.
  rocksdb::ColumnFamilyOptions permanent;  // Keys of kPermanentRecordKind.
};

// Half of `memory_bytes` goes to memtables, and half to the cache of filters, indexes and data.
RecordStoreOptions make_record_store_options(size_t memory_bytes);

}  // namespace quorate::storage
