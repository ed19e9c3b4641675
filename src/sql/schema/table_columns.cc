#include "sql/schema/table_columns.h"

#include "base/sqlstate.h"
#include "dialect/catalog/source_names.h"
#include "dialect/catalog/source_text.h"
#include "dialect/functions/text.h"
#include "dialect/resolve/scope.h"
#include "dialect/syntax/table_names.h"
#include "dialect/types/conversion.h"
#include "sql/long_changes/change_claims.h"
#include "sql/request_ids/former_tables.h"
#include "sql/schema/added_column.h"
#include "sql/schema/alteration_check.h"
#include "sql/schema/bound_functions.h"
#include "sql/schema/definition_checks.h"
#include "sql/schema/definition_sources.h"
#include "sql/schema/definition_support.h"
#include "sql/schema/object_drop.h"
#include "sql/schema/row_rules.h"
#include "sql/schema/sequence_definition.h"
#include "sql/schema/source_edits.h"
#include "sql/schema/sqlite_definition.h"
#include "sql/schema/stored_definition.h"
#include "sql/schema/table_constraints.h"
#include "sql/schema/table_storage.h"

namespace quorate::sql {
namespace {

[[noreturn]] void throw_column_error(const char* code, const CatalogEntry& table, const std::string& column,
                                     std::string_view problem) {
  throw SqlException(code, fmt::format("column {} of relation {} {}", quote_for_message(column),
                                       quote_for_message(table.name), problem));
}

std::string describe_alteration(const CatalogEntry& table, const std::string& column) {
  return fmt::format(R"(alter column "{}" of table "{}")", column, table.name);
}

DeclaredType get_column_type(TransactionContext& context, const CatalogEntry& table,
                             const std::string& column) {
  return find_by_name(context.schema.find_table(table.name)->columns, column)->type;
}

void store_default(TransactionContext& context, const CatalogEntry& table, const CatalogEntry& entry,
                   const std::string& default_sql) {
  StoredTable definition = load_stored_table(context, table.name);
  StoredColumn& column = *find_by_name(definition.columns, entry.name);
  if (!column.generated_sql.empty())
    throw_column_error(sqlstate::kSyntaxError, table, entry.name, "is a generated column");
  // The translation of a trigger has a copy of the default in place of the keyword DEFAULT.
  const TableColumn current = *find_by_name(context.schema.find_table(table.name)->columns, entry.name);
  const bool is_rowid = find_rowid_alias(definition) == &column;
  // An INSERT that omits a rowid which SQLite must not assign is translated to an error, unless it has a
  // sequence.
  const bool affects_omission = is_rowid && !current.is_assigned_key;
  std::vector<SchemaObject> triggers =
      affects_omission ? context.schema.list_objects() : list_column_users(context, table.name, entry.name);
  std::erase_if(triggers, [&](const SchemaObject& object) {
    return !find_trigger_targets(object, table.name).is_written ||
           (!affects_omission && !may_contain_default(object, current.default_expression));
  });
  // The rowid ignores any other default.
  const bool can_stay_rowid = affects_omission && find_column_sequence(table.name, entry.name, default_sql);
  if (is_rowid && !default_sql.empty() && !can_stay_rowid) release_rowid_alias(definition);
  replace_default(column, entry, default_sql);
  write_stored_table(context, definition);
  check_new_object(context, load_table_object(context, table.name));
  retranslate_objects(context, triggers, describe_alteration(table, entry.name));
}

void change_nullability(TransactionContext& context, const CatalogEntry& table, const CatalogEntry& entry,
                        bool is_not_null) {
  StoredTable definition = load_stored_table(context, table.name);
  StoredColumn& column = *find_by_name(definition.columns, entry.name);
  if (is_not_null) {
    if (column.not_null_sql.empty()) check_no_nulls(context, table.name, entry.name);
  } else if (const StoredConstraint* key = definition.find_primary_key();
             key != nullptr && key->has_column(entry.name)) {
    throw_column_error(sqlstate::kInvalidTableDefinition, table, entry.name, "is in a primary key");
  } else if (find_identity_sequence(context, entry)) {
    throw_column_error(sqlstate::kSyntaxError, table, entry.name, "is an identity column");
  }
  if (column.not_null_sql.empty() != is_not_null) return;
  column.not_null_sql = is_not_null ? "NOT NULL" : "";
  write_stored_table(context, definition);
  // A translation omits NULLS LAST for a NOT NULL column.
  if (!is_not_null)
    retranslate_objects(context, list_column_users(context, table.name, entry.name),
                        describe_alteration(table, entry.name));
}

// Reads ALWAYS or BY DEFAULT.
bool read_identity_kind(TokenCursor& cursor) {
  if (cursor.accept_token("ALWAYS")) return true;
  if (!cursor.accept_sequence({"BY", "DEFAULT"})) cursor.throw_syntax_error();
  return false;
}

void add_identity(TransactionContext& context, const CatalogEntry& table, const CatalogEntry& entry,
                  TokenCursor& cursor) {
  const bool is_always = read_identity_kind(cursor);
  if (!cursor.accept_sequence({"AS", "IDENTITY"})) cursor.throw_syntax_error();
  const uint32_t options_begin = cursor.get_index();
  if (cursor.peek_token().is("(")) cursor.skip_parentheses();
  const TableColumn column = *find_by_name(context.schema.find_table(table.name)->columns, entry.name);
  if (!is_integer_type(column.type.type))
    throw_column_error(sqlstate::kDatatypeMismatch, table, entry.name,
                       "needs an integer type to be an identity column");
  StoredTable definition = load_stored_table(context, table.name);
  if (!column.is_not_null || !find_by_name(definition.columns, entry.name)->default_sql.empty())
    throw_column_error(sqlstate::kObjectNotInPrerequisiteState, table, entry.name,
                       "must be NOT NULL and have no default before identity can be added");
  ColumnSequence sequence = make_column_sequence(context.schema, table.name, entry.name);
  sequence.is_always = is_always;
  CatalogEntry sequence_entry{.kind = ObjectKind::kSequence,
                              .parent_oid = table.oid,
                              .name = sequence.name,
                              .number = entry.number,
                              .source = sequence.counter};
  set_sequence_options(sequence_entry, {column.type.type});
  context.schema.get_store().add_entry(std::move(sequence_entry));
  store_default(context, table, entry, format_sequence_call(sequence, column.type.type));
  configure_identity(context, entry, cursor.get_text(cursor.get_range_from(options_begin)));
}

// Reads a list of SET GENERATED, SET with an option of a sequence, and RESTART.
void alter_identity(TransactionContext& context, const CatalogEntry& table, const CatalogEntry& entry,
                    TokenCursor& cursor) {
  while (cursor.accept_token("SET") || cursor.peek_token().is("RESTART")) {
    const std::optional<CatalogEntry> sequence = find_identity_sequence(context, entry);
    if (!sequence)
      throw_column_error(sqlstate::kObjectNotInPrerequisiteState, table, entry.name,
                         "is not an identity column");
    if (!cursor.accept_token("GENERATED")) {
      apply_sequence_options(context, *sequence, cursor, /*is_new=*/false);
      continue;
    }
    store_default(context, table, entry,
                  format_sequence_call({sequence->source, sequence->name, read_identity_kind(cursor)},
                                       get_column_type(context, table, entry.name).type));
  }
}

void drop_identity(TransactionContext& context, const CatalogEntry& table, const CatalogEntry& entry,
                   bool if_exists) {
  const std::optional<CatalogEntry> sequence = find_identity_sequence(context, entry);
  if (!sequence && if_exists) return;
  if (!sequence)
    throw_column_error(sqlstate::kObjectNotInPrerequisiteState, table, entry.name,
                       "is not an identity column");
  store_default(context, table, entry, "");
  release_sequence(context, *sequence, describe_alteration(table, entry.name), /*cascades=*/false);
  context.schema.get_store().remove_entry(*sequence);
}

void drop_dependents(TransactionContext& context, const CatalogEntry& table, const std::string& column,
                     const std::string& change, bool cascades) {
  for (const CatalogEntry& function : list_column_functions(context, table, column)) {
    if (!cascades) throw_dependent_error(change, "function", function.name);
    drop_dependent_function(context, function);
  }
  for (const SchemaObject& object :
       cascades ? list_column_users(context, table.name, column) : std::vector<SchemaObject>())
    drop_dependent_object(context, object);
  for (const StoredColumn& other : load_stored_table(context, table.name).columns) {
    if (!reads_column(other.generated_sql, column)) continue;
    if (!cascades) throw_dependent_error(change, "column", other.name);
    drop_column(context, table, other.name, cascades);
  }
  const auto is_column = [&](const std::string& name) { return equals_ignoring_case(name, column); };
  for (const auto& [child, key] : list_key_references(context, table.name)) {
    if (std::ranges::none_of(key.referenced_columns, is_column)) continue;
    // A key that also leads from the column is dropped with it.
    if (!cascades && !(equals_ignoring_case(child, table.name) && key.has_column(column)))
      throw_dependent_error(change, "table", child);
    drop_constraint(context, child, key.name, /*cascades=*/false);
  }
}

// `text` is the statement for SQLite, which would rewrite every row. Nothing may depend on the column.
void remove_column(TransactionContext& context, const CatalogEntry& table, const CatalogEntry& entry,
                   const std::string& text) {
  StoredTable definition = load_stored_table(context, table.name);
  StoredColumn& column = *find_by_name(definition.columns, entry.name);
  const auto is_other_plain_column = [&](const StoredColumn& other) {
    return &other != &column && other.generated_sql.empty() && !other.name.starts_with(kDroppedColumnPrefix);
  };
  if (std::ranges::none_of(definition.columns, is_other_plain_column)) {
    throw SqlException(sqlstate::kFeatureNotSupported,
                       fmt::format("cannot drop column {}: a table needs a column that is not generated",
                                   quote_for_message(entry.name)));
  }
  const bool keeps_field =
      has_rows(context, table.name) && (column.generated_sql.empty() || column.is_stored);
  if (keeps_field)
    column = {.name = fmt::format("{}{}", kDroppedColumnPrefix, entry.number),
              .type_sql = definition.is_strict ? "ANY" : ""};
  // SQLite would also drop a check of other columns that is written beside this one.
  write_stored_table(context, definition);
  if (keeps_field) return;
  undo_table_changes(context, table.name);  // SQLite refuses if a RowTracker's trigger reads the column.
  remove_error_position([&] { run_sqlite_alteration(context, table.name, text); });
}

}  // namespace

std::vector<SchemaObject> list_column_indexes(TransactionContext& context, const CatalogEntry& table,
                                              const std::string& column) {
  std::vector<SchemaObject> indexes = context.schema.list_table_objects(table.name);
  std::erase_if(indexes, [&](const SchemaObject& index) {
    if (index.type != "index" || index.sql.empty()) return true;
    // Only the source has the included columns.
    const std::string source =
        context.schema.get_store().find_child(table.oid, ObjectKind::kIndex, index.name).value().source;
    const TokenCursor cursor(source);
    const std::optional<ParsedNames> names = find_names(cursor, TextSyntax::kIndexBody);
    return !(names ? has_column_reference(cursor, *names, column)
                   : parse_index_body(get_index_body(index.sql)).reads_column(column));
  });
  return indexes;
}

StoredColumn translate_column(TransactionContext& context, const std::string& table, std::string_view text) {
  const std::string prefix = fmt::format("ALTER TABLE {} ADD ", quote_identifier(table));
  const std::string sql =
      translate_generated_definition(context, fmt::format("{}quorate_column {}", prefix, text)).text;
  return parse_table_element(std::string_view(sql).substr(prefix.size())).columns.at(0);
}

void replace_default(StoredColumn& column, const CatalogEntry& entry, std::string default_sql) {
  if (entry.has_property(property::kAdded) && column.missing_sql.empty()) {
    // Any other default has been written to each row.
    const bool is_constant = !has_token(column.default_sql, [](const Token& token, const Token& next) {
      return token.is_identifier() && !token.is("CAST") && next.is("(");
    });
    column.missing_sql = is_constant && !column.default_sql.empty() ? column.default_sql : "NULL";
  }
  column.default_sql = std::move(default_sql);
  if (column.missing_sql == (column.default_sql.empty() ? "NULL" : column.default_sql))
    column.missing_sql.clear();
}

void add_column(TransactionContext& context, const CatalogEntry& table, std::string_view definition,
                std::string_view statement) {
  const std::string column = TokenCursor(definition).read_name();
  if (context.schema.get_store().find_child(table.oid, ObjectKind::kColumn, column))
    throw_column_error(sqlstate::kDuplicateColumn, table, column, "already exists");
  follow_new_columns(context, table, {&column, 1});
  // The existing rows draw from the sequence with its options.
  const auto configure_sequence = [&] {
    const StoredColumn added = parse_table_element(definition).columns.at(0);
    if (!added.is_identity) return;
    context.schema.get_store().synchronize_relation(table.name);
    configure_identity(context, get_column_entry(context, table, column), added.sequence_options);
  };
  if (statement.empty()) {
    remove_error_position([&] {
      run_sqlite_alteration(
          context, table.name,
          fmt::format("ALTER TABLE {} ADD COLUMN {}", quote_identifier(table.name), definition),
          configure_sequence);
    });
  } else {
    run_sqlite_alteration(context, table.name, std::string(statement), configure_sequence);
  }
  record_added_column(context, table.name, definition);
  // ROLLBACK TO lets an OID be used again.
  const int64_t oid = get_column_entry(context, table, column).oid;
  context.rows.clear_layouts();
  context.rows.get_uniform_column_oids().erase(oid);
  if (has_uniform_values(context, context.schema.find_table(table.name)->columns.back()))
    context.rows.get_uniform_column_oids().insert(oid);
  refresh_whole_rows(context, table.name);
}

void drop_column(TransactionContext& context, const CatalogEntry& table, const std::string& column,
                 bool cascades) {
  const CatalogEntry entry = get_column_entry(context, table, column);
  const std::string change = fmt::format(R"(drop column "{}" of table "{}")", entry.name, table.name);
  const std::string text =
      fmt::format("ALTER TABLE {} DROP COLUMN {}", quote_identifier(table.name), quote_identifier(column));
  undo_table_changes(context, table.name, entry.name);
  retain_table_columns(context, table.name);
  drop_dependents(context, table, entry.name, change, cascades);
  // A trigger that needs one of the constraints compiles only while that exists.
  const AlterationCheck check(context, load_table_object(context, table.name), text);
  for (const CatalogEntry& child : context.schema.get_store().list_children(table.oid)) {
    if (child.kind == ObjectKind::kSequence && child.number == entry.number)
      release_sequence(context, child, change, cascades, &entry);
  }
  for (const SchemaObject& index : list_column_indexes(context, table, column))
    run_sqlite_drop(context, index);
  for (const StoredConstraint& constraint : load_stored_table(context, table.name).constraints) {
    if (constraint.has_column(column)) drop_constraint(context, table.name, constraint.name, cascades);
  }
  follow_column_drop(context, table, column);
  remove_column(context, table, entry, text);
  context.schema.get_store().synchronize_relation(table.name);
}

void alter_column(TransactionContext& context, const CatalogEntry& table, const std::string& column,
                  TokenCursor& cursor, TableRewrite& rewrite) {
  const CatalogEntry entry = get_column_entry(context, table, column);
  if (cursor.accept_sequence({"SET", "DEFAULT"})) {
    const std::string_view source = cursor.get_text(skip_terms_until(cursor, {","}));
    if (source.empty()) cursor.throw_syntax_error();
    set_column_default(context, table, column, source);
  } else if (cursor.accept_sequence({"DROP", "DEFAULT"})) {
    set_column_default(context, table, column, "");
  } else if (cursor.accept_sequence({"SET", "NOT", "NULL"})) {
    change_nullability(context, table, entry, /*is_not_null=*/true);
  } else if (cursor.accept_sequence({"DROP", "NOT", "NULL"})) {
    change_nullability(context, table, entry, /*is_not_null=*/false);
  } else if (cursor.accept_token("TYPE") || cursor.accept_sequence({"SET", "DATA", "TYPE"})) {
    const std::string_view type = cursor.get_text(skip_terms_until(cursor, {",", "USING"}));
    if (type.empty()) cursor.throw_syntax_error();
    change_column_type(context, table, entry, type,
                       cursor.accept_token("USING") ? cursor.get_text(skip_terms_until(cursor, {","})) : "",
                       rewrite);
  } else if (cursor.accept_sequence({"ADD", "GENERATED"})) {
    add_identity(context, table, entry, cursor);
  } else if (cursor.accept_sequence({"DROP", "IDENTITY"})) {
    drop_identity(context, table, entry, cursor.accept_sequence({"IF", "EXISTS"}));
  } else if (cursor.peek_token().is_any({"SET", "RESET"}) &&
             cursor.peek_token(1).is_any({"STATISTICS", "STORAGE", "COMPRESSION", "("})) {
    skip_terms_until(cursor, {","});  // These tune PostgreSQL's storage and planner.
  } else if (cursor.peek_token(1).is("EXPRESSION")) {
    cursor.throw_unsupported(cursor.get_index(), "changing a generation expression",
                             "Drop the column, and add it again.");
  } else {
    if (!cursor.peek_token().is_any({"SET", "RESTART"})) cursor.throw_syntax_error();
    alter_identity(context, table, entry, cursor);
  }
}

void set_column_default(TransactionContext& context, const CatalogEntry& table, const std::string& column,
                        std::string_view source) {
  const CatalogEntry entry = get_column_entry(context, table, column);
  if (find_identity_sequence(context, entry))
    throw_column_error(sqlstate::kSyntaxError, table, column, "is an identity column");
  const std::string type = format_written_type(context.schema, get_column_type(context, table, column));
  const bool is_name = TokenCursor(source).get_token_count() == 1;
  store_default(
      context, table, entry,
      source.empty()
          ? ""
          : translate_column(
                context, table.name,
                fmt::format(fmt::runtime(is_name ? "{} DEFAULT {}" : "{} DEFAULT ({}\n)"), type, source))
                .default_sql);
  record_source(context, entry, source);
}

void check_no_nulls(TransactionContext& context, const std::string& table, const std::string& column) {
  Error error{.sqlstate = sqlstate::kNotNullViolation,
              .message = fmt::format("column {} of relation {} contains null values",
                                     quote_for_message(column), quote_for_message(table))};
  error.table = table;
  error.column = column;
  validate_rows(context, make_not_null_rule(table, column), error);
}

}  // namespace quorate::sql
