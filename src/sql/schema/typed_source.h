// Release 2843095 stored definitions without their source.
#pragma once

#include <string>
#include <string_view>

namespace quorate::sql {

// Undoes that release's translation of numbers. The result is only a candidate: it is the definition's source
// if that release's translation of it is_same_translation as `stored_text`.
std::string restore_typed_source(std::string_view stored_text);

// Compares the tokens other than parentheses, and the declared types of a view's columns.
bool is_same_translation(std::string_view stored_text, std::string_view new_text);

// Whether `new_text`, this release's translation of the source of `stored_text`, differs only in how it names
// tables and columns.
bool has_same_operations(std::string_view stored_text, std::string_view new_text);

// Returns `stored_text` with the scale 0 in each call of a NUMERIC's round that has none. Keeps comments.
std::string add_round_scales(std::string_view stored_text);

}  // namespace quorate::sql
