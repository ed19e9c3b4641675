#include "sql/schema/legacy_source.h"

#include <fmt/format.h>

#include <map>

#include "dialect/syntax/token_cursor.h"
#include "dialect/types/conversion.h"

namespace quorate::sql {
namespace {

using Arguments = std::vector<std::string>;

// The arguments are a value, the OIDs of its type and of the target, and the target's length and scale.
std::string restore_conversion(const Arguments& arguments, bool is_cast) {
  uint32_t oid = 0;
  parse_number(arguments[2], oid);
  DeclaredType target{get_type_from_oid(oid)};
  // Translation adds the modifiers of an assignment again.
  if (is_cast) parse_number(arguments[3], target.length);
  if (is_cast && (target.length >= 0 || target.type != Type::kNumeric) && !is_text_type(target.type))
    parse_number(arguments[4], target.scale);
  const bool is_narrowing = target == DeclaredType{Type::kNumeric} && arguments[1] == arguments[2];
  if (is_narrowing || target.type == Type::kUnknown) return arguments[0];
  return fmt::format("CAST({} AS {})", arguments[0], format_type_name(target));
}

// Returns nothing for a call that the source had too.
std::optional<std::string> restore_call(std::string_view name, const Arguments& arguments) {
  static const std::map<std::string_view, std::string_view> kBinaryForms = {
      {"add", "({} + {})"},         {"subtract", "({} - {})"},
      {"multiply", "({} * {})"},    {"divide", "(CAST({} AS numeric) / {})"},
      {"modulo", "({} % {})"},      {"add_days", "({} + {})"},
      {"add_to_days", "({} + {})"}, {"subtract_dates", "({} - {})"},
      {"match", "({} ~ {})"},       {"match_any_case", "({} ~* {})"}};
  if (name == "date" && arguments == Arguments{"now()"}) return "CURRENT_DATE";
  if (name == "current_user") return "current_user";
  if (!consume_prefix(name, "quorate_")) return std::nullopt;
  if (arguments.size() == 2) {
    if (name == "add_days" && arguments[1].starts_with("-("))
      return fmt::format("({} - {})", arguments[0], arguments[1].substr(1));
    if (const auto form = kBinaryForms.find(name); form != kBinaryForms.end())
      return fmt::format(fmt::runtime(form->second), arguments[0], arguments[1]);
  }
  if (arguments.size() == 5 && (name == "cast" || name == "assign"))
    return restore_conversion(arguments, name == "cast");
  if (arguments.size() == 3 && name == "add_interval")
    return fmt::format("({} {} {}::interval)", arguments[0], arguments[2] == "1" ? '+' : '-', arguments[1]);
  if (arguments.size() == 1 && name == "fold_case") return arguments[0];
  if (Token{.text = name}.is_any({"round", "sum", "avg", "concat", "concat_ws", "left", "right"}))
    return fmt::format("{}({})", name, fmt::join(arguments, ", "));
  return std::nullopt;
}

class SourceRestorer {
 public:
  explicit SourceRestorer(std::string_view text) : cursor_(text) {}

  // Reads to the end of the text, or of the enclosing parentheses.
  Arguments restore_list() {
    Arguments items;
    do {
      items.emplace_back(strip_whitespace(restore_item()));
    } while (cursor_.accept_token(","));
    return items;
  }

 private:
  std::string restore_item() {
    std::string text;
    while (!cursor_.is_at_end() && !cursor_.peek_token().is_any({",", ")"})) {
      const Token& token = cursor_.read_token();
      if (token.is("(")) {
        text += fmt::format("({})", fmt::join(restore_parenthesized_list(), ", "));
      } else if (token.kind == TokenKind::kWord && cursor_.accept_token("(")) {
        text += restore_call_arguments(token.text);
      } else if (token.is("ESCAPE") && cursor_.accept_token(R"('\')")) {
        // It is the default now.
      } else {
        text += token.is("LIKE") && cursor_.peek_token().is("quorate_fold_case") ? "ILIKE" : token.text;
      }
      if (get_gap_size(cursor_.get_index()) > 0) text += ' ';
    }
    return text;
  }

  Arguments restore_parenthesized_list() {
    Arguments items = restore_list();
    cursor_.expect_token(")");
    return items;
  }

  std::string restore_call_arguments(std::string_view name) {
    // The spaces on both sides of the erased FROM remain.
    const bool is_extract = name == "date_part" && cursor_.peek_token().kind == TokenKind::kString &&
                            get_gap_size(cursor_.get_index() + 2) > 1;
    const std::string field = is_extract ? unquote_token(cursor_.peek_token()) : "";
    const Arguments arguments = restore_parenthesized_list();
    if (is_extract) return fmt::format("extract({} FROM {})", field, arguments.back());
    return restore_call(name, arguments).value_or(fmt::format("{}({})", name, fmt::join(arguments, ", ")));
  }

  // The number of characters between the token at `index` and the one before.
  ptrdiff_t get_gap_size(uint32_t index) const {
    if (index >= cursor_.get_token_count()) return 0;
    return cursor_.get_token(index).text.begin() - cursor_.get_token(index - 1).text.end();
  }

  TokenCursor cursor_;
};

}  // namespace

std::string restore_legacy_source(std::string_view stored_text) {
  return fmt::to_string(fmt::join(SourceRestorer(stored_text).restore_list(), ", "));
}

}  // namespace quorate::sql
