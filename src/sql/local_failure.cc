#include "sql/local_failure.h"

#include "base/sqlstate.h"
#include "sqlite/memory_budget.h"
#include "sqlite/nondeterministic_error.h"
#include "storage/damage_state.h"

namespace quorate::sql {
namespace {

Error make_damage_error(const CorruptionError& damage) {
  if (storage::is_awaiting_repair()) {
    return {.sqlstate = sqlstate::kCannotConnectNow,
            .message = "this node is replacing damaged data from a peer",
            .detail = damage.what(),
            .hint = "Retry, or use another node."};
  }
  return {.sqlstate = sqlstate::kDataCorrupted,
          .message = "the statement needs data that is damaged, and no reachable node has an intact copy",
          .detail = damage.what(),
          .hint = "Other data can still be read and exported. Restore a backup to get this data back."};
}

}  // namespace

void rethrow_local_failure() {
  try {
    throw;
  } catch (NondeterministicError& failure) {
    throw SqlException(std::move(failure.error));
  } catch (const std::bad_alloc&) {
    throw make_out_of_memory_error();
  } catch (const CorruptionError& damage) {
    storage::report_damage(damage);
    throw SqlException(make_damage_error(damage));
  }
}

bool is_resource_failure(const Error& error) {
  return error.sqlstate == make_out_of_memory_error().get_error().sqlstate ||
         error.sqlstate == sqlstate::kDiskFull || error.sqlstate == sqlstate::kIoError;
}

}  // namespace quorate::sql
