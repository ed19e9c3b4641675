// Repeats the text that release 279b3df stored for a definition, so that its log can be replayed. The log's
// digest covers that text, so a mistake here refuses the replay and changes no data. The upgrade then
// migrates the definition like one from a checkpoint.
#pragma once

#include <optional>

#include "dialect/translator.h"

namespace quorate::sql {

// Whether `text` ends in the comment that 279b3df appended to each logged statement.
bool has_first_release_mark(std::string_view text);

// If `text` is a definition with that mark, appends a space so that it no longer ends in it, and returns
// true.
bool disable_first_release_translation(std::string& text);

// Covers column types, constants and the current time, but not the conversions of computed values. Returns
// nullopt unless `text` adds a table, a column, an index or a view, or if it has a cast that SQLite lacks.
std::optional<Translation> translate_first_release_definition(std::string_view text, Schema& schema);

}  // namespace quorate::sql
