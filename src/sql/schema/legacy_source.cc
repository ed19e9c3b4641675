#include "sql/schema/legacy_source.h"

#include <fmt/format.h>

#include <map>

#include "dialect/syntax/rewriter.h"
#include "dialect/syntax/statement.h"
#include "dialect/syntax/token_cursor.h"
#include "dialect/types/conversion.h"

namespace quorate::sql {
namespace {

using Arguments = std::vector<std::string>;

bool has_number_token(std::string_view text) {
  for (TokenCursor cursor(text); !cursor.is_at_end();) {
    if (cursor.read_token().kind == TokenKind::kNumber) return true;
  }
  return false;
}

// The arguments are a value, the OIDs of its type and of the target, and the target's length and scale.
std::string restore_conversion(const Arguments& arguments, bool is_cast, bool restores_scales) {
  uint32_t source_oid = 0;
  uint32_t target_oid = 0;
  int32_t scale = -1;
  parse_number(arguments[1], source_oid);
  parse_number(arguments[2], target_oid);
  parse_number(arguments[4], scale);
  DeclaredType target{get_type_from_oid(target_oid)};
  // Translation adds the modifiers of an assignment again.
  if (is_cast) parse_number(arguments[3], target.length);
  const bool is_textual = is_text_type(target.type) || is_json_type(target.type);
  if (is_cast && (target.length >= 0 || target.type != Type::kNumeric) && !is_textual) target.scale = scale;
  const bool is_numeric = get_type_from_oid(source_oid) == Type::kNumeric;
  const bool is_narrowing = is_numeric && target == DeclaredType{Type::kNumeric};
  std::string value = arguments[0];
  // The constant 1.10 was stored as 1.1, and only this scale tells how many digits the result had.
  if (restores_scales && is_numeric && scale > 0 && (is_textual || (is_narrowing && arguments[3] == "-1")) &&
      has_number_token(value)) {
    value = fmt::format("({} + 0.{})", value, std::string(scale, '0'));
  }
  if (is_narrowing || target.type == Type::kUnknown) return value;
  // Translation adds these implicit casts again, and spells an explicit one otherwise.
  const Type source = get_type_from_oid(source_oid);
  if (!restores_scales && !is_cast &&
      ((source == Type::kDate && target.type == Type::kTimestamp) ||
       (source == Type::kInt8 && target.type == Type::kNumeric)))
    return fmt::format("({})", value);
  // Under Typing::kLoose, CAST would have SQLite's meaning. INTEGER had the OID of BIGINT, and keeps its sum.
  return fmt::format("(({})::{})", value, target.type == Type::kInt8 ? "integer" : format_type_name(target));
}

// SQLite's substr counts a negative start from the end.
std::optional<std::string> restore_substring(const Arguments& arguments) {
  int32_t start = 0;
  if (arguments.size() < 2 || !parse_number(arguments[1], start) || start >= 0) return std::nullopt;
  return fmt::format("substr({0}, length({0}) - {1}{2})", arguments[0], -(start + 1),
                     arguments.size() > 2 ? ", " + arguments[2] : "");
}

// SQLite 3.40 read any key of -> and ->> as a path.
std::string restore_json_key(const Token& key) {
  const std::string text = unquote_token(key);
  if (text.starts_with('$') || text.find_first_of(".[") == std::string::npos) return std::string(key.text);
  return quote_literal((text.starts_with('[') ? "$" : "$.") + text);
}

// Returns nothing for a call that the source had too.
std::optional<std::string> restore_call(std::string_view name, const Arguments& arguments,
                                        bool restores_scales) {
  static const std::map<std::string_view, std::string_view> kBinaryForms = {
      {"add", "({} + {})"},
      {"subtract", "({} - {})"},
      {"multiply", "({} * {})"},
      {"divide", "(CAST({} AS numeric) / {})"},
      {"modulo", "({} % {})"},
      {"add_days", "({} + {})"},
      {"add_to_days", "({} + {})"},
      {"subtract_dates", "({} - {})"},
      {"float_add", "(({}) + ({}))"},
      {"float_subtract", "(({}) - ({}))"},
      {"float_multiply", "(({}) * ({}))"},
      {"float_divide", "(({}) / ({}))"},
      {"match", "({} ~ {})"},
      {"match_any_case", "({} ~* {})"}};
  if (name == "date" && arguments == Arguments{"now()"}) return "CURRENT_DATE";
  if (name == "current_user") return "current_user";
  // With one argument, it would have PostgreSQL's meaning.
  if (equals_ignoring_case(name, "json_each") && arguments.size() == 1)
    return fmt::format("{}({}, '$')", name, arguments[0]);
  if (Token{.text = name}.is_any({"substr", "substring"})) return restore_substring(arguments);
  if (!consume_prefix(name, "quorate_")) return std::nullopt;
  if (arguments.size() == 2) {
    if (name == "add_days" && arguments[1].starts_with("-("))
      return fmt::format("({} - {})", arguments[0], arguments[1].substr(1));
    if (const auto form = kBinaryForms.find(name); form != kBinaryForms.end())
      return fmt::format(fmt::runtime(form->second), arguments[0], arguments[1]);
  }
  if (arguments.size() == 5 && (name == "cast" || name == "assign"))
    return restore_conversion(arguments, name == "cast", restores_scales);
  if (arguments.size() == 3 && name == "add_interval")
    return fmt::format("({} {} {}::interval)", arguments[0], arguments[2] == "1" ? '+' : '-', arguments[1]);
  if (arguments.size() == 1 && name == "fold_case") return arguments[0];
  if (arguments.size() == 1 && name == "int8") return fmt::format("({})", arguments[0]);
  if (consume_prefix(name, "float_") ||
      Token{.text = name}.is_any({"round", "sum", "avg", "concat", "concat_ws", "left", "right"}))
    return fmt::format("{}({})", name, fmt::join(arguments, ", "));
  return std::nullopt;
}

class SourceRestorer {
 public:
  SourceRestorer(std::string_view text, bool restores_scales)
      : cursor_(text), restores_scales_(restores_scales) {}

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
      if (token.is("ON") && cursor_.peek_token().is("CONFLICT") && cursor_.peek_token(1).is("("))
        is_in_conflict_target_ = true;
      if (token.is("DO") && cursor_.peek_token().is_any({"NOTHING", "UPDATE"}))
        is_in_conflict_target_ = false;
      if (token.is("(")) {
        text += fmt::format("({})", fmt::join(restore_parenthesized_list(), ", "));
      } else if (token.kind == TokenKind::kWord && cursor_.accept_token("(")) {
        text += restore_call_arguments(token.text);
      } else if (token.is("ESCAPE") && cursor_.accept_token(R"('\')")) {
        // It is the default now.
      } else if (token.is("quorate_source") && cursor_.accept_sequence({"WHERE", "1"})) {
        text += "quorate_source WHERE true";
      } else if (token.is("LIMIT") && cursor_.peek_token(2).is_any({"OFFSET", ")", ";", ""}) &&
                 cursor_.accept_sequence({"-", "1"})) {
        text += "LIMIT ALL";
      } else if (token.is_any({"->", "->>"}) && cursor_.peek_token().kind == TokenKind::kString) {
        text += fmt::format("{} {}", token.text, restore_json_key(cursor_.read_token()));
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
    return restore_call(name, arguments, restores_scales_ && !is_in_conflict_target_)
        .value_or(fmt::format("{}({})", name, fmt::join(arguments, ", ")));
  }

