#include "dialect/resolve/view_summary.h"

#include <fmt/format.h>

#include <sstream>

#include "dialect/functions/locale_collations.h"

namespace quorate::sql {
namespace {

constexpr std::string_view kSummaryPrefix = "/* quorate_view_1 ";

// The comment follows the first AS. One inside a string or a name is not taken for it.
std::string_view find_summary_text(std::string_view view_sql) {
  Tokenizer tokenizer(view_sql);
  Token token = tokenizer.read_token();
  while (token.kind != TokenKind::kEnd && !token.is("AS")) token = tokenizer.read_token();
  std::string_view rest = strip_leading_whitespace({token.text.end(), view_sql.end()});
  return consume_prefix(rest, kSummaryPrefix) ? rest.substr(0, rest.find('*')) : "";
}

}  // namespace

std::string format_view_summary(const ViewSummary& summary) {
  std::string text =
      fmt::format("{}{} {}", kSummaryPrefix, summary.expansion.node_count, summary.expansion.depth);
  for (const ResolvedColumn& column : summary.columns) {
    const auto& [declared, is_stored_form, typing, is_inexact, is_not_null, modifier, is_error, collation] =
        column.type;
    text +=
        fmt::format(" , {} {} {} {:d} {:d} {} {:d} {:d} {} {} {} {}", static_cast<uint32_t>(declared.type),
                    declared.length, declared.scale, declared.resolves_as_int4, is_stored_form,
                    static_cast<int>(typing), is_inexact, is_not_null, modifier.length, modifier.scale,
                    column.expansion.node_count, column.expansion.depth);
    if (column.folding != Folding::kNone) text += fmt::format(" = {}", static_cast<int>(column.folding));
    if (column.type.has_c_collation()) text += " C";
    if (get_locale_code(collation) != 0) text += fmt::format(" L {}", get_locale_code(collation));
  }
  return text + " */";
}

std::string remove_view_summary(std::string_view view_sql) {
  const std::string_view summary = find_summary_text(view_sql);
  if (summary.empty()) return std::string(view_sql);
  std::string_view rest(summary.end(), view_sql.end());
  consume_prefix(rest, "*/");
  return std::string(view_sql.begin(), summary.begin() - kSummaryPrefix.size())
      .append(strip_leading_whitespace(rest));
}

std::optional<ViewSummary> parse_view_summary(std::string_view view_sql) {
  std::istringstream input{std::string(find_summary_text(view_sql))};
  ViewSummary summary;
  if (!(input >> summary.expansion.node_count >> summary.expansion.depth)) return std::nullopt;
  for (char separator = 0; input >> separator;) {
    if (int folding_number = 0; separator == '=' && !summary.columns.empty() && input >> folding_number) {
      summary.columns.back().folding = static_cast<Folding>(folding_number);
      continue;
    }
    if (LocaleCode code = 0; separator == 'L' && !summary.columns.empty() && input >> code) {
      summary.columns.back().type.collation = make_collation(code, /*is_explicit=*/false);
      continue;
    }
    if (separator == 'C' && !summary.columns.empty()) {
      summary.columns.back().type.collation = TextCollation::kImplicitC;
      continue;
    }
    ResolvedColumn& column = summary.columns.emplace_back();
    auto& [declared, is_stored_form, typing, is_inexact, is_not_null, modifier, is_error, collation] =
        column.type;
    uint32_t oid = 0;
    int typing_number = 0;
    input >> oid >> declared.length >> declared.scale >> declared.resolves_as_int4 >> is_stored_form >>
        typing_number >> is_inexact >> is_not_null >> modifier.length >> modifier.scale >>
        column.expansion.node_count >> column.expansion.depth;
    if (!input) return std::nullopt;
    declared.type = static_cast<Type>(oid);
    typing = static_cast<Typing>(typing_number);
  }
  return summary;
}

}  // namespace quorate::sql
