#pragma once

#include "pgwire/session/local_run.h"
#include "pgwire/session/session_context.h"
#include "pgwire/session/statement_settings.h"
#include "pgwire/session/stepped_load.h"

namespace quorate::pgwire {

// A session's current transaction, implicit or in a block. Errors are SqlException.
//
// Statements are deferred until the client needs their results. If the commit comes first, they go to the
// database together and the session does not wait. Otherwise they run on a local snapshot, and the commit
// submits them with their expectations.
class Transaction {
 public:
  explicit Transaction(SessionContext& context) : context_(context) {}

  TransactionStatus get_status() const { return state_.status; }
  bool is_open() const;
  bool is_commit_requested() const { return state_.is_commit_requested; }
  bool has_ddl() const { return state_.has_ddl; }
  bool has_deferred_statements() const { return !state_.deferred.empty(); }
  // Whether the text of a deferred statement asks for locks.
  bool has_deferred_locks() const;
  // Whether the open reply cannot be rendered before finish_deferred_work or handle_sync.
  bool has_deferred_work() const { return !state_.deferred.empty() || state_.is_commit_requested; }
  // Whether ROLLBACK TO could resume the block after an error of a deferred statement.
  bool can_resume_after_deferred_error() const {
    return has_deferred_statements() && !state_.savepoints.empty();
  }
  bool has_failed_rollback_to() const { return state_.has_failed_rollback_to; }
  // Whether a block has begun to rely on its access mode.
  bool is_access_mode_used() const {
    return state_.has_used_snapshot || !state_.savepoints.empty() || has_deferred_statements();
  }
  bool has_snapshot() const { return state_.local != nullptr; }
  size_t estimate_bytes() const { return state_.bytes + state_.expectation_bytes; }
  // Whether the transaction holds memory that another client has been refused after `start`.
  bool has_lease_contended_since(TimePoint start) const {
    return (state_.local && state_.local->has_lease_contended_since(start)) ||
           context_.portals.has_lease_contended_since(start);
  }

  // Returns the statement's index, for its slot in the open reply.
  size_t defer_statement(sql::Statement statement, const sql::ParsedStatement& parsed);

  // Returns the statement to defer for a COPY FROM whose complete `input` is large: one that publishes its
  // load, or else `copy` with the data. There must be no deferred work.
  Task<sql::Statement> prepare_large_copy(sql::Statement copy, const sql::ParsedStatement& parsed,
                                          std::shared_ptr<CopyInput> input, node::Interrupt interrupt);

  // Makes the deferred work fail with 57014, unless it is only a savepoint statement.
  void cancel_deferred_work();

  void begin_block();
  // Defers the commit, and returns the index for the slot of COMMIT, unless there is nothing to execute.
  std::optional<size_t> request_commit();
  void roll_back();
  // Records an error that the client is told of.
  void record_error(const Error& error);
  // Call if that error has skipped a COMMIT, at the end of their command.
  void skip_commit();

  // Runs SAVEPOINT, RELEASE or ROLLBACK TO.
  Task<> run_savepoint_statement(std::shared_ptr<Portal> portal);

  // Runs `query` for a portal that has had no Execute. The portal keeps its result or its error for then.
  Task<> run_cursor_query(std::shared_ptr<Portal> portal, sql::Statement query);
  // Defers such a query. Its error fails the transaction only if the portal gets an Execute.
  void defer_cursor_query(const std::shared_ptr<Portal>& portal, sql::Statement query);

  // Finishes the deferred work and renders the open reply.
  Task<> finish_deferred_work();
  // The same for a reply that continues a stream.
  Task<> finish_streaming_work();
  // The same for a Flush that the client waits for.
  Task<> handle_flush();
  // Call after finish_deferred_work has failed a commit, and before record_error.
  void reopen_block_if_commit_was_skipped();
  // Renders the open reply as if the first deferred statement had failed, and throws `error`.
  Task<> reject_deferred_statements(Error error);
  // Handles a Sync. It commits unless a block stays open, and may leave the open reply in the pipeline.
  Task<> handle_sync();

  // Describes `statement` with the transaction's own schema changes.
  Task<sql::StatementDescription> describe_statement(const PreparedStatement& statement);
  // Runs LOCK TABLE in ACCESS SHARE mode, which a snapshot makes unnecessary.
  Task<> check_locked_tables(const sql::ParsedStatement& parsed);

 private:
  struct Savepoint {
    std::string name;
    Settings::State settings;
    std::string statement_text;
    uint64_t bind_count = 0;
    size_t lock_count = 0;
  };

  // A stepped change, which stays alive until this is destroyed.
  struct HeldChange {
    int64_t id = 0;
    int64_t lease_id = 0;
    std::shared_ptr<void> token;
    sql::ChangeRequest request;
  };

