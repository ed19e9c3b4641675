#include "execution/result_memory.h"

#include "base/memory/memory_pool.h"
#include "base/memory/memory_shares.h"
#include "dialect/memory_size.h"

namespace quorate::execution {
namespace {

// A result of up to this size costs no more than the tracking of its command, which admission bounds.
constexpr size_t kMaxUncountedBytes = 1 * kKiB;

struct ResultLeases {
  MemoryLease waiting;
  std::shared_ptr<MemoryLease> working;  // From the execution, or null.
};

sql::CommandResult make_discard_error(const sql::CommandResult& result) {
  const std::string cause = "unread replies hold this node's share of memory_limit";
  if (result.error) {
    return {.error =
                Error{result.error->sqlstate, "the command failed, and its reply cannot be sent: " + cause}};
  }
  return {.error = Error{.sqlstate = sqlstate::kStatementCompletionUnknown,
                         .message = "the command committed, but its result cannot be sent: " + cause,
                         .hint = "A retry with the same request ID returns the result."}};
}

}  // namespace

sql::CommandResult retain_result(sql::CommandResult result) {
  const size_t byte_count = sql::estimate_memory_bytes(result);
  if (byte_count <= kMaxUncountedBytes) return result;
  // Only a statement's result can carry a lease.
  if (result.statements.empty())
    return is_memory_exhausted() ? make_discard_error(result) : std::move(result);

  static MemoryPool pool("results");
  const size_t max_bytes = get_memory_shares().waiting_result_bytes / (is_memory_exhausted() ? 4 : 1);
  if (pool.get_used_bytes() >= max_bytes) return make_discard_error(result);
  std::shared_ptr<MemoryLease>& lease = result.statements.back().lease.value;
  const auto leases = std::make_shared<ResultLeases>(ResultLeases{{pool, SIZE_MAX}, std::move(lease)});
  leases->waiting.lease_bytes(byte_count);
  lease = std::shared_ptr<MemoryLease>(leases, &leases->waiting);
  return result;
}

}  // namespace quorate::execution
