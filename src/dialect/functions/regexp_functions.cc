// The functions that extract, replace or split at the matches of a regular expression. The last argument of
// each is 1 under the collation "C", and otherwise 0.
#include <fmt/format.h>

#include "base/error.h"
#include "base/sqlstate.h"
#include "dialect/functions/arguments.h"
#include "dialect/functions/patterns.h"
#include "dialect/functions/row_functions.h"
#include "dialect/functions/text.h"
#include "dialect/syntax/ascii.h"
#include "dialect/types/conversion.h"

namespace quorate::sql {
namespace {

using Groups = std::span<const std::string_view>;

// A call whose first two arguments are a text and a pattern.
class Search {
 public:
  // `flags_index` is that of the optional flags.
  Search(Arguments arguments, size_t flags_index, bool allows_global_flag)
      : arguments_(arguments.first(arguments.size() - 1)),
        subject_(get_text_argument(arguments[0])),
        options_{.has_ascii_classes = get_boolean_argument(arguments.back())} {
    if (flags_index >= arguments_.size()) return;
    for (const char flag : get_text_argument(arguments[flags_index])) {
      is_global_ |= flag == 'g';
      if (flag == 'g' ? !allows_global_flag : !options_.apply_flag(flag))
        throw_invalid_argument("invalid regular expression options for this function: " +
                               quote_for_message(get_text_argument(arguments[flags_index])));
    }
  }

  std::string_view get_subject() const { return subject_; }
  PatternOptions get_options() const { return options_; }
  bool is_global() const { return is_global_; }

  int64_t get_number(size_t index, const char* name, int64_t min_value, int64_t default_value) const {
    const int64_t number =
        index < arguments_.size() ? get_integer_argument(arguments_[index]) : default_value;
    if (number < min_value)
      throw_invalid_argument(fmt::format("invalid value for parameter \"{}\": {}", name, number));
    return number;
  }

  // `start` is the position of a character.
  void visit_matches(int64_t start, absl::FunctionRef<bool(Groups)> visit) const {
    const bool is_past_end = start > 1 && std::cmp_greater(start - 1, count_characters(subject_));
    find_matches(subject_, get_text_argument(arguments_[1]), options_,
                 get_text_prefix(subject_, start - 1).size() + (is_past_end ? 1 : 0), visit);
  }

  // The group of the nth match. Takes the indexes of the optional arguments.
  std::optional<std::string_view> find_group(size_t start_index, size_t group_index) const {
    const int64_t start = get_number(start_index, "start", 1, 1);
    int64_t remaining_count = get_number(start_index + 1, "n", 1, 1);
    const size_t group = get_number(group_index, "subexpr", 0, 0);
    std::optional<std::string_view> result;
    visit_matches(start, [&](Groups groups) {
      if (--remaining_count > 0) return true;
      // A pattern without groups is its own group 1.
      if (group <= std::max<size_t>(groups.size() - 1, 1))
        result = groups[std::min(group, groups.size() - 1)];
      return false;
    });
    return result && result->data() != nullptr ? result : std::nullopt;
  }

