// A domain is a base type with checks. Its values have the base type everywhere, as in the results that
// PostgreSQL describes. A column of a domain has a hidden check of its table for each of the domain's, and a
// cast evaluates them.
//
// The source of a domain's entry is a cast of NULL to the base type, so that renaming an enum finds it. Its
// children are its checks, of which one without a name stands for NOT NULL.
#pragma once

#include "dialect/schema.h"
#include "dialect/syntax/token_cursor.h"

namespace quorate::sql {

namespace property {
// Of a column: the OID of its domain.
inline constexpr const char* kDomainOid = "domain";
// Of a domain: its default, which each column without one of its own copies.
inline constexpr const char* kDomainDefault = "default";
}  // namespace property

// See TokenCursor::TypeLookup. Throws 0A000 for an array of a domain.
DeclaredType find_user_type(Schema& schema, const std::string& name, bool is_array);

// The domain that the tokens at `index` name, unless a built-in type has that name.
std::optional<CatalogEntry> find_domain(Schema& schema, const TokenCursor& cursor, uint32_t index);
DeclaredType get_base_type(Schema& schema, const CatalogEntry& domain);
// The condition of a domain's `check` with `value` in the place of VALUE.
std::string format_domain_condition(const CatalogEntry& check, const std::string& value);

// The name of a table's check for the `check` of a `domain` on the column of that number.
std::string format_hidden_check_name(const std::string& domain, const std::string& check,
                                     int64_t column_number);
bool is_hidden_check(std::string_view constraint_name);
// `check` is empty for NOT NULL.
Error make_domain_violation(const std::string& domain, const std::string& check);
// The same for a name for which is_hidden_check holds.
Error make_domain_violation(const std::string& constraint_name);

}  // namespace quorate::sql
