#include "pgwire/session/portal_runner.h"

#include <absl/cleanup/cleanup.h>

#include "dialect/syntax/table_names.h"
#include "execution/interrupt_errors.h"
#include "pgwire/auth/nested_password.h"
#include "pgwire/protocol/message_reader.h"
#include "pgwire/session/cluster_functions.h"
#include "pgwire/session/session_statements.h"
#include "sql/request_ids/request_text.h"

namespace quorate::pgwire {
namespace {

using sql::StatementKind;

bool has_password(const sql::ParsedStatement& parsed) {
  const auto* user = std::get_if<sql::UserDetails>(&parsed.details);
  return user != nullptr && user->password;
}

// Whether a session statement may act before the deferred statements ahead of it have an outcome. Their error
// would skip it, so the rollback that follows must undo all its effects. `has_savepoint` says that this
// rollback may be a ROLLBACK TO, which neither reopens a block nor resets its request ID.
bool is_undone_by_rollback(const sql::ParsedStatement& parsed, bool has_savepoint) {
  switch (parsed.kind) {
    case StatementKind::kEmpty:
    case StatementKind::kShow:
    case StatementKind::kBegin:
      return true;
    case StatementKind::kCommit:
    case StatementKind::kSet:
    case StatementKind::kReset:
    case StatementKind::kSetTransaction:
    case StatementKind::kSetSessionCharacteristics:
      return !has_savepoint;
    case StatementKind::kSessionFunction:
      return !has_savepoint &&
             std::get<sql::SessionFunctionDetails>(parsed.details).function != "pg_advisory_unlock_all";
    default:
      return false;
  }
}

bool can_be_cancelled(StatementKind kind, TransactionStatus status) {
  return is_executor_statement(kind) ||
         (kind == StatementKind::kCommit && status == TransactionStatus::kInBlock);
}

// A cursor has the rows as of its Bind, so its query runs before the next statement that may change them.
bool may_change_cursor_rows(StatementKind kind) {
  return (is_executor_statement(kind) || is_savepoint_statement(kind)) && kind != StatementKind::kRead &&
         kind != StatementKind::kRollbackTo;
}

// See kMaintenanceDatabase.
void restrict_to_maintenance(const sql::ParsedStatement& parsed, const std::string& database_name,
                             sql::Statement& statement) {
  if (parsed.verb.ends_with(" DATABASE") || parsed.verb.ends_with(" ROLE")) return;
  statement.is_read_only.value = true;
  if (parsed.kind == StatementKind::kRead) return;
  throw SqlException(
      Error{.sqlstate = sqlstate::kReadOnlySqlTransaction,
            .message = fmt::format("cannot execute {} in the database {}", parsed.verb, kMaintenanceDatabase),
            .hint = fmt::format(R"(Connect to the database "{}".)", database_name)});
}

Task<bool> write_copy_input(DatabaseClient& client, std::shared_ptr<CopyInput> input, bool is_complete) {
  return client.await_reader([input = std::move(input), is_complete] {
    input->write_to_file(is_complete);
    return true;
  });
}

}  // namespace

Task<> PortalRunner::execute(std::shared_ptr<Portal> portal, size_t max_row_count) {
  const sql::ParsedStatement& parsed = portal->statement->parsed;
  if (parsed.kind == StatementKind::kDdl) [[unlikely]]
    check_nested_password_absent(portal->statement->text);
  context_.activity.start_statement(portal->statement, /*starts_transaction=*/!transaction_.is_open());
  check_transaction_accepts(transaction_, parsed.kind);
  // These return the rows of an earlier statement, whose user may have been dropped since.
  if ((portal->has_started || parsed.kind == StatementKind::kFetch) &&
      must_confirm_login(StatementKind::kRead))
    return confirm_login_and_execute(std::move(portal), max_row_count);
  if (!portal->has_started && must_await_deferred_statements(parsed))
    return finish_deferred_work_and_execute(std::move(portal), max_row_count);
  portal->has_received_execute = true;
  if (!portal->has_started && must_run_open_queries(parsed.kind))
    return run_open_queries_and_execute(std::move(portal), max_row_count);
  std::optional<size_t> statement_index;
  if (std::exchange(portal->has_started, true)) {
    if (portal->query_error) throw SqlException(*portal->query_error);
    // The slot continues from the rows that the first execution returns.
    const PreparedStatement& statement = *portal->statement;
    if (statement.is_described && !statement.description_error && statement.description.columns.empty() &&
        parsed.kind != StatementKind::kEmpty)
      throw SqlException(sqlstate::kObjectNotInPrerequisiteState, "portal cannot be run again");
    if (portal->has_stream()) {
      context_.pipeline.get_open_reply().add_execution(std::move(portal), max_row_count, std::nullopt);
      return transaction_.finish_streaming_work();
    }
  } else if (parsed.kind == StatementKind::kFetch) {
    return run_fetch(std::move(portal), max_row_count);
  } else if (is_savepoint_statement(parsed.kind)) {
    return transaction_.run_savepoint_statement(std::move(portal));
  } else if (messages_.is_message_cancelled() && can_be_cancelled(parsed.kind, transaction_.get_status())) {
    throw SqlException(execution::make_cancellation_error());
  } else if (must_wait(parsed)) {
    return wait_and_execute(std::move(portal), max_row_count);
  } else if (is_executor_statement(parsed.kind)) {
    start_open_queries(parsed.kind);
    statement_index = transaction_.defer_statement(take_statement(*portal), parsed);
  } else {
    statement_index = run_session_statement(*portal);
  }
  context_.pipeline.get_open_reply().add_execution(std::move(portal), max_row_count, statement_index);
  return {};
}

Task<> PortalRunner::confirm_login_and_execute(std::shared_ptr<Portal> portal, size_t max_row_count) {
  while (must_confirm_login(StatementKind::kRead)) co_await confirm_login(StatementKind::kRead);
  co_await execute(std::move(portal), max_row_count);
}

bool PortalRunner::must_await_deferred_statements(const sql::ParsedStatement& parsed) const {
  // The query of DECLARE joins them, and a change of the cluster refuses them.
  return !is_executor_statement(parsed.kind) && transaction_.has_deferred_statements() &&
         parsed.kind != StatementKind::kDeclare && !is_cluster_function(parsed) &&
         !is_undone_by_rollback(parsed, transaction_.can_resume_after_deferred_error());
}

Task<> PortalRunner::finish_deferred_work_and_execute(std::shared_ptr<Portal> portal, size_t max_row_count) {
  co_await transaction_.finish_deferred_work();
  co_await execute(std::move(portal), max_row_count);
}

bool PortalRunner::must_wait(const sql::ParsedStatement& parsed) {
  if (is_executor_statement(parsed.kind)) {
    return must_confirm_login(parsed.kind) || parsed.kind == StatementKind::kCopyFrom ||
           has_password(parsed) || parsed.reads_drawn_values;
  }
  return is_cluster_function(parsed) || parsed.kind == StatementKind::kDeclare ||
         parsed.kind == StatementKind::kLockTable;
}

Task<> PortalRunner::wait_and_execute(std::shared_ptr<Portal> portal, size_t max_row_count) {
  const PreparedStatement& prepared = *portal->statement;
  const StatementKind kind = prepared.parsed.kind;
  std::optional<size_t> statement_index;
  if (is_executor_statement(kind)) {
    if (must_confirm_login(kind)) co_await confirm_login(kind);
    if (prepared.parsed.reads_drawn_values) co_await context_.pipeline.wait_until_empty();
    start_open_queries(kind);
    sql::Statement statement = take_statement(*portal);
    if (kind == StatementKind::kCopyFrom) {
      sql::Statement copy = std::move(statement);
      statement = co_await run_copy_input(prepared, std::move(copy));
    }
    if (has_password(prepared.parsed)) co_await hash_password(prepared, statement);
    if (messages_.is_message_cancelled()) throw SqlException(execution::make_cancellation_error());
    statement_index = transaction_.defer_statement(std::move(statement), prepared.parsed);
  } else if (kind == StatementKind::kDeclare) {
    co_await declare_cursor(*portal);
  } else if (kind == StatementKind::kLockTable) {
    co_await transaction_.check_locked_tables(prepared.parsed);
    statement_index = run_session_statement(*portal);
  } else {
    if (transaction_.is_open()) {
      throw SqlException(sqlstate::kActiveSqlTransaction,
                         "a change of the cluster cannot run in a transaction");
    }
    if (must_confirm_login(kind)) co_await confirm_login(kind);
    co_await run_cluster_function(context_, *portal);
  }
  context_.pipeline.get_open_reply().add_execution(std::move(portal), max_row_count, statement_index);
}

bool PortalRunner::must_run_open_queries(StatementKind next_kind) const {
  return (transaction_.get_status() == TransactionStatus::kInBlock || transaction_.has_snapshot()) &&
         may_change_cursor_rows(next_kind) && !context_.portals.list_unstarted_queries().empty();
}

Task<> PortalRunner::run_open_queries_and_execute(std::shared_ptr<Portal> portal, size_t max_row_count) {
  if (must_confirm_login(StatementKind::kRead)) co_await confirm_login(StatementKind::kRead);
  co_await transaction_.finish_deferred_work();
  for (const std::shared_ptr<Portal>& cursor : context_.portals.list_unstarted_queries()) {
    cursor->has_started = true;
    sql::Statement query = take_statement(*cursor);
    co_await transaction_.run_cursor_query(cursor, std::move(query));
  }
  co_await execute(std::move(portal), max_row_count);
}

// For a batch, which would be exposed to 40001 if these queries ran on this node.
void PortalRunner::start_open_queries(StatementKind next_kind) {
  if (!may_change_cursor_rows(next_kind)) return;
  for (const std::shared_ptr<Portal>& portal : context_.portals.list_unstarted_queries()) {
    portal->has_started = true;
    transaction_.defer_cursor_query(portal, take_statement(*portal));
  }
}

sql::Statement PortalRunner::take_statement(Portal& portal) const {
  const PreparedStatement& prepared = *portal.statement;
  if (!prepared.parsed.setting_changes.empty()) [[unlikely]]
    apply_setting_changes(context_, portal);
  sql::Statement statement{prepared.text,
                           portal.declared_types.empty() ? prepared.declared_types : portal.declared_types,
                           std::move(portal.parameters)};
  if (prepared.parsed.creates_temporary_object) context_.reserve_temporary_schema();
  if (context_.has_search_path() || sql::has_search_path(statement.text)) [[unlikely]]
    statement.text = context_.add_search_path(statement.text);
  // The account shows a new schema only after its commit.
  if (prepared.parsed.kind == StatementKind::kDdl && prepared.parsed.verb.ends_with(" SCHEMA")) [[unlikely]]
    context_.account.user.has_own_schema |= sql::has_name(prepared.text, context_.user);
  statement.time_zone = portal.time_zone = context_.settings.get_values().time_zone;
  portal.interval_style = context_.settings.get_values().interval_style;
  if (prepared.parsed.reads_settings) {
    for (auto& [name, value] : context_.settings.list_all(/*includes_custom=*/true))
      statement.settings.push_back({std::move(name), std::move(value)});
    statement.settings.push_back({sql::kDatabaseSetting, context_.resources.database_name});
    statement.settings.push_back({sql::kTemporarySchemaSetting, context_.temporary_schema});
    if (!prepared.parsed.setting_changes.empty())
      statement.settings.push_back({sql::kAppliedChangesSetting, ""});
    statement.settings.push_back({sql::kProcessIdSetting, std::to_string(context_.cancel_key.process_id)});
    if (prepared.parsed.reads_drawn_values)
      statement.settings.push_back(
          {sql::kDrawnValuesSetting, context_.pipeline.get_drawn_values().format_text()});
  }
  // A query may write through a view.
  statement.is_read_only.value = context_.settings.get_values().is_read_only();
  if (context_.is_in_maintenance_database) [[unlikely]]
    restrict_to_maintenance(prepared.parsed, context_.resources.database_name, statement);
  portal.estimated_bytes = 0;
  // Drop the parameters that the client declared and the text does not use.
  const size_t parameter_count = prepared.parsed.parameter_count;
  statement.parameters.resize(parameter_count);
  if (statement.parameter_types.size() > parameter_count) statement.parameter_types.resize(parameter_count);
  return statement;
}

// Whether the account must be looked up in the newest committed state before a statement of `kind`.
bool PortalRunner::needs_current_account(StatementKind kind) const {
  const CheckedAccount& account = context_.account;
  const SettingValues& settings = context_.settings.get_values();
  const bool may_write = kind != StatementKind::kRead && kind != StatementKind::kCopyTo;
  // The user may have just been granted another role at another node.
  return account.user.role == sql::Role::kReadOnly && may_write && !settings.is_read_only();
}

bool PortalRunner::must_confirm_login(StatementKind kind) const {
  return needs_current_account(kind) ||
         context_.resources.database.get_schema_version() != context_.account.schema_version;
}

Task<> PortalRunner::confirm_login(StatementKind kind) {
  CheckedAccount account = context_.account;
  account.schema_version = context_.resources.database.get_schema_version();
  node::SnapshotRequest request = context_.make_local_snapshot_request();
  request.is_linearizable = needs_current_account(kind);
  const std::optional<sql::User> user = co_await context_.client.find_user(request, account.name);
  // A connection outlasts a change of its password, but continues as a later user of the same name only if
  // that user has the password with which it logged in.
  if (user && user->generation != account.user.generation) {
    if (user->scram_verifier != account.user.scram_verifier) throw make_authentication_error(account.name);
    account.user.generation = user->generation;
  }
  account.check_generation(user);
  account.user.role = user->role;
  account.user.has_own_schema |= user->has_own_schema;
  context_.replace_account(std::move(account));
  // This node's own snapshot may show a demotion that has since been reversed.
  if (!request.is_linearizable && needs_current_account(kind)) co_await confirm_login(kind);
}

// Gives `logged` a verifier for the password, which so stays out of the log.
Task<> PortalRunner::hash_password(const PreparedStatement& statement, sql::Statement& logged) {
  auto user = std::get<sql::UserDetails>(statement.parsed.details);
  if (user.name.empty()) user.name = context_.user;  // CURRENT_USER
  if (user.password->empty()) throw SqlException(sqlstate::kDataException, "a password must not be empty");
  check_limit(user.password->size(), limits::kMaxLoginMessageBytes, "password size in bytes",
              "kMaxLoginMessageBytes");
  const bool may_be_retry = statement.parsed.request_id.has_value();
  const std::string request_key =
      may_be_retry ? encode(user.name) + encode(statement.parsed.request_id->get_value(logged.parameters))
                   : "";
  // The key derivation would stall this thread's other connections.
  auto hash = [credentials = context_.resources.credentials, user, may_be_retry,
               request_key](node::LocalTransaction& transaction) {
    return std::pair(
        credentials->hash_password(user.name, *user.password, transaction.find_user(user.name), may_be_retry),
        may_be_retry ? Credentials::hash_request_password(request_key, *user.password) : "");
  };
  node::SnapshotRequest request = context_.make_local_snapshot_request();
  request.is_linearizable = may_be_retry;  // A retry must see its first attempt.
  const std::pair<std::string, std::string> hashes =
      co_await context_.client.run_once(request, std::move(hash));
  logged.text = sql::replace_password(statement.text, hashes.first);
  if (may_be_retry) logged.settings.push_back({sql::kPasswordDigestSetting, hashes.second});
}

Task<sql::Statement> PortalRunner::run_copy_input(const PreparedStatement& prepared, sql::Statement copy) {
  node::Interrupt interrupt = context_.client.make_interrupt(TimePoint::max());
  const auto input = std::make_shared<CopyInput>();
  co_await receive_copy_data(prepared, input, interrupt);
  if (!input->is_large()) {
    copy.copy_data = input->take_data();
    co_return copy;
  }
  co_await write_copy_input(context_.client, input, /*is_complete=*/true);
  interrupt.deadline = context_.make_deadline();
  context_.pipeline.get_drawn_values() = {};  // The steps of a large load do not report theirs.
  co_return co_await transaction_.prepare_large_copy(std::move(copy), prepared.parsed, input, interrupt);
}

Task<> PortalRunner::receive_copy_data(const PreparedStatement& statement, std::shared_ptr<CopyInput> input,
                                       const node::Interrupt& interrupt) {
  if (transaction_.has_deferred_work()) co_await transaction_.finish_deferred_work();
  const size_t column_count = co_await statements_.count_copy_columns(statement);
  append_copy_in_response(context_.get_output(), column_count,
                          std::get<sql::CopyDetails>(statement.parsed.details).options);
  is_receiving_copy_data_ = true;
  const absl::Cleanup end_copy = [this] { is_receiving_copy_data_ = false; };
  for (;;) {
    const Message message = co_await messages_.read_message(input->get_buffered_bytes());
    if (*interrupt.is_cancelled) throw SqlException(execution::make_cancellation_error());
    if (message.type == MessageType::kCopyDone) {
      // Up to version 17, psql sends its own terminator, which in CSV could be a value.
      const bool is_binary = std::get<sql::CopyDetails>(statement.parsed.details).options.is_binary.value;
      if (!is_binary && context_.settings.find("application_name")->second == "psql")
        input->remove_terminator();
      co_return;
    }
    if (message.type == MessageType::kCopyData) {
      input->append(message.get_body());
      if (input->needs_write()) co_await write_copy_input(context_.client, input, /*is_complete=*/false);
    } else if (message.type == MessageType::kCopyFail) {
      const std::string_view cause = MessageReader(message.get_body()).read_string();
      sql::check_utf8(cause);
      throw SqlException(sqlstate::kQueryCanceled, fmt::format("COPY from stdin failed: {}", cause));
    } else if (message.type != MessageType::kFlush && message.type != MessageType::kSync) {
      throw FatalError(sqlstate::kProtocolViolation, fmt::format("unexpected message type '{}' during COPY",
                                                                 static_cast<char>(message.type)));
    }
  }
}

std::optional<size_t> PortalRunner::run_session_statement(Portal& portal) {
  const sql::ParsedStatement& parsed = portal.statement->parsed;
  portal.result = {.tag = parsed.verb};
  switch (parsed.kind) {
    case StatementKind::kBegin:
      if (transaction_.get_status() != TransactionStatus::kIdle) {
        send_warning(context_, sqlstate::kActiveSqlTransaction, "there is already a transaction in progress");
      }
      transaction_.begin_block();
      context_.settings.begin_block();
      [[fallthrough]];
    case StatementKind::kSetTransaction:
    case StatementKind::kSetSessionCharacteristics:
    case StatementKind::kSet:
    case StatementKind::kReset:
    case StatementKind::kSessionFunction:
      change_settings(portal);
      break;
    case StatementKind::kCommit:
    case StatementKind::kRollback:
      return run_transaction_end(portal);
    case StatementKind::kShow:
      run_show(context_, portal);
      portal.estimated_bytes += estimate_bytes(portal.result->values);
      break;
    case StatementKind::kDeallocate:
    case StatementKind::kClose:
    case StatementKind::kDiscard:
      run_cleanup_statement(parsed);
      break;
    default:  // An empty statement, UNLISTEN, LOCK TABLE, or a PREPARE that the session has run.
      break;
  }
  return std::nullopt;
}

Task<> PortalRunner::declare_cursor(Portal& portal) {
  const auto& details = std::get<sql::CursorDetails>(portal.statement->parsed.details);
  if (!details.is_held && transaction_.get_status() == TransactionStatus::kIdle)
    throw SqlException(sqlstate::kNoActiveSqlTransaction,
                       "DECLARE CURSOR can only be used in transaction blocks");
  context_.portals.check_cursor_name(details.name);
  if (must_confirm_login(StatementKind::kRead)) co_await confirm_login(StatementKind::kRead);
  auto query = std::make_shared<PreparedStatement>(
      details.query, portal.statement->declared_types,
      sql::parse_statement(details.query, get_memory_shares().max_token_count));
  const auto rows = std::make_shared<Portal>(Portal{.statement = query,
                                                    .parameters = std::move(portal.parameters),
                                                    .declared_types = portal.declared_types});
  context_.pipeline.get_open_reply().add_start(
      rows, transaction_.defer_statement(take_statement(*rows), query->parsed));
  co_await transaction_.finish_deferred_work();
  context_.portals.add_cursor(details.name, rows, details);
  portal.result = {.tag = portal.statement->parsed.verb};
}

Task<> PortalRunner::run_fetch(std::shared_ptr<Portal> portal, size_t max_row_count) {
  const sql::ParsedStatement& parsed = portal->statement->parsed;
  const auto& details = std::get<sql::FetchDetails>(parsed.details);
  const Cursor& cursor = context_.portals.get_cursor(details.name);
  if (cursor.rows->has_failed) {
    throw SqlException(sqlstate::kObjectNotInPrerequisiteState,
                       fmt::format("cursor \"{}\" cannot be run after its error", details.name));
  }
  absl::Cleanup fail_cursor = [rows = cursor.rows] { rows->has_failed = true; };
  const bool returns_rows = parsed.verb == "FETCH";
  const auto fetch = std::make_shared<CursorFetch>(cursor.rows, details, returns_rows);
  sql::StatementResult& result = portal->result.emplace();
  if (returns_rows) result.columns = cursor.get_columns();
  if (fetch->is_in_memory()) {
    fetch->read_batch(result.values, {});
  } else if (returns_rows) {
    result.stream.value = fetch;
  } else {
    auto move_cursor = [fetch, interrupt = context_.client.make_interrupt(context_.make_deadline())] {
      std::vector<sql::Value> values;
      return fetch->read_batch(values, interrupt);
    };
    for (bool has_more_rows = true; has_more_rows;)
      has_more_rows = co_await context_.client.await_reader(move_cursor);
  }
  result.tag = sql::format_command_tag(parsed.verb, fetch->get_row_count());
  portal->time_zone = context_.settings.get_values().time_zone;
  portal->interval_style = context_.settings.get_values().interval_style;
  portal->estimated_bytes += estimate_bytes(result.values);
  context_.pipeline.get_open_reply().add_execution(portal, max_row_count, std::nullopt);
  co_await transaction_.finish_streaming_work();  // Rendering the rows can fail too.
  std::move(fail_cursor).Cancel();
}

void PortalRunner::change_settings(Portal& portal) {
  const sql::ParsedStatement& parsed = portal.statement->parsed;
  const bool must_stay_read_only = transaction_.get_status() == TransactionStatus::kInBlock &&
                                   context_.settings.get_values().is_read_only() &&
                                   transaction_.is_access_mode_used();
  if (const auto* modes = std::get_if<sql::TransactionDetails>(&parsed.details)) {
    apply_transaction_modes(context_, *modes, parsed.kind == StatementKind::kSetSessionCharacteristics);
  } else if (parsed.kind == StatementKind::kSessionFunction) {
    run_session_function(context_, portal);
    portal.estimated_bytes += estimate_bytes(portal.result->values);
  } else {
    run_set(context_, parsed);
  }
  if (must_stay_read_only && !context_.settings.get_values().is_read_only()) {
    throw SqlException(sqlstate::kActiveSqlTransaction,
                       "transaction read-write mode must be set before any query or savepoint");
  }
}

std::optional<size_t> PortalRunner::run_transaction_end(Portal& portal) {
  const TransactionStatus status = transaction_.get_status();
  if (status == TransactionStatus::kIdle) {
    send_warning(context_, sqlstate::kNoActiveSqlTransaction, "there is no transaction in progress");
  }
  if (portal.statement->parsed.kind == StatementKind::kCommit && status != TransactionStatus::kFailed) {
    return transaction_.request_commit();
  }
  portal.result->tag = "ROLLBACK";
  const bool has_failed_rollback_to = transaction_.has_failed_rollback_to();
  const bool is_commit = portal.statement->parsed.kind == StatementKind::kCommit;
  transaction_.roll_back();
  // Drivers ignore both an error of ROLLBACK TO and the tag of COMMIT.
  if (is_commit && has_failed_rollback_to) {
    throw SqlException(sqlstate::kInFailedSqlTransaction,
                       "the transaction was rolled back, because its ROLLBACK TO SAVEPOINT failed");
  }
  return std::nullopt;
}

void PortalRunner::run_cleanup_statement(const sql::ParsedStatement& parsed) {
  const std::string& name = std::get<sql::NameDetails>(parsed.details).name;
  if (parsed.kind == StatementKind::kDeallocate) {
    if (name.empty()) return statements_.remove_named();
    if (!statements_.remove(name)) StatementTable::throw_missing(name);
  } else if (parsed.kind == StatementKind::kClose) {
    if (name.empty()) return context_.portals.clear();
    if (context_.portals.find_cursor(name) == nullptr)
      context_.portals.get(name);  // Throws if it is missing.
    context_.portals.remove(name);
  } else if (name == "all") {
    if (transaction_.is_open()) {
      throw SqlException(sqlstate::kActiveSqlTransaction,
                         "DISCARD ALL cannot run inside a transaction block");
    }
    statements_.remove_named();
    context_.portals.clear();
    context_.settings.reset_all();
    context_.pipeline.get_drawn_values() = {};
    context_.locks.release(context_.locks.drop_session_locks());
    context_.drop_temporary_schema();
  } else if (name == "sequences") {
    context_.pipeline.get_drawn_values() = {};
  } else if (name == "temp" && !context_.temporary_schema.empty()) {
    if (transaction_.is_open())
      throw SqlException(sqlstate::kFeatureNotSupported,
                         "DISCARD TEMP is not supported inside a transaction");
    context_.drop_temporary_schema();
  }
}

}  // namespace quorate::pgwire
