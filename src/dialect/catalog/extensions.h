// The extensions that CREATE EXTENSION accepts. Their common functions are built in, so it only records them.
#pragma once

#include <array>
#include <string_view>

namespace quorate::sql {

struct Extension {
  std::string_view name;
  std::string_view version;
  std::string_view comment;
};

inline constexpr auto kExtensions = std::to_array<Extension>({
    {"btree_gin", "1.3", "support for indexing common datatypes in GIN"},
    {"btree_gist", "1.7", "support for indexing common datatypes in GiST"},
    {"pg_trgm", "1.6", "text similarity measurement and index searching based on trigrams"},
    {"pgcrypto", "1.3", "cryptographic functions"},
    {"uuid-ossp", "1.1", "generate universally unique identifiers (UUIDs)"},
});

}  // namespace quorate::sql
