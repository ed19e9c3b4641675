#include "node/maintenance.h"

#include <spdlog/spdlog.h>

#include "base/metrics.h"
#include "node/step_support.h"
#include "storage/damage_state.h"

namespace quorate::node {
namespace {

using std::chrono::milliseconds;

constexpr Duration kRenewalInterval = milliseconds(2000);
constexpr Duration kLeaseTimeout = milliseconds(10'000);
constexpr Duration kInspectionInterval = milliseconds(1000);
// Each inspection after a schema change loads the schema.
constexpr Duration kMinSchemaInspectionInterval = milliseconds(100);

// Each has a thread, and may have the memory of a sort. Further changes wait.
constexpr size_t kMaxDriverCount = 4;

// No client has these. Each priority has its own, since a connection's writes wait for each other.
ConnectionId get_connection_id(Priority priority) {
  return UINT64_MAX - static_cast<uint64_t>(priority);
}

// Below those, and above any client's.
constexpr ConnectionId kFirstDriverConnectionId = uint64_t{1} << 63;

std::vector<storage::PageNumber> list_unreadable_pages() {
  constexpr size_t kMaxPageCount = 16'384;
  if (storage::is_repair_possible()) return {};
  return storage::get_damage().unrepaired_pages.list_pages(0, kMaxPageCount);
}

}  // namespace

std::shared_ptr<void> Maintenance::hold_lease(int64_t id) {
  const std::shared_ptr<void> token = std::make_shared<bool>();
  const std::lock_guard lock(mutex_);
  held_leases_.push_back({id, token, Clock::now()});
  return token;
}

void Maintenance::poll(TimePoint now, bool is_master) {
  renew_leases(now);
  if (is_inspecting_) return;
  if (!is_master) {
    run_drivers({});
    observed_leases_.clear();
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

// If an AbortChange is lost, the master's timeout replaces it.
void Maintenance::renew_leases(TimePoint now) {
  const std::lock_guard lock(mutex_);
  std::erase_if(held_leases_, [&](HeldLease& lease) {
    const bool is_released = lease.token.expired();
    if (is_released) {
      submit_step(sql::AbortChange{lease.id}, Priority::kHigh);
    } else if (now >= lease.renewed_at + kRenewalInterval) {
      lease.renewed_at = now;
      submit_step(sql::RenewChange{lease.id}, Priority::kHigh);
    }
    return is_released;
  });
}

void Maintenance::run_drivers(std::span<const int64_t> change_ids) {
  const std::lock_guard lock(mutex_);
  std::erase_if(drivers_, [](const auto& entry) { return entry.second.is_finished(); });
  for (auto& [id, driver] : drivers_) {
    if (std::ranges::count(change_ids, id) == 0) driver.request_stop();
  }
  for (const int64_t id : change_ids) {
    if (drivers_.size() < kMaxDriverCount && !has_ended_drivers_)
      drivers_.try_emplace(id, database_, id, kFirstDriverConnectionId + started_driver_count_++);
  }
}

void Maintenance::end_drivers() {
  const std::lock_guard lock(mutex_);
  has_ended_drivers_ = true;
  drivers_.clear();
}

void Maintenance::handle_pending_changes(const sql::PendingChanges& changes) {
  static auto& gauge = metrics::get_gauge(
      "quorate_pending_long_changes",
      "On the master: loads and schema changes in progress, and 1 more while their old pages are freed");
  gauge.Set(static_cast<double>(changes.leases.size() + (changes.has_garbage ? 1 : 0)));
  run_drivers(changes.unfinished_ids);
  const TimePoint now = Clock::now();
  const std::map<int64_t, ObservedLease> earlier_leases = std::exchange(observed_leases_, {});
  for (const auto& [id, activity_count] : changes.leases) {
    const auto earlier = earlier_leases.find(id);
    const bool is_idle = earlier != earlier_leases.end() && earlier->second.activity_count == activity_count;
    const TimePoint active_at = is_idle ? earlier->second.active_at : now;
    observed_leases_[id] = {activity_count, active_at};
    if (now - active_at < kLeaseTimeout) continue;
    spdlog::warn("undoing the COPY or schema change of lease {}, which its node has not renewed", id);
    submit_step(sql::AbortChange{id}, Priority::kHigh);
  }
  if (!changes.has_garbage)
    return finish_inspection(changes.leases.empty() ? Duration::max() : kInspectionInterval);
  submit_step(sql::FreeGarbage{list_unreadable_pages()}, Priority::kLow, [this](const WriteOutcome& outcome) {
    finish_inspection(outcome.result.error ? kInspectionInterval : Duration());
  });
}

void Maintenance::finish_inspection(Duration delay) {
  next_inspection_at_ = delay == Duration::max() ? TimePoint::max() : Clock::now() + delay;
  is_inspecting_ = false;
}

void Maintenance::submit_step(const sql::Step& step, Priority priority, Callback<WriteOutcome> on_outcome) {
  database_.submit_write(
      make_step_request(encode(step), get_connection_id(priority), priority),
      on_outcome ? std::move(on_outcome) : [](const WriteOutcome&) {});
}

}  // namespace quorate::node
