// Statements and portals, as the extended query protocol defines them.
#pragma once

#include <memory>

#include "dialect/syntax/statement.h"
#include "dialect/types/interval_style.h"
#include "pgwire/protocol/backend_messages.h"

namespace quorate::pgwire {

// Immutable, and shared between the connections of a thread.
struct PreparedStatement {
  std::string text;
  std::vector<sql::Type> declared_types;
  sql::ParsedStatement parsed;
  // False in a simple query, and while deferred schema changes precede it. `description` then has only the
  // declared types.
  bool is_described = false;
  sql::StatementDescription description;
  std::optional<Error> description_error;  // Why a statement with a request ID has no description.

  size_t estimate_bytes() const;
};

using StatementPointer = std::shared_ptr<const PreparedStatement>;

// The last RowDescription or NoData that was sent for a named statement or one of its portals. pgJDBC decodes
// all later executions with it.
using SentColumns = std::optional<std::vector<sql::Column>>;

struct Portal {
  StatementPointer statement;
  std::shared_ptr<SentColumns> sent_columns;  // Null unless `statement` is named.
  std::vector<sql::Value> parameters;         // Moved out by the first Execute.
  Formats result_formats;
  // With these, binary values keep their meaning if the schema changes. Empty for the statement's own.
  std::vector<sql::Type> declared_types;
  // Of a statement in a simple query: the number of characters before it.
  std::optional<uint32_t> query_offset;
  bool has_started = false;
  bool has_received_describe = false;
  bool has_received_execute = false;  // A cursor's query may start before that.
  bool is_query_skipped = false;      // An empty statement has replaced it, and gives `result`.
  uint64_t bind_number = 0;           // See PortalTable::get_bind_count.
  std::string time_zone;  // SettingValues::time_zone at the first Execute, for rendering the rows.
  sql::IntervalStyle interval_style = sql::IntervalStyle::kPostgres;  // Likewise.

  // The rest changes as replies are rendered.
  std::optional<sql::StatementResult> result;
  std::shared_ptr<const Error> query_error;  // Of a cursor whose query ran before its first Execute.
  bool shows_commit_index = false;           // The one value of `result` is filled in at that time.
  bool is_described_from_result = false;     // Otherwise the client expects the statement's columns.
  size_t sent_row_count = 0;
  size_t estimated_bytes = 0;  // Of `parameters`, and later of `result`.

  bool has_stream() const { return result && result->stream.value; }
  // The columns that the client knows from an earlier Describe, if it has sent none for this portal.
  const std::vector<sql::Column>* find_cached_columns() const {
    return !has_received_describe && sent_columns && *sent_columns ? &**sent_columns : nullptr;
  }
};

// Memory estimates, for the limits.
size_t estimate_bytes(const std::vector<sql::Value>& values);
size_t estimate_bytes(const sql::Statement& statement);

struct ResultSize {
  size_t value_bytes = 0;  // As limits::kMaxResultBytes counts them.
  size_t memory_bytes = 0;
};

// Appends to `result` and adds to `size`. Throws SqlException past limits::kMaxResultBytes or the working
// memory.
void add_statement_result(sql::CommandResult& result, sql::StatementResult statement, ResultSize& size);

// Whether the executor runs statements of this kind. The session runs the others.
bool is_executor_statement(sql::StatementKind kind);
bool is_savepoint_statement(sql::StatementKind kind);

}  // namespace quorate::pgwire
