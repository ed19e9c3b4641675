// SQLite compares and copies the values of a foreign key without a cast. A new key that needs one is refused,
// but an earlier release or an import may have created it.
#pragma once

#include "dialect/types/types.h"
#include "sqlite/connection.h"

namespace quorate::sql {

// The referring column of such a key.
struct UncastKey {
  std::string table;
  std::string column;
  Type type = Type::kUnknown;

  // Throws 0A000 if the cast would matter for the column's new `value`.
  void check_value(Value value) const;
};

std::optional<UncastKey> find_uncast_key(Connection& connection, const std::string& table,
                                         const std::string& column, const DeclaredType& type);

}  // namespace quorate::sql
