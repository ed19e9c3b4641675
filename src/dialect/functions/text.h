// UTF-8 and backslash escapes.
#pragma once

#include <string>
#include <string_view>

#include "dialect/types/types.h"

namespace quorate::sql {

size_t count_characters(std::string_view text);

// Returns the first `character_count` characters of valid UTF-8.
std::string_view get_text_prefix(std::string_view text, size_t character_count);

// Returns the code point at `offset`, or a negative value for a malformed sequence, and advances `offset`.
int32_t read_code_point(std::string_view text, size_t& offset);

// Each applies Unicode's simple case mapping to valid UTF-8, as the locale C.UTF-8 does.
std::string convert_to_lower_case(std::string_view text);
std::string convert_to_upper_case(std::string_view text);

// Appends spaces until `text` has at least `character_count` characters.
void pad_with_spaces(std::string& text, int64_t character_count);

// Call as a value grows. Throws SqlException (54000) past limits::kMaxValueBytes, and bad_alloc past the
// working memory.
void check_value_size(size_t size_bytes);

// Replaces each NUL and each malformed sequence with a question mark.
std::string replace_invalid_utf8(std::string_view text);

// Returns `text` in double quotes for an error message, shortened if it is long.
std::string quote_for_message(std::string_view text);

// Decodes the escape whose backslash precedes `offset`, such as \n, \101 or \x41, and advances `offset`.
char read_backslash_escape(std::string_view text, size_t& offset);

// Likewise for \uXXXX and \UXXXXXXXX. Returns false, and does nothing, for any other escape.
bool append_unicode_escape(std::string& output, std::string_view text, size_t& offset);

// Decodes a doubled `escape`, and `escape` before XXXX or +XXXXXX. With `allows_letter_forms`, also before
// uXXXX or UXXXXXXXX.
std::string decode_unicode_escapes(std::string_view text, char escape, bool allows_letter_forms);

}  // namespace quorate::sql
