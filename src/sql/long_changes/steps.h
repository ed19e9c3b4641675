// The steps of changes that are too large for one command. Each is a statement with Statement::step, and
// mostly a command of its own. See journal/large-loads.md.
//
// A load inserts the rows of one COPY into forks of the trees that it writes, and PublishLoad makes those the
// real trees. Meanwhile its locks make other writes to these tables wait.
#pragma once

#include "sql/long_changes/stepped_change.h"

namespace quorate::sql {

// Positive, and drawn at random by the client's node.
using LoadId = int64_t;

// Each stops the writes that the ones before it stop.
enum class TableLockMode : uint8_t {
  kPrimaryKeys,  // Deletes, and updates of the primary key.
  kRows,         // All updates.
  kContents,     // Inserts.
  kFork,         // The load writes the table.
};

struct TableLock {
  std::string table;  // In lower case.
  TableLockMode mode{};

  bool operator==(const TableLock&) const = default;
};

// A sequence that the client's block has restarted, and restarts again at its commit. See SequenceState.
struct RestartedSequence {
  std::string first_counter;
  std::string counter;
  int64_t offset = 0;
};

// A RestartedSequence::first_counter. The client's block has no counter for the AUTOINCREMENT key of the
// table.
inline constexpr const char* kAutoincrementCounter = "sqlite_sequence";

struct LoadDefinition {
  std::string table;  // In lower case.
  std::vector<TableLock> locks;
  Digest schema_digest{};     // Of the locked tables' definitions, with their enums and sequence options.
  bool starts_empty = false;  // The client's block has emptied `table`, and does so again at its commit.
  std::vector<RestartedSequence> restarted_sequences;

  bool lacks_autoincrement_counter() const {
    return std::ranges::count(restarted_sequences, kAutoincrementCounter,
                              &RestartedSequence::first_counter) != 0;
  }
};

struct LoadPlan {
  LoadDefinition definition;
  std::vector<Column> columns;
  std::string obstacle;           // Why the COPY cannot run in steps, if it cannot.
  bool has_deferred_key = false;  // The steps check it early.
  std::vector<LoadId> unpublished_load_ids;
  std::vector<LoadId> violated_load_ids;  // See LoadLocks::get_violated_ids.
};

// These have the text of the COPY.

// A read on the client's node, in its block. Its result is a LoadPlan. It checks the user's privileges, and
// gives 22023 if the block sees a record of the request ID.
struct PlanLoad {};
// Takes the locks, and waits for those of other loads. Its result, like that of the next two, is a
// LoadProgress.
struct BeginLoad {
  LoadId id = 0;
  LoadDefinition definition;
  std::vector<LoadId> earlier_ids;  // Those that the client's block has published.
};
// Steps take effect in the order of their numbers, from 0. A repeated one does nothing, and an early one
// fails. In Statement::step, the time for statement_timestamp() follows it, except in a log of release 0.4.0.
struct LoadRows {
  LoadId id = 0;
  uint64_t step_number = 0;
  int64_t time_us = 0;    // For now().
  std::string_view rows;  // From append_load_row.
};
// Checks the foreign keys of some more rows, in a table that refers to itself.
struct CheckLoadKeys {
  LoadId id = 0;
  uint64_t step_number = 0;
};
// Stands for the COPY in its transaction. Statement::copy_data is a digest of the data, for a request ID.
struct PublishLoad {
  // 0 for a failure, and for a COPY whose load the next statement has extended. That one publishes the rows
  // of both, and this one only has its tag and its request ID.
  LoadId id = 0;
  uint64_t step_count = 0;
  uint64_t row_count = 0;
  std::optional<Error> failure;  // The statement fails with it, which a request ID may then record.
};

// Stands for a COPY whose request ID has a record, and which is too large for a command. It has
// Statement::copy_data like PublishLoad.
struct RepeatCopy {
  // The Fingerprint that the COPY has as one command, unless it is too large for that on any node.
  std::optional<std::array<uint8_t, 6>> command_fingerprint;
};

// The rest have no text.

// Begins a stepped change, or joins an equal one. Its result is whether it has joined a ready one.
struct BeginChange {
  ChangeRequest request;
  int64_t lease_id = 0;
  uint32_t process_id = 0;
  bool may_wait = true;  // For a load of the table. Otherwise that gives 40001.
};
// The next three are a driver's. Their result is false if its change has ended, or has another driver.
struct TakeOverChange {
  int64_t id = 0;
  int64_t driver_id = 0;
};
// A repeated one does nothing, and so does an early one, whose result is false.
struct AdvanceChange {
  int64_t id = 0;
  int64_t driver_id = 0;
  uint64_t step_number = 0;
  ChangeProgress progress;
  bool is_last = false;
  std::optional<std::string_view> payload;  // For ChangeHandler::apply_step.
};
struct FailChange {
  int64_t id = 0;
  int64_t driver_id = 0;
  Error error;
};
// These concern a load or a stepped change, and do nothing if that has ended. A load's lease has its ID. The
// master aborts whatever has not been renewed for some time.
struct RenewChange {
  int64_t lease_id = 0;
};
struct AbortChange {
  int64_t lease_id = 0;
};
// Frees some of the pages that ended loads have left.
struct FreeGarbage {
  std::vector<uint32_t> unreadable_pages;  // Ascending. No node has them intact.
};
// A read. Its result is a PendingChanges.
struct ListPendingChanges {};

using Step = std::variant<PlanLoad, BeginLoad, LoadRows, CheckLoadKeys, PublishLoad, RenewChange, AbortChange,
                          FreeGarbage, ListPendingChanges, BeginChange, TakeOverChange, AdvanceChange,
                          FailChange, RepeatCopy>;

struct LoadProgress {
  uint64_t row_count = 0;  // Of all steps.
  bool has_unchecked_keys = false;
};

struct PendingChanges {
  struct Lease {
    int64_t id = 0;
    uint64_t activity_count = 0;  // Rises with each renewal, and with each step of a load.
  };

  std::vector<Lease> leases;
  std::vector<int64_t> unfinished_ids;  // Of the stepped changes that need a driver.
  bool has_garbage = false;
};

// `line_count` is the difference between the numbers of the row's line and that of the step's previous row.
inline void append_load_row(std::string& rows, uint64_t line_count, std::span<const Value> values) {
  encode_to(rows, line_count);
  for (const Value& value : values) encode_to(rows, value);
}

inline Statement make_step_statement(const Step& step, Statement statement = {}) {
  statement.step = encode(step);
  return statement;
}

template <typename Result>
Result decode_step_result(const StatementResult& result) {
  return decode<Result>(std::get<Blob>(result.values.at(0)).bytes);
}

// Whether it is a step that stands for no COPY. Such a step is short by design, and has no request ID of its
// own.
inline bool is_intermediate_step(const Statement& statement) {
  return !statement.step.empty() && statement.copy_data.empty();
}

// The load that `statement` publishes, or 0.
inline LoadId find_published_id(const Statement& statement) {
  if (statement.step.empty() || is_intermediate_step(statement)) return 0;
  const Step step = decode<Step>(statement.step);
  const auto* publication = std::get_if<PublishLoad>(&step);
  return publication != nullptr ? publication->id : 0;
}

}  // namespace quorate::sql
