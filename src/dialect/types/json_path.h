// The syntax of PostgreSQL's jsonpath.
#pragma once

#include <string>
#include <string_view>
#include <vector>

namespace quorate::sql {

struct JsonPathNode {
  enum class Kind : uint8_t {
    kRoot,
    kCurrent,
    kLast,
    kVariable,  // `text` is its name.
    kLiteral,   // `text` is JSON.
    kSign,      // These two have their operator in `text`.
    kArithmetic,
    // Accessors, which apply to their first operand.
    kMember,  // `text` is the key.
    kAllMembers,
    kDescendants,  // Of the levels from `first_level` to `last_level`.
    kAllElements,
    kElements,  // The other operands are subscripts and ranges.
    kRange,
    kFilter,
    kMethod,  // `text` is its name.
    // Predicates.
    kAnd,
    kOr,
    kNot,
    kIsUnknown,
    kExists,
    kComparison,  // `text` is the operator.
    kStartsWith,
    kLikeRegex,  // `text` is the pattern.
  };
  static constexpr uint32_t kLastLevel = UINT32_MAX;

  Kind kind = Kind::kRoot;
  std::string text;
  std::vector<JsonPathNode> operands;
  std::string flags;  // Of like_regex.
  uint32_t first_level = 0;
  uint32_t last_level = kLastLevel;

  bool is_predicate() const { return kind >= Kind::kAnd; }
};

struct JsonPath {
  JsonPathNode root;
  bool is_strict = false;
};

// Throws SqlException: 42601 for a syntax error, and 0A000 for a method that is not supported.
JsonPath parse_json_path(std::string_view text);

}  // namespace quorate::sql
