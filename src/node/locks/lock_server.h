#pragma once

#include <absl/container/flat_hash_map.h>

#include <functional>
#include <map>

#include "node/locks/lock_messages.h"
#include "node/locks/lock_table.h"
#include "sql/activity/activity.h"

namespace quorate::node {

// The master's end of the locks, for one term. It tracks the nodes' leases, and keeps a connection's locks
// until its writes have their log entries. It has no I/O and no clock. Not thread-safe.
class LockServer {
 public:
  struct Host {
    std::function<void(NodeId, const LockReplies&)> send_replies;
    std::function<Index()> get_installed_index;
    std::function<bool(NodeId)> is_reachable;
  };

  // The holders of earlier terms wrote at or below `first_index`.
  LockServer(Host host, Index first_index) : host_(std::move(host)), table_(first_index) {}

  void receive_requests(NodeId node, LockRequests requests, TimePoint now);
  // Returns a token, which the caller keeps until the write has its log entry. Returns null if the write must
  // fail.
  std::shared_ptr<void> admit_write(execution::OriginId origin, uint64_t connection_id, LockFence fence);
  // See AcquireLocks::is_contended.
  bool is_contended_by_other(execution::OriginId origin, uint64_t connection_id, const LockFence& fence,
                             TimePoint now) const;
  void follow_key_changes(std::span<const sql::KeyChange> changes, Index index) {
    for (const sql::KeyChange& change : changes) table_.follow_key_change(change, index);
  }
  // Call after a write has got its entry, and every few milliseconds.
  void poll(TimePoint now);

  const LockTable& get_table() const { return table_; }
  std::vector<sql::LockActivity> list_locks() const;

 private:
  struct Client {
    uint64_t id = 0;
    execution::OriginId origin;
    uint64_t lease_number = 0;
    TimePoint heard_at;
    bool has_expired = false;
    bool is_idle = false;  // It has had no owner since `heard_at`.
    std::vector<NumberedLockResult> results;
  };

  // An owner with unfinished writes, and the operations that wait for them.
  struct Writer {
    std::vector<std::weak_ptr<void>> tokens;
    std::vector<NumberedLockOperation> operations;
  };

  void run_operation(LockOwner owner, NumberedLockOperation operation, TimePoint now);
  void release_client(uint64_t client_id, TimePoint now);
  void resume_writers(TimePoint now);
  void expire_leases(TimePoint now);
  void add_result(LockOwner owner, NumberedLockResult result);
  void send_results();

  const Host host_;
  LockTable table_;
  std::map<NodeId, Client> clients_;
  uint64_t last_client_id_ = 0;
  std::map<LockOwner, Writer> writers_;
  TimePoint next_expiry_at_;
};

}  // namespace quorate::node
