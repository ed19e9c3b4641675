#include "dialect/resolve/call_template.h"

namespace quorate::sql {
namespace {

// The text is texts[0], the argument argument_indexes[0], texts[1], and so on.
struct CallTemplate {
  std::vector<std::string> texts = {""};
  std::vector<size_t> argument_indexes;
};

CallTemplate parse_template(std::string_view sql, Type result) {
  CallTemplate parsed;
  while (!sql.empty()) {
    const auto [text, rest] = split_once(sql, '{');
    parsed.texts.back() += text;
    if (rest.starts_with('b')) {
      parsed.texts.back() += std::to_string(8 * get_type_size(result));
    } else if (!rest.empty()) {
      parsed.argument_indexes.push_back(rest.front() - '0');
      parsed.texts.emplace_back();
    }
    sql = split_once(rest, '}').second;
  }
  return parsed;
}

bool keeps_argument_order(const CallTemplate& parsed, size_t argument_count) {
  return argument_count != 0 && parsed.argument_indexes.size() == argument_count &&
         std::ranges::adjacent_find(parsed.argument_indexes, std::greater_equal()) ==
             parsed.argument_indexes.end();
}

}  // namespace

void rewrite_call(const Expression& call, std::string_view sql, Rewriter& rewriter) {
  if (sql.empty()) return;
  const std::vector<Expression>& arguments = call.operands;
  const bool is_function = call.kind == ExpressionKind::kFunction;
  if (!contains_character(sql, '(')) {
    if (is_function) return rewriter.replace_token(call.token_index, std::string(sql));
    return rewrite_call(call, std::string(sql) + (arguments.size() == 1 ? "({0})" : "({0}, {1})"), rewriter);
  }
  const TokenRange range{call.range.begin, is_function ? call.arguments_end : call.range.end};
  CallTemplate parsed = parse_template(sql, call.get_type());
  if (!keeps_argument_order(parsed, arguments.size())) {
    std::string text = std::move(parsed.texts.front());
    for (size_t index = 0; index < parsed.argument_indexes.size(); ++index)
      text +=
          rewriter.render_range(arguments[parsed.argument_indexes[index]].range) + parsed.texts[index + 1];
    return rewriter.overwrite_range(range, std::move(text));
  }
  // Editing around the arguments takes linear time for nested calls, and keeps the positions of errors.
  rewriter.erase_range({range.begin, arguments.front().range.begin});
  for (size_t index = 1; index < arguments.size(); ++index)
    rewriter.replace_range({arguments[index - 1].range.end, arguments[index].range.begin},
                           std::string(strip_whitespace(parsed.texts[index])));
  rewriter.erase_range({arguments.back().range.end, range.end});
  rewriter.wrap_range(range, std::move(parsed.texts.front()), std::move(parsed.texts.back()));
}

}  // namespace quorate::sql