  struct State {
    TransactionStatus status = TransactionStatus::kIdle;
    bool is_commit_requested = false;
    bool is_cancelled = false;  // See cancel_deferred_work.
    bool has_write = false;
    bool has_ddl = false;
    bool has_master_statement = false;  // See check_needs_master.
    bool has_local_statement = false;
    bool has_only_request_statements = true;  // Each has a request ID.
    bool has_deferred_request = false;        // A deferred statement has a request ID.
    bool has_setval_without_request_id = false;
    bool is_read_only = false;            // Its statements have no expectations, so no write may follow.
    bool has_failed_rollback_to = false;  // The last ROLLBACK TO of an existing savepoint failed.
    bool is_snapshot_linearizable = false;
    bool has_looked_up_request_id = false;
    bool is_admitted = false;        // See node::Admission::try_admit_block.
    bool has_used_snapshot = false;  // More than savepoint statements have run on it.
    // A query has run without an expectation, so the transaction cannot move to a newer snapshot.
    bool has_unrecorded_read = false;
    bool has_deferred_unrecorded_read = false;
    bool has_sent_results = false;       // The client has waited for some before it sent the rest.
    bool has_commit_slot = false;        // The open reply needs an outcome for COMMIT.
    bool is_lock_fence_applied = false;  // See SessionLocks::end_transaction.
    Index snapshot_index;
    // Neither covers savepoint statements.
    StatementSettings deferred_settings;
    StatementSettings command_settings;  // Of the executed and the deferred statements.
    std::optional<Priority> priority;
    std::string checked_request_id;
    LocalTransactionPointer local;
    std::vector<sql::Statement> executed;
    std::vector<sql::Statement> recorded_reads;  // In place of `executed`, while it is read-only.
    Duration execution_time{};                   // Of `executed`.
    std::vector<sql::Statement> deferred;
    std::vector<LockingStatement> deferred_locking;
    std::vector<sql::Lock> updated_rows;  // Whose new values depend on the old, and have not been read back.
    bool has_read_back = false;
    std::optional<node::KeyDraws> key_draws;  // Of the last attempt.
    sql::LockSet key_locks;                   // Those that take_key_locks has returned.
    std::optional<uint64_t> contended_hash;   // Of the first statement, if it has locked ContendedRows.
    std::optional<int64_t> block_time_us;
    std::map<size_t, std::shared_ptr<Portal>> deferred_cursors;  // By the index of their query in `deferred`.
    size_t sequence_update_count = 0;  // Of the calls of setval in `local`: those that have been submitted.
    std::vector<Savepoint> savepoints;
    std::vector<HeldLoad> loads;
    std::vector<HeldChange> changes;
    Index change_index;  // A snapshot of this index has them.
    size_t bytes = 0;
    size_t expectation_bytes = 0;  // The memory of the sequence values in `executed`.
    size_t read_page_count = 0;    // The size of its read sets, in page numbers.
    size_t begin_index = 0;  // The statements before this index precede BEGIN, and some are still deferred.
    uint32_t block_request_index = 0;  // See sql::Command.
  };

  // Whether the transaction has done work in an earlier round trip.
  bool is_interactive() const { return state_.local || state_.has_looked_up_request_id; }
  void record_sent_results() { state_.has_sent_results |= is_interactive() || has_deferred_statements(); }
  void record_access(const sql::ParsedStatement& parsed);
  bool check_needs_master(const sql::ParsedStatement& parsed);
  void check_request_id_is_used() const;
  Task<> run_deferred_statements(bool ends_with_savepoint = false, bool can_escalate = false);
  Task<> run_cursor_savepoint_statement(std::string_view verb);
  void skip_unused_cursor_queries();
  node::SnapshotRequest make_snapshot_request() const;
  bool may_snapshot_be_stale() const;
  LocalRun make_restart_run() const;
  Task<> replace_snapshot(LocalRun run, node::SnapshotRequest request);
  Task<> refresh_snapshot(node::SnapshotRequest request);
  Task<LocalRunResult> run_on_snapshot(LocalRun run, node::SnapshotRequest request);
  Task<LocalRunResult> run_attempt(LocalRun run, node::SnapshotRequest request);
  Task<LocalRunResult> run_locally(LocalRun run, Index min_commit_index);
  bool has_request_id_after_setval() const;
  Task<> commit_sequence_updates(LocalRunResult& result);
  Task<> confirm_first_attempt(LocalRunResult& result);
  Task<> look_up_request_id(bool is_linearizable);
  // Sends the rows of streams within `deadline`.
  Task<> resolve_local_run(LocalRunResult result, TimePoint deadline = TimePoint::max());
  Task<> send_streamed_reply(TimePoint deadline);
  void retain_portal_results();
  void skip_begin_after_failure(const Outcome& outcome);
  bool is_single_request() const;
  Task<> flush_single_request();
  Task<node::WriteOutcome> write_command();
  Task<> commit_and_wait();
  Task<> wait_and_submit();
  void submit_to_pipeline();
  node::WriteRequest take_write_request();
  void end_transaction(bool is_committed);

