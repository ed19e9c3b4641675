// UTF-8 and backslash escapes.
#pragma once

#include <string>
#include <string_view>

#include "dialect/types/types.h"

namespace quorate::sql {

size_t count_characters(std::string_view text);

// Returns the first `character_count` characters of valid UTF-8.
std::string_view get_text_prefix(std::string_view text, size_t character_count);

// Applies Unicode's simple case folding.
std::string fold_case(std::string_view text);

// Returns `text` in double quotes for an error message, shortened if it is long.
std::string quote_for_message(std::string_view text);

// Decodes the escape whose backslash precedes `offset`, such as \n, \101 or \x41, and advances `offset`.
char read_backslash_escape(std::string_view text, size_t& offset);

// Likewise for \uXXXX and \UXXXXXXXX. Returns false, and does nothing, for any other escape.
bool append_unicode_escape(std::string& output, std::string_view text, size_t& offset);

}  // namespace quorate::sql
