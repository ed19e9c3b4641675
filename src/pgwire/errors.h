// Errors that several parts of the front end raise.
#pragma once

#include <fmt/format.h>

#include "base/error.h"
#include "base/memory/memory_shares.h"
#include "base/sqlstate.h"

namespace quorate::pgwire {

// Ends the connection. A handler of SqlException, which ends only the transaction, does not catch it.
struct FatalError : std::runtime_error {
  explicit FatalError(Error fields) : std::runtime_error(fields.message), error(std::move(fields)) {}
  FatalError(std::string sqlstate, std::string message)
      : FatalError(Error{std::move(sqlstate), std::move(message)}) {}

  Error error;
};

// Throws SqlException (54000) if `amount` exceeds `limit`. `limit_name` is its name in base/limits.h,
// or the formula that gives it.
inline void check_limit(size_t amount, size_t limit, std::string_view quantity, std::string_view limit_name) {
  if (amount <= limit) return;
  throw SqlException(sqlstate::kProgramLimitExceeded, fmt::format("{} is {}, above the limit of {} ({})",
                                                                  quantity, amount, limit, limit_name));
}

// Drivers prepare the statement again when they see this SQLSTATE and routine.
[[noreturn]] inline void throw_result_type_changed() {
  throw SqlException(Error{.sqlstate = sqlstate::kFeatureNotSupported,
                           .message = "cached plan must not change result type",
                           .routine = "RevalidateCachedQuery"});
}

inline FatalError make_authentication_error(const std::string& user) {
  return {sqlstate::kInvalidPassword, fmt::format("password authentication failed for user \"{}\"", user)};
}

inline FatalError make_shutdown_error() {
  return {sqlstate::kAdminShutdown, "terminating connection because the node is shutting down"};
}

// Throws 54000 if `byte_count`, which `quantity` names, is more than one command may have on this node.
inline void check_command_bytes(size_t byte_count, std::string_view quantity) {
  const size_t max_bytes = get_memory_shares().max_command_bytes;
  check_limit(byte_count, max_bytes, quantity,
              max_bytes == limits::kMaxCommandBytes ? "kMaxCommandBytes" : "memory_limit / 32");
}

}  // namespace quorate::pgwire
