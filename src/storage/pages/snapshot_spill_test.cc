#include "storage/pages/snapshot_spill.h"

#include <gmock/gmock.h>

#include <list>

#include "base/sqlstate.h"
#include "testing/page_test_support.h"
#include "testing/simulated_file_system.h"

namespace quorate::storage::test {
namespace {

using ::testing::AllOf;
using ::testing::Field;
using ::testing::HasSubstr;
using ::testing::Property;
using ::testing::Throws;

constexpr size_t kCacheBytes = 256 * PageCache::kBytesPerVersion;

struct Reader {
  Snapshot snapshot;
  PageModel model;
};

class SnapshotSpillTest : public ::testing::Test {
 protected:
  ~SnapshotSpillTest() override { set_quota(std::nullopt); }

  static void set_quota(std::optional<uint64_t> limit_bytes) {
    configure_temporary_files(std::filesystem::temp_directory_path(), limit_bytes);
  }

  Reader open_reader() { return {store_.open_committed_snapshot(), model_}; }
  bool has_own_pages(const Reader& reader) {
    return read_model(store_, reader.snapshot, reader.model) == reader.model;
  }

  void rewrite_all_pages() {
    PageChanges changes;
    for (auto& [number, value] : model_) changes.written.push_back(make_page_write(number, ++value));
    commit_changes(store_, std::move(changes));
    run_checkpoint(store_);
  }

  SimulatedFileSystem file_system_{1};
  PageStore store_{file_system_, {kDirectory, kCacheBytes}};
  PageModel model_;
};

TEST_F(SnapshotSpillTest, OldReaderHoldsNoDirtyPages) {
  commit_changes(store_, allocate_pages(store_, model_, 100, 0));
  const Reader reader = open_reader();
  for (int round = 0; round < 5; ++round) rewrite_all_pages();

  EXPECT_TRUE(has_own_pages(reader));
  EXPECT_EQ(store_.get_dirty_bytes(), 0);
}

TEST_F(SnapshotSpillTest, QuotaCancelsOnlyTheOldestReader) {
  set_quota(kMiB);  // The pages of two readers.
  commit_changes(store_, allocate_pages(store_, model_, 100, 0));
  std::vector<Reader> readers;
  for (int round = 0; round < 3; ++round) {
    readers.push_back(open_reader());
    rewrite_all_pages();
  }

  EXPECT_THAT([&] { has_own_pages(readers[0]); },
              Throws<SqlException>(
                  Property(&SqlException::get_error,
                           AllOf(Field(&Error::sqlstate, sqlstate::kSerializationFailure),
                                 Field(&Error::detail, HasSubstr("temporary_file_limit (1 MiB)"))))));
  EXPECT_TRUE(has_own_pages(readers[1]));
  EXPECT_TRUE(has_own_pages(readers[2]));
}

TEST_F(SnapshotSpillTest, OverlappingReadersReuseTheFile) {
  set_quota(kMiB);
  commit_changes(store_, allocate_pages(store_, model_, 100, 0));
  std::list<Reader> readers;
  for (int round = 0; round < 20; ++round) {
    readers.push_back(open_reader());
    rewrite_all_pages();
    ASSERT_TRUE(has_own_pages(readers.front()));
    if (readers.size() == 2) readers.pop_front();
  }
}

// Pages are rewritten, freed and reused, and readers open, close and read at every stage of a checkpoint.
TEST(SnapshotSpillPropertyTest, EachReaderKeepsItsPages) {
  for (uint64_t seed = 0; seed < 40; ++seed) {
    SimulatedFileSystem file_system(seed);
    PageStore store(file_system, {kDirectory, kCacheBytes * (1 + seed % 2 * 7)});
    std::mt19937_64 random(seed);
    PageModel model;
    std::vector<Reader> readers;
    const auto take_step = [&] {
      const uint64_t choice = random() % 8;
      if (choice == 0 && readers.size() < 8) {
        readers.push_back({store.open_committed_snapshot(), model});
      } else if (choice == 1 && !readers.empty() && random() % 2 == 0) {
        readers.erase(readers.begin() + static_cast<ptrdiff_t>(random() % readers.size()));
      } else if (choice <= 4) {
        commit_changes(store, make_random_changes(store, model, random, random() % 40));
      } else if (!readers.empty()) {
        const Reader& reader = readers[random() % readers.size()];
        ASSERT_EQ(read_model(store, reader.snapshot, reader.model), reader.model) << "seed " << seed;
      }
    };
    for (int round = 0; round < 25; ++round) {
      for (uint64_t count = random() % 8; count > 0; --count) take_step();
      commit_changes(store, {});
      begin_checkpoint(store);
      store.write_checkpoint([&](size_t) {
        take_step();
        return true;
      });
      ASSERT_EQ(read_model(store, store.open_committed_snapshot(), model), model) << "seed " << seed;
    }
  }
}

}  // namespace
}  // namespace quorate::storage::test
