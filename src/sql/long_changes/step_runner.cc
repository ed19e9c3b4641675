#include "sql/long_changes/step_runner.h"

#include <absl/cleanup/cleanup.h>
#include <fmt/ranges.h>

#include "base/sqlstate.h"
#include "dialect/syntax/ascii.h"
#include "sql/long_changes/change_steps.h"
#include "sql/long_changes/change_store.h"
#include "sql/long_changes/deferred_keys.h"
#include "sql/long_changes/load_plan.h"
#include "sql/long_changes/load_store.h"
#include "sql/privilege_check.h"
#include "sql/request_ids/request_record.h"
#include "sql/schema/stored_definition.h"
#include "sql/schema/table_storage.h"
#include "sql/writes/constraint_timing.h"
#include "sql/writes/copy_loader.h"
#include "sql/writes/deferrable_keys.h"
#include "sql/writes/reference_check.h"
#include "sqlite/nondeterministic_error.h"

namespace quorate::sql {
namespace {

using storage::TreeFork;

constexpr int kCheckedRowsPerStep = 2000;

template <typename Result>
StatementResult make_result(const Result& result) {
  return {.columns = {{"result", Type::kBytea}}, .values = {Blob{encode(result)}}};
}

// The columns by which the table's b-tree is ordered, as a list for SQL.
std::string format_row_key(TransactionContext& context, const std::string& table) {
  std::vector<std::string> columns;
  for (const Row& row : run_pragma(context.connection, "index_info", table))
    columns.push_back(get_text(row[2]));
  return quote_identifiers(columns.empty() ? context.schema.get_traits(table).key_columns : columns);
}

std::string format_parameters(size_t first_number, size_t count) {
  std::vector<std::string> parameters;
  while (parameters.size() < count)
    parameters.push_back(fmt::format("?{}", first_number + parameters.size()));
  return fmt::format("({})", fmt::join(parameters, ", "));
}

class StepRunner {
 public:
  StepRunner(TransactionContext& context, StatementPlan& plan, const Statement& statement)
      : context_(context), plan_(plan), statement_(statement) {}

  StatementResult operator()(const PlanLoad&) {
    check_request_id_is_new();
    check_privileges_of_copy();
    const CompiledStatement& insert = plan_.compile(context_);
    return make_result(plan_load(context_, insert.get_prepared().written_tables.at(0), insert));
  }

  StatementResult operator()(const BeginLoad& step) {
    context_.check_may_write("COPY FROM", Role::kReadWrite);
    if (locks_.find_load(step.id) != nullptr) return make_result(LoadProgress());
    check_request_id_is_new();
    const LoadDefinition& definition = step.definition;
    if (hash_locked_definitions(context_, definition.locks) != definition.schema_digest) {
      throw SqlException(sqlstate::kFeatureNotSupported,
                         "its transaction has created or altered a table, an enum or a "
                         "sequence that it uses");
    }
    check_privileges_of_copy();
    check_other_loads(step);
    // No fork covers the counter, so the steps would go on from the committed one.
    if (definition.lacks_autoincrement_counter() && has_autoincrement_counter(definition.table))
      throw SqlException(sqlstate::kFeatureNotSupported,
                         "its transaction has restarted an AUTOINCREMENT key");

    LoadState state{.earlier_ids = step.earlier_ids};
    for (const auto& [table, mode] : definition.locks) {
      if (mode != TableLockMode::kFork) continue;
      // Its steps would write the trees that the forks share.
      if (has_table_change(context_, table)) locks_.throw_conflict(table, !step.earlier_ids.empty());
      for (auto& [name, root] : list_trees(context_, table)) {
        state.tree_names.push_back(std::move(name));
        state.trees.push_back(
            {.root = root, .starts_empty = definition.starts_empty && table == definition.table});
      }
    }
    for (const auto& [name, root] : list_trees(context_, "sqlite_sequence")) state.sequence_root = root;
    LoadStore(context_, step.id).create_load(definition, state);
    return make_result(LoadProgress());
  }

