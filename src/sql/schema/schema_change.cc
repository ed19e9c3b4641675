#include "sql/schema/schema_change.h"

#include "base/sqlstate.h"
#include "dialect/signatures/volatility.h"
#include "dialect/syntax/token_cursor.h"
#include "dialect/types/conversion.h"
#include "sql/procedure.h"
#include "sql/request_ids/former_tables.h"
#include "sql/schema/alteration_check.h"
#include "sql/schema/constraint_change.h"
#include "sql/schema/definition_checks.h"
#include "sql/schema/dropped_columns.h"
#include "sql/schema/name_checks.h"
#include "sql/writes/reference_check.h"
#include "sqlite/authorizer.h"

namespace quorate::sql {
namespace {

constexpr std::string_view kVerifierPrefix = "SCRAM-SHA-256$";

// Returns the name in a DROP or ALTER statement.
std::string parse_subject_name(std::string_view statement_text) {
  TokenCursor cursor(statement_text);
  cursor.read_token();
  cursor.read_token();
  cursor.accept_sequence({"IF", "EXISTS"});
  std::string name = unquote_token(cursor.read_token());
  return cursor.accept_token(".") ? unquote_token(cursor.read_token()) : name;
}

// Returns the object that a DROP or ALTER statement names, if it exists.
std::optional<SchemaObject> find_subject(const StatementPlan& plan, std::span<const SchemaObject> objects) {
  const auto [action, type] = split_once(plan.get_parsed().verb, ' ');
  if (action != "DROP" && action != "ALTER") return std::nullopt;
  const std::string name = parse_subject_name(plan.get_text());
  for (const SchemaObject& object : objects) {
    if (equals_ignoring_case(object.type, type) && equals_ignoring_case(object.name, name)) return object;
  }
  return std::nullopt;
}

void drop_object(TransactionContext& context, CompiledStatement& statement, const SchemaObject& object) {
  if (object.type == "table" || object.type == "view") {
    check_no_dependents(context, object);
    record_dropped_columns(context, object.name);
  }
  statement.run({}, nullptr);
  if (object.type == "index") check_index_unreferenced(context, object);
}

// The SET clause that gives existing rows their value of the last column, which has just been added. Empty if
// SQLite supplies that value when it reads a row, as for a constant default.
std::string format_column_assignment(TransactionContext& context, const Table& table) {
  Connection& connection = context.connection;
  const TableColumn& column = table.columns.back();
  if (column.is_generated) {
    if (run_pragma(connection, "table_xinfo", table.name).back()[kColumnHidden] == Value(kVirtualColumn))
      return "";
    return fmt::format(
        "{0} = {0}",
        quote_identifier(std::ranges::find(table.columns, false, &TableColumn::is_generated)->name));
  }
  if (column.default_expression.empty()) return "";
  const std::string name = quote_identifier(column.name);
  // The expression may end in a line comment.
  const std::string value = fmt::format("({}\n)", column.default_expression);
  const std::vector<Row> rows =
      connection.run_query(fmt::format("SELECT {} FROM {} LIMIT 1", name, quote_identifier(table.name)));
  if (rows.empty() || rows[0][0] != Value()) return "";
  const bool is_null = find_volatility(value, context.schema) == Volatility::kNone &&
                       connection.run_query("SELECT " + value)[0][0] == Value();
  return is_null ? "" : fmt::format("{} = {}", name, value);
}

// Fires no trigger, and leaves foreign keys to the caller.
void fill_added_column(TransactionContext& context, const std::string& table) {
  const std::string assignment = format_column_assignment(context, *context.schema.find_table(table));
  if (assignment.empty()) return;
  const std::string text =
      fmt::format("UPDATE OR ABORT {} NOT INDEXED SET {}", quote_identifier(table), assignment);
  context.rows.clear_layouts();
  context.connection.run_with_option(SQLITE_DBCONFIG_ENABLE_TRIGGER, false, [&] {
    context.connection.run_with_option(SQLITE_DBCONFIG_ENABLE_FKEY, false, [&] {
      CompiledStatement(context, text, "ALTER TABLE", {.text = text}).run({}, nullptr);
    });
  });
  context.has_change_count = false;
}

void alter_table(TransactionContext& context, CompiledStatement& statement, const SchemaObject& table,
                 std::string_view text) {
  const AlterationCheck check(context, table, text);
  const size_t column_count = context.schema.find_table(table.name)->columns.size();
  const std::vector<ForeignKey> earlier_keys = context.schema.get_traits(table.name).foreign_keys;
  context.connection.run_as_alter_table([&] { statement.run({}, nullptr); });
  context.schema.clear();
  check.check_result();
  // After RENAME TO, find_table may return a built-in table of the old name.
  if (std::ranges::count(context.schema.list_objects(), table.name, &SchemaObject::table_name) == 0) return;
  if (context.schema.find_table(table.name)->columns.size() <= column_count) return;
  check_new_object(context, table);
  fill_added_column(context, table.name);
  check_added_column(context, table);
  if (const std::string& constraints = statement.get_translation().added_constraints; !constraints.empty())
    append_constraints(context, table.name, constraints);
  check_foreign_keys(context, table.name, earlier_keys);
  if (const TableColumn& column = context.schema.find_table(table.name)->columns.back();
      column.is_generated || !column.default_expression.empty()) {
    check_column_references(context, table.name, column.name);
  }
}

// Covers the statement's source instead of the objects' SQL, so that the translator may change.
void add_schema_effects(TransactionContext& context, const StatementPlan& plan,
                        std::span<const SchemaObject> objects) {
  context.effects.add_values(plan.get_text());
  for (const SchemaObject& object : objects)
    context.effects.add_values(object.type, object.name, object.table_name);
}

// Returns whether the statement created an object.
bool run_ddl(TransactionContext& context, StatementPlan& plan, std::span<const Value> parameters) {
  const std::vector<SchemaObject> old_objects = context.schema.list_objects();
  const std::string& verb = plan.get_parsed().verb;
  const bool checks_names = !context.inputs.is_import();
  if (checks_names && verb.ends_with(" INDEX") &&
      !check_index_name(context.schema, plan.get_text(), old_objects))
    return false;
  CompiledStatement& statement = plan.compile(context);
  if (statement.get_translation().is_skipped) return false;
  if (const std::string& sql = statement.get_translation().reduced_table_sql; !sql.empty()) {
    const SchemaObject table = *find_subject(plan, old_objects);
    // A trigger that needs one of the constraints compiles only while that exists.
    const AlterationCheck check(context, table, plan.get_text());
    replace_constraints(context, table.name, sql);
    StatementPlan column_drop(plan.get_text(), plan.get_declared_types());
    return run_ddl(context, column_drop, parameters);
  }
  for (const std::string& index_name : statement.get_translation().dropped_index_names) {
    StatementPlan index_drop("DROP INDEX " + quote_identifier(index_name), {});
    run_ddl(context, index_drop, {});
  }
  if (const std::optional<SchemaObject> subject = find_subject(plan, old_objects)) {
    retain_table_columns(context, plan, *subject);
    verb == "ALTER TABLE" ? alter_table(context, statement, *subject, plan.get_text())
                          : drop_object(context, statement, *subject);
  } else {
    statement.run(parameters, nullptr);
  }

  context.rows.clear_layouts();
  check_dropped_columns(context);
  context.rows.begin_statement();
  const std::vector<SchemaObject> objects = context.schema.list_objects();
  add_schema_effects(context, plan, objects);
  const bool has_created = verb.starts_with("CREATE") && objects.size() > old_objects.size();
  if (has_created) {
    const SchemaObject& created = objects[old_objects.size()];
    check_new_object(context, created);
    if (checks_names) check_column_names(context, created, plan.get_text());
    if (created.type == "table") {
      if (!context.inputs.is_import()) check_foreign_keys(context, created.name);
      context.rows.check_new_table(created.name);
    }
  }
  context.rows.end_statement();
  return has_created;
}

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
  try {
    if (!run_ddl(context, definition, {})) return "CREATE TABLE AS";
  } catch (const SqlException& exception) {
    Error error = exception.get_error();
    error.position = 0;  // The client did not write `definition`.
    throw SqlException(std::move(error));
  }
  CompiledStatement insertion(context, plan.get_text(), parsed.verb, std::move(translation));
  return format_command_tag("SELECT", insertion.run(arguments, nullptr));
}

UserAccount get_account(TransactionContext& context, const std::string& name) {
  const UserAccount* account = context.schema.find_user(name);
  if (account == nullptr) {
    throw SqlException(sqlstate::kUndefinedObject, fmt::format("user \"{}\" does not exist", name));
  }
  return *account;
}

[[noreturn]] void throw_admin_protected() {
  throw SqlException(sqlstate::kInsufficientPrivilege,
                     fmt::format("user \"{}\" cannot be dropped or lose the role admin", kAdminUser));
}

void store_account(TransactionContext& context, const UserDetails& user, UserAccount account) {
  account.role = user.role.value_or(account.role);
  if (user.name == kAdminUser && account.role != Role::kAdmin) throw_admin_protected();
  if (user.password) {
    // The front end hashes passwords, so that none reaches the log.
    if (!user.password->starts_with(kVerifierPrefix)) {
      throw SqlException(sqlstate::kInvalidPassword, "the password must be a SCRAM-SHA-256 verifier");
    }
    account.scram_verifier = *user.password;
  }
  context.connection.run_query(
      fmt::format("CREATE TABLE IF NOT EXISTS {} (name TEXT PRIMARY KEY, role INTEGER NOT NULL, "
                  "scram_verifier TEXT NOT NULL) WITHOUT ROWID",
                  kUserTable));
  context.connection.run_query(fmt::format("REPLACE INTO {} VALUES (?1, ?2, ?3)", kUserTable),
                               {user.name, static_cast<int64_t>(account.role), account.scram_verifier});
}

void create_user(TransactionContext& context, const UserDetails& user) {
  if (user.name.empty()) throw SqlException(sqlstate::kSyntaxError, "a user name must not be empty");
  if (context.schema.find_user(user.name) != nullptr) {
    throw SqlException(sqlstate::kDuplicateObject, fmt::format("user \"{}\" already exists", user.name));
  }
  store_account(context, user, {});
}

void drop_user(TransactionContext& context, const UserDetails& user) {
  if (user.name == kAdminUser) throw_admin_protected();
  if (user.if_exists && context.schema.find_user(user.name) == nullptr) return;
  const int64_t generation = get_account(context, user.name).generation;
  context.connection.run_query(fmt::format("DELETE FROM {} WHERE name = ?1", kUserTable), {user.name});
  context.connection.run_query(fmt::format(
      "CREATE TABLE IF NOT EXISTS {} (name TEXT PRIMARY KEY, generation INTEGER NOT NULL) WITHOUT ROWID",
      kUserGenerationTable));
  context.connection.run_query(fmt::format("REPLACE INTO {} VALUES (?1, ?2)", kUserGenerationTable),
                               {user.name, generation + 1});
}

// Any user may change their own password.
Role get_required_role(const TransactionContext& context, const ParsedStatement& parsed) {
  if (parsed.kind != StatementKind::kAlterUser) return Role::kAdmin;
  const auto& user = std::get<UserDetails>(parsed.details);
  return user.name == context.user && !user.role ? Role::kReadOnly : Role::kAdmin;
}

}  // namespace

