#pragma once

#include "pgwire/session/database_client.h"
#include "sql/locks/lock_probe.h"

namespace quorate::pgwire {

// The locks that one connection holds on the master, and why. Errors are SqlException, or FatalError once a
// lock of the session is lost. While a LockProbe is in use on a reader thread, only the destructor may be
// called.
class SessionLocks {
 public:
  SessionLocks(DatabaseClient& client, Event& event) : client_(client), event_(event) {}
  SessionLocks(const SessionLocks&) = delete;
  ~SessionLocks();

  // Also true until the end of a transaction that has lost its locks.
  bool has_locks() const { return lease_ != nullptr || has_lost_transaction_locks_; }
  bool has_explicit_transaction_locks() const;
  bool has_session_locks() const;
  // Rises with each call that changes the count of a session's lock.
  uint64_t get_session_call_count() const { return session_call_count_; }
  bool is_acquiring() const { return acquisition_ != nullptr; }
  // At least the index of the last write by the earlier holders of any lock that the connection has got.
  Index get_release_index() const { return release_index_; }
  // Throws if a lock that the client has asked for is lost.
  void check_lease();

  // The steps of one statement, which starts with no refused lock and ends with release_statement_locks.
  std::shared_ptr<sql::LockProbe> make_probe(sql::LockProbe::Options options);  // Sets `held` and `refused`.
  // The next locks that the execution of `probe` has assumed, and that are neither held nor refused.
  std::optional<node::AcquireLocks> find_missing_locks(const sql::LockProbe& probe) const;
  void start_acquisition(node::AcquireLocks request, node::Interrupt interrupt);
  struct Acquisition {
    Index release_index;  // The statement needs a snapshot of at least this index.
    bool has_all_locks = false;
  };
  // Makes `request` ask for that snapshot.
  Task<Acquisition> finish_acquisition(node::SnapshotRequest& request);
  // Applies the calls of the final execution. Throws 55P03 if NOWAIT was refused. If the statement has
  // lowered a lock's count, returns the locks that are no longer needed, for confirm_release.
  std::optional<std::vector<sql::Lock>> apply_calls(const sql::LockProbe& probe);
  // Releases what the statement has requested and does not need.
  void release_statement_locks(bool has_failed);

  // Call before release_statement_locks, for a statement that may run again. Its locks stay until
  // unpin_statement_locks.
  void pin_statement_locks();
  void unpin_statement_locks() { unpin_locks(std::exchange(pinned_locks_, {})); }

  // Between these two, a call that changes the count of a session's lock releases nothing, and can be undone.
  void begin_tentative_calls() { tentative_changes_.emplace(); }
  void end_tentative_calls();
  bool has_tentative_calls() const { return tentative_changes_.has_value(); }
  size_t get_tentative_change_count() const { return tentative_changes_ ? tentative_changes_->size() : 0; }
  void undo_tentative_changes(size_t kept_count);

  // Releases `locks`, and throws unless they were held until now. `barrier`, made linearizable, proves that
  // the master is current.
  Task<> confirm_release(std::vector<sql::Lock> locks, node::SnapshotRequest barrier, bool is_session_level);

  size_t get_transaction_lock_count() const { return transaction_locks_.size(); }
  // Each returns the locks that are no longer held for any reason.
  std::vector<sql::Lock> drop_transaction_locks(size_t kept_count = 0);
  std::vector<sql::Lock> drop_session_locks();
  void release(std::vector<sql::Lock> locks);

  // For the write that commits the transaction. Returns null if it needs none.
  std::shared_ptr<const node::LockFence> make_commit_fence();
  // `is_fence_applied` says that the write has reached the log, so the master has released the locks.
  void end_transaction(bool is_fence_applied);

  // A client may rely on a release once it has the reply.
  bool has_pending_release() const { return pending_release_count_ != 0; }
  Task<> wait_for_releases();

 private:
  using OutcomeSlot = std::shared_ptr<std::optional<node::LockOutcome>>;

  struct CountChange {
    sql::Lock lock;
    uint32_t old_count = 0;
  };

  void set_session_count(const sql::Lock& lock, sql::LockHold& hold, uint32_t count);
  void unpin_locks(std::vector<sql::Lock> locks);
  OutcomeSlot submit(node::LockOperation operation, node::Interrupt interrupt);
  void erase_unneeded(std::vector<sql::Lock>& locks);
  void drop_unused_lease();

  DatabaseClient& client_;
  Event& event_;
  node::LockLeasePointer lease_;
  // Both are null until the connection's first lock.
  std::shared_ptr<sql::HeldLocks> held_;
  std::shared_ptr<sql::LockSet> refused_;
  std::vector<sql::Lock> transaction_locks_;  // In the order of their first use.
  std::vector<sql::Lock> statement_locks_;    // Requested by the running statement, and not refused.
  size_t request_offset_ = 0;                 // Where the unanswered request begins in `statement_locks_`.
  OutcomeSlot acquisition_;
  bool is_acquisition_explicit_ = false;
  std::vector<sql::Lock> pinned_locks_;
  std::optional<std::vector<CountChange>> tentative_changes_;
  std::vector<sql::Lock> tentative_locks_;  // Of those changes, also of undone ones. Each has a pin.
  Index release_index_;
  size_t pending_release_count_ = 0;
  uint64_t session_call_count_ = 0;
  bool has_written_ = false;  // Under the present lease.
  bool has_lost_transaction_locks_ = false;
};

}  // namespace quorate::pgwire
