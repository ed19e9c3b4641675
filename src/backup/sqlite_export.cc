#include "backup/sqlite_export.h"

#include <absl/strings/ascii.h>

#include <set>

#include "backup/backup.h"
#include "backup/files.h"
#include "backup/plain_definition.h"
#include "backup/progress.h"
#include "backup/sqlite_database.h"
#include "dialect/syntax/statement.h"
#include "sqlite/authorizer.h"

namespace quorate::backup {
namespace {

namespace fs = std::filesystem;
using sql::quote_identifier;

// Copies row by row into a new file, so that no free page holds a password verifier or a deleted row.
class Exporter {
 public:
  Exporter(const fs::path& backup_directory, const fs::path& path)
      : source_(open_checkpoint(backup_directory)),
        output_(path, SQLITE_OPEN_READWRITE | SQLITE_OPEN_CREATE) {}

  void write_database() {
    output_.run_query("PRAGMA journal_mode = OFF");
    output_.run_query(
        "PRAGMA ignore_check_constraints = ON");  // The rows passed them when they were written.
    output_.run_query("BEGIN");
    std::vector<SchemaEntry> schema = source_.list_schema();
    std::erase_if(schema, [](const SchemaEntry& entry) {
      return entry.name.starts_with(sql::kInternalPrefix) || entry.name.starts_with("sqlite_");
    });
    const auto visit_type = [&](std::string_view type, auto method) {
      for (const SchemaEntry& entry : schema) {
        if (entry.type == type) (this->*method)(entry);
      }
    };
    visit_type("table", &Exporter::export_table);
    output_.copy_autoincrement_counters(source_);
    visit_type("index", &Exporter::create_if_plain);
    visit_type("view", &Exporter::export_view);
    visit_type("trigger", &Exporter::create_if_plain);
    output_.run_query("COMMIT");
  }

 private:
  void copy_rows(const std::string& table, const TableColumns& columns) {
    SqliteStatement scan = source_.prepare_statement(format_select(table, columns));
    SqliteStatement insert = output_.prepare_statement(format_insert(table, columns));
    uint64_t row_count = 0;
    for (sql::Row row; scan.read_row(row);) {
      insert.run_with(row);
      progress_.report_progress("exported {} rows of {}", ++row_count, table);
    }
  }

  void export_table(const SchemaEntry& table) {
    const std::string definition = make_plain_table_definition(table.sql);
    if (definition != table.sql) {
      report_step(
          "note: table {} loses the DEFAULT, CHECK or GENERATED clauses that need Quorate's functions",
          quote_identifier(table.name));
    }
    output_.run_query(definition);
    copy_rows(table.name, output_.list_writable_columns(table.name));
  }

  void create_if_plain(const SchemaEntry& entry) {
    if (is_plain_sql(entry.sql) && !replaced_views_.contains(absl::AsciiStrToLower(entry.table_name))) {
      output_.run_query(entry.sql);
    } else {
      report_step("note: {} {} is left out, because it needs Quorate's functions", entry.type,
                  quote_identifier(entry.name));
    }
  }

  void export_view(const SchemaEntry& view) {
    const std::string name = quote_identifier(view.name);
    try {
      source_.prepare_statement("SELECT * FROM " + name);
    } catch (const SqliteError& error) {
      replaced_views_.insert(absl::AsciiStrToLower(view.name));
      return report_step("note: view {} is left out, because only a node can evaluate it: {}", name,
                         error.what());
    }
    if (is_plain_sql(view.sql)) return create_if_plain(view);
    replaced_views_.insert(absl::AsciiStrToLower(view.name));
    const TableColumns columns = source_.list_writable_columns(view.name);
    report_step("note: view {} becomes a table of its rows, because it needs Quorate's functions", name);
    // Without declared types, so that SQLite changes no value.
    output_.run_query(fmt::format("CREATE TABLE {} ({})", name, sql::quote_identifiers(columns.names)));
    copy_rows(view.name, columns);
  }

  const SqliteDatabase source_;
  const SqliteDatabase output_;
  std::set<std::string> replaced_views_;  // In lower case.
  ProgressReporter progress_;
};

// Calls `write_file` with a scratch directory, and the path in it that becomes `output_file`.
template <typename WriteFile>
Index write_output_file(const fs::path& output_file, WriteFile write_file) {
  if (!output_file.has_filename())
    throw ConfigError(fmt::format("{} names a directory, not a file", output_file.string()));
  if (fs::exists(fs::symlink_status(output_file))) {
    throw ConfigError(fmt::format("{} exists; existing data is never overwritten", output_file.string()));
  }
  const OutputDirectory scratch(output_file.string() + ".partial");
  const fs::path path = scratch.get_path() / "export.sqlite";
  const Index index = write_file(scratch.get_path(), path);
  get_posix_file_system().rename_file(path, output_file);
  get_posix_file_system().flush_directory(scratch.get_path().parent_path());
  return index;
}

}  // namespace

Index export_backup(const fs::path& backup_directory, const fs::path& output_file) {
  const Manifest manifest = read_manifest(backup_directory);
  return write_output_file(output_file, [&](const fs::path& /*scratch_directory*/, const fs::path& path) {
    check_backup_files(backup_directory, manifest);
    Exporter(backup_directory, path).write_database();
    return manifest.position.index;
  });
}

Index export_cluster(const ClusterConfig& config, const std::string& node_name, size_t max_bytes_per_second,
                     const fs::path& output_file) {
  return write_output_file(output_file, [&](const fs::path& scratch_directory, const fs::path& path) {
    const Manifest manifest =
        back_up_cluster(config, node_name, max_bytes_per_second, scratch_directory / "backup");
    Exporter(scratch_directory / "backup", path).write_database();
    return manifest.position.index;
  });
}

}  // namespace quorate::backup
