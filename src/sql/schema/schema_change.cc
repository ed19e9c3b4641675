#include "sql/schema/schema_change.h"

#include "base/sqlstate.h"
#include "dialect/functions/text.h"
#include "dialect/syntax/table_names.h"
#include "dialect/types/conversion.h"
#include "sql/long_changes/change_claims.h"
#include "sql/procedure.h"
#include "sql/schema/analysis.h"
#include "sql/schema/definition_sources.h"
#include "sql/schema/definition_support.h"
#include "sql/schema/do_block.h"
#include "sql/schema/domain_definition.h"
#include "sql/schema/function_definition.h"
#include "sql/schema/grants.h"
#include "sql/schema/index_fill.h"
#include "sql/schema/materialized_views.h"
#include "sql/schema/name_checks.h"
#include "sql/schema/named_objects.h"
#include "sql/schema/object_drop.h"
#include "sql/schema/relation_alteration.h"
#include "sql/schema/sequence_definition.h"
#include "sql/schema/sqlite_definition.h"
#include "sql/schema/table_copy.h"
#include "sql/schema/temporary_objects.h"
#include "sql/schema/truncation.h"
#include "sql/schema/user_change.h"
#include "sql/writes/constraint_timing.h"
#include "sql/writes/deferrable_keys.h"
#include "sqlite/authorizer.h"

