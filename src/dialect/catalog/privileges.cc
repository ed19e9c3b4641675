#include "dialect/catalog/privileges.h"

#include <fmt/format.h>

#include "dialect/syntax/ascii.h"
#include "dialect/types/conversion.h"

namespace quorate::sql {
namespace {

constexpr std::string_view kPrivilegeLetters = "arwdDxtXUC";
// Each starts the key of a property, which ends in an OID. The value of the first two is a set of Privilege.
constexpr std::string_view kGrantPrefix = "grant:";
constexpr std::string_view kRevocationPrefix = "revoke:";
constexpr std::string_view kMembershipPrefix = "member:";

std::string make_key(std::string_view prefix, int64_t oid) {
  return fmt::format("{}{}", prefix, oid);
}

// By the OID in their keys.
std::map<int64_t, Privileges> read_properties(const CatalogEntry& entry, std::string_view prefix) {
  std::map<int64_t, Privileges> values;
  for (const auto& [key, value] : entry.properties) {
    if (int64_t oid = 0;
        key.starts_with(prefix) && parse_number(std::string_view(key).substr(prefix.size()), oid))
      parse_number(value, values[oid]);
  }
  return values;
}

void change_property(CatalogEntry& entry, std::string_view prefix, int64_t oid, Privileges added,
                     Privileges removed) {
  const Privileges privileges = (read_properties(entry, prefix)[oid] | added) & ~removed;
  entry.properties.erase(make_key(prefix, oid));
  if (privileges != 0) entry.properties[make_key(prefix, oid)] = std::to_string(privileges);
}

// As in PostgreSQL.
Privileges get_public_defaults(const CatalogEntry& object) {
  if (object.kind == ObjectKind::kProcedure || object.kind == ObjectKind::kFunction) return kExecute;
  const bool is_type = object.kind == ObjectKind::kEnum || object.kind == ObjectKind::kDomain;
  return is_type || object.oid == kPublicSchemaOid ? Privileges{kUsage} : 0;
}

std::string format_acl_name(std::span<const CatalogEntry> users, int64_t oid) {
  const auto user = std::ranges::find(users, oid, &CatalogEntry::oid);
  if (user == users.end()) return "";
  const bool is_plain = std::ranges::all_of(
      user->name, [](char character) { return absl::ascii_isalnum(character) || character == '_'; });
  return is_plain ? user->name : quote_identifier(user->name);
}

}  // namespace

Grantee make_grantee(const CatalogEntry& user, Role role, std::span<const CatalogEntry> users) {
  Grantee grantee{{user.oid}, role, user.has_property(property::kGrantsOnly)};
  for (size_t index = 0; index < grantee.oids.size(); ++index) {
    const auto member = std::ranges::find(users, grantee.oids[index], &CatalogEntry::oid);
    if (member == users.end()) continue;
    for (const int64_t oid : list_memberships(*member)) {
      if (std::ranges::count(grantee.oids, oid) == 0) grantee.oids.push_back(oid);
    }
  }
  return grantee;
}

Privileges parse_privilege(std::string_view name) {
  const auto* found = std::ranges::find_if(
      kPrivilegeNames, [&](std::string_view other) { return equals_ignoring_case(name, other); });
  return found != kPrivilegeNames.end() ? 1U << (found - kPrivilegeNames.begin()) : 0;
}

Privileges get_all_privileges(ObjectKind kind) {
  switch (kind) {
    case ObjectKind::kSequence:
      return kSelect | kUpdate | kUsage;
    case ObjectKind::kSchema:
      return kUsage | kCreate;
    case ObjectKind::kColumn:
      return kSelect | kInsert | kUpdate | kReferences;
    case ObjectKind::kDomain:
    case ObjectKind::kEnum:
      return kUsage;
    case ObjectKind::kProcedure:
    case ObjectKind::kFunction:
      return kExecute;
    default:
      return kInsert | kSelect | kUpdate | kDelete | kTruncate | kReferences | kCreateTrigger;
  }
}

Privileges get_privileges(const CatalogEntry& object, const Grantee& grantee) {
  const Privileges all = get_all_privileges(object.kind);
  if (grantee.role == Role::kAdmin) return all;
  std::map<int64_t, Privileges> grants = list_grants(object);
  Privileges privileges = grants[kPublicGranteeOid];
  for (const int64_t oid : grantee.oids) privileges |= grants[oid];
  if (!grantee.has_grants_only && object.kind != ObjectKind::kColumn)
    privileges |= all & ~read_properties(object, kRevocationPrefix)[grantee.oids.front()];
  // Only the role admin changes the schema, and read_only never writes.
  privileges &= ~Privileges{kReferences | kCreateTrigger | kCreate};
  if (grantee.role == Role::kReadWrite) return privileges;
  return privileges &
         (object.kind == ObjectKind::kSequence ? Privileges{kSelect} : kSelect | kExecute | kUsage);
}

int64_t get_owner_oid(const CatalogEntry& object) {
  int64_t oid = 0;
  return parse_number(object.get_property(property::kOwner), oid) ? oid : kAdminOid;
}

void grant_privileges(CatalogEntry& object, int64_t grantee_oid, Privileges privileges) {
  change_property(object, kGrantPrefix, grantee_oid, privileges, 0);
  change_property(object, kRevocationPrefix, grantee_oid, 0, privileges);
}

void remove_grant(CatalogEntry& object, int64_t grantee_oid, Privileges privileges) {
  change_property(object, kGrantPrefix, grantee_oid, 0, privileges);
}

void revoke_privileges(CatalogEntry& object, int64_t grantee_oid, Privileges privileges) {
  remove_grant(object, grantee_oid, privileges);
  change_property(object, kRevocationPrefix, grantee_oid, privileges, 0);
}

void transfer_privileges(CatalogEntry& object, int64_t old_owner_oid, int64_t new_owner_oid) {
  std::map<int64_t, Privileges> grants = list_grants(object);
  const Privileges privileges = grants[old_owner_oid] | grants[new_owner_oid];
  object.properties.erase(make_key(kGrantPrefix, old_owner_oid));
  if (new_owner_oid == kAdminOid) return;
  if (object.kind == ObjectKind::kColumn) return grant_privileges(object, new_owner_oid, privileges);
  change_property(object, kRevocationPrefix, new_owner_oid, get_all_privileges(object.kind), privileges);
}

std::map<int64_t, Privileges> list_revocations(const CatalogEntry& object) {
  return read_properties(object, kRevocationPrefix);
}

void copy_privileges(const CatalogEntry& defaults, CatalogEntry& object) {
  for (const auto& [oid, privileges] : read_properties(defaults, kRevocationPrefix))
    revoke_privileges(object, oid, privileges);
  for (const auto& [oid, privileges] : read_properties(defaults, kGrantPrefix))
    grant_privileges(object, oid, privileges);
}

void set_membership(CatalogEntry& member, int64_t role_oid, bool is_member) {
  change_property(member, kMembershipPrefix, role_oid, 1, is_member ? 0 : 1);
}

std::vector<int64_t> list_memberships(const CatalogEntry& member) {
  std::vector<int64_t> oids;
  for (const auto& [oid, flag] : read_properties(member, kMembershipPrefix)) oids.push_back(oid);
  return oids;
}

bool remove_user_references(CatalogEntry& entry, int64_t user_oid) {
  size_t removed_count = get_owner_oid(entry) == user_oid ? entry.properties.erase(property::kOwner) : 0;
  for (const std::string_view prefix : {kGrantPrefix, kRevocationPrefix, kMembershipPrefix})
    removed_count += entry.properties.erase(make_key(prefix, user_oid));
  return removed_count != 0;
}

std::map<int64_t, Privileges> list_grants(const CatalogEntry& object) {
  std::map<int64_t, Privileges> grants = read_properties(object, kGrantPrefix);
  if (object.kind == ObjectKind::kDefaultPrivileges || object.kind == ObjectKind::kColumn) return grants;
  std::map<int64_t, Privileges> revocations = read_properties(object, kRevocationPrefix);
  grants[kPublicGranteeOid] |= get_public_defaults(object) & ~revocations[kPublicGranteeOid];
  grants[get_owner_oid(object)] |= get_all_privileges(object.kind) & ~revocations[get_owner_oid(object)];
  std::erase_if(grants, [](const auto& grant) { return grant.second == 0; });
  return grants;
}

std::string format_acl(const std::map<int64_t, Privileges>& grants, int64_t owner_oid,
                       std::span<const CatalogEntry> users) {
  std::vector<Value> items;
  for (const auto& [oid, privileges] : grants) {
    std::string letters;
    for (size_t bit = 0; bit < kPrivilegeLetters.size(); ++bit) {
      if ((privileges >> bit & 1) != 0) letters += kPrivilegeLetters[bit];
    }
    items.emplace(
        oid == owner_oid ? items.begin() : items.end(),
        fmt::format("{}={}/{}", format_acl_name(users, oid), letters, format_acl_name(users, owner_oid)));
  }
  return format_array(items, Type::kText);
}

Value format_object_acl(const CatalogEntry& object, std::span<const CatalogEntry> users) {
  if (object.oid != kPublicSchemaOid && read_properties(object, kGrantPrefix).empty() &&
      read_properties(object, kRevocationPrefix).empty())
    return {};
  return format_acl(list_grants(object), get_owner_oid(object), users);
}

}  // namespace quorate::sql
