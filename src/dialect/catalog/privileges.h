// Who may do what with an object. Grants are properties of the object's CatalogEntry, by the user's OID, and
// memberships are properties of the member's entry. See docs/privileges.md.
#pragma once

#include <absl/functional/function_ref.h>

#include <array>
#include <span>
#include <vector>

#include "dialect/catalog/catalog_entry.h"
#include "dialect/privilege.h"
#include "dialect/syntax/statement.h"

namespace quorate::sql {

inline constexpr int64_t kPublicGranteeOid = 0;
// By the bits of Privilege.
inline constexpr auto kPrivilegeNames =
    std::to_array<std::string_view>({"INSERT", "SELECT", "UPDATE", "DELETE", "TRUNCATE", "REFERENCES",
                                     "TRIGGER", "EXECUTE", "USAGE", "CREATE"});

namespace property {
// Of a user: it has only what is granted, and nothing from its Role, which is read_write.
inline constexpr const char* kGrantsOnly = "grants_only";
// Of a user that release 0.4.0 created without a role: the first GRANT or REVOKE that names it sets
// kGrantsOnly.
inline constexpr const char* kImplicitRole = "implicit_role";
// Of a user: REVOKE has named it, which takes from what any Role of it allows.
inline constexpr const char* kHasRevocation = "has_revocation";
// Of a table or a view: GRANT has named one of its columns.
inline constexpr const char* kHasColumnGrants = "has_column_grants";
// Of a user: its jobs and request records hold its generation. Releases up to 0.4.0 stored none.
inline constexpr const char* kHasOwnRecords = "has_own_records";
inline constexpr const char* kNoLogin = "no_login";
inline constexpr const char* kOwner = "owner";  // A user's OID.
}  // namespace property

struct Grantee {
  std::vector<int64_t> oids;  // The user's own, and then those of the roles that it is a member of.
  Role role = Role::kReadOnly;
  bool has_grants_only = false;
};

// `users` must include every role that `user` is a member of.
Grantee make_grantee(const CatalogEntry& user, Role role, std::span<const CatalogEntry> users);

// Returns 0 if no privilege has that name, in any case.
Privileges parse_privilege(std::string_view name);
// What ALL PRIVILEGES means.
Privileges get_all_privileges(ObjectKind kind);
Privileges get_privileges(const CatalogEntry& object, const Grantee& grantee);
int64_t get_owner_oid(const CatalogEntry& object);

void grant_privileges(CatalogEntry& object, int64_t grantee_oid, Privileges privileges);
void remove_grant(CatalogEntry& object, int64_t grantee_oid, Privileges privileges);
// Unlike remove_grant, it also takes what the user's Role gives, and the defaults of PUBLIC or the owner.
void revoke_privileges(CatalogEntry& object, int64_t grantee_oid, Privileges privileges);
// Moves the present owner's privileges on `object`, which may be a column of its table, to the new owner.
void transfer_privileges(CatalogEntry& object, int64_t old_owner_oid, int64_t new_owner_oid);
// By the grantee's OID: what REVOKE has taken from its Role, or from the defaults of PUBLIC or the owner.
std::map<int64_t, Privileges> list_revocations(const CatalogEntry& object);
// Adds the grants and revocations of `defaults` to `object`.
void copy_privileges(const CatalogEntry& defaults, CatalogEntry& object);
void set_membership(CatalogEntry& member, int64_t role_oid, bool is_member);
std::vector<int64_t> list_memberships(const CatalogEntry& member);
// Removes all that concerns a user from `entry`. Returns whether there was any.
bool remove_user_references(CatalogEntry& entry, int64_t user_oid);

// By the grantee's OID: those of the owner, of PUBLIC and of each GRANT, but none that come from a Role.
std::map<int64_t, Privileges> list_grants(const CatalogEntry& object);
// The stored form of a text array like PostgreSQL's aclitem[].
std::string format_acl(const std::map<int64_t, Privileges>& grants, int64_t owner_oid,
                       std::span<const CatalogEntry> users);
// Likewise for the object's column in the catalog, which is NULL unless GRANT or REVOKE has changed it.
Value format_object_acl(const CatalogEntry& object, std::span<const CatalogEntry> users);

}  // namespace quorate::sql
