// The statements of a Query message. Errors are SqlException, with positions in the whole query.
#pragma once

#include "pgwire/server/client_memory_budget.h"
#include "pgwire/session/portal.h"

namespace quorate::pgwire {

struct QueryStatement {
  std::string_view text;
  uint32_t query_offset = 0;  // The number of characters before `text`.
};

// Splits `query`, and reserves the memory of its portals in `memory`. As in PostgreSQL, a syntax error in any
// statement fails the query before the first one runs.
std::vector<QueryStatement> split_query(std::string_view query, MemoryAccount& memory);

std::shared_ptr<Portal> make_query_portal(const QueryStatement& source);

}  // namespace quorate::pgwire
