#include "base/block_checksums.h"

#include <gtest/gtest.h>

#include <random>

namespace quorate {
namespace {

constexpr size_t kBlockBytes = 16;

struct MemoryFile {
  std::string bytes;
  BlockChecksums checksums{kBlockBytes};

  auto make_reader() const {
    return [this](uint64_t offset, std::span<char> output) {
      EXPECT_EQ(bytes.copy(output.data(), output.size(), offset), output.size());
      return 0;
    };
  }
  int write_at(uint64_t offset, std::string_view data) {
    return checksums.write_range(offset, data, make_reader(), [&](uint64_t, std::span<const char>) {
      bytes.resize(std::max(bytes.size(), offset + data.size()));
      bytes.replace(offset, data.size(), data);
      return 0;
    });
  }
  int read_at(uint64_t offset, std::string& output) const {
    return checksums.read_range(offset, output, make_reader());
  }
};

TEST(BlockChecksumsTest, RandomRangesReadAsWrittenAndEachChangedByteIsNoticed) {
  std::mt19937 random(1);
  MemoryFile file;
  for (int step = 0; step < 5000; ++step) {
    if (random() % 10 == 0) {
      const size_t size = random() % (file.bytes.size() + 1);
      ASSERT_EQ(file.checksums.truncate(size, file.make_reader()), 0);
      file.bytes.resize(size);
    }
    ASSERT_EQ(file.write_at(random() % 200, std::string(1 + random() % 50, static_cast<char>(random()))), 0);
    ASSERT_EQ(file.checksums.get_size(), file.bytes.size());
    const size_t offset = random() % file.bytes.size();
    std::string output(1 + random() % (file.bytes.size() - offset), 'x');
    ASSERT_EQ(file.read_at(offset, output), 0);
    ASSERT_EQ(output, file.bytes.substr(offset, output.size()));
    char& byte = file.bytes[offset + random() % output.size()];
    byte ^= 1;
    ASSERT_EQ(file.read_at(offset, output), BlockChecksums::kMismatch);
    byte ^= 1;
  }
}

TEST(BlockChecksumsTest, PartialWriteDoesNotAdoptADamagedBlock) {
  MemoryFile file;
  ASSERT_EQ(file.write_at(0, "abcd"), 0);
  file.bytes[1] = 0;
  EXPECT_EQ(file.write_at(4, "e"), BlockChecksums::kMismatch);
}

}  // namespace
}  // namespace quorate
