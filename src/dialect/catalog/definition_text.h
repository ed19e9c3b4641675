// Definitions in the form in which PostgreSQL's catalog prints them, which tools parse. An expression keeps
// the client's spelling. With `qualifies_public`, names in `public` have their schema, as pg_dump needs.
#pragma once

#include "dialect/catalog/catalog.h"
#include "dialect/catalog/system_tables.h"
#include "dialect/syntax/parsed_names.h"

namespace quorate::sql {

// Adds parentheses unless `expression` is one name, literal or call.
std::string enclose_expression(const std::string& expression);

// Such as 'new'::character varying. Empty if `source` is empty or NULL.
std::string format_default(Schema& schema, std::string_view source, const DeclaredType& type);
std::string format_sequence_default(const QualifiedName& sequence, bool qualifies_public = false);
// Gives the names of sequences, types and functions of `public` their schema.
std::string qualify_default(const Catalog& catalog, const std::string& text, TextSyntax syntax);

std::string format_constraint(const CatalogConstraint& constraint, bool is_pretty, bool qualifies_public);
// `entry` is that of a domain's check or of a table's.
std::string format_check(const CatalogEntry& entry, std::string_view condition, bool is_pretty);
// With `is_dump`, the reader's search path is empty.
std::string format_index(const CatalogRelation& index, bool qualifies_public, bool is_dump = false);
// The key or included column at `position`, which starts at 0, without its options.
std::string format_index_column(const CatalogRelation& index, size_t position);
// A relation has its schema unless the session finds it without.
std::string format_query(const CatalogContext& context, const std::string& query);
std::string format_view_query(const CatalogContext& context, const CatalogRelation& view);

}  // namespace quorate::sql
