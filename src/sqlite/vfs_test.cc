#include "sqlite/vfs.h"

#include <gmock/gmock.h>

#include "base/error.h"
#include "base/sqlstate.h"
#include "sqlite/vfs_test_support.h"

namespace quorate::sql::vfs_test {
namespace {

using storage::PageChanges;
using storage::PageTransaction;
using ::testing::Each;
using ::testing::ElementsAre;
using ::testing::Field;
using ::testing::HasSubstr;
using ::testing::IsEmpty;
using ::testing::Ne;

std::string make_bulk_insert(int row_count, int body_bytes) {
  return fmt::format(
      "WITH n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n LIMIT {}) "
      "INSERT INTO t (body) SELECT zeroblob({}) FROM n",
      row_count, body_bytes);
}

class VfsTest : public ::testing::Test {
 protected:
  VfsTest() { commit_sql("CREATE TABLE t (id INTEGER PRIMARY KEY, body BLOB)"); }

  // Starts a transaction, and attaches the connection to it.
  void begin_pages(Purpose purpose = Purpose::kInstall, size_t max_overlay_bytes = kMaxOverlayBytes) {
    if (connection_) connection_->detach();
    pages_.emplace(store_, store_.open_installed_snapshot(), purpose, max_overlay_bytes);
    if (connection_) return connection_->attach(*pages_);
    connection_.emplace(*pages_, [this] { return get_time_us_(); });
  }

  std::string run(const std::string& sql) { return run_sql(connection_->get_handle(), sql); }

  void commit_sql(const std::string& sql) {
    begin_pages();
    EXPECT_EQ(run(sql), "");
    PageChanges changes = pages_->take_changes();
    connection_->detach();
    pages_.reset();
    storage::test::commit_changes(store_, std::move(changes));
  }

  SimulatedFileSystem file_system_{1};
  storage::PageStore store_{file_system_, {storage::test::kDirectory, 128 * kMiB}};
  std::function<int64_t()> get_time_us_ = get_wall_time_us;
  std::optional<PageTransaction> pages_;
  std::optional<VfsConnection> connection_;
};

TEST_F(VfsTest, EveryTransactionRereadsItsPages) {
  for (int round = 0; round < 3; ++round) {
    begin_pages();
    EXPECT_EQ(run("SELECT count(*) FROM t"), "0\n");
    EXPECT_THAT(pages_->get_read_set(), ElementsAre(1, 2));
  }
}

TEST_F(VfsTest, GrowthDoesNotWriteHeaderPage) {
  begin_pages();
  EXPECT_EQ(run(make_bulk_insert(3000, 3000)), "");
  const PageChanges changes = pages_->take_changes();
  EXPECT_GT(changes.allocated.size(), 3000);
  EXPECT_THAT(changes.written, Each(Field(&storage::PageWrite::number, Ne(storage::kHeaderPage))));
  EXPECT_FALSE(changes.changes_schema);
}

TEST_F(VfsTest, DroppedPagesAreFreedAndReused) {
  commit_sql(make_bulk_insert(3000, 3000));
  storage::test::run_checkpoint(store_);
  const uint64_t file_bytes = store_.get_file_bytes();
  commit_sql("DELETE FROM t");
  storage::test::run_checkpoint(store_);
  EXPECT_EQ(run_sql(open_checkpoint(file_system_).get(), "PRAGMA integrity_check"), "ok\n");

  commit_sql(make_bulk_insert(2900, 3000));
  storage::test::run_checkpoint(store_);
  EXPECT_LT(store_.get_file_bytes(), file_bytes + file_bytes / 100);
  EXPECT_EQ(run_sql(open_checkpoint(file_system_).get(), "PRAGMA integrity_check; SELECT count(*) FROM t"),
            "ok\n2900\n");
}

TEST_F(VfsTest, OlderWriterIsNotGivenPagesThatItStillSees) {
  commit_sql(make_bulk_insert(100, 3000));
  PageTransaction older_writer(store_, store_.open_installed_snapshot(), Purpose::kInstall, kMaxOverlayBytes);
  commit_sql("DELETE FROM t");

  connection_->attach(older_writer);
  EXPECT_EQ(run(make_bulk_insert(100, 3000)), "");
  EXPECT_EQ(run("SELECT count(DISTINCT id), total(length(body)) FROM t"), "200|600000.0\n");
}

TEST_F(VfsTest, LocalTransactionKeepsItsWritesUntilOverlayIsDropped) {
  begin_pages(Purpose::kLocal);
  EXPECT_EQ(run(make_bulk_insert(500, 3000)), "");
  EXPECT_EQ(run(make_bulk_insert(500, 3000)), "");
  EXPECT_EQ(run("SELECT count(*) FROM t"), "1000\n");
  EXPECT_EQ(store_.get_allocator().allocate_page(), 3);
  pages_->drop_overlay();
  EXPECT_EQ(run("SELECT count(*) FROM t"), "0\n");
}

TEST_F(VfsTest, OverlayLimitGivesProgramLimitExceeded) {
  begin_pages(Purpose::kInstall, kMiB);
  EXPECT_THAT(run(make_bulk_insert(1000, 3000)), HasSubstr("error"));
  try {
    connection_->rethrow_exception();
    ADD_FAILURE() << "expected SqlException";
  } catch (const SqlException& exception) {
    EXPECT_EQ(exception.get_error().sqlstate, sqlstate::kProgramLimitExceeded);
  }
  pages_->drop_overlay();
  EXPECT_THAT(pages_->take_changes().written, IsEmpty());
  begin_pages();
  EXPECT_EQ(run("SELECT count(*) FROM t"), "0\n");
}

TEST_F(VfsTest, TimeComesFromCallback) {
  begin_pages();
  get_time_us_ = [] { return 1'700'000'000'123'456; };
  EXPECT_EQ(run("SELECT strftime('%Y-%m-%d %H:%M:%f', 'now')"), "2023-11-14 22:13:20.123\n");
  get_time_us_ = []() -> int64_t { throw StorageError("no time"); };
  run("SELECT datetime('now')");
  EXPECT_THROW(connection_->rethrow_exception(), StorageError);
  EXPECT_NO_THROW(connection_->rethrow_exception());
}

TEST_F(VfsTest, SorterAndTemporaryTablesSpillToDefaultVfs) {
  commit_sql(make_bulk_insert(5000, 2000));
  commit_sql("CREATE INDEX by_body ON t (body, id)");
  begin_pages(Purpose::kLocal);
  EXPECT_EQ(run("SELECT count(*) FROM (SELECT DISTINCT hex(body) || id FROM t)"), "5000\n");
}

TEST_F(VfsTest, AttachOfFileIsRefused) {
  begin_pages();
  EXPECT_THAT(run("ATTACH 'other.sqlite' AS other"), HasSubstr("unable to open"));
}

TEST_F(VfsTest, OpenStatementFailsTheNextAttach) {
  GTEST_FLAG_SET(death_test_style, "threadsafe");
  begin_pages();
  EXPECT_EQ(run("BEGIN; SELECT count(*) FROM t"), "0\n");
  EXPECT_DEATH(begin_pages(), "SQLITE_TXN_NONE");
}

}  // namespace
}  // namespace quorate::sql::vfs_test
