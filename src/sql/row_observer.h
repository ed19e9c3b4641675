#pragma once

#include <absl/container/node_hash_map.h>

#include "dialect/schema.h"
#include "sql/hasher.h"
#include "sql/writes/change_tracker.h"
#include "sql/writes/uncast_keys.h"
#include "sqlite/connection.h"

namespace quorate::sql {

// The SQL function that the triggers of guard_ignored_default call. It throws 0A000.
inline constexpr const char* kIgnoredDefaultFunction = "quorate_fail_ignored_default";

// Sees each changed row through SQLite's pre-update hook. Adds it to the digest of effects, and checks
// that its values fit their columns, as the last defence behind the conversions that translation adds.
class RowObserver {
 public:
  // Must be constructed before any write is prepared: SQLite compiles the hook into statements.
  RowObserver(Connection& connection, Schema& schema, Hasher& effects);
  RowObserver(const RowObserver&) = delete;
  RowObserver& operator=(const RowObserver&) = delete;

  // These enclose each statement. The hook cannot stop a statement, so end_statement throws the first
  // violation, and the caller must roll the statement back.
  void begin_statement(TrackingOptions tracking = {});
  void end_statement();

  // Refuses a table whose rows the hook would misreport.
  void check_new_table(const std::string& name);

  // Required after every schema change, and after its rollback.
  void clear_layouts() { layouts_.clear(); }

 private:
  struct StoredColumn {
    std::string name;
    DeclaredType type;
    int table_index = 0;  // Counts virtual generated columns too.
    bool is_key = false;
    std::optional<UncastKey> uncast_key;
  };

  struct TableLayout {
    std::string name;
    std::vector<StoredColumn> columns;
    bool has_rowid = true;
    bool assigns_rowids = true;
    std::optional<size_t> rowid_alias_index;  // In `columns`.
  };

  static void on_change(void* observer, sqlite3* handle, int operation, const char* database,
                        const char* table, sqlite3_int64 old_rowid, sqlite3_int64 new_rowid);

  const TableLayout& get_layout(const char* table);
  Row read_key(const TableLayout& layout, decltype(sqlite3_preupdate_new) getter, int64_t rowid);
  void observe_old_key(const TableLayout& layout);
  void observe_new_values(const TableLayout& layout);
  void observe_new_rowid(const TableLayout& layout, int64_t rowid);
  void observe_value(const TableLayout& layout, const StoredColumn& column, sqlite3_value* value);
  void check_uncast_key(const StoredColumn& column, sqlite3_value* value);
  void hash_value(sqlite3_value* value);
  void create_rowid_trigger(const TableLayout& layout);

  Connection& connection_;
  Schema& schema_;
  Hasher& effects_;
  ChangeTracker tracker_;
  absl::node_hash_map<std::string, TableLayout> layouts_;
  bool is_update_ = false;  // The change that is being observed.
  std::optional<Error> violation_;
  std::vector<const TableLayout*> tables_at_max_rowid_;  // Those that this statement took there.
};

}  // namespace quorate::sql
