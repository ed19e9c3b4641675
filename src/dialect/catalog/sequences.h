// Sequences. Each has a CatalogEntry. The default of a SERIAL or identity column is
// quorate_nextval('counter'[, 'name'[, 'always']]), and any other draws with nextval('name').
#pragma once

#include "dialect/schema.h"

namespace quorate::sql {

struct ColumnSequence {
  std::string counter;     // From Schema::make_sequence_name.
  std::string name;        // The stored name, such as t_id_seq.
  bool is_always = false;  // The column is GENERATED ALWAYS AS IDENTITY.
  int64_t max_value = INT64_MAX;
};

// The values are consecutive, from 1 to the highest of the type.
struct SequenceOptions {
  Type type = Type::kInt8;
  int64_t start = 1;
};

SequenceOptions get_sequence_options(const CatalogEntry& sequence);
void set_sequence_options(CatalogEntry& sequence, const SequenceOptions& options);
int64_t get_max_integer(Type type);

// The sequence in the stored default of a SERIAL or identity column, without its `max_value`.
std::optional<ColumnSequence> find_column_sequence(std::string_view table, std::string_view column,
                                                   std::string_view default_sql);
// `name` is the sequence's or its counter's. The result lacks `is_always`.
std::optional<ColumnSequence> find_sequence(Schema& schema, const std::string& name);
// The lower-case stored names in the calls nextval('name') of `sql`.
std::vector<std::string> list_drawn_sequences(std::string_view sql);

// Whether the key of `table` has SQLite's AUTOINCREMENT, which overrides its DEFAULT. Reads the whole schema.
bool has_autoincrement_key(Schema& schema, std::string_view table);

// Returns a new counter and a free name for the sequence of a column.
ColumnSequence make_column_sequence(Schema& schema, const std::string& table, const std::string& column);
// The stored default that draws from `sequence` for a column of `type`, in parentheses.
std::string format_sequence_call(const ColumnSequence& sequence, Type type);

}  // namespace quorate::sql
