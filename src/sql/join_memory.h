#pragma once

#include "sqlite/connection.h"

namespace quorate::sql {

// Makes the hash tables of the connection's joins move to temporary files while working memory is scarce.
// That changes no result, so it may differ between nodes. See patches/sqlite/join-with-hash-table.patch.
void limit_join_memory(Connection& connection);

}  // namespace quorate::sql
