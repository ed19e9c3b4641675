#include "backup/content_digest.h"

#include <gmock/gmock.h>

#include "backup/sqlite_database.h"
#include "base/temporary_directory.h"
#include "execution/replica.h"
#include "sql/request_ids/request_record.h"

namespace quorate::backup {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::StartsWith;

ContentDigest compute_digest(const std::vector<std::string>& statements,
                             const std::vector<storage::RecordWrite>& records = {},
                             int64_t request_horizon_ms = 0) {
  const TemporaryDirectory directory;
  const std::filesystem::path pages_path = directory.get_path() / execution::kPagesDirectoryName;
  std::filesystem::create_directory(pages_path);
  const SqliteDatabase database(pages_path / storage::kDatabaseFileName,
                                SQLITE_OPEN_READWRITE | SQLITE_OPEN_CREATE);
  for (const std::string& statement : statements) database.run_query(statement);
  storage::RecordStore store(directory.get_path() / execution::kRecordsDirectoryName, 16 * kMiB);
  store.apply(Index{1}, records);
  return compute_content_digest(directory.get_path(), store, request_horizon_ms);
}

TEST(ContentDigestTest, DoesNotDependOnPages) {
  const std::string create = "CREATE TABLE t (a)";
  const std::string insert = "INSERT INTO t VALUES (zeroblob(10000))";
  EXPECT_THAT(list_differences({{"a1", compute_digest({create, insert})},
                                {"b1", compute_digest({"PRAGMA page_size = 512", create, insert})}}),
              IsEmpty());
}

TEST(ContentDigestTest, CoversRowidsAndStorageClasses) {
  const auto compute_row_digest = [](const std::string& row) {
    return compute_digest({"CREATE TABLE t (rowid)", "INSERT INTO t (oid, rowid) VALUES " + row});
  };
  for (const char* row : {"(2, 1)", "(1, 1.0)", "(1, '1')"})
    EXPECT_NE(compute_row_digest("(1, 1)"), compute_row_digest(row)) << row;
}

TEST(ContentDigestTest, CoversRecordsPastTheFirstScan) {
  for (const auto& [kind, part] : {std::pair('r', "request IDs"), {'p', "jobs"}, {'s', "sequences"}}) {
    std::vector<storage::RecordWrite> records(1000);
    for (size_t index = 0; index < records.size(); ++index)
      records[index] = {fmt::format("{}{:04}", kind, index), "value"};
    const ContentDigest original = compute_digest({}, records);
    records.back().value = "other";
    EXPECT_THAT(list_differences({{"a1", original}, {"b1", compute_digest({}, records)}, {"c1", original}}),
                ElementsAre(StartsWith(fmt::format("node b1 differs in {}", part))));
  }
}

TEST(ContentDigestTest, SkipsExpiredRequestIds) {
  constexpr int64_t kRequestTimeMs = 0x019000000000;
  const storage::RecordWrite record{sql::make_request_key("admin", "01900000-0000-7000-8000-000000000000"),
                                    "value"};
  EXPECT_EQ(compute_digest({}, {record}, kRequestTimeMs + 1), compute_digest({}));
  EXPECT_NE(compute_digest({}, {record}, kRequestTimeMs), compute_digest({}));
}

TEST(ContentDigestTest, ListsAllNodesWithoutAMostCommonVersion) {
  EXPECT_THAT(
      list_differences({{"a1", {}}, {"b1", {{"jobs", {1}}}}}),
      ElementsAre("node a1 differs in jobs (missing)", StartsWith("node b1 differs in jobs (count 1")));
}

}  // namespace
}  // namespace quorate::backup
