#include "execution/record_state.h"

#include <gtest/gtest.h>
#include <rocksdb/perf_context.h>

#include "base/temporary_directory.h"
#include "base/thread.h"

namespace quorate::execution {
namespace {

// A job that still appeared pending would run twice.
TEST(RecordState, JobThatFinishesDuringAScanStaysFinished) {
  constexpr int64_t kJobCount = 5000;
  const TemporaryDirectory directory;
  storage::RecordStore store(directory.get_path() / "records", 16 * kMiB);
  RecordState records(store);
  RecordChanges queued;
  for (int64_t job_id = 1; job_id <= kJobCount; ++job_id) {
    queued.writes.push_back({sql::make_pending_job_key(job_id), sql::encode_job({})});
  }
  Index index{1};
  records.install(index, std::move(queued));
  records.apply_through(index);
  ASSERT_EQ(records.load_pending_jobs(1, kJobCount).size(), kJobCount);

  std::jthread scanner = start_thread("scanner", [&] {
    while (!records.load_pending_jobs(1, kJobCount).empty()) std::this_thread::yield();
  });
  for (int64_t job_id = 1; job_id <= kJobCount; ++job_id) {
    EXPECT_TRUE(records.read_record(sql::make_pending_job_key(job_id)));
    records.install(++index, {{{sql::make_pending_job_key(job_id), std::nullopt}}});
    records.apply_through(index);
  }
  scanner.join();
  for (int64_t job_id = 1; job_id <= kJobCount; ++job_id) {
    ASSERT_FALSE(records.read_record(sql::make_pending_job_key(job_id))) << job_id;
  }
}

TEST(RecordState, BulkWritesArePreparedBeforeTheirInstallation) {
  constexpr int64_t kJobCount = 100'000;
  const TemporaryDirectory directory;
  storage::RecordStore store(directory.get_path(), 16 * kMiB);
  RecordState records(store);
  const auto install_jobs = [&](int64_t first_job_id) {
    RecordChanges changes{.pending_job_delta = kJobCount};
    for (int64_t job_id = first_job_id; job_id < first_job_id + kJobCount; ++job_id)
      changes.writes.push_back({sql::make_pending_job_key(job_id), sql::encode_job({})});
    changes.prepare_bulk_writes();
    EXPECT_TRUE(changes.writes.empty());
    records.install({2}, std::move(changes));
    EXPECT_GT(records.get_unapplied_bytes(), kJobCount);
  };
  install_jobs(1);
  records.discard_after({1});
  install_jobs(2);
  EXPECT_FALSE(records.read_record(sql::make_pending_job_key(1)));
  EXPECT_TRUE(records.read_record(sql::make_pending_job_key(2)));
  EXPECT_TRUE(records.apply_through({1}).empty());
  EXPECT_TRUE(records.load_pending_jobs(1, 1).empty());
  EXPECT_EQ(records.apply_through({2}).size(), kJobCount);
  EXPECT_EQ(records.load_pending_jobs(1, 2 * kJobCount).size(), kJobCount);
  EXPECT_EQ(records.get_unapplied_bytes(), 0);
}

// The network thread discards, and must not wait for the disk.
TEST(RecordState, DiscardRestoresTheHorizonWithoutReadingTheDatabase) {
  const TemporaryDirectory directory;
  {
    storage::RecordStore store(directory.get_path(), 16 * kMiB);
    RecordState records(store);
    records.install({1}, {.request_horizon_ms = 10});
    records.apply_through({1});
    store.flush();
  }
  storage::RecordStore store(directory.get_path(), 16 * kMiB);
  RecordState records(store);
  records.install({2}, {.request_horizon_ms = 20});
  records.install({3}, {.request_horizon_ms = 30});
  rocksdb::SetPerfLevel(rocksdb::kEnableCount);
  rocksdb::get_perf_context()->Reset();
  records.discard_after({1});
  EXPECT_EQ(rocksdb::get_perf_context()->get_read_bytes, 0);
  EXPECT_EQ(records.get_request_horizon_ms(), 10);
}

TEST(RecordState, CountersFollowDiscardsAndSurviveARestart) {
  const TemporaryDirectory directory;
  const auto make_changes = [](int64_t value) {
    return RecordChanges{
        .drawn_values = {{"ids", value}}, .pending_job_delta = 1, .request_horizon_ms = value};
  };
  {
    storage::RecordStore store(directory.get_path(), 16 * kMiB);
    RecordState records(store);
    records.install({1}, make_changes(10));
    records.install({2}, make_changes(30));
    records.discard_after({1});
    EXPECT_EQ(records.get_request_horizon_ms(), 10);
    records.install({2}, make_changes(20));
    records.install({3}, make_changes(40));
    records.apply_through({2});
    EXPECT_EQ(records.get_pending_job_count(), 2);
    EXPECT_EQ(records.read_stored_request_horizon_ms(), 20);
    EXPECT_EQ(records.draw_sequence_values("ids", 1), 41);
    store.flush();
  }
  storage::RecordStore store(directory.get_path(), 16 * kMiB);
  RecordState records(store);
  records.install({2}, make_changes(20));
  records.install({3}, make_changes(15));  // Values are not installed in the order of their draws.
  records.apply_through({3});
  EXPECT_EQ(records.get_pending_job_count(), 3);
  EXPECT_EQ(records.get_request_horizon_ms(), 20);
  EXPECT_EQ(records.draw_sequence_values("ids", 1), 21);
}

}  // namespace
}  // namespace quorate::execution
