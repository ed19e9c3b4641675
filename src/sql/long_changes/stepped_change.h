// A stepped change is the expensive part of a DDL statement on a large table, done ahead of that statement.
// See journal/schema-changes-in-steps.md.
//
// The statement asks for it (claim_change), and is stopped. Its session then begins the change, waits while
// the master advances it, and runs the transaction again. This time the statement claims the result. Until
// then no query and no catalog shows the change, but every write keeps it right.
#pragma once

#include <span>

#include "dialect/command.h"

namespace quorate::sql {

// The values are part of the database format.
enum class ChangeKind : uint8_t { kIndex, kConstraint, kColumn };

// Equal requests are the same change, so a statement that is retried at another node continues it.
struct ChangeRequest {
  ChangeKind kind{};
  std::string table;
  std::string subject;           // The name of the index, constraint or column, for users.
  std::string definition;        // Only the kind's ChangeHandler interprets it.
  std::string referenced_table;  // Or empty. The change also follows the writes to that table.
  uint64_t semantics_hash = 0;   // From ChangeOptions.

  bool follows_table(std::string_view name) const;
  // Positive.
  int64_t compute_id() const;
};

// For the progress views.
struct ChangeProgress {
  std::string phase = "initializing";
  uint64_t done_count = 0;   // Of rows, in this phase.
  uint64_t total_count = 0;  // 0 if it is unknown.
};

// A row of an internal table.
struct SteppedChange {
  int64_t id = 0;
  ChangeRequest request;
  // Both are of the last session that has begun it. See RenewChange.
  int64_t lease_id = 0;
  uint32_t process_id = 0;
  std::string dependencies;  // From ChangeHandler::describe_dependencies, after its begin.
  int64_t driver_id = 0;     // Only this driver's steps apply.
  uint64_t step_count = 0;   // Of that driver.
  uint64_t renewal_count = 0;
  std::string state;  // The handler's own, such as the key at which a new master resumes.
  ChangeProgress progress;
  bool is_ready = false;
  std::optional<Error> failure;  // If it is set, the change has been undone.
};

// What a session tells a DDL statement, as the setting kChangeOptionsSetting. Without that, the statement
// does all work itself.
struct ChangeOptions {
  // A change that the statement must not ask for again. Without an error, it does the work itself.
  struct Outcome {
    int64_t id = 0;
    std::optional<Error> error;
  };

  uint64_t min_table_bytes = 0;
  // Of the node's libraries. After they have changed, no statement continues a change from before.
  uint64_t semantics_hash = 0;
  uint64_t statement_index = 0;  // In its command, for NeededChange.
  std::vector<Outcome> outcomes;
};
inline constexpr const char* kChangeOptionsSetting = "quorate.change_options";
void set_change_options(Statement& statement, const ChangeOptions& options);
std::optional<ChangeOptions> find_change_options(std::span<const SessionSetting> settings);

struct NeededChange {
  ChangeRequest request;
  bool has_written_table = false;  // The statement's transaction may have, so its rows may differ.
  uint64_t statement_index = 0;    // From ChangeOptions.
};

// The error that stops a statement which needs a change. No client gets it.
Error make_change_needed_error(const NeededChange& needed);
std::optional<NeededChange> find_needed_change(const std::optional<Error>& error);

}  // namespace quorate::sql
