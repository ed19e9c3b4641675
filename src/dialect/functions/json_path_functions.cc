// Evaluates a jsonpath. Each function takes a JSONB, a path, optionally an object of variables, and then
// optionally whether to suppress the errors that depend on the data.
#include <absl/functional/function_ref.h>
#include <fmt/ranges.h>

#include "base/sqlstate.h"
#include "dialect/execution_host.h"
#include "dialect/functions/arguments.h"
#include "dialect/functions/json_parts.h"
#include "dialect/functions/patterns.h"
#include "dialect/functions/row_functions.h"
#include "dialect/functions/text.h"
#include "dialect/syntax/ascii.h"
#include "dialect/types/conversion.h"
#include "dialect/types/decimal.h"
#include "dialect/types/json_path.h"
#include "dialect/types/jsonb.h"

namespace quorate::sql {
namespace {

using Node = JsonPathNode;
using Kind = Node::Kind;
using enum JsonKind;
// Takes an item as normalized JSON, which is valid during the call. Returns false to stop the evaluation.
using Sink = absl::FunctionRef<bool(std::string_view)>;
using Truth = std::optional<bool>;

constexpr const char* kInvalidSubscript = "22033";
constexpr const char* kNonNumericItem = "22036";
constexpr const char* kSingletonRequired = "22038";
constexpr const char* kArrayNotFound = "22039";
constexpr const char* kMemberNotFound = "2203A";
constexpr const char* kNumberNotFound = "2203B";
constexpr const char* kObjectNotFound = "2203C";

// Returns false if `action` fails with an error that depends on the data.
bool try_evaluation(absl::FunctionRef<void()> action) {
  try {
    action();
    return true;
  } catch (const SqlException& exception) {
    const std::string& code = exception.get_error().sqlstate;
    if (!code.starts_with("22") || code == sqlstate::kInvalidRegularExpression) throw;
    return false;
  }
}

bool visit_parts(std::string_view json, Sink sink) {
  return std::ranges::all_of(list_json_parts(json), sink, &JsonPart::value);
}

Decimal parse_decimal(std::string_view json) {
  return Decimal::convert_from_value(std::string(json));
}

Truth compare_items(std::string_view left, std::string_view right, std::string_view symbol) {
  const JsonKind kind = get_json_kind(left);
  if (kind != get_json_kind(right))
    return kind == kNull || get_json_kind(right) == kNull ? Truth(symbol == "<>") : Truth();
  if (is_json_container(kind)) return {};
  const std::strong_ordering order = kind == kNumber ? parse_decimal(left) <=> parse_decimal(right)
                                     : kind == kString
                                         ? JsonReader(left).read_string() <=> JsonReader(right).read_string()
                                         : left <=> right;
  return contains_character(symbol, std::is_lt(order) ? '<' : std::is_gt(order) ? '>' : '=');
}

std::string apply_method(const std::string& name, std::string_view item) {
  const JsonKind kind = get_json_kind(item);
  const bool is_conversion = name != "abs" && name != "floor" && name != "ceiling";
  if (kind != kNumber && !(is_conversion && kind == kString) && !(name == "string" && kind == kBoolean))
    throw SqlException(kNonNumericItem, fmt::format("jsonpath item method .{}() cannot be applied to {}",
                                                    name, quote_for_message(item)));
  if (name == "string") return kind == kString ? std::string(item) : fmt::format(R"("{}")", item);
  Value value = convert_json_to_text(item);
  std::string result;
  const bool is_valid = try_evaluation([&] {
    if (name == "bigint" || name == "integer")
      cast_value(value, kind == kNumber ? Type::kNumeric : Type::kText,
                 {name == "bigint" ? Type::kInt8 : Type::kInt4});
    if (Value real = value; name == "double") {
      convert_value(real, Type::kFloat8);
      if (kind == kString) value = std::move(real);
    }
    const Decimal number = Decimal::convert_from_value(value);
    result = (name == "abs"   ? number.get_magnitude()
              : is_conversion ? number
                              : number.round_to_scale(
                                    0, name == "floor" ? Decimal::Rounding::kDown : Decimal::Rounding::kUp))
                 .format_text();
  });
  if (!is_valid)
    throw SqlException(kNonNumericItem, fmt::format("argument {} of jsonpath item method .{}() is invalid",
                                                    quote_for_message(item), name));
  return result;
}

class PathEvaluator {
 public:
  explicit PathEvaluator(Arguments arguments)
      : document_(normalize_jsonb(get_text_argument(arguments[0]))),
        path_(parse_repeated_text<parse_json_path>(get_text_argument(arguments[1]))),
        variables_(arguments.size() > 2 ? normalize_jsonb(get_text_argument(arguments[2])) : "{}"),
        is_silent_(arguments.size() > 3 && get_boolean_argument(arguments[3])) {
    if (get_json_kind(variables_) != kObject) throw_invalid_argument(R"("vars" argument is not an object)");
  }

