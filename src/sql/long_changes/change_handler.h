// What each ChangeKind implements. See stepped_change.h.
#pragma once

#include <absl/functional/function_ref.h>

#include "sql/long_changes/stepped_change.h"
#include "sql/transaction_context.h"

namespace quorate::sql {

// Serves ChangeHandler::drive_change, on a thread of the master. Every method blocks. Once the change has
// ended or the master has moved, each throws an exception that the handler must let pass.
class ChangeDriver {
 public:
  virtual ~ChangeDriver() = default;

  // As it was when this driver took over. No earlier driver's step applies later.
  virtual const SteppedChange& get_change() const = 0;

  // Calls `read` on a new committed snapshot, which has the change and all steps up to the last
  // wait_for_steps. After a transient error it is called again, so it must leave
  // no partial effect.
  virtual void read_snapshot(absl::FunctionRef<void(TransactionContext&, const SteppedChange&)> read) = 0;

  // How long one `read` should take. A shorter scan would keep restarting the read-ahead, and fill the cache
  // with the table's pages.
  virtual Duration get_snapshot_duration() const { return std::chrono::milliseconds(500); }

  // Logs a call of ChangeHandler::apply_step. Steps apply in order and exactly once, and several are in
  // flight. It paces them, so that other commands stay fast. `unit_count` measures the step's work, in rows.
  virtual void submit_step(std::string payload, size_t unit_count) = 0;
  // How many units the next step should have, to take under 2 ms.
  virtual size_t get_step_unit_count() const = 0;
  virtual void wait_for_steps() = 0;

  // Names a connected node whose functions may give other results than the master's. Empty if there is none.
  virtual std::string describe_peer_with_other_libraries() const { return {}; }

  // Call it now and then during long work that uses no other method.
  virtual void check_interrupt() const = 0;

  // It reaches the progress views with the next step, or within a second.
  virtual void report_progress(ChangeProgress progress) = 0;
};

// Stateless. Apart from drive_change, the methods run on every node, and must be deterministic.
class ChangeHandler {
 public:
  virtual ~ChangeHandler() = default;

  // Makes all later writes keep the change right. It runs on the committed schema, inside
  // Connection::run_as_ddl, and may set `change.state`. If it throws SqlException, as for a column that only
  // the statement's own transaction has, the statement does the work itself.
  virtual void begin_change(TransactionContext& context, SteppedChange& change) const = 0;

  // Does the work, from `get_change().state` on. If it returns, the change becomes ready. A SqlException,
  // also from apply_step, undoes it and becomes the statement's error.
  virtual void drive_change(ChangeDriver& driver) const = 0;

  // One short low-priority command. It may set `change.state`.
  virtual void apply_step(TransactionContext& context, SteppedChange& change,
                          std::string_view payload) const = 0;

  // Removes whatever remains of begin_change and the steps, inside Connection::run_as_ddl. The table may have
  // been altered or dropped.
  virtual void undo_change(TransactionContext& context, const SteppedChange& change) const = 0;

  // A description of the definitions that the change relies on. If another DDL statement changes it, the
  // change is undone, and its statement starts again. The table may have been dropped.
  virtual std::string describe_dependencies(TransactionContext& context,
                                            const SteppedChange& change) const = 0;
};

const ChangeHandler& get_change_handler(ChangeKind kind);

}  // namespace quorate::sql
