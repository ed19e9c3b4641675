// A command and its result. Both are encoded into the log with base/codec.h.
#pragma once

#include <array>
#include <optional>
#include <string>
#include <vector>

#include "base/codec.h"
#include "base/error.h"
#include "base/types.h"
#include "dialect/drawn_values.h"
#include "dialect/types/value.h"

namespace quorate {
class MemoryLease;
}  // namespace quorate

namespace quorate::sql {

class ResultStream;
class StreamDigest;

using Digest = std::array<uint8_t, 16>;
using RandomSeed = std::array<uint8_t, 32>;

struct SequenceValue {
  std::string sequence_name;
  int64_t value = 0;
};

// The key of the record that holds the last value drawn from the counter `name`.
inline std::string make_sequence_key(std::string_view name) {
  return 's' + std::string(name);
}

// All pages that a query has read, on the committed snapshot of `index`, at a node with that page layout.
struct PageReadSet {
  uint64_t layout_id = 0;
  Index index;
  std::vector<uint32_t> pages;
};

// What a statement of an interactive block consumed and returned on the client's node. The master
// executes it with the same inputs, and another result gives 40001.
struct Expectation {
  std::optional<int64_t> time_us;
  std::optional<RandomSeed> random_seed;
  std::vector<SequenceValue> sequence_values;
  // Of the result or the error. All zeros if the node stopped the statement, as on a timeout: the client
  // learned nothing from it, so the master skips it.
  Digest result_digest{};
  std::optional<int64_t> statement_time_us;
  // It has succeeded, and has read only pages. So only the master needs to repeat it.
  bool is_pure_read = false;
  // Of a pure read before the block's first write. If these pages are unchanged, the master skips it too.
  std::optional<PageReadSet> read_set;
  // Unless it is 0, the result had a stream, and `result_digest` covers this many batches.
  uint64_t streamed_batch_count = 0;
  Unencoded<std::shared_ptr<const StreamDigest>>
      stream_digest;  // On the client's node, it has their newest values.
};

struct SessionSetting {
  std::string name;
  std::string value;

  bool operator==(const SessionSetting&) const = default;
};

// Properties of the session that Statement::settings carries beside the real settings.
inline constexpr const char* kDatabaseSetting = "quorate.database";
inline constexpr const char* kTemporarySchemaSetting = "quorate.temporary_schema";
// Present if the session has applied ParsedStatement::setting_changes.
inline constexpr const char* kAppliedChangesSetting = "quorate.has_applied_changes";
inline constexpr const char* kProcessIdSetting = "quorate.backend_pid";
inline constexpr const char* kDrawnValuesSetting = "quorate.drawn_values";  // See DrawnValues::format_text.

struct Statement {
  std::string text;  // One statement as the client wrote it, with its options clause.
  // As declared by the client. A missing or kUnknown type is inferred.
  std::vector<Type> parameter_types;
  // The executor converts each to its declared or inferred type, so text is always acceptable.
  std::vector<Value> parameters;
  std::string copy_data;  // The input of COPY FROM STDIN.
  std::optional<Expectation> expectation;
  std::string time_zone;                 // The session's TimeZone setting, or empty for UTC.
  Unencoded<bool> is_read_only;          // Whether a write must fail when it runs on the client's node.
  std::vector<SessionSetting> settings;  // Empty unless ParsedStatement::reads_settings.
  std::string step;  // Empty, or an encoded Step. No client can set it. See sql/long_changes/steps.h.
};

// One write transaction.
struct Command {
  std::string user;
  std::vector<Statement> statements;
  bool is_block = false;         // Form 3, even if it has one statement.
  std::string block_request_id;  // From SET LOCAL quorate.request_id, or empty.
  // User::generation at the client's login.
  std::optional<int64_t> user_generation = 0;
  uint32_t block_request_index = 0;  // The number of statements that preceded `block_request_id`.
};

struct StatementResult {
  std::string tag;  // Of CommandComplete, such as "INSERT 0 1".
  std::vector<Column> columns;
  std::vector<Value> values;  // Row-major.
  // Of a large result: its part of the working memory pool, which lasts as long as the result.
  Unencoded<std::shared_ptr<MemoryLease>> lease;
  Unencoded<bool> is_repeated{};  // It is the recorded result of an earlier attempt with its request ID.
  // If it is set, more rows may follow `values`, and `tag` does not count them.
  Unencoded<std::shared_ptr<ResultStream>> stream;
  Unencoded<Duration> step_duration{};    // How long a Statement::step took on this node.
  Unencoded<DrawnValues> drawn_values{};  // By its transaction so far.
};

// With an error, nothing took effect, and `statements` holds the results before the failing statement.
struct CommandResult {
  std::vector<StatementResult> statements;
  std::optional<Error> error;
  // Whether it wrote no record. If it has a request ID and no error, it was a retry, and changed nothing.
  Unencoded<bool> has_no_record_writes{};
};

struct StatementDescription {
  std::vector<Type> parameter_types;
  std::vector<Column> columns;
  bool is_from_former_schema =
      false;  // The statement does not fit the current one, so only a retry can succeed.
};

}  // namespace quorate::sql
