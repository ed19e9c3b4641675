#include "pgwire/session/statement_table.h"

#include <ranges>

#include "base/memory/memory_shares.h"
#include "dialect/syntax_check.h"
#include "dialect/types/conversion.h"
#include "pgwire/protocol/bind_message.h"
#include "pgwire/session/session_statements.h"
#include "sql/request_ids/former_tables.h"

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

// Whether the parameter's type is inferred, and decides how its text is read.
bool has_inferred_conversion(const PreparedStatement& statement, size_t index) {
  const std::vector<sql::Type>& declared_types = statement.declared_types;
  const sql::Type type = statement.description.parameter_types[index];
  return (index >= declared_types.size() || declared_types[index] == sql::Type::kUnknown) &&
         type != sql::Type::kUnknown && (type == sql::Type::kChar || !sql::is_text_type(type));
}

// Whether later executions depend on the schema at the Parse, through the result columns or a parameter's
// type.
bool has_lasting_description(const PreparedStatement& statement) {
  if (!needs_schema(statement.parsed)) return false;
  return !statement.description.columns.empty() ||
         std::ranges::any_of(std::views::iota(size_t{0}, statement.description.parameter_types.size()),
                             [&](size_t index) { return has_inferred_conversion(statement, index); });
}

// Returns `known`, with a declaration for each parameter whose type `current` infers otherwise.
StatementPointer declare_changed_types(const PreparedStatement& known, const PreparedStatement& current) {
  auto statement = std::make_shared<PreparedStatement>(known);
  const std::vector<sql::Type>& types = known.description.parameter_types;
  for (size_t index = 0; index < types.size(); ++index) {
    if (!has_inferred_conversion(known, index) || types[index] == current.description.parameter_types[index])
      continue;
    statement->declared_types.resize(types.size());
    statement->declared_types[index] = types[index];
  }
  return statement;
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
  return {context_.resources.database.get_schema_version(), context_.ddl_count,
          context_.settings.get_values().search_path_hash + (context_.searches_own_schema() ? 1 : 0)};
}

StatementTable::Entry* StatementTable::find(std::string_view name) {
  if (name.empty()) return unnamed_entry_ && !unnamed_entry_->was_skipped() ? &*unnamed_entry_ : nullptr;
  settle_removals();
  const auto entry = entries_.find(absl::string_view(name.data(), name.size()));
  return entry == entries_.end() || entry->second.was_skipped() ? nullptr : &entry->second;
}

Task<> StatementTable::prepare(std::string_view name, std::string_view text,
                               std::vector<sql::Type> declared_types, bool is_parse_message) {
  if (!name.empty() && find(name) != nullptr) {
    throw SqlException(sqlstate::kDuplicatePreparedStatement,
                       fmt::format("prepared statement \"{}\" already exists", name));
  }
  remove(name);
  if (!name.empty()) {
    check_limit(entries_.size() + 1, limits::kMaxPreparedStatementCount, "prepared statement count",
                "kMaxPreparedStatementCount");
  }

  Entry entry{.schema = get_schema_state(), .command_number = context_.command_count};
  entry.statement = co_await describe(text, std::move(declared_types), /*can_postpone=*/is_parse_message);
  if (!name.empty() && has_lasting_description(*entry.statement)) {
    co_await wait_for_current_schema(entry.statement->parsed.kind);
    entry.has_final_types = true;
    if (is_outdated(entry)) {
      entry.schema = get_schema_state();
      entry.statement = co_await describe(text, entry.statement->declared_types, /*can_postpone=*/true);
    }
  }
  if (!name.empty()) entry.sent_columns = std::make_shared<SentColumns>();
  entry.bytes = name.size() + entry.statement->estimate_bytes();
  if (is_parse_message) append_empty_message(context_.get_output(), EmptyMessage::kParseComplete);
  entry.is_skipped = make_skip_flag();
  total_bytes_ += entry.bytes;
  if (name.empty()) {
    unnamed_entry_ = std::move(entry);
  } else {
    entries_.emplace(name, std::move(entry));
  }
}