  // In transaction_loads.cc.
  Task<sql::LoadPlan> plan_load(sql::Statement copy);
  bool can_extend_load(const sql::LoadDefinition& definition) const;
  std::string find_own_obstacle(const sql::LoadPlan& plan) const;
  StepWait make_step_wait();
  Task<> begin_load(SteppedLoad& steps, const sql::Statement& copy, const sql::LoadPlan& plan);
  void release_unpublished_load();
  Task<sql::PublishLoad> run_load(SteppedLoad& steps, const sql::Statement& copy,
                                  const sql::ParsedStatement& parsed, std::shared_ptr<CopyInput> input,
                                  sql::LoadPlan plan);
  Task<std::optional<sql::PublishLoad>> try_run_load(const sql::Statement& copy,
                                                     const sql::ParsedStatement& parsed,
                                                     std::shared_ptr<CopyInput> input, bool fits_command,
                                                     node::Interrupt interrupt);
  Task<> advance_snapshot(Index index);

  // In transaction_changes.cc.
  void allow_stepped_changes(sql::Statement& statement) const;
  // These two wait for each change that a statement needs, and then try again.
  Task<node::WriteOutcome> execute_write_with_changes(node::WriteRequest request);
  Task<LocalRunResult> run_locally_with_changes(LocalRun run);
  Task<std::optional<sql::ChangeOptions::Outcome>> run_change(sql::NeededChange needed,
                                                              node::Interrupt interrupt);
  Task<node::WriteOutcome> begin_change(sql::BeginChange step, node::Interrupt interrupt);
  Task<std::optional<Error>> wait_for_change(int64_t id, node::Interrupt interrupt);
  Task<> pause_change(Duration duration, node::Interrupt interrupt);
  Task<> replay_block(std::span<const sql::Statement> finished);
  Task<> undo_last_change();
  void submit_undo(int64_t lease_id);
  Task<> wait_for_undos();

  // In transaction_locks.cc.
  void record_locking(const sql::Statement& statement, const sql::ParsedStatement& parsed);
  void choose_implicit_locks(std::string_view text, const sql::ParsedStatement& parsed,
                             LockingStatement& locking);
  void plan_trial(const sql::Statement& statement, const sql::ParsedStatement& parsed,
                  LockingStatement& locking) const;
  uint64_t hash_insert_target(std::string_view text, const LockingStatement& locking) const;
  Task<LocalRunResult> run_after_trial(LocalRun run, LockingStatement locking, node::SnapshotRequest request);
  void keep_recorded_reads(std::vector<sql::Statement> statements);
  void list_updated_rows(const sql::LockProbe& probe);
  Task<LocalRunResult> run_with_locks(LocalRun run, node::SnapshotRequest request);
  Task<LocalRunResult> run_each_statement(const LocalRun& run, node::SnapshotRequest request);
  Task<LocalRunResult> run_locking_statement(LocalRun run, LockingStatement locking,
                                             node::SnapshotRequest request, LocalRunResult& earlier,
                                             std::optional<LocalRunResult> first_result = std::nullopt);
  // Takes the draws of the last attempt, and returns whether they need locks that the block has not asked
  // for.
  bool take_key_draws();
  std::vector<sql::Lock> take_key_locks();
  Task<LocalRunResult> order_keys(LocalRunResult result, node::SnapshotRequest request,
                                  LocalRunResult& earlier);
  std::vector<sql::Lock> list_rewritten_rows() const;
  void record_contention(std::optional<uint64_t> statement_hash, std::vector<sql::Lock> rows,
                         const std::optional<Error>& error);
  Task<LocalRunResult> repeat_statement(const LocalRun& run, const LockingStatement& locking,
                                        node::SnapshotRequest request, const LocalRunResult& previous,
                                        LocalRunResult& earlier);
  Task<> restore_local_transaction(node::SnapshotRequest request, LocalRunResult& earlier);
  Task<LocalRunResult> repeat_with_locks(LocalRunResult failed, node::SnapshotRequest request,
                                         LocalRunResult& earlier);
  Task<LocalRunResult> acquire_locks_for_command();
  Task<node::WriteOutcome> write_locking_command();
  Task<> confirm_transaction_locks();

  SessionContext& context_;
  State state_;
  // Of the changes that the connection has abandoned. Its later statements must not meet their constraints.
  size_t pending_undo_count_ = 0;
  Index undo_index_;
  // The table that the connection's blocks read back after they update it, or empty.
  std::string read_back_table_;
  // The hash_insert_target of the last trial that met a table without keys to lock.
  uint64_t keyless_target_hash_ = 0;
  // Whether the block of the last commit or error had run statements in earlier round trips.
  bool was_block_interactive_ = false;
  bool has_retry_error_ = false;  // See is_retry_error. It is that of the last record_error.
  // Whether the last commit failed in a statement of its block, and not as a whole.
  bool has_failed_before_commit_ = false;
};

}  // namespace quorate::pgwire
