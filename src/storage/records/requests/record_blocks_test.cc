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

TEST(RecordBlocksTest, BlocksAfterAnIndexHaveAllLaterWritesOfAConcatenatedFile) {
  SimulatedFileSystem file_system(1);
  file_system.create_directory("/records");
  const FileLocation location{file_system, "/records"};
  const auto skip_pacing = [](size_t) {};
  const std::string value(1000, 'x');
  BlockWriter concatenation(location, skip_pacing);
  for (uint64_t first_index = 1; first_index < 1000; first_index += 250) {
    BlockWriter writer(location, skip_pacing);
    for (uint64_t index = first_index; index < first_index + 250; ++index)
      writer.add_write({{index}, "key", value});
    concatenation.add_file(*writer.finish_file());
  }
  const std::shared_ptr<ImmutableFile> file = concatenation.finish_file();
  for (const uint64_t base_index : {0, 100, 250, 251, 740, 999}) {
    BlockWriter writer(location, skip_pacing);
    writer.add_blocks_after(*file, {base_index});
    std::vector<uint64_t> indexes;
    visit_all_blocks(*writer.finish_file(),
                     [&](const RequestWrite& write) { indexes.push_back(write.index.value); });
    ASSERT_FALSE(indexes.empty());
    EXPECT_LE(indexes.front(), base_index + 1);
    EXPECT_GT(indexes.front() + 40, base_index);  // A block has 33 writes.
    EXPECT_EQ(indexes.size(), 1001 - indexes.front());
  }
}

}  // namespace
}  // namespace quorate::storage
