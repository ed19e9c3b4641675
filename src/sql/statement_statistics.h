// The process's execution times and conflicts by statement, in bounded memory. Thread-safe.
#pragma once

#include <span>
#include <string>
#include <vector>

#include "base/types.h"
#include "dialect/command.h"

namespace quorate::sql {

enum class ExecutionKind : uint8_t { kRead, kWrite, kJob };

struct StatementStatistics {
  ExecutionKind kind = ExecutionKind::kRead;
  std::string text;  // Without comments, and with ? for each literal.
  int64_t execution_count = 0;
  int64_t conflict_count = 0;
  Duration total_time{};
  Duration max_time{};
};

// Times one execution from its construction to its destruction. Its argument must outlive it.
class StatementTimer {
 public:
  StatementTimer(ExecutionKind kind, std::span<const Statement> statements);
  explicit StatementTimer(std::string_view job_procedure_name);
  StatementTimer(const StatementTimer&) = delete;
  StatementTimer& operator=(const StatementTimer&) = delete;
  ~StatementTimer();

 private:
  const ExecutionKind kind_;
  const std::span<const Statement> statements_;
  const std::string_view job_procedure_name_;
  const TimePoint started_at_ = Clock::now();
};

// Names the statements of the execution that this thread timed last, unless that has been taken.
std::optional<size_t> take_last_statement_alias();
// `alias` is from this thread.
void count_statement_conflict(size_t alias);

// Returns one element for each kind and text. Those with the least total time may have been evicted.
std::vector<StatementStatistics> collect_statement_statistics();

// Forgets all of them.
void reset_statement_statistics();

struct TransactionContext;

// Registers the table-valued view quorate_statements.
void register_statement_view(TransactionContext& context);

}  // namespace quorate::sql
