// The objects of one schema version, as PostgreSQL's catalog describes them.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>

#include "dialect/catalog/object_names.h"
#include "dialect/catalog/stored_table.h"

namespace quorate::sql {

// A table's or a view's. An index has one for each key and included column.
struct CatalogColumn {
  CatalogEntry entry;
  DeclaredType type;
  bool is_not_null = false;
  TextCollation collation = TextCollation::kDefault;
  std::string default_text;  // Or the generation expression.
  char generated = '\0';     // 's' if it is stored, or 'v'.
  char identity = '\0';      // 'a' for ALWAYS, or 'd'.
  std::string name;
  int64_t sequence_oid = 0;  // Of an identity column.
  int64_t domain_oid = 0;
  std::string sqlite_collation;  // "nocase" or "rtrim", which PostgreSQL lacks, or empty.
};

struct CatalogRelation;

struct CatalogConstraint {
  CatalogEntry entry;
  StoredConstraint definition;  // A foreign key's lists its referenced columns.
  const CatalogRelation* table = nullptr;
  const CatalogRelation* referenced_table = nullptr;
  int64_t index_oid = 0;  // Of a key, or of the key that a foreign key refers to.
};

struct CatalogTrigger {
  CatalogEntry entry;
  std::string text;
};

// A row of pg_class.
struct CatalogRelation {
  CatalogEntry entry;  // Its kind is kTable, kView, kIndex or kSequence.
  QualifiedName name;
  int64_t schema_oid = kPublicSchemaOid;
  std::vector<CatalogColumn> columns;
  const CatalogRelation* table = nullptr;  // Of an index, or of a sequence that a column owns.
  // Of a table or a view.
  std::vector<const CatalogConstraint*> constraints;
  std::vector<const CatalogRelation*> indexes;
  std::vector<CatalogTrigger> triggers;
  bool is_referenced = false;
  std::string query;  // Also of a materialized view, whose kind is kTable.
  bool has_column_list = false;
  // Of an index.
  IndexDefinition index;
  bool is_unique = false;
  bool is_primary = false;
  bool is_deferrable = false;

  // Returns 0 if there is no such column.
  int64_t get_column_number(std::string_view column) const;
};

struct CatalogEnum {
  CatalogEntry entry;
  QualifiedName name;
  int64_t schema_oid = kPublicSchemaOid;
  std::vector<CatalogEntry> labels;  // In their order.
};

struct CatalogDomain {
  CatalogEntry entry;
  QualifiedName name;
  DeclaredType base_type;
  std::string default_text;
  bool is_not_null = false;
  std::vector<CatalogEntry> checks;
};

struct CatalogProcedure {
  CatalogEntry entry;
  ProcedureDetails details;
};

// Immutable, and so thread-safe. Lists are in the order of creation.
class Catalog {
 public:
  // `entries` are all of those in `schema`.
  Catalog(Schema& schema, std::vector<CatalogEntry> entries);
  Catalog(const Catalog&) = delete;

  const std::vector<CatalogEntry>& get_schemas() const { return schemas_; }
  const std::vector<CatalogEntry>& get_users() const { return users_; }
  // Those of one kind, which need no description beyond their entries.
  std::vector<CatalogEntry> list_entries(ObjectKind kind) const;
  const std::deque<CatalogRelation>& get_relations() const { return relations_; }
  const std::deque<CatalogConstraint>& get_constraints() const { return constraints_; }
  const std::vector<CatalogEnum>& get_enums() const { return enums_; }
  const std::vector<CatalogDomain>& get_domains() const { return domains_; }
  const std::vector<CatalogProcedure>& get_procedures() const { return procedures_; }

  // Each returns null if there is no such object.
  const CatalogRelation* find_relation(int64_t oid) const;
  const CatalogRelation* find_relation(std::string_view stored_name) const;
  const CatalogConstraint* find_constraint(int64_t oid) const;
  const CatalogEnum* find_enum(int64_t oid) const;
  const CatalogDomain* find_domain(int64_t oid) const;
  const CatalogEntry* find_entry(int64_t oid) const;

  // Empty if there is no such user.
  std::string get_user_name(int64_t oid) const;
  QualifiedName split_name(const std::string& stored_name) const;
  int64_t get_schema_oid(const QualifiedName& name) const;
  // `user` is one of get_users.
  static Role get_role(const CatalogEntry& user) { return static_cast<Role>(user.number); }

 private:
  using Children = absl::flat_hash_map<int64_t, std::vector<const CatalogEntry*>>;
  using Definitions = absl::flat_hash_map<std::string, std::string>;

  CatalogRelation& add_relation(Schema& schema, const CatalogEntry& entry);
  void add_table_parts(Schema& schema, CatalogRelation& table, const std::string& sql,
                       std::span<const CatalogEntry* const> children);
  void add_index(Schema& schema, CatalogRelation& table, const CatalogEntry& entry,
                 IndexDefinition definition);
  void add_sequence(Schema& schema, const CatalogEntry& entry, CatalogRelation* table);
  void add_domain(Schema& schema, const CatalogEntry& entry, std::span<const CatalogEntry* const> checks);
  void bind_foreign_key(CatalogConstraint& key);

  std::vector<CatalogEntry> entries_;  // By OID.
  std::vector<CatalogEntry> schemas_;
  std::vector<CatalogEntry> users_;
  std::deque<CatalogRelation> relations_;
  std::deque<CatalogConstraint> constraints_;
  std::vector<CatalogEnum> enums_;
  std::vector<CatalogDomain> domains_;
  std::vector<CatalogProcedure> procedures_;
  absl::flat_hash_map<int64_t, CatalogRelation*> relations_by_oid_;
  absl::flat_hash_map<std::string, CatalogRelation*> relations_by_name_;  // In lower case.
  absl::flat_hash_map<int64_t, const CatalogConstraint*> constraints_by_oid_;
  absl::flat_hash_map<std::string, std::string> sequence_names_;  // By counter.
};

// The columns of a table or a view. A view whose table is missing has none.
std::span<const TableColumn> list_relation_columns(Schema& schema, const std::string& name);

// The same with their types, but without their entries and defaults.
std::vector<CatalogColumn> describe_columns(Schema& schema, const std::string& name);

// The query of a CREATE VIEW statement.
std::string_view get_view_query(std::string_view sql);

}  // namespace quorate::sql
