#pragma once

#include "dialect/translator.h"

namespace quorate::sql {

// Whether $`number` is the request ID or the priority.
bool is_option_parameter(const ParsedStatement& parsed, size_t number);

// Returns nullopt unless `text` is exactly how the integer is printed.
std::optional<int64_t> parse_shortest_integer(std::string_view text);

// Recognizes parameters that conversion would only copy, as most integers and texts are. A statement can then
// use them in place.
class PlainArguments {
 public:
  // `procedure` is the one that the statement calls with plain operands, or null if it is no CALL.
  PlainArguments(const ParsedStatement& parsed, const Translation& translation,
                 const ProcedureDetails* procedure);

  // Returns the arguments of the procedure or else the parameters of the statement, or nullopt if one needs a
  // conversion, is invalid, or if they have over `max_bytes`. `parameters` are all that the statement needs.
  // If an integer comes as its shortest text, the result is a copy in `buffer`. Both forms have one
  // fingerprint.
  std::optional<std::span<const Value>> view_arguments(std::span<const Value> parameters, size_t max_bytes,
                                                       std::vector<Value>& buffer) const;

 private:
  // Of each argument: kText, or the narrowest integer type that it must fit. nullopt if there are others.
  std::optional<std::vector<Type>> types_;
};

}  // namespace quorate::sql
