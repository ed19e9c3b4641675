// The names in the source of a catalog entry, which is a client's text.
#pragma once

#include <set>

#include "dialect/catalog/catalog_entry.h"
#include "dialect/syntax/parsed_names.h"

namespace quorate::sql {

namespace property {
// Of an entry whose source could not follow a change: that source. It still shows which functions and types
// the translation has.
inline constexpr const char* kFormerSource = "former_source";
}  // namespace property

TextSyntax get_source_syntax(ObjectKind kind);

// Returns nothing if the text is empty or does not parse, as after some renames by release 0.4.0. Only the
// translation of such a definition is known.
std::optional<ParsedNames> find_names(const TokenCursor& cursor, TextSyntax syntax);

// The stored name, in lower case, of the object at `position`. An unqualified one is in `public`.
std::string get_stored_name(const TokenCursor& cursor, const ObjectPosition& position);
TokenRange get_name_range(const ObjectPosition& position);

// The stored names of the objects in that role that the definition of `entry` names, in lower case. Those of
// kRelation include the sequences in strings. A function's body counts also if it is a string.
std::set<std::string> list_named_objects(const CatalogEntry& entry, NameRole role);
std::set<std::string> list_named_objects(std::string_view text, TextSyntax syntax, NameRole role);

// Whether the last part of `reference` is `name`, in any case.
bool has_last_name(const TokenCursor& cursor, const ReferenceUse& reference, std::string_view name);
// `names` are those of an expression or an index of one table.
bool has_column_reference(const TokenCursor& cursor, const ParsedNames& names, std::string_view column);
// Likewise for a client's expression. Throws SqlException if it does not parse.
bool has_column_reference(std::string_view expression, std::string_view column);

}  // namespace quorate::sql
