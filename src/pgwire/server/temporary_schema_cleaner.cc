#include "pgwire/server/temporary_schema_cleaner.h"

#include <spdlog/spdlog.h>

#include <future>

#include "base/sqlstate.h"
#include "base/thread.h"
#include "dialect/syntax/search_path.h"
#include "pgwire/session/local_run.h"
#include "sql/schema/definition_support.h"

namespace quorate::pgwire {
namespace {

constexpr std::chrono::seconds kPollInterval{1};
constexpr std::chrono::milliseconds kStopPollInterval{100};
// Each command makes every executor load the schema again, but other writes wait while it runs.
constexpr size_t kMaxStatementsPerCommand = 16;

using TablesBySchema = std::map<std::string, std::vector<std::string>>;

// Calls `start` with a callback, and waits for its argument. Returns nullopt after a stop.
template <typename Result>
std::optional<Result> wait_for_callback(const std::stop_token& stop_token, const auto& start) {
  const auto promise = std::make_shared<std::promise<Result>>();
  std::future<Result> future = promise->get_future();
  start([promise](Result result) { promise->set_value(std::move(result)); });
  while (future.wait_for(kStopPollInterval) != std::future_status::ready) {
    if (stop_token.stop_requested()) return std::nullopt;
  }
  return future.get();
}

// The tables have their qualified names.
TablesBySchema list_temporary_tables(sql::TransactionContext& context) {
  TablesBySchema tables;
  sql::CatalogStore& store = context.schema.get_store();
  if (!store.has_table()) return tables;
  for (const sql::CatalogEntry& schema : store.list_children(0, sql::ObjectKind::kSchema)) {
    if (sql::is_temporary_name(schema.name)) tables[schema.name];
  }
  if (tables.empty()) return tables;
  for (const sql::CatalogEntry& table : store.list_children(0, sql::ObjectKind::kTable)) {
    if (!sql::is_temporary_name(table.name)) continue;
    const sql::QualifiedName name = sql::split_stored_name(context.schema, table.name);
    if (const auto schema = tables.find(name.schema); schema != tables.end())
      schema->second.push_back(name.format_text());
  }
  return tables;
}

}  // namespace

struct TemporarySchemaCleaner::StoredSchemas {
  TablesBySchema tables;
};

TemporarySchemaCleaner::TemporarySchemaCleaner(node::Database& database, node::ConnectionId connection_id,
                                               std::shared_ptr<TemporarySchemas> schemas)
    : database_(database),
      connection_id_(connection_id),
      schemas_(std::move(schemas)),
      thread_(start_thread("temp_cleaner", [this] { run_passes(); })) {}

void TemporarySchemaCleaner::run_passes() {
  std::optional<StoredSchemas> stored;
  uint64_t schema_version = 0;
  const std::stop_token stop_token = stop_source_.get_token();
  for (schemas_->wait_for_release(stop_token, kPollInterval); !stop_token.stop_requested();
       schemas_->wait_for_release(stop_token, kPollInterval)) {
    if (const uint64_t version = database_.get_schema_version(); !stored || version != schema_version) {
      schema_version = version;
      stored = read_schemas();
    }
    if (stored) drop_abandoned_schemas(*stored);
  }
}

void TemporarySchemaCleaner::drop_abandoned_schemas(const StoredSchemas& stored) {
  std::vector<sql::Statement> statements;
  for (const auto& [name, tables] : stored.tables) {
    if (!schemas_->is_abandoned(name)) continue;
    for (const std::string& table : tables)
      statements.push_back({fmt::format("DROP TABLE IF EXISTS {} CASCADE", table)});
    statements.push_back({fmt::format("DROP SCHEMA IF EXISTS {} CASCADE", sql::quote_identifier(name))});
  }
  // Smaller commands get past a time limit, and keep a statement that always fails from stopping the others.
  size_t command_size = kMaxStatementsPerCommand;
  std::span<const sql::Statement> remaining = statements;
  while (!remaining.empty() && !stop_source_.stop_requested()) {
    const auto command = remaining.first(std::min(command_size, remaining.size()));
    const std::optional<Error> error = submit_command(command);
    if (error && is_retry_error(*error) && error->sqlstate != sqlstate::kQueryCanceled) return;
    if (error && command.size() > 1) {
      command_size = command.size() / 2;
      continue;
    }
    if (error && std::exchange(last_warning_, error->message) != error->message)
      spdlog::warn("cannot drop the temporary objects of an ended session yet: {}", error->message);
    remaining = remaining.subspan(command.size());
  }
}

std::optional<TemporarySchemaCleaner::StoredSchemas> TemporarySchemaCleaner::read_schemas() {
  const auto start_read = [&](const auto& respond) {
    database_.begin_local({.is_linearizable = false}, [respond](node::LocalTransactionOrError opened) {
      const auto* transaction = std::get_if<std::unique_ptr<node::LocalTransaction>>(&opened);
      std::optional<StoredSchemas> stored;
      try {
        if (transaction != nullptr) {
          (*transaction)->inspect([&](sql::TransactionContext& context) {
            stored = StoredSchemas{list_temporary_tables(context)};
          });
        }
      } catch (const SqlException& exception) {
        spdlog::debug("cannot list the temporary schemas: {}", exception.what());
      }
      respond(std::move(stored));
    });
  };
  return wait_for_callback<std::optional<StoredSchemas>>(stop_source_.get_token(), start_read)
      .value_or(std::nullopt);
}

std::optional<Error> TemporarySchemaCleaner::submit_command(std::span<const sql::Statement> statements) {
  node::WriteRequest request{.connection_id = connection_id_,
                             .command = {.user = std::string(sql::kAdminUser),
                                         .statements = {statements.begin(), statements.end()},
                                         .user_generation = std::nullopt},
                             .priority = Priority::kLow};
  const std::optional<node::WriteOutcome> outcome = wait_for_callback<node::WriteOutcome>(
      stop_source_.get_token(),
      [&](const auto& respond) { database_.submit_write(std::move(request), respond); });
  return outcome ? outcome->result.error : std::nullopt;
}

}  // namespace quorate::pgwire
