#include "execution/record_state.h"

#include <gtest/gtest.h>

#include "base/temporary_directory.h"
#include "base/thread.h"

namespace quorate::execution {
namespace {

// A job that stayed in the cache would run twice.
TEST(RecordState, JobThatFinishesDuringAScanIsNotCached) {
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
  records.set_has_overlay(true);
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

}  // namespace
}  // namespace quorate::execution
