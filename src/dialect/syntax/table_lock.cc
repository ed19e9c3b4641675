#include "dialect/syntax/table_lock.h"

#include "dialect/syntax/statement_parsers.h"

namespace quorate::sql {
namespace {

// Two of these row modes conflict exactly if their table modes do in PostgreSQL.
std::optional<LockMode> read_lock_mode(TokenCursor& cursor) {
  if (cursor.accept_sequence({"ACCESS", "SHARE"})) return std::nullopt;
  if (cursor.accept_sequence({"ROW", "SHARE"})) return LockMode::kKeyShare;
  if (cursor.accept_sequence({"ROW", "EXCLUSIVE"}))
    cursor.throw_unsupported(0, "LOCK TABLE in ROW EXCLUSIVE mode", "Use SHARE ROW EXCLUSIVE.");
  if (cursor.accept_sequence({"SHARE", "UPDATE", "EXCLUSIVE"}) ||
      cursor.accept_sequence({"SHARE", "ROW", "EXCLUSIVE"}))
    return LockMode::kNoKeyUpdate;
  if (cursor.accept_token("SHARE")) return LockMode::kShare;
  cursor.accept_token("ACCESS");
  cursor.expect_token("EXCLUSIVE");
  return LockMode::kUpdate;
}

}  // namespace

LockStatement read_lock_statement(TokenCursor& cursor) {
  cursor.expect_token("LOCK");
  cursor.accept_token("TABLE");
  LockStatement lock{.mode = LockMode::kUpdate};
  do {
    cursor.accept_token("ONLY");
    const uint32_t begin = cursor.get_index();
    read_object_name(cursor);
    lock.name_ranges.push_back(cursor.get_range_from(begin));
  } while (cursor.accept_token(","));
  if (cursor.accept_token("IN")) {
    lock.mode = read_lock_mode(cursor);
    cursor.expect_token("MODE");
  }
  if (cursor.accept_token("NOWAIT")) lock.wait = LockWait::kNoWait;
  return lock;
}

}  // namespace quorate::sql
