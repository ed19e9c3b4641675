#include "backup/sqlite_import.h"

#include "backup/imported_value.h"
#include "backup/progress.h"
#include "backup/sqlite_database.h"
#include "base/cluster_config.h"
#include "base/sqlstate.h"
#include "execution/replica.h"
#include "sql/dialect/statement.h"
#include "sql/executor.h"
#include "sql/schema_cache.h"

namespace quorate::backup {
namespace {

namespace fs = std::filesystem;
using sql::quote_identifier;
using storage::PageTransaction;

constexpr size_t kPageCacheBytes = 256 * kMiB;
constexpr size_t kRecordCacheBytes = 16 * kMiB;
// A transaction ends at either, which bounds its overlay.
constexpr size_t kTransactionRowCount = 4096;
constexpr size_t kTransactionBytes = 8 * kMiB;

// What definitions may take from outside the pages.
class DefinitionEnvironment final : public sql::Environment {
 public:
  int64_t get_time_us() override { return get_wall_time_us(); }
  sql::RandomSeed get_random_seed() override { return execution::generate_random_seed(); }
  int64_t draw_sequence_value(std::string_view /*name*/) override {
    throw SqlException(sqlstate::kFeatureNotSupported,
                       "SQLite generates no keys for a SERIAL column; declare it INTEGER");
  }
  std::optional<std::string> read_record(std::string_view /*key*/) override { return std::nullopt; }
  std::vector<storage::Record> scan_records(std::string_view, std::string_view, size_t) override {
    return {};
  }
  void check_interrupt() override {}
};

size_t count_bytes(const sql::Value& value) {
  if (const auto* text = std::get_if<std::string>(&value)) return text->size();
  const auto* blob = std::get_if<sql::Blob>(&value);
  return blob != nullptr ? blob->bytes.size() : sizeof(int64_t);
}

// Definitions go through the executor, which translates them. Rows go straight to SQLite, with triggers and
// foreign keys off, so that any order of rows works.
class Importer {
 public:
  Importer(const SqliteDatabase& source, const fs::path& directory)
      : source_(source),
        directory_(directory),
        pages_(get_posix_file_system(),
               {.directory = directory / execution::kPagesDirectoryName, .cache_bytes = kPageCacheBytes}) {}

  void write_state() {
    std::vector<SchemaEntry> schema = source_.list_schema();
    std::erase_if(schema, [](const SchemaEntry& entry) { return entry.name.starts_with("sqlite_"); });
    create_objects(schema);
    for (const SchemaEntry& entry : schema) {
      if (entry.type == "table") copy_rows(entry.name);
    }
    run_sqlite_transaction(
        [this](const SqliteDatabase& target) { target.copy_autoincrement_counters(source_); });
    run_sqlite_transaction(check_foreign_keys);
    if (index_ != pages_.get_checkpoint_metadata().position.index) write_checkpoint();
    storage::RecordStore records(directory_ / execution::kRecordsDirectoryName, kRecordCacheBytes);
    records.apply(index_, {});
    records.flush();
  }

 private:
  void run_transaction(absl::FunctionRef<storage::PageChanges(PageTransaction&)> execute) {
    storage::PageChanges changes;
    {
      PageTransaction transaction(pages_, pages_.open_installed_snapshot(),
                                  PageTransaction::Purpose::kInstall, std::numeric_limits<size_t>::max());
      changes = execute(transaction);
    }
    pages_.install(++index_, std::move(changes));
    pages_.commit(index_);
    pages_.collect_garbage();
    if (pages_.get_dirty_bytes() > kPageCacheBytes / 2) write_checkpoint();
  }

  void run_sqlite_transaction(absl::FunctionRef<void(const SqliteDatabase&)> execute) {
    run_transaction([&](PageTransaction& transaction) {
      sql::VfsConnection connection(transaction, get_wall_time_us);
      sqlite3_db_config(connection.get_handle(), SQLITE_DBCONFIG_ENABLE_TRIGGER, 0, nullptr);
      sqlite3_limit(connection.get_handle(), SQLITE_LIMIT_LENGTH, limits::kMaxValueBytes);
      const SqliteDatabase target(connection.get_handle());
      target.register_dialect_functions();
      target.run_query("BEGIN");
      execute(target);
      target.run_query("COMMIT");
      return transaction.take_changes();
    });
  }

  void write_checkpoint() {
    pages_.begin_checkpoint({.position = {index_, Term{1}}});
    pages_.write_checkpoint(storage::skip_pacing);
  }

