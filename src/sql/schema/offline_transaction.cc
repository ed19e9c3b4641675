#include "sql/schema/offline_transaction.h"

#include "sql/jobs/jobs.h"
#include "sql/sql_functions.h"
#include "storage/damage_state.h"

namespace quorate::sql {
namespace {

class OfflineEnvironment final : public Environment {
 public:
  explicit OfflineEnvironment(int64_t time_us) : time_us_(time_us) {}

  int64_t get_time_us() override { return time_us_; }
  RandomSeed get_random_seed() override { return {}; }
  int64_t draw_sequence_value(std::string_view /*name*/) override { return 1; }
  std::optional<std::string> read_record(std::string_view /*key*/) override { return std::nullopt; }
  std::vector<storage::Record> scan_records(std::string_view, std::string_view, size_t) override {
    return {};
  }
  void check_interrupt() override {}

 private:
  const int64_t time_us_;
};

}  // namespace

void run_offline_transaction(TransactionRunner run_transaction, OfflineAction action, int64_t time_us) {
  run_transaction([&](storage::PageTransaction& pages) {
    OfflineEnvironment environment(time_us);
    TransactionContext context(pages, JournalMode::kMemory);
    context.inputs.reset(&environment);
    context.records.reset(&environment);
    context.user = kAdminUser;
    context.role = Role::kAdmin;
    register_sql_functions(context);
    register_job_functions(context);
    register_job_view(context);
    sqlite3_set_authorizer(context.connection.get_handle(), nullptr, nullptr);
    sqlite3_db_config(context.connection.get_handle(), SQLITE_DBCONFIG_DEFENSIVE, 0, nullptr);
    context.connection.run_query("PRAGMA journal_mode = DELETE");  // It may be as large as an index.
    context.connection.begin_transaction();
    context.connection.run_as_ddl([&] { action(context); });
    context.connection.commit_transaction();
    return pages.take_changes();
  });
}

std::optional<std::string> try_offline_transaction(TransactionRunner run_transaction, OfflineAction action,
                                                   int64_t time_us) {
  try {
    run_offline_transaction(run_transaction, action, time_us);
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

std::map<size_t, std::string> try_offline_actions(TransactionRunner run_transaction, size_t action_count,
                                                  absl::FunctionRef<void(TransactionContext&, size_t)> action,
                                                  int64_t time_us) {
  constexpr size_t kMaxBatchSize = 1024;
  std::map<size_t, std::string> messages;
  for (size_t begin = 0, batch_size = kMaxBatchSize; begin < action_count;) {
    const size_t end = std::min(begin + batch_size, action_count);
    const auto run_batch = [&](TransactionContext& context) {
      for (size_t index = begin; index < end; ++index) action(context, index);
    };
    std::optional<std::string> message = try_offline_transaction(run_transaction, run_batch, time_us);
    if (message && end - begin > 1) {
      batch_size = (end - begin) / 2;
      continue;
    }
    if (message) messages[begin] = std::move(*message);
    begin = end;
    batch_size = std::min(2 * batch_size, kMaxBatchSize);
  }
  return messages;
}

}  // namespace quorate::sql
