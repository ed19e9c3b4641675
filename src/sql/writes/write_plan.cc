#include "sql/writes/write_plan.h"

#include <fmt/format.h>

#include "base/sqlstate.h"
#include "dialect/signatures/volatility.h"
#include "dialect/syntax/table_names.h"
#include "sql/writes/write_clauses.h"
#include "sql/writes/zone_dependent_keys.h"

namespace quorate::sql {
namespace {

using Names = std::set<std::string>;  // In lower case.

[[noreturn]] void throw_unsupported(std::string_view feature, std::string hint) {
  throw SqlException(Error{.sqlstate = sqlstate::kFeatureNotSupported,
                           .message = fmt::format("{} is not supported", feature),
                           .hint = std::move(hint)});
}

std::string_view get_view_query(std::string_view view_sql) {
  Tokenizer tokenizer(view_sql);
  Token token = tokenizer.read_token();
  while (!token.is("AS") && token.kind != TokenKind::kEnd) token = tokenizer.read_token();
  return {token.text.end(), view_sql.end()};
}

class WritePlanner {
 public:
  WritePlanner(SchemaCache& schema, std::string_view text, std::span<const std::string> written_tables)
      : schema_(schema),
        clauses_(split_write(text)),
        target_(to_lower(written_tables.front())),
        traits_(schema.get_traits(target_)) {
    for (const std::string& table : written_tables) written_tables_.insert(to_lower(table));
  }

  WritePlan make_plan() {
    const bool may_replace = has_replace_clause(clauses_.head) ||
                             std::ranges::any_of(written_tables_, [&](const std::string& table) {
                               return schema_.get_traits(table).may_replace_rows;
                             });
    plan_.tracking.guards_replace = may_replace && has_nested_writes();
    is_append_only_ = clauses_.verb == WriteVerb::kInsert && !may_replace &&
                      std::ranges::none_of(clauses_.upserts, &UpsertClause::has_update);
    for (const std::string& table : written_tables_) check_zone_dependent_keys(schema_, table);
    if (traits_.is_view) return plan_;  // Only its triggers write, and they keep SQLite's meaning.
    if (clauses_.verb == WriteVerb::kInsert) plan_insert();
    if (clauses_.verb == WriteVerb::kUpdate) plan_update();
    if (clauses_.verb == WriteVerb::kDelete) plan_delete();
    if (is_rewritten_) plan_.text = format_write(clauses_);
    return plan_;
  }

 private:
  // SQLite buffers a source that reads the target, but not one that reads a table changed by a cascade.
  void plan_insert() {
    std::string late_clauses = clauses_.returning;
    for (UpsertClause& upsert : clauses_.upserts) {
      if (!upsert.has_update || clauses_.has_one_source_row) continue;
      late_clauses += fmt::format(" {} {}", upsert.text, upsert.condition);
      guard_cascade(upsert.text);
      upsert.condition =
          fmt::format("CASE WHEN {} THEN {}() ELSE ({}) END", make_written_row_test(),
                      kFailSecondUpdateFunction, upsert.condition.empty() ? "1" : upsert.condition);
    }
    const std::string copy_condition = hide_changes_from(late_clauses);
    if (copy_condition.empty() && (is_append_only_ || clauses_.has_one_source_row ||
                                   written_tables_.size() == 1 || !reads_written_table(clauses_.source))) {
      return;
    }
    if (Tokenizer(clauses_.source).read_token().is("DEFAULT")) {
      throw_unsupported("DEFAULT VALUES with a RETURNING subquery of a changed table",
                        "Read the table in another statement.");
    }
    clauses_.source =
        fmt::format("WITH quorate_rows AS MATERIALIZED ({}) SELECT * FROM quorate_rows WHERE {}1",
                    clauses_.source, copy_condition);
    is_rewritten_ = true;
  }

  // With a FROM clause, SQLite computes all new rows before it changes any.
  void plan_update() {
    if (clauses_.joined_tables.empty() && reads_written_table(clauses_.assignments)) {
      clauses_.joined_tables = "(SELECT 1 AS quorate_one)";
      is_rewritten_ = true;
    }
    guard_cascade(clauses_.assignments);
    hide_changes_from_returning();
  }

  void guard_cascade(std::string_view assignments) {
    plan_.tracking.guards_cascade |= std::ranges::any_of(traits_.foreign_keys, [&](const ForeignKey& key) {
      return key.has_update_action && written_tables_.contains(to_lower(key.parent)) &&
             (names_column(assignments, key) || returns_column(key));
    });
  }

  // SQLite neither counts nor returns a row that the cascade of an earlier row has deleted.
  void plan_delete() {
    const bool sees_cascade = std::ranges::any_of(traits_.foreign_keys, [&](const ForeignKey& key) {
      return written_tables_.contains(to_lower(key.parent)) &&
             (key.cascades_delete || (key.has_delete_action && returns_column(key)));
    });
    if (!sees_cascade && !reads_written_table(clauses_.returning)) return;
    // LIMIT and RAISE(IGNORE) are SQLite's, and so is the row count of a statement with them.
    if (!clauses_.limit.empty() || traits_.may_skip_rows) return hide_changes_from_returning();
    if (find_volatility(clauses_.common_tables + " " + clauses_.condition, schema_) == Volatility::kNone) {
      // The query has the clauses in another order.
      if (contains_character(clauses_.returning, '?'))
        clauses_ = split_write(replace_parameters(
            format_write(clauses_), [](uint32_t number) { return fmt::format("?{}", number); }));
      plan_.result_query = format_deleted_rows_query(clauses_);
      clauses_.returning.clear();
      is_rewritten_ = true;
    } else if (sees_cascade) {
      throw_unsupported("a volatile function in a DELETE that cascades to its own table",
                        "Select the keys in an earlier statement.");
    } else {
      hide_changes_from_returning();
    }
  }

