#include "backup/sqlite_import.h"

#include "backup/exporter.h"
#include "backup/generated_expressions.h"
#include "backup/imported_value.h"
#include "backup/progress.h"
#include "backup/sqlite_database.h"
#include "backup/sqlite_type_names.h"
#include "base/cluster_config.h"
#include "base/sqlstate.h"
#include "dialect/resolve/view_summary.h"
#include "dialect/syntax/statement.h"
#include "dialect/syntax/table_names.h"
#include "dialect/syntax/token_cursor.h"
#include "dialect/translator.h"
#include "execution/replica.h"
#include "node/format_versions.h"
#include "node/upgrade/offline_page_store.h"
#include "sql/executor.h"
#include "sql/schema/schema_cache.h"
#include "sql/transaction_context.h"

namespace quorate::backup {
namespace {

namespace fs = std::filesystem;
using sql::quote_identifier;
using storage::PageTransaction;

constexpr LogPosition kImportPosition{Index{1}, Term{1}};
constexpr size_t kRecordCacheBytes = 16 * kMiB;
// A transaction ends at either, which bounds its overlay.
constexpr size_t kTransactionRowCount = 4096;
constexpr size_t kTransactionBytes = 8 * kMiB;

// What definitions may take from outside the pages.
class DefinitionEnvironment final : public sql::Environment {
 public:
  explicit DefinitionEnvironment(sql::Typing typing) : typing_(typing) {}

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
  bool is_import() const override { return typing_ != sql::Typing::kStrict; }

 private:
  const sql::Typing typing_;
};

size_t count_bytes(const sql::Value& value) {
  if (const auto* text = std::get_if<std::string>(&value)) return text->size();
  const auto* blob = std::get_if<sql::Blob>(&value);
  return blob != nullptr ? blob->bytes.size() : sizeof(int64_t);
}

// Converts and inserts the rows of one table.
class TableCopier {
 public:
  TableCopier(const SqliteDatabase& source, const std::string& table)
      : table_(table),
        columns_(source.list_writable_columns(table)),
        has_rowid_(source.find_rowid_name(table).has_value()),
        generated_columns_(source.list_generated_columns(table)),
        scan_(source.prepare_statement(format_scan())),
        has_row_(read_row()) {}

  bool has_row() const { return has_row_; }
  uint64_t get_row_count() const { return row_count_; }

  // Copies as many rows as one transaction may hold.
  void copy_some_rows(const SqliteDatabase& target) {
    SqliteStatement insert = target.prepare_statement(format_insert(table_, columns_) + format_returning());
    // Only the target declares which NUMERIC columns hold text.
    const std::vector<sql::DeclaredType> types = target.list_writable_columns(table_).types;
    const uint64_t max_row_count = row_count_ + kTransactionRowCount;
    size_t byte_count = 0;
    while (has_row_ && row_count_ < max_row_count && byte_count < kTransactionBytes) {
      ++row_count_;
      try {
        byte_count += convert_row(types);
        check_generated_values(insert.run_with(row_));
      } catch (const std::exception& error) {
        throw ConfigError(fmt::format("cannot import {} of table {}: {}", describe_row(),
                                      quote_identifier(table_), error.what()));
      }
      has_row_ = read_row();
    }
  }

 private:
  std::string format_scan() const {
    TableColumns columns = columns_;
    std::ranges::copy(generated_columns_.names, std::back_inserter(columns.names));
    return format_select(table_, columns);
  }

  std::string format_returning() const {
    return generated_columns_.names.empty()
               ? ""
               : " RETURNING " + sql::quote_identifiers(generated_columns_.names);
  }

  bool read_row() {
    if (!scan_.read_row(row_)) return false;
    generated_values_.assign(row_.begin() + std::ssize(columns_.names), row_.end());
    row_.resize(columns_.names.size());
    return true;
  }

  // The dialect gives some expressions another meaning, such as the division of NUMERIC values.
  void check_generated_values(const sql::Row& computed_values) const {
    for (size_t index = 0; index < generated_values_.size(); ++index) {
      if (is_same_generated_value(generated_values_[index], computed_values[index],
                                  generated_columns_.types[index]))
        continue;
      throw ConfigError(
          fmt::format("generated column {}: its expression has another value in Quorate's dialect",
                      quote_identifier(generated_columns_.names[index])));
    }
  }

