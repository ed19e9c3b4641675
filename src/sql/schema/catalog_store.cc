#include "sql/schema/catalog_store.h"

#include <boost/json/parse.hpp>
#include <boost/json/serialize.hpp>
#include <boost/json/value_from.hpp>
#include <boost/json/value_to.hpp>

#include "base/sqlstate.h"
#include "dialect/catalog/stored_columns.h"
#include "sql/schema/schema_cache.h"
#include "sqlite/authorizer.h"

namespace quorate::sql {
namespace {

using enum ObjectKind;
using Entries = std::vector<CatalogEntry>;
using Properties = decltype(CatalogEntry::properties);

constexpr std::string_view kCatalogTable = "quorate_internal_catalog";

CatalogEntry decode_entry(const Row& row) {
  const std::string properties = get_text(row[7]);
  return {.oid = std::get<int64_t>(row[1]),
          .kind = static_cast<ObjectKind>(get_text(row[2]).at(0)),
          .parent_oid = std::get<int64_t>(row[0]),
          .name = get_text(row[3]),
          .number = std::get<int64_t>(row[4]),
          .source = get_text(row[5]),
          .comment = row[6] == Value() ? std::nullopt : std::optional(get_text(row[6])),
          .properties = properties.empty()
                            ? Properties()
                            : boost::json::value_to<Properties>(boost::json::parse(properties))};
}

Row encode_entry(const CatalogEntry& entry) {
  return {
      entry.parent_oid,
      entry.oid,
      std::string(1, static_cast<char>(entry.kind)),
      entry.name,
      entry.number,
      entry.source,
      entry.comment ? Value(*entry.comment) : Value(),
      entry.properties.empty() ? Value() : boost::json::serialize(boost::json::value_from(entry.properties))};
}

int64_t count_oids(const CatalogEntry& entry) {
  return entry.kind == kKey ? 2 : 1;
}

bool is_relation(const SchemaObject& object) {
  return object.type == "table" || object.type == "view";
}

// Completes the entries of one table or view.
class RelationMatcher {
 public:
  // Removes from `unmatched` each entry whose object still exists.
  RelationMatcher(Schema& schema, CatalogEntry& relation, Entries& unmatched, int64_t& next_oid)
      : schema_(schema), relation_(relation), unmatched_(unmatched), next_oid_(next_oid) {}

  // `objects` are the relation's rows of sqlite_schema. Returns the entries that are missing.
  Entries match_objects(std::span<const SchemaObject> objects) {
    for (const SchemaObject& object : objects) {
      if (is_relation(object)) {
        match_columns();
        if (object.type == "table") match_constraints(object.sql);
      } else if (!object.sql.empty()) {
        match_child(object.type == "index" ? kIndex : kTrigger, fold_stored_name(object.name, object.sql));
      }
    }
    std::erase_if(unmatched_, [&](const CatalogEntry& entry) {
      return entry.kind == kSequence && column_numbers_.contains(entry.number);
    });
    return std::move(added_);
  }

 private:
  CatalogEntry& add_child(ObjectKind kind, const std::string& name) {
    CatalogEntry& entry = added_.emplace_back(next_oid_, kind, relation_.oid, name);
    next_oid_ += count_oids(entry);
    return entry;
  }

  // Returns the `number` of the existing entry, if there is one.
  std::optional<int64_t> match_child(ObjectKind kind, const std::string& name) {
    const auto entry = std::ranges::find_if(unmatched_, [&](const CatalogEntry& candidate) {
      return candidate.kind == kind &&
             (kind == kKey || kind == kConstraint ? candidate.name == name
                                                  : equals_ignoring_case(candidate.name, name));
    });
    if (entry == unmatched_.end()) {
      add_child(kind, name);
      return std::nullopt;
    }
    const int64_t number = entry->number;
    unmatched_.erase(entry);
    return number;
  }

  void match_columns() {
    for (const TableColumn& column : list_relation_columns(schema_, relation_.name)) {
      if (const std::optional<int64_t> number = match_child(kColumn, column.name)) {
        column_numbers_.insert(*number);
        continue;
      }
      added_.back().number = ++relation_.number;
      const auto sequence = find_column_sequence(relation_.name, column.name, column.default_expression);
      if (!sequence) continue;
      CatalogEntry& entry = add_child(kSequence, sequence->name);
      entry.number = relation_.number;
      entry.source = sequence->counter;
      set_sequence_options(entry, {column.type.type});
      if (sequence->is_always) entry.properties[property::kIdentity];
    }
  }

