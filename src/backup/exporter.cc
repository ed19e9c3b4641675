#include "backup/exporter.h"

#include <absl/strings/ascii.h>

#include <set>

#include "backup/checksum_vfs.h"
#include "backup/generated_expressions.h"
#include "backup/plain_definition.h"
#include "backup/progress.h"
#include "backup/table_scan.h"
#include "base/limits.h"
#include "dialect/catalog/materialized_views.h"
#include "dialect/resolve/view_summary.h"
#include "dialect/syntax/search_path.h"
#include "dialect/syntax/statement.h"
#include "dialect/syntax/table_names.h"
#include "dialect/types/conversion.h"
#include "sqlite/authorizer.h"

namespace quorate::backup {
namespace {

namespace fs = std::filesystem;
using sql::quote_identifier;

// Copies row by row into a new file, so that no free page holds a password verifier or a deleted row.
class Exporter {
 public:
  Exporter(const fs::path& state_directory, const fs::path& path)
      : source_(open_checkpoint(state_directory, get_checksum_vfs_name())),
        output_(path, SQLITE_OPEN_READWRITE | SQLITE_OPEN_CREATE) {}

  std::vector<std::string> write_database() {
    output_.run_query("PRAGMA journal_mode = MEMORY");  // New pages are not journaled.
    output_.run_query("PRAGMA synchronous = OFF");
    output_.run_query(fmt::format("PRAGMA application_id = {}", kExportApplicationId));
    std::vector<SchemaEntry> schema = source_.list_schema();
    std::erase_if(schema, [](const SchemaEntry& entry) {
      return entry.name.starts_with(sql::kInternalPrefix) || entry.name.starts_with("sqlite_") ||
             sql::is_temporary_name(entry.table_name) ||
             (entry.type == "view" && entry.name.ends_with(sql::kMaterializedQuerySuffix));
    });
    const auto computes_floats = [](const SchemaEntry& entry) {
      return remove_error_checks(entry.sql, /*keeps_float_calls=*/true) != remove_error_checks(entry.sql);
    };
    const bool keeps_float_calls =
        std::ranges::any_of(schema, computes_floats) &&
        std::ranges::any_of(schema, [&](const SchemaEntry& entry) { return may_have_nan(entry); });
    for (SchemaEntry& entry : schema) {
      if (entry.type == "table") entry.sql = remove_dropped_columns(entry.sql);
      if (entry.type == "table" || entry.type == "index") entry.sql = remove_key_options(entry.sql);
      entry.sql = remove_error_checks(entry.type == "index" ? remove_key_collations(entry.sql) : entry.sql,
                                      keeps_float_calls);
    }
    find_replaced_views(schema);
    for (const SchemaEntry& entry : schema) {
      if (entry.type == "table") {
        export_table(entry);
      } else if (const auto error = entry.type == "view" ? export_view(entry) : create_if_plain(entry)) {
        report_step("note: {} {} is left out, because {}", entry.type, quote_identifier(entry.name), *error);
      }
    }
    // Otherwise each counter is the largest exported key.
    if (try_transaction("sqlite_sequence", [&] { output_.copy_autoincrement_counters(source_); }))
      damaged_tables_.insert("sqlite_sequence");
    return {damaged_tables_.begin(), damaged_tables_.end()};
  }

 private:
  // If an expression or a constraint fails in `write`, undoes its changes and returns the message.
  // A read error, which SQLite reports as corruption, also marks `name` as damaged.
  std::optional<std::string> try_transaction(const std::string& name, absl::FunctionRef<void()> write) {
    try {
      output_.run_query("BEGIN");
      write();
      output_.run_query("COMMIT");
      return std::nullopt;
    } catch (const SqliteError& error) {
      if (!error.is_statement_error() && !error.is_corruption()) throw;
      if (error.is_corruption()) damaged_tables_.insert(name);
      output_.run_query("ROLLBACK");
      return fmt::format("of this error: {}", error.what());
    }
  }