namespace quorate::sql {
namespace {

// Returns the command tag.
std::string run_create_table_as(TransactionContext& context, const StatementPlan& plan,
                                std::span<const Value> parameters) {
  const ParsedStatement& parsed = plan.get_parsed();
  Translation translation =
      translate_statement(plan.get_text(), parsed, context.schema, plan.get_declared_types());
  std::vector<Value> arguments(parameters.begin(), parameters.end());
  for (size_t index = 0; index < parsed.parameter_count; ++index)
    convert_parameter_value(arguments[index], translation.parameter_types[index]);
  StatementPlan definition(std::exchange(translation.table_definition, {}), {});
  bool has_created = false;
  remove_error_position([&] { has_created = create_object(context, definition); });
  if (!has_created) return "CREATE TABLE AS";
  CompiledStatement insertion(context, plan.get_text(), parsed.verb, std::move(translation));
  const uint64_t row_count = insertion.run(arguments, nullptr);
  const bool lacks_data = has_token(plan.get_text(), [](const Token& token, const Token& next) {
    return token.is("NO") && next.is("DATA");
  });
  return lacks_data ? "CREATE TABLE AS" : format_command_tag("SELECT", row_count);
}

void check_replacement_columns(std::span<const CatalogColumn> old_columns,
                               std::span<const CatalogColumn> new_columns) {
  if (new_columns.size() < old_columns.size())
    throw SqlException(sqlstate::kInvalidTableDefinition, "cannot drop columns from view");
  for (size_t index = 0; index < old_columns.size(); ++index) {
    const CatalogColumn& column = old_columns[index];
    if (column.name == new_columns[index].name && column.type == new_columns[index].type) continue;
    throw SqlException(sqlstate::kInvalidTableDefinition,
                       fmt::format("cannot change the name or the data type of view column {}",
                                   quote_for_message(column.name)));
  }
}

void create_or_replace_view(TransactionContext& context, StatementPlan& plan, TokenCursor& cursor) {
  cursor.accept_sequence({"CREATE", "OR", "REPLACE", "VIEW"});
  const std::string name = read_qualified_name(cursor).get_stored_name();
  if (!find_relation_entry(context, name)) return void(create_object(context, plan));
  get_relation_entry(context, name, {ObjectKind::kView});
  const SchemaObject view = context.schema.list_table_objects(name).front();
  const std::vector<CatalogColumn> old_columns = describe_columns(context.schema, name);
  replace_view(context, view, std::string(cursor.get_text()));
  check_replacement_columns(old_columns, describe_columns(context.schema, name));
  check_column_names(context, view, cursor.get_text());
  record_new_object(context, view, cursor.get_text());
}

// `text` is the statement without its options clause. Returns the command tag.
std::string run_definition(TransactionContext& context, StatementPlan& plan, std::string_view text,
                           std::span<const Value> parameters) {
  using Handler = void (*)(TransactionContext&, TokenCursor&);
  static const std::map<std::string_view, Handler> kHandlers = {
      {"ALTER TABLE", alter_relation},
      {"ALTER VIEW", alter_relation},
      {"ALTER INDEX", alter_relation},
      {"ALTER MATERIALIZED VIEW", alter_relation},
      {"REFRESH MATERIALIZED VIEW", refresh_materialized_view},
      {"CREATE DOMAIN", create_domain},
      {"ALTER DOMAIN", alter_domain},
      {"ALTER SEQUENCE", alter_relation},
      {"CREATE SEQUENCE", create_sequence},
      {"CREATE SCHEMA", create_schema},
      {"ALTER SCHEMA", alter_schema},
      {"CREATE TYPE", create_enum},
      {"ALTER TYPE", alter_enum},
      {"ALTER PROCEDURE", alter_procedure},
      {"CREATE EXTENSION", create_extension},
      {"CREATE DATABASE", create_database},
      {"DROP DATABASE", drop_database},
      {"COMMENT", set_comment},
      {"REINDEX", run_reindex},
      {"CREATE FUNCTION", create_function},
      {"ALTER FUNCTION", alter_function},
      {"GRANT", change_privileges},
      {"REVOKE", change_privileges},
      {"ALTER DEFAULT PRIVILEGES", alter_default_privileges},
      {"ANALYZE", analyze_tables},
      {"TRUNCATE TABLE", truncate_tables}};
  const std::string& verb = plan.get_parsed().verb;
  TokenCursor cursor(text);
  if (const auto handler = kHandlers.find(verb); handler != kHandlers.end() || verb.starts_with("DROP")) {
    if (verb != "COMMENT") check_internal_names_absent(text);
    (handler != kHandlers.end() ? handler->second : drop_objects)(context, cursor);
    cursor.expect_end();
  } else if (verb == "CREATE MATERIALIZED VIEW") {
    context.has_change_count = false;
    return create_materialized_view(context, cursor);
  } else if (is_create_table_as(plan)) {
    return run_create_table_as(context, plan, parameters);
  } else if (cursor.peek_token(1).is("OR")) {
    check_internal_names_absent(text);
    create_or_replace_view(context, plan, cursor);
  } else if (verb.starts_with("CREATE")) {
    create_object(context, plan);
  } else {
    plan.compile(context).run({}, nullptr);
  }
  context.has_change_count = false;
  return verb;
}

// Keeps the entry of a procedure in step with its own table.
void record_existence(TransactionContext& context, ObjectKind kind, const std::string& name, bool exists) {
  CatalogStore& store = context.schema.get_store();
  const std::optional<CatalogEntry> entry = store.find_entry({kind}, name);
  if (entry && !exists) store.remove_entry(*entry);
  if (!entry && exists) store.add_entry({.kind = kind, .name = name});
}

// Any user may change their own password.
Role get_required_role(TransactionContext& context, const StatementPlan& plan) {
  const ParsedStatement& parsed = plan.get_parsed();
  if (changes_only_temporary_tables(context, plan)) return Role::kReadWrite;
  if (parsed.verb == "TRUNCATE TABLE" || parsed.verb == "SET CONSTRAINTS" ||
      parsed.verb.starts_with("REFRESH"))
    return Role::kReadWrite;
  if (parsed.kind != StatementKind::kAlterUser) return Role::kAdmin;
  const auto& user = std::get<UserDetails>(parsed.details);
  return (user.name.empty() || user.name == context.user) && !user.role && !user.can_login &&
                 !user.loses_admin_role
             ? Role::kReadOnly
             : Role::kAdmin;
}

}  // namespace

bool is_create_table_as(const StatementPlan& plan) {
  if (plan.get_parsed().verb != "CREATE TABLE") return false;
  Tokenizer tokenizer(plan.get_text());
  Token token = tokenizer.read_token();
  while (token.kind != TokenKind::kEnd && !token.is_any({"(", "AS"})) token = tokenizer.read_token();
  if (!token.is("(")) return token.is("AS");
  do {
    if (!tokenizer.read_token().is_identifier()) return false;
    token = tokenizer.read_token();
  } while (token.is(","));
  return token.is(")") && tokenizer.read_token().is("AS");
}

namespace {

// With `is_authorized`, `plan` completes a table whose creation or change the user's role allows.
std::string run_schema_change(TransactionContext& context, StatementPlan& plan,
                              std::span<const Value> parameters, bool is_authorized) {
  const ParsedStatement& parsed = plan.get_parsed();
  const auto run_part = [&](const std::string& statement) {
    StatementPlan part(statement, {});
    remove_error_position([&] { run_schema_change(context, part, {}, is_authorized); });
    is_authorized = true;
  };
  if (const std::vector<std::string> statements = expand_like_clauses(context, plan); !statements.empty()) {
    std::ranges::for_each(statements, run_part);
    return parsed.verb;
  }
  context.check_may_write(parsed.verb, is_authorized ? Role::kReadWrite : get_required_role(context, plan));
  if ((parsed.verb == "CREATE TABLE" || parsed.verb == "ALTER TABLE") &&
      run_with_base_types(context, plan.get_text(), run_part))
    return parsed.verb;
  const auto* procedure = std::get_if<ProcedureDetails>(&parsed.details);
  const auto* user = std::get_if<UserDetails>(&parsed.details);
  const std::string_view text = std::string_view(plan.get_text()).substr(0, parsed.body_size);
  std::string tag = parsed.verb;
  // SQLite reuses free pages, so VACUUM has nothing to do.
  if (tag == "VACUUM") return tag;
  if (tag == "DO") {
    TokenCursor cursor(text);
    run_do_block(context, cursor);
    return tag;
  }
  if (tag == "SET CONSTRAINTS") {
    TokenCursor cursor(text);
    set_constraint_timing(context, cursor);
    return tag;
  }
  // The change may rename an index. One that copies rows reports keys itself.
  check_reported_keys(context, /*includes_deferred=*/true);
  context.connection.run_as_ddl([&] {
    context.rows.begin_statement();
    context.schema.get_store().adopt_objects();
    const int64_t first_oid = context.schema.get_store().read_next_oid();
    prepare_temporary_schema(context, plan);
    switch (parsed.kind) {
      case StatementKind::kCreateProcedure:
        create_procedure(context, text, *procedure);
        break;
      case StatementKind::kDropProcedure:
        drop_procedure(context, *procedure);
        break;
      case StatementKind::kCreateUser:
        create_user(context, *user);
        break;
      case StatementKind::kAlterUser:
        alter_user(context, *user);
        break;
      case StatementKind::kDropUser:
        drop_user(context, *user);
        break;
      default:
        tag = run_definition(context, plan, text, parameters);
        finish_definition(context);
        refresh_string_bodies(context, parsed.verb, text);
        // The digest covers the source instead of the objects' SQL, so that the translator may change.
        context.effects.add_values(text);
    }
    context.schema.clear();
    undo_outdated_changes(context);
    if (procedure != nullptr)
      record_existence(context, ObjectKind::kProcedure, procedure->name,
                       context.schema.find_procedure(procedure->name) != nullptr);
    apply_default_privileges(context, first_oid);
    complete_temporary_object(context, plan, first_oid);
    context.rows.end_statement();
  });
  check_reported_keys(context, /*includes_deferred=*/true);
  return tag;
}

}  // namespace

std::string change_schema(TransactionContext& context, StatementPlan& plan,
                          std::span<const Value> parameters) {
  return run_schema_change(context, plan, parameters, /*is_authorized=*/false);
}

}  // namespace quorate::sql
