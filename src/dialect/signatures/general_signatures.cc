// Conditional expressions, and the functions of network addresses, sessions, sequences and jobs.
#include "dialect/signatures/signature.h"

namespace quorate::sql {

std::vector<Signature> list_general_signatures() {
  using enum Type;
  constexpr std::string_view kWaitingLockFunctions =
      "pg_advisory_lock pg_advisory_lock_shared pg_advisory_xact_lock pg_advisory_xact_lock_shared";
  constexpr std::string_view kBooleanLockFunctions =
      "pg_try_advisory_lock pg_try_advisory_lock_shared pg_try_advisory_xact_lock "
      "pg_try_advisory_xact_lock_shared "
      "pg_advisory_unlock pg_advisory_unlock_shared";
  return {
      {"coalesce", {kCommon}, kCommon, "({0})"},
      {"coalesce", {kCommon, kCommon}, kCommon, "", kVariadic},
      {"greatest least", {kCommon}, kCommon, "", kVariadic | kComparing},
      {"ifnull", {kCommon, kCommon}, kCommon, "", kSqlite},
      {"iif", {kAny, kCommon, kCommon}, kCommon, "", kSqlite},
      {"min max", {kCommon, kCommon}, kCommon, "", kVariadic | kComparing | kSqlite},
      {"likely unlikely", {kCommon}, kCommon, "", kSqlite},
      {"likelihood", {kCommon, kAny}, kCommon, "", kSqlite},
      {"typeof", {kAny}, kText, "", kSqlite},
      {"zeroblob", {kInt8}, kBytea, "", kSqlite},
      {"randomblob", {kInt8}, kBytea, "", kSqlite},
      {"changes last_insert_rowid", {}, kInt4, "", kSqlite},
      {"gen_random_uuid", {}, kUuid},
      {"?merge_action", {kText}, kText, "({0})"},
      {"?check_merged_row", {kInt8}, kBoolean, "quorate_check_merged_row"},
      {"uuid_generate_v4", {}, kUuid, "gen_random_uuid"},
      {"gen_random_bytes", {kInt4}, kBytea, kPrefixedName},
      {"uuid_nil", {}, kUuid, "('00000000-0000-0000-0000-000000000000')"},
      {"digest", {kText, kText}, kBytea, kPrefixedName},
      {"digest", {kBytea, kText}, kBytea, kPrefixedName},
      {"hmac", {kText, kText, kText}, kBytea, kPrefixedName},
      {"hmac", {kBytea, kBytea, kText}, kBytea, kPrefixedName},
      {"pg_input_is_valid", {kText, kText}, kBoolean, kPrefixedName},

      {"current_user session_user", {}, kText, "current_user()"},
      {"version", {}, kText, "('PostgreSQL 15.0 (Quorate)')"},
      {"?element",
       {kInt8, kInt4},
       kRecord,
       "quorate_record('x', 20, {0}, 'n', 23, {1})"},  // Of _pg_expandarray.
      {"?named", {kCommon, kText}, kCommon, "({0})"},  // An inlined function, and its name.
      {"?field", {kRecord, kText}, kInt8, "quorate_integer_field"},
      {.names = "pg_get_keywords",
       .result = kText,
       .sql = "keywords",
       .traits = kReturnsRows,
       .columns = {{"word", kText}}},
      {.names = "pg_options_to_table",
       .parameters = {kTextArray},
       .result = kRecord,
       .sql = "options",
       .traits = kReturnsRows,
       .columns = {{"option_name", kText}, {"option_value", kText}}},
      {"?subscript",
       {kText, kInt4},
       kSingleChar,
       "substr({0}, ({1}) + 1, 1)"},  // Of the catalog's type name.

      {"host", {kInet}, kText, kPrefixedName},
      {"family masklen", {kInet}, kInt4, kPrefixedName},
      {"network", {kInet}, kCidr, kPrefixedName},
      {"broadcast netmask hostmask", {kInet}, kInet, kPrefixedName},
      {"set_masklen", {kInet, kInt4}, kInet, "quorate_inet_set_masklen"},
      {"set_masklen", {kCidr, kInt4}, kCidr, "quorate_cidr_set_masklen"},
      {">>", {kInet, kInet}, kBoolean, "quorate_network_contains({0}, {1}, 0)"},
      {">>=", {kInet, kInet}, kBoolean, "quorate_network_contains({0}, {1}, 1)"},
      {"<<", {kInet, kInet}, kBoolean, "quorate_network_contains({1}, {0}, 0)"},
      {"<<=", {kInet, kInet}, kBoolean, "quorate_network_contains({1}, {0}, 1)"},
      {"&&", {kInet, kInet}, kBoolean, "quorate_network_overlaps({0}, {1})"},

      {"nextval", {kText}, kInt8},
      {"setval", {kText, kInt8}, kInt8},
      {"setval", {kText, kInt8, kBoolean}, kInt8},
      {"pg_get_serial_sequence", {kText, kText}, kText},

      {kWaitingLockFunctions, {kInt8}, kText},
      {kWaitingLockFunctions, {kInt4, kInt4}, kText},
      {kBooleanLockFunctions, {kInt8}, kBoolean},
      {kBooleanLockFunctions, {kInt4, kInt4}, kBoolean},
      {"pg_advisory_unlock_all", {}, kText},
      {"pg_cancel_backend pg_terminate_backend", {kInt4}, kBoolean},
      {"pg_blocking_pids", {kInt4}, kInt4Array},

      {"fail", {kAsText}, kUntyped},
      {"job_state", {kInt8}, kText},
      {"retry_job delete_job", {kInt8}, kBoolean},
  };
}

}  // namespace quorate::sql
