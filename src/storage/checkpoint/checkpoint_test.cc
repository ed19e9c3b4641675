#include <gmock/gmock.h>

#include <numeric>

#include "base/error.h"
#include "base/temporary_directory.h"
#include "testing/page_test_support.h"
#include "testing/simulated_file_system.h"

namespace quorate::storage::test {
namespace {

using ::testing::ElementsAre;
using ::testing::HasSubstr;
using ::testing::IsEmpty;
using ::testing::ThrowsMessage;

const PageStoreOptions kOptions{kDirectory, 16 * kMiB};

// Checks that SQLite's freelist in the file names exactly the pages that `model` does not use.
void expect_valid_freelist(FileSystem& file_system, const std::filesystem::path& directory,
                           const PageModel& model) {
  DatabaseFile file(file_system, directory);
  AlignedPage page{};
  file.read_pages(kHeaderPage, page.bytes);
  std::vector<PageNumber> numbers = {kHeaderPage};
  for (PageNumber trunk = get_first_trunk(page.bytes); trunk != 0;
       trunk = parse_trunk_page(page.bytes, numbers)) {
    numbers.push_back(trunk);
    file.read_pages(trunk, page.bytes);
  }
  for (const auto& [number, value] : model) numbers.push_back(number);
  std::ranges::sort(numbers);
  std::vector<PageNumber> expected(file.get_checkpoint()->layout.page_count);
  std::iota(expected.begin(), expected.end(), 1);
  EXPECT_EQ(numbers, expected);
}

// Runs `action` on a copy of `disk` that fails after `operation_count` operations, and cuts the power.
std::unique_ptr<SimulatedFileSystem> crash_during(const SimulatedFileSystem& disk, uint64_t operation_count,
                                                  const std::function<void(FileSystem&)>& action,
                                                  bool& has_finished) {
  std::unique_ptr<SimulatedFileSystem> copy = disk.clone();
  copy->fail_after(operation_count);
  try {
    action(*copy);
    has_finished = true;
  } catch (const StorageError& error) {
    EXPECT_EQ(dynamic_cast<const CorruptionError*>(&error), nullptr) << error.what();
  }
  copy->lose_power();
  return copy;
}

TEST(CheckpointTest, CreationSurvivesPowerLossAtEveryOperation) {
  for (uint64_t seed = 0; seed < 5; ++seed) {
    bool has_finished = false;
    for (uint64_t operation_count = 0; !has_finished; ++operation_count) {
      const auto disk = crash_during(
          SimulatedFileSystem(seed), operation_count,
          [](FileSystem& file_system) { const PageStore store(file_system, kOptions); }, has_finished);
      EXPECT_EQ(PageStore(*disk, kOptions).get_checkpoint_metadata().position, LogPosition{});
    }
  }
}

TEST(CheckpointTest, SurvivesPowerLossAtEveryOperation) {
  for (uint64_t seed = 0; seed < 3; ++seed) {
    SimulatedFileSystem base_disk(seed);
    std::map<Index, PageModel> models = {{Index{0}, {}}};
    Index acknowledged_index;
    const auto write_checkpoints = [&](FileSystem& file_system) {
      std::mt19937_64 random(seed);
      PageStore store(file_system, kOptions);
      PageModel model;
      for (uint64_t index = 1; index <= 6; ++index) {
        commit_changes(store, make_random_changes(store, model, random, index == 1 ? 80 : 15));
        models[Index{index}] = model;
        if (index % 2 == 1) continue;
        run_checkpoint(store);
        acknowledged_index = Index{index};
      }
    };

    bool has_finished = false;
    for (uint64_t operation_count = 0; !has_finished; ++operation_count) {
      SCOPED_TRACE(fmt::format("seed {}, operation {}", seed, operation_count));
      acknowledged_index = {};
      auto disk = crash_during(base_disk, operation_count, write_checkpoints, has_finished);
      bool has_recovered = false;
      disk = crash_during(
          *disk, operation_count % 23,
          [](FileSystem& file_system) { const PageStore store(file_system, kOptions); }, has_recovered);

      PageStore store(*disk, kOptions);
      const Snapshot snapshot = store.open_committed_snapshot();
      ASSERT_GE(snapshot.get_index(), acknowledged_index);
      const PageModel& model = models.at(snapshot.get_index());
      ASSERT_EQ(read_model(store, snapshot, model), model);
      expect_valid_freelist(*disk, kDirectory, model);
    }
  }
}

TEST(CheckpointTest, FreelistStaysValidAcrossRegionsAndRestarts) {
  SimulatedFileSystem disk(1);
  std::mt19937_64 random(1);
  PageModel model;
  for (int round = 0; round < 40; ++round) {
    PageStore store(disk, kOptions);
    PageChanges changes = allocate_pages(store, model, round == 0 ? 5000 : random() % 600, random() / 2);
    commit_changes(store, std::exchange(changes, {}));
    const auto first = model.lower_bound(random() % 5000);
    const auto last = model.lower_bound(first == model.end() ? 0 : first->first + random() % 600);
    if (first != model.end()) {
      for (auto page = first; page != last; page = model.erase(page)) changes.freed.push_back(page->first);
    }
    commit_changes(store, std::move(changes));
    run_checkpoint(store);
    expect_valid_freelist(disk, kDirectory, model);
  }
  PageStore store(disk, kOptions);
  EXPECT_EQ(read_model(store, store.open_committed_snapshot(), model), model);
  EXPECT_EQ(store.get_checkpoint_metadata().membership, "voters");
}

TEST(CheckpointPlanTest, JournalsOnlyRunsThatThePreviousCheckpointUses) {
  const FileLayout previous{100, PageSet({{50, 60}})};
  const std::vector<PageNumber> written = {20, 23, 50, 51, 100, 101, 102};
  const CheckpointPlan plan = plan_checkpoint(previous, written, {});
  EXPECT_THAT(plan.journaled_pages, ElementsAre(1, 20, 23, 59, 100));
  EXPECT_THAT(plan.direct_pages, ElementsAre(50, 51, 101, 102));
}

TEST(CheckpointPlanTest, LockBytePageIsNeitherAllocatedNorFree) {
  PageAllocator allocator({}, kLockBytePage - 2);
  const std::vector<PageNumber> written = {allocator.allocate_page(), allocator.allocate_page()};
  EXPECT_THAT(written, ElementsAre(kLockBytePage - 1, kLockBytePage + 1));
  const CheckpointPlan plan = plan_checkpoint({kLockBytePage - 2}, written, {});
  EXPECT_THAT(plan.layout.free_pages.get_ranges(), IsEmpty());
}

TEST(CheckpointTest, WritesPastThreeTebibytesInSparseFile) {
  constexpr PageNumber kPageCount = 3 * (1U << 28);
  const TemporaryDirectory directory;
  FileSystem& file_system = get_posix_file_system();
  const PageStoreOptions options{directory.get_path(), kMiB};
  {
    const PageStore empty_store(file_system, options);
  }
  CheckpointManifest manifest = *read_manifest(file_system, options.directory);
  manifest.page_count = kPageCount;
  write_manifest(file_system, options.directory, manifest);
  // The holes fail their checksums, so any step that scanned the file would throw.
  std::filesystem::resize_file(options.directory / kDatabaseFileName, get_page_offset(kPageCount + 1));

  PageModel model;
  std::mt19937_64 random(1);
  for (int round = 0; round < 3; ++round) {
    PageStore store(file_system, options);
    EXPECT_LT(store.get_used_bytes(), 16 * kKiB);
    EXPECT_EQ(read_model(store, store.open_committed_snapshot(), model), model);
    commit_changes(store, make_random_changes(store, model, random, 50));
    run_checkpoint(store);
    EXPECT_GT(store.get_file_bytes(), uint64_t{3} << 40);
  }
  EXPECT_GT(model.begin()->first, kPageCount);
}

class CorruptionTest : public ::testing::Test {
 protected:
  CorruptionTest() {
    PageStore store(disk_, kOptions);
    commit_changes(store, allocate_pages(store, model_, 10, 0));
    run_checkpoint(store);
  }

