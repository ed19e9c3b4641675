// The privileges that GRANT gives, and that a statement needs.
#pragma once

#include <cstdint>
#include <string>

namespace quorate::sql {

// In the order of their letters in PostgreSQL's aclitem.
enum Privilege : uint16_t {
  kInsert = 1 << 0,
  kSelect = 1 << 1,
  kUpdate = 1 << 2,
  kDelete = 1 << 3,
  kTruncate = 1 << 4,
  kReferences = 1 << 5,
  kCreateTrigger = 1 << 6,
  kExecute = 1 << 7,
  kUsage = 1 << 8,
  kCreate = 1 << 9,
};
using Privileges = uint32_t;

// A statement names `relation`. What its views, triggers and foreign keys use needs no privilege.
struct RelationAccess {
  std::string relation;  // The stored name. With kExecute, it is a function's.
  Privilege privilege;
  // Unless it is empty, the privilege on this column suffices, or for kAnyColumn that on any.
  std::string column;
};

inline constexpr const char* kAnyColumn = "\xff";  // It is no UTF-8, and so no name.

}  // namespace quorate::sql
