// Sequences. Each has a CatalogEntry. The default of a SERIAL or identity column is
// quorate_nextval('counter'[, 'name'[, 'always']]), and any other draws with nextval('name').
#pragma once

#include "dialect/schema.h"

namespace quorate::sql {

struct SequenceOptions {
  Type type = Type::kInt8;
  int64_t start = 1;
  int64_t increment = 1;
  std::optional<int64_t> declared_minimum;
  std::optional<int64_t> declared_maximum;
  bool is_cyclic = false;

  int64_t get_minimum() const;
  int64_t get_maximum() const;
  bool is_in_range(__int128 value) const { return value >= get_minimum() && value <= get_maximum(); }
  // The value that lies `step_count` increments after `offset`. Returns nothing if the sequence ends before
  // it.
  std::optional<int64_t> advance_value(int64_t offset, int64_t step_count) const;
};

struct ColumnSequence {
  std::string counter;     // From Schema::make_sequence_name.
  std::string name;        // The stored name, such as t_id_seq.
  bool is_always = false;  // The column is GENERATED ALWAYS AS IDENTITY.
  SequenceOptions options;
};

SequenceOptions get_sequence_options(const CatalogEntry& sequence);
void set_sequence_options(CatalogEntry& sequence, const SequenceOptions& options);
int64_t get_max_integer(Type type);

// The sequence in the stored default of a SERIAL or identity column, without its `options`.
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