std::string StatementTable::format_execution(const sql::PrepareDetails& execution) {
  const PreparedStatement& statement = *get_entry(execution.name).statement;
  std::vector<sql::Type> types = statement.description.parameter_types;
  types.resize(std::max<size_t>(types.size(), statement.parsed.parameter_count));
  return sql::substitute_parameters(statement.text, types, execution.arguments);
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

// Whether the Parse belongs to an earlier command whose outcome is not known yet.
bool StatementTable::may_be_skipped(const Entry& entry) const {
  return entry.is_skipped.use_count() > 1 && entry.command_number != context_.command_count;
}

bool StatementTable::needs_validation(const Entry& entry) const {
  return is_outdated(entry) || !entry.statement->is_described || may_be_skipped(entry);
}

Task<> StatementTable::wait_for_current_schema(StatementKind kind) {
  if (transaction_.has_snapshot()) co_return;
  node::SnapshotRequest request = context_.make_snapshot_request();
  request.is_linearizable |= kind != StatementKind::kRead && !context_.settings.get_values().is_read_only();
  co_await context_.client.run_once(std::move(request),
                                    [](node::LocalTransaction& /*transaction*/) { return true; });
}

Task<> StatementTable::use_for_describe(std::string_view name, Use use) {
  const Entry& entry = get_entry(name);
  // The client will encode its values by the described types, so this node's own schema may be too old.
  if (!entry.is_used && !entry.has_final_types && needs_schema(entry.statement->parsed)) {
    co_await wait_for_current_schema(entry.statement->parsed.kind);
    get_entry(name).has_final_types = true;
  }
  co_await validate_and_use(name, std::nullopt, std::move(use));
}

Task<> StatementTable::validate_and_use(std::string_view name, std::optional<MessageReader> bind_message,
                                        Use use) {
  if (may_be_skipped(get_entry(name))) co_await context_.pipeline.wait_until_empty();
  Entry& entry = get_entry(name);
  const StatementPointer known = entry.statement;
  // Without a request ID, its Parse would have failed, and the client would have prepared it again.
  const bool is_provisional =
      known->description_error || (known->description.is_from_former_schema && !entry.has_received_describe);
  const bool is_known_to_client = entry.is_used && known->is_described && !is_provisional;
  const bool can_postpone = bind_message && (is_known_to_client ? known->description.columns.empty()
                                                                : !needs_description(*bind_message, *known));
  if (is_outdated(entry) || (!known->is_described && !can_postpone)) {
    const SchemaState schema = get_schema_state();
    const StatementPointer current = co_await describe(known->text, known->declared_types, can_postpone);
    // Otherwise the parameter types stay as the client knows them.
    if (!is_known_to_client && (name.empty() || !bind_message || !known->is_described || is_provisional)) {
      entry.statement = current;
    } else if (current->is_described && !current->description_error &&
               !current->description.is_from_former_schema) {
      const bool has_other_types = current->description.parameter_types != known->description.parameter_types;
      // Types that were outdated from the start must not convert the values of a new request.
      if (current->description.columns != known->description.columns ||
          (has_other_types && known->description.is_from_former_schema))
        throw_result_type_changed();
      if (entry.has_final_types && has_other_types) entry.statement = declare_changed_types(*known, *current);
    }
    entry.schema = schema;
  }
  entry.is_used = true;
  entry.has_received_describe |= !bind_message;
  use(entry.statement, entry.sent_columns);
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
  if (name.empty()) {
    if (unnamed_entry_) total_bytes_ -= unnamed_entry_->bytes;
    unnamed_entry_.reset();
    return exists;
  }
  const auto entry = entries_.find(absl::string_view(name.data(), name.size()));
  if (entry == entries_.end()) return false;
  total_bytes_ -= entry->second.bytes;
  if (exists && transaction_.has_deferred_work())
    removals_.push_back({entry->first, std::move(entry->second), make_skip_flag()});
  entries_.erase(entry);
  return exists;
}

void StatementTable::remove_named() {
  settle_removals();
  std::vector<std::string> names;
  for (const auto& [name, entry] : entries_) names.push_back(name);
  for (const std::string& name : names) remove(name);
}

std::shared_ptr<bool> StatementTable::make_skip_flag() {
  if (!transaction_.has_deferred_work()) return nullptr;
  auto is_skipped = std::make_shared<bool>(false);
  context_.pipeline.get_open_reply().add_skip_flag(is_skipped);
  return is_skipped;
}

// A flag is final once its reply has been rendered and has released it. That happens in order.
void StatementTable::settle_removals() {
  for (; !removals_.empty() && removals_.front().is_skipped.use_count() == 1; removals_.pop_front()) {
    Removal& removal = removals_.front();
    if (!*removal.is_skipped || removal.entry.was_skipped()) continue;
    Entry& entry = entries_[removal.name];
    if (entry.statement && !entry.was_skipped()) continue;
    total_bytes_ += removal.entry.bytes - entry.bytes;
    entry = std::move(removal.entry);
  }
}

Task<StatementPointer> StatementTable::describe(std::string_view text, std::vector<sql::Type> declared_types,
                                                bool can_postpone) {
  StatementCache& cache = context_.resources.statement_cache;
  const uint64_t schema_version = get_schema_state().schema_version;
  // A description holds for one user and one search path.
  const std::string path_key = context_.has_search_path() ? context_.add_search_path(context_.user) : "";
  const std::string& cache_key = path_key.empty() ? context_.user : path_key;
  const StatementCache::Entry* cached = cache.find(schema_version, cache_key, text, declared_types);
  if (cached != nullptr && !transaction_.has_ddl() && cached->snapshot_index >= context_.ddl_commit_index) {
    check_transaction_accepts(transaction_, cached->statement->parsed.kind);
    context_.client.observe_index(cached->snapshot_index);
    co_return cached->statement;
  }

  sql::check_utf8(text);
  auto statement = std::make_shared<PreparedStatement>();
  statement->text = text;
  statement->declared_types = std::move(declared_types);
  statement->parsed = sql::parse_statement(text, get_memory_shares().max_token_count);
  if (std::holds_alternative<sql::PrepareDetails>(statement->parsed.details))
    throw SqlException(sqlstate::kFeatureNotSupported, "PREPARE and EXECUTE need the simple query protocol");
  check_syntax_if_failed(transaction_, text);
  check_transaction_accepts(transaction_, statement->parsed.kind);

  if (statement->parsed.creates_temporary_object) context_.reserve_temporary_schema();
  std::optional<Index> snapshot_index;
  statement->is_described = true;
  if (const auto* cursor = std::get_if<sql::CursorDetails>(&statement->parsed.details)) {
    const StatementPointer query =
        co_await describe(cursor->query, statement->declared_types, /*can_postpone=*/false);
    statement->description.parameter_types = query->description.parameter_types;
  } else if (const auto* fetch = std::get_if<sql::FetchDetails>(&statement->parsed.details)) {
    const Cursor* source =
        statement->parsed.verb == "FETCH" ? context_.portals.find_cursor(fetch->name) : nullptr;
    if (source != nullptr) statement->description.columns = source->get_columns();
  } else if (!needs_schema(statement->parsed)) {
    statement->description = describe_session_statement(context_, statement->parsed);
  } else if (can_postpone && transaction_.has_ddl() && transaction_.has_deferred_statements()) {
    // Running them here would expose a batch that arrives whole to 40001.
    statement->is_described = false;
  } else {
    if (transaction_.has_ddl()) co_await transaction_.finish_deferred_work();
    try {
      if (transaction_.has_ddl()) {
        statement->description = co_await transaction_.describe_statement(*statement);
      } else {
        snapshot_index = co_await describe_on_snapshot(*statement);
      }
    } catch (const SqlException& exception) {
      // A retry gets its first result even after its table or procedure was dropped, so execution decides.
      if (!statement->parsed.request_id || !sql::may_be_schema_error(exception.get_error())) throw;
      statement->description_error = exception.get_error();
    }
  }
  merge_declared_types(*statement);
  const StatementKind kind = statement->parsed.kind;
  if (kind == StatementKind::kBegin || kind == StatementKind::kCommit) snapshot_index = Index();
  if (snapshot_index && !statement->description.is_from_former_schema)
    cache.insert(schema_version, cache_key, {statement, *snapshot_index});
  co_return statement;
}

Task<Index> StatementTable::describe_on_snapshot(PreparedStatement& statement) {
  const auto describe_statement = [user = context_.user, text = context_.add_search_path(statement.text),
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
  if (!described || described->first.is_from_former_schema) {
    // This node may not have applied the schema change that the statement needs.
    co_await context_.pipeline.wait_for_writes();
    request = context_.make_snapshot_request();
    described = co_await context_.client.run_once(request, describe_statement);
  }
  statement.description = std::move(described->first);
  co_return described->second;
}

}  // namespace quorate::pgwire