  // Returns the size of the row.
  size_t convert_row(const std::vector<sql::DeclaredType>& types) {
    size_t byte_count = 0;
    for (size_t index = 0; index < row_.size(); ++index) {
      try {
        convert_imported_value(row_[index], types.at(index));
      } catch (const SqlException& error) {
        throw ConfigError(
            fmt::format("column {}: {}", quote_identifier(columns_.names[index]), error.what()));
      }
      byte_count += count_bytes(row_[index]);
    }
    return byte_count;
  }

  std::string describe_row() const {
    return has_rowid_ ? fmt::format("rowid {}", std::get<int64_t>(row_[0]))
                      : fmt::format("row {}", row_count_);
  }

  const std::string table_;
  const TableColumns columns_;
  const bool has_rowid_;  // If so, it is the first column.
  const TableColumns generated_columns_;
  SqliteStatement scan_;
  sql::Row row_;
  sql::Row generated_values_;  // Those of `row_` in the source.
  uint64_t row_count_ = 0;
  bool has_row_;
};

// An export has the rows that a cluster held, or those that damage left, so it is never refused.
void check_foreign_keys(const SqliteDatabase& source, const SqliteDatabase& target) {
  const std::vector<sql::Row> dangling_keys = target.run_query(
      R"(SELECT name, key."table" FROM sqlite_schema, pragma_foreign_key_list(name) key WHERE type = 'table' AND
         key."table" COLLATE NOCASE NOT IN (SELECT name FROM sqlite_schema WHERE type = 'table') LIMIT 1)");
  if (!dangling_keys.empty()) {
    throw ConfigError(
        fmt::format("cannot import table {}: its foreign key refers to table {}, which does not exist",
                    quote_identifier(sql::get_text(dangling_keys[0][0])),
                    quote_identifier(sql::get_text(dangling_keys[0][1]))));
  }
  const std::vector<sql::Row> rows = target.run_query(
      R"(SELECT ifnull('rowid ' || rowid, 'a row'), "table", parent FROM pragma_foreign_key_check LIMIT 1)");
  if (rows.empty()) return;
  const std::string violation =
      fmt::format("{} of table {}: its foreign key has no row in table {}", sql::get_text(rows[0][0]),
                  quote_identifier(sql::get_text(rows[0][1])), quote_identifier(sql::get_text(rows[0][2])));
  if (std::get<int64_t>(source.run_query("PRAGMA application_id").at(0)[0]) == kExportApplicationId)
    return report_step("warning: {}", violation);
  const bool is_valid_in_source =
      source
          .run_query(fmt::format("SELECT 1 FROM pragma_foreign_key_check({}) LIMIT 1",
                                 sql::quote_literal(sql::get_text(rows[0][1]))))
          .empty();
  throw ConfigError(fmt::format(
      "cannot import {}{}", violation,
      is_valid_in_source ? ", because Quorate compares the two columns' types differently from SQLite. "
                           "Declare both with one type"
                         : ""));
}

// A node's own file has translated definitions, and lacks the sequences, request IDs and jobs of its records.
void check_not_node_file(const std::vector<SchemaEntry>& schema) {
  for (const SchemaEntry& entry : schema) {
    bool is_translated = sql::parse_view_summary(entry.sql).has_value();
    for (sql::TokenCursor cursor(entry.sql); !cursor.is_at_end();) {
      // A table's name also precedes a parenthesis.
      const std::string_view word = cursor.read_token().text;
      is_translated |=
          word.starts_with("quorate_") && word != entry.table_name && cursor.peek_token().is("(");
    }
    if (!is_translated) continue;
    throw ConfigError(
        fmt::format("cannot import {} {}: it is from a node's own database file. Copy the stopped node with "
                    "`quorate backup "
                    "--data-dir` or `quorate export --data-dir`",
                    entry.type, quote_identifier(entry.name)));
  }
}

// A default that does not fit its column would fail every INSERT that takes it.
void check_defaults(const SqliteDatabase& source, const std::string& table) {
  for (const sql::Row& column : source.run_query(
           fmt::format("SELECT name, type, dflt_value FROM pragma_table_info({}) WHERE dflt_value NOT NULL",
                       sql::quote_literal(table)))) {
    try {
      check_default_value(source.run_query("SELECT " + sql::get_text(column[2])).at(0)[0],
                          sql::parse_declared_type(sql::get_text(column[1])));
    } catch (const SqliteError& error) {
      if (!error.is_statement_error()) throw;  // Only Quorate may have its function.
    } catch (const SqlException& error) {
      throw ConfigError(fmt::format("cannot import table {}: the default of column {}: {}",
                                    quote_identifier(table), quote_identifier(sql::get_text(column[0])),
                                    error.what()));
    }
  }
}

bool has_upsert_into(const SchemaEntry& trigger, const std::string& table) {
  using sql::Token;
  return sql::has_token(
             trigger.sql,
             [](const Token& token, const Token& next) { return token.is("CONFLICT") && next.is("("); }) &&
         sql::has_token(trigger.sql, [&](const Token& token, const Token& next) {
           return token.is("INTO") && sql::equals_ignoring_case(unquote_token(next), table);
         });
}

// Definitions go through the executor, which translates them. Rows go straight to SQLite, with triggers and
// foreign keys off, so that any order of rows works.
class Importer {
 public:
  Importer(const SqliteDatabase& source, const fs::path& directory)
      : source_(source), directory_(directory), pages_(directory) {}

