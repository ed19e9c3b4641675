#include "storage/checkpoint/database_copy.h"

#include <gtest/gtest.h>

#include <thread>

#include "base/codec.h"
#include "base/error.h"
#include "testing/page_test_support.h"
#include "testing/simulated_file_system.h"

namespace quorate::storage::test {
namespace {

constexpr size_t kChunkBytes = 8 * kPageBytes;

class DatabaseCopyTest : public ::testing::Test {
 protected:
  DatabaseCopyTest() {
    write_checkpoint(300);
    write_checkpoint(0);
  }

  void write_checkpoint(size_t allocation_count) {
    commit_changes(store_, make_random_changes(store_, model_, workload_random_, allocation_count));
    models_[store_.open_committed_snapshot().get_index()] = model_;
    run_checkpoint(store_);
  }

  // Returns the copy's index.
  Index expect_valid_copy() {
    target_disk_.lose_power();
    PageStore copy(target_disk_, {kDirectory, kMiB});
    const Snapshot snapshot = copy.open_committed_snapshot();
    const PageModel& expected = models_.at(snapshot.get_index());
    EXPECT_EQ(read_model(copy, snapshot, expected), expected);
    return snapshot.get_index();
  }

  SimulatedFileSystem source_disk_{1};
  SimulatedFileSystem target_disk_{2};
  std::mt19937_64 workload_random_{3};
  PageStore store_{source_disk_, {kDirectory, 16 * kMiB, nullptr, Duration::zero()}};
  PageModel model_;
  std::map<Index, PageModel> models_;
};

TEST_F(DatabaseCopyTest, ToleratesCheckpointsRepeatedChunksAndTargetCrashes) {
  for (uint64_t seed = 0; seed < 10; ++seed) {
    SCOPED_TRACE(seed);
    std::mt19937_64 random(seed);
    DatabaseCopySource source(store_, kChunkBytes);
    std::optional<DatabaseCopyTarget> target(std::in_place, target_disk_, kDirectory, source.get_copy_id());
    std::vector<std::string> sent_chunks;
    while (!target->is_complete()) {
      const uint64_t sequence_number = target->get_next_sequence_number() + random() % 3;
      if (source.can_read_chunk(sequence_number))
        sent_chunks.push_back(encode(*source.read_chunk(sequence_number)));
      if (random() % 150 == 0) write_checkpoint(30);
      if (sent_chunks.empty()) continue;
      if (random() % 20 == 0) target_disk_.fail_after(random() % 10);
      try {
        const size_t age = random() % std::min<size_t>(sent_chunks.size(), 5);
        target->write_chunk(decode<DatabaseChunk>(sent_chunks.rbegin()[static_cast<ptrdiff_t>(age)]));
      } catch (const StorageError&) {
        target_disk_.lose_power();
        target.emplace(target_disk_, kDirectory, source.get_copy_id());
      }
    }
    expect_valid_copy();
  }
}

TEST_F(DatabaseCopyTest, RunsConcurrentlyWithCheckpoints) {
  DatabaseCopySource source(store_, kChunkBytes);
  DatabaseCopyTarget target(target_disk_, kDirectory, source.get_copy_id());
  std::jthread writer([&] {
    for (int round = 0; round < 20; ++round) write_checkpoint(30);
  });
  while (!target.is_complete()) {
    if (const auto chunk = source.read_chunk(target.get_next_sequence_number())) target.write_chunk(*chunk);
  }
  writer.join();
  EXPECT_GE(expect_valid_copy(), Index{2});
}

TEST_F(DatabaseCopyTest, RejectsLastChunkThatIsOlderThanThePages) {
  DatabaseCopySource source(store_, 16 * kMiB);
  DatabaseCopyTarget target(target_disk_, kDirectory, source.get_copy_id());
  source.read_chunk(0);
  const DatabaseChunk stale_last_chunk = *source.read_chunk(1);
  ASSERT_TRUE(stale_last_chunk.manifest);
  write_checkpoint(10);

  EXPECT_TRUE(target.write_chunk(*source.read_chunk(0)));
  EXPECT_FALSE(target.write_chunk(stale_last_chunk));
  EXPECT_GT(source.get_remaining_bytes(), 0);
  EXPECT_TRUE(target.write_chunk(*source.read_chunk(1)));
  EXPECT_TRUE(target.write_chunk(*source.read_chunk(2)));
  EXPECT_EQ(expect_valid_copy(), Index{3});
}

TEST_F(DatabaseCopyTest, RejectsDamagedChunk) {
  DatabaseCopySource source(store_, kChunkBytes);
  DatabaseCopyTarget target(target_disk_, kDirectory, source.get_copy_id());
  DatabaseChunk chunk = *source.read_chunk(0);
  ++chunk.pages[5000];
  EXPECT_THROW(target.write_chunk(chunk), DecodeError);
  chunk.pages.pop_back();
  EXPECT_THROW(target.write_chunk(chunk), DecodeError);
  EXPECT_EQ(target.get_next_sequence_number(), 0);
}

TEST(DatabaseCopyHoldTest, LastPassDelaysTheNextCheckpoint) {
  SimulatedFileSystem disk(1);
  PageStore store(disk, {kDirectory, kMiB});
  DatabaseCopySource source(store);
  source.read_chunk(0);
  commit_changes(store, {});
  begin_checkpoint(store);
  std::optional<DatabaseChunk> last_chunk;
  store.write_checkpoint([&](size_t /*byte_count*/) {
    if (!last_chunk) last_chunk = source.read_chunk(1);
    return true;
  });
  ASSERT_TRUE(last_chunk && last_chunk->manifest);
  EXPECT_EQ(last_chunk->manifest->metadata.position.index, Index{0});
}

// Each checkpoint finds over half of the cache dirty, and adds more pages than the copy reads in a short
// wait.
TEST(DatabaseCopyHoldTest, CopyThatCheckpointsKeepOvertakingFinishes) {
  constexpr auto kChunkInterval = std::chrono::milliseconds(20);
  SimulatedFileSystem disk(1);
  PageStore store(disk, {kDirectory, kMiB});
  DatabaseCopySource source(store, kChunkBytes);
  PageModel model;
  uint64_t sequence_number = 0;
  bool is_complete = false;
  for (int round = 0; round < 10 && !is_complete; ++round) {
    commit_changes(store, allocate_pages(store, model, 160, round));
    begin_checkpoint(store);
    TimePoint next_chunk_time = Clock::now();
    store.write_checkpoint([&](size_t /*byte_count*/) {
      for (; !is_complete && next_chunk_time <= Clock::now(); next_chunk_time += kChunkInterval) {
        const std::optional<DatabaseChunk> chunk = source.read_chunk(sequence_number);
        if (chunk && !chunk->manifest) ++sequence_number;
        is_complete = chunk && chunk->manifest && round > 1;
      }
      return false;
    });
  }
  EXPECT_TRUE(is_complete);
}

}  // namespace
}  // namespace quorate::storage::test
