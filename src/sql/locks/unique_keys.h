// The implicit locks that make concurrent blocks take turns when they insert the same unique value.
#pragma once

#include <span>

#include "sqlite/connection.h"
#include "sqlite/datum.h"

namespace quorate::sql {

struct UniqueKey {
  std::vector<size_t> column_indexes;  // Among the table's stored columns.
  bool is_primary = false;
};

// Leaves out partial indexes, and the keys with an expression, a virtual column, or a default that generates
// unique values.
std::vector<UniqueKey> list_unique_keys(Connection& connection, const std::string& table);

// Returns LockKey::value for the row with the stored `values`, or nullopt if one in `key` is NULL. It differs
// from the value of the row's own lock.
std::optional<int64_t> hash_unique_key(const UniqueKey& key, std::span<const Datum> values);

}  // namespace quorate::sql