  void write_state() {
    std::vector<SchemaEntry> schema = source_.list_schema();
    std::erase_if(schema, [](const SchemaEntry& entry) { return entry.name.starts_with("sqlite_"); });
    check_not_node_file(schema);
    // Triggers fire in the order of their creation, so none may be retried for a view that it reads.
    const auto first_trigger = std::ranges::find(schema, "trigger", &SchemaEntry::type);
    create_objects({schema.begin(), first_trigger});
    create_objects({first_trigger, schema.end()});
    for (const SchemaEntry& entry : schema) {
      if (entry.type != "table") continue;
      check_defaults(source_, entry.name);
      copy_table(entry.name);
    }
    for (const SchemaEntry& entry : schema) {
      if (entry.type != "index" || !has_other_strict_translation(entry)) continue;
      if (const auto reason = recreate_strict_index(entry, schema)) {
        report_step("note: index {} keeps SQLite's meaning, so only imported views and triggers use it: {}",
                    quote_identifier(entry.name), *reason);
      }
    }
    run_sqlite_transaction(
        [this](const SqliteDatabase& target) { target.copy_autoincrement_counters(source_); });
    run_sqlite_transaction([this](const SqliteDatabase& target) { check_foreign_keys(source_, target); });
    write_checkpoint();
    storage::RecordStore records(directory_ / execution::kRecordsDirectoryName, kRecordCacheBytes);
    records.apply(kImportPosition.index, {});
    records.flush();
  }

 private:
  void run_transaction(node::OfflinePageStore::Transaction execute) {
    pages_.run_transaction(execute);
    if (pages_.is_checkpoint_due()) write_checkpoint();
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
    pages_.write_checkpoint({.position = kImportPosition,
                             .semantics = node::get_current_semantics(),
                             .layout_id = storage::generate_layout_id()});
  }

  // Throws SqlException if a statement fails.
  static sql::Execution execute_statements(PageTransaction& transaction, sql::Typing typing,
                                           std::vector<sql::Statement> statements) {
    DefinitionEnvironment environment(typing);
    sql::Execution execution = sql::Executor().execute_command(
        transaction, environment, {std::string(sql::kAdminUser), std::move(statements)});
    if (execution.result.error) throw SqlException(*execution.result.error);
    return execution;
  }

  // A client's statement finds an index only by the same translation. That of a cast or a JSON operator
  // differs.
  bool has_other_strict_translation(const SchemaEntry& index) {
    bool is_different = false;
    run_transaction([&](PageTransaction& transaction) {
      sql::TransactionContext context(transaction, sql::JournalMode::kMemory);
      const auto translate_index = [&](sql::Typing typing) {
        return translate_statement(index.sql, sql::parse_statement(index.sql), context.schema, {}, typing)
            .text;
      };
      try {
        is_different = translate_index(sql::Typing::kStrict) != translate_index(sql::Typing::kLoose);
      } catch (const SqlException&) {
        is_different = false;  // No client can send its expression.
      }
      return storage::PageChanges();
    });
    return is_different;
  }