 private:
  Arguments arguments_;
  std::string_view subject_;
  PatternOptions options_;
  bool is_global_ = false;
};

Value convert_group(std::string_view group) {
  return group.data() != nullptr ? Value(std::string(group)) : Value();
}

// One array of the groups for each match.
std::vector<Value> list_matches(const Search& search) {
  std::vector<Value> arrays;
  size_t byte_count = 0;
  search.visit_matches(1, [&](Groups groups) {
    std::vector<Value> texts;
    for (const std::string_view group : groups.subspan(groups.size() > 1 ? 1 : 0)) {
      check_value_size(byte_count += group.size() + sizeof(Value));
      texts.push_back(convert_group(group));
    }
    arrays.emplace_back(format_array(texts, Type::kText));
    return search.is_global();
  });
  return arrays;
}

Value get_first_match(Arguments arguments) {
  const std::vector<Value> arrays = list_matches(Search(arguments, 2, false));
  return arrays.empty() ? Value() : arrays.front();
}

Value test_match(Arguments arguments) {
  const Search search(arguments, 2, false);
  return int64_t{
      match_regular_expression(search.get_subject(), get_text_argument(arguments[1]), search.get_options())};
}

Value count_matches(Arguments arguments) {
  const Search search(arguments, 3, false);
  int64_t count = 0;
  search.visit_matches(search.get_number(2, "start", 1, 1), [&](Groups) { return ++count != 0; });
  return count;
}

Value find_match_position(Arguments arguments) {
  const Search search(arguments, 5, false);
  const int64_t end_option = search.get_number(4, "endoption", 0, 0);
  if (end_option > 1)
    throw_invalid_argument(fmt::format("invalid value for parameter \"endoption\": {}", end_option));
  const std::optional<std::string_view> group = search.find_group(2, 6);
  return group ? static_cast<int64_t>(count_characters(
                     {search.get_subject().begin(), end_option == 1 ? group->end() : group->begin()})) +
                     1
               : 0;
}

Value get_match_text(Arguments arguments) {
  return convert_group(Search(arguments, 4, false).find_group(2, 5).value_or(std::string_view()));
}

// substring(text FROM pattern).
Value get_first_group(Arguments arguments) {
  Value result;
  Search(arguments, 2, false).visit_matches(1, [&](Groups groups) {
    result = convert_group(groups[groups.size() > 1 ? 1 : 0]);
    return false;
  });
  return result;
}

void append_replacement(std::string& output, std::string_view replacement, Groups groups) {
  for (size_t offset = 0; offset < replacement.size(); ++offset) {
    const char next =
        replacement[offset] == '\\' && offset + 1 < replacement.size() ? replacement[offset + 1] : '\0';
    if (next == '&' || (next >= '1' && next <= '9')) {
      const size_t group = next == '&' ? 0 : next - '0';
      if (group < groups.size()) check_value_size(output.append(groups[group]).size());
      ++offset;
    } else {
      output += replacement[offset];
      if (next == '\\') ++offset;
    }
  }
  check_value_size(output.size());
}

// After the replacement, takes either flags, or a start, the number of the match and flags.
Value replace_matches(Arguments arguments) {
  const bool has_start = arguments.size() > 4 && std::holds_alternative<int64_t>(arguments[3]);
  const Search search(arguments, has_start ? 5 : 3, true);
  const int64_t default_number = search.is_global() ? 0 : 1;
  const int64_t start = has_start ? search.get_number(3, "start", 1, 1) : 1;
  const int64_t number = has_start ? search.get_number(4, "n", 0, default_number) : default_number;
  const std::string& replacement = get_text_argument(arguments[2]);
  std::string result;
  std::string_view rest = search.get_subject();
  int64_t match_count = 0;
  search.visit_matches(start, [&](Groups groups) {
    if (++match_count < number) return true;
    append_replacement(result.append(rest.begin(), groups.front().begin()), replacement, groups);
    rest = {groups.front().end(), rest.end()};
    return number == 0;
  });
  return result.append(rest);
}

std::vector<Value> split_at_matches(Arguments arguments) {
  const Search search(arguments, 2, false);
  std::vector<Value> parts;
  std::string_view rest = search.get_subject();
  search.visit_matches(1, [&](Groups groups) {
    // An empty match at either end, or directly after another, does not split.
    if (groups.front().begin() == rest.end() || groups.front().end() == rest.begin()) return true;
    parts.emplace_back(std::string(rest.begin(), groups.front().begin()));
    check_array_size(parts.size());
    rest = {groups.front().end(), rest.end()};
    return true;
  });
  parts.emplace_back(std::string(rest));
  return parts;
}

Value split_to_array(Arguments arguments) {
  return format_array(split_at_matches(arguments), Type::kText);
}

// Converts a pattern of SIMILAR TO, with an optional escape character, to PostgreSQL's regular expression.
Value convert_similar_pattern(Arguments arguments) {
  const std::string_view escape =
      arguments.size() > 1 ? std::string_view(get_text_argument(arguments[1])) : "\\";
  if (count_characters(escape) > 1)
    throw SqlException(sqlstate::kInvalidEscapeSequence, "the ESCAPE string must be empty or one character");
  constexpr std::array kSeparators = {"){1,1}?(", "){1,1}(?:"};
  std::string result = "^(?:";
  size_t separator_count = 0;
  size_t bracket_depth = 0;
  size_t class_offset = 0;  // In `result`, of the first member of the bracket expression.
  for (std::string_view rest = get_text_argument(arguments[0]); !rest.empty();) {
    const bool is_escaped = !escape.empty() && consume_prefix(rest, escape);
    const std::string_view character = get_text_prefix(rest, 1);
    rest.remove_prefix(character.size());
    if (is_escaped && character == "\"" && bracket_depth == 0) {
      if (separator_count == kSeparators.size())
        throw SqlException(
            "2200C", "SQL regular expression may not contain more than two escape-double-quote separators");
      result += kSeparators[separator_count++];
    } else if (is_escaped) {
      result.append(character.empty() ? "" : "\\").append(character);
    } else if (bracket_depth > 0) {
      if (character == "^" && result.size() == class_offset && result.ends_with('[')) ++class_offset;
      if (character == "]" && result.size() > class_offset) --bracket_depth;
      if (character == "[") ++bracket_depth;
      result += character == "\\" ? "\\\\" : character;
    } else {
      if (character.find_first_of("\\.^$") != std::string_view::npos) result += '\\';
      result += character == "%" ? ".*" : character == "_" ? "." : character == "(" ? "(?:" : character;
      if (character == "[") std::tie(bracket_depth, class_offset) = std::pair(1, result.size());
    }
  }
  return result + ")$";
}

// Checks the number of arguments, of which the text, the pattern and the collation are needed.
template <Value (*function)(Arguments), size_t min_count = 3>
Value call_search(Arguments arguments) {
  if (arguments.size() < min_count)
    throw_invalid_argument("too few arguments for a function of regular expressions");
  return call_strict<function>(arguments);
}

constexpr auto kFunctions = std::to_array<ScalarFunction>({
    {"quorate_regexp_match", -1, call_search<get_first_match>},
    {"quorate_regexp_like", -1, call_search<test_match>},
    {"quorate_regexp_count", -1, call_search<count_matches>},
    {"quorate_regexp_instr", -1, call_search<find_match_position>},
    {"quorate_regexp_substr", -1, call_search<get_match_text>},
    {"quorate_regexp_substring", 3, call_search<get_first_group>},
    {"quorate_regexp_replace", -1, call_search<replace_matches, 4>},
    {"quorate_regexp_split_to_array", -1, call_search<split_to_array>},
    {"quorate_similar_to_escape", 1, call_strict<convert_similar_pattern>},
    {"quorate_similar_to_escape", 2, call_strict<convert_similar_pattern>},
});

std::unique_ptr<RowSource> open_matches(Arguments arguments) {
  return make_list_source(list_matches(Search(arguments, 2, true)));
}

std::unique_ptr<RowSource> open_parts(Arguments arguments) {
  return make_list_source(split_at_matches(arguments));
}

constexpr auto kRowFunctions = std::to_array<RowFunction>({
    {"regexp_matches", 3, open_matches},
    {"regexp_matches", 4, open_matches},
    {"regexp_split_to_table", 3, open_parts},
    {"regexp_split_to_table", 4, open_parts},
});

}  // namespace

std::span<const ScalarFunction> get_regexp_functions() {
  return kFunctions;
}

std::span<const RowFunction> get_regexp_row_functions() {
  return kRowFunctions;
}

}  // namespace quorate::sql
