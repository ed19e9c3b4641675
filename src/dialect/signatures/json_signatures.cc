// JSON and JSONB.
#include "dialect/signatures/signature.h"

namespace quorate::sql {

std::vector<Signature> list_json_signatures() {
  using enum Type;
  return {
      {"->", {kJson, kText}, kJson, "quorate_json_get"},
      {"->", {kJson, kInt4}, kJson, "quorate_json_get"},
      {"->", {kJsonb, kText}, kJsonb, "quorate_jsonb_get"},
      {"->", {kJsonb, kInt4}, kJsonb, "quorate_jsonb_get"},
      {"->>", {kJson, kText}, kText, "quorate_json_get_text"},
      {"->>", {kJson, kInt4}, kText, "quorate_json_get_text"},
      {"->>", {kJsonb, kText}, kText, "quorate_jsonb_get_text"},
      {"->>", {kJsonb, kInt4}, kText, "quorate_jsonb_get_text"},
      {"json_array_length", {kJson}, kInt4, "quorate_json_array_length"},
      {"jsonb_array_length", {kJsonb}, kInt4, "quorate_json_array_length"},
      {"json", {kAsText}, kJson, "quorate_cast({0}, 25, 114, -1, -1)"},
      {"||", {kJsonb, kJsonb}, kJsonb, "", kUnsupported},

      {"->", {kAny, kAny}, kJson, "", kSqlite},
      {"->>", {kAny, kAny}, kUntyped, "", kSqlite},
      {"json_array json_object", {}, kJson, "", kSqlite},
      {"json json_array json_object json_quote json_set json_insert json_replace json_remove json_patch",
       {kEmbedded},
       kJson,
       "",
       kVariadic | kSqlite},
      {"json_group_array json_group_object", {kEmbedded}, kJson, "", kVariadic | kAggregate | kSqlite},
      {"json_extract", {kAny}, kUntyped, "", kVariadic | kSqlite},
      {"json_type", {kAny}, kText, "", kVariadic | kSqlite},
      {"json_array_length json_valid", {kAny}, kInt4, "", kVariadic | kSqlite},
  };
}

}  // namespace quorate::sql
