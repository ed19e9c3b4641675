#include "sql/activity/activity_views.h"

#include <absl/container/flat_hash_map.h>
#include <fmt/ranges.h>

#include <set>

#include "base/codec.h"
#include "base/sqlstate.h"
#include "dialect/types/types.h"
#include "sql/activity/activity.h"
#include "sql/row_list_cursor.h"

namespace quorate::sql {
namespace {

using SessionsByConnection = absl::flat_hash_map<std::pair<NodeId, uint64_t>, const SessionActivity*>;

const ClusterActivity& get_activity(TransactionContext& context) {
  const ClusterActivity* activity =
      context.is_read_only || context.inputs.is_recording() ? context.inputs.find_activity() : nullptr;
  if (activity != nullptr) return *activity;
  throw SqlException(Error{.sqlstate = sqlstate::kFeatureNotSupported,
                           .message = "sessions and locks cannot be read or signalled by a write",
                           .hint = "Use a SELECT of its own."});
}

struct Answer {
  std::vector<Row> rows;
  std::optional<Error> error;
};

// A block's statement records the result or the error of `compute`, since only its client's node can get
// them. So a replay verifies what else the statement has read.
std::vector<Row> get_answer(TransactionContext& context, std::string_view name,
                            absl::FunctionRef<std::vector<Row>()> compute) {
  Inputs& inputs = context.inputs;
  if (!inputs.is_recording() && !inputs.is_replaying()) return compute();
  Answer answer;
  if (const std::optional<std::string_view> text = inputs.find_text(name)) {
    answer = decode<Answer>(*text);
  } else if (inputs.is_replaying()) {
    throw SqlException(sqlstate::kSerializationFailure,
                       "a concurrent transaction has changed the sessions or locks that a statement reads");
  } else {
    try {
      answer.rows = compute();
    } catch (const SqlException& exception) {
      answer.error = exception.get_error();
    }
    inputs.record_text(name, encode(answer));
  }
  if (answer.error) throw SqlException(std::move(*answer.error));
  return std::move(answer.rows);
}

// `Rows` has a kName and collect_rows.
template <typename Rows>
struct RecordedRows : Rows {
  static std::vector<Row> list_rows(TransactionContext& context) {
    return get_answer(context, Rows::kName, [&] { return Rows::collect_rows(context); });
  }
};

bool may_access(const TransactionContext& context, const SessionActivity& session) {
  return context.role == Role::kAdmin || session.user == context.user;
}

SessionsByConnection index_sessions(const ClusterActivity& activity) {
  SessionsByConnection sessions;
  for (const SessionActivity& session : activity.sessions)
    sessions[{session.node, session.connection_id}] = &session;
  return sessions;
}

Value format_time(std::optional<int64_t> time_us) {
  return time_us ? Value(format_timestamp(*time_us)) : Value();
}

Row make_session_row(const TransactionContext& context, const ClusterActivity& activity,
                     const SessionActivity& session) {
  constexpr std::array kStateNames = {"active", "idle", "idle in transaction",
                                      "idle in transaction (aborted)"};
  const bool is_idle = session.state != SessionState::kActive;
  const auto show = [&](Value value) { return may_access(context, session) ? std::move(value) : Value(); };
  return {activity.database_name,
          int64_t{session.process_id},
          Null(),
          session.user,
          session.application_name,
          show(session.client_address),
          Null(),
          show(int64_t{session.client_port}),
          show(format_time(session.connected_at_us)),
          show(format_time(session.transaction_started_at_us)),
          show(format_time(session.query_started_at_us)),
          show(format_time(session.state_changed_at_us)),
          show(session.awaits_lock ? "Lock"
               : is_idle           ? "Client"
                                   : Value()),
          show(session.awaits_lock ? "lock"
               : is_idle           ? "ClientRead"
                                   : Value()),
          show(kStateNames.at(static_cast<size_t>(session.state))),
          Null(),
          Null(),
          may_access(context, session) ? session.query : "<insufficient privilege>",
          "client backend",
          session.node_name};
}

struct SessionRows {
  static constexpr const char* kName = "pg_stat_activity";
  static constexpr const char* kDeclaration =
      "CREATE TABLE x (datname TEXT, pid INT4, leader_pid INT4, usename TEXT, application_name TEXT, "
      "client_addr TEXT, client_hostname TEXT, client_port INT4, backend_start TIMESTAMPTZ, xact_start "
      "TIMESTAMPTZ, "
      "query_start TIMESTAMPTZ, state_change TIMESTAMPTZ, wait_event_type TEXT, wait_event TEXT, state TEXT, "
      "backend_xid INT8, backend_xmin INT8, query TEXT, backend_type TEXT, node TEXT)";

