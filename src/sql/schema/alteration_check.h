#pragma once

#include "sql/schema/dependents.h"

namespace quorate::sql {

// Refuses with 2BP01 an ALTER TABLE that would change the meaning of a view, a trigger or a default. SQLite
// checks only that their names still resolve to something. It compares what SQLite binds, so it also protects
// the definitions of earlier releases, whose names are not qualified.
class AlterationCheck {
 public:
  // Call before the ALTER TABLE statement `text` runs. It must be valid.
  AlterationCheck(TransactionContext& context, SchemaObject table, std::string_view text);

  // Call afterwards, with a cleared schema cache.
  void check_result() const;

 private:
  struct Dependent {
    SchemaObject object;
    std::vector<ColumnAccess> accesses;
  };

  void check_dropped_column(const std::string& column) const;
  [[noreturn]] void throw_changed_meaning(const SchemaObject& object) const;
  // The accesses of `dependent` under their earlier names, or nothing if it no longer compiles.
  std::optional<std::vector<ColumnAccess>> list_later_accesses(const Dependent& dependent) const;

  TransactionContext& context_;
  SchemaObject table_;
  std::string new_table_name_;
  std::string old_column_name_;  // Empty unless a column is renamed.
  std::string new_column_name_;  // Empty unless one is renamed or added.
  std::vector<Dependent> dependents_;
  std::vector<SchemaObject> triggers_;  // Those that an added column may outdate.
};

}  // namespace quorate::sql
