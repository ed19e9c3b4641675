#include "storage/loading/page_loader.h"

#include <gtest/gtest.h>

#include <boost/endian/conversion.hpp>

#include "base/error.h"
#include "base/temporary_directory.h"
#include "storage/loading/cache_warmer.h"
#include "storage/pages/page_links.h"
#include "testing/page_test_support.h"

namespace quorate::storage {
namespace {

constexpr Duration kTimeout = std::chrono::minutes(1);

// Loads all pages below `root`.
class TreeSearch final : public PageSearch {
 public:
  explicit TreeSearch(PageNumber root) : root_(root) {}

  bool add_roots(std::vector<SearchStep>& steps) override {
    steps.push_back({root_, 0});
    return false;
  }
  void add_children(uint32_t tag, ConstPageSpan page, bool /*was_cached*/,
                    std::vector<SearchStep>& steps) override {
    for (size_t index = 0; index < count_child_pages(page); ++index)
      steps.push_back({get_child_page(page, index), tag});
  }

 private:
  const PageNumber root_;
};

// A tree of three levels in a real file, so that reads use io_uring. Each leaf holds its own number, shifted.
class PageLoaderTest : public testing::Test {
 protected:
  static constexpr size_t kParentCount = 30;
  static constexpr size_t kFanout = 100;

  static uint64_t get_leaf_value(PageNumber number) { return uint64_t{number} << 8; }

  void SetUp() override {
    open_store(64 * kMiB);
    PageChanges changes;
    const auto add_page = [&](std::span<const PageNumber> children) {
      const PageNumber number = changes.allocated.emplace_back(store_->get_allocator().allocate_page());
      auto* bytes = reinterpret_cast<uint8_t*>(
          changes.written.emplace_back(test::make_page_write(number, get_leaf_value(number)))
              .contents->data());
      if (children.empty()) return number;
      bytes[0] = 5;
      boost::endian::store_big_u16(bytes + 3, children.size() - 1);
      boost::endian::store_big_u32(bytes + 8, children.back());
      for (size_t index = 0; index + 1 < children.size(); ++index) {
        boost::endian::store_big_u16(bytes + 12 + 2 * index, 1000 + 4 * index);
        boost::endian::store_big_u32(bytes + 1000 + 4 * index, children[index]);
      }
      return number;
    };
    while (leaves_.size() < kParentCount * kFanout) leaves_.push_back(add_page({}));
    std::ranges::shuffle(leaves_, std::mt19937(1));
    for (size_t first = 0; first < leaves_.size(); first += kFanout)
      parents_.push_back(add_page(std::span(leaves_).subspan(first, kFanout)));
    root_ = add_page(parents_);
    test::commit_changes(*store_, std::move(changes));
    test::run_checkpoint(*store_);
    open_store(64 * kMiB);
  }

  void open_store(size_t cache_bytes) {
    store_.reset();
    store_.emplace(get_posix_file_system(), PageStoreOptions{.directory = directory_.get_path(),
                                                             .cache_bytes = cache_bytes,
                                                             .on_disk_read = [this](bool is_start) {
                                                               wait_count_ += is_start ? 1 : 0;
                                                             }});
    wait_count_ = 0;
  }

  void read_page(PageNumber number) {
    store_->visit_page(store_->open_committed_snapshot(), number, [](const PageBytes&, ContentId) {});
  }

  void expect_leaves(std::span<const PageNumber> numbers) {
    for (const PageNumber number : numbers)
      ASSERT_EQ(test::read_value(*store_, store_->open_committed_snapshot(), number), get_leaf_value(number));
  }

  void scan_tree(bool is_reversed, size_t first_parent_index = 0) {
    read_page(root_);
    for (size_t position = first_parent_index * kFanout; position < leaves_.size(); ++position) {
      const size_t index = is_reversed ? leaves_.size() - 1 - position : position;
      if (position % kFanout == 0) read_page(parents_[index / kFanout]);
      expect_leaves({&leaves_[index], 1});
    }
  }

  std::shared_ptr<LoadTicket> load_tree(PageNumber root) {
    return store_->get_loader().start_load(std::make_unique<TreeSearch>(root), LoadPriority::kJob);
  }

