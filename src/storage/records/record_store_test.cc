#include "storage/records/record_store.h"

#include <gmock/gmock.h>
#include <rocksdb/db.h>

#include <boost/endian/conversion.hpp>
#include <map>
#include <random>
#include <set>
#include <thread>

#include "base/codec.h"
#include "base/error.h"
#include "base/file.h"
#include "base/temporary_directory.h"
#include "base/thread.h"
#include "storage/damage_state.h"
#include "storage/records/record_data_file.h"
#include "storage/records/record_database.h"
#include "storage/records/record_store_options.h"
#include "storage/records/scan_page.h"
#include "storage/records/write_segment.h"

namespace quorate::storage {
namespace {

constexpr size_t kMemoryBytes = 4 * kMiB;

class RecordStoreTest : public testing::Test {
 protected:
  std::filesystem::path get_path(const std::string& name = "records") const {
    return directory_.get_path() / name;
  }

  // Writes `index` to one fixed key and to one new request record.
  static void apply_counter(RecordStore& store, uint64_t index) {
    const std::string value = std::to_string(index);
    store.apply({index}, std::vector<RecordWrite>{{"counter", value}, {"r" + value, std::string(500, 'x')}});
  }

  static void expect_consistent_counter(const RecordStore& store) {
    const uint64_t index = store.get_applied_index().value;
    EXPECT_EQ(store.read_record("counter"), std::to_string(index));
    uint64_t record_count = 0;
    store.visit_request_records([&](std::string_view, std::string_view) { ++record_count; });
    EXPECT_EQ(record_count, index);
    EXPECT_TRUE(store.read_record("r" + std::to_string(index)));
    EXPECT_FALSE(store.read_record("r" + std::to_string(index + 1)));
  }

