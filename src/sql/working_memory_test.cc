#include <gtest/gtest.h>

#include "sqlite/memory_budget.h"
#include "testing/test_database.h"

namespace quorate::sql {
namespace {

TEST(MemoryBudgetTest, FreedAllocationsDoNotRaiseTheLimit) {
  const TestDatabase database;  // Configures SQLite's allocator.
  const MemoryBudget budget(kMiB);
  for (int count = 0; count < 1'000'000; ++count) sqlite3_free(sqlite3_realloc(sqlite3_malloc(1), 105));
  void* memory = sqlite3_malloc(2 * kMiB);
  EXPECT_EQ(memory, nullptr);
  sqlite3_free(memory);
}

}  // namespace
}  // namespace quorate::sql
