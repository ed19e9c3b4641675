#pragma once

#include <rocksdb/db.h>

#include <filesystem>

#include "storage/records/buffered_write.h"
#include "storage/records/key_filter.h"
#include "storage/records/record.h"
#include "storage/records/record_store_filter.h"

namespace quorate::storage {

// The part of a RecordStore that is in RocksDB. Thread-safe. Methods throw StorageError. Those without a
// comment have the contract of RecordStore's.
class RecordDatabase {
 public:
  using Snapshot = std::shared_ptr<const rocksdb::Snapshot>;

  // Throws as check_record_database does, before it changes any file.
  RecordDatabase(const std::filesystem::path& directory, size_t memory_bytes, Index min_index);

  // The index of the last write_records before this process opened the database.
  Index get_initial_index() const { return initial_index_; }
  // Must not outlive the database.
  Snapshot open_snapshot() const;

  // Loads what may_contain_key needs into the CPU's cache.
  void prefetch_key(std::string_view key) const;
  // Far cheaper than read_record.
  bool may_contain_key(std::string_view key) const;
  std::optional<std::string> read_record(const Snapshot& snapshot, std::string_view key) const;
  std::vector<Record> scan_records(const Snapshot& snapshot, std::string_view begin, std::string_view end,
                                   size_t max_count) const;
  void start_key_filter();

  // Atomically applies `writes`, as the state of `index`. It is fastest if they are in key order.
  void write_records(Index index, std::span<const BufferedWrite* const> writes);
  // Makes earlier calls of write_records durable.
  void flush();
  // These two require a flush before them.
  void remove_permanent_records(RecordFilterFactory::Predicate should_remove);
  void export_to(const std::filesystem::path& directory);
  uint64_t get_permanent_bytes() const;
  std::vector<std::filesystem::path> list_data_files() const;
  uint64_t verify_data_file(const std::filesystem::path& path);

 private:
  rocksdb::ColumnFamilyHandle& get_family(std::string_view key) const;
  std::optional<std::string> read_value(const rocksdb::Snapshot* snapshot,
                                        rocksdb::ColumnFamilyHandle& family, std::string_view key) const;
  std::unique_ptr<rocksdb::Iterator> open_iterator(rocksdb::ReadOptions options,
                                                   rocksdb::ColumnFamilyHandle& family) const;
  void scan_family(const Snapshot& snapshot, std::string_view begin, std::string_view end, size_t max_count,
                   std::vector<Record>& records) const;
  void check_status(const rocksdb::Status& status) const;

  const std::filesystem::path directory_;
  const std::shared_ptr<RecordFilterFactory> filter_factory_ = std::make_shared<RecordFilterFactory>();
  std::unique_ptr<rocksdb::DB> rocksdb_;
  std::unique_ptr<rocksdb::ColumnFamilyHandle> transient_;
  std::unique_ptr<rocksdb::ColumnFamilyHandle> permanent_;
  Index initial_index_;
  KeyFilter permanent_keys_;  // Its thread reads the members above.
};

// Throws CorruptionError if the store in `directory` cannot be opened, or ends before `min_index`. Changes no
// file, whereas opening it for writes deletes the tables that a lost or shortened MANIFEST does not list.
void check_record_database(const std::filesystem::path& directory, Index min_index);

// Reads all data files of the closed store in `directory`, and changes none. Throws CorruptionError.
void verify_record_database(const std::filesystem::path& directory);

// Reads all of a table file (*.sst) of an export. Throws CorruptionError if a block fails its checksum.
void verify_record_table(const std::filesystem::path& path);

}  // namespace quorate::storage