  // Returns the error, if any.
  std::optional<std::string> create_object(const SchemaEntry& entry) {
    try {
      run_transaction([&](PageTransaction& transaction) {
        DefinitionEnvironment environment;
        sql::Execution execution = sql::Executor().execute_command(
            transaction, environment, {std::string(sql::kAdminUser), {{entry.sql}}});
        if (execution.result.error) throw SqlException(*execution.result.error);
        return std::move(execution.pages);
      });
      return std::nullopt;
    } catch (const SqlException& error) {
      return fmt::format("cannot import {} {}: {}", entry.type, quote_identifier(entry.name), error.what());
    }
  }

  // A view may be older than the views that it reads, so failures are retried while others succeed.
  void create_objects(std::vector<SchemaEntry> entries) {
    while (!entries.empty()) {
      std::optional<std::string> first_error;
      const size_t created_count = std::erase_if(entries, [&](const SchemaEntry& entry) {
        const std::optional<std::string> error = create_object(entry);
        if (error && entry.type == "table") throw ConfigError(*error);
        if (!first_error) first_error = error;
        return !error;
      });
      if (created_count == 0) throw ConfigError(first_error.value());
    }
  }

  void copy_rows(const std::string& table) {
    const TableColumns columns = source_.list_writable_columns(table);
    const bool has_rowid = source_.find_rowid_name(table).has_value();
    SqliteStatement scan = source_.prepare_statement(format_select(table, columns));
    sql::Row row;
    uint64_t row_count = 0;
    for (bool has_row = scan.read_row(row); has_row;) {
      run_sqlite_transaction([&](const SqliteDatabase& target) {
        SqliteStatement insert = target.prepare_statement(format_insert(table, columns));
        for (size_t byte_count = 0, end_count = row_count + kTransactionRowCount;
             has_row && row_count < end_count && byte_count < kTransactionBytes;
             has_row = scan.read_row(row)) {
          ++row_count;
          try {
            byte_count += convert_row(row, columns, has_rowid);
            insert.run_with(row);
          } catch (const std::runtime_error& error) {
            const std::string location = has_rowid ? fmt::format("rowid {}", std::get<int64_t>(row[0]))
                                                   : fmt::format("row {}", row_count);
            throw ConfigError(fmt::format("cannot import {} of table {}: {}", location,
                                          quote_identifier(table), error.what()));
          }
        }
      });
      progress_.report_progress("imported {} rows of {}", row_count, table);
    }
  }

  // Returns the size of the row.
  static size_t convert_row(sql::Row& row, const TableColumns& columns, bool has_rowid) {
    if (has_rowid && std::get<int64_t>(row[0]) == std::numeric_limits<int64_t>::max()) {
      throw ConfigError(
          "after the largest rowid, SQLite would assign random ones, which differ between nodes");
    }
    size_t byte_count = 0;
    for (size_t index = 0; index < row.size(); ++index) {
      try {
        convert_imported_value(row[index], columns.types[index]);
      } catch (const SqlException& error) {
        throw ConfigError(fmt::format("column {}: {}", quote_identifier(columns.names[index]), error.what()));
      }
      byte_count += count_bytes(row[index]);
    }
    return byte_count;
  }

  static void check_foreign_keys(const SqliteDatabase& target) {
    sql::Row row;
    if (!target
             .prepare_statement(
                 "SELECT \"table\", ifnull('rowid ' || rowid, 'a row'), parent FROM pragma_foreign_key_check")
             .read_row(row))
      return;
    throw ConfigError(fmt::format("cannot import {} of table {}: its foreign key has no row in table {}",
                                  sql::get_text(row[1]), quote_identifier(sql::get_text(row[0])),
                                  quote_identifier(sql::get_text(row[2]))));
  }

  const SqliteDatabase& source_;
  const fs::path directory_;
  storage::PageStore pages_;
  Index index_;
  ProgressReporter progress_;
};

}  // namespace

Manifest import_sqlite_file(const fs::path& input_file, const fs::path& output_directory) {
  const SqliteDatabase source(input_file, SQLITE_OPEN_READONLY);
  source.run_query("PRAGMA trusted_schema = OFF");
  source.run_query("BEGIN");  // One snapshot, even if an application writes meanwhile.
  return write_backup(output_directory, [&](const fs::path& directory) {
    report_step("importing {}", input_file.string());
    if (const auto damage = source.find_damage(/*checks_indexes=*/false)) {
      throw ConfigError(fmt::format("{} fails SQLite's quick_check: {}", input_file.string(), *damage));
    }
    Importer(source, directory).write_state();
  });
}

}  // namespace quorate::backup
