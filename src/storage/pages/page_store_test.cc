#include "storage/pages/page_store.h"

#include <gmock/gmock.h>

#include <future>
#include <thread>

#include "base/error.h"
#include "testing/page_test_support.h"
#include "testing/simulated_file_system.h"

namespace quorate::storage::test {
namespace {

using ::testing::Contains;
using ::testing::ElementsAre;
using ::testing::Not;

constexpr size_t kCacheBytes = 256 * PageCache::kBytesPerVersion;

class PageStoreTest : public ::testing::Test {
 protected:
  PageNumber commit_new_page(uint64_t value) {
    PageChanges changes = allocate_pages(store_, model_, 1, value);
    const PageNumber number = changes.allocated.front();
    commit_changes(store_, std::move(changes));
    return number;
  }

  static PageChanges make_update(PageNumber number, uint64_t value) {
    PageChanges changes;
    changes.written.push_back(make_page_write(number, value));
    return changes;
  }

  // The pages that the allocator would hand out next.
  std::vector<PageNumber> peek_allocations() {
    std::vector<PageNumber> numbers(64);
    for (PageNumber& number : numbers) number = store_.get_allocator().allocate_page();
    store_.abandon({.reserved = numbers});
    return numbers;
  }

  // The changes of a follower that takes `number` from the log.
  static PageChanges make_logged_allocation(PageNumber number) {
    PageChanges changes = make_update(number, 1);
    changes.allocated = changes.reserved = {number};
    changes.borrowed_count = 1;
    return changes;
  }