  TemporaryDirectory directory_;
  std::optional<PageStore> store_;
  std::vector<PageNumber> leaves_;
  std::vector<PageNumber> parents_;
  PageNumber root_ = 0;
  size_t wait_count_ = 0;
};

TEST_F(PageLoaderTest, LoadedPagesNeedNoBlockingRead) {
  ASSERT_TRUE(load_tree(root_)->wait_for(kTimeout));
  scan_tree(false);
  EXPECT_EQ(wait_count_, 0);
}

TEST_F(PageLoaderTest, SkipsDamagedAndMissingPages) {
  get_posix_file_system()
      .open_file(directory_.get_path() / kDatabaseFileName, Caching::kBuffered)
      ->write_at(get_page_offset(leaves_[0]) + 9, std::string("damage"));
  const std::array<PageNumber, 4> numbers = {0, leaves_[0], 1'000'000, leaves_[1]};
  ASSERT_TRUE(store_->get_loader()
                  .start_load(make_list_search(numbers), LoadPriority::kBackground)
                  ->wait_for(kTimeout));
  expect_leaves({&leaves_[1], 1});
  EXPECT_EQ(wait_count_, 0);
  EXPECT_THROW(read_page(leaves_[0]), CorruptionError);
}

TEST_F(PageLoaderTest, WaitsWhileTicketsHoldTooManyPages) {
  open_store(4 * kMiB);  // Tickets may hold 65 pages.
  std::shared_ptr<LoadTicket> first = load_tree(parents_[0]);
  ASSERT_TRUE(first->wait_for(kTimeout));
  const std::shared_ptr<LoadTicket> second = load_tree(parents_[1]);
  // Another priority goes on, which also shows that the thread has seen `second`.
  ASSERT_TRUE(store_->get_loader()
                  .start_load(make_list_search({&root_, 1}), LoadPriority::kScan)
                  ->wait_for(kTimeout));
  EXPECT_EQ(store_->get_added_page_count(), kFanout + 2);
  first.reset();
  EXPECT_TRUE(second->wait_for(kTimeout));
}

TEST_F(PageLoaderTest, NeverCachesAVersionThatACheckpointHasReplaced) {
  open_store(kMiB);
  const std::span<const PageNumber> numbers = std::span(leaves_).first(40);
  std::jthread loading([&](const std::stop_token& stop) {
    while (!stop.stop_requested()) load_tree(parents_[0])->wait_for(kTimeout);
  });
  for (uint64_t round = 1; round <= 40; ++round) {
    PageChanges changes;
    for (const PageNumber number : numbers)
      changes.written.push_back(test::make_page_write(number, round << 8));
    test::commit_changes(*store_, std::move(changes));
    test::run_checkpoint(*store_);
    store_->withhold_memory(kMiB);  // Evicts them.
    store_->withhold_memory(0);
    for (const PageNumber number : numbers)
      ASSERT_EQ(test::read_value(*store_, store_->open_committed_snapshot(), number), round << 8);
  }
}

TEST_F(PageLoaderTest, ScanReadsAheadInEitherDirection) {
  for (const bool is_reversed : {false, true}) {
    open_store(64 * kMiB);
    scan_tree(is_reversed);
    EXPECT_LT(wait_count_, leaves_.size() / 4);
    EXPECT_EQ(store_->get_added_page_count(), leaves_.size() + kParentCount + 1);
  }
}

TEST_F(PageLoaderTest, AscendingSeeksDoNotContinueAScan) {
  read_page(root_);
  read_page(parents_[0]);
  expect_leaves(std::span(leaves_).first(3));
  for (size_t index = kFanout / 2; index < leaves_.size(); index += kFanout / 2) {
    read_page(root_);
    read_page(parents_[index / kFanout]);
    read_page(leaves_[index]);
  }
  EXPECT_LT(store_->get_added_page_count(), 3 * kParentCount + 10);
}

TEST_F(PageLoaderTest, SeeksAndSplitsReadNothingAhead) {
  for (size_t parent_index = 0; parent_index < kParentCount; ++parent_index) {
    read_page(parents_[parent_index]);
    for (const size_t index : {50, 51, 49, 10, 90}) read_page(leaves_[parent_index * kFanout + index]);
  }
  EXPECT_EQ(store_->get_added_page_count(), 6 * kParentCount);
}

TEST_F(PageLoaderTest, LongScanKeepsTheWorkingSet) {
  open_store(1600 * PageCache::kBytesPerVersion);
  const std::span<const PageNumber> hot_leaves = std::span(leaves_).first(2 * kFanout);
  expect_leaves(hot_leaves);
  scan_tree(false, /*first_parent_index=*/2);
  wait_count_ = 0;
  expect_leaves(hot_leaves);
  EXPECT_EQ(wait_count_, 0);
}

TEST_F(PageLoaderTest, RestartLoadsTheInteriorPagesAndTheRecentLeaves) {
  const std::filesystem::path path = directory_.get_path() / kHotPagesFileName;
  const std::span<const PageNumber> hot_leaves = std::span(leaves_).first(500);
  for (int pass = 0; pass < 2; ++pass) expect_leaves(hot_leaves);
  for (const PageNumber number : parents_) read_page(number);
  save_hot_pages(get_posix_file_system(), path, *store_);
  open_store(64 * kMiB);
  EXPECT_EQ(load_hot_pages(get_posix_file_system(), path, *store_, [] { return true; }), 500 + kParentCount);
  expect_leaves(hot_leaves);
  for (const PageNumber number : parents_) read_page(number);
  EXPECT_EQ(wait_count_, 0);
}

}  // namespace
}  // namespace quorate::storage
