// The names of objects in a client's statement, for edits of its text before translation.
#pragma once

#include "dialect/syntax/token_cursor.h"

namespace quorate::sql {

enum class NameRole : uint8_t {
  kRelation,
  kRelationText,  // A string that names a relation, as in nextval('s').
  kType,          // It may be built in, or be a relation's row type.
  kFunction,      // It may be built in.
  kCreated,       // The subject of CREATE, unless that is an index or a trigger.
};

struct ObjectPosition {
  uint32_t index = 0;  // Of the name's first token.
  NameRole role = NameRole::kRelation;
  bool has_schema = false;
};

// In ascending order. A reference to a common table is left out. See parse_names.
std::vector<ObjectPosition> list_object_positions(const TokenCursor& cursor);

}  // namespace quorate::sql
