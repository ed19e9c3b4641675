#pragma once

#include "pgwire/session/portal.h"
#include "sql/activity/activity.h"

namespace quorate::pgwire {

// What pg_stat_activity shows of a session's past. A statement costs it a pointer copy and a coarse clock
// reading.
class ActivityRecord {
 public:
  void start_statement(const StatementPointer& statement, bool starts_transaction);
  // Sets the times and the query. `idle_start` is set while the session waits for its client.
  void describe(sql::SessionActivity& activity, bool is_in_transaction,
                std::optional<TimePoint> idle_start) const;

 private:
  const TimePoint connected_at_ = Clock::now();
  TimePoint transaction_started_at_;
  TimePoint statement_started_at_;
  StatementPointer statement_;
};

}  // namespace quorate::pgwire
