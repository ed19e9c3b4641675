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

// Whether the statement or its data has caused `error`, as opposed to the state of the cluster or a timeout.
bool is_statement_error(const Error& error) {
  return std::ranges::any_of(std::array{"22", "23", "42", "54", "P0"},
                             [&](const char* prefix) { return error.sqlstate.starts_with(prefix); });
}

bool is_same_load(const sql::LoadDefinition& left, const sql::LoadDefinition& right) {
  return left.table == right.table && left.locks == right.locks && left.schema_digest == right.schema_digest;
}

// Whether `writer` writes a table that `other` has locked in at least `min_mode`.
bool writes_locked_table(const sql::LoadDefinition& writer, const sql::LoadDefinition& other,
                         sql::TableLockMode min_mode = sql::TableLockMode::kPrimaryKeys) {
  return std::ranges::any_of(writer.locks, [&](const sql::TableLock& lock) {
    return lock.mode == sql::TableLockMode::kFork &&
           std::ranges::any_of(other.locks, [&](const sql::TableLock& held) {
             return held.table == lock.table && held.mode >= min_mode;
           });
  });
}

bool is_undone(const HeldLoad& load, const sql::LoadPlan& plan) {
  return std::ranges::count(plan.unpublished_load_ids, load.id) != 0;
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
bool Transaction::can_extend_load(const sql::LoadDefinition& definition) const {
  return !state_.loads.empty() && state_.loads.back().statement_index + 1 == state_.executed.size() &&
         is_same_load(state_.loads.back().definition, definition);
}

// The transaction's own loads and changes last until it ends, even after ROLLBACK TO.
std::string Transaction::find_own_obstacle(const sql::LoadPlan& plan) const {
  for (const HeldLoad& earlier : state_.loads) {
    if (is_undone(earlier, plan)
            ? writes_locked_table(plan.definition, earlier.definition) ||
                  writes_locked_table(earlier.definition, plan.definition)
            : writes_locked_table(plan.definition, earlier.definition, sql::TableLockMode::kContents))
      return "an earlier large COPY of its transaction uses one of its tables";
  }
  for (const auto& [table, mode] : plan.definition.locks) {
    for (const HeldChange& change : state_.changes) {
      if (mode == sql::TableLockMode::kFork && change.request.follows_table(table))
        return fmt::format("its transaction has created or altered the table \"{}\"", table);
    }
  }
  return "";
}

StepWait Transaction::make_step_wait() {
  StepWait wait{static_cast<uint32_t>(
      std::min<int64_t>(context_.settings.get_values().lock_timeout.count(), UINT32_MAX))};
  if (const std::shared_ptr<const node::LockFence> fence = context_.locks.make_commit_fence())
    wait.lock_fence =
        std::make_shared<const node::LockFence>(node::LockFence{.lease_number = fence->lease_number});
  return wait;
}

// Appends to `state_.loads`, even if it throws.
Task<> Transaction::begin_load(SteppedLoad& steps, const sql::Statement& copy, const sql::LoadPlan& plan) {
  std::vector<sql::LoadId> earlier_ids;
  for (const HeldLoad& earlier : state_.loads) {
    if (!is_undone(earlier, plan)) earlier_ids.push_back(earlier.id);
  }
  // Others may be waiting for this transaction, so its own wait could close a cycle.
  const bool may_wait = state_.loads.empty() && state_.changes.empty();
  StepWait wait = may_wait ? make_step_wait() : StepWait{.lock_timeout_ms = 1};
  const sql::LoadId id = node::generate_random_id();
  state_.loads.push_back({.id = id,
                          .definition = plan.definition,
                          .token = context_.resources.database.hold_lease(id),
                          .statement_index = state_.executed.size()});
  try {
    co_await steps.begin_load(state_.loads.back(), std::move(earlier_ids), std::move(wait));
  } catch (const SqlException& exception) {
    if (may_wait || exception.get_error().sqlstate != sql::kLockNotAvailable) throw;
    throw SqlException(Error{
        .sqlstate = sqlstate::kSerializationFailure,
        .message = "another transaction has a large COPY or a schema change in steps on a table of this COPY",
        .hint = "A transaction that has one of these itself does not wait. Retry it."});
  }
  if (!state_.has_ddl) co_return;
  // The commit repeats the block's statements under the load's locks, and the load has seen none of them.
  state_.change_index = std::max(state_.change_index, steps.get_commit_index());
  co_await replay_block({});
  const sql::LoadPlan locked_plan = co_await plan_load(copy);
  if (std::ranges::count(locked_plan.violated_load_ids, id) != 0) {
    throw SqlException(sqlstate::kFeatureNotSupported,
                       "its transaction has created or altered a table, a view or an enum that it uses");
  }
}

// Call after an error. The transaction's later statements would otherwise wait for the load.
void Transaction::release_unpublished_load() {
  if (state_.loads.empty()) return;
  const HeldLoad& load = state_.loads.back();
  if (load.statement_index < state_.executed.size()) {
    // The commit skips a statement whose error it could not repeat.
    const std::optional<sql::Expectation>& expectation = state_.executed[load.statement_index].expectation;
    if (!expectation || expectation->result_digest != sql::Digest{}) return;
  }
  submit_undo(load.id);
  state_.loads.pop_back();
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

Task<sql::PublishLoad> Transaction::run_load(SteppedLoad& steps, const sql::Statement& copy,
                                             const sql::ParsedStatement& parsed,
                                             std::shared_ptr<CopyInput> input, sql::LoadPlan plan) {
  if (can_extend_load(plan.definition)) {
    // If this COPY fails, only a ROLLBACK TO that undoes the previous one too can resume the block.
    std::string& step = state_.executed.back().step;
    const uint64_t row_count = std::get<sql::PublishLoad>(decode<sql::Step>(step)).row_count;
    step = encode(sql::Step(sql::PublishLoad{.row_count = row_count}));
    state_.loads.back().statement_index = state_.executed.size();
  } else {
    co_await begin_load(steps, copy, plan);
  }
  HeldLoad& load = state_.loads.back();
  const uint64_t earlier_row_count = load.row_count;
  input->start_reading(std::get<sql::CopyDetails>(parsed.details).options, std::move(plan.columns),
                       copy.time_zone);
  co_await steps.load_rows(load, input, state_.block_time_us.value_or(get_wall_time_us()));
  state_.is_admitted = true;
  co_await advance_snapshot(steps.get_commit_index());
  co_return sql::PublishLoad{load.id, load.step_count, load.row_count - earlier_row_count};
}

// Returns nullopt if the COPY should be one command, which requires `fits_command`. A result with a failure
// is an error that the client must get at once.
Task<std::optional<sql::PublishLoad>> Transaction::try_run_load(const sql::Statement& copy,
                                                                const sql::ParsedStatement& parsed,
                                                                std::shared_ptr<CopyInput> input,
                                                                bool fits_command,
                                                                node::Interrupt interrupt) {
  Priority priority = context_.settings.get_values().priority;
  if (const auto* text =
          parsed.priority ? std::get_if<std::string>(&parsed.priority->get_value(copy.parameters)) : nullptr)
    priority = parse_priority(*text);
  std::optional<sql::Digest> refused_digest;
  for (Error error;;) {
    sql::LoadPlan plan = co_await plan_load(copy);
    const bool is_extension = can_extend_load(plan.definition);
    if (plan.obstacle.empty()) plan.obstacle = find_own_obstacle(plan);
    if (plan.obstacle.empty() && refused_digest == plan.definition.schema_digest)
      plan.obstacle = error.message;
    const bool has_obstacle = !plan.obstacle.empty() && !is_extension;
    // The steps check a deferred unique key early, and a deferred foreign key may cost the commit a scan.
    const bool prefers_command = plan.has_deferred_key && state_.status != TransactionStatus::kIdle;
    if (fits_command && (has_obstacle || prefers_command)) co_return std::nullopt;
    if (has_obstacle) throw SqlException(make_obstacle_error(plan.obstacle));

    refused_digest = plan.definition.schema_digest;
    SteppedLoad steps(context_, copy, priority, interrupt);
    try {
      co_return co_await run_load(steps, copy, parsed, input, std::move(plan));
    } catch (const SqlException& exception) {
      error = exception.get_error();
    }
    release_unpublished_load();
    const bool is_refused = error.sqlstate == sqlstate::kFeatureNotSupported;
    if (is_extension) {
      // The rows of the previous COPY are gone, so nothing may let the block go on.
      co_return sql::PublishLoad{.failure = is_refused ? make_obstacle_error(error.message) : error};
    }
    // The steps have seen a newer state than the plan: other definitions, or the first attempt of a retry.
    if (is_refused || sql::is_final_error(error)) co_await advance_snapshot(steps.get_commit_index());
    if (!is_refused) throw SqlException(std::move(error));
  }
}

Task<sql::Statement> Transaction::prepare_large_copy(sql::Statement copy, const sql::ParsedStatement& parsed,
                                                     std::shared_ptr<CopyInput> input,
                                                     node::Interrupt interrupt) {
  if (copy.is_read_only.value || state_.is_read_only)
    throw SqlException(sqlstate::kReadOnlySqlTransaction, "cannot execute COPY in a read-only transaction");
  co_await context_.pipeline.wait_until_empty();
  const bool fits_command =
      state_.bytes + input->get_size() + kCommandSlackBytes <= get_memory_shares().max_command_bytes;
  std::optional<sql::PublishLoad> publication;
  std::optional<sql::Step> step;
  bool is_retry = false;
  try {
    publication = co_await try_run_load(copy, parsed, input, fits_command, std::move(interrupt));
  } catch (const SqlException& exception) {
    const Error& error = exception.get_error();
    is_retry = parsed.request_id && error.sqlstate == sqlstate::kRequestIdReused;
    if (!is_statement_error(error)) throw;
    // A request ID may record it. In the retry of a block that has committed, the statement gets 22023
    // instead.
    if (!is_retry) step = sql::PublishLoad{.failure = error};
  }
  if (publication && publication->failure) throw SqlException(*publication->failure);
  if (publication) step = *publication;
  if (is_retry && !fits_command) {
    auto compute_fingerprint = [input, details = std::get<sql::CopyDetails>(parsed.details)] {
      return input->get_size() <= limits::kMaxCommandBytes
                 ? std::optional(input->compute_command_fingerprint(details))
                 : std::nullopt;
    };
    const std::optional<sql::Fingerprint> fingerprint =
        co_await context_.client.await_reader(std::move(compute_fingerprint));
    step = sql::RepeatCopy{fingerprint};
  }
  if (step) {
    copy.copy_data = input->get_digest();
    co_return sql::make_step_statement(*step, std::move(copy));
  }
  context_.memory.reserve_bytes(input->get_size());
  auto take_data = [input] { return input->take_data(); };
  copy.copy_data = co_await context_.client.await_reader(std::move(take_data));
  co_return copy;
}

}  // namespace quorate::pgwire