  // After a suppressed error, returns the items before it.
  std::vector<std::string> list_results() {
    std::vector<std::string> items;
    run_silently([&] { append_items(path_->root, {}, /*unwraps=*/false, items); });
    return items;
  }

  Truth test_existence() {
    Truth exists;
    run_silently([&] { exists = has_item(path_->root, {}); });
    return exists;
  }

  Truth test_match() {
    const std::vector<std::string> items = list_results();
    if (items.size() == 1 && get_json_kind(items.front()) == kBoolean) return items.front() == "true";
    if (is_silent_ || (items.size() == 1 && items.front() == "null")) return {};
    throw SqlException(kSingletonRequired, "single boolean result is expected");
  }

 private:
  // What @ and "last" mean.
  struct Context {
    std::string_view current;
    int64_t last_index = -1;
    bool follows_descendants = false;
  };

  void run_silently(absl::FunctionRef<void()> action) const {
    is_silent_ ? static_cast<void>(try_evaluation(action)) : action();
  }

  bool is_unwrapped(std::string_view item) const {
    return !path_->is_strict && get_json_kind(item) == kArray;
  }

  // A lax path stops at the first item, and so meets no later error.
  bool has_item(const Node& node, const Context& context) {
    bool is_found = false;
    if (node.kind == Kind::kSign && !path_->is_strict) {
      // As in PostgreSQL, an operand that is no number is skipped.
      std::vector<std::string> items;
      append_items(node.operands.front(), context, /*unwraps=*/true, items);
      return std::ranges::count(items, kNumber, get_json_kind) != 0;
    }
    evaluate_node(node, context, [&](std::string_view) { return (is_found = true) && path_->is_strict; });
    return is_found;
  }

  void append_items(const Node& node, const Context& context, bool unwraps, std::vector<std::string>& items) {
    size_t byte_count = 0;
    const auto append_item = [&](std::string_view item) {
      check_value_size(byte_count += sizeof(std::string) + item.size());
      items.emplace_back(item);
      return true;
    };
    evaluate_node(node, context, [&](std::string_view item) {
      return unwraps && is_unwrapped(item) ? visit_parts(item, append_item) : append_item(item);
    });
  }

  Decimal evaluate_number(const Node& node, const Context& context, bool is_subscript) {
    std::vector<std::string> items;
    append_items(node, context, !is_subscript, items);
    if (items.size() == 1 && get_json_kind(items.front()) == kNumber) return parse_decimal(items.front());
    throw SqlException(is_subscript ? kInvalidSubscript : kSingletonRequired,
                       fmt::format("a jsonpath {} is not a single numeric value",
                                   is_subscript ? "array subscript" : "operand"));
  }

  bool evaluate_node(const Node& node, const Context& context, Sink sink) {
    if (node.is_predicate()) {
      const Truth truth = evaluate_predicate(node, context);
      return sink(!truth ? "null" : *truth ? "true" : "false");
    }
    switch (node.kind) {
      case Kind::kRoot:
        return sink(document_);
      case Kind::kCurrent:
        return sink(context.current);
      case Kind::kLast:
        return sink(std::to_string(context.last_index));
      case Kind::kLiteral:
        return sink(node.text);
      case Kind::kVariable:
        for (const JsonPart& variable : list_json_parts(variables_)) {
          if (variable.key == node.text) return sink(variable.value);
        }
        throw SqlException(sqlstate::kUndefinedObject,
                           "could not find jsonpath variable " + quote_for_message(node.text));
      case Kind::kSign: {
        std::vector<std::string> items;
        append_items(node.operands.front(), context, /*unwraps=*/true, items);
        return std::ranges::all_of(items, [&](const std::string& item) {
          if (get_json_kind(item) != kNumber)
            throw SqlException(kNumberNotFound,
                               "the operand of a unary jsonpath operator is not a numeric value");
          return sink(node.text == "-" ? (-parse_decimal(item)).format_text() : item);
        });
      }
      case Kind::kArithmetic: {
        const Decimal left = evaluate_number(node.operands[0], context, /*is_subscript=*/false);
        const Decimal right = evaluate_number(node.operands[1], context, /*is_subscript=*/false);
        const char symbol = node.text.front();
        return sink((symbol == '+'   ? left + right
                     : symbol == '-' ? left - right
                     : symbol == '*' ? left * right
                     : symbol == '/' ? left / right
                                     : left % right)
                        .format_text());
      }
      default:
        Context own_context = context;
        for (const Node* input = &node.operands.front();
             input->kind >= Kind::kMember && !input->is_predicate(); input = &input->operands.front())
          own_context.follows_descendants |= input->kind == Kind::kDescendants;
        const bool unwraps = node.kind == Kind::kMember || node.kind == Kind::kAllMembers ||
                             node.kind == Kind::kFilter ||
                             (node.kind == Kind::kMethod && node.text != "type" && node.text != "size");
        const auto access_item = [&](std::string_view item) {
          return apply_accessor(node, item, own_context, sink);
        };
        return evaluate_node(node.operands.front(), context, [&](std::string_view item) {
          return unwraps && is_unwrapped(item) ? visit_parts(item, access_item) : access_item(item);
        });
    }
  }

