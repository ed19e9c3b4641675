// The operators and functions of the dialect. A call that matches no signature is refused, so each signature
// is a promise: it gives PostgreSQL's answer or an error, unless only SQLite has it.
#pragma once

#include <span>
#include <string_view>
#include <vector>

#include "dialect/types/value.h"

namespace quorate::sql {

// Pseudo-types, which only signatures have. There, kInt4 is PostgreSQL's integer: INT4 or INTEGER.
//
// A parameter that takes any value as SQLite sees it.
inline constexpr Type kAny{1};
// A parameter that takes any value, cast to text.
inline constexpr Type kAsText{2};
// Parameters whose arguments are converted to their common type, or a result of that type.
inline constexpr Type kCommon{3};
// Like kAsText, but gives the text that a client would get: a boolean is t or f, and a CHAR(n) is padded.
inline constexpr Type kAsOutput{4};
// Like kAny, but a computed JSON value is marked, so that SQLite embeds it instead of quoting it.
inline constexpr Type kEmbedded{5};
// Like kAny, but the signature applies only if such a parameter gets an untyped argument. Or an untyped
// result.
inline constexpr Type kUntyped{6};
// A result that is an integer or a double, and is described as a double.
inline constexpr Type kUntypedNumber{7};

// Arrays and elements that are converted to one element type, or a result of that type.
inline constexpr Type kAnyArray{8};
inline constexpr Type kAnyElement{9};
// A parameter that takes any value, as the text of to_json. NULL stays NULL.
inline constexpr Type kAsJson{10};

enum SignatureTrait : uint32_t {
  kVariadic = 1 << 0,  // The last parameter takes one or more arguments.
  kAggregate = 1 << 1,
  kNeedsWindow = 1 << 2,
  // With OVER, the aggregate's name gets the suffix _window.
  kHasWindowVariant = 1 << 3,
  kComparing = 1 << 4,    // It compares its kCommon arguments.
  kMayOverflow = 1 << 5,  // Its integer result needs a range check.
  kInexact = 1 << 6,      // It rounds its NUMERIC result.
  // Only SQLite has it. It applies if no other signature does, and its result is Typing::kLoose.
  kSqlite = 1 << 7,
  // Only PostgreSQL has it. It is listed so that its calls do not resolve to another signature.
  kUnsupported = 1 << 8,
  kUndefined = 1 << 9,  // An exception to a more general signature: PostgreSQL does not have it.
  // It returns a set. Its `sql` is the name of a RowFunction, with any further arguments behind commas.
  kReturnsRows = 1 << 10,
  // The translation takes the OID of the kAnyArray type as a further argument.
  kPassesType = 1 << 11,
  kIdenticalArrays = 1 << 12,  // Its kAnyArray arguments are not converted.
  // The translation takes a further argument: 1 under the collation "C", and otherwise 0.
  kPassesCollation = 1 << 14,
  kOrderSensitive = 1 << 13,  // An aggregate whose result shows that DISTINCT sorts its input.

};

// The `sql` of a signature that is translated to its own name behind "quorate_".
inline constexpr std::string_view kPrefixedName = "quorate_";

struct Signature {
  std::string_view names;  // In lower case, separated by spaces.
  std::vector<Type> parameters;
  Type result;
  // The translation: empty to keep the call as it is, a function's name, or a template. In a template, {0} is
  // the first argument and {b} the width of an integer result in bits. An aggregate takes no template.
  std::string_view sql;
  uint32_t traits = 0;
  // If the result depends on the session's time zone: replaces `sql` unless that zone is known to be UTC.
  std::string_view local_sql;
  // If the result depends on the case or class of letters: replaces `sql` under the collation "C".
  std::string_view ascii_sql;
  // The names and types of a set's columns. Empty for one column of type `result` that is named by its alias.
  std::vector<std::pair<std::string_view, Type>> columns;

  bool has_trait(SignatureTrait trait) const { return (traits & trait) != 0; }
  Type get_parameter(size_t index) const { return parameters[std::min(index, parameters.size() - 1)]; }
};

// One table for each subject.
std::vector<Signature> list_number_signatures();
std::vector<Signature> list_aggregate_signatures();
std::vector<Signature> list_text_signatures();
std::vector<Signature> list_json_signatures();
std::vector<Signature> list_datetime_signatures();
std::vector<Signature> list_array_signatures();
std::vector<Signature> list_general_signatures();
std::vector<Signature> list_catalog_signatures();

}  // namespace quorate::sql
