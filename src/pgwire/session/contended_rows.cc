#include "pgwire/session/contended_rows.h"

#include <absl/hash/hash.h>

#include <algorithm>

namespace quorate::pgwire {

uint64_t ContendedRows::hash_statement(const sql::Statement& statement) {
  return absl::HashOf(statement.text, encode(statement.parameters));
}

std::vector<sql::Lock> ContendedRows::list_rows(uint64_t statement_hash, TimePoint now) {
  const std::lock_guard lock(mutex_);
  const Entry& entry = get_entry(statement_hash);
  if (entry.statement_hash != statement_hash || !entry.is_listed || now >= entry.expires_at) return {};
  return entry.rows;
}

void ContendedRows::record_conflict(uint64_t statement_hash, std::vector<sql::Lock> rows, TimePoint now) {
  const std::lock_guard lock(mutex_);
  Entry& entry = get_entry(statement_hash);
  if (try_confirm(entry, statement_hash, rows, now)) return;
  // Blocks that lock in one order have no deadlock.
  std::ranges::sort(rows, {},
                    [](const sql::Lock& row) { return std::pair(row.key.table_oid, row.key.value); });
  entry = {.statement_hash = statement_hash, .rows = std::move(rows), .expires_at = now + kLifetime};
}

void ContendedRows::record_commit(uint64_t statement_hash, std::span<const sql::Lock> rows, TimePoint now) {
  const std::lock_guard lock(mutex_);
  Entry& entry = get_entry(statement_hash);
  if (!try_confirm(entry, statement_hash, rows, now) && entry.statement_hash == statement_hash) entry = {};
}

bool ContendedRows::try_confirm(Entry& entry, uint64_t statement_hash, std::span<const sql::Lock> rows,
                                TimePoint now) {
  const auto is_absent = [&](const sql::Lock& row) { return std::ranges::count(rows, row) == 0; };
  if (entry.statement_hash != statement_hash || now >= entry.expires_at ||
      std::ranges::all_of(entry.rows, is_absent))
    return false;
  std::erase_if(entry.rows, is_absent);
  entry.is_listed = true;
  expires_at_ = entry.expires_at = now + kLifetime;
  return true;
}

}  // namespace quorate::pgwire
