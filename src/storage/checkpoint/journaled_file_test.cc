#include "storage/checkpoint/journaled_file.h"

#include <gmock/gmock.h>

#include "base/error.h"
#include "base/read_queue.h"
#include "base/temporary_directory.h"
#include "storage/checkpoint/write_back.h"
#include "storage/loading/page_loader.h"
#include "testing/page_test_support.h"
#include "testing/simulated_file_system.h"

namespace quorate::storage::test {
namespace {

using ::testing::HasSubstr;
using ::testing::ThrowsMessage;

constexpr size_t kPageCount = 1100;  // A checkpoint of all is deferred.

PageStoreOptions make_options(const std::filesystem::path& directory = kDirectory) {
  return {.directory = directory, .cache_bytes = 32 * kMiB, .write_back_mode = WriteBackMode::kDeferred};
}

// Without a layout ID, each checkpoint would first write the journal back.
void write_checkpoint(PageStore& store, const PaceFunction& pace = skip_pacing) {
  store.begin_checkpoint(
      {.position = {store.open_committed_snapshot().get_index(), Term{1}}, .layout_id = kInitialLayoutId});
  store.write_checkpoint(pace);
}

void overwrite_pages(PageStore& store, PageModel& model, uint64_t new_value, size_t stride = 1) {
  PageChanges changes;
  for (auto& [number, value] : model) {
    if (number % stride == 0) changes.written.push_back(make_page_write(number, value = new_value + number));
  }
  commit_changes(store, std::move(changes));
  write_checkpoint(store);
}

// Leaves one segment with all pages of the result.
PageModel fill_journal(PageStore& store) {
  PageModel model;
  commit_changes(store, allocate_pages(store, model, kPageCount, 0));
  write_checkpoint(store);
  overwrite_pages(store, model, 10'000);
  return model;
}

void evict_pages(PageStore& store) {
  store.withhold_memory(make_options().cache_bytes);
  store.withhold_memory(0);
}

void write_back_all(PageStore& store) {
  while (store.get_journaled_file().write_back_pages(8)) continue;
}

TEST(JournaledFileTest, SurvivesPowerLossDuringCheckpointsAndPartialWriteBacks) {
  for (uint64_t seed = 0; seed < 3; ++seed) {
    SimulatedFileSystem base_disk(seed);
    const PageModel base_model = [&] {
      PageStore store(base_disk, make_options());
      return fill_journal(store);
    }();
    bool has_finished = false;
    for (uint64_t operation_count = seed; !has_finished; operation_count += 7) {
      SCOPED_TRACE(fmt::format("seed {}, operation {}", seed, operation_count));
      const std::unique_ptr<SimulatedFileSystem> disk = base_disk.clone();
      std::map<Index, PageModel> models = {{Index{2}, base_model}};
      Index acknowledged_index{2};
      disk->fail_after(operation_count);
      try {
        std::mt19937_64 random(seed);
        PageStore store(*disk, make_options());
        PageModel model = base_model;
        for (int round = 0; round < 8; ++round) {
          commit_changes(store, make_random_changes(store, model, random, 40));
          models[acknowledged_index + 1] = model;
          write_checkpoint(store);
          ++acknowledged_index;
          for (uint64_t count = random() % 20; count > 0; --count)
            store.get_journaled_file().write_back_pages(8);
        }
        has_finished = true;
      } catch (const StorageError& error) {
        ASSERT_EQ(dynamic_cast<const CorruptionError*>(&error), nullptr) << error.what();
      }
      disk->lose_power();
      for (const WriteBackMode mode : {WriteBackMode::kDeferred, WriteBackMode::kImmediate}) {
        PageStore store(*disk, {.directory = kDirectory, .cache_bytes = 32 * kMiB, .write_back_mode = mode});
        const Snapshot snapshot = store.open_committed_snapshot();
        ASSERT_GE(snapshot.get_index(), acknowledged_index);
        const PageModel& model = models.at(snapshot.get_index());
        ASSERT_EQ(read_model(store, snapshot, model), model);
      }
    }
  }
}

// The checkpointer waits while the progress is ahead of its schedule, which ends at 1.
TEST(JournaledFileTest, CheckpointProgressEndsAtOneAlthoughTheIndexAddsPages) {
  SimulatedFileSystem disk(1);
  PageStore store(disk, make_options());
  const PageModel model = fill_journal(store);
  double max_progress = 0;
  const auto record_progress = [&](size_t) {
    max_progress = std::max(max_progress, store.get_checkpoint_progress());
    return true;
  };
  // With one of these counts, a batch of writes ends within the index.
  for (size_t count = kPageCount - 32; count < kPageCount; ++count) {
    PageChanges changes;
    for (const auto& [number, value] : model) {
      if (changes.written.size() < count) changes.written.push_back(make_page_write(number, value + count));
    }
    commit_changes(store, std::move(changes));
    write_checkpoint(store, record_progress);
  }
  EXPECT_EQ(max_progress, 1);
}

TEST(JournaledFileTest, ReusedPageIsNotReplacedByItsVersionInTheJournal) {
  SimulatedFileSystem disk(1);
  PageStore store(disk, make_options());
  PageModel model = fill_journal(store);
  PageChanges changes;
  for (PageNumber number = 10; number < 500; ++number) {
    changes.freed.push_back(number);
    model.erase(number);
  }
  commit_changes(store, std::move(changes));
  write_checkpoint(store);
  commit_changes(store, allocate_pages(store, model, 300, 20'000));
  write_checkpoint(store);
  ASSERT_TRUE(model.contains(10));
  for (int pass = 0; pass < 2; ++pass, write_back_all(store)) {
    evict_pages(store);
    EXPECT_EQ(read_model(store, store.open_committed_snapshot(), model), model);
  }
}

TEST(JournaledFileTest, SkipsSupersededPagesAndReusesTheirSpace) {
  SimulatedFileSystem disk(1);
  PageStore store(disk, make_options());
  PageModel model = fill_journal(store);
  for (uint64_t round = 2; round < 12; ++round) {
    overwrite_pages(store, model, round * 10'000);
    EXPECT_EQ(store.get_journaled_file().write_back_pages(8), kPageBytes);  // Only the header page.
    EXPECT_EQ(store.get_journaled_file().get_journal_page_count(), kPageCount + 1);
  }
  EXPECT_LT(disk.open_file(kDirectory / kJournalFileName, Caching::kDirect)->get_size(),
            3 * kPageCount * kPageBytes);
}

TEST(JournaledFileTest, DamageInTheJournalFailsOnlyItsPageAndNeverShowsTheEarlierVersion) {
  SimulatedFileSystem disk(1);
  PageModel model = [&] {
    PageStore store(disk, make_options());
    return fill_journal(store);
  }();
  // The journal starts with page 1. One page is damaged, and the write of another is lost.
  disk.corrupt_byte(kDirectory / kJournalFileName, get_page_offset(5) + 100);
  AlignedPage page{};
  disk.open_file(kDirectory / kDatabaseFileName, Caching::kDirect)->read_at(get_page_offset(6), page.bytes);
  disk.open_file(kDirectory / kJournalFileName, Caching::kDirect)->write_at(get_page_offset(6), page.bytes);
  model.erase(5);
  model.erase(6);
  PageStore store(disk, make_options());
  for (int pass = 0; pass < 2; ++pass, write_back_all(store)) {
    evict_pages(store);
    for (const PageNumber number : {5, 6})
      EXPECT_THROW(read_value(store, store.open_committed_snapshot(), number), CorruptionError);
    EXPECT_EQ(read_model(store, store.open_committed_snapshot(), model), model);
  }
}

TEST(JournaledFileTest, DamagedIndexCostsNoPage) {
  SimulatedFileSystem disk(1);
  const PageModel model = [&] {
    PageStore store(disk, make_options());
    return fill_journal(store);
  }();
  disk.corrupt_byte(kDirectory / kJournalFileName, (kPageCount + 1) * kPageBytes + 40);
  PageStore store(disk, make_options());
  EXPECT_EQ(read_model(store, store.open_committed_snapshot(), model), model);
}

TEST(JournaledFileTest, DetectsADatabaseFileThatLacksAnEndedSegment) {
  SimulatedFileSystem disk(1);
  AlignedPage header{};
  {
    PageStore store(disk, make_options());
    PageModel model = fill_journal(store);
    disk.open_file(kDirectory / kDatabaseFileName, Caching::kDirect)->read_at(0, header.bytes);
    write_back_all(store);
    overwrite_pages(store, model, 20'000);
  }
  disk.open_file(kDirectory / kDatabaseFileName, Caching::kDirect)->write_at(0, header.bytes);
  EXPECT_THAT([&] { const PageStore store(disk, make_options()); },
              ThrowsMessage<CorruptionError>(HasSubstr("expected checkpoint")));
}

TEST(JournaledFileTest, WriteReplacesAPageOfTheJournalForGood) {
  SimulatedFileSystem disk(1);
  PageStore store(disk, make_options());
  const PageModel model = fill_journal(store);
  JournaledFile& file = store.get_journaled_file();
  for (const PageNumber number : {3, 40, 900}) {  // Written back, buffered, and still to be read.
    AlignedPage page{};
    file.read_at(get_page_offset(number), page.bytes);
    disk.corrupt_byte(kDirectory / kJournalFileName, get_page_offset(number) + 100);
    file.write_back_pages(8);
    file.write_at(get_page_offset(number), page.bytes);
  }
  for (int pass = 0; pass < 2; ++pass, write_back_all(store)) {
    evict_pages(store);
    EXPECT_EQ(read_model(store, store.open_committed_snapshot(), model), model);
  }
}

TEST(JournaledFileTest, RangeTakesOneReadForEachSegment) {
  SimulatedFileSystem disk(1);
  disk.create_directory(kDirectory);
  JournaledFile file(disk, kDirectory, {});
  // Checkpoint n writes the multiples of n.
  for (const uint32_t stride : {1, 2, 3}) {
    std::vector<PageNumber> numbers;
    for (PageNumber number = stride; number <= kPageCount; number += stride) numbers.push_back(number);
    const auto format_page = [&](PageNumber number, PageSpan page) { seal_page(page, {number, stride}); };
    file.commit_segment({.checkpoint_number = stride, .metadata = {.layout_id = kInitialLayoutId}}, numbers,
                        format_page, skip_pacing);
    file.publish_segment();
  }
  PageNumber number = 100;
  std::vector<AlignedPage> pages(256);
  const uint64_t earlier_operation_count = disk.get_operation_count();
  ASSERT_EQ(file.read_at(get_page_offset(number), get_bytes(pages)), get_bytes(pages).size());
  EXPECT_EQ(disk.get_operation_count() - earlier_operation_count, 3);
  for (const AlignedPage& page : pages) {
    const PageTrailer trailer = verify_page(page.bytes).value();
    EXPECT_EQ(trailer.checkpoint_number, number % 3 == 0 ? 3 : number % 2 == 0 ? 2 : 1);
    EXPECT_EQ(trailer.number, number++);
  }
}

TEST(JournaledFileTest, DelayedReadNeverGetsAnUnpublishedVersionFromAReusedPosition) {
  constexpr PageNumber kNumber = 2;
  const TemporaryDirectory directory;  // Its queue starts a read only in finish_reads.
  JournaledFile file(get_posix_file_system(), directory.get_path(), {});
  const auto commit_page = [&](uint32_t checkpoint_number) {
    const auto format_page = [&](PageNumber number, PageSpan page) {
      seal_page(page, {number, checkpoint_number});
    };
    file.commit_segment({.checkpoint_number = checkpoint_number, .metadata = {.layout_id = kInitialLayoutId}},
                        {kNumber}, format_page, skip_pacing);
  };
  commit_page(1);
  file.publish_segment();
  AlignedPage page{};
  std::unique_ptr<ReadQueue> queue;
  try {
    queue = file.open_read_queue(1);
  } catch (const StorageError& error) {
    GTEST_SKIP() << error.what();
  }
  queue->add_read(get_page_offset(kNumber), page.bytes, /*tag=*/0);
  while (file.write_back_pages(1)) continue;
  commit_page(2);
  std::optional<bool> has_succeeded;
  queue->finish_reads(1, std::chrono::minutes(1),
                      [&](uint64_t /*tag*/, bool result) { has_succeeded = result; });
  EXPECT_TRUE(!has_succeeded.value() || verify_page(page.bytes).value().checkpoint_number == 1);
}

TEST(JournaledFileTest, ReadsAndLoadsSeeTheCheckpointWhileAThreadWritesBack) {
  const TemporaryDirectory directory;
  PageStore store(get_posix_file_system(), make_options(directory.get_path()));
  PageModel model = fill_journal(store);
  std::vector<PageNumber> numbers;
  for (const auto& [number, value] : model) numbers.push_back(number);
  constexpr uint64_t kMaxJournalBytes = 3 * kPageCount * kPageBytes;
  WriteBack write_back(store.get_journaled_file(), kMaxJournalBytes);
  for (uint64_t round = 2; round < 40; ++round) {
    write_back.make_room(skip_pacing);
    EXPECT_LE(store.get_journaled_file().get_journal_page_count() * kPageBytes, kMaxJournalBytes);
    overwrite_pages(store, model, round * 10'000, round % 3 == 0 ? 1 : 7);
    write_back.notify();
    evict_pages(store);
    const auto ticket = round % 2 == 0
                            ? store.get_loader().start_load(make_list_search(numbers), LoadPriority::kScan)
                            : nullptr;
    ASSERT_EQ(read_model(store, store.open_committed_snapshot(), model), model);
  }
  write_back.hurry();
  while (store.get_journaled_file().get_journal_page_count() != 0) std::this_thread::yield();
  EXPECT_TRUE(read_manifest(get_posix_file_system(), directory.get_path())->journal.empty());
}

TEST(WriteBackTest, TakesAllOfTheTimeBeforeTheJournalIsFull) {
  EXPECT_LT(get_write_back_share(0.5), 0.2);
  EXPECT_GT(get_write_back_share(0.8), get_write_back_share(0.7));
  EXPECT_EQ(get_write_back_share(0.96), 1);
}

}  // namespace
}  // namespace quorate::storage::test
