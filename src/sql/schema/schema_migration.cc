#include "sql/schema/schema_migration.h"

#include <fmt/ranges.h>

#include <ranges>
#include <set>

#include "base/sqlstate.h"
#include "dialect/resolve/scope.h"
#include "dialect/syntax/table_names.h"
#include "dialect/translator.h"
#include "sql/jobs/jobs.h"
#include "sql/schema/captured_names.h"
#include "sql/schema/column_upgrade.h"
#include "sql/schema/definition_translation.h"
#include "sql/schema/dependent_upgrade.h"
#include "sql/schema/duplicate_exemption.h"
#include "sql/schema/index_spelling.h"
#include "sql/schema/legacy_source.h"
#include "sql/schema/numeric_upgrade.h"
#include "sql/schema/procedure_upgrade.h"
#include "sql/schema/stored_definition.h"
#include "sql/schema/table_expressions.h"
#include "sql/sql_functions.h"
#include "storage/damage_state.h"

namespace quorate::sql {
namespace {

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

// `table` has its text of release 279b3df. Returns the sources of the checks that read `columns`, by index.
std::map<size_t, std::string> restore_check_sources(const SchemaObject& table,
                                                    std::span<const std::string> columns) {
  const std::vector<TableExpression> checks = list_table_checks(table.sql);
  std::map<size_t, std::string> sources;
  for (size_t index = 0; index < checks.size(); ++index) {
    const std::string stored_text = table.sql.substr(checks[index].offset, checks[index].size);
    if (std::ranges::any_of(columns, std::bind_front(has_name, stored_text)))
      sources[index] = restore_legacy_source(stored_text);
  }
  return sources;
}

bool is_unique_index(const SchemaObject& index) {
  return index.sql.starts_with("CREATE UNIQUE");
}

class SchemaMigration {
 public:
  // With `tolerates_damage`, a damaged page fails only its step. It is reported, so a peer's state replaces
  // this one.
  SchemaMigration(TransactionRunner run_transaction, bool tolerates_damage)
      : run_transaction_(run_transaction), tolerates_damage_(tolerates_damage) {}

  std::vector<std::string> rebuild_indexes() {
    for (const SchemaObject& object : list_affected_objects()) {
      if (object.type == "index") warn_if_stale(object, try_reindex(object));
    }
    return std::move(warnings_);
  }

  std::vector<std::string> refresh_values() {
    const std::vector<SchemaObject> objects = list_affected_objects();
    for (const SchemaObject& object : objects) {
      // The index of a constraint is left to refresh_generated_columns.
      if (object.type == "index" && !object.sql.empty()) refresh_index(object);
    }
    refresh_index_uses();
    if (const auto error = try_reporting_step(keep_sqlite_table_functions))
      warnings_.push_back("cannot check the procedures for calls of jsonb_each: " + error->message);
    std::vector<std::string> refreshed_tables;
    for (const SchemaObject& table : objects) {
      if (table.type != "table") continue;
      if (const auto error = try_reporting_step(
              [&](TransactionContext& context) { return refresh_generated_columns(context, table.name); })) {
        warnings_.push_back(
            fmt::format("the generated columns of table {} keep their values; create it again: {}",
                        quote_identifier(table.name), error->message));
      } else {
        upgrade_numeric_columns(table, /*has_sources=*/false);  // Its updates compute the generated columns.
        refreshed_tables.push_back(table.name);
      }
    }
    normalize_tables();
    for (const SchemaObject& object : objects) disable_if_ambiguous(object, /*has_qualifiers=*/true);
    upgrade_columns_with_dependents(refreshed_tables);
    return std::move(warnings_);
  }