  void match_constraints(const std::string& sql) {
    const QualifiedName name = split_stored_name(schema_, relation_.name);
    StoredTable table = parse_stored_table(sql);
    name_constraints(table, name.name);
    for (const StoredConstraint& constraint : table.constraints) {
      match_child(constraint.is_key() ? kKey : kConstraint,
                  constraint.is_key() ? name.get_sibling_name(constraint.name) : constraint.name);
    }
  }

  Schema& schema_;
  CatalogEntry& relation_;
  Entries& unmatched_;
  int64_t& next_oid_;
  Entries added_;
  std::set<int64_t> column_numbers_;
};

CatalogEntry make_relation_entry(const SchemaObject& object, int64_t oid) {
  return {oid, object.type == "view" ? kView : kTable, 0, fold_stored_name(object.name, object.sql)};
}

}  // namespace

bool CatalogStore::has_table() {
  return schema_.find_table(kCatalogTable) != nullptr;
}

const Entries& CatalogStore::get_derived_entries() {
  if (derived_entries_) return *derived_entries_;
  const std::vector<SchemaObject> objects = schema_.list_objects();
  std::map<std::string, std::vector<SchemaObject>> objects_by_table;
  for (const SchemaObject& object : objects) objects_by_table[to_lower(object.table_name)].push_back(object);
  Entries entries;
  int64_t next_oid = kFirstUserOid;
  for (const SchemaObject& object : objects) {
    if (!is_relation(object)) continue;
    CatalogEntry relation = make_relation_entry(object, next_oid++);
    Entries none;
    for (CatalogEntry& entry : RelationMatcher(schema_, relation, none, next_oid)
                                   .match_objects(objects_by_table[to_lower(object.name)])) {
      if (entry.kind == kColumn && relation.kind == kTable) entry.properties[property::kAdded];
      entries.push_back(std::move(entry));
    }
    entries.push_back(std::move(relation));
  }
  for (const auto& [kind, table] : {std::pair(kProcedure, kProcedureTable), std::pair(kUser, kUserTable)}) {
    if (schema_.find_table(table) == nullptr) continue;
    for (const Row& row : connection_.run_query(fmt::format("SELECT name FROM {} ORDER BY name", table))) {
      if (kind != kUser || get_text(row[0]) != kAdminUser)
        entries.push_back({next_oid++, kind, 0, get_text(row[0])});
    }
  }
  return derived_entries_.emplace(std::move(entries));
}

Entries CatalogStore::select_entries(std::string_view condition, const Row& parameters) {
  Entries entries;
  for (const Row& row :
       connection_.run_query(fmt::format("SELECT * FROM {} WHERE {}", kCatalogTable, condition), parameters))
    entries.push_back(decode_entry(row));
  return entries;
}

Entries CatalogStore::list_entries() {
  return has_table() ? select_entries("oid > 0", {}) : get_derived_entries();
}

Entries CatalogStore::list_children(int64_t parent_oid, std::optional<ObjectKind> kind) {
  if (has_table()) {
    return select_entries("parent_oid = ?1 AND oid > 0 AND kind = coalesce(?2, kind) ORDER BY oid",
                          {parent_oid, kind ? Value(std::string(1, static_cast<char>(*kind))) : Value()});
  }
  Entries entries;
  std::ranges::copy_if(get_derived_entries(), std::back_inserter(entries), [&](const CatalogEntry& entry) {
    return entry.parent_oid == parent_oid && entry.kind == kind.value_or(entry.kind);
  });
  return entries;
}

std::optional<CatalogEntry> CatalogStore::find_entry(std::initializer_list<ObjectKind> kinds,
                                                     const std::string& name) {
  const bool may_be_counter = kinds.size() == 1 && *kinds.begin() == kSequence && is_sequence_name(name);
  const auto is_match = [&](const CatalogEntry& entry) {
    return std::ranges::count(kinds, entry.kind) != 0 &&
           (entry.kind == kUser
                ? entry.name == name
                : equals_ignoring_case(entry.name, name) || (may_be_counter && entry.source == name));
  };
  // No earlier release has schemas, and deriving the entries asks for them.
  const bool is_derived = !has_table() && *kinds.begin() != kSchema;
  const Entries selected =
      !has_table() ? Entries()
                   : select_entries(may_be_counter ? "name = ?1 OR source = ?1" : "name = ?1", {name});
  const Entries& candidates = is_derived ? get_derived_entries() : selected;
  const auto entry = std::ranges::find_if(candidates, is_match);
  return entry != candidates.end() ? std::optional(*entry) : std::nullopt;
}

std::optional<CatalogEntry> CatalogStore::find_child(int64_t parent_oid, ObjectKind kind,
                                                     std::string_view name) {
  std::optional<CatalogEntry> found;
  for (CatalogEntry& entry : list_children(parent_oid, kind)) {
    if (entry.name == name) return std::move(entry);
    if (kind != kLabel && equals_ignoring_case(entry.name, name)) found = std::move(entry);
  }
  return found;
}

void CatalogStore::adopt_objects() {
  if (has_table()) return;
  int64_t next_oid = kFirstUserOid;
  for (const CatalogEntry& entry : Entries(get_derived_entries())) {
    write_entry(entry);
    next_oid = std::max(next_oid, entry.oid + count_oids(entry));
  }
  write_next_oid(next_oid);
}

void CatalogStore::write_entry(const CatalogEntry& entry) {
  if (!has_table()) {
    connection_.run_query(fmt::format(
        "CREATE TABLE {} (parent_oid INTEGER, oid INTEGER, kind TEXT, name TEXT COLLATE NOCASE, number "
        "INTEGER, "
        "source TEXT, comment TEXT, properties TEXT, PRIMARY KEY (parent_oid, oid)) WITHOUT ROWID",
        kCatalogTable));
    connection_.run_query(fmt::format("CREATE INDEX {0}_by_name ON {0} (name)", kCatalogTable));
  }
  connection_.run_query(fmt::format("REPLACE INTO {} VALUES (?1, ?2, ?3, ?4, ?5, ?6, ?7, ?8)", kCatalogTable),
                        encode_entry(entry));
}

int64_t CatalogStore::read_next_oid() {
  const Entries counters = has_table() ? select_entries("parent_oid = 0 AND oid = 0", {}) : Entries();
  return counters.empty() ? kFirstUserOid : counters.front().number;
}

void CatalogStore::write_next_oid(int64_t oid) {
  if (oid >= kEnumArrayOffset)
    throw SqlException(sqlstate::kProgramLimitExceeded, "the database has used all of its 2^30 OIDs");
  write_entry({.kind = kCounter, .number = oid});
}

CatalogEntry CatalogStore::add_entry(CatalogEntry entry) {
  if (entry.oid == 0) {
    entry.oid = read_next_oid();
    write_next_oid(entry.oid + count_oids(entry));
  }
  write_entry(entry);
  return entry;
}

void CatalogStore::update_entry(const CatalogEntry& entry) {
  write_entry(entry);
}

void CatalogStore::remove_entry(const CatalogEntry& entry) {
  connection_.run_query(
      fmt::format("DELETE FROM {} WHERE parent_oid = ?2 OR parent_oid = ?1 AND oid = ?2", kCatalogTable),
      {entry.parent_oid, entry.oid});
}

CatalogEntry CatalogStore::synchronize_relation(const std::string& name) {
  const std::vector<SchemaObject> objects = schema_.list_table_objects(name);
  int64_t next_oid = read_next_oid();
  const std::optional<CatalogEntry> stored = find_entry({kTable, kView}, name);
  CatalogEntry relation =
      stored ? *stored : make_relation_entry(*std::ranges::find_if(objects, is_relation), next_oid++);
  write_entry(relation);
  Entries unmatched = list_children(relation.oid);
  for (const CatalogEntry& entry :
       RelationMatcher(schema_, relation, unmatched, next_oid).match_objects(objects))
    write_entry(entry);
  for (const CatalogEntry& entry : unmatched) remove_entry(entry);
  write_entry(relation);
  write_next_oid(next_oid);
  return relation;
}

}  // namespace quorate::sql
