#pragma once

// A lowering replaces syntax that SQLite lacks with simpler PostgreSQL syntax of the same meaning. It edits
// the statement's source, and the translation starts again. So lowerings compose, and need not know of each
// other.
#include <stdexcept>
#include <string>
#include <vector>

#include "dialect/syntax/token_cursor.h"

namespace quorate::sql {

// An empty `range` inserts `text` before its token.
struct SourceEdit {
  TokenRange range;
  std::string text;
};

// Ends a translation. translate_lowered catches it, and translates `text` instead.
struct LoweringRequest : std::logic_error {
  explicit LoweringRequest(std::string lowered_text)
      : std::logic_error("a statement needs lowering"), text(std::move(lowered_text)) {}

  std::string text;
};

// Returns the source of `range` with those `edits` that lie inside it. They must not overlap.
std::string apply_edits(const TokenCursor& cursor, TokenRange range, std::vector<SourceEdit> edits);

// Throws the LoweringRequest for the whole statement with `edits`.
[[noreturn]] void restart_translation(const TokenCursor& cursor, std::vector<SourceEdit> edits);

// Lowerings call functions whose names begin with this character, which no unquoted name does.
inline constexpr char kLoweredCallPrefix = '?';

}  // namespace quorate::sql
