// Text and bytes.
#include "dialect/signatures/signature.h"

namespace quorate::sql {

std::vector<Signature> list_text_signatures() {
  using enum Type;
  std::vector<Signature> signatures = {
      {"||", {kText, kText}, kText},
      {"||", {kText, kAsText}, kText},
      {"||", {kAsText, kText}, kText},
      {"||", {kBytea, kBytea}, kBytea, "CAST({0} || {1} AS BLOB)"},
      {"||", {kUntyped, kUntyped}, kText, "", kSqlite},
      {"length char_length character_length", {kText}, kInt4, "length"},
      {"octet_length", {kText}, kInt4, kPrefixedName},
      {"octet_length", {kChar}, kInt4, kPrefixedName},
      {"octet_length", {kBytea}, kInt4, kPrefixedName},
      {"bit_length", {kText}, kInt4, "(quorate_octet_length({0}) * 8)"},
      {"bit_length", {kBytea}, kInt4, "(quorate_octet_length({0}) * 8)"},
      {"btrim", {kText}, kText, "trim"},
      {"btrim", {kText, kText}, kText, "trim"},
      {"lpad rpad repeat", {kText, kInt4}, kText, kPrefixedName},
      {"lpad rpad", {kText, kInt4, kText}, kText, kPrefixedName},
      {"reverse md5", {kText}, kText, kPrefixedName},
      {"reverse sha224 sha256 sha384 sha512", {kBytea}, kBytea, kPrefixedName},
      {"md5", {kBytea}, kText, kPrefixedName},
      {"crc32 crc32c", {kBytea}, kInt8, kPrefixedName},
      {"hashtext ascii", {kText}, kInt4, kPrefixedName},
      {"hashtextextended", {kText, kInt8}, kInt8, kPrefixedName},
      {"chr", {kInt4}, kText, kPrefixedName},
      {"initcap", {kText}, kText, kPrefixedName, 0, "", "quorate_ascii_initcap"},
      {"translate", {kText, kText, kText}, kText, kPrefixedName},
      {"split_part", {kText, kText, kInt4}, kText, kPrefixedName},
      {"^@ starts_with", {kText, kText}, kBoolean, "quorate_starts_with"},
      {"string_to_array", {kText, kText}, kTextArray, kPrefixedName},
      {"string_to_array", {kText, kText, kText}, kTextArray, kPrefixedName},
      {"string_to_table", {kText, kText}, kText, "string_to_table", kReturnsRows},
      {"string_to_table", {kText, kText, kText}, kText, "string_to_table", kReturnsRows},
      {"overlay", {kText, kText, kInt4}, kText, kPrefixedName},
      {"overlay", {kText, kText, kInt4, kInt4}, kText, kPrefixedName},
      {"overlay", {kBytea, kBytea, kInt4}, kBytea, kPrefixedName},
      {"overlay", {kBytea, kBytea, kInt4, kInt4}, kBytea, kPrefixedName},
      {"position", {kBytea, kBytea}, kInt4, "instr"},
      {"encode convert_from", {kBytea, kText}, kText, kPrefixedName},
      {"decode convert_to", {kText, kText}, kBytea, kPrefixedName},
      {"get_byte", {kBytea, kInt4}, kInt4, kPrefixedName},
      {"get_bit", {kBytea, kInt8}, kInt4, kPrefixedName},
      {"set_byte", {kBytea, kInt4, kInt4}, kBytea, kPrefixedName},
      {"set_bit", {kBytea, kInt8, kInt4}, kBytea, kPrefixedName},
      {"to_hex", {kInt4}, kText, "quorate_digits({0}, 32, 16)"},
      {"to_hex", {kInt8}, kText, "quorate_digits({0}, 64, 16)"},
      {"to_oct", {kInt4}, kText, "quorate_digits({0}, 32, 8)"},
      {"to_oct", {kInt8}, kText, "quorate_digits({0}, 64, 8)"},
      {"to_bin", {kInt4}, kText, "quorate_digits({0}, 32, 2)"},
      {"to_bin", {kInt8}, kText, "quorate_digits({0}, 64, 2)"},
      {"quote_literal", {kAsText}, kText, "nullif(quorate_format('%L', {0}), 'NULL')"},
      {"quote_nullable", {kAsText}, kText, "quorate_format('%L', {0})"},
      {"num_nulls num_nonnulls", {kAsText}, kInt4, kPrefixedName, kVariadic},
      {"unistr", {kText}, kText, kPrefixedName},
      {"bit_count", {kBytea}, kInt8, kPrefixedName},
      // As PostgreSQL's for bit strings, it makes a call with an argument of unknown type ambiguous.
      {"bit_count", {kInterval}, kInt8, "", kUndefined},
      {"similar_to_escape", {kText}, kText, kPrefixedName},
      {"similar_to_escape", {kText, kText}, kText, kPrefixedName},
      {"length", {kBytea}, kInt4},
      {"length", {kUntyped}, kInt4},
      {.names = "lower", .parameters = {kText}, .result = kText, .ascii_sql = "quorate_ascii_lower"},
      {.names = "upper", .parameters = {kText}, .result = kText, .ascii_sql = "quorate_ascii_upper"},
      {"trim ltrim rtrim", {kText}, kText},
      {"trim ltrim rtrim", {kText, kText}, kText},
      {"replace", {kText, kText, kText}, kText},
      {"strpos position", {kText, kText}, kInt4, "instr"},
      {"substr substring", {kText, kInt4}, kText},
      {"substr substring", {kText, kInt4, kInt4}, kText},
      {"substr substring", {kBytea, kInt4}, kBytea},
      {"substr substring", {kBytea, kInt4, kInt4}, kBytea},
      {"substring", {kText, kText}, kText, "quorate_regexp_substring", kPassesCollation},
      {"substring", {kText, kText, kText}, kText, "", kUnsupported},
      {"left", {kText, kInt4}, kText, "quorate_left"},
      {"right", {kText, kInt4}, kText, "quorate_right"},
      {"concat", {kAsOutput}, kText, "quorate_concat", kVariadic},
      {"concat_ws", {kText, kAsOutput}, kText, "quorate_concat_ws", kVariadic},
      {"format", {kText}, kText, "quorate_format"},
      {"format", {kText, kAsOutput}, kText, "quorate_format", kVariadic},
      {"trim btrim", {kBytea, kBytea}, kBytea, "quorate_btrim"},
      {"ltrim rtrim", {kBytea, kBytea}, kBytea, kPrefixedName},
      {"string_agg", {kText, kText}, kText, "group_concat", kAggregate | kHasWindowVariant},

      {"group_concat", {kAny}, kText, "group_concat", kVariadic | kAggregate | kHasWindowVariant | kSqlite},
      {"printf format", {kAny}, kText, "", kVariadic | kSqlite},
      {"hex quote soundex", {kAny}, kText, "", kSqlite},
      {"char", {kInt8}, kText, "", kVariadic | kSqlite},
      {"unicode", {kAny}, kInt4, "", kSqlite},
      {"instr", {kAny, kAny}, kInt4, "", kSqlite},
      {"like glob", {kAny, kAny}, kBoolean, "", kVariadic | kSqlite},
  };
  // Each may leave out its parameters after the first `required_count`.
  const auto add_regexp = [&](std::string_view name, std::vector<Type> parameters, size_t required_count,
                              Type result, uint32_t traits = 0) {
    for (; parameters.size() >= required_count; parameters.pop_back())
      signatures.push_back({name, parameters, result, traits == kReturnsRows ? name : kPrefixedName,
                            traits | kPassesCollation});
  };
  add_regexp("regexp_like", {kText, kText, kText}, 2, kBoolean);
  add_regexp("regexp_match", {kText, kText, kText}, 2, kTextArray);
  add_regexp("regexp_matches", {kText, kText, kText}, 2, kTextArray, kReturnsRows);
  add_regexp("regexp_split_to_array", {kText, kText, kText}, 2, kTextArray);
  add_regexp("regexp_split_to_table", {kText, kText, kText}, 2, kText, kReturnsRows);
  add_regexp("regexp_count", {kText, kText, kInt4, kText}, 2, kInt4);
  add_regexp("regexp_instr", {kText, kText, kInt4, kInt4, kInt4, kText, kInt4}, 2, kInt4);
  add_regexp("regexp_substr", {kText, kText, kInt4, kInt4, kText, kInt4}, 2, kText);
  add_regexp("regexp_replace", {kText, kText, kText, kText}, 3, kText);
  add_regexp("regexp_replace", {kText, kText, kText, kInt4, kInt4, kText}, 4, kText);
  return signatures;
}

}  // namespace quorate::sql
