#pragma once

#include <map>
#include <mutex>

#include "node/change_driver.h"
#include "sql/long_changes/steps.h"

namespace quorate::node {

// Submits the steps of long changes that no client waits for. Every node renews the leases of its clients'
// loads and stepped changes. The master undoes those that are not renewed, drives the stepped changes, and
// frees garbage. These times affect no promise: a late step fails.
class Maintenance {
 public:
  // `database` must call no callback after the destructor has begun.
  explicit Maintenance(Database& database) : database_(database) {}

  // See Database::hold_lease. Thread-safe.
  std::shared_ptr<void> hold_lease(int64_t id);
  // Call about every 10 ms, on one thread.
  void poll(TimePoint now, bool is_master);
  // Waits for the threads that use the database, and starts none later.
  void end_drivers();

 private:
  struct HeldLease {
    int64_t id = 0;
    std::weak_ptr<void> token;
    TimePoint renewed_at;
  };
  struct ObservedLease {
    uint64_t activity_count = 0;
    TimePoint active_at;
  };

  void renew_leases(TimePoint now);
  // Stops the drivers of all other changes.
  void run_drivers(std::span<const int64_t> change_ids);
  void handle_pending_changes(const sql::PendingChanges& changes);
  void finish_inspection(Duration delay);
  void submit_step(const sql::Step& step, Priority priority, Callback<WriteOutcome> on_outcome = nullptr);

  Database& database_;

  std::mutex mutex_;
  std::vector<HeldLease> held_leases_;
  std::map<int64_t, ChangeDriverThread> drivers_;  // By the ID of their change.
  uint64_t started_driver_count_ = 0;
  bool has_ended_drivers_ = false;

  // While this is set, the callbacks of one inspection own the rest, and otherwise poll does.
  std::atomic<bool> is_inspecting_ = false;
  uint64_t inspected_schema_version_ = 0;  // A long change begins with a change of the schema.
  TimePoint inspected_at_;
  TimePoint next_inspection_at_;
  std::map<int64_t, ObservedLease> observed_leases_;
};

}  // namespace quorate::node
