#include "sql/schema/index_rebuild.h"

#include <fmt/format.h>

#include "sql/jobs/jobs.h"
#include "sql/sql_functions.h"
#include "storage/damage_state.h"

namespace quorate::sql {
namespace {

// No log entry records a rebuild, so no result may depend on an input.
class EmptyEnvironment final : public Environment {
 public:
  int64_t get_time_us() override { return 0; }
  RandomSeed get_random_seed() override { return {}; }
  int64_t draw_sequence_value(std::string_view /*name*/) override { return 1; }
  std::optional<std::string> read_record(std::string_view /*key*/) override { return std::nullopt; }
  std::vector<storage::Record> scan_records(std::string_view, std::string_view, size_t) override {
    return {};
  }
  void check_interrupt() override {}
};

void run_step(TransactionRunner run_transaction, absl::FunctionRef<void(TransactionContext&)> step) {
  run_transaction([&](storage::PageTransaction& pages) {
    EmptyEnvironment environment;
    TransactionContext context(pages, JournalMode::kMemory);
    context.inputs.reset(&environment);
    context.records.reset(&environment);
    register_sql_functions(context);
    register_job_functions(context);
    register_job_view(context);
    sqlite3_set_authorizer(context.connection.get_handle(), nullptr, nullptr);
    sqlite3_db_config(context.connection.get_handle(), SQLITE_DBCONFIG_DEFENSIVE, 0, nullptr);
    context.connection.run_query("PRAGMA journal_mode = DELETE");  // It may be as large as an index.
    context.connection.begin_transaction();
    step(context);
    context.connection.commit_transaction();
    return pages.take_changes();
  });
}

bool has_computed_values(TransactionContext& context, const SchemaObject& index) {
  constexpr std::string_view kQuery = R"(
      SELECT 1 FROM pragma_index_list(?2) WHERE name = ?1 AND partial
      UNION ALL SELECT 1 FROM pragma_index_info(?1)
      WHERE name IS NULL OR name IN (SELECT name FROM pragma_table_xinfo(?2) WHERE hidden = ?3))";
  return !context.connection.run_query(kQuery, {index.name, index.table_name, kVirtualColumn}).empty();
}

// Returns why the index keeps its entries. Throws for this node's own trouble, such as a full disk.
std::optional<std::string> try_rebuild_index(TransactionRunner run_transaction, const std::string& name) {
  try {
    run_step(run_transaction, [&](TransactionContext& context) {
      context.connection.run_query("REINDEX main." + quote_identifier(name));
    });
    return std::nullopt;
  } catch (const SqlException& exception) {
    const Error& error = exception.get_error();
    if (error.sqlstate.starts_with("53") || error.sqlstate.starts_with("58")) throw;
    return error.message;
  } catch (const CorruptionError& damage) {
    storage::report_damage(damage);  // A peer's state then replaces this one.
    return damage.what();
  }
}

}  // namespace

std::vector<std::string> rebuild_computed_indexes(TransactionRunner run_transaction) {
  std::vector<std::string> names;
  run_step(run_transaction, [&](TransactionContext& context) {
    for (const SchemaObject& object : context.schema.list_objects()) {
      if (object.type == "index" && has_computed_values(context, object)) names.push_back(object.name);
    }
  });
  std::vector<std::string> warnings;
  for (const std::string& name : names) {
    if (const std::optional<std::string> reason = try_rebuild_index(run_transaction, name)) {
      warnings.push_back(fmt::format("index {} may be stale; correct its rows and run REINDEX: {}",
                                     quote_identifier(name), *reason));
    }
  }
  return warnings;
}

}  // namespace quorate::sql
