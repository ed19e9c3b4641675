// The part of a Transaction that runs a large COPY in steps. See sql/long_changes/steps.h.
#include "node/step_support.h"
#include "pgwire/session/transaction.h"
#include "sql/request_ids/request_record.h"

namespace quorate::pgwire {
namespace {

// For the command's other fields.
constexpr size_t kCommandSlackBytes = 64 * kKiB;

Error make_obstacle_error(std::string_view obstacle) {
  return {.sqlstate = sqlstate::kProgramLimitExceeded,
          .message =
              fmt::format("the COPY exceeds the limit of {} bytes for a command, and cannot run in steps: {}",
                          get_memory_shares().max_command_bytes, obstacle),
          .hint = "Remove that cause, or split the data."};
}

bool is_same_load(const sql::LoadDefinition& left, const sql::LoadDefinition& right) {
  return left.table == right.table && left.locks == right.locks && left.schema_digest == right.schema_digest;
}

// Whether a later load would write a table that `earlier` has locked.
bool has_conflict(const sql::LoadDefinition& earlier, const sql::LoadDefinition& later) {
  return std::ranges::any_of(later.locks, [&](const sql::TableLock& lock) {
    return lock.mode == sql::TableLockMode::kFork &&
           std::ranges::count(earlier.locks, lock.table, &sql::TableLock::table) != 0;
  });
}

}  // namespace

Task<sql::LoadPlan> Transaction::plan_load(sql::Statement copy) {
  auto plan = [user = context_.user, statement = sql::make_step_statement(sql::PlanLoad(), std::move(copy))](
                  node::LocalTransaction& transaction) {
    return sql::decode_step_result<sql::LoadPlan>(transaction.read(user, statement));
  };
  if (!state_.local)
    co_return co_await context_.client.run_once(context_.make_snapshot_request(), std::move(plan));
  sql::LoadPlan result =
      co_await context_.client.run_local(state_.local, make_snapshot_request(), std::move(plan));
  if (state_.has_unrecorded_read || state_.sequence_update_count != 0)
    result.obstacle = "its transaction has called setval, or has read while it was read-only";
  co_return result;
}

// The last statement of the transaction may be a COPY into the same table.
HeldLoad* Transaction::find_extensible_load(const sql::LoadDefinition& definition) {
  if (state_.loads.empty() || state_.executed.empty() || state_.executed.back().step.empty()) return nullptr;
  HeldLoad& load = state_.loads.back();
  const sql::Step step = decode<sql::Step>(state_.executed.back().step);
  return std::get<sql::PublishLoad>(step).id == load.id && is_same_load(load.definition, definition)
             ? &load
             : nullptr;
}

// Repeats the block's statements on a snapshot that has the load.
Task<> Transaction::advance_snapshot(Index index) {
  context_.pipeline.resolve_open_reply({}, index);
  if (!state_.local) co_return;
  LocalRun replay = make_restart_run();
  if (!state_.executed.empty()) replay.statements = state_.executed;
  replay.is_replay = true;
  node::SnapshotRequest request = context_.make_snapshot_request();
  request.use = node::SnapshotUse::kBlock;
  request.block_time_us = state_.block_time_us;
  co_await replace_snapshot(std::move(replay), std::move(request));
}

Task<sql::PublishLoad> Transaction::run_load(const sql::Statement& copy, const sql::ParsedStatement& parsed,
                                             std::shared_ptr<CopyInput> input, sql::LoadPlan plan,
                                             node::Interrupt interrupt) {
  Priority priority = context_.settings.get_values().priority;
  if (const auto* text =
          parsed.priority ? std::get_if<std::string>(&parsed.priority->get_value(copy.parameters)) : nullptr)
    priority = parse_priority(*text);
  SteppedLoad steps(context_, copy, priority, std::move(interrupt));
  HeldLoad* const extended_load = find_extensible_load(plan.definition);
  HeldLoad load =
      extended_load != nullptr ? *extended_load : HeldLoad{node::generate_random_id(), plan.definition};
  if (extended_load == nullptr) {
    std::vector<sql::LoadId> earlier_ids;
    for (const HeldLoad& earlier : state_.loads) {
      if (std::ranges::count(plan.unpublished_load_ids, earlier.id) == 0) earlier_ids.push_back(earlier.id);
      if (has_conflict(earlier.definition, plan.definition))
        throw SqlException(sqlstate::kFeatureNotSupported,
                           "an earlier large COPY of its transaction uses its table");
    }
    load.token = context_.resources.database.hold_lease(load.id);
    co_await steps.begin_load(load, std::move(earlier_ids));
  }
  const uint64_t earlier_row_count = load.row_count;
  input->start_reading(std::get<sql::CopyDetails>(parsed.details).options, std::move(plan.columns),
                       copy.time_zone);
  co_await steps.load_rows(load, input, state_.block_time_us.value_or(get_wall_time_us()));

  if (extended_load != nullptr) {
    state_.loads.pop_back();
    state_.executed.pop_back();
  }
  state_.loads.push_back(load);
  state_.is_admitted = true;
  co_await advance_snapshot(steps.get_commit_index());
  co_return sql::PublishLoad{load.id, load.step_count, load.row_count - earlier_row_count};
}

Task<sql::Statement> Transaction::prepare_large_copy(sql::Statement copy, const sql::ParsedStatement& parsed,
                                                     std::shared_ptr<CopyInput> input,
                                                     node::Interrupt interrupt) {
  if (copy.is_read_only.value || state_.is_read_only)
    throw SqlException(sqlstate::kReadOnlySqlTransaction, "cannot execute COPY in a read-only transaction");
  co_await context_.pipeline.wait_until_empty();
  const size_t max_bytes = get_memory_shares().max_command_bytes;
  const bool fits_command = state_.bytes + input->get_size() + kCommandSlackBytes <= max_bytes;
  // Only the size may decide which fingerprint a request has.
  const bool must_be_command = parsed.request_id && input->get_size() <= max_bytes;
  std::optional<sql::PublishLoad> publication;
  try {
    sql::LoadPlan plan;
    if (!must_be_command) plan = co_await plan_load(copy);
    if (!plan.obstacle.empty() && find_extensible_load(plan.definition) == nullptr)
      throw SqlException(sqlstate::kFeatureNotSupported, plan.obstacle);
    // A later statement of the block may add the parents.
    const bool prefers_command = plan.has_deferred_key && state_.status != TransactionStatus::kIdle;
    if (!must_be_command && !(fits_command && prefers_command))
      publication = co_await run_load(copy, parsed, input, std::move(plan), std::move(interrupt));
  } catch (const SqlException& exception) {
    const Error& error = exception.get_error();
    if (error.sqlstate == sqlstate::kFeatureNotSupported) {
      if (!fits_command) throw SqlException(make_obstacle_error(error.message));
    } else if (parsed.request_id &&
               (error.sqlstate == sqlstate::kRequestIdReused || sql::is_final_error(error))) {
      publication = {.failure = error};  // The master records it, or returns the first attempt's result.
    } else {
      throw;
    }
  }
  if (publication) {
    copy.copy_data = input->get_digest();
    co_return sql::make_step_statement(*publication, std::move(copy));
  }
  context_.memory.reserve_bytes(input->get_size());
  auto take_data = [input] { return input->take_data(); };
  copy.copy_data = co_await context_.client.await_reader(std::move(take_data));
  co_return copy;
}

}  // namespace quorate::pgwire
