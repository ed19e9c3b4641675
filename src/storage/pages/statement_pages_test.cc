#include "storage/pages/statement_pages.h"

#include <gmock/gmock.h>

#include "testing/simulated_file_system.h"

namespace quorate::storage {
namespace {

class StatementPagesTest : public testing::Test {
 protected:
  static constexpr size_t kCacheBytes = kMiB;

  PageTransaction begin_transaction() {
    return {store_, store_.open_installed_snapshot(), PageTransaction::Purpose::kInstall, kCacheBytes};
  }

  static PageNumber add_page(StatementPages& pages, uint8_t value) {
    const auto [number, page] = pages.allocate_page();
    std::fill_n(page, kPageBytes, value);
    return number;
  }

  SimulatedFileSystem file_system_{/*seed=*/1};
  PageStore store_{file_system_, {.directory = "/pages", .cache_bytes = kCacheBytes}};
};

TEST_F(StatementPagesTest, UndoesOnlyItsOwnChanges) {
  PageTransaction transaction = begin_transaction();
  PageNumber kept = 0;
  PageNumber undone = 0;
  {
    StatementPages pages(transaction);
    kept = add_page(pages, 1);
    pages.commit_changes();
  }
  {
    StatementPages pages(transaction);
    pages.edit_page(kept, pages.view_page(kept).contents)[0] = 2;
    undone = add_page(pages, 3);
    pages.free_page(kept);
  }
  StatementPages pages(transaction);
  EXPECT_EQ(pages.view_page(kept).contents[0], 1);
  EXPECT_EQ(add_page(pages, 4), undone);
  pages.free_page(kept);
  pages.commit_changes();
  const PageChanges changes = transaction.take_changes();
  EXPECT_THAT(changes.allocated, testing::ElementsAre(undone));
  EXPECT_EQ(changes.written.size(), 1);
  EXPECT_TRUE(changes.freed.empty());
}

TEST_F(StatementPagesTest, HeldViewOutlivesItsEviction) {
  PageNumber number = 0;
  {
    PageTransaction transaction = begin_transaction();
    StatementPages pages(transaction);
    number = add_page(pages, 7);
    pages.commit_changes();
    store_.install(Index{1}, transaction.take_changes());
  }
  store_.commit(Index{1});
  store_.begin_checkpoint({});
  store_.write_checkpoint([](size_t) { return true; });

  PageTransaction transaction = begin_transaction();
  StatementPages pages(transaction);
  const uint8_t* const contents = pages.view_page(number).contents;
  pages.hold_views();
  for (int count = 0; count < 3; ++count) store_.withhold_memory(kCacheBytes);
  ASSERT_EQ(store_.find_cached_version(transaction.get_snapshot(), number), nullptr);
  std::vector<PageBuffer> buffers(200);
  for (PageBuffer& buffer : buffers) (buffer = allocate_page_buffer())->fill(0);
  EXPECT_EQ(contents[0], 7);
}

}  // namespace
}  // namespace quorate::storage
