#include "sql/locks/lock_functions.h"

#include <fmt/format.h>

#include <bit>

#include "base/sqlstate.h"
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

// Returns what `ask` answers, or has answered on the client's node. Returns nullopt if neither is known.
std::optional<bool> find_answer(Inputs& inputs, std::span<const Lock> locks,
                                absl::FunctionRef<bool(LockProbe&)> ask) {
  std::string name(1, kLockAnswerPrefix);
  for (const Lock& lock : locks) encode_to(name, lock.key.value);
  if (inputs.is_replaying()) {
    const std::optional<int64_t> answer = inputs.take_replayed_value(name);
    return answer ? std::optional(*answer != 0) : std::nullopt;
  }
  LockProbe* probe = inputs.find_lock_probe();
  if (probe == nullptr) return std::nullopt;
  const bool answer = call_external([&] { return ask(*probe); });
  if (inputs.is_recording()) inputs.record_value({std::move(name), answer ? 1 : 0});
  return answer;
}

// The arguments are a LockWait, and for each table of the row its name, its OID, a LockMode and a
// hash_row_key.
Value lock_row(Inputs& inputs, std::span<Value> arguments) {
  const auto wait = static_cast<LockWait>(std::get<int64_t>(arguments[0]));
  std::vector<Lock> locks;
  for (size_t index = 1; index + 3 < arguments.size(); index += 4) {
    locks.push_back({{.table = get_text(arguments[index]),
                      .value = std::get<int64_t>(arguments[index + 3]),
                      .table_oid = std::get<int64_t>(arguments[index + 1])},
                     static_cast<LockMode>(std::get<int64_t>(arguments[index + 2]))});
  }
  const auto ask = [&](LockProbe& probe) { return probe.lock_row(locks, wait); };
  // A replay also skips the rows that have appeared since, as if they were locked. So they are no conflict.
  if (wait == LockWait::kSkip)
    return int64_t{find_answer(inputs, locks, ask).value_or(!inputs.is_replaying())};
  if (LockProbe* probe = inputs.find_lock_probe(); probe != nullptr && !inputs.is_replaying())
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

[[noreturn]] void throw_unknown_answer(const Inputs& inputs) {
  if (inputs.is_replaying()) {
    throw SqlException(Error{.sqlstate = sqlstate::kSerializationFailure,
                             .message = "a concurrent transaction has changed the key of an advisory lock",
                             .hint = "The transaction might succeed if retried."});
  }
  throw SqlException(Error{.sqlstate = sqlstate::kFeatureNotSupported,
                           .message =
                               "advisory locks are not supported in a view, a trigger, a default, a job, or "
                               "a procedure outside an interactive block",
                           .hint = "Call the function in a statement of its own."});
}

Value call_advisory_function(Inputs& inputs, const AdvisoryFunction& function, LockMode mode,
                             std::span<Value> arguments) {
  if (std::ranges::count(arguments, Value()) != 0) return Null();
  const Lock lock = make_advisory_lock(arguments, mode);
  const std::optional<bool> answer = find_answer(inputs, {&lock, 1}, [&](LockProbe& probe) {
    return function.action == Action::kUnlock ? probe.unlock(lock)
                                              : probe.lock_advisory(function.action, lock, function.wait);
  });
  if (!answer && !(inputs.is_replaying() && function.wait == LockWait::kTry)) throw_unknown_answer(inputs);
  return function.wait == LockWait::kTry ? Value(int64_t{answer.value_or(false)}) : Value(std::string());
}

Value unlock_all(Inputs& inputs) {
  const auto ask = [](LockProbe& probe) {
    probe.unlock_all();
    return true;
  };
  if (!find_answer(inputs, {}, ask)) throw_unknown_answer(inputs);
  return std::string();
}

}  // namespace

int64_t hash_row_key(std::span<const Value> key) {
  thread_local Hasher hasher;
  hasher.clear();
  for (const Value& value : key) hasher.add_values(value);
  return std::bit_cast<std::array<int64_t, 2>>(hasher.take_digest())[0];
}

void register_lock_functions(TransactionContext& context) {
  Connection& connection = context.connection;
  Inputs& inputs = context.inputs;
  connection.register_function("quorate_row_key", -1, SQLITE_DETERMINISTIC,
                               [](std::span<Value> key) { return hash_row_key(key); });
  connection.register_function("quorate_lock_row", -1, 0,
                               [&](std::span<Value> arguments) { return lock_row(inputs, arguments); });
  connection.register_function("pg_advisory_unlock_all", 0, 0, [&](auto) { return unlock_all(inputs); });
  for (const AdvisoryFunction& function : kAdvisoryFunctions) {
    for (const LockMode mode : {LockMode::kShare, LockMode::kUpdate}) {
      const std::string name = fmt::format("{}{}", function.name, mode == LockMode::kShare ? "_shared" : "");
      for (const int argument_count : {1, 2}) {
        connection.register_function(name.c_str(), argument_count, 0,
                                     [&inputs, &function, mode](std::span<Value> arguments) {
                                       return call_advisory_function(inputs, function, mode, arguments);
                                     });
      }
    }
  }
}

}  // namespace quorate::sql
