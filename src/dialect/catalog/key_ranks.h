// The checks and actions of the foreign keys to a table run oldest first. ADD COLUMN breaks that order among
// the stored definitions, so its keys, and all later ones to the same table, store a rank in a comment after
// the table's name. work-queue-for-foreign-keys.patch in patches/sqlite reads it.
#pragma once

#include "dialect/schema.h"
#include "dialect/syntax/tokenizer.h"

namespace quorate::sql {

// The rank after `parent_name`, which is a token of `text`, or 0.
int64_t parse_key_rank(std::string_view text, const Token& parent_name);

std::string format_key_rank(int64_t rank);

// The highest rank of the keys that refer to the table `parent`, or 0.
int64_t find_highest_key_rank(Schema& schema, std::string_view parent);

// `clause` is stored text that starts with REFERENCES.
std::string remove_key_rank(std::string_view clause);

}  // namespace quorate::sql
