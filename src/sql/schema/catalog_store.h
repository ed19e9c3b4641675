#pragma once

#include "dialect/schema.h"
#include "sqlite/connection.h"

namespace quorate::sql {

class SchemaCache;

// Reads and writes the internal table of catalog entries, which is transactional and replicated like any
// other.
//
// A database of a release up to e1da65a lacks the table. Its entries are derived from sqlite_schema, alike on
// every node, until the first schema change stores them. Call the methods that write inside
// Connection::run_as_ddl, after adopt_objects.
class CatalogStore {
 public:
  CatalogStore(Connection& connection, SchemaCache& schema) : connection_(connection), schema_(schema) {}

  std::vector<CatalogEntry> list_entries();
  // In the order of their creation. The parent 0 gives the entries that have none.
  std::vector<CatalogEntry> list_children(int64_t parent_oid, std::optional<ObjectKind> kind = std::nullopt);
  std::vector<CatalogEntry> list_enums() {
    return has_table() ? list_children(0, ObjectKind::kEnum) : std::vector<CatalogEntry>();
  }
  // See Schema::find_catalog_entry.
  std::optional<CatalogEntry> find_entry(std::initializer_list<ObjectKind> kinds, const std::string& name);
  // Prefers the exact name to one in another case.
  std::optional<CatalogEntry> find_child(int64_t parent_oid, ObjectKind kind, std::string_view name);

  // Stores the derived entries, unless the table exists.
  void adopt_objects();
  // Assigns an OID unless `entry` has one. Returns the stored entry.
  CatalogEntry add_entry(CatalogEntry entry);
  // Keeps its parent.
  void update_entry(const CatalogEntry& entry);
  // With its children.
  void remove_entry(const CatalogEntry& entry);
  // Makes the entries of a table or view, and of its columns, constraints, indexes and triggers, match
  // sqlite_schema, by their names. Returns the relation's.
  CatalogEntry synchronize_relation(const std::string& name);

  void clear() { derived_entries_.reset(); }
  // False until the first schema change of this release.
  bool has_table();
  // Every later object gets this OID or a higher one.
  int64_t read_next_oid();

 private:
  const std::vector<CatalogEntry>& get_derived_entries();
  std::vector<CatalogEntry> select_entries(std::string_view condition, const Row& parameters);
  void write_entry(const CatalogEntry& entry);
  void write_next_oid(int64_t oid);

  Connection& connection_;
  SchemaCache& schema_;
  std::optional<std::vector<CatalogEntry>> derived_entries_;
};

}  // namespace quorate::sql
