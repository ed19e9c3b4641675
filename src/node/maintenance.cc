#include "node/maintenance.h"

#include <spdlog/spdlog.h>

#include "base/metrics.h"
#include "sql/schema/schema_cache.h"

namespace quorate::node {
namespace {

using std::chrono::milliseconds;

constexpr Duration kRenewalInterval = milliseconds(2000);
constexpr Duration kLoadTimeout = milliseconds(10'000);
constexpr Duration kInspectionInterval = milliseconds(1000);
// Each inspection after a schema change loads the schema.
constexpr Duration kMinSchemaInspectionInterval = milliseconds(500);

// No client has these. Each priority has its own, since a connection's writes wait for each other.
ConnectionId get_connection_id(Priority priority) {
  return UINT64_MAX - static_cast<uint64_t>(priority);
}

}  // namespace

std::shared_ptr<void> Maintenance::hold_load(sql::LoadId id) {
  const std::shared_ptr<void> token = std::make_shared<bool>();
  const std::lock_guard lock(mutex_);
  held_loads_.push_back({id, token, Clock::now()});
  return token;
}

void Maintenance::poll(TimePoint now, bool is_master) {
  renew_loads(now);
  if (is_inspecting_) return;
  if (!is_master) {
    observed_loads_.clear();
    next_inspection_at_ = {};
    return;
  }
  const uint64_t schema_version = database_.get_schema_version();
  if (now < next_inspection_at_ &&
      (schema_version == inspected_schema_version_ || now < inspected_at_ + kMinSchemaInspectionInterval))
    return;
  is_inspecting_ = true;
  inspected_schema_version_ = schema_version;
  inspected_at_ = now;
  database_.begin_local({.is_linearizable = false}, [this](LocalTransactionOrError opened) {
    try {
      if (const auto* error = std::get_if<Error>(&opened)) throw SqlException(*error);
      handle_pending_changes(sql::decode_step_result<sql::PendingChanges>(std::get<0>(opened)->read(
          std::string(sql::kAdminUser), sql::make_step_statement(sql::ListPendingChanges()))));
    } catch (const SqlException&) {
      finish_inspection(kInspectionInterval);
    }
  });
}

// If an AbortLoad is lost, the master's timeout replaces it.
void Maintenance::renew_loads(TimePoint now) {
  const std::lock_guard lock(mutex_);
  std::erase_if(held_loads_, [&](HeldLoad& load) {
    const bool is_released = load.token.expired();
    if (is_released) {
      submit_step(sql::AbortLoad{load.id}, Priority::kHigh);
    } else if (now >= load.renewed_at + kRenewalInterval) {
      load.renewed_at = now;
      submit_step(sql::RenewLoad{load.id}, Priority::kHigh);
    }
    return is_released;
  });
}

void Maintenance::handle_pending_changes(const sql::PendingChanges& changes) {
  static auto& gauge =
      metrics::get_gauge("quorate_pending_long_changes",
                         "On the master: loads in progress, and 1 more while their old pages are freed");
  gauge.Set(static_cast<double>(changes.loads.size() + (changes.has_garbage ? 1 : 0)));
  const TimePoint now = Clock::now();
  const std::map<sql::LoadId, ObservedLoad> earlier_loads = std::exchange(observed_loads_, {});
  for (const auto& [id, activity_count] : changes.loads) {
    const auto earlier = earlier_loads.find(id);
    const bool is_idle = earlier != earlier_loads.end() && earlier->second.activity_count == activity_count;
    const TimePoint active_at = is_idle ? earlier->second.active_at : now;
    observed_loads_[id] = {activity_count, active_at};
    if (now - active_at < kLoadTimeout) continue;
    spdlog::warn("undoing the COPY of load {}, which its node has not renewed", id);
    submit_step(sql::AbortLoad{id}, Priority::kHigh);
  }
  if (!changes.has_garbage)
    return finish_inspection(changes.loads.empty() ? Duration::max() : kInspectionInterval);
  submit_step(sql::FreeGarbage(), Priority::kLow, [this](const WriteOutcome& outcome) {
    finish_inspection(outcome.result.error ? kInspectionInterval : Duration());
  });
}

void Maintenance::finish_inspection(Duration delay) {
  next_inspection_at_ = delay == Duration::max() ? TimePoint::max() : Clock::now() + delay;
  is_inspecting_ = false;
}

void Maintenance::submit_step(const sql::Step& step, Priority priority, Callback<WriteOutcome> on_outcome) {
  database_.submit_write(
      {.connection_id = get_connection_id(priority),
       .command = {.user = std::string(sql::kAdminUser), .statements = {sql::make_step_statement(step)}},
       .priority = priority,
       .load = {.is_admitted_block = true}},
      on_outcome ? std::move(on_outcome) : [](const WriteOutcome&) {});
}

}  // namespace quorate::node
