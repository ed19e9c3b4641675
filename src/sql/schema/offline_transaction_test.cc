#include "sql/schema/offline_transaction.h"

#include <gtest/gtest.h>

#include "base/sqlstate.h"
#include "sql/transaction_context.h"
#include "testing/test_database.h"

namespace quorate::sql {
namespace {

TEST(OfflineTransactionTest, ManyActionsShareFewTransactionsAndFailAlone) {
  constexpr size_t kActionCount = 3000;
  TestDatabase database;
  database.run("CREATE TABLE items (id INTEGER)");
  std::vector<size_t> pending_indexes;
  std::vector<size_t> committed_indexes;
  size_t transaction_count = 0;
  const auto run_transaction = [&](absl::FunctionRef<storage::PageChanges(storage::PageTransaction&)> run) {
    ++transaction_count;
    pending_indexes.clear();
    storage::PageTransaction pages(database.store, database.store.open_installed_snapshot(),
                                   storage::PageTransaction::Purpose::kInstall, kMiB);
    run(pages);
    std::ranges::copy(pending_indexes, std::back_inserter(committed_indexes));
  };
  const auto action = [&](TransactionContext& /*context*/, size_t index) {
    if (index == 0 || index == 1500) throw SqlException(sqlstate::kUniqueViolation, "duplicate");
    pending_indexes.push_back(index);
  };

  const std::map<size_t, std::string> messages = try_offline_actions(run_transaction, kActionCount, action);

  EXPECT_EQ(messages, (std::map<size_t, std::string>{{0, "duplicate"}, {1500, "duplicate"}}));
  EXPECT_EQ(committed_indexes.size(), kActionCount - 2);
  EXPECT_EQ(std::ranges::adjacent_find(committed_indexes, std::greater_equal()), committed_indexes.end());
  EXPECT_LT(transaction_count, 100);
}

}  // namespace
}  // namespace quorate::sql
