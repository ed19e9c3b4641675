#include "node/log_writer.h"

#include <gmock/gmock.h>

#include <future>

#include "testing/simulated_file_system.h"

namespace quorate::node {
namespace {

TEST(LogWriterTest, ReportsEachLargeBatchOfABacklog) {
  SimulatedFileSystem file_system(1);
  storage::Log log(file_system, "/log");
  std::vector<uint64_t> flushed_indexes;
  std::promise<void> backlog_queued;
  std::promise<void> backlog_written;
  LogWriter writer(log, [&](consensus::LogEpoch, LogPosition position) {
    flushed_indexes.push_back(position.index.value);
  });
  writer.run_in_order([&] { backlog_queued.get_future().wait(); });
  Index index;
  for (const size_t payload_bytes : {kKiB, kKiB, 5 * kMiB, 5 * kMiB}) {
    index = index + 1;
    writer.append({BatchKind::kCommands, Term{1}, index, index, Index(),
                   make_shared_bytes(std::string(payload_bytes, 'x'))},
                  {});
  }
  writer.run_in_order([&] { backlog_written.set_value(); });
  backlog_queued.set_value();
  backlog_written.get_future().wait();
  EXPECT_THAT(flushed_indexes, testing::ElementsAre(2, 3, 4));
}

}  // namespace
}  // namespace quorate::node
