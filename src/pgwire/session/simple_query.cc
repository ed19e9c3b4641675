#include "pgwire/session/simple_query.h"

#include "dialect/functions/text.h"
#include "dialect/syntax_check.h"
#include "node/interrupt.h"
#include "pgwire/errors.h"

namespace quorate::pgwire {
namespace {

// A statement's portal, parsed form, reply slot and result, without its text and rows.
constexpr size_t kStatementOverheadBytes = 2 * kKiB;
constexpr size_t kBytesBetweenYields = 64 * kKiB;  // A few milliseconds.

[[noreturn]] void throw_with_query_position(Error error, const QueryStatement& statement) {
  if (error.position != 0) error.position += statement.query_offset;
  throw SqlException(std::move(error));
}

}  // namespace

std::vector<QueryStatement> split_query(std::string_view query, MemoryAccount& memory) {
  const size_t max_count =
      std::min(memory.get_limit_bytes() / kStatementOverheadBytes, limits::kMaxTransactionStatementCount);
  const std::vector<std::string_view> texts = sql::split_statements(query, max_count + 1);
  if (texts.size() > max_count) {
    throw SqlException(
        sqlstate::kProgramLimitExceeded,
        fmt::format("the query exceeds the limit of {} statements{}", max_count,
                    max_count < limits::kMaxTransactionStatementCount ? " (memory_limit / 16 KiB)" : ""));
  }
  const size_t overhead_bytes = texts.size() * kStatementOverheadBytes;
  if (overhead_bytes > limits::kMaxUnsentReplyBytes) memory.reserve_bytes(overhead_bytes);

  std::vector<QueryStatement> statements;
  statements.reserve(texts.size());
  uint32_t query_offset = 0;
  for (const std::string_view text : texts) {
    const size_t preceding_bytes = text.data() - query.data();
    query_offset += sql::count_characters(query.substr(0, preceding_bytes));
    query.remove_prefix(preceding_bytes);
    statements.push_back({text, query_offset});
  }
  return statements;
}

Task<> check_query_syntax(std::span<const QueryStatement> statements, SessionContext& context) {
  const node::Interrupt interrupt = context.client.make_interrupt(context.make_deadline());
  QueryPacer pacer;
  for (const QueryStatement& statement : statements) {
    if (pacer.must_yield_before(statement)) {
      co_await context.client.yield_thread();
      if (std::optional<Error> error = node::poll_interrupt(interrupt, Clock::now()))
        throw SqlException(std::move(*error));
    }
    try {
      sql::check_syntax(statement.text);
    } catch (const SqlException& exception) {
      throw_with_query_position(exception.get_error(), statement);
    }
  }
}

bool QueryPacer::must_yield_before(const QueryStatement& statement) {
  const bool must_yield = parsed_bytes_ > kBytesBetweenYields;
  parsed_bytes_ = (must_yield ? 0 : parsed_bytes_) + statement.text.size();
  return must_yield;
}

void SessionResultMeter::add_bytes(size_t byte_count) {
  total_bytes_ += byte_count;
  if (total_bytes_ <= limits::kMaxUnsentReplyBytes) return;
  check_limit(total_bytes_, memory_.get_limit_bytes() / 4, "size in bytes of the query's SHOW results",
              "memory_limit / 32");
  memory_.reserve_bytes(byte_count);
}

std::shared_ptr<Portal> make_query_portal(const QueryStatement& source) {
  auto statement = std::make_shared<PreparedStatement>();
  statement->text = source.text;
  try {
    statement->parsed = sql::parse_statement(source.text, get_memory_shares().max_token_count);
  } catch (const SqlException& exception) {
    throw_with_query_position(exception.get_error(), source);
  }
  if (const uint32_t count = statement->parsed.parameter_count; count != 0) {
    throw SqlException(sqlstate::kUndefinedParameter, fmt::format("there is no parameter ${}", count));
  }
  return std::make_shared<Portal>(
      Portal{.statement = std::move(statement), .query_offset = source.query_offset});
}

}  // namespace quorate::pgwire