  TemporaryDirectory directory_;
};

TEST_F(RecordStoreTest, RevertsToTheLastCompletedCheckpoint) {
  for (const bool completes_checkpoint : {false, true}) {
    const std::filesystem::path path = get_path(std::to_string(completes_checkpoint));
    {
      RecordStore store(path, kMemoryBytes, Index());
      for (uint64_t index = 1; index <= 5000; ++index) {
        apply_counter(store, index);
        if (index == 1000 || index == 3000) store.begin_checkpoint({index});
        if (index != 2000 && index != 4000) continue;
        store.flush_checkpoint({index - 1000});
        if (index == 2000 || completes_checkpoint) store.end_checkpoint({index - 1000});
      }
      store.flush();
    }
    const Index checkpoint_index{completes_checkpoint ? 3000U : 1000U};
    const RecordStore store(path, kMemoryBytes, checkpoint_index);
    EXPECT_EQ(store.get_applied_index(), checkpoint_index);
    expect_consistent_counter(store);
  }
  EXPECT_EQ(get_posix_file_system().list_directory(directory_.get_path()).size(), 2);
}

TEST_F(RecordStoreTest, ExportDetectsADamagedManifest) {
  RecordStore store(get_path(), kMemoryBytes);
  apply_counter(store, 1);
  store.flush();
  for (const std::string& name : get_posix_file_system().list_directory(get_path())) {
    if (name.starts_with("MANIFEST"))
      get_posix_file_system()
          .open_file(get_path() / name, Caching::kBuffered)
          ->write_at(20, std::string("bad"));
  }
  EXPECT_THROW(store.export_to(get_path("export")), CorruptionError);
}

TEST_F(RecordStoreTest, MatchesAnOrderedMap) {
  RecordStore store(get_path(), kMemoryBytes);
  std::map<std::string, std::string> model;
  std::mt19937_64 random(1);
  const auto make_key = [&] {
    return "mqrs"[random() % 4] + std::string(random() % 3, "ab\xff"[random() % 3]);
  };
  for (uint64_t index = 1; index <= 2000; ++index) {
    std::vector<RecordWrite> writes(random() % 8);
    for (RecordWrite& write : writes) {
      write.key = make_key();
      if (random() % 3 == 0) {
        model.erase(write.key);
      } else {
        write.value = model[write.key] = std::to_string(random());
      }
    }
    store.apply({index}, writes);
    if (index % 500 == 0) store.flush();

    const std::string begin = random() % 10 == 0 ? "" : make_key();
    const std::string end = make_key();
    const size_t max_count = random() % 20;
    std::vector<Record> expected;
    for (const auto& [key, value] : model) {
      if (begin <= key && key < end && key[0] != kRequestRecordKind && expected.size() < max_count)
        expected.push_back({key, value});
    }
    ASSERT_EQ(encode(store.scan_records(begin, end, max_count)), encode(expected));
    ASSERT_EQ(store.read_record(end), model.contains(end) ? std::optional(model[end]) : std::nullopt);
  }
}

// Segments are a few KiB here, so background flushes, snapshots and discards meet in every order.
TEST_F(RecordStoreTest, EveryViewMatchesAnOrderedMapThroughDiscardsAndRestarts) {
  using Model = std::map<std::string, std::string>;
  constexpr size_t kSmallMemoryBytes = 256 * kKiB;
  std::mt19937_64 random(2);
  const auto make_key = [&] {
    std::string key(random() % 2 == 0 ? 1 : 8, "pqrs"[random() % 4]);
    for (size_t count = random() % 5; count > 0; --count) key += "\0a\xff"[random() % 3];
    return key;
  };
  const auto expect_view = [&](const Model& model, const auto& read_record, const auto& scan_records) {
    const std::string begin = random() % 4 == 0 ? "" : make_key();
    const std::string end = random() % 4 == 0 ? "\xff\xff" : make_key();
    const size_t max_count = size_t{1} << random() % 11;
    std::vector<Record> expected;
    for (const auto& [key, value] : model) {
      if (begin <= key && key < end && key[0] != kRequestRecordKind && expected.size() < max_count)
        expected.push_back({key, value});
    }
    ASSERT_EQ(encode(scan_records(begin, end, max_count)), encode(expected));
    ASSERT_EQ(read_record(end), model.contains(end) ? std::optional(model.at(end)) : std::nullopt);
  };

  std::vector<Model> models(1);  // By index.
  for (int round = 0; round < 4; ++round) {
    RecordStore store(get_path(), round % 2 == 0 ? kSmallMemoryBytes : kMemoryBytes);
    ASSERT_LT(store.get_applied_index().value, models.size());
    models.resize(store.get_applied_index().value + 1);
    std::array<std::pair<std::shared_ptr<const RecordReader>, Index>, 4> snapshots;
    for (int step = 0; step < 400; ++step) {
      Model& model = models.emplace_back(Model(models.back()));
      std::vector<RecordWrite> writes(random() % 30);
      for (RecordWrite& write : writes) {
        write.key = make_key();
        model.erase(write.key);
        if (random() % 3 != 0)
          write.value = model[write.key] = std::string(random() % 3 * 9, "xyz"[step % 3]);
      }
      if (step % 7 == 0 && !writes.empty()) {
        store.install({models.size() - 1}, WriteSegment(std::span(writes).first(writes.size() - 1)));
        writes.erase(writes.begin(), writes.end() - 1);
      }
      store.install({models.size() - 1}, writes);

      const Index applied_index = store.get_applied_index();
      const Index index = applied_index + random() % (models.size() - applied_index.value);
      if (random() % 10 == 0) {
        store.discard_after(index);
        models.resize(index.value + 1);
      } else if (random() % 3 == 0) {
        store.commit(index);
      }
      if (random() % 100 == 0) store.flush();

      auto& [snapshot, snapshot_index] = snapshots.at(random() % snapshots.size());
      if (!snapshot || random() % 8 == 0) {
        snapshot = store.open_snapshot();
        snapshot_index = store.get_applied_index();
      }
      ASSERT_NO_FATAL_FAILURE(expect_view(models[snapshot_index.value],
                                          std::bind_front(&RecordReader::read_record, snapshot),
                                          std::bind_front(&RecordReader::scan_records, snapshot)));
      ASSERT_NO_FATAL_FAILURE(expect_view(models.back(),
                                          std::bind_front(&RecordStore::read_installed_record, &store),
                                          std::bind_front(&RecordStore::scan_installed_records, &store)));
    }
  }
}

TEST_F(RecordStoreTest, KeepsAQueueOfNumberedKeysThroughCompactions) {
  constexpr uint64_t kLength = 20'000;
  constexpr uint64_t kBatchSize = 1000;
  constexpr uint64_t kEndNumber = 10 * kLength;
  const auto make_key = [](char kind, uint64_t number) {
    std::string key(1 + sizeof number, kind);
    boost::endian::store_big_u64(reinterpret_cast<uint8_t*>(&key[1]), 100 * number);
    return key;
  };
  RecordStore store(get_path(), kMemoryBytes);
  for (uint64_t number = 0; number < kEndNumber;) {
    std::vector<RecordWrite> writes;
    for (const uint64_t end = number + kBatchSize; number < end; ++number) {
      writes.push_back({make_key('p', number), std::to_string(number)});
      if (number < kLength) continue;
      writes.push_back({make_key('p', number - kLength), std::nullopt});
      writes.push_back({make_key('c', number - kLength), ""});
    }
    store.apply({number}, writes);
  }
  const std::vector<Record> pending = store.scan_records("p", "q", kEndNumber);
  ASSERT_EQ(pending.size(), kLength);
  EXPECT_EQ(pending.front().value, std::to_string(kEndNumber - kLength));
  EXPECT_EQ(store.scan_records("c", "d", kEndNumber).size(), kEndNumber - kLength);
}

std::string make_number_set_key(uint64_t number) {
  std::string key(1 + sizeof number, kNumberSetKind);
  boost::endian::store_big_u64(reinterpret_cast<uint8_t*>(&key[1]), number);
  return key;
}

TEST_F(RecordStoreTest, BitmapsAndPlainKeysOfAnEarlierReleaseMatchAnOrderedSet) {
  std::mt19937_64 random(1);
  const auto make_key = [&] { return make_number_set_key((random() % 4 << 16) + 65'500 + random() % 70); };
  std::set<std::string> model = {"b", "c", "d"};
  while (model.size() < 50) model.insert(make_key());
  {
    const RecordStoreOptions options = make_record_store_options(kMemoryBytes);
    rocksdb::DB* handle = nullptr;
    ASSERT_TRUE(rocksdb::DB::Open({options.database, options.records}, get_path(), &handle).ok());
    const std::unique_ptr<rocksdb::DB> database(handle);
    for (const std::string& key : model) ASSERT_TRUE(database->Put({}, key, "").ok());
  }
  for (uint64_t index = 1; index <= 10; ++index) {
    RecordStore store(get_path(), kMemoryBytes);
    for (int lookup = 0; lookup < 200; ++lookup) {
      const std::string begin = make_key().substr(0, random() % 14) + std::string(random() % 2, '\0');
      const std::string end = random() % 4 == 0 ? "e" : make_key().substr(0, random() % 14);
      const size_t max_count = 1 + random() % 100;
      std::vector<Record> expected;
      for (const std::string& key : model) {
        if (begin <= key && key < end && expected.size() < max_count) expected.push_back({key, ""});
      }
      ASSERT_EQ(encode(store.scan_records(begin, end, max_count)), encode(expected));
      const std::string key = make_key();
      ASSERT_EQ(store.read_record(key).has_value(), model.contains(key));
    }
    std::vector<RecordWrite> writes(30);
    for (RecordWrite& write : writes) {
      model.erase(write.key = make_key());
      if (random() % 4 != 0) write = {*model.insert(write.key).first, ""};
    }
    store.apply({index}, writes);
    store.flush();
  }
}

TEST_F(RecordStoreTest, FlushSetsABitBesideItsDamagedBitmap) {
  constexpr uint64_t kBitmapCount = 12;  // They fill several blocks, of which the store opens with the first.
  std::filesystem::path table_path;
  {
    RecordStore store(get_path(), 16 * kMemoryBytes);
    std::mt19937_64 random(1);
    std::vector<RecordWrite> writes;
    for (uint64_t number = 1; number < kBitmapCount << 16; number += 1 + random() % 32)
      writes.push_back({make_number_set_key(number), ""});
    store.apply({1}, writes);
    store.flush();
    table_path = std::ranges::max(store.list_data_files(), {},
                                  [](const auto& path) { return std::filesystem::file_size(path); });
  }
  get_posix_file_system()
      .open_file(table_path, Caching::kBuffered)
      ->write_at(std::filesystem::file_size(table_path) / 2, std::string("damage"));
  RecordStore store(get_path(), kMemoryBytes);
  ASSERT_THROW(store.scan_records(make_number_set_key(0), make_number_set_key(kBitmapCount << 16), 1 << 20),
               CorruptionError);
  std::vector<RecordWrite> writes{{"other", "value"}};
  for (uint64_t bitmap = 0; bitmap < kBitmapCount; ++bitmap)
    writes.push_back({make_number_set_key(bitmap << 16), ""});
  store.apply({2}, writes);
  store.flush();
  EXPECT_EQ(store.get_applied_index(), Index{2});
  EXPECT_EQ(store.read_record("other"), "value");
}

TEST_F(RecordStoreTest, ConsecutiveCommittedJobsTakeLessThanABitEach) {
  constexpr uint64_t kJobCount = 200'000;
  RecordStore store(get_path(), 64 * kMemoryBytes);
  std::vector<RecordWrite> writes;
  writes.reserve(kJobCount);
  for (uint64_t number = 0; number < kJobCount; ++number) writes.push_back({make_number_set_key(number), ""});
  store.apply({1}, writes);
  store.flush();
  uint64_t byte_count = 0;
  for (const std::filesystem::path& path : store.list_data_files())
    byte_count += std::filesystem::file_size(path);
  EXPECT_LT(byte_count, kJobCount / 8);
}

TEST_F(RecordStoreTest, SnapshotIgnoresLaterApplies) {
  RecordStore store(get_path(), kMemoryBytes);
  apply_counter(store, 1);
  const auto snapshot = store.open_snapshot();
  apply_counter(store, 2);
  store.flush();
  EXPECT_EQ(snapshot->read_record("counter"), "1");
  EXPECT_EQ(snapshot->read_record("r2"), std::nullopt);
  EXPECT_EQ(snapshot->scan_records("a", "z", 10).size(), 1);
  EXPECT_TRUE(snapshot->read_record("r1"));
}

TEST_F(RecordStoreTest, ReopensAtOneApplyAtOrAfterTheLastFlush) {
  for (uint64_t round = 0; round < 4; ++round) {
    uint64_t flushed_index = 0;
    {
      RecordStore store(get_path(), kMemoryBytes);
      uint64_t index = store.get_applied_index().value;
      apply_counter(store, flushed_index = ++index);
      store.flush();
      for (uint64_t count = 0; count < round * 1000; ++count) apply_counter(store, ++index);
    }
    const RecordStore store(get_path(), kMemoryBytes);
    EXPECT_GE(store.get_applied_index().value, flushed_index);
    expect_consistent_counter(store);
  }
}

TEST_F(RecordStoreTest, ExportsAConsistentCopyDuringApplies) {
  RecordStore store(get_path(), kMemoryBytes);
  apply_counter(store, 1);
  std::atomic<bool> is_finished = false;
  const std::jthread writer = start_thread("writer", [&] {
    for (uint64_t index = 2; !is_finished && index < 50'000; ++index) apply_counter(store, index);
  });
  for (const char* name : {"first", "second", "third"}) {
    const Index applied_index = store.get_applied_index();
    store.export_to(get_path(name));
    const RecordStore copy(get_path(name), kMemoryBytes);
    EXPECT_GE(copy.get_applied_index(), applied_index);
    expect_consistent_counter(copy);
  }
  is_finished = true;
}

TEST_F(RecordStoreTest, VerifiesTheTablesOfAnExport) {
  RecordStore store(get_path(), kMemoryBytes);
  for (uint64_t index = 1; index <= 100; ++index) apply_counter(store, index);
  store.export_to(get_path("export"));
  size_t table_count = 0;
  for (const auto& entry : std::filesystem::directory_iterator(get_path("export"))) {
    if (!is_record_data_file(entry)) continue;
    ++table_count;
    verify_record_data_file(entry);
    get_posix_file_system().open_file(entry, Caching::kBuffered)->write_at(10, std::string("damage"));
    EXPECT_THROW(verify_record_data_file(entry), CorruptionError);
  }
  EXPECT_EQ(table_count, 3);
}

TEST_F(RecordStoreTest, ReportsDamagedAndMissingTablesAsCorruption) {
  for (const bool should_remove : {false, true}) {
    const std::filesystem::path path = get_path(should_remove ? "missing" : "damaged");
    {
      RecordStore store(path, kMemoryBytes);
      apply_counter(store, 1);
      store.flush();
    }
    for (const auto& entry : std::filesystem::directory_iterator(path)) {
      if (entry.path().extension() != ".sst") continue;
      get_posix_file_system().open_file(entry, Caching::kBuffered)->write_at(10, std::string("damage"));
      if (should_remove) std::filesystem::remove(entry);
    }
    EXPECT_THROW(RecordStore(path, kMemoryBytes).read_record("r1"), CorruptionError);
  }
}

// Calls stat on `stat_path` instead of any table.
struct RedirectingEnvironment : rocksdb::EnvWrapper {
  explicit RedirectingEnvironment(std::string path) : EnvWrapper(Default()), stat_path(std::move(path)) {}
  rocksdb::Status GetFileSize(const std::string& path, uint64_t* byte_count) override {
    return EnvWrapper::GetFileSize(path.ends_with(".sst") ? stat_path : path, byte_count);
  }

  std::string stat_path;
};

TEST_F(RecordStoreTest, FailedStatOfATableIsNoCorruption) {
  {
    RecordStore store(get_path(), kMemoryBytes);
    apply_counter(store, 1);
    store.flush();
  }
  RedirectingEnvironment environment(get_path("link"));
  const auto open_store = [&] {
    rocksdb::Options options;
    options.env = &environment;
    rocksdb::DB* opened = nullptr;
    rocksdb::Status status = rocksdb::DB::OpenForReadOnly(options, get_path(), &opened);
    EXPECT_EQ(std::unique_ptr<rocksdb::DB>(opened), nullptr);
    return status;
  };
  EXPECT_TRUE(is_record_damage(open_store()));  // ENOENT
  std::filesystem::create_symlink("link", get_path("link"));
  EXPECT_FALSE(is_record_damage(open_store()));  // ELOOP
}

// Compacts 100 records into one level of small tables, and damages the first block of the second.
void write_damaged_tables(const std::filesystem::path& path) {
  RecordStoreOptions options = make_record_store_options(kMemoryBytes);
  options.records.target_file_size_base = 1;
  rocksdb::DB* handle = nullptr;
  ASSERT_TRUE(rocksdb::DB::Open({options.database, options.records}, path, &handle).ok());
  const std::unique_ptr<rocksdb::DB> database(handle);
  // Two overlapping runs, so that the compaction cannot just move one table.
  for (int run = 0; run < 2; ++run) {
    for (int number = 100; number < 200; ++number)
      ASSERT_TRUE(database->Put({}, fmt::format("j{}", number), std::string(kKiB, 'x')).ok());
    ASSERT_TRUE(database->Flush({}).ok());
  }
  rocksdb::CompactRangeOptions compaction;
  compaction.bottommost_level_compaction = rocksdb::BottommostLevelCompaction::kForce;
  ASSERT_TRUE(database->CompactRange(compaction, nullptr, nullptr).ok());
  rocksdb::ColumnFamilyMetaData metadata;
  database->GetColumnFamilyMetaData(&metadata);
  const std::vector<rocksdb::SstFileMetaData>& tables = metadata.levels.back().files;
  ASSERT_GE(tables.size(), 3);
  get_posix_file_system()
      .open_file(path / tables[1].relative_filename, Caching::kBuffered)
      ->write_at(10, std::string("damage"));
}

TEST_F(RecordStoreTest, ScanReportsADamagedFirstBlockOfALaterTable) {
  ASSERT_NO_FATAL_FAILURE(write_damaged_tables(get_path()));
  RecordStore store(get_path(), kMemoryBytes);
  apply_counter(store, 1);
  EXPECT_THROW(store.scan_records("j", "k", 100), CorruptionError);
}

TEST_F(RecordStoreTest, AcceptsWritesWhileDamagePreventsCompaction) {
  GTEST_FLAG_SET(death_test_style, "threadsafe");
  const auto write_tables_and_exit = [&] {
    alarm(30);  // Ends a stalled write.
    write_damaged_tables(get_path());
    RecordStore store(get_path(), kMemoryBytes);
    const std::vector<RecordWrite> writes{{"j100", "first"}, {"j199", "last"}};
    for (uint64_t index = 1; index <= 120; ++index) {
      store.apply(Index{index}, writes);
      store.flush();
    }
    std::error_code ignored;  // A compaction may be creating a file.
    std::filesystem::remove_all(directory_.get_path(), ignored);
    std::_Exit(EXIT_SUCCESS);
  };
  EXPECT_EXIT(write_tables_and_exit(), testing::ExitedWithCode(EXIT_SUCCESS), "");
}

TEST_F(RecordStoreTest, ExportHasLargeValuesInBlobFilesWhoseEveryByteIsVerified) {
  const std::string value(64 * kKiB, 'x');
  RecordStore store(get_path(), 16 * kMemoryBytes);
  store.apply({1}, std::vector<RecordWrite>{{"j1", value}, {"j2", value}, {"r1", value}});
  store.export_to(get_path("export"));
  size_t blob_file_count = 0;
  for (const auto& entry : std::filesystem::directory_iterator(get_path("export"))) {
    if (entry.path().extension() != ".blob") continue;
    ++blob_file_count;
    EXPECT_TRUE(is_record_data_file(entry));
    const auto file = get_posix_file_system().open_file(entry, Caching::kBuffered);
    std::string contents(file->get_size(), '\0');
    file->read_at(0, contents);
    for (size_t offset = 0; offset < contents.size(); ++offset) {
      file->write_at(offset, std::string(1, static_cast<char>(contents[offset] ^ 1)));
      EXPECT_THROW(verify_record_data_file(entry), CorruptionError) << "flipped at " << offset;
      file->resize(offset);
      EXPECT_THROW(verify_record_data_file(entry), CorruptionError) << "truncated at " << offset;
      file->write_at(0, contents);
    }
    verify_record_data_file(entry);
  }
  EXPECT_EQ(blob_file_count, 1);
  const RecordStore exported(get_path("export"), kMemoryBytes);
  EXPECT_EQ(exported.read_record("r1"), value);
  EXPECT_EQ(exported.scan_records("j", "k", 10).at(1).value, value);
}

TEST_F(RecordStoreTest, RefusesADirectoryThatIsInUse) {
  const RecordStore store(get_path(), kMemoryBytes);
  EXPECT_THROW(RecordStore(get_path(), kMemoryBytes), StorageError);
}

}  // namespace
}  // namespace quorate::storage