  static std::vector<Row> collect_rows(TransactionContext& context) {
    const ClusterActivity& activity = get_activity(context);
    std::vector<Row> rows;
    rows.reserve(activity.sessions.size());
    for (const SessionActivity& session : activity.sessions)
      rows.push_back(make_session_row(context, activity, session));
    return rows;
  }
};

Row make_lock_row(const LockActivity& entry, const SessionActivity* session) {
  // PostgreSQL's names for the lock of a row that is awaited.
  constexpr std::array kRowModeNames = {"AccessShareLock", "RowShareLock", "ExclusiveLock",
                                        "AccessExclusiveLock"};
  const LockKey& key = entry.lock.key;
  const bool is_row = key.kind == LockKind::kRow;
  const auto bits = static_cast<uint64_t>(key.value);
  const auto show_advisory = [&](uint64_t value) { return is_row ? Value() : static_cast<int64_t>(value); };
  return {is_row ? "tuple" : "advisory",
          show_advisory(bits >> 32),
          show_advisory(bits & UINT32_MAX),
          show_advisory(key.kind == LockKind::kAdvisory ? 1 : 2),
          session != nullptr ? Value(int64_t{session->process_id}) : Value(),
          is_row                                ? kRowModeNames.at(static_cast<size_t>(entry.lock.mode))
          : entry.lock.mode == LockMode::kShare ? "ShareLock"
                                                : "ExclusiveLock",
          int64_t{entry.is_granted},
          int64_t{0},
          key.table.empty() ? Value() : Value(key.table),
          is_row ? Value(key.value) : Value()};
}

struct LockRows {
  static constexpr const char* kName = "pg_locks";
  static constexpr const char* kDeclaration =
      "CREATE TABLE x (locktype TEXT, classid OID, objid OID, objsubid INT2, pid INT4, mode TEXT, granted "
      "BOOLEAN, "
      "fastpath BOOLEAN, table_name TEXT, row_hash INT8)";

  static std::vector<Row> collect_rows(TransactionContext& context) {
    const ClusterActivity& activity = get_activity(context);
    SessionsByConnection sessions = index_sessions(activity);
    std::vector<Row> rows;
    rows.reserve(activity.locks.size());
    for (const LockActivity& entry : activity.locks)
      rows.push_back(make_lock_row(entry, sessions[{entry.node, entry.connection_id}]));
    return rows;
  }
};

// Returns null if there is none. Nodes draw their process IDs independently.
const SessionActivity* find_session(const ClusterActivity& activity, Value& process_id) {
  const auto has_id = [&](const SessionActivity& session) {
    return process_id == Value(int64_t{session.process_id});
  };
  if (std::ranges::count_if(activity.sessions, has_id) > 1) {
    throw SqlException(
        sqlstate::kCardinalityViolation,
        fmt::format("sessions at two nodes have the process ID {}", std::get<int64_t>(process_id)));
  }
  const auto found = std::ranges::find_if(activity.sessions, has_id);
  return found == activity.sessions.end() ? nullptr : &*found;
}

Value list_blocking_process_ids(TransactionContext& context, Value& process_id) {
  const ClusterActivity& activity = get_activity(context);
  const SessionActivity* session = find_session(activity, process_id);
  const auto is_own = [&](const LockActivity& entry) {
    return session != nullptr && entry.node == session->node && entry.connection_id == session->connection_id;
  };
  const auto awaited = std::ranges::find_if(
      activity.locks, [&](const LockActivity& entry) { return !entry.is_granted && is_own(entry); });
  if (awaited == activity.locks.end()) return "[]";
  SessionsByConnection sessions = index_sessions(activity);
  std::set<uint32_t> process_ids;
  for (auto earlier = std::make_reverse_iterator(awaited);
       earlier != activity.locks.rend() && earlier->lock.key == awaited->lock.key; ++earlier) {
    const SessionActivity* blocker = sessions[{earlier->node, earlier->connection_id}];
    if (blocker != nullptr && !is_own(*earlier) && are_conflicting(earlier->lock.mode, awaited->lock.mode))
      process_ids.insert(blocker->process_id);
  }
  return fmt::format("[{}]", fmt::join(process_ids, ","));
}

Value signal_session(TransactionContext& context, Value& process_id, bool terminates) {
  // A statement that may take locks can run several times.
  if (context.inputs.find_lock_probe() != nullptr) {
    throw SqlException(Error{.sqlstate = sqlstate::kFeatureNotSupported,
                             .message = "sessions cannot be signalled by a statement that takes locks",
                             .hint = "Use a SELECT of its own."});
  }
  const SessionActivity* session = find_session(get_activity(context), process_id);
  if (session == nullptr) return int64_t{0};
  if (!may_access(context, *session)) {
    throw SqlException(sqlstate::kInsufficientPrivilege,
                       "permission denied: only the role admin may signal the session of another user");
  }
  return int64_t{context.inputs.signal_session(*session, terminates)};
}

}  // namespace

void register_activity_views(TransactionContext& context) {
  VirtualTable<RowListCursor<RecordedRows<SessionRows>>>::register_module(context, SessionRows::kName);
  VirtualTable<RowListCursor<RecordedRows<LockRows>>>::register_module(context, LockRows::kName);
  const auto add_function = [&](const char* name, auto function) {
    context.connection.register_function(name, 1, 0, [&context, name, function](std::span<Value> arguments) {
      if (arguments[0] == Value()) return Value();
      convert_value(arguments[0], Type::kInt4);
      const auto call = [&] { return std::vector<Row>{Row{function(context, arguments[0])}}; };
      return Value(
          get_answer(context, fmt::format("{}{}", name, std::get<int64_t>(arguments[0])), call)[0][0]);
    });
  };
  add_function("pg_blocking_pids", list_blocking_process_ids);
  add_function("pg_cancel_backend",
               [](auto& caller, Value& id) { return signal_session(caller, id, false); });
  add_function("pg_terminate_backend",
               [](auto& caller, Value& id) { return signal_session(caller, id, true); });
}

}  // namespace quorate::sql
