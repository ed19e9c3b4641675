#include "sql/direct/direct_statement.h"

#include <absl/cleanup/cleanup.h>

#include "sql/direct/path_comparison.h"

namespace quorate::sql::direct {
namespace {

// With more, a read is slower than on SQLite.
constexpr uint64_t kMaxDelegatedCountOfRead = 64;
constexpr int kSkippedRunCount = 32;

}  // namespace

DirectStatement::DirectStatement(TransactionContext& context, sqlite3_stmt* statement)
    : context_(context),
      statement_(statement),
      program_(translate_bytecode(context.connection, context.rows, statement)) {
  if (program_ != nullptr) MemoryBudget::charge_bytes(program_->estimate_bytes());
}

uint64_t DirectStatement::run_statement(std::span<const Value> parameters, const Paths& paths) {
  const Program* const program = find_program();
  if (program == nullptr) return paths.run_on_sqlite(paths.add_row);
  CallJournal& journal = context_.connection.get_call_journal();
  const absl::Cleanup clear_journal = [&] { journal.clear(); };
  // Otherwise run_repeatedly has made the direct attempt.
  if (!journal.has_unreplayed_call()) {
    if (const std::optional<uint64_t> row_count = try_run_directly(*program, parameters, paths))
      return *row_count;
    journal.start_replay();
  }
  return paths.run_on_sqlite(paths.add_row);
}

// A statement copies each page that an earlier one has written, for its undo. These runs share one undo, so a
// Fallback undoes all, and those before it run again with the recorded outcomes of their calls.
uint64_t DirectStatement::run_repeatedly(const ParameterSource& source) {
  const Program* const program = find_program();
  if (program == nullptr) return 0;
  CallJournal& journal = context_.connection.get_call_journal();
  const absl::Cleanup revalidate = [&] { context_.connection.revalidate_cached_pages(); };
  for (size_t max_run_count = SIZE_MAX;;) {
    storage::StatementPages pages(context_.connection.get_pages());
    context_.effects.set_savepoint();
    uint64_t change_count = 0;
    size_t run_count = 0;
    try {
      for (; run_count < max_run_count; ++run_count) {
        const std::vector<Value>* parameters = source.read_next();
        if (parameters == nullptr) break;
        change_count +=
            Interpreter(context_, *program, pages).run_program(*parameters, [](auto) {}).change_count;
        if (context_.rows.has_violation()) fall_back("error");
        pages.release_views();
      }
      pages.commit_changes();
      if (!journal.has_unreplayed_call()) journal.clear();
      return change_count;
    } catch (const Fallback&) {
      context_.effects.roll_back_to_savepoint();
      context_.rows.restart_statement();
    }
    context_.connection.revalidate_cached_pages();
    journal.start_replay();
    source.rewind();
    max_run_count = run_count;
  }
}

const Program* DirectStatement::find_program() {
  if (get_mode() == Mode::kOff) return nullptr;
  if (const int count = sqlite3_stmt_status(statement_, SQLITE_STMTSTATUS_REPREPARE, 0);
      count != reprepare_count_) {
    program_ = nullptr;
    program_ = translate_bytecode(context_.connection, context_.rows, statement_);
    reprepare_count_ = count;
  }
  if (program_ == nullptr) {
    ++get_thread_statistics().untranslated_count;
    return nullptr;
  }
  if (skipped_run_count_ > 0) {
    --skipped_run_count_;
    return nullptr;
  }
  return context_.connection.allows_direct_access(program_->is_write) ? program_.get() : nullptr;
}

std::optional<uint64_t> DirectStatement::try_run_directly(const Program& program,
                                                          std::span<const Value> parameters,
                                                          const Paths& paths) {
  Connection& connection = context_.connection;
  const auto prefer_sqlite = [&] {
    if (!program.is_write && get_mode() != Mode::kCompare) skipped_run_count_ = kSkippedRunCount;
  };
  const absl::Cleanup revalidate = [&] {
    if (program.is_write) connection.revalidate_cached_pages();
  };
  storage::StatementPages pages(connection.get_pages());
  context_.effects.set_savepoint();
  std::unique_ptr<PathComparison> comparison;
  if (get_mode() == Mode::kCompare) comparison = std::make_unique<PathComparison>(context_, program, pages);
  const auto add_compared_row = [&](std::span<const Datum> row) {
    comparison->add_direct_row(row);
    paths.add_row(row);
  };
  Outcome outcome;
  try {
    Interpreter interpreter(context_, program, pages);
    outcome = interpreter.run_program(parameters, comparison ? RowSink(add_compared_row) : paths.add_row);
    if (interpreter.get_delegated_count() > kMaxDelegatedCountOfRead) prefer_sqlite();
    PathStatistics& statistics = get_thread_statistics();
    ++statistics.direct_count;
    statistics.delegated_instruction_count += interpreter.get_delegated_count();
  } catch (const Fallback& fallback) {
    count_fallback(fallback);
    prefer_sqlite();
    context_.effects.roll_back_to_savepoint();
    context_.rows.restart_statement();
    paths.discard_rows();
    return std::nullopt;
  }
  if (comparison) comparison->check_on_sqlite(outcome, paths.run_on_sqlite);
  pages.commit_changes();
  if (program.is_write) sqlite3_set_change_count(connection.get_handle(), outcome.change_count);
  if (outcome.last_rowid) sqlite3_set_last_insert_rowid(connection.get_handle(), *outcome.last_rowid);
  return outcome.row_count;
}

}  // namespace quorate::sql::direct