  StatementResult operator()(const LoadRows& step) {
    context_.inputs.set_time_us(step.time_us);
    context_.load_time_us = step.time_us;
    const absl::Cleanup reset_time = [&] { context_.load_time_us.reset(); };
    return run_in_forks(step.id, step.step_number, [&](const std::string& table, LoadState& state) {
      CompiledStatement& insert = plan_.compile(context_);
      const auto& copy = std::get<CopyDetails>(plan_.get_parsed().details);
      if (!context_.schema.get_traits(table).has_self_reference) {
        state.progress.row_count += load_encoded_rows(context_, insert, copy, step.rows);
        return;
      }
      // A row's parent may come in a later step.
      context_.connection.run_with_option(SQLITE_DBCONFIG_ENABLE_FKEY, false, [&] {
        CompiledStatement unchecked_insert(context_, "", "COPY", insert.get_translation());
        state.progress.row_count += load_encoded_rows(context_, unchecked_insert, copy, step.rows);
      });
      state.progress.has_unchecked_keys = true;
      state.checked_key.clear();
    });
  }

  StatementResult operator()(const CheckLoadKeys& step) {
    std::vector<Row> orphan_keys;
    StatementResult result =
        run_in_forks(step.id, step.step_number, [&](const std::string& table, LoadState& state) {
          if (state.progress.has_unchecked_keys) orphan_keys = list_next_orphans(table, state);
        });
    if (!orphan_keys.empty()) check_orphans(step.id, orphan_keys);
    return result;
  }

  StatementResult operator()(const PublishLoad& step) {
    context_.check_may_write("COPY FROM", Role::kReadWrite);
    if (step.failure) throw SqlException(*step.failure);
    const StatementResult result{.tag = format_command_tag("COPY", step.row_count)};
    if (step.id != 0) locks_.get_earlier_published_ids().push_back(step.id);
    check_privileges_of_copy();
    if (step.id == 0) return result;
    const LoadDefinition definition = get_definition(step.id);
    LoadStore store(context_, step.id);
    const LoadState state = store.read_state();
    Connection& connection = context_.connection;
    if (state.step_count != step.step_count || state.progress.has_unchecked_keys ||
        std::ranges::count(locks_.get_violated_ids(), step.id) != 0 ||
        (definition.starts_empty &&
         !connection.run_query(fmt::format("SELECT 1 FROM {} LIMIT 1", quote_identifier(definition.table)))
              .empty()))
      throw SqlException(sqlstate::kSerializationFailure,
                         "the table of a large COPY has changed since its load");
    for (const storage::ForkedTree& tree : state.trees) {
      if (tree.fork_root != 0) store.add_replaced(tree.root);
    }
    if (store.has_violations()) add_unchecked_tables(context_, definition);
    store.write_state(state);
    store.remove_load(/*is_published=*/true);
    connection.run_as_ddl([&] {
      edit_schema(context_, [&] {
        for (size_t index = 0; index < state.trees.size(); ++index) {
          if (state.trees[index].fork_root == 0) continue;
          connection.run_query("UPDATE sqlite_schema SET rootpage = ?1 WHERE name = ?2 AND rootpage != 0",
                               {int64_t{state.trees[index].fork_root}, state.tree_names[index]});
        }
      });
      // The block has just deleted the counter that the steps have made.
      if (definition.lacks_autoincrement_counter() && !has_autoincrement_counter(definition.table)) {
        connection.run_query(
            fmt::format("INSERT INTO sqlite_sequence SELECT ?1, max(coalesce(max({}), 0), 0) FROM {}",
                        format_row_key(context_, definition.table), quote_identifier(definition.table)),
            {load_table_object(context_, definition.table).name});
      }
    });
    for (auto& [table, write] : context_.block_written_tables) {
      if (definition.starts_empty && equals_ignoring_case(table, definition.table))
        write = BlockWrite::kReloaded;
    }
    check_loaded_keys(context_, /*includes_deferred=*/false);
    return result;
  }

  // The record that the client's node has seen is not in this snapshot.
  StatementResult operator()(const RepeatCopy&) { throw make_request_reused_error(); }

  StatementResult operator()(const RenewChange& step) {
    if (locks_.find_load(step.lease_id) == nullptr) {
      run_change_step(context_, step);
      return {};
    }
    LoadStore store(context_, step.lease_id);
    LoadState state = store.read_state();
    ++state.renewal_count;
    store.write_state(state);
    return {};
  }

  StatementResult operator()(const AbortChange& step) {
    if (locks_.find_load(step.lease_id) == nullptr) {
      run_change_step(context_, step);
    } else {
      LoadStore(context_, step.lease_id).remove_load(/*is_published=*/false);
    }
    return {};
  }

  // Those that only stepped changes have.
  StatementResult operator()(const auto& step) { return make_result(run_change_step(context_, step)); }

