#include "storage/checkpoint/free_page_base.h"

#include <gtest/gtest.h>

#include <random>
#include <set>

#include "base/error.h"
#include "storage/checkpoint/database_file.h"
#include "testing/simulated_file_system.h"

namespace quorate::storage {
namespace {

constexpr const char* kDirectory = "/pages";

// The pages themselves are not in the file, since only the manifest matters.
void write_checkpoint(DatabaseFile& file, const PageSet& free_pages) {
  file.commit_checkpoint(
      {.layout_id = kInitialLayoutId}, {.layout = {1, free_pages}, .journaled_pages = {kHeaderPage}},
      [](PageNumber, PageSpan output) { format_header_page(output); }, skip_pacing);
  file.apply_journal(skip_pacing);
}

void toggle_pages(PageSet& pages, int count, PageNumber page_count, std::mt19937& random) {
  for (; count > 0; --count) {
    if (const PageNumber number = 2 + random() % page_count; !pages.erase(number)) pages.insert(number);
  }
}

std::vector<std::string> list_bases(FileSystem& file_system) {
  std::vector<std::string> names = file_system.list_directory(kDirectory);
  std::erase_if(names, [](const std::string& name) { return !name.starts_with("free_pages"); });
  return names;
}

TEST(FreePageBaseTest, ManifestStaysSmallAndMostCheckpointsKeepTheBase) {
  SimulatedFileSystem file_system(1);
  std::mt19937 random(1);
  DatabaseFile file(file_system, kDirectory);
  PageSet free_pages;
  toggle_pages(free_pages, 2'000'000, 20'000'000, random);
  std::set<std::string> base_names;
  for (int round = 0; round < 30; ++round) {
    toggle_pages(free_pages, 4000, 20'000'000, random);
    write_checkpoint(file, free_pages);
    ASSERT_EQ(list_bases(file_system).size(), 1);
    base_names.insert(list_bases(file_system).front());
    EXPECT_LT(file_system.open_file("/pages/checkpoint", Caching::kBuffered)->get_size(),
              free_pages.get_used_bytes() / 30);
    ASSERT_EQ(read_manifest(file_system, kDirectory)->free_pages, free_pages.serialize());
  }
  EXPECT_GT(base_names.size(), 1);
  EXPECT_LT(base_names.size(), 6);

  file_system.remove_file(std::filesystem::path(kDirectory) / list_bases(file_system).front());
  EXPECT_THROW(read_manifest(file_system, kDirectory), CorruptionError);
}

TEST(FreePageBaseTest, PowerLossLeavesTheEarlierOrTheLaterSet) {
  SimulatedFileSystem file_system(2);
  std::mt19937 random(2);
  PageSet earlier_pages;
  PageSet later_pages;
  for (int round = 0; round < 200; ++round) {
    DatabaseFile file(file_system, kDirectory);
    const PageSet stored_pages = file.get_checkpoint()->layout.free_pages;
    ASSERT_TRUE(stored_pages.find_differences(earlier_pages).is_empty() ||
                stored_pages.find_differences(later_pages).is_empty());
    later_pages = stored_pages;
    file_system.fail_after(random() % 100);
    try {
      while (true) {
        earlier_pages = later_pages;
        toggle_pages(later_pages, static_cast<int>(random() % 8000), 1'000'000, random);
        write_checkpoint(file, later_pages);
      }
    } catch (const StorageError&) {
      file_system.lose_power();
    }
  }
}

}  // namespace
}  // namespace quorate::storage
