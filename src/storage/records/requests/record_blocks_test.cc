#include "storage/records/requests/record_blocks.h"

#include <gmock/gmock.h>

#include "testing/simulated_file_system.h"

namespace quorate::storage {
namespace {

TEST(RecordBlocksTest, LargeRecordSharesItsBlockWithNoOther) {
  SimulatedFileSystem file_system(1);
  file_system.create_directory("/records");
  BlockWriter writer({file_system, "/records"}, [](size_t) {});
  const std::string large_value(kMiB, 'x');
  const std::map<std::string, uint64_t> offsets = {{"first", writer.add_write({{1}, "first", "small"})},
                                                   {"large", writer.add_write({{2}, "large", large_value})},
                                                   {"last", writer.add_write({{3}, "last", "small"})}};
  const std::shared_ptr<ImmutableFile> file = writer.finish_file();
  for (const auto& [key, offset] : offsets) {
    std::vector<std::string> keys;
    visit_block(*file, offset, [&](const RequestWrite& write) { keys.emplace_back(write.key); });
    EXPECT_THAT(keys, testing::ElementsAre(key));
  }
}

}  // namespace
}  // namespace quorate::storage