  // A floating-point column stores NaN as text.
  bool may_have_nan(const SchemaEntry& table) const {
    if (table.type != "table") return false;
    const TableColumns columns = source_.list_writable_columns(table.name);
    std::vector<std::string> names;
    for (size_t index = 0; index < columns.types.size(); ++index) {
      if (sql::is_float_type(columns.types[index].type)) names.push_back(columns.names[index]);
    }
    try {
      return !names.empty() &&
             !source_
                  .run_query(fmt::format("SELECT 1 FROM {} NOT INDEXED WHERE 'NaN' IN ({}) LIMIT 1",
                                         quote_identifier(table.name), sql::quote_identifiers(names)))
                  .empty();
    } catch (const SqliteError& error) {
      if (!error.is_corruption()) throw;
      return true;
    }
  }

  void create_and_fill_table(const std::string& table, const std::string& definition) {
    output_.run_query(definition);
    const TableColumns columns =
        (source_.find_rowid_name(table) == output_.find_rowid_name(table) ? output_ : source_)
            .list_writable_columns(table);
    SqliteStatement insert = output_.prepare_statement(format_insert(table, columns));
    uint64_t row_count = 0;
    const auto insert_row = [&](const sql::Row& row) {
      insert.run_with(row);
      progress_.report_progress("exported {} rows of {}", ++row_count, table);
    };
    scan_readable_rows(source_, table, columns, insert_row, [&] { damaged_tables_.insert(table); });
  }

  // Whether NUMERIC affinity keeps every digit of `column`, which holds decimals as text.
  bool fits_double(const std::string& view, const std::string& column) const {
    return source_
        .run_query(fmt::format("SELECT 1 FROM {0} WHERE length(trim(replace({1}, '.', ''), '-0')) > {2} OR "
                               "length({1}) > {3} LIMIT 1",
                               quote_identifier(view), quote_identifier(column), limits::kMaxNumericDigits,
                               std::numeric_limits<int64_t>::digits10))
        .empty();
  }

  // Returns the declared type, if any, under which SQLite keeps the values of a view's `column`.
  std::string_view choose_column_type(const std::string& view, const std::string& column,
                                      const sql::ValueType& type) const {
    if (type.is_untyped()) return "";
    if (type.declared.type == sql::Type::kNumeric)
      return type.is_stored_form || fits_double(view, column) ? " NUMERIC" : " NUMERIC TEXT";
    if (type.declared.type == sql::Type::kBoolean) return " BOOLEAN";
    if (sql::is_float_type(type.declared.type)) return " REAL";
    return sql::is_integer_type(type.declared.type) ? " INTEGER" : "";
  }

  // Without declared types, SQLite changes no value. Only a view's numbers and booleans get one.
  void export_untyped_rows(const SchemaEntry& entry) {
    std::vector<std::string> columns = source_.list_writable_columns(entry.name).names;
    if (source_.find_rowid_name(entry.name)) columns.erase(columns.begin());
    const sql::ViewSummary summary = sql::parse_view_summary(entry.sql).value_or(sql::ViewSummary{});
    for (size_t index = 0; index < columns.size(); ++index) {
      const sql::ValueType type =
          index < summary.columns.size() ? summary.columns[index].type : sql::ValueType();
      columns[index] =
          quote_identifier(columns[index]).append(choose_column_type(entry.name, columns[index], type));
    }
    create_and_fill_table(entry.name, fmt::format("CREATE TABLE {} ({})", quote_identifier(entry.name),
                                                  fmt::join(columns, ", ")));
  }

