// The part of a Session that suspends a query with a large result, and resumes it. See result_stream.h.
#include <absl/cleanup/cleanup.h>

#include "sql/session.h"
#include "sqlite/memory_budget.h"

namespace quorate::sql {

// A stream has no overlay, so it can start only from a transaction that has none.
void Session::allow_query_suspension() {
  close_query();
  context_.may_suspend_query =
      context_.write_check_count == 0 && context_.inputs.find_lock_probe() == nullptr;
}

StatementResult Session::run_plan(std::shared_ptr<StatementPlan> plan, const Statement& statement) {
  const absl::Cleanup end_permission = [&] { context_.may_suspend_query = false; };
  if (!context_.temporary_schema.empty() || has_search_path(statement.text)) [[unlikely]]
    context_.temporary_schema = split_search_path(statement.text).temporary_schema;
  StatementResult result = runner_.run_statement(*plan, statement);
  if (context_.suspended_query == nullptr) return result;
  query_ = std::make_unique<SuspendedQuery>(SuspendedQuery{
      .plan = std::move(plan), .time_zone = statement.time_zone, .settings = statement.settings});
  if (context_.inputs.is_replaying()) return result;
  query_->inputs = context_.inputs.fork_statement();
  MemoryBudget::set_result_bytes(0);
  query_->working_bytes = std::max<int64_t>(MemoryBudget::get_used_bytes(), 0);
  if (context_.inputs.is_recording()) {
    query_->digest = std::make_shared<StreamDigest>();
    query_->digest->add_batch(result.values, /*is_last=*/false);
  }
  return result;
}

void Session::close_query() noexcept {
  context_.may_suspend_query = false;
  if (context_.suspended_query != nullptr) std::exchange(context_.suspended_query, nullptr)->close_query();
  query_.reset();
}

void Session::detach_query(storage::PageTransaction& pages, Environment& environment,
                           SuspendedTransactionPointer& suspended) {
  suspended.reset(new SuspendedTransaction{
      .state = std::exchange<TransactionState>(context_, {}),
      .retry_guard = retry_guard_.get_state(),
      .has_begun_block = has_begun_local_block_,
      .last_insert_rowid = sqlite3_last_insert_rowid(context_.connection.get_handle()),
      .savepoints = savepoints_});
  pages_ = &pages;
  context_.connection.replace_pages(pages);
  context_.user = suspended->state.user;
  context_.role = suspended->state.role;
  context_.needs_privilege_checks = suspended->state.needs_privilege_checks;
  context_.record_generation = suspended->state.record_generation;
  context_.temporary_schema = suspended->state.temporary_schema;
  context_.inputs = std::move(query_->inputs);
  context_.inputs.set_environment(environment);
  context_.records.reset(&environment);
  context_.is_read_only = true;
}

std::monostate Session::restore_savepoints(SuspendedTransaction& suspended) {
  context_.connection.start_deferred_transaction();
  for (BlockSavepoint& savepoint : std::exchange(suspended.savepoints, {})) {
    context_.connection.run_query(fmt::format("SAVEPOINT s{}", savepoints_.size()));
    savepoints_.push_back(std::move(savepoint));
  }
  return {};
}

bool Session::read_query_batch(std::vector<Value>& values) {
  const TimeZoneScope time_zone(query_->time_zone);
  context_.time_zone = query_->time_zone;
  context_.settings = query_->settings;
  const absl::Cleanup clear_settings = [&] {
    context_.time_zone = {};
    context_.settings = {};
  };
  return context_.suspended_query->resume_query(values);
}

bool Session::resume_query(std::vector<Value>& values) {
  MemoryBudget::charge_bytes(query_->working_bytes);
  bool has_more_rows = false;
  try {
    has_more_rows = read_query_batch(values);
  } catch (const SqlException& exception) {
    if (query_->digest) query_->digest->add_error(exception.get_error());
    throw;
  }
  MemoryBudget::set_result_bytes(0);
  query_->working_bytes = std::max<int64_t>(MemoryBudget::get_used_bytes(), 0);
  if (query_->digest) {
    query_->digest->add_batch(values, !has_more_rows);
    if (context_.records.get_read_count() != 0) query_->digest->record_side_effect();
  }
  return has_more_rows;
}

// Returns the digest of the first `batch_count` batches.
Digest Session::repeat_streamed_query(const Statement& statement, uint64_t batch_count) {
  const absl::Cleanup close = [&] { close_query(); };
  context_.may_suspend_query = true;
  StatementResult result = run_block_statement(statement);
  StreamDigest digest;
  bool has_more_rows = query_ != nullptr;
  digest.add_batch(result.values, !has_more_rows);
  try {
    while (has_more_rows && digest.get_batch_count() < batch_count) {
      has_more_rows = read_query_batch(result.values);
      digest.add_batch(result.values, !has_more_rows);
    }
  } catch (const SqlException& exception) {
    digest.add_error(exception.get_error());
  }
  return digest.get_digest();
}

}  // namespace quorate::sql
