// Text and bytes.
#include "dialect/signatures/signature.h"

namespace quorate::sql {

std::vector<Signature> list_text_signatures() {
  using enum Type;
  return {
      {"||", {kText, kText}, kText},
      {"||", {kText, kAsText}, kText},
      {"||", {kAsText, kText}, kText},
      {"||", {kBytea, kBytea}, kBytea, "CAST({0} || {1} AS BLOB)"},
      {"||", {kUntyped, kUntyped}, kText, "", kSqlite},
      {"length char_length", {kText}, kInt4, "length"},
      {"length", {kBytea}, kInt4},
      {"length", {kUntyped}, kInt4},
      {.names = "lower", .parameters = {kText}, .result = kText, .ascii_sql = "quorate_ascii_lower"},
      {.names = "upper", .parameters = {kText}, .result = kText, .ascii_sql = "quorate_ascii_upper"},
      {"trim ltrim rtrim", {kText}, kText},
      {"trim ltrim rtrim", {kText, kText}, kText},
      {"replace", {kText, kText, kText}, kText},
      {"strpos", {kText, kText}, kInt4, "instr"},
      {"substr substring", {kText, kInt4}, kText},
      {"substr substring", {kText, kInt4, kInt4}, kText},
      {"substr substring", {kBytea, kInt4}, kBytea},
      {"substr substring", {kBytea, kInt4, kInt4}, kBytea},
      {"substring", {kText, kText}, kText, "", kUnsupported},
      {"substring", {kText, kText, kText}, kText, "", kUnsupported},
      {"left", {kText, kInt4}, kText, "quorate_left"},
      {"right", {kText, kInt4}, kText, "quorate_right"},
      {"concat", {kAsOutput}, kText, "quorate_concat", kVariadic},
      {"concat_ws", {kText, kAsOutput}, kText, "quorate_concat_ws", kVariadic},
      {"format", {kText}, kText, "quorate_format"},
      {"format", {kText, kAsOutput}, kText, "quorate_format", kVariadic},
      {"trim ltrim rtrim", {kBytea, kBytea}, kBytea, "", kUnsupported},
      {"string_agg", {kText, kText}, kText, "group_concat", kAggregate | kHasWindowVariant},

      {"group_concat", {kAny}, kText, "group_concat", kVariadic | kAggregate | kHasWindowVariant | kSqlite},
      {"printf format", {kAny}, kText, "", kVariadic | kSqlite},
      {"hex quote soundex", {kAny}, kText, "", kSqlite},
      {"char", {kInt8}, kText, "", kVariadic | kSqlite},
      {"unicode", {kAny}, kInt4, "", kSqlite},
      {"instr", {kAny, kAny}, kInt4, "", kSqlite},
      {"like glob", {kAny, kAny}, kBoolean, "", kVariadic | kSqlite},
  };
}

}  // namespace quorate::sql
