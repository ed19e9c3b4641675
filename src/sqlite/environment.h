#pragma once

#include <absl/functional/function_ref.h>

#include "base/memory/memory_shares.h"
#include "dialect/command.h"
#include "dialect/lock.h"
#include "storage/records/record_store.h"

namespace quorate::sql {

class LockProbe;
class UpdatedRows;
struct ClusterActivity;
struct CurrentPrivileges;
struct SessionActivity;

struct SequenceRange {
  int64_t first = 0;
  int64_t last = 0;
};

// What a cache of sequence values must know about the key of a SERIAL or identity column.
struct KeyDraw {
  bool is_small = false;  // It is a SMALLINT, so the cache must waste few values.
  bool follows_query =
      false;  // The block has queried its table, so it must exceed every key in the snapshot.
};

// Everything that an execution takes from outside the pages. The master logs the answers in call
// order and followers replay them, so the sequence of calls must be deterministic, except for
// check_interrupt. An exception from any method ends the execution, and the executor rethrows it.
class Environment {
 public:
  virtual ~Environment() = default;

  // Each is called at most once a command, and only if the command needs it.
  virtual int64_t get_time_us() = 0;
  virtual RandomSeed get_random_seed() = 0;
  // The present time, if get_time_us is the start of an interactive block.
  virtual std::optional<int64_t> find_statement_time_us() { return std::nullopt; }

  // Returns a positive value that the sequence `name` has not returned before. A new one starts at 1.
  virtual int64_t draw_sequence_value(std::string_view name) = 0;
  // The same for a key, whose order matters.
  virtual int64_t draw_key(std::string_view name, KeyDraw /*draw*/) { return draw_sequence_value(name); }
  // Makes the next draw exceed every value that any node has drawn. Returns the last run of consecutive
  // values that was cached. Only a transaction block's Environment has a cache.
  virtual SequenceRange discard_cached_values(std::string_view /*name*/) { return {}; }

  // These do not see the execution's own record writes.
  virtual std::optional<std::string> read_record(std::string_view key) = 0;
  // `begin` and `end` share their first byte.
  virtual std::vector<storage::Record> scan_records(std::string_view begin, std::string_view end,
                                                    size_t max_count) = 0;

  // For a result that may differ between nodes. The master logs it, and followers do not call `compute`.
  virtual std::string get_master_answer(absl::FunctionRef<std::string()> compute) { return compute(); }

  // Null unless the running statement is on its client's node, and may take locks.
  virtual LockProbe* find_lock_probe() { return nullptr; }
  // Unless it is null, the executor reports the transaction's rows to it.
  virtual UpdatedRows* find_updated_rows() { return nullptr; }

  // Null except on a client's node. The result lasts as long as the statement. Both wait for other nodes.
  virtual const ClusterActivity* find_activity() { return nullptr; }
  // Cancels or terminates `session`. Returns false if it is gone.
  virtual bool signal_session(const SessionActivity& /*session*/, bool /*terminates*/) { return false; }

  // Those of the user of a block on its client's node, if the schema has changed since its snapshot.
  virtual std::shared_ptr<const CurrentPrivileges> find_current_privileges() { return nullptr; }

  // Whether the execution is a read or a block on its client's node.
  virtual bool is_local() const { return false; }
  // Called when a local query's rows fill a batch of `batch_bytes`. If it returns true, the query is
  // suspended: see Executor::detach_query.
  virtual bool try_begin_stream(size_t /*batch_bytes*/) { return false; }

  // Called every few thousand virtual machine steps. Throws SqlException to stop the execution.
  virtual void check_interrupt() = 0;

  // Whether the execution is the master's, which may still reject the command for a reason of its own.
  virtual bool is_first_execution() const { return false; }

  // Whether the execution repeats a log entry, whose expectations the master has checked.
  virtual bool is_log_replay() const { return false; }
  // On a client's node: PageReadSet::layout_id.
  virtual std::optional<uint64_t> find_layout_id() { return std::nullopt; }
  // On the master: if the execution's snapshot has the same schema and the same contents of these pages,
  // counts them as read, and returns true.
  virtual bool try_adopt_reads(const PageReadSet& /*read_set*/) { return false; }

  // An import creates tables in any order, and its definitions were written for SQLite.
  virtual bool is_import() const { return false; }

  // Past it the execution is stopped with 54000. A follower must finish what the master finished, so it
  // returns SIZE_MAX, which also lifts the limit on temporary files.
  virtual size_t get_max_working_memory_bytes() const { return get_memory_shares().max_working_bytes; }
};

}  // namespace quorate::sql
