// Revisions of the dialect. The log holds statements as text, and each must always execute as it first did.
// So the front end marks a statement with the current revision, and a change of translation applies only from
// its revision on. The mark is a comment, which a node of an earlier version ignores.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>

namespace quorate::sql {

enum class Revision : uint8_t {
  k1 = 1,  // Has no mark.
  k2 = 2,
  k3 = 3,  // Avoids defects of SQLite 3.40.
  kCurrent = k3,
};

// Appends the mark, which so stays out of error positions and request fingerprints. `revision` is k2 or
// later.
std::string mark_statement(std::string_view text, Revision revision = Revision::kCurrent);
// Prepends it to a CREATE PROCEDURE, so that it is stored with the definition and governs each call.
std::string mark_definition(std::string_view text);

Revision get_revision(std::string_view marked_text);

}  // namespace quorate::sql
