// What the stored catalog records about one object. sqlite_schema holds the translation that SQLite runs. An
// entry adds what that text cannot show: a permanent OID, the client's own text, and a comment.
#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <string>

namespace quorate::sql {

// The values are part of the database format.
enum class ObjectKind : char {
  kCounter = '#',  // Not an object: `number` is the next OID.
  kSchema = 'n',
  kTable = 'r',
  kView = 'v',
  kEnum = 'e',
  kDomain = 'D',  // See domains.h.
  kProcedure = 'p',
  kUser = 'u',
  kFunction = 'f',
  kExtension = 'x',
  // ALTER DEFAULT PRIVILEGES. `name` is the schema's, or empty for all, and `number` the objects' kind.
  kDefaultPrivileges = 'd',
  // These have a parent.
  kColumn = 'a',
  kKey = 'k',         // A primary key or a unique constraint. Its index has the next OID.
  kConstraint = 'c',  // A check or a foreign key.
  kIndex = 'i',
  kTrigger = 't',
  kSequence = 'S',  // Its parent is the table that owns it, if one does.
  kLabel = 'l',     // Of an enum.
};

// PostgreSQL's OIDs.
inline constexpr int64_t kAdminOid = 10;
inline constexpr int64_t kCatalogSchemaOid = 11;
inline constexpr int64_t kPublicSchemaOid = 2200;
inline constexpr int64_t kFirstUserOid = 16384;

// The keys of CatalogEntry::properties.
namespace property {
// Of a column: some rows may be older than it, and so take its value from the table's text.
inline constexpr const char* kAdded = "added";
// Of the schema public: DROP SCHEMA has emptied it, so CREATE SCHEMA may name it. It remains usable.
inline constexpr const char* kDropped = "dropped";
// Of a sequence: it belongs to an identity column. A serial column's lacks it.
inline constexpr const char* kIdentity = "identity";
// Of a view: its definition names its columns, which its query may name otherwise.
inline constexpr const char* kHasColumnList = "has_column_list";
// Of a key: the comment on its index.
inline constexpr const char* kIndexComment = "index_comment";
// Of a table: it holds the rows of a materialized view. See materialized_views.h.
inline constexpr const char* kMaterialized = "materialized";
inline constexpr const char* kUnpopulated = "unpopulated";
// Of a label: pg_enum.enumsortorder, unless that is its position.
inline constexpr const char* kSortOrder = "sort_order";
// Of a table: it was declared UNLOGGED, which only the catalog shows.
inline constexpr const char* kUnlogged = "unlogged";
inline constexpr const char* kNotValid = "not_valid";
inline constexpr const char* kSequenceStart = "start";
inline constexpr const char* kSequenceType = "type";
// Of a sequence, if they are not the defaults.
inline constexpr const char* kSequenceIncrement = "increment";
inline constexpr const char* kSequenceMinimum = "minimum";
inline constexpr const char* kSequenceMaximum = "maximum";
inline constexpr const char* kSequenceCycle = "cycle";
// Of a source with a literal timestamp: the session's zone at its creation, unless that was UTC.
inline constexpr const char* kTimeZone = "time_zone";
}  // namespace property

struct CatalogEntry {
  int64_t oid = 0;
  ObjectKind kind = ObjectKind::kTable;
  int64_t parent_oid = 0;
  // A relation, a key or an enum outside `public` has the name "schema.name", as in sqlite_schema.
  std::string name;
  // A column's attnum; a table's highest one; that of a sequence's owner; a label's position.
  int64_t number = 0;
  // A column's default or generation expression; a check's condition; an index's text from its key on; a
  // view's query; a trigger's statement; a sequence's counter. Empty if a release up to e1da65a stored the
  // object.
  std::string source;
  std::optional<std::string> comment;
  std::map<std::string, std::string> properties;

  bool has_property(const char* key) const { return properties.contains(key); }
  std::string get_property(const char* key) const { return has_property(key) ? properties.at(key) : ""; }
};

}  // namespace quorate::sql
