#include "sql/schema/grants.h"

#include "base/sqlstate.h"
#include "dialect/functions/text.h"
#include "dialect/syntax/table_names.h"
#include "sql/schema/definition_support.h"

namespace quorate::sql {
namespace {

using enum ObjectKind;

constexpr const char* kInvalidGrantOperation = "0LP01";
constexpr Privileges kAllPrivileges = ~Privileges{0};
constexpr Privileges kWritePrivileges = kInsert | kUpdate | kDelete | kTruncate;

// The parts of a GRANT or a REVOKE around its objects.
struct PrivilegeChange {
  bool is_grant = false;
  Privileges privileges = 0;
  bool has_session_privilege = false;                   // CONNECT, TEMPORARY or ALL, as for a database.
  std::map<std::string, Privileges> column_privileges;  // By the column's name.
  std::vector<CatalogEntry> grantees;  // That of PUBLIC has only its OID. `admin` is left out.
};

CatalogEntry get_user_entry(TransactionContext& context, const std::string& name) {
  if (name == kAdminUser) return {kAdminOid, kUser, 0, name};
  if (std::optional<CatalogEntry> user = context.schema.get_store().find_entry({kUser}, name))
    return std::move(*user);
  throw SqlException(sqlstate::kUndefinedObject,
                     fmt::format("role {} does not exist", quote_for_message(name)));
}

std::string read_user_name(const TransactionContext& context, TokenCursor& cursor) {
  const bool is_own = cursor.accept_any({"CURRENT_USER", "CURRENT_ROLE", "SESSION_USER"});
  return is_own ? context.user : cursor.read_folded_name();
}

CatalogEntry read_user_entry(TransactionContext& context, TokenCursor& cursor) {
  return get_user_entry(context, read_user_name(context, cursor));
}

// What the role of `user` allows on `table`, whatever is granted.
Privileges get_role_privileges(TransactionContext& context, const CatalogEntry& user,
                               const CatalogEntry& table) {
  if (user.oid == kPublicGranteeOid || user.has_property(property::kGrantsOnly)) return 0;
  const bool is_read_only = context.schema.find_user(user.name)->role == Role::kReadOnly;
  return (is_read_only ? kSelect : kSelect | kInsert | kUpdate) & ~list_revocations(table)[user.oid];
}

// Reads up to and including ON.
PrivilegeChange read_privileges(TokenCursor& cursor) {
  if (!cursor.peek_token().is_any({"GRANT", "REVOKE"})) cursor.throw_syntax_error();
  PrivilegeChange change{.is_grant = cursor.read_token().is("GRANT")};
  if (cursor.peek_token().is("GRANT")) cursor.throw_unsupported(cursor.get_index(), "GRANT OPTION");
  do {
    const Token& name = cursor.peek_token();
    const Privileges privilege = name.is("ALL") ? kAllPrivileges : parse_privilege(name.text);
    if (privilege == 0 && !name.is_any({"CONNECT", "MAINTAIN", "TEMP", "TEMPORARY"}))
      cursor.throw_syntax_error();
    change.has_session_privilege |= cursor.read_token().is_any({"ALL", "CONNECT", "TEMP", "TEMPORARY"});
    cursor.accept_token("PRIVILEGES");
    if (!cursor.peek_token().is("(")) {
      change.privileges |= privilege;
      continue;
    }
    for (const std::string& column : cursor.read_name_list()) change.column_privileges[column] |= privilege;
  } while (cursor.accept_token(","));
  cursor.expect_token("ON");
  return change;
}

// From then on, a user with property::kImplicitRole has only what is granted, as in PostgreSQL.
std::vector<CatalogEntry> read_grantees(TransactionContext& context, TokenCursor& cursor, bool is_grant) {
  cursor.expect_token(is_grant ? "TO" : "FROM");
  std::vector<CatalogEntry> grantees;
  do {
    cursor.accept_token("GROUP");
    if (cursor.accept_token("PUBLIC")) {
      grantees.push_back({.oid = kPublicGranteeOid});
      continue;
    }
    CatalogEntry user = read_user_entry(context, cursor);
    if (user.oid == kAdminOid) continue;
    if (user.properties.erase(property::kImplicitRole) != 0) user.properties[property::kGrantsOnly];
    context.schema.get_store().update_entry(grantees.emplace_back(std::move(user)));
  } while (cursor.accept_token(","));
  if (cursor.accept_sequence({"WITH", "INHERIT", "TRUE"}) || !cursor.peek_token().is("WITH")) {
    if (cursor.accept_sequence({"GRANTED", "BY"})) cursor.read_name();
    if (!is_grant) read_cascade(cursor);
    return grantees;
  }
  cursor.throw_unsupported(cursor.get_index(), "this option", "Only the role admin grants privileges.");
}

// `kind` is that of the objects that the privileges are for.
void apply_change(TransactionContext& context, PrivilegeChange& change, ObjectKind kind,
                  CatalogEntry object) {
  const Privileges privileges = change.privileges & get_all_privileges(kind);
  if (change.privileges != kAllPrivileges && privileges != change.privileges)
    throw SqlException(kInvalidGrantOperation,
                       fmt::format("invalid privilege type for a {}", describe_kind(kind)));
  for (CatalogEntry& user : change.grantees) {
    const bool has_role = user.oid != kPublicGranteeOid && !user.has_property(property::kGrantsOnly);
    if (privileges == 0) continue;
    if (!change.is_grant) {
      // As in PostgreSQL, the defaults for one schema take nothing from those for all.
      if (!has_role && object.kind == kDefaultPrivileges && !object.name.empty()) {
        remove_grant(object, user.oid, privileges);
        continue;
      }
      // It also holds for a role that the user gets later.
      revoke_privileges(object, user.oid, privileges);
      if (user.oid != kPublicGranteeOid && user.properties.try_emplace(property::kHasRevocation).second)
        context.schema.get_store().update_entry(user);
      continue;
    }
    if (has_role && (privileges & kWritePrivileges) != 0 &&
        context.schema.find_user(user.name)->role == Role::kReadOnly) {
      throw SqlException(Error{.sqlstate = kInvalidGrantOperation,
                               .message = fmt::format("user {} has the role read_only, and cannot write",
                                                      quote_for_message(user.name)),
                               .hint = "Use ALTER USER ... ROLE none, and grant what it needs."});
    }
    grant_privileges(object, user.oid, privileges);
  }
  context.schema.get_store().update_entry(object);
}

// As in PostgreSQL, revoking a privilege on a table also revokes it on each column.
void apply_column_changes(TransactionContext& context, const PrivilegeChange& change, CatalogEntry& object) {
  const bool is_table = object.kind == kTable || object.kind == kView;
  for (const auto& [name, privileges] : change.column_privileges) {
    if (!is_table || (privileges != kAllPrivileges && (privileges & ~get_all_privileges(kColumn)) != 0))
      throw SqlException(kInvalidGrantOperation, "invalid privilege type for a column");
    CatalogEntry column = get_column_entry(context, object, name);
    for (const CatalogEntry& user : change.grantees) {
      const Privileges named = privileges & get_all_privileges(kColumn);
      if (change.is_grant) {
        grant_privileges(column, user.oid, named);
        object.properties[property::kHasColumnGrants];
      } else if ((get_role_privileges(context, user, object) & named & ~change.privileges) != 0) {
        throw SqlException(
            Error{.sqlstate = kInvalidGrantOperation,
                  .message =
                      fmt::format("the role of user {} allows it every column", quote_for_message(user.name)),
                  .hint = "Revoke the privilege on the table, and grant it on the other columns."});
      } else {
        remove_grant(column, user.oid, named);
      }
    }
    context.schema.get_store().update_entry(column);
  }
  if (change.is_grant || !object.has_property(property::kHasColumnGrants)) return;
  for (CatalogEntry& column : context.schema.get_store().list_children(object.oid, kColumn)) {
    for (const CatalogEntry& user : change.grantees) remove_grant(column, user.oid, change.privileges);
    context.schema.get_store().update_entry(column);
  }
}

// The kind that stands for the objects of a plural such as TABLES.
ObjectKind read_object_class(TokenCursor& cursor) {
  if (cursor.accept_token("TABLES")) return kTable;
  if (cursor.accept_token("SEQUENCES")) return kSequence;
  if (cursor.accept_any({"FUNCTIONS", "ROUTINES", "PROCEDURES"})) return kProcedure;
  if (cursor.accept_token("TYPES")) return kEnum;
  cursor.expect_token("SCHEMAS");
  return kSchema;
}

ObjectKind get_object_class(const CatalogEntry& entry) {
  if (entry.kind == kDomain) return kEnum;
  return entry.kind == kView ? kTable : entry.kind == kFunction ? kProcedure : entry.kind;
}

// `cursor` is behind ON ALL.
std::vector<CatalogEntry> read_schema_objects(TransactionContext& context, TokenCursor& cursor) {
  const Token& plural = cursor.peek_token();
  const ObjectKind kind = read_object_class(cursor);
  if (!cursor.accept_sequence({"IN", "SCHEMA"})) cursor.throw_syntax_error();
  std::vector<CatalogEntry> objects;
  do {
    const std::string schema = get_named_entry(context, kSchema, cursor.read_name()).name;
    for (CatalogEntry& entry : context.schema.get_store().list_entries()) {
      if (get_object_class(entry) == kind && is_schema_member(context, entry, schema) &&
          !plural.is(entry.kind == kFunction ? "PROCEDURES" : "FUNCTIONS"))
        objects.push_back(std::move(entry));
    }
  } while (cursor.accept_token(","));
  return objects;
}

// `cursor` is behind ON.
std::vector<CatalogEntry> read_objects(TransactionContext& context, TokenCursor& cursor) {
  if (cursor.accept_token("ALL")) return read_schema_objects(context, cursor);
  const bool has_keyword =
      cursor.peek_token(1).is_identifier() && !cursor.peek_token(1).is_any({"TO", "FROM"});
  const Token keyword = has_keyword ? cursor.read_token() : Token{.text = "TABLE"};
  std::vector<CatalogEntry> objects;
  do {
    const std::string name = read_qualified_name(cursor).get_stored_name();
    if (keyword.is("TABLE")) {
      objects.push_back(get_relation_entry(context, name, {kTable, kView, kSequence}));
    } else if (keyword.is("SEQUENCE")) {
      objects.push_back(get_relation_entry(context, name, {kSequence}));
    } else if (keyword.is_any({"SCHEMA", "TYPE", "DOMAIN"})) {
      objects.push_back(keyword.is("SCHEMA") ? get_named_entry(context, kSchema, name)
                                             : get_type_entry(context, name));
    } else if (keyword.is_any({"FUNCTION", "PROCEDURE", "ROUTINE"})) {
      const bool is_procedure = keyword.is("PROCEDURE") ||
                                (keyword.is("ROUTINE") && context.schema.find_procedure(name) != nullptr);
      objects.push_back(get_named_entry(context, is_procedure ? kProcedure : kFunction, name));
      if (cursor.peek_token().is("(")) cursor.skip_parentheses();
    } else {
      cursor.throw_unsupported(cursor.get_index() - 2, "a privilege on this kind of object");
    }
  } while (cursor.accept_token(","));
  return objects;
}

// Creates it if there is none. Its owner is the user to whose new objects it applies.
CatalogEntry get_defaults_entry(TransactionContext& context, const std::string& schema, ObjectKind kind,
                                int64_t creator_oid) {
  CatalogStore& store = context.schema.get_store();
  const auto number = static_cast<int64_t>(kind);
  for (const CatalogEntry& entry : store.list_children(0, kDefaultPrivileges)) {
    if (entry.name == schema && entry.number == number && get_owner_oid(entry) == creator_oid) return entry;
  }
  return store.add_entry({.kind = kDefaultPrivileges,
                          .name = schema,
                          .number = number,
                          .properties = {{property::kOwner, std::to_string(creator_oid)}}});
}

void change_memberships(TransactionContext& context, TokenCursor& cursor) {
  CatalogStore& store = context.schema.get_store();
  const bool is_grant = cursor.read_token().is("GRANT");
  std::vector<std::string> role_names;
  do {
    role_names.push_back(cursor.read_folded_name());
  } while (cursor.accept_token(","));
  for (CatalogEntry& member : read_grantees(context, cursor, is_grant)) {
    for (const std::string& name : role_names) {
      const CatalogEntry role = get_user_entry(context, name);
      if (is_grant && !role.has_property(property::kGrantsOnly) &&
          !role.has_property(property::kImplicitRole)) {
        cursor.throw_unsupported(1, "membership in a user with the role read_only, read_write or admin",
                                 "Use ALTER USER ... ROLE, or a role from CREATE ROLE.");
      }
      if (member.oid == kPublicGranteeOid ||
          (is_grant &&
           std::ranges::count(make_grantee(role, {}, store.list_children(0, kUser)).oids, member.oid) != 0))
        throw SqlException(kInvalidGrantOperation,
                           fmt::format("role {} cannot have this member", quote_for_message(name)));
      set_membership(member, role.oid, is_grant);
      store.update_entry(member);
    }
  }
}

}  // namespace

void change_privileges(TransactionContext& context, TokenCursor& cursor) {
  if (!has_token(cursor.get_text(), [](const Token& token, const Token&) { return token.is("ON"); }))
    return change_memberships(context, cursor);
  PrivilegeChange change = read_privileges(cursor);
  if (cursor.peek_token(1).is_identifier() && !cursor.peek_token(1).is_any({"TO", "FROM"}) &&
      cursor.accept_token("DATABASE")) {
    if (!change.is_grant && change.has_session_privilege)
      cursor.throw_unsupported(0, "revoking CONNECT or TEMPORARY",
                               "Use ALTER USER ... NOLOGIN, or the role read_only.");
    // Every user may connect. Unlike a grant on objects, this one does not replace a user's implicit role.
    return cursor.set_index(cursor.get_token_count());
  }
  std::vector<CatalogEntry> objects = read_objects(context, cursor);
  change.grantees = read_grantees(context, cursor, change.is_grant);
  for (CatalogEntry& object : objects) {
    apply_column_changes(context, change, object);
    apply_change(context, change, object.kind, object);
  }
}

void alter_default_privileges(TransactionContext& context, TokenCursor& cursor) {
  cursor.accept_sequence({"ALTER", "DEFAULT", "PRIVILEGES"});
  std::vector<std::string> schemas;
  std::vector<int64_t> creator_oids;
  while (cursor.peek_token().is_any({"FOR", "IN"})) {
    const bool is_schema_list = cursor.accept_sequence({"IN", "SCHEMA"});
    if (!is_schema_list && !cursor.accept_sequence({"FOR", "ROLE"}) &&
        !cursor.accept_sequence({"FOR", "USER"}))
      cursor.throw_syntax_error();
    do {
      if (is_schema_list) {
        schemas.push_back(get_named_entry(context, kSchema, cursor.read_name()).name);
      } else {
        creator_oids.push_back(read_user_entry(context, cursor).oid);
      }
    } while (cursor.accept_token(","));
  }
  if (schemas.empty()) schemas.emplace_back();
  if (creator_oids.empty()) creator_oids.push_back(get_user_entry(context, context.user).oid);
  PrivilegeChange change = read_privileges(cursor);
  if (!change.column_privileges.empty())
    throw SqlException(kInvalidGrantOperation, "default privileges cannot be set for columns");
  const ObjectKind kind = read_object_class(cursor);
  change.grantees = read_grantees(context, cursor, change.is_grant);
  for (const std::string& schema : schemas) {
    for (const int64_t oid : creator_oids)
      apply_change(context, change, kind, get_defaults_entry(context, schema, kind, oid));
  }
}

void apply_default_privileges(TransactionContext& context, int64_t first_oid) {
  CatalogStore& store = context.schema.get_store();
  if (store.read_next_oid() == first_oid) return;
  std::vector<CatalogEntry> defaults = store.list_children(0, kDefaultPrivileges);
  if (defaults.empty()) return;
  const int64_t creator_oid = get_user_entry(context, context.user).oid;
  std::erase_if(defaults, [&](const CatalogEntry& entry) { return get_owner_oid(entry) != creator_oid; });
  // Those for all schemas come first.
  std::ranges::sort(defaults, {}, [](const CatalogEntry& entry) { return std::tie(entry.name, entry.oid); });
  for (CatalogEntry& object : store.list_entries()) {
    for (const CatalogEntry& entry : defaults) {
      if (object.oid < first_oid || get_object_class(object) != static_cast<ObjectKind>(entry.number) ||
          (!entry.name.empty() && !is_schema_member(context, object, entry.name)))
        continue;
      copy_privileges(entry, object);
      store.update_entry(object);
    }
  }
}

void set_owner(TransactionContext& context, CatalogEntry& object, const std::string& user) {
  CatalogStore& store = context.schema.get_store();
  const std::optional<CatalogEntry> owner = store.find_entry({kUser}, user);
  const int64_t old_owner_oid = get_owner_oid(object);
  const int64_t new_owner_oid = owner ? owner->oid : kAdminOid;
  if (new_owner_oid == old_owner_oid) return;
  if (!owner && user != kAdminUser) get_user_entry(context, user);  // Throws.
  transfer_privileges(object, old_owner_oid, new_owner_oid);
  object.properties.erase(property::kOwner);
  if (owner) object.properties[property::kOwner] = std::to_string(owner->oid);
  store.update_entry(object);
  if (object.has_property(property::kHasColumnGrants)) {
    for (CatalogEntry& column : store.list_children(object.oid, kColumn)) {
      transfer_privileges(column, old_owner_oid, new_owner_oid);
      store.update_entry(column);
    }
  }
  for (CatalogEntry& sequence : store.list_children(object.oid, kSequence))
    set_owner(context, sequence, user);
}

bool accept_owner_change(TransactionContext& context, CatalogEntry& object, TokenCursor& cursor) {
  if (!cursor.accept_sequence({"OWNER", "TO"})) return false;
  set_owner(context, object, read_user_name(context, cursor));
  return true;
}

}  // namespace quorate::sql
