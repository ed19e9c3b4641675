#include "sql/schema/user_change.h"

#include <fmt/format.h>

#include "base/sqlstate.h"
#include "sqlite/authorizer.h"

namespace quorate::sql {
namespace {

constexpr std::string_view kVerifierPrefix = "SCRAM-SHA-256$";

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

void store_properties(TransactionContext& context, const UserDetails& user, CatalogEntry entry) {
  const auto set_flag = [&](const char* key, bool is_set) {
    entry.properties.erase(key);
    if (is_set) entry.properties[key];
  };
  if (user.can_login) set_flag(property::kNoLogin, !*user.can_login);
  if (user.role) {
    set_flag(property::kImplicitRole, false);
    set_flag(property::kGrantsOnly, user.has_grants_only);
  }
  context.schema.get_store().add_entry(std::move(entry));
}

}  // namespace

void create_user(TransactionContext& context, const UserDetails& user) {
  if (user.name.empty()) throw SqlException(sqlstate::kSyntaxError, "a user name must not be empty");
  if (context.schema.find_user(user.name) != nullptr) {
    throw SqlException(sqlstate::kDuplicateObject, fmt::format("user \"{}\" already exists", user.name));
  }
  if (user.name == "public") throw SqlException(sqlstate::kReservedName, "the role name public is reserved");
  store_account(context, user, {});
  store_properties(
      context, user,
      {.kind = ObjectKind::kUser, .name = user.name, .properties = {{property::kHasOwnRecords, ""}}});
}

void alter_user(TransactionContext& context, UserDetails user) {
  if (user.name.empty()) user.name = context.user;
  const UserAccount account = get_account(context, user.name);
  if (user.loses_admin_role && !user.role && account.role == Role::kAdmin) {
    user.role = Role::kReadWrite;
    user.has_grants_only = true;
  }
  if (user.name == kAdminUser && user.can_login == false) throw_admin_protected();
  store_account(context, user, account);
  if (user.name != kAdminUser)
    store_properties(context, user,
                     context.schema.get_store().find_entry({ObjectKind::kUser}, user.name).value());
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
  CatalogStore& store = context.schema.get_store();
  const CatalogEntry dropped = store.find_entry({ObjectKind::kUser}, user.name).value();
  store.remove_entry(dropped);
  for (CatalogEntry& entry : store.list_entries()) {
    if (entry.kind == ObjectKind::kDefaultPrivileges && get_owner_oid(entry) == dropped.oid) {
      store.remove_entry(entry);
    } else if (remove_user_references(entry, dropped.oid)) {
      store.update_entry(entry);
    }
  }
}

}  // namespace quorate::sql
