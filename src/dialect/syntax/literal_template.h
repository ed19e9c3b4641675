// Replaces a statement's literals by parameters, so that statements that differ only in their values share
// one translation and one compiled program.
#pragma once

#include <absl/container/flat_hash_set.h>

#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "dialect/translator.h"

namespace quorate::sql {

using NameSet = absl::flat_hash_set<std::string>;  // In lower case.

struct LiteralTemplate {
  std::string text;  // The nth literal is $n.
  std::vector<Type> declared_types;
  std::vector<Value> literals;  // Each is an integer, or the text of a string or of a decimal number.
};

// Extracts the literals that are a whole value of INSERT or SET, or are compared with a column outside
// `fixed_columns`. `text` is a query or a write without parameters or an options clause. Returns nothing if
// it has no such literal, or if the template would exceed `max_bytes`.
std::optional<LiteralTemplate> extract_literals(std::string_view text, const NameSet& fixed_columns,
                                                size_t max_bytes);

// Returns the parameters for `translation`, which is that of the template. Returns nothing if a literal would
// mean something else as a parameter, or does not fit its type: the original statement must then run.
std::optional<std::vector<Value>> convert_literals(std::vector<Value> literals,
                                                   const Translation& translation);

// The names in the conditions of partial indexes. SQLite uses such an index only if it sees the literal.
NameSet list_partial_index_names(Schema& schema);

}  // namespace quorate::sql