bool is_create_table_as(const StatementPlan& plan) {
  if (plan.get_parsed().verb != "CREATE TABLE") return false;
  Tokenizer tokenizer(plan.get_text());
  Token token = tokenizer.read_token();
  while (token.kind != TokenKind::kEnd && !token.is_any({"(", "AS"})) token = tokenizer.read_token();
  return token.is("AS");
}

std::string change_schema(TransactionContext& context, StatementPlan& plan,
                          std::span<const Value> parameters) {
  const ParsedStatement& parsed = plan.get_parsed();
  context.check_may_write(parsed.verb, get_required_role(context, parsed));
  const auto* procedure = std::get_if<ProcedureDetails>(&parsed.details);
  const auto* user = std::get_if<UserDetails>(&parsed.details);
  std::string tag = parsed.verb;
  context.connection.run_as_ddl([&] {
    switch (parsed.kind) {
      case StatementKind::kCreateProcedure:
        return create_procedure(context, plan.get_text().substr(0, parsed.body_size), *procedure);
      case StatementKind::kDropProcedure:
        return drop_procedure(context, *procedure);
      case StatementKind::kCreateUser:
        return create_user(context, *user);
      case StatementKind::kAlterUser:
        return store_account(context, *user, get_account(context, user->name));
      case StatementKind::kDropUser:
        return drop_user(context, *user);
      default:
        if (is_create_table_as(plan)) {
          tag = run_create_table_as(context, plan, parameters);
        } else {
          run_ddl(context, plan, parameters);
        }
    }
  });
  return tag;
}

}  // namespace quorate::sql
