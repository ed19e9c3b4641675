#include "dialect/types/json_path.h"

#include <fmt/format.h>

#include "base/error.h"
#include "base/sqlstate.h"
#include "dialect/functions/text.h"
#include "dialect/syntax/ascii.h"
#include "dialect/syntax/tokenizer.h"
#include "dialect/types/decimal.h"
#include "dialect/types/json_reader.h"

namespace quorate::sql {
namespace {

using Node = JsonPathNode;
using enum Node::Kind;

// Parsing and evaluation recurse once for each node at most.
constexpr size_t kMaxNodeCount = 500;

bool is_word_character(char character) {
  return !contains_character("?%$.[]{}()|&!=<>@#,*:-+/\\\" \t\n\r\f", character);
}

class PathParser {
 public:
  explicit PathParser(std::string_view text) : rest_(text) {}

  JsonPath parse_path() {
    const bool is_strict = accept_word("strict");
    if (!is_strict) accept_word("lax");
    JsonPath path{parse_disjunction(), is_strict};
    if (!strip_whitespace(rest_).empty()) throw_syntax_error();
    return path;
  }

 private:
  [[noreturn]] void throw_syntax_error() const {
    throw SqlException(sqlstate::kSyntaxError,
                       rest_.empty() ? "syntax error at end of jsonpath input"
                                     : fmt::format("syntax error at or near {} of jsonpath input",
                                                   quote_for_message(rest_)));
  }

  bool accept_symbol(std::string_view symbol) {
    return consume_prefix(rest_ = strip_leading_whitespace(rest_), symbol);
  }
  void expect_symbol(std::string_view symbol) {
    if (!accept_symbol(symbol)) throw_syntax_error();
  }

  std::string_view peek_word() {
    rest_ = strip_leading_whitespace(rest_);
    return {rest_.begin(), std::ranges::find_if_not(rest_, is_word_character)};
  }

  bool accept_word(std::string_view word) {
    if (!equals_ignoring_case(peek_word(), word)) return false;
    rest_.remove_prefix(word.size());
    return true;
  }

  std::string read_string() {
    rest_ = strip_leading_whitespace(rest_);
    if (!rest_.starts_with('"')) throw_syntax_error();
    std::string text;
    size_t offset = 1;
    while (offset < rest_.size() && rest_[offset] != '"') {
      const char character = rest_[offset++];
      if (character != '\\' || offset == rest_.size()) {
        text += character;
      } else if (rest_[offset] == 'x' || rest_.substr(offset).starts_with("u{")) {
        throw SqlException(sqlstate::kFeatureNotSupported, "this escape in a jsonpath is not supported");
      } else if (rest_[offset] != 'u' || !append_unicode_escape(text, rest_, offset)) {
        const size_t index = std::string_view("bfnrtv").find(rest_[offset]);
        text += index != std::string_view::npos ? "\b\f\n\r\t\v"[index] : rest_[offset];
        ++offset;
      }
    }
    rest_.remove_prefix(offset);
    expect_symbol("\"");
    return text;
  }

  std::string read_name() {
    const std::string_view word = peek_word();
    if (word.empty() || absl::ascii_isdigit(word.front())) return read_string();
    rest_.remove_prefix(word.size());
    return std::string(word);
  }

  // Throws unless `operand` is a predicate exactly if `is_predicate`.
  Node require_kind(Node operand, bool is_predicate) const {
    if (operand.is_predicate() != is_predicate) throw_syntax_error();
    return operand;
  }

  void count_node() {
    if (++node_count_ > kMaxNodeCount)
      throw SqlException(sqlstate::kProgramLimitExceeded,
                         fmt::format("jsonpath exceeds the limit of {} items", kMaxNodeCount));
  }

  template <typename... Operands>
  Node make_node(Node::Kind kind, std::string_view text, Operands... operands) {
    count_node();
    Node node{kind, std::string(text)};
    (node.operands.push_back(std::move(operands)), ...);
    return node;
  }