  // Returns true if the path ignores that an item has another structure than it expects.
  bool report_structure(const Context& context, const char* code, std::string_view message) const {
    if (!path_->is_strict || context.follows_descendants) return true;
    throw SqlException(code, std::string(message));
  }

  bool apply_accessor(const Node& node, std::string_view item, const Context& context, Sink sink) {
    ExecutionHost::check_interrupt();
    const JsonKind kind = get_json_kind(item);
    switch (node.kind) {
      case Kind::kMember:
        for (const JsonPart& member : kind == kObject ? list_json_parts(item) : std::vector<JsonPart>()) {
          if (member.key == node.text) return sink(member.value);
        }
        return report_structure(context, kMemberNotFound,
                                "the JSON value does not contain the key " + quote_for_message(node.text));
      case Kind::kAllMembers:
        return kind == kObject
                   ? visit_parts(item, sink)
                   : report_structure(context, kObjectNotFound,
                                      "jsonpath wildcard member accessor can only be applied to an object");
      case Kind::kDescendants:
        return visit_descendants(node, item, 0, sink);
      case Kind::kFilter:
        return evaluate_predicate(node.operands.back(),
                                  {item, context.last_index, context.follows_descendants}) != true ||
               sink(item);
      case Kind::kMethod:
        if (node.text == "type") return sink(fmt::format(R"("{}")", get_json_kind_name(kind)));
        if (node.text != "size") return sink(apply_method(node.text, item));
        [[fallthrough]];
      default:
        if (kind != kArray && path_->is_strict)
          return report_structure(context, kArrayNotFound,
                                  "this jsonpath accessor can only be applied to an array");
        const std::vector<JsonPart> elements =
            kind == kArray ? list_json_parts(item) : std::vector<JsonPart>{{"", item}};
        if (node.kind == Kind::kMethod) return sink(std::to_string(elements.size()));
        if (node.kind == Kind::kAllElements) return std::ranges::all_of(elements, sink, &JsonPart::value);
        return visit_subscripts(
            node, elements, {context.current, std::ssize(elements) - 1, context.follows_descendants}, sink);
    }
  }

  static bool visit_descendants(const Node& node, std::string_view item, uint32_t level, Sink sink) {
    ExecutionHost::check_interrupt();
    const bool is_selected =
        node.first_level == Node::kLastLevel
            ? node.last_level == Node::kLastLevel && level > 0 && !is_json_container(get_json_kind(item))
            : level >= node.first_level;
    return (!is_selected || sink(item)) &&
           (level >= node.last_level || visit_parts(item, [&](std::string_view part) {
              return visit_descendants(node, part, level + 1, sink);
            }));
  }

  bool visit_subscripts(const Node& node, std::span<const JsonPart> elements, const Context& context,
                        Sink sink) {
    const auto evaluate_index = [&](const Node& subscript) {
      const std::optional<int64_t> index = evaluate_number(subscript, context, /*is_subscript=*/true)
                                               .round_to_scale(0, Decimal::Rounding::kTowardZero)
                                               .get_integer();
      if (!index || !std::in_range<int32_t>(*index))
        throw SqlException(kInvalidSubscript, "jsonpath array subscript is out of integer range");
      return *index;
    };
    for (const Node& subscript : std::span(node.operands).subspan(1)) {
      const bool is_range = subscript.kind == Kind::kRange;
      const int64_t first = evaluate_index(is_range ? subscript.operands.front() : subscript);
      const int64_t last = is_range ? evaluate_index(subscript.operands.back()) : first;
      if (first < 0 || first > last || last > context.last_index)
        report_structure(context, kInvalidSubscript, "jsonpath array subscript is out of bounds");
      for (int64_t index = std::max<int64_t>(first, 0); index <= std::min(last, context.last_index);
           ++index) {
        if (!sink(elements[index].value)) return false;
      }
    }
    return true;
  }

