// What an execution reports about its rows, for the sake of locks.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <functional>
#include <vector>

#include "dialect/lock.h"

namespace quorate::sql {

// A row lock that a command on the master would take in PostgreSQL. It ends with the command, so the command
// only must not pass a conflicting holder.
struct RowAccess {
  int64_t table_oid = 0;
  int64_t value = 0;  // As in LockKey.
  LockMode mode = LockMode::kNoKeyUpdate;
  bool waits = true;  // Otherwise the command has asked UpdatedRows::is_locked, and relies on the answer.

  auto operator<=>(const RowAccess&) const = default;
};

// The first two members are for a block on its client's node, and the others for a command on the master.
class UpdatedRows {
 public:
  std::vector<Lock> first_rows;  // Up to kMaxImplicitLockCount, without the inserted ones.
  // By OID and LockKey::value: whether the block's first change of that key has inserted it.
  absl::flat_hash_map<std::pair<int64_t, int64_t>, bool> is_inserted;

  std::function<bool(const RowAccess&)> is_locked;  // Null on a client's node.
  std::vector<RowAccess> accesses;

  // No other client can see such a row, but one of theirs may have the same provisional rowid or OID.
  bool is_own_row(const LockKey& key) const {
    const auto found = is_inserted.find({key.table_oid, key.value});
    return found != is_inserted.end() && found->second;
  }

  void add_access(const RowAccess& access) {
    accesses.push_back(access);
    if (accesses.size() < compaction_size_) return;
    remove_duplicates();
    compaction_size_ = std::max(compaction_size_, 2 * accesses.size());
  }
  // Any write conflicts with LOCK TABLE as an update of kTableLockKey does.
  void add_table_write(int64_t table_oid) {
    if (std::exchange(last_table_oid_, table_oid) != table_oid) add_access({table_oid, kTableLockKey});
  }
  // Also sorts `accesses`.
  void remove_duplicates() {
    std::ranges::sort(accesses);
    accesses.erase(std::ranges::unique(accesses).begin(), accesses.end());
  }

 private:
  size_t compaction_size_ = 1024;
  int64_t last_table_oid_ = 0;
};

}  // namespace quorate::sql