  void export_table(const SchemaEntry& table) {
    const std::string name = quote_identifier(table.name);
    const std::vector<std::string> failing_columns = source_.list_failing_columns(table.name);
    if (!failing_columns.empty()) {
      report_step("note: table {} has NULL in the virtual columns {}, whose expressions fail", name,
                  sql::quote_identifiers(failing_columns));
    }
    const std::string evaluable_definition =
        restore_plain_types(clear_generated_expressions(table.sql, failing_columns));
    const std::string definition = make_plain_table_definition(evaluable_definition);
    if (definition != evaluable_definition) {
      report_step(
          "note: table {} loses the DEFAULT, CHECK or GENERATED clauses that need Quorate's functions", name);
    }
    const auto try_definition = [&](const std::string& text) {
      return try_transaction(table.name, [&] { create_and_fill_table(table.name, text); });
    };
    const std::optional<std::string> error = try_definition(definition);
    if (!error) return;
    // Older rows may violate a check that is NOT VALID.
    if (const std::string unchecked = make_plain_table_definition(definition, /*keeps_checks=*/false);
        unchecked != definition && !try_definition(unchecked))
      return report_step("note: table {} loses its checks, because {}", name, *error);
    // An inconsistent unique index may have let in duplicates.
    report_step("note: table {} loses its types, constraints and generated columns, because {}", name,
                *error);
    if (const auto last_error = try_transaction(table.name, [&] { export_untyped_rows(table); }))
      throw std::runtime_error(fmt::format("cannot export table {}, because {}", name, *last_error));
  }

  // Returns why only a node can evaluate `view`, if that is so.
  std::optional<std::string> find_view_error(const SchemaEntry& view) const {
    try {
      source_.prepare_statement("SELECT * FROM " + quote_identifier(view.name));
      return std::nullopt;
    } catch (const SqliteError& error) {
      return fmt::format("only a node can evaluate it: {}", error.what());
    }
  }

  // The table that replaces a view lacks its collations and triggers, and does not follow later writes.
  bool uses_replaced_view(const SchemaEntry& entry) const {
    const auto is_replaced = [&](const std::string& name) {
      return replaced_views_.contains(absl::AsciiStrToLower(name));
    };
    const auto starts_write = [&](const sql::Token& token, const sql::Token& next) {
      return token.is_any({"INTO", "UPDATE", "ABORT", "FAIL", "IGNORE", "REPLACE", "ROLLBACK"}) &&
             is_replaced(unquote_token(next));
    };
    return is_replaced(entry.table_name) ||
           std::ranges::any_of(sql::list_source_names(entry.sql), is_replaced) ||
           sql::has_token(entry.sql, starts_write);
  }

  // A view may be older than the views that it reads.
  void find_replaced_views(std::span<const SchemaEntry> schema) {
    for (bool has_changed = true; std::exchange(has_changed, false);) {
      for (const SchemaEntry& entry : schema) {
        if (entry.type == "view" &&
            (uses_replaced_view(entry) || !is_plain_sql(entry.sql) || find_view_error(entry)))
          has_changed |= replaced_views_.insert(absl::AsciiStrToLower(entry.name)).second;
      }
    }
  }

  // This and export_view return why the object is left out, if it is.
  std::optional<std::string> create_if_plain(const SchemaEntry& entry) {
    // An index changes no value, so it may have SQLite's meaning.
    const bool is_plain = is_plain_sql(entry.sql);
    if (!(is_plain || (entry.type == "index" && can_run_in_sqlite(entry.sql))) || uses_replaced_view(entry))
      return "it needs Quorate's functions";
    auto error = try_transaction(entry.name, [&] { output_.run_query(sql::remove_view_summary(entry.sql)); });
    if (!error && !is_plain)
      report_step("note: index {} uses SQLite's lower, upper, substr or LIKE", quote_identifier(entry.name));
    return error;
  }

  std::optional<std::string> export_view(const SchemaEntry& view) {
    const std::string name = quote_identifier(view.name);
    if (!replaced_views_.contains(absl::AsciiStrToLower(view.name))) return create_if_plain(view);
    if (auto error = find_view_error(view)) return error;
    std::optional<std::string> error = try_transaction(view.name, [&] { export_untyped_rows(view); });
    if (!error)
      report_step("note: view {} becomes a table of its rows, because it needs Quorate's functions", name);
    return error;
  }

  const SqliteDatabase source_;
  const SqliteDatabase output_;
  std::set<std::string> replaced_views_;  // In lower case.
  std::set<std::string> damaged_tables_;
  ProgressReporter progress_;
};

}  // namespace

std::vector<std::string> export_checkpoint(const fs::path& state_directory, const fs::path& path) {
  return Exporter(state_directory, path).write_database();
}

}  // namespace quorate::backup
