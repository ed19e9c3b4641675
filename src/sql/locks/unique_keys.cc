#include "sql/locks/unique_keys.h"

#include "dialect/syntax/ascii.h"
#include "sql/locks/lock_functions.h"
#include "sql/schema/schema_cache.h"
#include "sqlite/sqlite_value.h"

namespace quorate::sql {
namespace {

// The columns of PRAGMA index_list and index_info.
enum : uint8_t { kIndexName = 1, kIndexIsUnique = 2, kIndexOrigin = 3, kIndexIsPartial = 4, kPartName = 2 };

bool generates_unique_values(std::string_view default_expression) {
  return std::ranges::any_of(std::array{"nextval(", "random", "uuid"}, [&](const char* name) {
    return to_lower(default_expression).find(name) != std::string::npos;
  });
}

}  // namespace

std::vector<UniqueKey> list_unique_keys(Connection& connection, const std::string& table) {
  std::map<std::string, size_t> usable_columns;
  UniqueKey primary_key{.is_primary = true};
  bool is_primary_key_usable = true;
  size_t stored_count = 0;
  for (const Row& column : run_pragma(connection, "table_xinfo", table)) {
    if (std::get<int64_t>(column[kColumnHidden]) == kVirtualColumn) continue;
    const bool is_usable = !generates_unique_values(get_text(column[kColumnDefault]));
    if (is_usable) usable_columns[get_text(column[kColumnName])] = stored_count;
    if (std::get<int64_t>(column[kColumnKeyRank]) != 0) {
      primary_key.column_indexes.push_back(stored_count);
      is_primary_key_usable &= is_usable;
    }
    ++stored_count;
  }
  std::vector<UniqueKey> keys;
  if (is_primary_key_usable && !primary_key.column_indexes.empty()) keys.push_back(std::move(primary_key));
  for (const Row& index : run_pragma(connection, "index_list", table)) {
    if (std::get<int64_t>(index[kIndexIsUnique]) == 0 || std::get<int64_t>(index[kIndexIsPartial]) != 0 ||
        get_text(index[kIndexOrigin]) == "pk")
      continue;
    const std::vector<Row> parts = run_pragma(connection, "index_info", get_text(index[kIndexName]));
    UniqueKey key;
    for (const Row& part : parts) {
      if (const auto found = usable_columns.find(get_text(part[kPartName])); found != usable_columns.end())
        key.column_indexes.push_back(found->second);
    }
    if (key.column_indexes.size() == parts.size()) keys.push_back(std::move(key));
  }
  return keys;
}

std::optional<int64_t> hash_unique_key(const UniqueKey& key, std::span<const Datum> values) {
  Row parts;
  for (const size_t index : key.column_indexes) {
    if (values[index].is_null()) return std::nullopt;
    parts.emplace_back(static_cast<int64_t>(index));
    parts.push_back(copy_datum(values[index]));
  }
  parts.emplace_back();  // No row's lock covers a NULL in its last column.
  return hash_row_key(parts);
}

}  // namespace quorate::sql
