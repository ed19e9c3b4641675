#include "sql/request_ids/request_text.h"

#include <re2/re2.h>

#include "dialect/syntax/search_path.h"

namespace quorate::sql {
namespace {

std::string_view trim_whitespace(std::string_view text) {
  constexpr std::string_view kWhitespace = " \t\r\n";
  text.remove_prefix(std::min(text.find_first_not_of(kWhitespace), text.size()));
  return text.substr(0, text.find_last_not_of(kWhitespace) + 1);
}

}  // namespace

std::string_view get_request_text(const StatementPlan& plan, std::string& buffer) {
  const std::string_view text =
      trim_whitespace(get_statement_body(plan.get_text(), plan.get_parsed(), buffer));
  if (text.find(kTemporarySchemaPrefix) == std::string_view::npos) return text;
  static const RE2 kSchemaName(std::string(kTemporarySchemaPrefix) + "[0-9a-f]{16}_[0-9a-f]{24}");
  buffer = std::string(text);
  RE2::GlobalReplace(&buffer, kSchemaName, "pg_temp");
  return buffer;
}

}  // namespace quorate::sql