  SimulatedFileSystem file_system_{1};
  std::function<void(bool)> on_disk_read_ = [](bool) {};
  PageStore store_{file_system_,
                   {kDirectory, kCacheBytes, [this](bool is_starting) { on_disk_read_(is_starting); },
                    std::chrono::milliseconds(5)}};
  PageModel model_;
};

TEST_F(PageStoreTest, ReadersSeeOnlyCommittedVersions) {
  const PageNumber page = commit_new_page(10);
  store_.install(Index{2}, make_update(page, 20));
  store_.install(Index{3}, make_update(page, 30));
  const Snapshot first = store_.open_committed_snapshot();
  store_.commit(Index{2});

  EXPECT_EQ(read_value(store_, first, page), 10);
  EXPECT_EQ(read_value(store_, store_.open_committed_snapshot(), page), 20);
  EXPECT_EQ(read_value(store_, store_.open_installed_snapshot(), page), 30);
  store_.discard_after(Index{2});
  EXPECT_EQ(read_value(store_, store_.open_installed_snapshot(), page), 20);
}

TEST_F(PageStoreTest, SchemaVersionNeverRepeatsAfterDiscard) {
  const uint64_t initial = store_.open_installed_snapshot().get_schema_version();
  store_.install(Index{1}, {.changes_schema = true});
  const uint64_t discarded = store_.open_installed_snapshot().get_schema_version();
  EXPECT_NE(discarded, initial);
  EXPECT_EQ(store_.open_committed_snapshot().get_schema_version(), initial);

  store_.discard_after(Index{0});
  EXPECT_EQ(store_.open_installed_snapshot().get_schema_version(), initial);
  store_.install(Index{1}, {.changes_schema = true});
  EXPECT_THAT((std::array{initial, discarded}),
              Not(Contains(store_.open_installed_snapshot().get_schema_version())));
}

TEST_F(PageStoreTest, FreedPageIsReusedOnlyAfterCommitAndOlderWriters) {
  const PageNumber page = commit_new_page(10);
  std::optional<Snapshot> older_writer = store_.open_installed_snapshot();
  store_.install(Index{2}, {.freed = {page}});
  store_.collect_garbage();
  EXPECT_THAT(peek_allocations(), Not(Contains(page)));

  store_.commit(Index{2});
  store_.collect_garbage();
  EXPECT_THAT(peek_allocations(), Not(Contains(page)));

  older_writer.reset();
  store_.collect_garbage();
  EXPECT_THAT(peek_allocations(), Contains(page));
}

TEST_F(PageStoreTest, DiscardUndoesFreesAndAllocations) {
  const PageNumber freed_page = commit_new_page(10);
  PageChanges changes = allocate_pages(store_, model_, 1, 20);
  const PageNumber allocated_page = changes.allocated.front();
  changes.freed = {freed_page};
  store_.install(Index{2}, std::move(changes));
  store_.discard_after(Index{1});
  commit_changes(store_, {});

  EXPECT_THAT(peek_allocations(), Contains(allocated_page));
  EXPECT_THAT(peek_allocations(), Not(Contains(freed_page)));
}

TEST_F(PageStoreTest, LoggedAllocationMustBeFreeAndIsNotHandedOut) {
  const PageNumber used_page = commit_new_page(10);
  for (const PageNumber number : {kHeaderPage, used_page, kLockBytePage, kMaxPageCount + 1})
    EXPECT_FALSE(store_.can_install(make_logged_allocation(number))) << number;
  // This thread's shard has the first, and the second lies past the end of the file.
  for (const PageNumber number : {peek_allocations().front(), PageNumber{70}}) {
    ASSERT_TRUE(store_.can_install(make_logged_allocation(number)));
    commit_changes(store_, make_logged_allocation(number));
    EXPECT_FALSE(store_.can_install(make_logged_allocation(number)));
    EXPECT_THAT(peek_allocations(), Not(Contains(number)));
  }
}

TEST_F(PageStoreTest, LoggedReuseMayPrecedeTheReleaseOfItsPage) {
  const PageNumber page = commit_new_page(10);
  std::optional<Snapshot> older_writer = store_.open_installed_snapshot();
  commit_changes(store_, {.freed = {page}});
  commit_changes(store_, make_logged_allocation(page));
  older_writer.reset();
  store_.collect_garbage();
  EXPECT_THAT(peek_allocations(), Not(Contains(page)));

  store_.install(Index{4}, {.freed = {page}});
  store_.install(Index{5}, make_logged_allocation(page));
  store_.discard_after(Index{4});
  EXPECT_THAT(peek_allocations(), Not(Contains(page)));
  commit_changes(store_, {});
  EXPECT_THAT(peek_allocations(), Contains(page));
}

TEST_F(PageStoreTest, OldSnapshotPinsOneVersionOfHotPage) {
  const PageNumber page = commit_new_page(0);
  std::optional<Snapshot> snapshot = store_.open_committed_snapshot();
  for (uint64_t value = 1; value <= 1000; ++value) commit_changes(store_, make_update(page, value));
  EXPECT_EQ(read_value(store_, *snapshot, page), 0);
  EXPECT_EQ(store_.get_dirty_bytes(), 2 * PageCache::kBytesPerVersion);

  snapshot.reset();
  store_.collect_garbage();
  EXPECT_EQ(store_.get_dirty_bytes(), PageCache::kBytesPerVersion);
  run_checkpoint(store_);
  EXPECT_EQ(store_.get_dirty_bytes(), 0);
}

TEST_F(PageStoreTest, DataLargerThanCacheStaysWithinCacheBytes) {
  for (int round = 0; round < 20; ++round) {
    commit_changes(store_, allocate_pages(store_, model_, 100, round * 100));
    EXPECT_LE(store_.get_used_bytes(), kCacheBytes);
    run_checkpoint(store_);
  }
  EXPECT_EQ(read_model(store_, store_.open_committed_snapshot(), model_), model_);
  EXPECT_LE(store_.get_used_bytes(), kCacheBytes);
}

TEST_F(PageStoreTest, ReportsDiskReadsAndCachesThePage) {
  std::vector<bool> calls;
  on_disk_read_ = [&](bool is_starting) { calls.push_back(is_starting); };
  PageBytes page;
  store_.read_page(store_.open_committed_snapshot(), kHeaderPage, page);
  store_.read_page(store_.open_committed_snapshot(), kHeaderPage, page);
  EXPECT_THAT(calls, ElementsAre(true, false));
}

TEST_F(PageStoreTest, CheckpointWaitsForOlderWriter) {
  const PageNumber page = commit_new_page(10);
  std::optional<Snapshot> writer = store_.open_installed_snapshot();
  commit_changes(store_, make_update(page, 20));
  begin_checkpoint(store_);
  int wait_count = 0;
  store_.write_checkpoint([&](size_t byte_count) {
    if (!writer) return true;
    EXPECT_EQ(byte_count, 0);
    EXPECT_EQ(read_value(store_, *writer, page), 10);
    if (++wait_count == 10) writer.reset();
    return true;
  });
  EXPECT_EQ(wait_count, 10);
}

// Each index writes its predecessor to a hot page and to one of the others, in rotation, so a snapshot's
// index determines all its values.
TEST_F(PageStoreTest, ConcurrentReadsInstallsDiscardsAndCheckpoints) {
  constexpr uint64_t kPageCount = 400;
  constexpr uint64_t kReaderCount = 3;
  constexpr uint64_t kLastIndex = 10'000;
  std::vector<PageNumber> pages;
  for (uint64_t slot = 0; slot < kPageCount; ++slot) {
    pages.push_back(commit_new_page(slot + 1));
    if (slot % 100 == 99) run_checkpoint(store_);
  }
  const PageNumber hot_page = commit_new_page(kPageCount + 1);
  commit_changes(store_, make_update(pages[0], kPageCount + 1));

  std::atomic<bool> is_done = false;
  std::atomic<uint64_t> checked_count = 0;
  const auto check_snapshot = [&](const Snapshot& snapshot, uint64_t slot) {
    const uint64_t index = std::max(snapshot.get_index().value - 1, kPageCount + 1);
    ASSERT_EQ(read_value(store_, snapshot, pages[slot]), index - (index - 1 - slot) % kPageCount);
    ASSERT_EQ(read_value(store_, snapshot, hot_page), index);
    ++checked_count;
  };
  std::vector<std::jthread> threads;
  threads.reserve(kReaderCount + 1);
  for (uint64_t seed = 0; seed < kReaderCount; ++seed) {
    threads.emplace_back([&, random = std::mt19937_64(seed)]() mutable {
      while (!is_done) {
        const Snapshot snapshot = store_.open_committed_snapshot();
        // Some snapshots outlast several checkpoints.
        for (uint64_t count = random() % (random() % 16 == 0 ? 5000 : 30); count > 0; --count)
          check_snapshot(snapshot, random() % kPageCount);
      }
    });
  }

  std::atomic<uint64_t> committable_index = kPageCount + 2;
  threads.emplace_back([&] {
    std::future<void> checkpoint;
    while (!is_done) {
      store_.commit(Index{committable_index});
      store_.collect_garbage();
      if (checkpoint.valid() && checkpoint.wait_for(Duration::zero()) != std::future_status::ready) continue;
      if (checkpoint.valid()) checkpoint.get();
      begin_checkpoint(store_);
      checkpoint = std::async(std::launch::async, [&] { store_.write_checkpoint(skip_pacing); });
    }
  });

  for (uint64_t value = kPageCount + 2; value < kLastIndex; ++value) {
    const Index index{value + 1};
    const uint64_t slot = (value - 1) % kPageCount;
    if (value % 7 == 0) {
      store_.install(index, make_update(pages[slot], 0));
      store_.discard_after(index - 1);
    }
    check_snapshot(store_.open_installed_snapshot(), slot);
    PageChanges changes = make_update(pages[slot], value);
    changes.written.push_back(make_page_write(hot_page, value));
    store_.install(index, std::move(changes));
    if (value % 5 == 0) committable_index = std::max(committable_index.load(), index.value - 2);
    while (store_.get_dirty_bytes() > kCacheBytes / 2) {
      committable_index = index.value;
      std::this_thread::yield();
    }
  }
  is_done = true;
  threads.clear();
  EXPECT_GT(checked_count, kLastIndex);
  EXPECT_GT(store_.get_checkpoint_metadata().position.index, Index{kLastIndex / 2});
}

}  // namespace
}  // namespace quorate::storage::test