  void hide_changes_from_returning() {
    const std::string copy_condition = hide_changes_from(clauses_.returning);
    if (copy_condition.empty()) return;
    clauses_.condition =
        fmt::format("{}({})", copy_condition, clauses_.condition.empty() ? "1" : clauses_.condition);
  }

  // Shadows each written table that `text` reads, and each view that it reads, with a common table of the
  // rows before the statement. Returns terms, each ending in AND, that must be evaluated before any change.
  std::string hide_changes_from(std::string_view text) {
    if (!reads_written_table(text)) return "";
    std::vector<std::string> definitions;
    std::string copy_condition;
    for (const std::string& name : list_read_relations(text)) {
      const Table* table = schema_.find_table(name);
      if (table == nullptr) continue;
      const std::string quoted_name = quote_identifier(name);
      // No common table can shadow main.name, which only a view of an earlier release has.
      if (has_token(table->view_sql,
                    [](const Token& token, const Token& next) { return token.is("main") && next.is("."); })) {
        throw_unsupported(fmt::format("in this statement, the stored definition of view {}", quoted_name),
                          "Create the view again.");
      }
      if (!table->view_sql.empty()) {
        std::vector<std::string> columns;
        std::ranges::transform(table->columns, std::back_inserter(columns), &TableColumn::name);
        definitions.push_back(fmt::format("{}({}) AS NOT MATERIALIZED ({})", quoted_name,
                                          quote_identifiers(columns), get_view_query(table->view_sql)));
      } else if (is_append_only_ && name == target_) {
        definitions.push_back(fmt::format("{0} AS NOT MATERIALIZED (SELECT * FROM main.{0} WHERE NOT {1})",
                                          quoted_name, make_written_row_test()));
      } else if (written_tables_.contains(name)) {
        definitions.push_back(fmt::format("{0} AS MATERIALIZED (SELECT * FROM main.{0})", quoted_name));
        copy_condition += fmt::format("(SELECT count(*) FROM {}) >= 0 AND ", quoted_name);
      }
    }
    if (!clauses_.common_tables.empty()) definitions.push_back(clauses_.common_tables);
    clauses_.common_tables = fmt::to_string(fmt::join(definitions, ", "));
    is_rewritten_ = true;
    return copy_condition;
  }

  std::string make_written_row_test() {
    plan_.tracking.tracks_written_rows = is_rewritten_ = true;
    return fmt::format("{}({})", kIsWrittenFunction, quote_identifiers(traits_.key_columns));
  }

  // The names that `text` reads, also through views and the statement's common tables.
  Names list_read_relations(std::string_view text) {
    Names names;
    for (std::vector<std::string_view> pending = {text}; !pending.empty();) {
      const Names sources = list_source_names(pending.back());
      pending.pop_back();
      for (const std::string& name : sources) {
        if (!names.insert(name).second) continue;
        if (const Table* table = schema_.find_table(name)) pending.emplace_back(table->view_sql);
        if (names.size() == 1) pending.emplace_back(clauses_.common_tables);
      }
    }
    return names;
  }

  bool reads_written_table(std::string_view text) {
    return std::ranges::any_of(list_read_relations(text),
                               [&](const std::string& name) { return written_tables_.contains(name); });
  }

  bool has_nested_writes() const {
    return written_tables_.size() > 1 || traits_.has_trigger || traits_.has_self_reference;
  }

  static bool names_column(std::string_view text, const ForeignKey& key) {
    return has_token(text, [&](const Token& token, const Token&) {
      return token.is_identifier() && std::ranges::any_of(key.columns, [&](const std::string& column) {
               return equals_ignoring_case(column, unquote_token(token));
             });
    });
  }

  bool returns_column(const ForeignKey& key) const {
    return contains_character(clauses_.returning, '*') || names_column(clauses_.returning, key);
  }

  SchemaCache& schema_;
  WriteClauses clauses_;
  const std::string target_;
  const TableTraits& traits_;
  Names written_tables_;
  bool is_append_only_ = false;
  bool is_rewritten_ = false;
  WritePlan plan_;
};

}  // namespace

WritePlan plan_write(SchemaCache& schema, std::string_view text,
                     std::span<const std::string> written_tables) {
  return WritePlanner(schema, text, written_tables).make_plan();
}

void check_truncate(SchemaCache& schema, const std::string& table) {
  const TableTraits& traits = schema.get_traits(table);
  if (traits.is_view)
    throw SqlException(sqlstate::kWrongObjectType, fmt::format("\"{}\" is not a table", table));
  if (traits.has_delete_trigger)
    throw_unsupported("TRUNCATE of a table with a DELETE trigger", "Use DELETE, which runs the trigger.");
  const auto updates_own_rows = [&](const ForeignKey& key) {
    return key.has_delete_action && !key.cascades_delete && equals_ignoring_case(key.parent, table);
  };
  if (traits.has_trigger && std::ranges::any_of(traits.foreign_keys, updates_own_rows)) {
    throw_unsupported("TRUNCATE of a table that has a trigger and refers to itself with ON DELETE SET",
                      "Use DELETE, which runs the action and its triggers.");
  }
  if (const std::vector<std::string> children = schema.list_referring_tables(table); !children.empty())
    throw_referenced_truncation(table, children.front());
}

void throw_referenced_truncation(const std::string& table, const std::string& child) {
  throw SqlException(Error{.sqlstate = sqlstate::kFeatureNotSupported,
                           .message = "cannot truncate a table referenced in a foreign key constraint",
                           .detail = fmt::format(R"(Table "{}" references "{}".)", child, table),
                           .hint = "Truncate both tables in one statement, or use CASCADE."});
}

}  // namespace quorate::sql
