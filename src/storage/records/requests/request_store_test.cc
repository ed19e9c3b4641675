#include "storage/records/requests/request_store.h"

#include <gmock/gmock.h>
#include <rocksdb/db.h>

#include <random>

#include "base/error.h"
#include "base/temporary_directory.h"
#include "storage/damage_state.h"
#include "storage/records/record_data_file.h"
#include "storage/records/record_store.h"
#include "storage/records/record_store_options.h"
#include "testing/simulated_file_system.h"

namespace quorate::storage {
namespace {

using testing::ElementsAre;

std::string make_key(uint64_t number) {
  return fmt::format("r\1u{}", number);
}

std::string make_timed_key(int64_t time_ms) {
  return fmt::format("r\1u{:08x}-{:04x}-7000-8000-000000000000", time_ms >> 16, time_ms & 0xffff);
}

// A RequestStore whose manifest is a checked file.
class TestStore {
 public:
  explicit TestStore(FileSystem& file_system, size_t filter_bytes = kMiB) : file_system_(file_system) {
    file_system_.create_directory("/records");
    const std::optional<std::string> saved = read_checked_file(file_system_, "/manifest", 1);
    store_.emplace(
        RequestStore::Options{.location = {file_system_, "/records"},
                              .filter_bytes = filter_bytes,
                              .manifest = saved ? decode<RequestManifest>(*saved) : RequestManifest{7},
                              .request_save = [this] { add_keys({}); },
                              .on_disk_read = [this](bool is_start) { disk_lookup_count += is_start; }});
  }

  RequestStore* operator->() { return &*store_; }

  // Each key is its own value.
  void add_keys(const std::vector<std::string>& keys, Index index = {1}) {
    const std::lock_guard lock(mutex_);
    store_->add_writes([&](WriteVisitor add_write) {
      for (const std::string& key : keys) add_write({index, key, key});
    });
    store_->save_manifest([&](const RequestManifest& manifest) {
      write_checked_file(file_system_, "/manifest", 1, encode(manifest));
      generation_count = manifest.generations.size();
    });
  }

  void add_range(uint64_t begin, uint64_t end, auto make_any_key) {
    std::vector<std::string> keys;
    for (uint64_t number = begin; number < end; ++number) keys.push_back(make_any_key(number));
    add_keys(keys);
  }

  bool has_key(const std::string& key) { return store_->read_record(key, {1}) == key; }

  size_t count_writes() {
    size_t write_count = 0;
    store_->visit_writes({1}, [&](const RequestWrite&) { ++write_count; });
    return write_count;
  }

  std::atomic<size_t> generation_count = 0;
  size_t disk_lookup_count = 0;