  std::vector<std::string> migrate_objects(MigrationOptions options) {
    // A log of 2843095 needs the definitions that this release gave them.
    if (!options.precedes_earlier_log) earlier_view_scales_.emplace();
    std::vector<SchemaObject> objects = list_affected_objects();
    if (options.has_damage) {
      find_damaged_tables();
      const auto is_damaged = [&](const SchemaObject& object) {
        return object.type != "trigger" && damaged_tables_.contains(object.table_name);
      };
      for (const SchemaObject& object : objects) {
        if (is_damaged(object)) migrate_without_rows(object);
      }
      std::erase_if(objects, is_damaged);
    }
    const auto list_of_type = [&](std::string_view type) {
      return std::views::filter(objects, [type](const SchemaObject& object) { return object.type == type; });
    };
    for (const SchemaObject& object : objects) {
      if (object.type != "view" && object.type != "trigger") continue;
      if (try_step([&](TransactionContext& context) { compile_object(context, object); }))
        failing_objects_.emplace(object.type, object.name);
    }
    // Indexes read virtual columns, and a row's update needs current indexes.
    for (const SchemaObject& table : list_of_type("table")) migrate_expressions(table, /*are_checks=*/false);
    for (const SchemaObject& index : list_of_type("index"))
      migrate_index(index, options.precedes_earlier_log);
    for (const SchemaObject& table : list_of_type("table")) {
      if (const auto error = try_reporting_step(
              [&](TransactionContext& context) { return refresh_generated_columns(context, table.name); }))
        refuse_object(table, *error);
    }
    if (refusals_.empty()) normalize_tables();
    for (const SchemaObject& table : list_of_type("table")) migrate_expressions(table, /*are_checks=*/true);
    for (const SchemaObject& table : list_of_type("table")) {
      if (options.keeps_columns || options.precedes_earlier_log || !refusals_.empty()) break;
      upgrade_numeric_columns(table, /*has_sources=*/true);
      run_step([&](TransactionContext& context) {
        warn_of_inexact_columns(context, table.name, /*has_sources=*/true);
      });
    }
    auto views = list_of_type("view");
    migrate_views({views.begin(), views.end()});
    for (const SchemaObject& trigger : list_of_type("trigger")) migrate_trigger(trigger);
    if (!refusals_.empty()) throw MigrationError(fmt::to_string(fmt::join(refusals_, "; ")));
    for (const SchemaObject& object : objects) {
      if (!options.precedes_earlier_log) disable_if_ambiguous(object, /*has_qualifiers=*/false);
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

  std::optional<Error> try_reindex(const SchemaObject& index) {
    return try_step([&](TransactionContext& context) {
      context.connection.run_query("REINDEX main." + quote_identifier(index.name));
    });
  }

  void warn_if_stale(const SchemaObject& index, const std::optional<Error>& error) {
    if (!error) return;
    warnings_.push_back(fmt::format("index {} may be stale; correct its rows and run REINDEX: {}",
                                    quote_identifier(index.name), error->message));
  }

  // Stores the text of `index`, and computes its entries.
  std::optional<Error> try_build_index(const SchemaObject& index) {
    return try_reporting_step([&](TransactionContext& context) -> std::vector<std::string> {
      if (is_unique_index(index)) {
        const std::optional<std::string> warning = build_unique_index(context, index);
        return warning ? std::vector{*warning} : std::vector<std::string>();
      }
      store_definition(context, index, index.sql);
      context.connection.run_query("REINDEX main." + quote_identifier(index.name));
      return {};
    });
  }

  void refresh_index(SchemaObject index) {
    try_step([&](TransactionContext& context) { index.sql = respell_index(context, index.sql); });
    const std::optional<Error> error = try_build_index(index);
    // Conflict targets get the new spelling even if the entries cannot be computed.
    if (error) try_step([&](TransactionContext& context) { store_definition(context, index, index.sql); });
    warn_if_stale(index, error);
  }

  void refresh_index_uses() {
    for (const SchemaObject& object : list_affected_objects()) {
      if (object.type != "view" && object.type != "trigger") continue;
      try_migration(object, "its definition", [&](TransactionContext& context) {
        const std::string sql = respell_index_uses(context, object.sql);
        if (sql != object.sql) store_definition(context, object, sql);
      });
    }
  }

  // Reads every page of every table and index.
  void find_damaged_tables() {
    for (const SchemaObject& table : list_affected_objects()) {
      if (table.type != "table") continue;
      try {
        run_step([&](TransactionContext& context) {
          context.connection.run_query("SELECT count(*) FROM pragma_quick_check(?1)", {table.name});
        });
      } catch (const CorruptionError& damage) {
        storage::report_damage(damage);
        damaged_tables_.insert(table.name);
      } catch (const SqlException&) {
        continue;  // A virtual column fails. SQLite evaluates those after it has read the pages.
      }
    }
  }

  // The index entries and generated values of a damaged table cannot be computed again, so their expressions
  // keep the earlier meaning. No new statement has that spelling, and so none takes them for its own.
  void migrate_without_rows(const SchemaObject& object) {
    if (object.sql.empty()) return;
    std::string sql = object.type == "index" ? keep_ascii_case_mapping(object.sql) : object.sql;
    if (object.type == "table") {
      const std::vector<TableExpression> expressions = list_table_expressions(sql);
      for (const auto& [keyword, column, offset, size] : std::views::reverse(expressions)) {
        if (keyword == "AS") sql.replace(offset, size, keep_ascii_case_mapping(sql.substr(offset, size)));
      }
      warn_of_kept_text(object, "its indexes and generated columns", {.message = "it has a damaged page"});
    }
    run_step([&](TransactionContext& context) { store_definition(context, object, sql); });
    if (object.type != "table") return;
    for (const bool are_checks : {false, true}) migrate_expressions(object, are_checks);
  }

  void migrate_expressions(const SchemaObject& table, bool are_checks) {
    std::string original_sql;
    run_step([&](TransactionContext& context) { original_sql = load_table_object(context, table.name).sql; });
    std::string sql = original_sql;
    const bool is_damaged = damaged_tables_.contains(table.name);
    for (const TableExpression& expression : list_table_expressions(original_sql)) {
      if (are_checks != (expression.keyword == "CHECK") || (is_damaged && expression.keyword == "AS"))
        continue;
      const std::string stored_text = original_sql.substr(expression.offset, expression.size);
      std::string new_sql = sql;
      std::string_view obstacle;
      const auto migrate_expression = [&](TransactionContext& context) {
        std::string text = translate_table_expression(context, *context.schema.find_table(table.name),
                                                      expression, restore_legacy_source(stored_text));
        // The same text may have another meaning, as with LIKE.
        if (are_checks && !is_damaged) check_rows(context, table.name, text);
        if (expression.keyword == "AS") {
          const std::string legacy_text = keep_ascii_case_mapping(stored_text);
          if (changes_foreign_key(context, table.name, expression.column, legacy_text, text)) {
            obstacle = "its new values would break a foreign key";
          } else if (earlier_view_scales_ &&
                     changes_stored_values(context, table.name, expression.column, stored_text, text)) {
            obstacle = "a new translation would change its stored values";
          }
          if (!obstacle.empty()) text = legacy_text;
        }
        if (text == stored_text) return;
        if (expression.keyword == "AS") {
          context.connection.run_query(
              fmt::format("SELECT count({}) FROM {} NOT INDEXED", text, quote_identifier(table.name)));
        }
        new_sql.replace(expression.offset + sql.size() - original_sql.size(), expression.size, text);
        store_definition(context, table, new_sql);
      };
      const std::string part = expression.keyword + " " + stored_text;
      if (!try_migration(table, part, migrate_expression)) continue;
      sql = std::move(new_sql);
      if (!obstacle.empty()) warn_of_kept_text(table, part, {.message = std::string(obstacle)});
    }
  }

  void migrate_index(const SchemaObject& index, bool precedes_earlier_log) {
    if (index.sql.empty()) return;  // That of a constraint is left to refresh_generated_columns.
    SchemaObject translated = index;
    std::optional<Error> error = try_step([&](TransactionContext& context) {
      // A query uses the index only if it has the same spelling.
      context.is_from_earlier_release = precedes_earlier_log;
      translated.sql =
          translate_definition(context, restore_legacy_source(index.sql, /*restores_scales=*/false));
    });
    if (!error) error = try_build_index(translated);
    if (!error) return;
    if (!try_build_index(index)) return warn_of_kept_text(index, "its definition", *error);
    if (is_unique_index(index)) return refuse_object(index, *error);
    run_step([&](TransactionContext& context) {
      context.connection.run_query("DROP INDEX main." + quote_identifier(index.name));
    });
    warnings_.push_back(fmt::format("index {} was dropped, because it fails for some row: {}",
                                    quote_identifier(index.name), index.sql));
  }

  void normalize_tables() {
    const auto strip_values = [&](TransactionContext& context) {
      return strip_char_values(context, damaged_tables_);
    };
    std::optional<Error> strip_error = try_reporting_step(strip_values);
    if (strip_error && strip_error->sqlstate == sqlstate::kDataCorrupted) {
      find_damaged_tables();
      strip_error = try_reporting_step(strip_values);
    }
    if (strip_error) {
      warnings_.push_back(
          fmt::format("CHAR values keep their trailing spaces, so comparisons miss them; correct the keys "
                      "and apply rtrim: {}",
                      strip_error->message));
    }
    for (const SchemaObject& table : list_affected_objects()) {
      if (table.type != "table") continue;
      run_step([&](TransactionContext& context) {
        std::ranges::move(guard_ignored_default(context, table.name), std::back_inserter(warnings_));
      });
      if (damaged_tables_.contains(table.name)) continue;
      if (const auto error = try_reporting_step([&](TransactionContext& context) {
            return normalize_column_definitions(context, table.name);
          })) {
        warnings_.push_back(fmt::format(
            "the keys of table {} compare JSONB as text; remove the equal values and create it again: {}",
            quote_identifier(table.name), error->message));
      }
    }
  }

  // With `has_sources`, `table` has its text of release 279b3df.
  void upgrade_numeric_columns(const SchemaObject& table, bool has_sources) {
    const std::string name = quote_identifier(table.name);
    const auto convert_columns = [&](TransactionContext& context) -> std::vector<std::string> {
      std::vector<std::string> columns = list_inexact_columns(context, table.name);
      std::erase_if(columns, [&](const std::string& column) {
        return find_form_dependent(context, table.name, column, has_sources).has_value();
      });
      if (columns.empty()) return {};
      std::string warning = convert_to_exact_columns(context, table.name, columns);
      if (has_sources) translate_checks(context, table.name, restore_check_sources(table, columns));
      return {std::move(warning)};
    };
    const auto restore_scales = [&](TransactionContext& context) {
      return restore_declared_scales(context, table.name);
    };
    for (const auto& error : {try_reporting_step(restore_scales), try_reporting_step(convert_columns)}) {
      if (error)
        warnings_.push_back(fmt::format(
            "NUMERIC columns of table {} keep their earlier form; replace them: {}", name, error->message));
    }
  }

  // Its changes must be the last transaction: a repeated migration would take their text for that of 2843095.
  void upgrade_columns_with_dependents(std::span<const std::string> tables) {
    const auto warn_of_tables = [&](TransactionContext& context) {
      for (const std::string& table : tables) warn_of_inexact_columns(context, table, /*has_sources=*/false);
    };
    const std::optional<Error> error = try_reporting_step([&](TransactionContext& context) {
      std::vector<std::string> warnings = convert_columns_with_dependents(context, tables);
      warn_of_tables(context);
      return warnings;
    });
    if (!error) return;
    warnings_.push_back("cannot convert the NUMERIC columns that have dependents: " + error->message);
    run_step(warn_of_tables);
  }

  void warn_of_inexact_columns(TransactionContext& context, const std::string& table, bool has_sources) {
    for (const std::string& column : list_inexact_columns(context, table)) {
      if (const auto dependent = find_form_dependent(context, table, column, has_sources)) {
        warnings_.push_back(
            fmt::format("column {} of table {} still holds 15 digits, because of {}; replace it",
                        quote_identifier(column), quote_identifier(table), *dependent));
      }
    }
  }

  // A view may be older than the views that it reads, and its translation depends on theirs. So each pass
  // translates all from their original text, until one changes nothing.
  void migrate_views(const std::vector<SchemaObject>& views) {
    std::vector<std::string> texts(views.size());
    std::vector<std::optional<Error>> errors(views.size());
    for (bool has_changed = true; std::exchange(has_changed, false);) {
      for (size_t index = 0; index < views.size(); ++index) {
        errors[index] = try_step([&](TransactionContext& context) {
          std::string text = translate_definition(context, restore_legacy_source(views[index].sql));
          if (text != texts[index]) store_definition(context, views[index], text);
          compile_object(context, views[index]);
          has_changed |= std::exchange(texts[index], text) != text;
        });
      }
    }
    for (size_t index = 0; index < views.size(); ++index) {
      if (errors[index]) refuse_object(views[index], *errors[index]);
    }
  }

  void migrate_trigger(const SchemaObject& trigger) {
    const std::optional<Error> error = try_step([&](TransactionContext& context) {
      store_definition(context, trigger, translate_definition(context, restore_legacy_source(trigger.sql)));
    });
    if (error) refuse_object(trigger, *error);
  }

  // `object` has the text of the earlier release.
  void disable_if_ambiguous(SchemaObject object, bool has_qualifiers) {
    if (object.type != "view" && object.type != "trigger") return;
    try_reporting_step([&](TransactionContext& context) -> std::vector<std::string> {
      const std::optional<std::string> name = find_ambiguous_name(context.schema, object, has_qualifiers);
      const auto alias = has_qualifiers && !name ? find_ambiguous_alias(context, object) : std::nullopt;
      if (!name && !alias) return {};
      const std::string message = fmt::format(
          "{} {} fails until it is created again: an earlier release did not record whether {} means the {}",
          object.type, quote_identifier(object.name), quote_identifier(name ? *name : *alias),
          name ? "WITH query or the relation" : "subquery's table or the outer one");
      object.sql = get_text(context.connection
                                .run_query("SELECT sql FROM sqlite_schema WHERE type = ?1 AND name = ?2",
                                           {object.type, object.name})
                                .at(0)[0]);
      store_definition(context, object, make_failing_definition(object, message));
      return {message};
    });
  }

  // One that failed before the migration has no meaning to keep.
  void refuse_object(const SchemaObject& object, const Error& error) {
    if (failing_objects_.contains({object.type, object.name}))
      return warn_of_kept_text(object, "its definition", error);
    refusals_.push_back(fmt::format("{} {}: {}", object.type, quote_identifier(object.name), error.message));
  }

  void warn_of_kept_text(const SchemaObject& object, std::string_view part, const Error& error) {
    warnings_.push_back(fmt::format("{} {} keeps {} as the earlier release translated it: {}", object.type,
                                    quote_identifier(object.name), part, error.message));
  }

  // Returns false, and adds a warning that `object` keeps `part`, if `step` fails.
  bool try_migration(const SchemaObject& object, std::string_view part, Step step) {
    const std::optional<Error> error = try_step(step);
    if (error) warn_of_kept_text(object, part, *error);
    return !error;
  }

  // `step` returns warnings, which count only if it succeeds.
  std::optional<Error> try_reporting_step(
      absl::FunctionRef<std::vector<std::string>(TransactionContext&)> step) {
    std::vector<std::string> warnings;
    std::optional<Error> error = try_step([&](TransactionContext& context) { warnings = step(context); });
    if (!error) std::ranges::move(warnings, std::back_inserter(warnings_));
    return error;
  }

  std::optional<Error> try_step(Step step) {
    try {
      run_step(step);
      return std::nullopt;
    } catch (const SqlException& exception) {
      if (is_local_error(exception.get_error())) throw;
      return exception.get_error();
    } catch (const CorruptionError& damage) {
      if (!tolerates_damage_) throw;
      storage::report_damage(damage);
      return Error{.sqlstate = sqlstate::kDataCorrupted, .message = damage.what()};
    }
  }

  void run_step(Step step) {
    run_transaction_([&](storage::PageTransaction& pages) {
      EmptyEnvironment environment;
      TransactionContext context(pages, JournalMode::kMemory);
      if (earlier_view_scales_) context.schema.set_earlier_view_scales(&*earlier_view_scales_);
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
      sqlite3_db_config(handle, SQLITE_DBCONFIG_ENABLE_FKEY, 0, nullptr);
      context.connection.run_query("PRAGMA ignore_check_constraints = ON");
      context.connection.run_query("PRAGMA journal_mode = DELETE");  // It may be as large as an index.
      context.connection.begin_transaction();
      step(context);
      context.connection.commit_transaction();
      storage::PageChanges changes = pages.take_changes();
      changes.changes_schema = true;
      return changes;
    });
  }

  TransactionRunner run_transaction_;
  const bool tolerates_damage_;
  std::vector<std::string> warnings_;
  std::vector<std::string> refusals_;
  std::optional<EarlierViewScales> earlier_view_scales_;
  std::set<std::string> damaged_tables_;
  std::set<std::pair<std::string, std::string>> failing_objects_;  // Their types and names.
};

}  // namespace

std::vector<std::string> migrate_schema(TransactionRunner run_transaction, MigrationOptions options) {
  return SchemaMigration(run_transaction, /*tolerates_damage=*/false).migrate_objects(options);
}

std::vector<std::string> refresh_stored_values(TransactionRunner run_transaction) {
  return SchemaMigration(run_transaction, /*tolerates_damage=*/true).refresh_values();
}

std::vector<std::string> rebuild_computed_indexes(TransactionRunner run_transaction) {
  return SchemaMigration(run_transaction, /*tolerates_damage=*/true).rebuild_indexes();
}

}  // namespace quorate::sql
