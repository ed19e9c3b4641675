// SQLite's order of values and of index keys.
#pragma once

#include "sql/direct/record.h"
#include "sqlite/bytecode.h"

namespace quorate::sql::direct {

// The order of a b-tree's entries. It refers to no connection, so any thread may use it.
struct KeyOrder {
  KeyOrder() = default;
  KeyOrder(std::vector<FieldOrder> field_orders, size_t key_count);

  // Whether the key is a rowid.
  bool is_table() const { return fields.empty(); }

  std::vector<FieldOrder> fields;
  // If a key comes as a record, only this many fields count. In SQLite they are one more than the key's.
  size_t record_key_field_count = 0;
  size_t plain_field_count = 0;  // The first fields, which ascend by the BINARY collation.
};

// These return a negative number, 0 or a positive number.
int compare_datums(const Datum& left, const Datum& right, const FieldOrder& order);

// Compares the first fields of `record` with `key`, which has at most as many as `order`. Returns nullopt if
// that needs more of the record's bytes.
std::optional<int> compare_record(Bytes record, std::span<const Datum> key, const KeyOrder& order);

}  // namespace quorate::sql::direct
