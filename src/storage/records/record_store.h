// Committed key-value records: request IDs, jobs and sequences. The store is derived from the log and
// has no write-ahead log of its own, so a crash takes it back to some earlier apply, never before the
// last flush.
#pragma once

#include <filesystem>
#include <functional>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "base/types.h"

namespace quorate::storage {

constexpr uint32_t kRecordStoreFormatVersion = 1;

// The first byte of a key is its kind, a printable character. Records of this kind, the request IDs,
// are stored for billions of keys that no write deletes, and for lookups that mostly miss. A scan of
// them first sorts the recent ones, which is slow.
constexpr char kPermanentRecordKind = 'r';

struct Record {
  std::string key;
  std::string value;
};

struct RecordWrite {
  std::string key;
  std::optional<std::string> value;  // nullopt deletes the record.
};

// Thread-safe. Methods throw StorageError.
class RecordReader {
 public:
  virtual ~RecordReader() = default;
  virtual std::optional<std::string> read_record(std::string_view key) const = 0;
  // Returns the first `max_count` records with `begin` <= key < `end`, in key order. It returns fewer
  // once they fill a page: see scan_page.h.
  virtual std::vector<Record> scan_records(std::string_view begin, std::string_view end,
                                           size_t max_count) const = 0;
};

// As a RecordReader, it sees the latest apply.
class RecordStore : public RecordReader {
 public:
  RecordStore(const std::filesystem::path& directory, size_t memory_bytes);
  // Does not flush.
  ~RecordStore() override;

  std::optional<std::string> read_record(std::string_view key) const override;
  std::vector<Record> scan_records(std::string_view begin, std::string_view end,
                                   size_t max_count) const override;

  // Makes lookups of absent records of kPermanentRecordKind cheaper, once a background thread has read all
  // their keys. Only a master needs that.
  void start_key_filter();

  // The `index` of the last apply, or 0.
  Index get_applied_index() const;
  // Atomically applies `writes` in order, as the state of `index`. One thread at a time.
  void apply(Index index, std::span<const RecordWrite> writes);
  // Returns the state of the last apply, unaffected by later ones. Must not outlive the store.
  std::shared_ptr<const RecordReader> open_snapshot() const;
  // Blocks until all earlier applies are durable.
  void flush();
  // Flushes, so that no crash or export keeps the removal and loses an earlier apply. Then rewrites the
  // records of kPermanentRecordKind without those whose key satisfies `should_remove`, and blocks until it is
  // done. Snapshots lose them too. Background threads go on applying `should_remove` until the next call.
  void remove_permanent_records(std::function<bool(std::string_view key)> should_remove);
  // The size of the files that hold the records of kPermanentRecordKind.
  uint64_t get_permanent_bytes() const;
  // Creates `directory` as a consistent copy that shares its files with the store by hard links.
  void export_to(const std::filesystem::path& directory);

 private:
  class Database;
  class Snapshot;

  std::unique_ptr<Database> database_;
};

// Reads all of a table file (*.sst) of an export. Throws CorruptionError if a block fails its checksum.
void verify_record_table(const std::filesystem::path& path);

}  // namespace quorate::storage