  // Returns why `index` stays as it is, if it does.
  std::optional<std::string> recreate_strict_index(const SchemaEntry& index,
                                                   std::span<const SchemaEntry> schema) {
    for (const SchemaEntry& entry : schema) {
      if (entry.type == "trigger" && has_upsert_into(entry, index.table_name))
        return fmt::format("the upsert of trigger {} may need it", quote_identifier(entry.name));
      const auto is_index_hint = [&](const sql::Token& token, const sql::Token& next) {
        return token.is("BY") && sql::equals_ignoring_case(unquote_token(next), index.name);
      };
      if (sql::has_token(entry.sql, is_index_hint))
        return fmt::format("{} {} names it in INDEXED BY", entry.type, quote_identifier(entry.name));
    }
    try {
      run_transaction([&](PageTransaction& transaction) {
        return execute_statements(transaction, sql::Typing::kStrict,
                                  {{"DROP INDEX " + quote_identifier(index.name)}, {index.sql}})
            .pages;
      });
      return std::nullopt;
    } catch (const SqlException& error) {
      return error.what();
    }
  }

  // Returns the error, if any.
  std::optional<std::string> create_object(const SchemaEntry& entry) {
    try {
      run_transaction([&](PageTransaction& transaction) {
        return execute_statements(transaction, sql::Typing::kLoose, {{replace_unsupported_types(entry.sql)}})
            .pages;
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

  // Replaces the stored definition of `table` by `transform` of it, and returns the original.
  std::string replace_definition(const std::string& table,
                                 absl::FunctionRef<std::string(std::string_view)> transform) {
    constexpr std::string_view kCondition = "type = 'table' AND name = ?1 COLLATE NOCASE";
    std::string original;
    run_sqlite_transaction([&](const SqliteDatabase& target) {
      original = sql::get_text(
          target.prepare_statement(fmt::format("SELECT sql FROM sqlite_schema WHERE {}", kCondition))
              .run_with({table})
              .at(0));
      target.run_query("PRAGMA writable_schema = ON");
      target.prepare_statement(fmt::format("UPDATE sqlite_schema SET sql = ?2 WHERE {}", kCondition))
          .run_with({table, transform(original)});
    });
    return original;
  }

  // An INSERT evaluates the virtual columns, so those that fail in the source have no expression meanwhile.
  void copy_table(const std::string& table) {
    const std::vector<std::string> failing_columns = source_.list_failing_columns(table);
    if (failing_columns.empty()) return copy_rows(table);
    std::string definition = replace_definition(
        table, [&](std::string_view text) { return clear_generated_expressions(text, failing_columns); });
    copy_rows(table);
    replace_definition(table, [&](std::string_view) { return definition; });
  }

  void copy_rows(const std::string& table) {
    for (TableCopier copier(source_, table); copier.has_row();) {
      run_sqlite_transaction([&](const SqliteDatabase& target) { copier.copy_some_rows(target); });
      progress_.report_progress("imported {} rows of {}", copier.get_row_count(), table);
    }
  }

  const SqliteDatabase& source_;
  const fs::path directory_;
  node::OfflinePageStore pages_;
  ProgressReporter progress_;
};

}  // namespace

Manifest import_sqlite_file(const fs::path& input_file, const fs::path& output_directory) {
  if (fs::is_directory(input_file))
    throw ConfigError(fmt::format("{} is a directory, not a SQLite file", input_file.string()));
  const SqliteDatabase source(input_file, SQLITE_OPEN_READONLY);
  source.run_query("PRAGMA trusted_schema = OFF");
  source.run_query("BEGIN");  // One snapshot, even if an application writes meanwhile.
  return write_backup(output_directory, [&](const fs::path& directory) {
    report_step("importing {}", input_file.string());
    if (const auto damage = source.find_damage(/*checks_indexes=*/false)) {
      throw ConfigError(fmt::format("{} fails SQLite's quick_check: {}", input_file.string(), *damage));
    }
    if (const auto version = std::get<int64_t>(source.run_query("PRAGMA user_version").at(0)[0]))
      report_step("note: user_version {} is left out, because Quorate has no PRAGMA", version);
    Importer(source, directory).write_state();
    return get_wall_time_us();
  });
}

}  // namespace quorate::backup
