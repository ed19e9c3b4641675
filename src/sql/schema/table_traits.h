#pragma once

#include "sqlite/connection.h"

namespace quorate::sql {

struct ForeignKey {
  std::vector<std::string> columns;
  std::string parent;
  std::vector<std::string> parent_columns;  // Empty if it names none and the parent has no primary key.
  bool refers_to_primary_key = false;       // It names none.
  // An action is CASCADE, SET NULL or SET DEFAULT.
  bool has_update_action = false;
  bool has_delete_action = false;
  bool cascades_delete = false;
  bool cascades_update = false;
};

// What can happen when a table or view is written.
struct TableTraits {
  bool is_view = false;
  std::vector<std::string> key_columns;  // A name of the rowid, or else the primary key in table order.
  std::vector<ForeignKey> foreign_keys;
  bool has_self_reference = false;
  bool has_deferred_key = false;
  bool has_trigger = false;
  bool has_delete_trigger = false;
  bool may_replace_rows = false;  // A constraint or a trigger has the conflict clause REPLACE.
  bool may_skip_rows = false;     // A trigger has RAISE(IGNORE).
};

std::vector<ForeignKey> load_foreign_keys(Connection& connection, const std::string& table);
TableTraits load_table_traits(Connection& connection, const std::string& table);

// Whether `text` has the keyword REPLACE, rather than the function.
bool has_replace_clause(std::string_view text);

}  // namespace quorate::sql
