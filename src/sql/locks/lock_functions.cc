#include "sql/locks/lock_functions.h"

#include <fmt/format.h>

#include <bit>

#include "base/sqlstate.h"
#include "dialect/updated_rows.h"
#include "sql/locks/lock_answers.h"
#include "sql/locks/lock_probe.h"
#include "sqlite/nondeterministic_error.h"

namespace quorate::sql {
namespace {

using Action = LockProbe::Action;

struct AdvisoryFunction {
  const char* name;  // Of the exclusive mode. The other has the suffix _shared.
  Action action;
  LockWait wait;
};

constexpr auto kAdvisoryFunctions = std::to_array<AdvisoryFunction>({
    {"pg_advisory_lock", Action::kLockForSession, LockWait::kWait},
    {"pg_try_advisory_lock", Action::kLockForSession, LockWait::kTry},
    {"pg_advisory_xact_lock", Action::kLockForTransaction, LockWait::kWait},
    {"pg_try_advisory_xact_lock", Action::kLockForTransaction, LockWait::kTry},
    {"pg_advisory_unlock", Action::kUnlock, LockWait::kTry},
});

constexpr const char* kMissingProbeMessage =
    "advisory locks are not supported in a job, nor in a procedure, function, view, trigger or default "
    "outside "
    "an interactive block";

[[noreturn]] void throw_missing_probe() {
  throw SqlException(Error{.sqlstate = sqlstate::kFeatureNotSupported,
                           .message = kMissingProbeMessage,
                           .hint = "Call the function in a statement of its own."});
}

[[noreturn]] void throw_missing_answer() {
  throw SqlException(Error{.sqlstate = sqlstate::kSerializationFailure,
                           .message = "a concurrent transaction has changed the locks that a statement needs",
                           .hint = "The transaction might succeed if retried."});
}

// Returns null unless somebody will acquire the locks that the statement asks for.
LockProbe* find_acquiring_probe(const Inputs& inputs) {
  LockProbe* probe = inputs.find_lock_probe();
  return probe != nullptr && probe->takes_explicit_locks() ? probe : nullptr;
}

// Returns what `ask` answers, or has answered on the client's node. Returns nullopt only in a replay, if that
// node has made no such call.
std::optional<bool> find_answer(TransactionContext& context, Action action, std::span<const Lock> locks,
                                absl::FunctionRef<bool(LockProbe&)> ask) {
  thread_local Hasher hasher;
  hasher.clear();
  hasher.add_values(action);
  // A table that the transaction has created may have another OID in the replay.
  for (const Lock& lock : locks) hasher.add_values(lock.key.kind, lock.key.table, lock.key.value, lock.mode);
  const bool is_counted = action != Action::kLockForTransaction;
  std::string name = make_lock_answer_name(hasher.take_digest(), is_counted);
  Inputs& inputs = context.inputs;
  if (inputs.is_replaying()) {
    if (!is_counted) return context.lock_answers.find_answer(name);
    const std::optional<int64_t> answer = inputs.take_replayed_value(name);
    return answer ? std::optional(*answer != 0) : std::nullopt;
  }
  LockProbe* probe = find_acquiring_probe(inputs);
  if (probe == nullptr) throw_missing_probe();
  const bool answer = call_external([&] { return ask(*probe); });
  if (inputs.is_recording()) inputs.record_value({std::move(name), answer ? 1 : 0});
  return answer;
}

// For a statement that only the master runs. Its command is atomic, so it needs no lock of its own, but it
// must not pass a holder. Returns false if the row is skipped.
bool access_row(TransactionContext& context, std::span<const Lock> locks, LockWait wait) {
  // The session then sends a query to the master, unless its transaction is read-only.
  if (context.is_read_only) {
    throw SqlException(sqlstate::kReadOnlySqlTransaction,
                       "cannot execute SELECT FOR UPDATE or FOR SHARE in a read-only transaction");
  }
  UpdatedRows* rows = context.inputs.find_updated_rows();
  const auto make_access = [&](const Lock& lock) {
    return RowAccess{lock.key.table_oid, lock.key.value, lock.mode, wait == LockWait::kWait};
  };
  const auto find_locked_table = [&] {
    if (rows == nullptr) return std::string();
    const auto found = std::ranges::find_if(locks, std::cref(rows->is_locked), make_access);
    return found == locks.end() ? std::string() : found->key.table;
  };
  if (const std::string table =
          wait == LockWait::kWait ? "" : context.inputs.get_master_answer(find_locked_table);
      !table.empty()) {
    if (wait == LockWait::kSkip) return false;
    throw SqlException(kLockNotAvailable,
                       fmt::format("could not obtain lock on row in relation \"{}\"", table));
  }
  if (rows == nullptr) return true;
  for (const Lock& lock : locks) rows->add_access(make_access(lock));
  return true;
}

// The arguments are a LockWait, and for each table of the row its name, its OID, a LockMode and a
// hash_row_key.
Value lock_row(TransactionContext& context, std::span<Value> arguments) {
  const auto wait = static_cast<LockWait>(std::get<int64_t>(arguments[0]));
  std::vector<Lock> locks;
  for (size_t index = 1; index + 3 < arguments.size(); index += 4) {
    locks.push_back({{.table = get_text(arguments[index]),
                      .value = std::get<int64_t>(arguments[index + 3]),
                      .table_oid = std::get<int64_t>(arguments[index + 1])},
                     static_cast<LockMode>(std::get<int64_t>(arguments[index + 2]))});
  }
  Inputs& inputs = context.inputs;
  const auto ask = [&](LockProbe& probe) {
    std::erase_if(locks, [&](const Lock& lock) { return inputs.find_updated_rows()->is_own_row(lock.key); });
    return probe.lock_row(locks, wait);
  };
  LockProbe* probe = find_acquiring_probe(inputs);
  if (probe == nullptr && !inputs.is_recording() && !inputs.is_replaying())
    return int64_t{access_row(context, locks, wait)};
  if (wait == LockWait::kSkip) {
    const std::optional<bool> answer = find_answer(context, Action::kLockForTransaction, locks, ask);
    // A row that has appeared since counts as locked by its writer. As a conflict, it would keep a worker
    // from ever claiming the rows of a short queue that grows.
    if (!answer && !context.lock_answers.try_skip_unknown_row()) throw_missing_answer();
    return int64_t{answer.value_or(false)};
  }
  if (inputs.is_replaying()) return int64_t{1};
  if (probe == nullptr) throw_missing_probe();
  call_external([&] { return ask(*probe); });
  return int64_t{1};
}

Lock make_advisory_lock(std::span<Value> arguments, LockMode mode) {
  if (arguments.size() == 1) {
    convert_value(arguments[0], Type::kInt8);
    return {{LockKind::kAdvisory, "", std::get<int64_t>(arguments[0])}, mode};
  }
  uint64_t bits = 0;
  for (Value& half : arguments) {
    convert_value(half, Type::kInt4);
    bits = bits << 32 | static_cast<uint32_t>(std::get<int64_t>(half));
  }
  return {{LockKind::kAdvisoryPair, "", static_cast<int64_t>(bits)}, mode};
}

Value call_advisory_function(TransactionContext& context, const AdvisoryFunction& function, LockMode mode,
                             std::span<Value> arguments) {
  if (std::ranges::count(arguments, Value()) != 0) return Null();
  const Lock lock = make_advisory_lock(arguments, mode);
  const std::optional<bool> answer = find_answer(context, function.action, {&lock, 1}, [&](LockProbe& probe) {
    return function.action == Action::kUnlock ? probe.unlock(lock)
                                              : probe.lock_advisory(function.action, lock, function.wait);
  });
  if (!answer) throw_missing_answer();
  return function.wait == LockWait::kTry ? Value(int64_t{*answer}) : Value(std::string());
}

Value unlock_all(TransactionContext& context) {
  const auto ask = [](LockProbe& probe) {
    probe.unlock_all();
    return true;
  };
  if (!find_answer(context, Action::kUnlockAll, {}, ask)) throw_missing_answer();
  return std::string();
}

}  // namespace

bool is_missing_probe(const Error& error) {
  return error.sqlstate == sqlstate::kFeatureNotSupported && error.message == kMissingProbeMessage;
}

void finish_lock_replay(const TransactionContext& context) {
  if (context.lock_answers.has_replaced_row()) throw_missing_answer();
}

int64_t hash_row_key(std::span<const Value> key) {
  thread_local Hasher hasher;
  hasher.clear();
  for (const Value& value : key) hasher.add_values(value);
  return std::bit_cast<std::array<int64_t, 2>>(hasher.take_digest())[0];
}

void register_lock_functions(TransactionContext& context) {
  Connection& connection = context.connection;
  connection.register_function("quorate_row_key", -1, SQLITE_DETERMINISTIC,
                               [](std::span<Value> key) { return hash_row_key(key); });
  connection.register_function("quorate_lock_row", -1, 0,
                               [&](std::span<Value> arguments) { return lock_row(context, arguments); });
  connection.register_function("pg_advisory_unlock_all", 0, 0, [&](auto) { return unlock_all(context); });
  for (const AdvisoryFunction& function : kAdvisoryFunctions) {
    for (const LockMode mode : {LockMode::kShare, LockMode::kUpdate}) {
      const std::string name = fmt::format("{}{}", function.name, mode == LockMode::kShare ? "_shared" : "");
      for (const int argument_count : {1, 2}) {
        connection.register_function(name.c_str(), argument_count, 0,
                                     [&context, &function, mode](std::span<Value> arguments) {
                                       return call_advisory_function(context, function, mode, arguments);
                                     });
      }
    }
  }
}

}  // namespace quorate::sql
