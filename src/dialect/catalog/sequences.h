// The sequences of SERIAL and identity columns. Each is recorded in its column's default:
// quorate_nextval('counter'[, 'name'[, 'always']]).
#pragma once

#include "dialect/schema.h"

namespace quorate::sql {

struct ColumnSequence {
  std::string counter;     // From Schema::make_sequence_name.
  std::string name;        // PostgreSQL's, such as t_id_seq, in lower case.
  bool is_always = false;  // The column is GENERATED ALWAYS AS IDENTITY.
  int64_t max_value = INT64_MAX;
};

std::optional<ColumnSequence> find_column_sequence(std::string_view table, const TableColumn& column);
// `name` is the sequence's, in lower case, or its counter's. Reads the whole schema.
std::optional<ColumnSequence> find_sequence(Schema& schema, const std::string& name);

// Whether the key of `table` has SQLite's AUTOINCREMENT, which overrides its DEFAULT. Reads the whole schema.
bool has_autoincrement_key(Schema& schema, std::string_view table);

// Creates the sequence of a new column, and returns the call that draws from it.
std::string make_sequence_call(Schema& schema, std::string_view table, std::string_view column,
                               bool is_always);

}  // namespace quorate::sql
