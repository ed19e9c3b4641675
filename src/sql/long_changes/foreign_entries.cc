#include "sql/long_changes/foreign_entries.h"

#include <spdlog/spdlog.h>

#include <atomic>

#include "base/sqlstate.h"
#include "sql/transaction_context.h"

namespace quorate::sql {
namespace {

std::atomic<uint64_t> own_semantics_hash = 0;
std::atomic<ForeignEntryPolicy> current_policy = ForeignEntryPolicy::kRefuse;
std::atomic<uint64_t> foreign_step_count = 0;

}  // namespace

void set_foreign_entry_policy(uint64_t semantics_hash, ForeignEntryPolicy policy) {
  own_semantics_hash = semantics_hash;
  current_policy = policy;
}

void check_foreign_entries(TransactionContext& context) {
  const std::string own_hash = encode(own_semantics_hash.load());
  if (context.inputs.get_master_answer([&] { return std::string(own_hash); }) == own_hash) return;
  const bool is_first = foreign_step_count++ == 0;
  if (current_policy == ForeignEntryPolicy::kCount) return;
  constexpr const char* kMessage = "the log has index entries that other libraries have computed";
  if (is_first) spdlog::warn(kMessage);
  throw SqlException(sqlstate::kObjectNotInPrerequisiteState, kMessage);
}

uint64_t count_foreign_steps() {
  return foreign_step_count;
}

}  // namespace quorate::sql
