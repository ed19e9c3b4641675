#pragma once

#include <map>
#include <mutex>

#include "node/database.h"
#include "sql/long_changes/steps.h"

namespace quorate::node {

// Submits the steps of long changes that no client waits for. Every node renews the loads of its clients. The
// master undoes those that are not renewed, and frees garbage. These times affect no promise: a late step
// fails.
class Maintenance {
 public:
  // `database` must call no callback after the destructor has begun.
  explicit Maintenance(Database& database) : database_(database) {}

  // See Database::hold_load. Thread-safe.
  std::shared_ptr<void> hold_load(sql::LoadId id);
  // Call about every 10 ms, on one thread.
  void poll(TimePoint now, bool is_master);

 private:
  struct HeldLoad {
    sql::LoadId id = 0;
    std::weak_ptr<void> token;
    TimePoint renewed_at;
  };
  struct ObservedLoad {
    uint64_t activity_count = 0;
    TimePoint active_at;
  };

  void renew_loads(TimePoint now);
  void handle_pending_changes(const sql::PendingChanges& changes);
  void finish_inspection(Duration delay);
  void submit_step(const sql::Step& step, Priority priority, Callback<WriteOutcome> on_outcome = nullptr);

  Database& database_;

  std::mutex mutex_;
  std::vector<HeldLoad> held_loads_;

  // While this is set, the callbacks of one inspection own the rest, and otherwise poll does.
  std::atomic<bool> is_inspecting_ = false;
  uint64_t inspected_schema_version_ = 0;  // A load begins and ends with a change of the schema.
  TimePoint inspected_at_;
  TimePoint next_inspection_at_;
  std::map<sql::LoadId, ObservedLoad> observed_loads_;
};

}  // namespace quorate::node
