// The sessions and locks of the cluster, for pg_stat_activity and pg_locks. They travel between nodes.
#pragma once

#include <optional>
#include <vector>

#include "base/types.h"
#include "dialect/lock.h"

namespace quorate::sql {

enum class SessionState : uint8_t { kActive, kIdle, kIdleInTransaction, kIdleInFailedTransaction };

// Times are microseconds of the node's wall clock.
struct SessionActivity {
  NodeId node;
  std::string node_name;
  uint64_t connection_id = 0;
  uint32_t process_id = 0;
  std::string user;
  std::string application_name;
  std::string client_address;
  uint16_t client_port = 0;
  int64_t connected_at_us = 0;
  std::optional<int64_t> transaction_started_at_us;
  std::optional<int64_t> query_started_at_us;
  int64_t state_changed_at_us = 0;
  SessionState state = SessionState::kIdle;
  bool awaits_lock = false;
  std::string query;  // The last one.
};

struct LockActivity {
  NodeId node;
  uint64_t connection_id = 0;
  Lock lock;
  bool is_granted = false;
};

struct ClusterActivity {
  std::string database_name;
  std::vector<SessionActivity> sessions;
  std::vector<LockActivity>
      locks;  // Those of one key are adjacent: its holders, and then its waiters in order.
};

struct SessionSignal {
  uint32_t process_id = 0;
  bool terminates = false;  // Otherwise it cancels.
};

// Both methods wait for the other nodes, and leave out those that do not answer. Thread-safe.
class ActivitySource {
 public:
  virtual ~ActivitySource() = default;

  virtual ClusterActivity collect_activity() = 0;
  // Returns whether the session has got `signal`.
  virtual bool signal_session(NodeId node, SessionSignal signal) = 0;
};

}  // namespace quorate::sql