 private:
  FileSystem& file_system_;
  std::mutex mutex_;
  std::optional<RequestStore> store_;
};

TEST(RequestStoreTest, FindsEveryKeyDuringMergesAndAfterARestartWithAnyFilterMemory) {
  constexpr uint64_t kGenerationSize = 300;
  constexpr uint64_t kKeyCount = 70 * kGenerationSize;
  SimulatedFileSystem file_system(1);
  std::mt19937_64 random(1);
  for (const size_t filter_bytes : {kMiB, 20 * kKiB, size_t{0}}) {
    TestStore store(file_system, filter_bytes);
    store->start_maintenance();
    const uint64_t first = store.count_writes();
    for (uint64_t end = first + kGenerationSize; end <= first + kKeyCount; end += kGenerationSize) {
      store.add_range(end - kGenerationSize, end, make_key);
      for (int lookup = 0; lookup < 20; ++lookup) {
        ASSERT_TRUE(store.has_key(make_key(random() % end)));
        ASSERT_FALSE(store.has_key(make_key(end + random() % end)));
      }
    }
    store->wait_for_maintenance();
    EXPECT_EQ(store.count_writes(), first + kKeyCount);
    EXPECT_LE(store.generation_count, 14);
    EXPECT_EQ(file_system.list_directory("/records").size(), store->list_saved_files().size());
  }
}

TEST(RequestStoreTest, EachLaneOfTheFilterAboutHalvesTheLookupsOnDisk) {
  constexpr uint64_t kKeyCount = 100'000;
  constexpr size_t kLookupCount = 20'000;
  SimulatedFileSystem file_system(1);
  TestStore(file_system).add_range(0, kKeyCount, make_key);
  for (const size_t lane_count : {3, 8, 16}) {
    TestStore store(file_system, get_filter_bytes(kKeyCount, lane_count));
    store->start_maintenance();
    store->wait_for_maintenance();
    for (uint64_t number = 0; number < kLookupCount; ++number)
      ASSERT_FALSE(store.has_key(make_key(kKeyCount + number)));
    EXPECT_LE(store.disk_lookup_count, (2 * kLookupCount >> lane_count) + 5) << lane_count;
    EXPECT_GE(store.disk_lookup_count, kLookupCount / 2 >> lane_count) << lane_count;
    for (uint64_t number = 0; number < kKeyCount; number += 97) ASSERT_TRUE(store.has_key(make_key(number)));
  }
}

TEST(RequestStoreTest, FindsEntriesThatOverflowSeveralPages) {
  SimulatedFileSystem file_system(1);
  file_system.create_directory("/records");
  const IndexLayout layout(1000);
  for (const KeyHash first_hash : {KeyHash{0}, (KeyHash{1} << kKeyHashBits) - 1000}) {
    IndexWriter writer({file_system, "/records"}, layout, nullptr);
    for (uint64_t number = 0; number < 1000; ++number) writer.add_entry({first_hash + number / 2, number});
    const std::shared_ptr<ImmutableFile> file = writer.finish_file();
    for (uint64_t number = 0; number < 1000; number += 2)
      ASSERT_THAT(find_addresses(*file, layout, first_hash + number / 2), ElementsAre(number, number + 1));
    EXPECT_THAT(find_addresses(*file, layout, first_hash + 500), ElementsAre());
  }
}

TEST(RequestStoreTest, ReleasedFilterBlocksPassEveryHash) {
  constexpr uint64_t kBlockCount = 4 * kMiB / sizeof(FilterBlock);
  RequestFilter filter(kBlockCount, FilterBlock::kLaneCount);
  const KeyHash last_hash = (KeyHash{1} << kKeyHashBits) - 1;
  EXPECT_TRUE(filter.may_contain_hash(1));
  for (uint64_t block_index = 0; block_index < kBlockCount; ++block_index) filter.load_block(block_index, {});
  EXPECT_FALSE(filter.may_contain_hash(1));
  filter.release_blocks(0.6);
  EXPECT_TRUE(filter.may_contain_hash(1));
  EXPECT_FALSE(filter.may_contain_hash(last_hash));
}

TEST(RequestStoreTest, PowerLossAtAnyStepKeepsTheSavedKeys) {
  for (uint64_t operation_count = 0;; ++operation_count) {
    SimulatedFileSystem file_system(operation_count);
    uint64_t saved_count = 0;
    try {
      file_system.fail_after(operation_count);
      TestStore store(file_system);
      for (; saved_count < 600; saved_count += 300) store.add_range(saved_count, saved_count + 300, make_key);
      return;
    } catch (const StorageError&) {
      file_system.lose_power();
    }
    TestStore store(file_system);
    for (uint64_t number = 0; number < saved_count; number += 7) ASSERT_TRUE(store.has_key(make_key(number)));
    ASSERT_EQ(file_system.list_directory("/records").size(), store->list_saved_files().size());
  }
}

TEST(RequestStoreTest, SteadyExpiringKeysTakeBoundedSpaceBesideOneFromTheFuture) {
  constexpr uint64_t kStepMs = 500;
  constexpr uint64_t kRetentionMs = 10 * kStepMs;
  const std::string future_key = make_timed_key(int64_t{1} << 40);
  SimulatedFileSystem file_system(1);
  TestStore store(file_system);
  store->start_maintenance();
  store.add_keys({make_key(1), future_key});
  for (uint64_t time_ms = kRetentionMs; time_ms < 12 * kRetentionMs; time_ms += kStepMs) {
    store.add_range(time_ms, time_ms + kStepMs, make_timed_key);
    const uint64_t horizon_ms = time_ms + kStepMs / 3 - kRetentionMs;
    store->expire_records(static_cast<int64_t>(horizon_ms));
    store->wait_for_maintenance();
    for (uint64_t kept_ms = std::max(horizon_ms, kRetentionMs); kept_ms < time_ms + kStepMs; kept_ms += 199)
      ASSERT_TRUE(store.has_key(make_timed_key(static_cast<int64_t>(kept_ms)))) << kept_ms;
    ASSERT_LE(store.count_writes(), 3 * kRetentionMs);
  }
  store->expire_records(100 * kRetentionMs);
  store->wait_for_maintenance();
  EXPECT_EQ(store.count_writes(), 2);
  EXPECT_TRUE(store.has_key(future_key));
  EXPECT_TRUE(store.has_key(make_key(1)));
  EXPECT_LE(file_system.list_directory("/records").size(), 4);
}

TEST(RequestStoreTest, DamageInAnyPageIsAnErrorAndNeverAnAbsentKey) {
  constexpr uint64_t kKeyCount = 1500;
  SimulatedFileSystem original(1);
  TestStore(original).add_range(0, kKeyCount, make_key);
  for (const std::string& name : original.list_directory("/records")) {
    for (uint64_t page_index = 0; page_index < parse_file_name(name)->page_count; ++page_index) {
      const std::unique_ptr<SimulatedFileSystem> file_system = original.clone();
      file_system->corrupt_byte("/records/" + name, page_index * kFilePageBytes + 100);
      EXPECT_THROW(ImmutableFile({*file_system, "/records"}, *parse_file_name(name)).verify_pages(),
                   CorruptionError);
      TestStore store(*file_system);
      for (uint64_t number = 0; number < kKeyCount; number += 31) {
        try {
          ASSERT_TRUE(store.has_key(make_key(number)));
        } catch (const CorruptionError& error) {
          ASSERT_THAT(error.what(), testing::HasSubstr(name));
        }
      }
    }
  }
}

TEST(RequestStoreTest, MergesRewriteEachRecordALogarithmicNumberOfTimes) {
  constexpr uint64_t kFlushCount = 20'000;
  std::mt19937_64 random(1);
  std::vector<uint64_t> record_counts;
  uint64_t added_count = 0;
  uint64_t rewritten_count = 0;
  for (uint64_t flush = 0; flush < kFlushCount; ++flush) {
    added_count += record_counts.emplace_back(1 + random() % 200'000);
    while (const size_t merged_count = plan_merge(record_counts)) {
      const uint64_t sum =
          std::reduce(record_counts.end() - static_cast<ptrdiff_t>(merged_count), record_counts.end());
      record_counts.resize(record_counts.size() - merged_count);
      rewritten_count += record_counts.emplace_back(sum);
    }
    ASSERT_LE(record_counts.size(), 30);
  }
  EXPECT_LE(rewritten_count, 8 * added_count);
}

// Writes what release e1da65a would have stored at index 5.
void write_legacy_store(const std::filesystem::path& path, uint64_t key_count) {
  RecordStoreOptions options = make_record_store_options(16 * kMiB);
  options.database.create_missing_column_families = true;
  std::vector<rocksdb::ColumnFamilyHandle*> families;
  rocksdb::DB* handle = nullptr;
  ASSERT_TRUE(rocksdb::DB::Open(options.database, path,
                                {{rocksdb::kDefaultColumnFamilyName, options.records},
                                 {"permanent", options.legacy_requests}},
                                &families, &handle)
                  .ok());
  const std::unique_ptr<rocksdb::DB> database(handle);
  const std::unique_ptr<rocksdb::ColumnFamilyHandle> others(families[0]);
  const std::unique_ptr<rocksdb::ColumnFamilyHandle> requests(families[1]);
  rocksdb::WriteBatch batch;
  for (rocksdb::ColumnFamilyHandle* family : families) batch.Put(family, "\1", "\1\5");
  batch.Put(others.get(), "job", "pending");
  for (uint64_t number = 0; number < key_count; ++number)
    batch.Put(requests.get(), make_key(number), "result");
  ASSERT_TRUE(database->Write({}, &batch).ok());
  ASSERT_TRUE(database->Flush({}, families).ok());
}

TEST(RequestStoreTest, ConvertsFormatVersion1InTheBackgroundAcrossRestarts) {
  constexpr uint64_t kKeyCount = 250'000;
  const TemporaryDirectory directory;
  const std::filesystem::path path = directory.get_path() / "records";
  ASSERT_NO_FATAL_FAILURE(write_legacy_store(path, kKeyCount));
  for (uint64_t round = 0; round < 4; ++round) {
    RecordStore store(path, 16 * kMiB);
    ASSERT_EQ(store.get_applied_index().value, 5 + round);
    store.apply({6 + round}, std::vector<RecordWrite>{{make_key(kKeyCount + round), "result"}});
    if (round == 2) store.wait_for_maintenance();
    for (uint64_t number = 0; number <= kKeyCount; number += 1000)
      ASSERT_EQ(store.read_record(make_key(number)), "result");
    uint64_t record_count = 0;
    store.visit_request_records([&](std::string_view, std::string_view) { ++record_count; });
    EXPECT_EQ(record_count, kKeyCount + round + 1);
    EXPECT_EQ(store.read_record("job"), "pending");
  }
  std::vector<std::string> names;
  ASSERT_TRUE(rocksdb::DB::ListColumnFamilies({}, path, &names).ok());
  EXPECT_THAT(names, ElementsAre(rocksdb::kDefaultColumnFamilyName));
}

TEST(RequestStoreTest, ExpiryIsDurableOnlyTogetherWithEarlierCommits) {
  const TemporaryDirectory directory;
  const std::filesystem::path path = directory.get_path() / "records";
  {
    RecordStore store(path, 16 * kMiB);
    store.apply({1}, std::vector<RecordWrite>{{make_timed_key(10), "result"}});
    store.flush();
    store.apply({2}, std::vector<RecordWrite>{{"mhorizon", "20"}});
    store.expire_request_records(20);
    store.wait_for_maintenance();
  }
  const RecordStore store(path, 16 * kMiB);
  EXPECT_EQ(store.read_record(make_timed_key(10)), std::nullopt);
  EXPECT_EQ(store.read_record("mhorizon"), "20");
  EXPECT_EQ(store.get_request_bytes(), 0);
}

TEST(RequestStoreTest, HoldPostponesExpiry) {
  const TemporaryDirectory directory;
  RecordStore store(directory.get_path() / "records", 16 * kMiB);
  store.apply({1}, std::vector<RecordWrite>{{make_timed_key(10), "result"}});
  store.flush();
  std::shared_ptr<void> hold = store.hold_request_expiry();
  store.expire_request_records(20);
  store.wait_for_maintenance();
  EXPECT_GT(store.get_request_bytes(), 0);
  hold.reset();
  store.wait_for_maintenance();
  EXPECT_EQ(store.get_request_bytes(), 0);
}

TEST(RequestStoreTest, MissingFileIsCorruption) {
  const TemporaryDirectory directory;
  const std::filesystem::path path = directory.get_path() / "records";
  std::vector<std::filesystem::path> files;
  {
    RecordStore store(path, 16 * kMiB);
    store.apply({1}, std::vector<RecordWrite>{{make_key(1), "result"}});
    store.flush();
    files = store.list_data_files();
  }
  ASSERT_EQ(files.back().extension(), ".ids");
  std::filesystem::remove(files.back());
  EXPECT_THROW(RecordStore(path, 16 * kMiB), CorruptionError);
}

}  // namespace
}  // namespace quorate::storage
