#include "sql/schema/schema_migration.h"

#include <fmt/format.h>

#include "base/sqlstate.h"
#include "dialect/resolve/scope.h"
#include "dialect/translator.h"
#include "sql/jobs/jobs.h"
#include "sql/schema/duplicate_exemption.h"
#include "sql/schema/legacy_source.h"
#include "sql/schema/table_expressions.h"
#include "sql/sql_functions.h"

namespace quorate::sql {
namespace {

// Ends the name of the index that serves queries in place of a unique one with exempt rows.
constexpr const char* kLookupSuffix = "_lookup";

// Each node migrates its own copy, so no result may depend on an input.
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

std::string translate_definition(TransactionContext& context, const std::string& source) {
  const ParsedStatement parsed = parse_statement(source);
  try {
    return translate_statement(source, parsed, context.schema, {}).text;
  } catch (const SqlException&) {
    return translate_statement(source, parsed, context.schema, {}, Typing::kLoose).text;
  }
}

// Returns the parenthesized translation of `stored_text`.
std::string translate_table_expression(TransactionContext& context, const Table& table,
                                       const TableExpression& expression, std::string_view stored_text) {
  const TableColumn* column =
      expression.keyword == "CHECK" ? nullptr : find_by_name(table.columns, expression.column);
  const bool has_type = column != nullptr && column->type.type != Type::kUnknown;
  const std::string text = translate_definition(
      context, fmt::format("ALTER TABLE {} ADD quorate_column {} {} {}", quote_identifier(table.name),
                           has_type ? format_type_name(column->type) : "", expression.keyword,
                           restore_legacy_source(stored_text)));
  TokenCursor cursor(text);
  while (!cursor.accept_token(expression.keyword)) cursor.read_token();
  const std::string_view value = cursor.get_text({cursor.get_index(), cursor.get_token_count()});
  // A new column of this type would hold the exact form, which the existing one does not.
  if (has_type && column->type == DeclaredType{Type::kNumeric})
    return fmt::format("(quorate_cast({0}, {1}, {1}, -1, -1))", value, get_type_oid(Type::kNumeric));
  return std::string(value);
}

// Keeps the object's row, whose position orders triggers. Throws if SQLite refuses `sql`.
void store_definition(TransactionContext& context, const SchemaObject& object, const std::string& sql) {
  Connection& connection = context.connection;
  const int64_t version = std::get<int64_t>(connection.run_query("PRAGMA schema_version")[0][0]);
  connection.run_query("PRAGMA writable_schema = ON");
  connection.run_query("UPDATE sqlite_schema SET sql = ?1 WHERE type = ?2 AND name = ?3",
                       {sql, object.type, object.name});
  connection.run_query(fmt::format("PRAGMA schema_version = {}", version + 1));
  connection.run_query("PRAGMA writable_schema = RESET");
  context.schema.clear();
  context.schema.find_table(object.table_name);
}

void recompute_generated_columns(TransactionContext& context, const std::string& table) {
  std::vector<std::string> assignments;
  for (const TableColumn& column : context.schema.find_table(table)->columns) {
    if (!column.is_generated) assignments.push_back(fmt::format("{0} = {0}", quote_identifier(column.name)));
  }
  context.connection.run_query("REINDEX main." + quote_identifier(table));
  context.connection.run_query(
      fmt::format("UPDATE OR ABORT {} SET {}", quote_identifier(table), fmt::join(assignments, ", ")));
}

void check_rows(TransactionContext& context, const std::string& table, std::string_view condition) {
  const std::string query =
      fmt::format("SELECT 1 FROM {} NOT INDEXED WHERE NOT {} LIMIT 1", quote_identifier(table), condition);
  if (!context.connection.run_query(query).empty())
    throw SqlException(sqlstate::kCheckViolation, "some row would violate it");
}

class SchemaMigration {
 public:
  explicit SchemaMigration(TransactionRunner run_transaction) : run_transaction_(run_transaction) {}

  std::vector<std::string> rebuild_indexes() {
    for (const SchemaObject& object : list_affected_objects()) {
      if (object.type != "index") continue;
      const std::string name = quote_identifier(object.name);
      if (const auto error = try_step(
              [&](TransactionContext& context) { context.connection.run_query("REINDEX main." + name); }))
        warnings_.push_back(
            fmt::format("index {} may be stale; correct its rows and run REINDEX: {}", name, *error));
    }
    return std::move(warnings_);
  }

  std::vector<std::string> migrate_objects() {
    const std::vector<SchemaObject> objects = list_affected_objects();
    // Recomputing a column needs indexes that can be built. Otherwise, an object follows those that it reads.
    for (const SchemaObject& object : objects) {
      if (object.type == "index") migrate_index(object);
    }
    for (const SchemaObject& object : objects) {
      if (object.type == "table") {
        migrate_table(object);
      } else if (object.type != "index") {
        try_migration(object, "its definition", [&](TransactionContext& context) {
          store_definition(context, object, translate_definition(context, restore_legacy_source(object.sql)));
        });
      }
    }
    return std::move(warnings_);
  }

 private:
  using Step = absl::FunctionRef<void(TransactionContext&)>;

  // Leaves out the indexes of stored columns.
  std::vector<SchemaObject> list_affected_objects() {
    std::vector<SchemaObject> objects;
    run_step([&](TransactionContext& context) {
      objects = context.schema.list_objects();
      std::erase_if(objects, [&](const SchemaObject& object) {
        return object.type == "index" && !has_computed_values(context, object);
      });
    });
    return objects;
  }

