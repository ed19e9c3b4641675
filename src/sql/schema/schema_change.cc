#include "sql/schema/schema_change.h"

#include <absl/container/flat_hash_set.h>

#include "base/sqlstate.h"
#include "dialect/syntax/token_cursor.h"
#include "sql/procedure.h"
#include "sql/schema/dropped_columns.h"
#include "sql/schema/user_creations.h"
#include "sqlite/authorizer.h"

namespace quorate::sql {
namespace {

constexpr std::string_view kVerifierPrefix = "SCRAM-SHA-256$";

// Returns the name in a DROP statement.
std::string parse_dropped_name(std::string_view statement_text) {
  TokenCursor cursor(statement_text);
  cursor.accept_token("DROP");
  cursor.read_token();
  cursor.accept_sequence({"IF", "EXISTS"});
  std::string name = unquote_token(cursor.read_token());
  return cursor.accept_token(".") ? unquote_token(cursor.read_token()) : name;
}

// SQLite deletes a table's rows before it drops the table, and runs the ON DELETE actions of other tables.
void check_drop_changes_no_other_table(TransactionContext& context, const std::string& table) {
  if (context.schema.find_table(table) == nullptr) return;

  for (const Row& key : context.connection.run_query(
           R"(SELECT child.name, key."from" FROM sqlite_schema child, pragma_foreign_key_list(child.name) key
              WHERE child.type = 'table' AND child.name <> ?1 COLLATE NOCASE
                AND key."table" = ?1 COLLATE NOCASE AND key.on_delete NOT IN ('NO ACTION', 'RESTRICT')
              ORDER BY 1, 2)",
           {table})) {
    const std::string child = quote_identifier(get_text(key[0]));
    const std::string query =
        fmt::format("SELECT 1 FROM {} WHERE {} NOT NULL LIMIT 1", child, quote_identifier(get_text(key[1])));
    if (context.connection.run_query(query).empty()) continue;
    throw SqlException(
        Error{.sqlstate = kDependentObjectsStillExist,
              .message = fmt::format("cannot drop table {} because rows of table {} refer to it",
                                     quote_identifier(table), child),
              .hint = "Drop the referring table, or delete the rows, first."});
  }
}

void run_ddl(TransactionContext& context, StatementPlan& plan, std::span<const Value> parameters) {
  absl::flat_hash_set<std::string> old_tables;
  for (SchemaObject& object : context.schema.list_objects()) {
    if (object.type == "table") old_tables.insert(std::move(object.name));
  }
  CompiledStatement& statement = plan.compile(context);
  const std::string& verb = plan.get_parsed().verb;
  if (verb == "DROP TABLE") check_drop_changes_no_other_table(context, parse_dropped_name(plan.get_text()));
  if (verb == "DROP TABLE" || verb == "DROP VIEW")
    record_dropped_columns(context, parse_dropped_name(plan.get_text()));
  statement.run(parameters, nullptr);

  const bool creates_table = verb.starts_with("CREATE");
  context.rows.clear_layouts();
  check_dropped_columns(context);
  context.rows.begin_statement();
  for (const SchemaObject& object : context.schema.list_objects()) {
    context.effects.add_values(object);
    if (creates_table && object.type == "table" && !old_tables.contains(object.name)) {
      context.rows.observe_new_table(object.name);
    }
  }
  context.rows.end_statement();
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
  record_user_creation(user.name);
}

void drop_user(TransactionContext& context, const UserDetails& user) {
  if (user.name == kAdminUser) throw_admin_protected();
  if (user.if_exists && context.schema.find_user(user.name) == nullptr) return;
  get_account(context, user.name);
  context.connection.run_query(fmt::format("DELETE FROM {} WHERE name = ?1", kUserTable), {user.name});
}

// Any user may change their own password.
Role get_required_role(const TransactionContext& context, const ParsedStatement& parsed) {
  if (parsed.kind != StatementKind::kAlterUser) return Role::kAdmin;
  const auto& user = std::get<UserDetails>(parsed.details);
  return user.name == context.user && !user.role ? Role::kReadOnly : Role::kAdmin;
}

}  // namespace

void change_schema(TransactionContext& context, StatementPlan& plan, std::span<const Value> parameters) {
  const ParsedStatement& parsed = plan.get_parsed();
  context.check_may_write(parsed.verb, get_required_role(context, parsed));
  const auto* procedure = std::get_if<ProcedureDetails>(&parsed.details);
  const auto* user = std::get_if<UserDetails>(&parsed.details);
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
        return run_ddl(context, plan, parameters);
    }
  });
}

}  // namespace quorate::sql
