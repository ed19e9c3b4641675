#pragma once

#include "sql/long_changes/change_handler.h"
#include "sql/long_changes/key_scan.h"

namespace quorate::sql {

// A hidden table of row keys, and the hidden triggers that fill it during a stepped change. They refuse no
// write, so a change that fails or is cancelled has had no effect. Call the methods that change the schema
// inside Connection::run_as_ddl.
class RowTracker {
 public:
  // `key` is from find_row_key.
  RowTracker(Connection& connection, int64_t change_id, std::span<const std::string> key);

  void create_table();
  // `event` is such as "UPDATE OF a". `body` is statements that each end in a semicolon.
  void add_trigger(const std::string& table, std::string_view event, std::string_view body);
  // Drops whatever exists of the table and the triggers.
  static void drop_objects(TransactionContext& context, int64_t change_id);

  // A statement for a trigger's body. It records the key of each row that `query` returns.
  std::string format_insert(std::string_view query) const;
  // Passes `process` a condition that selects up to `max_count` recorded rows of the tracked table, and its
  // parameters. Then it forgets those keys.
  void remove_keys(size_t max_count, absl::FunctionRef<void(const std::string&, const Row&)> process) const;

 private:
  Connection& connection_;
  const std::string name_;
  const std::vector<std::string> key_;
  std::vector<std::string> columns_;
  int trigger_count_ = 0;
};

// The payload of a step of a change that has a RowTracker: how many rows to process, or the position of a
// scan that the master has made by itself.
using TrackerStep = std::variant<uint64_t, KeyScan>;

// Submits a step with as many rows as fit, and returns that number.
uint64_t submit_row_count(ChangeDriver& driver);
// Submits such steps, each of which must call RowTracker::remove_keys, until few enough keys are left to the
// statement.
void drain_recorded_rows(ChangeDriver& driver, const std::string& phase);

// Changes if `table`, its row key or one of `columns` is dropped, renamed or replaced.
std::string describe_tracked_columns(TransactionContext& context, const std::string& table,
                                     std::span<const std::string> columns);

// Whether `translation` needs the session of its statement, or has an effect that outlasts a failed change.
bool needs_session(std::string_view translation);

// The labels of the enums that the translated `text` names, in their order. The steps see the committed
// ones, and would sort a label that only the statement's transaction has last.
std::string describe_named_enums(SchemaCache& schema, std::string_view text);

// For ChangeHandler::describe_dependencies. It names no column, so undo_table_changes for one column spares
// it.
std::string hash_description(std::string_view description);

// Throws unless the committed definitions are those that the change's statement saw.
void check_same_description(std::string_view committed, std::string_view requested);

}  // namespace quorate::sql
