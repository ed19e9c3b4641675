#pragma once

#include <absl/container/node_hash_map.h>

#include <map>

#include "dialect/catalog/enums.h"
#include "dialect/catalog/privileges.h"
#include "dialect/catalog/sequences.h"
#include "dialect/catalog/source_text.h"
#include "dialect/schema.h"
#include "sql/schema/catalog_store.h"
#include "sql/schema/indexed_rows.h"
#include "sql/schema/table_traits.h"
#include "sqlite/connection.h"

namespace quorate::sql {

inline constexpr std::string_view kAdminUser = "admin";

struct UserAccount {
  Role role = Role::kReadWrite;
  std::string scram_verifier;
  int64_t generation = 0;  // How often a user of this name has been dropped.
  // What its jobs and request records hold: `generation`, or 0 without property::kHasOwnRecords.
  int64_t record_generation = 0;
  bool can_login = true;
  // Whether it may lack a privilege that its role has. Each of its statements is then checked.
  bool needs_privilege_checks = false;
  std::optional<bool> has_own_schema;  // Set by SchemaCache::has_own_schema.
};

// What a user may do with an object.
struct ObjectAccess {
  struct Column {
    int64_t oid = 0;
    Privileges privileges = 0;
  };

  ObjectKind kind = ObjectKind::kTable;
  Privileges privileges = ~Privileges{0};
  bool has_schema_usage = true;
  int64_t oid = 0;  // 0 if it has no entry in the catalog.
  int64_t schema_oid = 0;
  std::map<std::string, Column> columns;  // By the name in lower case, of those that have any privilege.
};

// A sequence's value is `offset` plus the value of `counter` times the increment. See sequence_functions.h.
struct SequenceState {
  std::string counter;
  int64_t offset = 0;
};

// What names the constraint of a violation.
struct TableKeys {
  std::string name;   // Without its schema.
  StoredTable table;  // Its constraints have their names, and include one for each unique index.
};

// By the counter in the column's default.
using SequenceChanges = std::map<std::string, SequenceState>;

// Reads tables, procedures and users through a connection, and keeps those that exist. Returned pointers
// stay valid until clear.
class SchemaCache final : public Schema {
 public:
  // `connection` gets the collations of enums from this object, whenever a statement needs one.
  SchemaCache(Connection& connection, Inputs& inputs);

  const Table* find_table(std::string_view name) override;
  const ProcedureDetails* find_procedure(std::string_view name) override;
  std::vector<std::vector<IndexColumn>> list_index_keys(const std::string& table) override;
  std::vector<SchemaObject> list_objects() override;
  std::string make_sequence_name() override;
  std::optional<CatalogEntry> find_catalog_entry(std::initializer_list<ObjectKind> kinds,
                                                 const std::string& name) override {
    return store_.find_entry(kinds, name);
  }
  std::vector<CatalogEntry> list_catalog_entries(int64_t parent_oid,
                                                 std::optional<ObjectKind> kind) override {
    return store_.list_children(parent_oid, kind);
  }
  const EnumType* find_enum(Type type) override;
  Role get_user_role(const std::string& name) override { return find_user(name)->role; }

  CatalogStore& get_store() { return store_; }
  // Reads the whole schema once.
  const Catalog& get_catalog();
  std::shared_ptr<IndexedRows> get_system_rows(const CatalogContext& context, const SystemTable& table);

  // The rows of sqlite_schema of a table or a view, and of its indexes and triggers.
  std::vector<SchemaObject> list_table_objects(const std::string& table);

  const TableTraits& get_traits(const std::string& table);
  // The other tables that have a foreign key to `table`.
  std::vector<std::string> list_referring_tables(const std::string& table);

  // `name` is as in parse_relation_name. Throws 42P01 unless the sequence exists.
  const ColumnSequence& get_sequence(const std::string& name);
  const SequenceState& get_sequence_state(const std::string& first_counter);
  // The defaults if the sequence has been dropped.
  const SequenceOptions& get_counter_options(const std::string& first_counter);
  // Whether it has at most as many values as a SMALLINT.
  bool is_small_sequence(const std::string& first_counter);