  void expect_corruption(const std::string& message) {
    EXPECT_THAT(
        [&] {
          PageStore store(disk_, kOptions);
          read_model(store, store.open_committed_snapshot(), model_);
        },
        ThrowsMessage<CorruptionError>(HasSubstr(message)));
  }

  std::unique_ptr<File> open_database() {
    return disk_.open_file(kDirectory / kDatabaseFileName, Caching::kBuffered);
  }

  SimulatedFileSystem disk_{1};
  PageModel model_;
};

TEST_F(CorruptionTest, DetectsChangedByte) {
  disk_.corrupt_byte(kDirectory / kDatabaseFileName, get_page_offset(5) + 1234);
  expect_corruption("page 5 of");
}

TEST_F(CorruptionTest, DetectsMisdirectedWrite) {
  PageBytes page;
  open_database()->read_at(get_page_offset(4), page);
  open_database()->write_at(get_page_offset(5), page);
  expect_corruption("page 5 of");
}

TEST_F(CorruptionTest, DetectsPageOfTheNextCheckpointAlsoAfterLaterCheckpoints) {
  PageBytes page;
  open_database()->read_at(get_page_offset(5), page);
  seal_page(page, {5, read_manifest(disk_, kDirectory)->checkpoint_number + 1});
  open_database()->write_at(get_page_offset(5), page);
  expect_corruption("does not precede");
  {
    PageStore store(disk_, kOptions);
    for (uint64_t value = 100; value < 103; ++value) {
      commit_changes(store, allocate_pages(store, model_, 1, value));
      run_checkpoint(store);
    }
  }
  expect_corruption("does not precede");
}

TEST_F(CorruptionTest, DetectsTruncatedFile) {
  open_database()->resize(get_page_offset(5));
  expect_corruption(
      fmt::format("has checkpoint {} and 4 pages", read_manifest(disk_, kDirectory)->checkpoint_number));
}

TEST_F(CorruptionTest, DetectsMissingManifest) {
  disk_.remove_file(kDirectory / kManifestFileName);
  expect_corruption("is missing");
}

TEST_F(CorruptionTest, DetectsManifestOfAnotherCheckpoint) {
  CheckpointManifest manifest = *read_manifest(disk_, kDirectory);
  --manifest.checkpoint_number;
  write_manifest(disk_, kDirectory, manifest);
  expect_corruption("does not precede");
}

TEST_F(CorruptionTest, DetectsDamagedJournal) {
  CheckpointManifest manifest = *read_manifest(disk_, kDirectory);
  manifest.journal = {{.checkpoint_number = manifest.checkpoint_number, .page_count = 1}};
  write_manifest(disk_, kDirectory, manifest);
  disk_.corrupt_byte(kDirectory / kJournalFileName, 200);
  expect_corruption(kJournalFileName);
}

}  // namespace
}  // namespace quorate::storage::test