  Truth evaluate_predicate(const Node& node, const Context& context) {
    const Node& first = node.operands.front();
    Truth truth;
    if (node.kind == Kind::kExists) {
      try_evaluation([&] { truth = has_item(first, context); });
      return truth;
    }
    if (node.kind > Kind::kExists) return test_pairs(node, context);
    truth = evaluate_predicate(first, context);
    if (node.kind == Kind::kIsUnknown) return !truth.has_value();
    if (node.kind == Kind::kNot) return truth ? Truth(!*truth) : truth;
    const bool deciding_value = node.kind == Kind::kOr;
    if (truth == deciding_value) return truth;
    const Truth other = evaluate_predicate(node.operands.back(), context);
    return other == !deciding_value ? truth : other;
  }

  // A lax path is true for any true pair of items, and a strict one is unknown for any unknown pair.
  Truth test_pairs(const Node& node, const Context& context) {
    std::vector<std::string> left_items;
    std::vector<std::string> right_items(node.kind == Kind::kLikeRegex ? 1 : 0);
    const bool has_items = try_evaluation([&] {
      append_items(node.operands.front(), context, /*unwraps=*/true, left_items);
      if (right_items.empty())
        append_items(node.operands.back(), context, node.kind == Kind::kComparison, right_items);
    });
    if (!has_items) return {};
    Truth result = false;
    for (const std::string& left : left_items) {
      ExecutionHost::check_interrupt();
      for (const std::string& right : right_items) {
        const Truth truth = test_pair(node, left, right);
        if (path_->is_strict ? !truth : truth == true) return truth;
        if (truth != false) result = truth;
      }
    }
    return result;
  }

  static Truth test_pair(const Node& node, std::string_view left, std::string_view right) {
    if (node.kind == Kind::kComparison) return compare_items(left, right, node.text);
    if (get_json_kind(left) != kString) return {};
    const std::string subject = JsonReader(left).read_string();
    if (node.kind == Kind::kStartsWith)
      return get_json_kind(right) == kString ? Truth(subject.starts_with(JsonReader(right).read_string()))
                                             : Truth();
    const auto has_flag = [&](char flag) { return contains_character(node.flags, flag); };
    return match_regular_expression(subject, node.text,
                                    {.ignores_case = has_flag('i'),
                                     .stops_at_newline = !has_flag('s'),
                                     .has_line_anchors = has_flag('m'),
                                     .is_literal = has_flag('q')});
  }

  const std::string document_;
  const std::shared_ptr<const JsonPath> path_;
  const std::string variables_;
  const bool is_silent_;
};

template <Truth (PathEvaluator::*test)()>
Value test_path(Arguments arguments) {
  const Truth truth = (PathEvaluator(arguments).*test)();
  return truth ? Value(int64_t{*truth}) : Value();
}

Value query_array(Arguments arguments) {
  return fmt::format("[{}]", fmt::join(PathEvaluator(arguments).list_results(), ", "));
}

Value query_first(Arguments arguments) {
  std::vector<std::string> items = PathEvaluator(arguments).list_results();
  return items.empty() ? Value() : Value(std::move(items.front()));
}

std::unique_ptr<RowSource> open_query(Arguments arguments) {
  std::vector<Value> values;
  std::ranges::move(PathEvaluator(arguments).list_results(), std::back_inserter(values));
  return make_list_source(std::move(values));
}

constexpr auto kRowFunctions = std::to_array<RowFunction>({{"jsonb_path_query", 4, open_query}});

}  // namespace

std::span<const RowFunction> get_json_path_row_functions() {
  return kRowFunctions;
}

std::span<const ScalarFunction> get_json_path_functions() {
  static const auto kFunctions = [] {
    std::vector<ScalarFunction> functions;
    for (const int count : {2, 3, 4}) {
      functions.insert(
          functions.end(),
          {{"quorate_jsonb_path_exists", count, call_strict<test_path<&PathEvaluator::test_existence>>},
           {"quorate_jsonb_path_match", count, call_strict<test_path<&PathEvaluator::test_match>>},
           {"quorate_jsonb_path_query_array", count, call_strict<query_array>},
           {"quorate_jsonb_path_query_first", count, call_strict<query_first>}});
    }
    return functions;
  }();
  return kFunctions;
}

}  // namespace quorate::sql