  Node parse_disjunction() {
    Node node = parse_conjunction();
    while (accept_symbol("||"))
      node = make_node(kOr, "", require_kind(std::move(node), true), require_kind(parse_conjunction(), true));
    return node;
  }

  Node parse_conjunction() {
    Node node = parse_predicate();
    while (accept_symbol("&&"))
      node = make_node(kAnd, "", require_kind(std::move(node), true), require_kind(parse_predicate(), true));
    return node;
  }

  Node parse_predicate() {
    if (accept_symbol("!")) return make_node(kNot, "", require_kind(parse_operand(), true));
    Node left = parse_arithmetic(/*is_sum=*/true);
    if (left.is_predicate()) return left;
    for (const std::string_view symbol : {"==", "!=", "<>", "<=", ">=", "<", ">"}) {
      if (accept_symbol(symbol))
        return make_node(kComparison, symbol == "!=" ? "<>" : symbol, std::move(left),
                         require_kind(parse_arithmetic(true), false));
    }
    if (accept_word("starts")) {
      if (!accept_word("with")) throw_syntax_error();
      Node prefix = parse_primary();
      if (prefix.kind != kVariable && !(prefix.kind == kLiteral && prefix.text.starts_with('"')))
        throw_syntax_error();
      return make_node(kStartsWith, "", std::move(left), std::move(prefix));
    }
    if (!accept_word("like_regex")) return left;
    Node test = make_node(kLikeRegex, read_string(), std::move(left));
    if (accept_word("flag")) test.flags = read_string();
    if (test.flags.find_first_not_of("ismq") != std::string::npos)
      throw SqlException(
          contains_character(test.flags, 'x') ? sqlstate::kFeatureNotSupported : sqlstate::kSyntaxError,
          "like_regex takes only the flags i, s, m and q");
    return test;
  }

  Node parse_arithmetic(bool is_sum) {
    const auto parse_part = [&] { return is_sum ? parse_arithmetic(false) : parse_operand(); };
    Node node = parse_part();
    while (!(rest_ = strip_leading_whitespace(rest_)).empty() &&
           contains_character(is_sum ? "+-" : "*/%", rest_.front())) {
      const std::string_view symbol = rest_.substr(0, 1);
      rest_.remove_prefix(1);
      node = make_node(kArithmetic, symbol, require_kind(std::move(node), false),
                       require_kind(parse_part(), false));
    }
    return node;
  }

  Node parse_operand() {
    for (const std::string_view sign : {"+", "-"}) {
      if (!accept_symbol(sign)) continue;
      count_node();
      return make_node(kSign, sign, require_kind(parse_operand(), false));
    }
    Node node = parse_primary();
    while (true) {
      if (accept_symbol(".")) {
        node = parse_member(std::move(node));
      } else if (accept_symbol("[")) {
        node = parse_subscripts(std::move(node));
      } else if (accept_symbol("?")) {
        ++filter_depth_;
        node = make_node(kFilter, "", std::move(node), require_kind(parse_parenthesized(), true));
        --filter_depth_;
      } else {
        return node;
      }
    }
  }

  Node parse_parenthesized() {
    count_node();
    expect_symbol("(");
    Node node = parse_disjunction();
    expect_symbol(")");
    return node;
  }