  StatementResult operator()(const FreeGarbage& step) {
    free_garbage(context_, step.unreadable_pages);
    return {};
  }

  StatementResult operator()(const ListPendingChanges&) {
    PendingChanges changes{.has_garbage = has_garbage(context_)};
    for (const LoadLocks::Load& load : locks_.list_loads()) {
      const LoadState state = LoadStore(context_, load.id).read_state();
      changes.leases.push_back({load.id, state.step_count + state.renewal_count});
    }
    for (const SteppedChange& change : list_changes(context_)) {
      changes.leases.push_back({change.lease_id, change.renewal_count});
      if (!change.is_ready && !change.failure) changes.unfinished_ids.push_back(change.id);
    }
    return make_result(changes);
  }

 private:
  void check_request_id_is_new() {
    if (const std::optional<Operand>& id = plan_.get_parsed().request_id;
        id && context_.records.read_record(
                  make_statement_request_key(context_.user, id->get_value(statement_.parameters))))
      throw make_request_reused_error();
  }

  void check_privileges_of_copy() {
    check_accesses(context_, plan_.compile(context_).get_translation().accesses);
  }

  bool has_autoincrement_counter(const std::string& table) {
    return !context_.connection
                .run_query("SELECT 1 FROM sqlite_sequence WHERE name = ?1 COLLATE NOCASE", {table})
                .empty();
  }

  const LoadDefinition& get_definition(LoadId id) {
    if (const LoadLocks::Load* load = locks_.find_load(id)) return load->definition;
    throw SqlException(
        Error{.sqlstate = sqlstate::kSerializationFailure,
              .message = "the master has undone a large COPY, because its node was out of contact",
              .hint = "Retry the transaction."});
  }

  // A load may read what an earlier one of its block has written, and add parents for that one's rows.
  void check_other_loads(const BeginLoad& step) {
    for (const auto& [id, definition] : locks_.list_loads()) {
      const bool is_earlier = std::ranges::count(step.earlier_ids, id) != 0;
      for (const TableLock& lock : step.definition.locks) {
        const auto other = std::ranges::find(definition.locks, lock.table, &TableLock::table);
        if (other == definition.locks.end()) continue;
        if (is_earlier ? lock.mode == TableLockMode::kFork && other->mode >= TableLockMode::kContents
                       : lock.mode == TableLockMode::kFork || other->mode == TableLockMode::kFork)
          locks_.throw_conflict(lock.table, /*holds_load=*/!step.earlier_ids.empty());
      }
    }
  }

  StatementResult run_in_forks(LoadId id, uint64_t step_number,
                               absl::FunctionRef<void(const std::string&, LoadState&)> run) {
    context_.check_may_write("COPY FROM", Role::kReadWrite);
    const std::string table = get_definition(id).table;
    for (const auto& [first_counter, counter, offset] : get_definition(id).restarted_sequences)
      context_.sequences.replayed[first_counter] = {counter, offset};
    LoadStore store(context_, id);
    LoadState state = store.read_state();
    if (step_number < state.step_count) return make_result(state.progress);
    if (step_number > state.step_count)
      throw SqlException(sqlstate::kObjectNotInPrerequisiteState, "an earlier step of the COPY has failed");
    std::vector<storage::ForkedTree> earlier_trees;
    for (const LoadId earlier_id : state.earlier_ids) {
      get_definition(earlier_id);
      std::ranges::copy(LoadStore(context_, earlier_id).read_state().trees,
                        std::back_inserter(earlier_trees));
    }

    Connection& connection = context_.connection;
    storage::PageTransaction& pages = connection.get_pages();
    locks_.enter_load(id);
    call_external([&] {
      for (const auto* trees : {&earlier_trees, &state.trees}) {
        for (const storage::ForkedTree& tree : *trees) TreeFork::enter_fork(pages, tree);
      }
    });
    connection.revalidate_cached_pages();
    run(table, state);
    // At the end of the command, the forks are out of sight.
    check_reported_keys(context_, /*includes_deferred=*/true);
    context_.reported_keys.clear();
    const bool has_violations =
        has_deferred_violation(context_) && can_defer_keys(context_, get_definition(id));
    if (has_violations) reset_deferred_violations(context_);
    connection.commit_transaction();
    connection.defer_transaction();

    call_external([&] { pages.settle_freelist(); });
    for (const storage::ForkedTree& tree : earlier_trees) TreeFork::leave_fork(pages, tree);
    connection.revalidate_cached_pages();
    if (context_.records.get_written_key_count() != 0 || connection.has_run_ddl() || !call_external([&] {
          return TreeFork::store_forks(pages, state.trees, state.sequence_root, store);
        })) {
      throw SqlException(sqlstate::kFeatureNotSupported,
                         "its rows cause a change of jobs, of a sequence's position or of the schema");
    }
    connection.revalidate_cached_pages();
    ++state.step_count;
    if (has_violations) store.record_violations();
    store.write_state(state);
    return make_result(state.progress);
  }