  // The number of characters between the token at `index` and the one before.
  ptrdiff_t get_gap_size(uint32_t index) const {
    if (index >= cursor_.get_token_count()) return 0;
    return cursor_.get_token(index).text.begin() - cursor_.get_token(index - 1).text.end();
  }

  TokenCursor cursor_;
  const bool restores_scales_;
  bool is_in_conflict_target_ = false;  // It needs the spelling of its index, whose scales are not restored.
};

bool is_cast_to_float(const TokenCursor& cursor, uint32_t index) {
  uint32_t end = index + 1;
  for (; index > 0 && cursor.get_token(index - 1).is("(") && cursor.get_token(end).is(")"); --index) ++end;
  return index >= 2 && cursor.get_token(index - 2).is("CAST") && cursor.get_token(end).is("AS") &&
         cursor.get_token(end + 1).is("REAL");
}

// Returns the token indexes of each identifier.
std::map<std::string_view, std::vector<uint32_t>> find_identifiers(const TokenCursor& cursor) {
  std::map<std::string_view, std::vector<uint32_t>> indexes;
  for (uint32_t index = 0; index < cursor.get_token_count(); ++index) {
    if (cursor.get_token(index).is_identifier()) indexes[cursor.get_token(index).text].push_back(index);
  }
  return indexes;
}

}  // namespace

std::string copy_float_casts(std::string_view stored_text, std::string_view new_text) {
  const TokenCursor stored_cursor(stored_text);
  const TokenCursor new_cursor(new_text);
  auto new_indexes = find_identifiers(new_cursor);
  Rewriter rewriter(stored_cursor);
  for (const auto& [name, indexes] : find_identifiers(stored_cursor)) {
    if (new_indexes[name].size() != indexes.size()) continue;
    for (size_t rank = 0; rank < indexes.size(); ++rank) {
      if (is_cast_to_float(new_cursor, new_indexes[name][rank]) &&
          !is_cast_to_float(stored_cursor, indexes[rank]))
        rewriter.wrap_range({indexes[rank], indexes[rank] + 1}, "CAST(", " AS REAL)");
    }
  }
  return rewriter.render_range({0, stored_cursor.get_token_count()});
}

std::string restore_legacy_source(std::string_view stored_text, bool restores_scales) {
  return fmt::to_string(fmt::join(SourceRestorer(stored_text, restores_scales).restore_list(), ", "));
}

std::string keep_ascii_case_mapping(std::string_view stored_text) {
  const TokenCursor cursor(stored_text);
  Rewriter rewriter(cursor);
  for (uint32_t index = 0; index < cursor.get_token_count(); ++index) {
    const Token& name = cursor.get_token(index);
    if (name.is_any({"lower", "upper"}) && cursor.get_token(index + 1).is("("))
      rewriter.replace_token(index, "quorate_ascii_" + to_lower(name.text));
  }
  return rewriter.render_range({0, cursor.get_token_count()});
}

}  // namespace quorate::sql
