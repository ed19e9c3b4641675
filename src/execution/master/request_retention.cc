#include "execution/master/request_retention.h"

#include "base/metrics.h"
#include "base/sqlstate.h"
#include "base/thread.h"
#include "storage/damage_state.h"

namespace quorate::execution {
namespace {

// Each advance is a log entry.
constexpr int64_t kMinHorizonStepMs = 1000;
constexpr Duration kReclaimPollInterval = std::chrono::seconds(5);

}  // namespace

std::optional<int64_t> find_next_request_horizon(const RecordState& records, int64_t expiry_time_ms,
                                                 int64_t request_time_ms) {
  // It also takes an ID of that time to advance the horizon. Otherwise clocks that jump ahead would
  // refuse all new IDs for good.
  const int64_t target_ms = std::min(expiry_time_ms, request_time_ms + 1);
  const int64_t min_step_ms = request_time_ms < target_ms ? 1 : kMinHorizonStepMs;
  if (target_ms < records.get_request_horizon_ms() + min_step_ms) return std::nullopt;
  return target_ms;
}

// The horizon is read after the record, so a record that was removed in between is not taken for a new ID.
void check_request_time(const RecordState& records, int64_t request_time_ms) {
  if (request_time_ms >= records.get_request_horizon_ms()) return;
  throw SqlException(
      Error{.sqlstate = sqlstate::kObjectNotInPrerequisiteState,
            .message = "request ID has expired: its time is older than request_id_retention",
            .detail = "This attempt had no effect. An earlier one with this request ID may have committed."});
}

RequestReclaimer::RequestReclaimer(Replica& replica)
    : replica_(replica), thread_(start_thread("reclaim", [this] {
        while (wakeup_.wait(kReclaimPollInterval))
          storage::run_tolerating_damage([this] { reclaim_if_due(); });
      })) {}

RequestReclaimer::~RequestReclaimer() {
  wakeup_.close();
}

void RequestReclaimer::reclaim_if_due() {
  static auto& stored_bytes_gauge =
      metrics::get_gauge("quorate_request_record_bytes", "Disk space that the records of request IDs use");
  storage::RecordStore& store = replica_.get_record_store();
  stored_bytes_gauge.Set(static_cast<double>(store.get_request_bytes()));
  store.expire_request_records(replica_.get_records().read_stored_request_horizon_ms());
}

}  // namespace quorate::execution
