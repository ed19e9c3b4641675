#include "sql/join_memory.h"

#include "base/memory/memory_shares.h"
#include "sql/result_stream.h"
#include "sqlite/memory_budget.h"

namespace quorate::sql {
namespace {

constexpr auto kAlwaysAllowedBytes = static_cast<int64_t>(kMiB);
constexpr auto kGroupTableBytes = static_cast<int64_t>(32 * kMiB);  // Its limit is the same on all nodes.

// Leaves room for the statement's result and its groups. A suspended query keeps its tables in the portal
// pool.
int may_grow_hash_table(sqlite3_int64 byte_count) noexcept {
  const MemoryShares& shares = get_memory_shares();
  const auto limit_bytes = static_cast<int64_t>(shares.max_working_bytes);
  const int64_t total_bytes = MemoryBudget::get_used_bytes() + byte_count;
  return total_bytes <= kAlwaysAllowedBytes ||
         (total_bytes <= std::min(limit_bytes / 4, limit_bytes - kGroupTableBytes) &&
          get_portal_pool().get_used_bytes() < shares.working_bytes / 4 && MemoryBudget::has_spare_memory());
}

}  // namespace

void limit_join_memory(Connection& connection) {
  connection.check_result(sqlite3_set_clientdata(connection.get_handle(), "may_grow_hash_table",
                                                 reinterpret_cast<void*>(may_grow_hash_table), nullptr));
}

}  // namespace quorate::sql
