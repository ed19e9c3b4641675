// JSON and JSONB.
#include "dialect/signatures/signature.h"

namespace quorate::sql {

std::vector<Signature> list_json_signatures() {
  using enum Type;
  return {
      {"->", {kAny, kAny}, kJson, "", kSqlite},
      {"->>", {kAny, kAny}, kUntyped, "", kSqlite},
      {"||", {kJsonb, kJsonb}, kJsonb, "", kUnsupported},

      {"json_array json_object", {}, kJson, "", kSqlite},
      {"json json_array json_object json_quote json_set json_insert json_replace json_remove json_patch",
       {kAny},
       kJson,
       "",
       kVariadic | kSqlite},
      {"json_group_array json_group_object", {kAny}, kJson, "", kVariadic | kAggregate | kSqlite},
      {"json_extract", {kAny}, kUntyped, "", kVariadic | kSqlite},
      {"json_type", {kAny}, kText, "", kVariadic | kSqlite},
      {"json_array_length json_valid", {kAny}, kInt4, "", kVariadic | kSqlite},
  };
}

}  // namespace quorate::sql
