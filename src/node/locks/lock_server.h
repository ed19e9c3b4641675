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
    std::function<void(std::vector<execution::CommandId>)> resume_writes;
  };

  // The holders of earlier terms wrote at or below `first_index`.
  LockServer(Host host, execution::LockedRows& locked_rows, Index first_index)
      : host_(std::move(host)), locked_rows_(locked_rows), table_(locked_rows, first_index) {}

  void receive_requests(NodeId node, LockRequests requests, TimePoint now);
  // Gives `task` its token, with which its connection keeps its locks. Returns false if the write must fail.
  bool admit_write(execution::Task& task, LockFence fence);
  void follow_key_changes(std::span<const sql::KeyChange> changes, Index index) {
    for (const sql::KeyChange& change : changes) table_.follow_key_change(change, index, polled_at_);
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
    std::vector<std::weak_ptr<execution::LockToken>> tokens;
    std::vector<NumberedLockOperation> operations;
  };

  void run_operation(LockOwner owner, NumberedLockOperation operation, TimePoint now);
  void start_row_wait(execution::RowWait wait, TimePoint now);
  bool has_lost_lease(LockOwner owner) const;
  void release_client(uint64_t client_id, TimePoint now);
  void resume_writers(TimePoint now);
  void resolve_load_deadlocks(TimePoint now);
  void expire_leases(TimePoint now);
  void add_result(LockOwner owner, NumberedLockResult result);
  void send_results();

  const Host host_;
  execution::LockedRows& locked_rows_;
  LockTable table_;
  std::map<NodeId, Client> clients_;
  uint64_t last_client_id_ = 0;
  std::map<LockOwner, Writer> writers_;
  uint64_t last_row_wait_id_ = 0;
  absl::flat_hash_map<uint64_t, execution::RowWait> waiting_writes_;  // By that ID.
  TimePoint polled_at_;
  TimePoint next_expiry_at_;
};

}  // namespace quorate::node
