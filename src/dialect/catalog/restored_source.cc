#include "dialect/catalog/restored_source.h"

#include <absl/container/flat_hash_map.h>
#include <absl/strings/str_split.h>
#include <fmt/ranges.h>

#include "dialect/catalog/source_text.h"
#include "dialect/functions/text.h"
#include "dialect/signatures/signature.h"
#include "dialect/syntax/identifiers.h"
#include "dialect/syntax/statement.h"
#include "dialect/syntax/table_names.h"
#include "dialect/types/conversion.h"

namespace quorate::sql {
namespace {

using enum Type;
using Arguments = std::vector<std::string>;

// One way in which a signature is translated to a call of an internal function.
struct CallPattern {
  std::string name;  // PostgreSQL's.
  Signature signature;
  Arguments arguments;  // Each is {n} for the parameter n, {b}, or a constant.
};

using CallPatterns = absl::flat_hash_map<std::string, std::vector<CallPattern>>;

void add_pattern(const Signature& signature, const std::string& name, std::string sql,
                 CallPatterns& patterns) {
  if (sql == kPrefixedName) sql += name;
  if (!sql.starts_with(kPrefixedName) || name.starts_with('?') || signature.has_trait(kSqlite)) return;
  const auto [function, list] = split_once(sql, '(');
  if (contains_character(list, '(')) return;
  CallPattern pattern{name, signature};
  if (!list.empty()) pattern.arguments = absl::StrSplit(std::string(list.substr(0, list.size() - 1)), ", ");
  for (size_t index = 0; list.empty() && index < signature.parameters.size(); ++index)
    pattern.arguments.push_back(fmt::format("{{{}}}", index));
  if (signature.has_trait(kHasWindowVariant)) patterns[std::string(function) + "_window"].push_back(pattern);
  patterns[std::string(function)].push_back(std::move(pattern));
}

// By the internal function's name.
const CallPatterns& get_call_patterns() {
  static const CallPatterns kPatterns = [] {
    CallPatterns patterns;
    for (const auto list_signatures :
         {list_number_signatures, list_aggregate_signatures, list_text_signatures, list_json_signatures,
          list_datetime_signatures}) {
      for (const Signature& signature : list_signatures()) {
        for (const std::string& name : Arguments(absl::StrSplit(std::string(signature.names), ' '))) {
          add_pattern(signature, name, std::string(signature.sql), patterns);
          add_pattern(signature, name, std::string(signature.local_sql), patterns);
        }
      }
    }
    return patterns;
  }();
  return kPatterns;
}

bool matches_call(const CallPattern& pattern, const Arguments& arguments) {
  return std::ranges::equal(pattern.arguments, arguments,
                            [](const std::string& expected, const std::string& actual) {
                              return expected.starts_with('{') || expected == actual;
                            });
}

std::string format_cast(const std::string& value, const DeclaredType& type) {
  return fmt::format("CAST({} AS {})", value,
                     type == DeclaredType{kChar} ? "bpchar" : format_type_name(type));
}

// The translation has dropped the casts that change no stored value, and writes most constants as strings.
// `types` are those that the parameter has in the matching signatures.
std::string convert_argument(const std::string& argument, const std::set<Type>& types) {
  if (types.size() == 1) return *types.begin() > kAsJson ? format_cast(argument, {*types.begin()}) : argument;
  for (const Type widest : {kNumeric, kFloat8, kInt8, kInterval, kTimestamp}) {
    if (types.contains(widest) && (is_number_type(widest) || argument.starts_with('\'')))
      return format_cast(argument, {widest});
  }
  return argument;
}

std::optional<std::string> restore_signature_call(const std::string& function, Arguments arguments,
                                                  std::string_view quantifier) {
  const auto patterns = get_call_patterns().find(function);
  if (patterns == get_call_patterns().end()) return std::nullopt;
  const auto first = std::ranges::find_if(
      patterns->second, [&](const CallPattern& pattern) { return matches_call(pattern, arguments); });
  if (first == patterns->second.end()) return std::nullopt;
  Arguments operands(first->signature.parameters.size());
  for (size_t index = 0; index < operands.size(); ++index) {
    const auto position = std::ranges::find(first->arguments, fmt::format("{{{}}}", index));
    if (position == first->arguments.end()) return std::nullopt;
    std::set<Type> types;
    for (const CallPattern& pattern : patterns->second) {
      if (pattern.name == first->name && pattern.arguments == first->arguments)
        types.insert(pattern.signature.parameters[index]);
    }
    const std::string& argument = arguments[position - first->arguments.begin()];
    if (first->name == "extract" && index == 0)
      operands[0] = argument;
    else
      operands[index] = convert_argument(argument, types);
  }
  if (first->name == "extract") return fmt::format("extract({} FROM {})", operands[0], operands[1]);
  if (absl::ascii_isalpha(first->name.front()))
    return fmt::format("{}({}{})", first->name, quantifier, fmt::join(operands, ", "));
  return operands.size() == 1 ? fmt::format("({} ({}))", first->name, operands[0])
                              : fmt::format("(({}) {} ({}))", operands[0], first->name, operands[1]);
}

// The calls that the translator makes without a signature.
std::optional<std::string> restore_conversion(const std::string& function, const Arguments& arguments) {
  if (function == "quorate_numeric" && !arguments.empty()) return format_cast(arguments[0], {kNumeric});
  if (arguments.size() == 1 &&
      Token{.text = function}.is_any({"quorate_int2", "quorate_int4", "quorate_int8"}))
    return "(" + arguments[0] + ")";
  if (arguments.size() != 5 || (function != "quorate_cast" && function != "quorate_local_cast"))
    return std::nullopt;
  // The source type, the target type, and its length and scale.
  std::array<int32_t, 4> numbers{};
  for (size_t index = 0; index < numbers.size(); ++index) {
    if (!parse_number(arguments[index + 1], numbers[index])) return std::nullopt;
  }
  const auto is_known = [](int32_t oid) {
    return std::ranges::count(get_type_properties(), static_cast<Type>(oid), &TypeProperties::type) != 0;
  };
  if (!is_known(numbers[0]) || !is_known(numbers[1])) return std::nullopt;
  return format_cast(format_cast(arguments[0], {static_cast<Type>(numbers[0])}),
                     {static_cast<Type>(numbers[1]), numbers[2], numbers[3]});
}

std::string restore_range(TokenCursor& cursor, TokenRange range);

// Consumes the call at `cursor`.
std::string restore_call(TokenCursor& cursor) {
  const std::string function = to_lower(cursor.read_token().text);
  cursor.expect_token("(");
  const std::string_view quantifier = cursor.accept_token("DISTINCT") ? "DISTINCT " : "";
  Arguments arguments;
  while (!cursor.accept_token(")")) {
    if (!arguments.empty()) cursor.expect_token(",");
    const TokenRange range = skip_terms_until(cursor, {","});
    arguments.push_back(restore_range(cursor, range));
    cursor.set_index(range.end);
  }
  if (std::optional<std::string> text = restore_conversion(function, arguments)) return *text;
  return restore_signature_call(function, arguments, quantifier)
      .value_or(fmt::format("{}({}{})", function, quantifier, fmt::join(arguments, ", ")));
}

std::string restore_range(TokenCursor& cursor, TokenRange range) {
  std::string text;
  cursor.set_index(range.begin);
  while (cursor.get_index() < range.end) {
    const Token& token = cursor.peek_token();
    const Token& next = cursor.peek_token(1);
    const Token& previous = cursor.get_token(cursor.get_index() - 1);
    if (token.is("COLLATE") && (next.text.starts_with(kPrefixedName) || next.is("BINARY"))) {
      cursor.set_index(cursor.get_index() + 2);
      continue;
    }
    if (!text.empty() && previous.text.end() != token.text.begin()) text += ' ';
    if (token.text.starts_with(kPrefixedName) && next.is("(")) {
      text += restore_call(cursor);
      continue;
    }
    if (token.kind == TokenKind::kBlob) {
      text += fmt::format(R"(CAST('\x{} AS bytea))", cursor.read_token().text.substr(2));
      continue;
    }
    if (cursor.accept_sequence({"LIMIT", "-", "1"})) {
      text += "LIMIT ALL";
      continue;
    }
    const bool is_cast_type = previous.is("AS") && next.is(")");
    text += is_cast_type && token.is("REAL")      ? "double precision"
            : is_cast_type && token.is("INTEGER") ? "bigint"
            : token.is("ifnull") && next.is("(")  ? "coalesce"
                                                  : token.text;
    cursor.read_token();
  }
  return text;
}

}  // namespace

std::string restore_source(std::string_view translation) {
  TokenCursor cursor(translation);
  return restore_range(cursor, {0, cursor.get_token_count()});
}

std::string restore_view_source(std::string_view translation, std::span<const CatalogColumn> columns) {
  std::string query = restore_source(translation);
  const bool computes_values = has_token(translation, [](const Token& token, const Token& next) {
    return token.kind == TokenKind::kString || token.kind == TokenKind::kNumber ||
           token.kind == TokenKind::kBlob || token.is("NULL") || (token.is_identifier() && next.is("("));
  });
  if (!computes_values || columns.empty()) return query;
  std::vector<std::string> names;
  std::vector<std::string> items;
  for (const CatalogColumn& column : columns) {
    const std::string& name = names.emplace_back(format_identifier(column.name));
    items.push_back(column.type.type == kUnknown ? name : format_cast(name, column.type) + " AS " + name);
  }
  return fmt::format("SELECT {} FROM ({}) AS restored ({})", fmt::join(items, ", "), query,
                     fmt::join(names, ", "));
}

}  // namespace quorate::sql
