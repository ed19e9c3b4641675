// The statements of a Query message. Errors are SqlException, with positions in the whole query.
#pragma once

#include "pgwire/session/session_context.h"

namespace quorate::pgwire {

struct QueryStatement {
  std::string_view text;
  uint32_t query_offset = 0;  // The number of characters before `text`.
};

// Splits `query`, and reserves the memory of its portals in `memory`.
std::vector<QueryStatement> split_query(std::string_view query, MemoryAccount& memory);

// As in PostgreSQL, a syntax error in any statement fails the query before the first one runs.
Task<> check_query_syntax(std::span<const QueryStatement> statements, SessionContext& context);

// Says when the parsing of a long query must let the thread's other connections run.
class QueryPacer {
 public:
  bool must_yield_before(const QueryStatement& statement);

 private:
  size_t parsed_bytes_ = 0;
};

// Bounds the results of a query's SHOW and similar statements, which wait for its end.
class SessionResultMeter {
 public:
  explicit SessionResultMeter(MemoryAccount& memory) : memory_(memory) {}

  void add_bytes(size_t byte_count);

 private:
  MemoryAccount& memory_;
  size_t total_bytes_ = 0;
};

std::shared_ptr<Portal> make_query_portal(const QueryStatement& source);

}  // namespace quorate::pgwire
