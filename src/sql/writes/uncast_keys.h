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
  int32_t cascaded_scale = 0;  // The fractional digits that a cascade must copy from the parent.

  // Throws 0A000 if the cast would matter for the column's new `value`. `is_nested_update` means that a key's
  // action or a trigger assigns it.
  void check_value(Value value, bool is_nested_update) const;
};

std::optional<UncastKey> find_uncast_key(Connection& connection, const std::string& table,
                                         const std::string& column, const DeclaredType& type);

}  // namespace quorate::sql
