#include "storage/records/record_database.h"

#include <absl/cleanup/cleanup.h>
#include <rocksdb/sst_file_reader.h>
#include <rocksdb/utilities/checkpoint.h>

#include <algorithm>
#include <limits>

#include "base/codec.h"
#include "base/crash_state.h"
#include "base/error.h"
#include "base/file.h"
#include "base/file_system_features.h"
#include "storage/records/record_data_file.h"
#include "storage/records/record_store.h"
#include "storage/records/record_store_options.h"
#include "storage/records/scan_page.h"

namespace quorate::storage {
namespace {

std::string describe_store_failure(const std::filesystem::path& path, std::string_view reason) {
  return fmt::format("record store {}: {}", path.string(), reason);
}

void check_store_status(const rocksdb::Status& status, const std::filesystem::path& path) {
  if (status.ok()) [[likely]]
    return;
  const std::string message = describe_store_failure(path, status.ToString());
  if (is_record_damage(status) || status.IsPathNotFound()) throw CorruptionError(message);
  throw StorageError(message);
}

// Sorts before every record. Each column family has its own copy.
constexpr std::string_view kStateKey = "\x01";
constexpr std::string_view kMinRecordKey = "\x02";

constexpr size_t kMemoryBytesPerKeyFilterByte = 8;

struct StoreState {
  uint32_t version;
  Index applied_index;
};

std::vector<rocksdb::ColumnFamilyDescriptor> describe_families(const RecordStoreOptions& options) {
  return {{rocksdb::kDefaultColumnFamilyName, options.transient}, {"permanent", options.permanent}};
}

Index read_family_index(rocksdb::DB& database, rocksdb::ColumnFamilyHandle& family) {
  std::string state;
  const rocksdb::Status status = database.Get({}, &family, kStateKey, &state);
  if (status.IsNotFound()) return {};
  check_store_status(status, database.GetName());
  if (const auto version = Decoder(state).read<uint32_t>(); version != kRecordStoreFormatVersion) {
    throw StorageError(describe_store_failure(
        database.GetName(), fmt::format("it has format version {}, but this release reads version {}",
                                        version, kRecordStoreFormatVersion)));
  }
  return decode<StoreState>(state).applied_index;
}

Index read_stored_index(rocksdb::DB& database, rocksdb::ColumnFamilyHandle& transient,
                        rocksdb::ColumnFamilyHandle& permanent) {
  const Index index = read_family_index(database, transient);
  if (index == read_family_index(database, permanent)) return index;
  throw CorruptionError(
      describe_store_failure(database.GetName(), "its column families have different applied indexes"));
}

struct ClosedStore {
  Index index;
  std::vector<std::string> file_names;  // Each starts with a slash. A crash may have left others incomplete.
};

// A store without data files may be partly created.
ClosedStore read_closed_store(const std::filesystem::path& directory) {
  constexpr size_t kMemoryBytes = 4 * kMiB;
  constexpr int kMaxOpenFileCount = 20;
  if (std::ranges::none_of(get_posix_file_system().list_directory(directory), is_record_data_file)) return {};
  RecordStoreOptions options = make_record_store_options(kMemoryBytes);
  options.database.create_if_missing = options.database.create_missing_column_families = false;
  options.database.use_direct_io_for_flush_and_compaction = false;
  options.database.max_open_files = kMaxOpenFileCount;
  std::vector<rocksdb::ColumnFamilyHandle*> families;
  rocksdb::DB* opened = nullptr;
  const rocksdb::Status status = rocksdb::DB::OpenForReadOnly(options.database, directory,
                                                              describe_families(options), &families, &opened);
  // These report a missing file or column family.
  if (status.IsNotFound() || status.IsInvalidArgument())
    throw CorruptionError(describe_store_failure(directory, status.ToString()));
  check_store_status(status, directory);
  const std::unique_ptr<rocksdb::DB> database(opened);
  const std::unique_ptr<rocksdb::ColumnFamilyHandle> transient(families[0]);
  const std::unique_ptr<rocksdb::ColumnFamilyHandle> permanent(families[1]);
  ClosedStore store{read_stored_index(*database, *transient, *permanent)};
  uint64_t manifest_bytes = 0;
  check_store_status(database->GetLiveFiles(store.file_names, &manifest_bytes, /*flush_memtable=*/false),
                     directory);
  return store;
}

}  // namespace

void check_record_database(const std::filesystem::path& directory, Index min_index) {
  if (const Index index = read_closed_store(directory).index; index < min_index) {
    throw CorruptionError(describe_store_failure(
        directory, fmt::format("its records end at index {}, before index {}", index, min_index)));
  }
}

void verify_record_database(const std::filesystem::path& directory) {
  if (!std::filesystem::exists(directory))
    throw CorruptionError(describe_store_failure(directory, "it is missing"));
  for (const std::string& name : read_closed_store(directory).file_names) {
    if (is_record_data_file(name)) verify_record_data_file(directory.string() + name);
  }
}

RecordDatabase::RecordDatabase(const std::filesystem::path& directory, size_t memory_bytes, Index min_index)
    : directory_(directory), permanent_keys_(memory_bytes / kMemoryBytesPerKeyFilterByte) {
  get_posix_file_system().create_directory(directory);
  check_record_database(directory, min_index);
  RecordStoreOptions options =
      make_record_store_options(memory_bytes - memory_bytes / kMemoryBytesPerKeyFilterByte);
  options.database.use_direct_io_for_flush_and_compaction &= supports_direct_io(directory);
  options.permanent.compaction_filter_factory = filter_factory_;
  std::vector<rocksdb::ColumnFamilyHandle*> families;
  rocksdb::DB* database = nullptr;
  check_status(
      rocksdb::DB::Open(options.database, directory, describe_families(options), &families, &database));
  rocksdb_.reset(database);
  transient_.reset(families[0]);
  permanent_.reset(families[1]);
  initial_index_ = read_stored_index(*rocksdb_, *transient_, *permanent_);
}

RecordDatabase::Snapshot RecordDatabase::open_snapshot() const {
  return {rocksdb_->GetSnapshot(),
          [this](const rocksdb::Snapshot* snapshot) { rocksdb_->ReleaseSnapshot(snapshot); }};
}

void RecordDatabase::prefetch_key(std::string_view key) const {
  if (key.starts_with(kPermanentRecordKind)) permanent_keys_.prefetch_key(key);
}

bool RecordDatabase::may_contain_key(std::string_view key) const {
  return !key.starts_with(kPermanentRecordKind) || permanent_keys_.may_contain_key(key);
}

std::optional<std::string> RecordDatabase::read_record(const Snapshot& snapshot, std::string_view key) const {
  return read_value(snapshot.get(), get_family(key), key);
}

std::vector<Record> RecordDatabase::scan_records(const Snapshot& snapshot, std::string_view begin,
                                                 std::string_view end, size_t max_count) const {
  static constexpr char kKindBounds[] = {kPermanentRecordKind, kPermanentRecordKind + 1};
  const std::string_view permanent_begin(&kKindBounds[0], 1);
  const std::string_view permanent_end(&kKindBounds[1], 1);

  std::vector<Record> records;
  scan_family(snapshot, std::max(begin, kMinRecordKey), std::min(end, permanent_begin), max_count, records);
  scan_family(snapshot, std::max(begin, permanent_begin), std::min(end, permanent_end), max_count, records);
  scan_family(snapshot, std::max(begin, permanent_end), end, max_count, records);
  return records;
}

void RecordDatabase::start_key_filter() {
  uint64_t key_count = 0;
  rocksdb_->GetIntProperty(permanent_.get(), rocksdb::DB::Properties::kEstimateNumKeys, &key_count);
  permanent_keys_.start_build(key_count, [this](absl::FunctionRef<bool(std::string_view)> visit_key) {
    rocksdb::ReadOptions options;
    options.fill_cache = false;
    const std::unique_ptr<rocksdb::Iterator> iterator = open_iterator(options, *permanent_);
    for (iterator->SeekToFirst(); iterator->Valid() && visit_key(iterator->key().ToStringView());)
      iterator->Next();
    check_status(iterator->status());
  });
}

void RecordDatabase::write_records(Index index, std::span<const BufferedWrite* const> writes) {
  constexpr size_t kBatchBytesPerWrite = 12;
  size_t reserved_bytes = kKiB;
  for (const BufferedWrite* write : writes)
    reserved_bytes += kBatchBytesPerWrite + write->key_bytes + write->get_value().value_or("").size();
  rocksdb::WriteBatch batch(reserved_bytes);
  const std::string state = encode(StoreState{kRecordStoreFormatVersion, index});
  check_status(batch.Put(transient_.get(), kStateKey, state));
  check_status(batch.Put(permanent_.get(), kStateKey, state));
  std::vector<std::string_view> permanent_keys;
  for (size_t position = 0; position < writes.size(); ++position) {
    prefetch_later_write(writes, position);
    const std::string_view key = writes[position]->get_key();
    const std::optional<std::string_view> value = writes[position]->get_value();
    rocksdb::ColumnFamilyHandle* const family = &get_family(key);
    if (family == permanent_.get()) permanent_keys.push_back(key);
    check_status(value ? batch.Put(family, key, *value) : batch.Delete(family, key));
  }

  halt_if_crashed();
  rocksdb::WriteOptions options;
  options.disableWAL = true;
  const std::unique_lock lock = permanent_keys_.add_keys(permanent_keys);
  check_status(rocksdb_->Write(options, &batch));
}

void RecordDatabase::flush() {
  rocksdb::FlushOptions options;
  options.allow_write_stall = true;  // Otherwise it waits for compactions.
  check_status(rocksdb_->Flush(options, {transient_.get(), permanent_.get()}));
}

void RecordDatabase::remove_permanent_records(RecordFilterFactory::Predicate should_remove) {
  filter_factory_->set_predicate(std::move(should_remove));
  rocksdb::CompactRangeOptions options;
  options.exclusive_manual_compaction = false;
  options.blob_garbage_collection_policy = rocksdb::BlobGarbageCollectionPolicy::kForce;
  options.blob_garbage_collection_age_cutoff = 1;
  options.allow_write_stall = true;
  check_status(rocksdb_->CompactRange(options, permanent_.get(), nullptr, nullptr));
}

void RecordDatabase::export_to(const std::filesystem::path& directory) {
  // The checkpoint's own flush chooses column families while writes go on, so it is not relied on.
  constexpr uint64_t kNeverFlush = std::numeric_limits<uint64_t>::max();
  rocksdb::Checkpoint* checkpoint = nullptr;
  check_status(rocksdb::Checkpoint::Create(rocksdb_.get(), &checkpoint));
  check_status(std::unique_ptr<rocksdb::Checkpoint>(checkpoint)->CreateCheckpoint(directory, kNeverFlush));
}

uint64_t RecordDatabase::get_permanent_bytes() const {
  uint64_t table_bytes = 0;
  uint64_t blob_bytes = 0;
  rocksdb_->GetIntProperty(permanent_.get(), rocksdb::DB::Properties::kTotalSstFilesSize, &table_bytes);
  rocksdb_->GetIntProperty(permanent_.get(), rocksdb::DB::Properties::kTotalBlobFileSize, &blob_bytes);
  return table_bytes + blob_bytes;
}

std::vector<std::filesystem::path> RecordDatabase::list_data_files() const {
  std::vector<std::string> names;  // Each starts with a slash.
  uint64_t manifest_bytes = 0;
  check_status(rocksdb_->GetLiveFiles(names, &manifest_bytes, /*flush_memtable=*/false));
  std::vector<std::filesystem::path> paths;
  for (const std::string& name : names) {
    if (is_record_data_file(name)) paths.emplace_back(directory_.string() + name);
  }
  return paths;
}

uint64_t RecordDatabase::verify_data_file(const std::filesystem::path& path) {
  check_status(rocksdb_->DisableFileDeletions());
  const absl::Cleanup enable_deletions = [this] { rocksdb_->EnableFileDeletions(/*force=*/false); };
  if (std::ranges::count(list_data_files(), path) == 0) return 0;
  verify_record_data_file(path);
  return std::filesystem::file_size(path);
}

rocksdb::ColumnFamilyHandle& RecordDatabase::get_family(std::string_view key) const {
  return key.starts_with(kPermanentRecordKind) ? *permanent_ : *transient_;
}

std::optional<std::string> RecordDatabase::read_value(const rocksdb::Snapshot* snapshot,
                                                      rocksdb::ColumnFamilyHandle& family,
                                                      std::string_view key) const {
  rocksdb::ReadOptions options;
  options.snapshot = snapshot;
  std::string value;
  const rocksdb::Status status = rocksdb_->Get(options, &family, key, &value);
  if (status.IsNotFound()) return std::nullopt;
  check_status(status);
  return value;
}

std::unique_ptr<rocksdb::Iterator> RecordDatabase::open_iterator(rocksdb::ReadOptions options,
                                                                 rocksdb::ColumnFamilyHandle& family) const {
  // There are none. While it looks for them, RocksDB 7.8 skips a table whose first block it cannot read,
  // and reports no error (RocksDB pull request 11782).
  options.ignore_range_deletions = true;
  return std::unique_ptr<rocksdb::Iterator>(rocksdb_->NewIterator(options, &family));
}

// Appends from a range within one column family, until `records` has `max_count`.
void RecordDatabase::scan_family(const Snapshot& snapshot, std::string_view begin, std::string_view end,
                                 size_t max_count, std::vector<Record>& records) const {
  if (begin >= end || is_scan_page_full(records, max_count)) return;
  size_t value_bytes = count_value_bytes(records);
  const rocksdb::Slice upper_bound(end);
  rocksdb::ReadOptions options;
  options.snapshot = snapshot.get();
  options.iterate_upper_bound = &upper_bound;
  const std::unique_ptr<rocksdb::Iterator> iterator = open_iterator(options, get_family(begin));
  for (iterator->Seek(begin); iterator->Valid(); iterator->Next()) {
    records.push_back({iterator->key().ToString(), iterator->value().ToString()});
    value_bytes += records.back().value.size();
    // Next could step over many tombstones.
    if (records.size() == max_count || value_bytes >= kMaxScanPageBytes) break;
  }
  check_status(iterator->status());
}

void RecordDatabase::check_status(const rocksdb::Status& status) const {
  check_store_status(status, directory_);
}

void verify_record_table(const std::filesystem::path& path) {
  rocksdb::SstFileReader reader{rocksdb::Options()};
  rocksdb::Status status = reader.Open(path);
  if (status.ok()) status = reader.VerifyChecksum();
  check_store_status(status, path);
}

}  // namespace quorate::storage
