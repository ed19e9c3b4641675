#include "pgwire/session/statement_table.h"

#include "base/memory/memory_shares.h"
#include "dialect/syntax_check.h"
#include "pgwire/session/session_statements.h"

namespace quorate::pgwire {
namespace {

using sql::StatementKind;

bool needs_schema(const sql::ParsedStatement& parsed) {
  const StatementKind kind = parsed.kind;
  // The query of CREATE TABLE AS may have parameters.
  if (kind == StatementKind::kDdl) return parsed.parameter_count != 0 && parsed.verb == "CREATE TABLE";
  return kind == StatementKind::kRead || kind == StatementKind::kWrite || kind == StatementKind::kCall;
}

// A declared type overrides the inferred one, and the client may declare parameters that it does not use.
void merge_declared_types(PreparedStatement& statement) {
  std::vector<sql::Type>& types = statement.description.parameter_types;
  const std::vector<sql::Type>& declared_types = statement.declared_types;
  types.resize(std::max<size_t>(statement.parsed.parameter_count, declared_types.size()));
  for (size_t index = 0; index < declared_types.size(); ++index) {
    if (declared_types[index] != sql::Type::kUnknown) types[index] = declared_types[index];
  }
}

}  // namespace

void check_syntax_if_failed(const Transaction& transaction, std::string_view text) {
  if (transaction.get_status() == TransactionStatus::kFailed) sql::check_syntax(text);
}

void check_transaction_accepts(const Transaction& transaction, StatementKind kind) {
  if (transaction.get_status() != TransactionStatus::kFailed || kind == StatementKind::kEmpty ||
      kind == StatementKind::kCommit || kind == StatementKind::kRollback ||
      kind == StatementKind::kRollbackTo) {
    return;
  }
  throw SqlException(sqlstate::kInFailedSqlTransaction,
                     "current transaction is aborted, commands ignored until end of transaction block");
}

void StatementTable::throw_missing(std::string_view name) {
  throw SqlException(sqlstate::kInvalidSqlStatementName,
                     fmt::format("prepared statement \"{}\" does not exist", name));
}

StatementTable::SchemaState StatementTable::get_schema_state() const {
  return {context_.resources.database.get_schema_version(), context_.ddl_count};
}

StatementTable::Entry* StatementTable::find(std::string_view name) {
  const auto entry = entries_.find(name);
  const bool exists = entry != entries_.end() && !(entry->second.is_skipped && *entry->second.is_skipped);
  return exists ? &entry->second : nullptr;
}

Task<> StatementTable::prepare(std::string_view name, std::string_view text,
                               std::vector<sql::Type> declared_types) {
  if (!name.empty() && find(name) != nullptr) {
    throw SqlException(sqlstate::kDuplicatePreparedStatement,
                       fmt::format("prepared statement \"{}\" already exists", name));
  }
  remove(name);
  if (!name.empty()) {
    check_limit(entries_.size() - entries_.count("") + 1, limits::kMaxPreparedStatementCount,
                "prepared statement count", "kMaxPreparedStatementCount");
  }

  Entry entry{.schema = get_schema_state()};
  entry.statement = co_await describe(text, std::move(declared_types));
  entry.bytes = name.size() + entry.statement->estimate_bytes();
  if (!name.empty() && transaction_.has_deferred_work()) {
    entry.is_skipped = std::make_shared<bool>(false);
  }
  append_empty_message(context_.get_output(), EmptyMessage::kParseComplete);
  if (entry.is_skipped) context_.pipeline.get_open_reply().add_skip_flag(entry.is_skipped);
  total_bytes_ += entry.bytes;
  entries_.emplace(name, std::move(entry));
}

StatementTable::Entry& StatementTable::get_entry(std::string_view name) {
  Entry* entry = find(name);
  if (entry == nullptr) throw_missing(name);
  check_transaction_accepts(transaction_, entry->statement->parsed.kind);
  return *entry;
}

bool StatementTable::is_outdated(const Entry& entry) const {
  return entry.schema != get_schema_state() && needs_schema(entry.statement->parsed);
}

Task<> StatementTable::validate_and_use(Entry& entry, bool is_unnamed,
                                        Callback<const StatementPointer&> use) {
  const SchemaState schema = get_schema_state();
  const PreparedStatement& statement = *entry.statement;
  // The parameter types stay as the client knows them.
  const StatementPointer current = co_await describe(statement.text, statement.declared_types);
  if (is_unnamed && !entry.is_used) {
    entry.statement = current;  // The schema has changed between the Parse and the Bind of one execution.
  } else if (!current->description_error && current->description.columns != statement.description.columns) {
    throw_result_type_changed();
  }
  entry.schema = schema;
  entry.is_used = true;
  use(entry.statement);
}

Task<size_t> StatementTable::count_copy_columns(PreparedStatement statement) {
  if (transaction_.has_ddl()) {
    statement.description = co_await transaction_.describe_statement(statement);
  } else {
    co_await describe_on_snapshot(statement);
  }
  co_return statement.description.columns.size();
}

bool StatementTable::remove(std::string_view name) {
  const bool exists = find(name) != nullptr;
  if (const auto entry = entries_.find(name); entry != entries_.end()) {
    total_bytes_ -= entry->second.bytes;
    entries_.erase(entry);
  }
  return exists;
}

void StatementTable::remove_named() {
  entries_.erase(entries_.upper_bound(""), entries_.end());
  total_bytes_ = entries_.empty() ? 0 : entries_.begin()->second.bytes;
}

Task<StatementPointer> StatementTable::describe(std::string_view text,
                                                std::vector<sql::Type> declared_types) {
  StatementCache& cache = context_.resources.statement_cache;
  const uint64_t schema_version = get_schema_state().schema_version;
  const StatementCache::Entry* cached = cache.find(schema_version, context_.user, text, declared_types);
  if (cached != nullptr && !transaction_.has_ddl() && cached->snapshot_index >= context_.ddl_commit_index) {
    check_transaction_accepts(transaction_, cached->statement->parsed.kind);
    co_return cached->statement;
  }

  sql::check_utf8(text);
  auto statement = std::make_shared<PreparedStatement>();
  statement->text = text;
  statement->declared_types = std::move(declared_types);
  statement->parsed = sql::parse_statement(text, get_memory_shares().max_token_count);
  check_syntax_if_failed(transaction_, text);
  check_transaction_accepts(transaction_, statement->parsed.kind);

  std::optional<Index> snapshot_index;
  if (!needs_schema(statement->parsed)) {
    statement->description = describe_session_statement(context_, statement->parsed);
  } else if (transaction_.has_ddl()) {
    statement->description = co_await transaction_.describe_statement(*statement);
  } else {
    try {
      snapshot_index = co_await describe_on_snapshot(*statement);
    } catch (const SqlException& exception) {
      // A retry gets its first result even after its table or procedure was dropped, so execution decides.
      if (!statement->parsed.request_id || !exception.get_error().sqlstate.starts_with("42")) throw;
      statement->description_error = exception.get_error();
    }
  }
  merge_declared_types(*statement);
  if (snapshot_index) cache.insert(schema_version, context_.user, {statement, *snapshot_index});
  co_return statement;
}

Task<Index> StatementTable::describe_on_snapshot(PreparedStatement& statement) {
  const auto describe_statement = [user = context_.user, text = statement.text,
                                   types = statement.declared_types](node::LocalTransaction& transaction) {
    return std::pair(transaction.describe(user, text, types), transaction.get_commit_index());
  };
  std::optional<std::pair<sql::StatementDescription, Index>> described;
  node::SnapshotRequest request = context_.make_local_snapshot_request();
  try {
    described = co_await context_.client.run_once(request, describe_statement);
  } catch (const SqlException& exception) {
    if (exception.get_error().sqlstate == sqlstate::kQueryCanceled) throw;
  }
  if (!described) {
    // This node may not have applied the schema change that the statement needs.
    co_await context_.pipeline.wait_for_writes();
    request = context_.make_snapshot_request();
    described = co_await context_.client.run_once(request, describe_statement);
  }
  statement.description = std::move(described->first);
  co_return described->second;
}

}  // namespace quorate::pgwire