  static bool has_computed_values(TransactionContext& context, const SchemaObject& index) {
    constexpr std::string_view kQuery = R"(
        SELECT 1 FROM pragma_index_list(?2) WHERE name = ?1 AND partial
        UNION ALL SELECT 1 FROM pragma_index_info(?1)
        WHERE name IS NULL OR name IN (SELECT name FROM pragma_table_xinfo(?2) WHERE hidden = ?3))";
    return !context.connection.run_query(kQuery, {index.name, index.table_name, kVirtualColumn}).empty();
  }

  void migrate_table(const SchemaObject& table) {
    std::string sql = table.sql;
    for (const TableExpression& expression : list_table_expressions(table.sql)) {
      const std::string stored_text = table.sql.substr(expression.offset, expression.size);
      std::string new_sql = sql;
      const auto migrate_expression = [&](TransactionContext& context) {
        const std::string text = translate_table_expression(context, *context.schema.find_table(table.name),
                                                            expression, stored_text);
        // Stored values may be stale although the text is the same.
        if (text == stored_text && expression.keyword != "AS") return;
        if (expression.keyword == "CHECK") check_rows(context, table.name, text);
        new_sql.replace(expression.offset + sql.size() - table.sql.size(), expression.size, text);
        store_definition(context, table, new_sql);
        if (expression.keyword == "AS") recompute_generated_columns(context, table.name);
      };
      if (try_migration(table, expression.keyword + " " + stored_text, migrate_expression))
        sql = std::move(new_sql);
    }
  }

  void migrate_index(const SchemaObject& index) {
    const std::string name = quote_identifier(index.name);
    std::string sql;  // Stays empty for the index of a constraint, and if translation fails.
    const auto rebuild_index = [&](TransactionContext& context, const std::string& text) {
      if (!text.empty()) store_definition(context, index, text);
      context.connection.run_query("REINDEX main." + name);
    };
    if (try_migration(index, "its definition", [&](TransactionContext& context) {
          if (!index.sql.empty()) sql = translate_definition(context, restore_legacy_source(index.sql));
          rebuild_index(context, sql);
        })) {
      return;
    }
    if (sql.empty()) sql = index.sql;
    const auto exempt_duplicates = [&](TransactionContext& context) {
      rebuild_index(context, exempt_duplicate_rows(context, index.table_name, sql));
      add_lookup_index(context, index, sql);
    };
    if (sql.starts_with("CREATE UNIQUE") && !try_step(exempt_duplicates)) {
      warnings_.back() = fmt::format(
          "index {} is no longer unique for some rows, whose keys are now equal. It refuses new duplicates. "
          "Correct those rows, create it again, and drop index {}",
          name, quote_identifier(index.name + kLookupSuffix));
    } else if (try_step([&](TransactionContext& context) { rebuild_index(context, ""); }) &&
               !try_step([&](TransactionContext& context) {
                 context.connection.run_query("DROP INDEX " + name);
               })) {
      warnings_.back() =
          fmt::format("index {} was dropped, because it fails for some row: {}", name, index.sql);
    }
  }

  static void add_lookup_index(TransactionContext& context, const SchemaObject& index, std::string_view sql) {
    TokenCursor cursor(sql);
    while (!cursor.accept_token("ON")) cursor.read_token();
    context.connection.run_query(
        fmt::format("CREATE INDEX {} ON {}", quote_identifier(index.name + kLookupSuffix),
                    cursor.get_text({cursor.get_index(), cursor.get_token_count()})));
  }

  // Returns false, and adds a warning that `object` keeps `part`, if `step` fails.
  bool try_migration(const SchemaObject& object, std::string_view part, Step step) {
    const std::optional<std::string> error = try_step(step);
    if (error) {
      warnings_.push_back(fmt::format("{} {} keeps {} as the earlier release translated it: {}", object.type,
                                      quote_identifier(object.name), part, *error));
    }
    return !error;
  }

  // Returns the error, if any.
  std::optional<std::string> try_step(Step step) {
    try {
      run_step(step);
      return std::nullopt;
    } catch (const SqlException& exception) {
      // Classes 53 and 58 are this node's own trouble, which other nodes may not have.
      const std::string& code = exception.get_error().sqlstate;
      if (code.starts_with("53") || code.starts_with("58")) throw;
      return exception.get_error().message;
    }
  }

  void run_step(Step step) {
    run_transaction_([&](storage::PageTransaction& pages) {
      EmptyEnvironment environment;
      TransactionContext context(pages, JournalMode::kOff);
      context.inputs.reset(&environment);
      context.records.reset(&environment);
      register_sql_functions(context);
      register_job_functions(context);
      register_job_view(context);
      sqlite3* handle = context.connection.get_handle();
      sqlite3_set_authorizer(handle, nullptr, nullptr);
      sqlite3_preupdate_hook(handle, nullptr, nullptr);
      sqlite3_db_config(handle, SQLITE_DBCONFIG_DEFENSIVE, 0, nullptr);
      sqlite3_db_config(handle, SQLITE_DBCONFIG_ENABLE_TRIGGER, 0, nullptr);
      context.connection.begin_transaction();
      step(context);
      context.connection.commit_transaction();
      storage::PageChanges changes = pages.take_changes();
      changes.changes_schema = true;
      return changes;
    });
  }

  TransactionRunner run_transaction_;
  std::vector<std::string> warnings_;
};

}  // namespace

std::vector<std::string> migrate_schema(TransactionRunner run_transaction) {
  return SchemaMigration(run_transaction).migrate_objects();
}

std::vector<std::string> rebuild_computed_indexes(TransactionRunner run_transaction) {
  return SchemaMigration(run_transaction).rebuild_indexes();
}

}  // namespace quorate::sql
