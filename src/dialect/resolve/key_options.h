// Translates NULLS NOT DISTINCT and DEFERRABLE of unique keys. See patches/sqlite/unique-key-options.patch.
#pragma once

#include "dialect/syntax/rewriter.h"
#include "dialect/syntax/syntax.h"

namespace quorate::sql {

// `end` is the index behind the closing parenthesis of CREATE TABLE.
void translate_key_options(const TokenCursor& cursor, Rewriter& rewriter, const TableDefinition& table,
                           uint32_t end);

}  // namespace quorate::sql
