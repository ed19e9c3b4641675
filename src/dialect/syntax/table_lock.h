// LOCK TABLE takes a row lock on a key that stands for the whole table: kTableLockKey.
#pragma once

#include <optional>

#include "dialect/lock.h"
#include "dialect/syntax/token_cursor.h"

namespace quorate::sql {

inline constexpr std::string_view kLockTableVerb = "LOCK TABLE";

struct LockStatement {
  std::vector<TokenRange> name_ranges;
  std::optional<LockMode> mode;  // Absent for ACCESS SHARE, which a snapshot already gives.
  LockWait wait = LockWait::kWait;
};

// `cursor` is at LOCK.
LockStatement read_lock_statement(TokenCursor& cursor);

}  // namespace quorate::sql