  Node parse_primary() {
    const std::string_view word = peek_word();
    if (rest_.starts_with('(')) {
      Node node = parse_parenthesized();
      if (!node.is_predicate() || !accept_word("is")) return node;
      if (!accept_word("unknown")) throw_syntax_error();
      return make_node(kIsUnknown, "", std::move(node));
    }
    if (accept_word("exists")) return make_node(kExists, "", require_kind(parse_parenthesized(), false));
    if (accept_symbol("$")) {
      if (rest_.starts_with('"')) return make_node(kVariable, read_string());
      const std::string_view name(rest_.begin(), std::ranges::find_if_not(rest_, is_word_character));
      rest_.remove_prefix(name.size());
      return make_node(name.empty() ? kRoot : kVariable, name);
    }
    if (filter_depth_ > 0 && accept_symbol("@")) return make_node(kCurrent, "");
    if (subscript_depth_ > 0 && accept_word("last")) return make_node(kLast, "");
    if (word == "true" || word == "false" || word == "null") {
      rest_.remove_prefix(word.size());
      return make_node(kLiteral, word);
    }
    if (!rest_.starts_with('"')) return make_node(kLiteral, read_number().format_text());
    std::string json;
    append_json_string(json, read_string());
    return make_node(kLiteral, json);
  }

  Decimal read_number() {
    rest_ = strip_leading_whitespace(rest_);
    const auto skip_digits = [&](size_t offset) {
      return std::min(rest_.find_first_not_of("0123456789", offset), rest_.size());
    };
    const auto has_character = [&](size_t offset, std::string_view characters) {
      return offset < rest_.size() && contains_character(characters, rest_[offset]);
    };
    size_t size = skip_digits(0);
    if (size > 1 && rest_.front() == '0') throw_syntax_error();
    if (has_character(size, ".")) size = skip_digits(size + 1);
    if (has_character(size, "eE")) size = skip_digits(size + (has_character(size + 1, "+-") ? 2 : 1));
    std::optional<Decimal> number = Decimal::parse_text(rest_.substr(0, size));
    if (!number || (size < rest_.size() && is_word_character(rest_[size]))) throw_syntax_error();
    rest_.remove_prefix(size);
    return std::move(*number);
  }

  uint32_t read_level() {
    uint32_t level = Node::kLastLevel;
    if (accept_word("last")) return level;
    if (!parse_number(peek_word(), level)) throw_syntax_error();
    rest_.remove_prefix(peek_word().size());
    return level;
  }

  Node parse_member(Node input) {
    if (accept_symbol("**")) {
      Node node = make_node(kDescendants, "", std::move(input));
      if (!accept_symbol("{")) return node;
      node.first_level = read_level();
      node.last_level = accept_word("to") ? read_level() : node.first_level;
      expect_symbol("}");
      return node;
    }
    if (accept_symbol("*")) return make_node(kAllMembers, "", std::move(input));
    const bool is_quoted = peek_word().empty();
    const std::string name = read_name();
    if (is_quoted || !accept_symbol("(")) return make_node(kMember, name, std::move(input));
    if (!Token{.text = name}.is_any(
            {"type", "size", "abs", "floor", "ceiling", "double", "number", "bigint", "integer", "string"}))
      throw SqlException(sqlstate::kFeatureNotSupported,
                         fmt::format("the jsonpath method {} is not supported", quote_for_message(name)));
    expect_symbol(")");
    return make_node(kMethod, to_lower(name), std::move(input));
  }

  Node parse_subscripts(Node input) {
    const bool is_wildcard = accept_symbol("*");
    Node node = make_node(is_wildcard ? kAllElements : kElements, "", std::move(input));
    ++subscript_depth_;
    for (bool has_subscript = !is_wildcard; has_subscript; has_subscript = accept_symbol(",")) {
      Node subscript = require_kind(parse_arithmetic(true), false);
      if (accept_word("to"))
        subscript = make_node(kRange, "", std::move(subscript), require_kind(parse_arithmetic(true), false));
      node.operands.push_back(std::move(subscript));
    }
    --subscript_depth_;
    expect_symbol("]");
    return node;
  }

  std::string_view rest_;
  size_t node_count_ = 0;
  size_t filter_depth_ = 0;
  size_t subscript_depth_ = 0;
};

}  // namespace

JsonPath parse_json_path(std::string_view text) {
  return PathParser(text).parse_path();
}

}  // namespace quorate::sql
