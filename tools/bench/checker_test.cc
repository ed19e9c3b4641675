// Runs the checks on a ledger in plain SQLite, with one fault planted at a time.
#include "tools/bench/checker.h"

#include <fmt/format.h>
#include <gmock/gmock.h>
#include <sqlite3.h>

#include "pgwire/protocol/message_stream.h"
#include "pgwire/protocol/message_writer.h"
#include "tools/bench/read_check.h"
#include "tools/bench/receipt.h"

namespace quorate::bench {
namespace {

using testing::Contains;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::Optional;

constexpr uint64_t kSeed = 5;
constexpr size_t kWriteCount = 200;
constexpr size_t kPageSize = 10;
constexpr uint32_t kSampleInterval = 4;
constexpr uint32_t kBusyUser = 7;  // Has every even write, so its receipts span several pages.
constexpr size_t kRefusedIndex = 51;
constexpr size_t kUnknownIndex = 53;

class CheckerTest : public testing::Test {
 protected:
  CheckerTest() {
    sqlite3_open(":memory:", &database_);
    for (const std::string& statement :
         make_schema(Engine::kQuorate, {.has_auto_key = true}).create_statements) {
      if (!statement.starts_with("CREATE PROCEDURE")) execute(statement);
    }
    for (size_t index = 0; index < kWriteCount; ++index) {
      const bool is_committed = index != kRefusedIndex && index != kUnknownIndex;
      histories_[0].writes.push_back(
          {.user_id = index % 2 == 0 ? kBusyUser : static_cast<uint32_t>(index % 23 + 1),
           .unrefused_attempt_count = index != kRefusedIndex,
           .is_committed = is_committed});
      if (is_committed) insert_write(index);
    }
    rebuild_totals();
  }
  ~CheckerTest() override { sqlite3_close(database_); }

  SqlResult execute(const std::string& statement) {
    SqlResult result;
    const auto add_row = [](void* context, int column_count, char** values, char**) {
      std::string message;
      pgwire::MessageWriter row(message, 'D');
      row.add_int16(column_count);
      for (const std::string_view value : std::span(values, column_count))
        row.add_int32(value.size()).add_bytes(value);
      static_cast<SqlResult*>(context)->add_row(
          std::string_view(message).substr(pgwire::kMessageHeaderBytes));
      return 0;
    };
    EXPECT_EQ(sqlite3_exec(database_, statement.c_str(), add_row, &result, nullptr), SQLITE_OK)
        << sqlite3_errmsg(database_);
    return result;
  }

  uint64_t get_receipt_id(size_t write_index) const { return histories_[0].get_receipt_id(write_index); }

  void insert_receipt(int64_t user_id, uint64_t receipt_id) {
    Receipt receipt;
    generate_receipt(kSeed, receipt_id, receipt);
    execute(fmt::format("INSERT INTO receipts VALUES (NULL, {}, {}, '{}', '{}', '{}', {}, '{}')", user_id,
                        receipt_id, receipt.spent_on, receipt.merchant, receipt.category,
                        receipt.amount_cents, receipt.note));
  }

  void insert_write(size_t index) {
    insert_receipt(histories_[0].writes[index].user_id, get_receipt_id(index));
  }

  void delete_write(size_t index) {
    execute(fmt::format("DELETE FROM receipts WHERE receipt_id = {}", get_receipt_id(index)));
  }

  void rebuild_totals() {
    execute(
        "DELETE FROM accounts; DELETE FROM summary_cache;"
        "INSERT INTO accounts SELECT user_id, count(*), sum(amount_cents) FROM receipts GROUP BY 1;"
        "INSERT INTO summary_cache SELECT user_id, category, count(*), sum(amount_cents) FROM receipts GROUP "
        "BY 1, 2");
  }

  std::vector<std::string> find_violations(bool has_other_clients = false,
                                           uint32_t generated_user_count = 0) {
    const Checker checker(kSeed, histories_,
                          {has_other_clients, generated_user_count, kSampleInterval, kPageSize});
    std::vector<std::string> violations;
    digests_.clear();
    for (size_t index = 0; index < checker.get_range_count(); ++index) {
      digests_.push_back(checker.check_range(
          index, [&](const std::string& statement) { return execute(statement); },
          [&](const std::string& violation) { violations.push_back(violation); }));
    }
    return violations;
  }

  // Reads the busy user, and expects the write with `write_index` among `min_receipt_count` or more.
  std::optional<std::string> check_busy_user(ReadQuery query, size_t write_index,
                                             uint32_t min_receipt_count) {
    std::string statement = kReadStatements[static_cast<size_t>(query)];
    statement.replace(statement.find("$1"), 2, std::to_string(kBusyUser));
    return check_read(kSeed, query, {kBusyUser, min_receipt_count, get_receipt_id(write_index)},
                      execute(statement));
  }