  // Returns the keys of the rows that lack a parent.
  std::vector<Row> list_next_orphans(const std::string& table, LoadState& state) {
    Connection& connection = context_.connection;
    const std::string key = format_row_key(context_, table);
    Row bounds = std::exchange(state.checked_key, {});
    std::string range =
        bounds.empty() ? "1" : fmt::format("({}) > {}", key, format_parameters(1, bounds.size()));
    std::vector<Row> last_keys =
        connection.run_query(fmt::format("SELECT {0} FROM {1} WHERE {2} ORDER BY {0} LIMIT 1 OFFSET {3}", key,
                                         quote_identifier(table), range, kCheckedRowsPerStep),
                             bounds);
    state.progress.has_unchecked_keys = !last_keys.empty();
    if (!last_keys.empty()) {
      state.checked_key = std::move(last_keys.front());
      range +=
          fmt::format(" AND ({}) <= {}", key, format_parameters(bounds.size() + 1, state.checked_key.size()));
      bounds.insert(bounds.end(), state.checked_key.begin(), state.checked_key.end());
    }
    std::vector<std::string> conditions;
    for (const ForeignKey& foreign_key : context_.schema.get_traits(table).foreign_keys)
      conditions.push_back(format_orphan_condition(context_.schema, table, foreign_key));
    return connection.run_query(fmt::format("SELECT {} FROM {} child WHERE {} AND ({})", key,
                                            quote_identifier(table), range, fmt::join(conditions, " OR ")),
                                bounds);
  }

  // Call outside the forks. A key that is NOT VALID exempts the rows that the table had before the load,
  // which has no trigger that could change them.
  void check_orphans(LoadId id, std::span<const Row> orphan_keys) {
    const LoadDefinition& definition = get_definition(id);
    const std::string& table = definition.table;
    const std::string query =
        fmt::format("SELECT 1 FROM {} WHERE ({}) = {}", quote_identifier(table),
                    format_row_key(context_, table), format_parameters(1, orphan_keys.front().size()));
    const auto is_old = [&](const Row& key) { return !context_.connection.run_query(query, key).empty(); };
    if (!definition.starts_empty && std::ranges::all_of(orphan_keys, is_old)) return;
    if (has_only_deferred_foreign_keys(context_, table) && can_defer_keys(context_, definition))
      return LoadStore(context_, id).record_violations();
    throw SqlException(
        Error{.sqlstate = sqlstate::kForeignKeyViolation,
              .message = fmt::format("COPY {}: a row violates a foreign key constraint", table),
              .table = table});
  }

  TransactionContext& context_;
  LoadLocks& locks_ = context_.rows.get_load_locks();
  StatementPlan& plan_;
  const Statement& statement_;
};

}  // namespace

StatementResult run_step(TransactionContext& context, StatementPlan& plan, const Statement& statement) {
  const TimePoint started_at = Clock::now();
  Decoder decoder(statement.step);
  const auto step = decoder.read<Step>();
  if (!decoder.is_at_end()) context.inputs.set_statement_time_us(decoder.read<int64_t>());
  StatementResult result = std::visit(StepRunner(context, plan, statement), step);
  result.step_duration.value = Clock::now() - started_at;
  return result;
}

void check_repeated_step(TransactionContext& context, const Statement& statement) {
  const Step step = decode<Step>(statement.step);
  const auto* publication = std::get_if<PublishLoad>(&step);
  if (publication == nullptr || publication->failure) return;
  // A command that is sent again finds its load published.
  if (publication->id != 0 && context.rows.get_load_locks().find_load(publication->id) == nullptr) return;
  throw SqlException(Error{.sqlstate = sqlstate::kSerializationFailure,
                           .message = "the request ID of a large COPY has committed during its load",
                           .hint = "Retry the transaction."});
}

}  // namespace quorate::sql
