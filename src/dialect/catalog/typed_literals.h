// A string in a definition gets its type from its context, and a TIMESTAMPTZ its offset from the session.
// These functions find those types, so that a source can keep the meaning that it had at its creation.
#pragma once

#include <absl/functional/function_ref.h>

#include "dialect/schema.h"
#include "dialect/syntax/token_cursor.h"

namespace quorate::sql {

struct TypedLiteral {
  uint32_t token_index = 0;
  DeclaredType type;
};

// Translates the source of `entry` as its definition does, in the thread's time zone, and discards the
// result. `parent` is the table or the domain of a default, a check or an index. Throws SqlException.
void translate_source(Schema& schema, const CatalogEntry& parent, const CatalogEntry& entry);

// Whether `error` of a translation comes from the text and the schema, rather than from the node's state.
bool is_definition_error(const Error& error);

// The strings in the source of `entry` for whose content `is_candidate` holds, and that get a type other than
// text, in the order of the text. If the source no longer translates, those that precede the error.
std::vector<TypedLiteral> list_typed_literals(Schema& schema, const CatalogEntry& parent,
                                              const CatalogEntry& entry,
                                              absl::FunctionRef<bool(const std::string&)> is_candidate);

// Returns the source of `entry` with an offset in each TIMESTAMPTZ constant, which is read in the thread's
// time zone. The result has the same meaning in every zone.
std::string pin_time_constants(Schema& schema, const CatalogEntry& parent, const CatalogEntry& entry);

// Returns the source of `entry` with a cast behind each bare string to which its context gives `type`.
std::string cast_literals(Schema& schema, const CatalogEntry& parent, const CatalogEntry& entry, Type type);

// The translator calls this when it gives the untyped `literal` a type.
void report_literal_type(const Token& literal, const DeclaredType& type);

}  // namespace quorate::sql
