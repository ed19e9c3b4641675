#include "base/file.h"

#include <gmock/gmock.h>

#include <set>

#include "base/error.h"
#include "base/memory/aligned_buffer.h"
#include "base/temporary_directory.h"
#include "testing/simulated_file_system.h"

namespace quorate {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::ThrowsMessage;

constexpr size_t kSectorBytes = SimulatedFileSystem::kSectorBytes;

std::string read_file(FileSystem& file_system, const std::filesystem::path& path) {
  const auto file = file_system.open_file(path, Caching::kBuffered);
  std::string bytes(file->get_size() + 1, '?');
  bytes.resize(file->read_at(0, bytes));
  return bytes;
}

// The parameter selects the simulated file system, which must behave as the real one does.
class FileSystemTest : public testing::TestWithParam<bool> {
 protected:
  void SetUp() override { file_system_.create_directory(directory_); }

  SimulatedFileSystem simulated_file_system_{1};
  FileSystem& file_system_ = GetParam() ? simulated_file_system_ : get_posix_file_system();
  const TemporaryDirectory root_;
  const std::filesystem::path directory_ = root_.get_path() / "a" / "b";
  const std::filesystem::path path_ = directory_ / "file";
};

INSTANTIATE_TEST_SUITE_P(PosixAndSimulated, FileSystemTest, testing::Bool());

TEST_P(FileSystemTest, ReadsHolesAndRegrownBytesAsZeros) {
  const auto file = file_system_.open_file(path_, Caching::kBuffered);
  file->write_at(kSectorBytes - 1, std::string("wxyz"));
  file->resize(kSectorBytes + 1);
  file->resize(kSectorBytes + 2);
  EXPECT_EQ(read_file(file_system_, path_), std::string(kSectorBytes - 1, '\0') + "wx" + '\0');
}

TEST_P(FileSystemTest, ReadsDirectlyUpToAnUnalignedEnd) {
  const auto file = file_system_.open_file(path_, Caching::kDirect);
  const AlignedBuffer buffer(2 * kDirectIoAlignment);
  buffer.data()[kDirectIoAlignment] = 'x';
  file->write_at(0, buffer);
  file->resize(kDirectIoAlignment + 1);
  file->flush();
  EXPECT_EQ(file->read_at(kDirectIoAlignment, buffer), 1);
  EXPECT_EQ(buffer.data()[0], 'x');
  EXPECT_EQ(file->read_at(4 * kDirectIoAlignment, buffer), 0);
}

TEST_P(FileSystemTest, RenamesRemovesAndLists) {
  for (const char* name : {"3", "1", "2"}) file_system_.open_file(directory_ / name, Caching::kBuffered);
  file_system_.rename_file(directory_ / "1", directory_ / "4");
  file_system_.remove_file(directory_ / "2");
  file_system_.remove_file(directory_ / "2");
  file_system_.flush_directory(directory_);
  EXPECT_THAT(file_system_.list_directory(directory_), ElementsAre("3", "4"));
  EXPECT_FALSE(file_system_.has_file(directory_ / "1"));
}

TEST_P(FileSystemTest, NamesThePathInErrors) {
  const auto names_path = ThrowsMessage<StorageError>(HasSubstr(path_));
  EXPECT_THAT([&] { file_system_.open_file(path_ / "child", Caching::kBuffered); }, names_path);
  EXPECT_THAT([&] { file_system_.list_directory(path_); }, names_path);
  EXPECT_THAT([&] { file_system_.rename_file(path_, directory_ / "other"); }, names_path);
}

TEST_P(FileSystemTest, ReplacesACheckedFileAndChecksItsVersion) {
  EXPECT_EQ(read_checked_file(file_system_, path_, 1), std::nullopt);
  write_checked_file(file_system_, path_, 1, "long contents");
  write_checked_file(file_system_, path_, 1, "short");
  EXPECT_EQ(read_checked_file(file_system_, path_, 1), "short");
  EXPECT_THAT([&] { read_checked_file(file_system_, path_, 2); },
              ThrowsMessage<StorageError>(HasSubstr("format version 1")));
}

TEST(CheckedFileTest, DetectsEveryCorruptByte) {
  SimulatedFileSystem file_system(1);
  write_checked_file(file_system, "/state", 1, "contents");
  for (uint64_t offset = 0; offset < file_system.get_used_bytes(); ++offset) {
    const auto copy = file_system.clone();
    copy->corrupt_byte("/state", offset);
    EXPECT_THROW(read_checked_file(*copy, "/state", 1), CorruptionError);
  }
  EXPECT_EQ(read_checked_file(file_system, "/state", 1), "contents");
}

TEST(CheckedFileTest, IsOldOrNewAfterAPowerLoss) {
  const std::string new_contents(3 * kSectorBytes, 'n');
  for (uint64_t seed = 0; seed < 200; ++seed) {
    SimulatedFileSystem file_system(seed);
    write_checked_file(file_system, "/state", 1, "old");
    file_system.fail_after(seed % 8);
    std::set<std::string> expected{new_contents};
    try {
      write_checked_file(file_system, "/state", 1, new_contents);
    } catch (const StorageError&) {
      expected.insert("old");
    }
    file_system.lose_power();
    ASSERT_TRUE(expected.contains(read_checked_file(file_system, "/state", 1).value())) << seed;
  }
}

// Returns the first byte of each sector after a power loss, or "missing".
std::string get_power_loss_outcome(uint64_t seed, bool should_flush_directory) {
  SimulatedFileSystem file_system(seed);
  const auto file = file_system.open_file("/file", Caching::kBuffered);
  if (should_flush_directory) file_system.flush_directory("/");
  file->write_at(0, std::string(2 * kSectorBytes, 'o'));
  file->flush();
  file->write_at(0, std::string(2 * kSectorBytes, 'n'));
  file_system.lose_power();
  EXPECT_THROW(file->flush(), StorageError);
  if (!file_system.has_file("/file")) return "missing";
  const std::string bytes = read_file(file_system, "/file");
  return {bytes[0], bytes[kSectorBytes]};
}

TEST(SimulatedFileSystemTest, ReachesEveryPowerLossOutcomeDeterministically) {
  std::array<std::set<std::string>, 2> outcomes;
  for (uint64_t seed = 0; seed < 400; ++seed) {
    const std::string outcome = get_power_loss_outcome(seed, seed % 2 == 1);
    ASSERT_EQ(outcome, get_power_loss_outcome(seed, seed % 2 == 1));
    outcomes[seed % 2].insert(outcome);
  }
  EXPECT_THAT(outcomes[0], ElementsAre("missing", "nn", "no", "on", "oo"));
  EXPECT_THAT(outcomes[1], ElementsAre("nn", "no", "on", "oo"));
}

TEST(SimulatedFileSystemTest, KeepsFailingFlushesAfterOneFailure) {
  SimulatedFileSystem file_system(1);
  const auto file = file_system.open_file("/file", Caching::kBuffered);
  file_system.fail_after(0);
  EXPECT_THROW(file->flush(), StorageError);
  file_system.stop_failing();
  EXPECT_THROW(file->flush(), StorageError);
}

TEST(SimulatedFileSystemTest, RefusesOnlyGrowthOnAFullDisk) {
  SimulatedFileSystem file_system(1);
  const auto file = file_system.open_file("/file", Caching::kBuffered);
  file_system.set_capacity(3);
  file->write_at(0, std::string("abc"));
  EXPECT_THROW(file->write_at(3, std::string("d")), StorageError);
  file->write_at(0, std::string("x"));
  EXPECT_EQ(read_file(file_system, "/file"), "xbc");
}

}  // namespace
}  // namespace quorate