  // Throws 42883 unless the procedure exists.
  const ProcedureDetails& get_procedure(std::string_view name);
  // Unlike the other names, a user's is case-sensitive.
  const UserAccount* find_user(const std::string& name);
  // Whether a schema has the name of this user, who must exist.
  bool has_own_schema(const std::string& user);
  // See check_privileges.
  const ObjectAccess& get_object_access(const std::string& user, ObjectKind kind, const std::string& name);

  // Given the name of a table or of one of its indexes. Its name is empty if there is none.
  const TableKeys& get_table_keys(const std::string& name);

  // Whether may_name_schema_table holds for the definition of any object, such as a view.
  bool may_objects_name_schema_table();

  // Required after every schema change, and after its rollback.
  void clear();

 private:
  struct EnumCollation {
    SchemaCache* schema;
    Type type;
  };

  static void add_collation(void* schema, sqlite3* handle, int encoding, const char* name);
  static int compare_enum_values(void* collation, int left_size, const void* left, int right_size,
                                 const void* right);
  void load_enums();
  void add_catalog_properties(Table& table);
  // Returns the row of `name`, without the name, from an internal table that may not exist yet.
  std::optional<Row> find_internal_row(std::string_view table, std::string_view columns,
                                       const std::string& name);

  Connection& connection_;
  Inputs& inputs_;
  absl::node_hash_map<std::string, Table> tables_;
  absl::node_hash_map<std::string, TableTraits> traits_;
  absl::node_hash_map<std::string, ColumnSequence> sequences_;
  absl::node_hash_map<std::string, SequenceState> sequence_states_;
  absl::node_hash_map<std::string, ProcedureDetails> procedures_;
  absl::node_hash_map<std::string, UserAccount> users_;
  std::map<std::tuple<std::string, ObjectKind, std::string>, ObjectAccess, std::less<>> object_accesses_;
  absl::node_hash_map<std::string, TableKeys> table_keys_;
  CatalogStore store_{connection_, *this};
  std::unique_ptr<const Catalog> catalog_;
  std::map<const SystemTable*, std::shared_ptr<IndexedRows>> system_rows_;
  std::vector<SessionSetting> system_row_settings_;  // Those for which `system_rows_` hold.
  std::list<EnumCollation> enum_collations_;         // The connection points to these, so clear keeps them.
  std::map<Type, EnumType> enums_;
  bool has_current_enums_ = false;
  absl::node_hash_map<std::string, std::vector<std::string>> referring_tables_;
  // The rowids in sqlite_schema of the tables and views that list_objects has seen. That table has no index,
  // so a find_table for each of them would otherwise take quadratic time.
  absl::node_hash_map<std::string, int64_t> schema_rowids_;
  std::optional<bool> may_objects_name_schema_table_;
};

// The names of the columns in the result of PRAGMA table_xinfo.
enum TableInfoField {
  kColumnName = 1,
  kColumnType = 2,
  kColumnNotNull = 3,
  kColumnDefault = 4,
  kColumnKeyRank = 5,
  kColumnHidden = 6
};
// Values of kColumnHidden.
constexpr int64_t kHiddenColumn = 1;
constexpr int64_t kVirtualColumn = 2;

std::vector<Row> run_pragma(Connection& connection, std::string_view pragma, std::string_view argument);

// False if `text` certainly does not name sqlite_schema or its alias.
bool may_name_schema_table(std::string_view text);

// Whether make_sequence_name could have returned `name`.
bool is_sequence_name(std::string_view name);
// The draw from which make_sequence_name made `name`.
SequenceValue get_sequence_name_draw(std::string_view name);

// Returns the empty string for NULL.
std::string get_text(const Value& value);

// SQLite makes a repeated column name unique with ":" and a number, which from the fifth on is random.
std::string_view strip_duplicate_suffix(std::string_view column_name);

}  // namespace quorate::sql
