// Conditional expressions, and the functions of sessions, sequences and jobs.
#include "dialect/signatures/signature.h"

namespace quorate::sql {

std::vector<Signature> list_general_signatures() {
  using enum Type;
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
      {"pg_input_is_valid", {kText, kText}, kBoolean, kPrefixedName},

      {"current_user session_user", {}, kText, "current_user()"},
      {"current_schema", {}, kText, "('public')"},
      {"version", {}, kText, "('PostgreSQL 15.0 (Quorate)')"},
      {"pg_table_is_visible", {kOid}, kBoolean, "({0} >= 0)"},
      {"pg_get_userbyid", {kOid}, kText, "iif({0} >= 0, 'admin', NULL)"},

      {"nextval", {kText}, kInt8},
      {"setval", {kText, kInt8}, kInt8},
      {"setval", {kText, kInt8, kBoolean}, kInt8},
      {"pg_get_serial_sequence", {kText, kText}, kText},

      {"fail", {kAsText}, kUntyped},
      {"job_state", {kInt8}, kText},
      {"retry_job delete_job", {kInt8}, kBoolean},
  };
}

}  // namespace quorate::sql
