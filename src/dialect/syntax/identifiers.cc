#include "dialect/syntax/identifiers.h"

#include <absl/container/flat_hash_set.h>
#include <absl/strings/str_split.h>

#include "dialect/syntax/parser.h"
#include "dialect/syntax/statement.h"

namespace quorate::sql {
namespace {

// PostgreSQL 15's keywords, other than the unreserved ones.
constexpr const char* kKeywords =
    "all analyse analyze and any array as asc asymmetric authorization between bigint binary bit boolean "
    "both case cast char character check coalesce collate collation column concurrently constraint create "
    "cross current_catalog current_date current_role current_schema current_time current_timestamp "
    "current_user dec decimal default deferrable desc distinct do else end except exists extract false "
    "fetch float for foreign freeze from full grant greatest group grouping having ilike in initially "
    "inner inout int integer intersect interval into is isnull join lateral leading least left like limit "
    "localtime localtimestamp national natural nchar none normalize not notnull null nullif numeric "
    "offset on only or order out outer overlaps overlay placing position precision primary real "
    "references returning right row select session_user setof similar smallint some substring symmetric "
    "table tablesample then time timestamp to trailing treat trim true union unique user using values "
    "varchar variadic verbose when where window with xmlattributes xmlconcat xmlelement xmlexists "
    "xmlforest xmlnamespaces xmlparse xmlpi xmlroot xmlserialize xmltable";

}  // namespace

std::string_view get_reserved_keywords() {
  return kKeywords;
}

std::string format_identifier(std::string_view name) {
  static const absl::flat_hash_set<std::string> kKeywordSet = absl::StrSplit(kKeywords, ' ');
  const bool is_plain =
      !name.empty() && name.find_first_of("0123456789") != 0 &&
      name.find_first_not_of("abcdefghijklmnopqrstuvwxyz_0123456789") == std::string::npos &&
      !kKeywordSet.contains(std::string(name)) && !is_reserved_word({TokenKind::kWord, name});
  return is_plain ? std::string(name) : quote_identifier(name);
}

std::string format_identifiers(std::span<const std::string> names) {
  std::string list;
  for (const std::string& name : names) list += (list.empty() ? "" : ", ") + format_identifier(name);
  return list;
}

}  // namespace quorate::sql