  sqlite3* database_ = nullptr;
  std::deque<History> histories_ = {{"a", kFirstLiveReceiptId}};
  std::vector<uint64_t> digests_;
};

TEST_F(CheckerTest, AcceptsACorrectLedger) {
  EXPECT_THAT(find_violations(), IsEmpty());
  EXPECT_GT(digests_.size(), 5);
}

TEST_F(CheckerTest, FindsEachLostAndEachDuplicatedReceipt) {
  for (size_t index = 0; index < kWriteCount; ++index) {
    if (!histories_[0].writes[index].is_committed) continue;
    insert_write(index);
    rebuild_totals();
    EXPECT_THAT(find_violations(), ElementsAre(HasSubstr("is duplicated"))) << index;
    delete_write(index);
    rebuild_totals();
    EXPECT_THAT(find_violations(), ElementsAre(HasSubstr("is missing"))) << index;
    insert_write(index);
  }
}

TEST_F(CheckerTest, FindsLostReceiptsBesideGeneratedOnes) {
  constexpr uint32_t kUserCount = 1'000'000;  // None of the test's users is busy.
  execute("BEGIN");
  for (uint32_t user_id = 1; user_id <= 23; ++user_id) {
    const ComputedUser user = LedgerRows(kUserCount).get_user(user_id);
    for (uint32_t position = 0; position < user.receipt_count; ++position)
      insert_receipt(user_id, user.get_receipt_id(position));
  }
  execute("COMMIT");
  rebuild_totals();
  EXPECT_THAT(find_violations(false, kUserCount), IsEmpty());
  for (size_t index = 0; index < 23; ++index) {
    execute("BEGIN");
    delete_write(index);
    EXPECT_THAT(find_violations(false, kUserCount), Contains(HasSubstr("is missing"))) << index;
    execute("ROLLBACK");
  }
  execute("UPDATE receipts SET note = '' WHERE receipt_id % 256 = 1");
  EXPECT_THAT(find_violations(false, kUserCount), Contains(HasSubstr("wrong contents")));
}

TEST_F(CheckerTest, FindsARefusedReceipt) {
  insert_write(kRefusedIndex);
  rebuild_totals();
  EXPECT_THAT(find_violations(), ElementsAre(HasSubstr("was refused")));
}

TEST_F(CheckerTest, AcceptsAnUnconfirmedReceiptAndChangesTheDigest) {
  find_violations();
  const std::vector<uint64_t> digests_without = digests_;
  insert_write(kUnknownIndex);
  rebuild_totals();
  EXPECT_THAT(find_violations(), IsEmpty());
  EXPECT_NE(digests_, digests_without);
}

TEST_F(CheckerTest, FindsReceiptsThatWereNeverSent) {
  insert_receipt(-1, get_receipt_id(kWriteCount));
  insert_receipt(1000, get_receipt_id(0) + 1);  // The ID of another generator thread.
  rebuild_totals();
  EXPECT_THAT(find_violations(),
              ElementsAre(HasSubstr("user -1 was never sent"), HasSubstr("user 1000 was never sent")));
  EXPECT_THAT(find_violations(true), ElementsAre(HasSubstr("user -1 was never sent")));
}

TEST_F(CheckerTest, FindsAChangeInAnyColumn) {
  for (const char* column : {"spent_on", "merchant", "category", "amount_cents", "note"}) {
    execute(fmt::format("BEGIN; UPDATE receipts SET {0} = {0} || '1' WHERE id = 30", column));
    EXPECT_THAT(find_violations(), Contains(HasSubstr("wrong contents"))) << column;
    execute("ROLLBACK");
  }
}

TEST_F(CheckerTest, FindsWrongMissingAndExtraTotals) {
  for (const std::string table : {"accounts", "summary_cache"}) {
    for (const char* change :
         {"UPDATE {} SET total_cents = total_cents + 1 WHERE user_id = 3",
          "UPDATE {} SET receipt_count = receipt_count + 1 WHERE user_id = 3",
          "DELETE FROM {} WHERE user_id = 3", "UPDATE {} SET user_id = 99 WHERE user_id = 3"}) {
      execute(fmt::format(fmt::runtime(change), table));
      EXPECT_THAT(find_violations(), Contains(HasSubstr(table + " of user 3 "))) << change;
      rebuild_totals();
    }
  }
  execute("INSERT INTO accounts VALUES (99, 1, 1)");
  EXPECT_THAT(find_violations(), ElementsAre(HasSubstr("accounts of user 99")));
}

TEST_F(CheckerTest, FindsStaleReads) {
  constexpr size_t kLatestIndex = kWriteCount - 2;
  EXPECT_EQ(check_busy_user(ReadQuery::kAccount, kLatestIndex, 100), std::nullopt);
  EXPECT_EQ(check_busy_user(ReadQuery::kSummary, kLatestIndex, 100), std::nullopt);
  EXPECT_EQ(check_busy_user(ReadQuery::kLastReceipts, kLatestIndex, 100), std::nullopt);
  EXPECT_EQ(check_busy_user(ReadQuery::kLastReceipts, 0, 100), std::nullopt);  // Older than the last 20.
  EXPECT_THAT(check_busy_user(ReadQuery::kAccount, kLatestIndex, 200), Optional(HasSubstr("after 200")));

  execute("UPDATE receipts SET note = 'x'");
  EXPECT_THAT(check_busy_user(ReadQuery::kLastReceipts, kLatestIndex, 100),
              Optional(HasSubstr("wrong contents")));
  delete_write(kLatestIndex);
  EXPECT_THAT(check_busy_user(ReadQuery::kLastReceipts, kLatestIndex, 100),
              Optional(HasSubstr("is missing")));
  execute("DELETE FROM receipts; DELETE FROM accounts");
  EXPECT_THAT(check_busy_user(ReadQuery::kAccount, 0, 1), Optional(HasSubstr("shows 0 receipts")));
  EXPECT_THAT(check_busy_user(ReadQuery::kLastReceipts, 0, 1), Optional(HasSubstr("shows 0 receipts")));
}

}  // namespace
}  // namespace quorate::bench
