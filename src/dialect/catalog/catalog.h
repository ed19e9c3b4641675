// The parts of PostgreSQL's catalog that stock clients read, derived from the SQLite schema.
#pragma once

#include "dialect/schema.h"

namespace quorate::sql {

inline constexpr std::string_view kCatalogOwner = "admin";

struct CatalogRelation {
  Table table;
  std::string query;  // A SELECT of constants in SQLite's dialect.
};

// `schema_name` is in lower case, or empty. A user's table hides an unqualified catalog table.
std::optional<CatalogRelation> find_catalog_relation(std::string_view schema_name, std::string_view name,
                                                     Schema& schema);

// Some queries of psql and asyncpg use more of PostgreSQL than translation covers. If `text` is one of them,
// returns a SELECT of its answer.
std::optional<std::string> answer_client_query(std::string_view text, Schema& schema);

}  // namespace quorate::sql
