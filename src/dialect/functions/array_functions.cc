// Functions on arrays. The last argument of most is the OID of the array's type.
#include <fmt/format.h>

#include "base/error.h"
#include "base/sqlstate.h"
#include "dialect/execution_host.h"
#include "dialect/functions/arguments.h"
#include "dialect/functions/collations.h"
#include "dialect/functions/patterns.h"
#include "dialect/functions/row_functions.h"
#include "dialect/functions/text.h"
#include "dialect/memory_size.h"
#include "dialect/syntax/ascii.h"
#include "dialect/types/conversion.h"
#include "dialect/types/wire_format.h"

namespace quorate::sql {
namespace {

// The array at one index of a call's arguments.
struct TypedArray {
  TypedArray(Arguments arguments, size_t index)
      : type(static_cast<Type>(is_null(arguments.back()) ? 0 : get_integer_argument(arguments.back()))),
        element_type(get_element_type(type)),
        elements(get_array_argument(arguments[index], element_type)) {}

  int64_t get_first_index() const { return is_vector_type(type) ? 0 : 1; }
  int64_t get_last_index() const { return get_first_index() + std::ssize(elements) - 1; }
  bool is_less(const Value& left, const Value& right) const {
    return compare_values(left, right, element_type) < 0;
  }
  bool is_equal(const Value& left, const Value& right) const {
    return compare_values(left, right, element_type) == 0;
  }
  auto get_order() const {
    return [this](const Value& left, const Value& right) { return is_less(left, right); };
  }

  Value format_value() const {
    check_array_size(elements.size());
    return format_array(elements, element_type);
  }

  Type type;
  Type element_type;
  std::vector<Value> elements;
};

// Makes `function` return NULL if the argument at `index` is NULL.
template <Value (*function)(Arguments), size_t index = 0>
Value call_on_array(Arguments arguments) {
  return is_null(arguments[index]) ? Value() : function(arguments);
}

Value build_array(Arguments arguments) {
  return format_array(arguments, Type::kUnknown);
}

Value get_element(Arguments arguments) {
  TypedArray array(arguments, 0);
  const int64_t index = get_integer_argument(arguments[1]);
  if (index < array.get_first_index() || index > array.get_last_index()) return {};
  return std::move(array.elements[index - array.get_first_index()]);
}

Value get_slice(Arguments arguments) {
  const TypedArray array(arguments, 0);
  const int64_t first = std::max(get_integer_argument(arguments[1]), array.get_first_index());
  const int64_t last = std::min(get_integer_argument(arguments[2]), array.get_last_index());
  if (last < first) return "[]";
  return format_array(std::span(array.elements).subspan(first - array.get_first_index(), last - first + 1),
                      array.element_type);
}

Value assign_element(Arguments arguments) {
  if (is_null(arguments[1]))
    throw SqlException(sqlstate::kNullValueNotAllowed, "array subscript in assignment must not be null");
  TypedArray array(arguments, 0);
  const int64_t index = get_integer_argument(arguments[1]);
  if (index < 1 || (array.elements.empty() && index != 1))
    throw SqlException(sqlstate::kFeatureNotSupported,
                       "an array whose first index is not 1 is not supported");
  check_array_size(index);
  array.elements.resize(std::max<size_t>(array.elements.size(), index));
  array.elements[index - 1] = std::move(arguments[2]);
  return array.format_value();
}

Value count_elements(Arguments arguments) {
  return std::ssize(TypedArray(arguments, 0).elements);
}

// Takes an array and the number of a dimension. An empty array has none.
template <int64_t (*measure)(const TypedArray&)>
Value measure_dimension(Arguments arguments) {
  const TypedArray array(arguments, 0);
  return array.elements.empty() || get_integer_argument(arguments[1]) != 1 ? Value() : measure(array);
}

int64_t get_length(const TypedArray& array) {
  return std::ssize(array.elements);
}
int64_t get_lower_bound(const TypedArray& array) {
  return array.get_first_index();
}
int64_t get_upper_bound(const TypedArray& array) {
  return array.get_last_index();
}

Value count_dimensions(Arguments arguments) {
  return TypedArray(arguments, 0).elements.empty() ? Value() : int64_t{1};
}

Value format_dimensions(Arguments arguments) {
  const TypedArray array(arguments, 0);
  return array.elements.empty() ? Value()
                                : fmt::format("[{}:{}]", array.get_first_index(), array.get_last_index());
}

Value concatenate_arrays(Arguments arguments) {
  if (is_null(arguments[0]) && is_null(arguments[1])) return {};
  TypedArray array(arguments, 0);
  std::ranges::move(TypedArray(arguments, 1).elements, std::back_inserter(array.elements));
  return array.format_value();
}

template <bool is_at_end>
Value add_element(Arguments arguments) {
  TypedArray array(arguments, is_at_end ? 0 : 1);
  array.elements.insert(is_at_end ? array.elements.end() : array.elements.begin(),
                        std::move(arguments[is_at_end ? 1 : 0]));
  return array.format_value();
}

// Whether the array at `container_index` has all elements of the other, or with `is_overlap` any. NULL equals
// no element.
template <size_t container_index, bool is_overlap>
Value test_containment(Arguments arguments) {
  TypedArray container(arguments, container_index);
  std::ranges::sort(container.elements, container.get_order());
  const auto is_contained = [&](const Value& element) {
    return !is_null(element) &&
           std::ranges::binary_search(container.elements, element, container.get_order());
  };
  const TypedArray other(arguments, 1 - container_index);
  return int64_t{is_overlap ? std::ranges::any_of(other.elements, is_contained)
                            : std::ranges::all_of(other.elements, is_contained)};
}

std::vector<Value> list_positions(Arguments arguments, int64_t first_index) {
  const TypedArray array(arguments, 0);
  std::vector<Value> positions;
  for (int64_t index = std::max(first_index, array.get_first_index()); index <= array.get_last_index();
       ++index) {
    if (array.is_equal(array.elements[index - array.get_first_index()], arguments[1]))
      positions.emplace_back(index);
  }
  return positions;
}

Value find_position(Arguments arguments) {
  if (arguments.size() > 3 && is_null(arguments[2]))
    throw SqlException(sqlstate::kNullValueNotAllowed, "initial position must not be null");
  const std::vector<Value> positions =
      list_positions(arguments, arguments.size() > 3 ? get_integer_argument(arguments[2]) : 0);
  return positions.empty() ? Value() : positions.front();
}

Value find_positions(Arguments arguments) {
  return format_array(list_positions(arguments, 0), Type::kInt4);
}

Value remove_elements(Arguments arguments) {
  TypedArray array(arguments, 0);
  std::erase_if(array.elements, [&](const Value& element) { return array.is_equal(element, arguments[1]); });
  return array.format_value();
}

Value replace_elements(Arguments arguments) {
  TypedArray array(arguments, 0);
  check_value_size(array.elements.size() * count_content_bytes(arguments.subspan(2, 1)));
  std::ranges::replace_if(
      array.elements, [&](const Value& element) { return array.is_equal(element, arguments[1]); },
      arguments[2]);
  return array.format_value();
}

Value fill_array(Arguments arguments) {
  const std::vector<Value> lengths = get_array_argument(arguments[1], Type::kInt4);
  if (is_null(arguments[1]) || std::ranges::any_of(lengths, is_null))
    throw SqlException(sqlstate::kNullValueNotAllowed, "dimension values cannot be null");
  if (lengths.size() > 1)
    throw SqlException(sqlstate::kFeatureNotSupported, "an array of several dimensions is not supported");
  const size_t length = lengths.empty() ? 0 : std::get<int64_t>(lengths.front());
  check_array_size(length);
  check_value_size(length * count_content_bytes(arguments.first(1)));
  return format_array(std::vector(length, arguments[0]), Type::kUnknown);
}

Value trim_array(Arguments arguments) {
  TypedArray array(arguments, 0);
  const int64_t count = get_integer_argument(arguments[1]);
  if (count < 0 || count > std::ssize(array.elements))
    throw SqlException(
        "2202E", fmt::format("number of elements to trim must be between 0 and {}", array.elements.size()));
  array.elements.resize(array.elements.size() - count);
  return array.format_value();
}

Value reverse_array(Arguments arguments) {
  TypedArray array(arguments, 0);
  std::ranges::reverse(array.elements);
  return array.format_value();
}

// Takes an array, and optionally whether to sort it descending and whether NULLs come first.
Value sort_array(Arguments arguments) {
  TypedArray array(arguments, 0);
  const bool is_descending = arguments.size() > 2 && get_boolean_argument(arguments[1]);
  const bool are_nulls_first = arguments.size() > 3 ? get_boolean_argument(arguments[2]) : is_descending;
  std::ranges::sort(array.elements, [&](const Value& left, const Value& right) {
    if (is_null(left) != is_null(right)) return is_null(left) == are_nulls_first;
    if (array.is_less(left, right)) return !is_descending;
    if (array.is_less(right, left)) return is_descending;
    // Equal intervals can differ in text, and their order must not depend on the standard library.
    const auto* left_text = std::get_if<std::string>(&left);
    const auto* right_text = std::get_if<std::string>(&right);
    return left_text && right_text && *left_text < *right_text;
  });
  return array.format_value();
}

// Takes an array, a separator, and optionally the text of NULL.
Value join_elements(Arguments arguments) {
  if (is_null(arguments[1])) return {};
  TypedArray array(arguments, 0);
  for (Value& element : array.elements) {
    if (is_null(element)) {
      if (arguments.size() > 3) element = arguments[2];
    } else {
      std::string text;
      append_text_value(text, element, array.element_type, get_session_time_zone());
      element = std::move(text);
    }
  }
  return join_text_arguments(get_text_argument(arguments[1]), array.elements);
}

// Keeps the lowest element, the highest element and one NULL.
Value keep_extremes(Arguments arguments) {
  TypedArray array(arguments, 0);
  const bool has_null = std::erase_if(array.elements, is_null) != 0;
  if (!array.elements.empty()) {
    auto [lowest, highest] = std::ranges::minmax(array.elements, array.get_order());
    array.elements = {std::move(lowest), std::move(highest)};
  }
  if (has_null) array.elements.emplace_back();
  return array.format_value();
}

// Takes a value, an array, an operator's symbol, and true for ALL or false for ANY.
template <typename Test>
Value quantify_test(Arguments arguments, std::span<Value> elements, Test test) {
  const bool is_all = get_boolean_argument(arguments[3]);
  bool has_null = false;
  for (Value& element : elements) {
    const bool is_unknown = is_null(element) || is_null(arguments[0]);
    has_null |= is_unknown;
    if (!is_unknown && test(element) != is_all) return int64_t{!is_all};
  }
  return has_null ? Value() : int64_t{is_all};
}

Value compare_elements(Arguments arguments) {
  if (std::ranges::any_of(arguments.subspan(1), is_null)) return {};
  TypedArray array(arguments, 1);
  const std::string symbol = arguments[2] == Value("!=") ? "<>" : get_text_argument(arguments[2]);
  return quantify_test(arguments, array.elements, [&](const Value& element) {
    const int order = compare_values(arguments[0], element, array.element_type);
    return contains_character(symbol, order < 0 ? '<' : order > 0 ? '>' : '=');
  });
}

template <bool has_ascii_classes>
Value match_elements(Arguments arguments) {
  if (std::ranges::any_of(arguments.subspan(1), is_null)) return {};
  std::vector<Value> patterns = get_array_argument(arguments[1], Type::kText);
  const std::string& symbol = get_text_argument(arguments[2]);
  const bool ignores_case = symbol.ends_with('*');
  const auto fold_case = [&](const std::string& text) {
    return !ignores_case ? text : has_ascii_classes ? to_lower(text) : convert_to_lower_case(text);
  };
  return quantify_test(arguments, patterns, [&](Value& pattern) {
    ExecutionHost::check_interrupt();
    const std::string& subject = get_text_argument(arguments[0]);
    const bool is_match = std::ranges::count(symbol, '~') == 2
                              ? match_like(fold_case(subject), {fold_case(get_text_argument(pattern))})
                              : match_regular_expression(subject, get_text_argument(pattern),
                                                         {ignores_case, has_ascii_classes});
    return is_match != symbol.starts_with('!');
  });
}

constexpr bool kUsesTimeZone = true;

constexpr auto kFunctions = std::to_array<ScalarFunction>({
    {"quorate_array", -1, build_array},
    {"quorate_array_element", 3, call_strict<get_element>},
    {"quorate_array_slice", 4, call_strict<get_slice>},
    {"quorate_array_assign", 4, assign_element},
    {"quorate_array_cardinality", 2, call_strict<count_elements>},
    {"quorate_array_length", 3, call_strict<measure_dimension<get_length>>},
    {"quorate_array_lower", 3, call_strict<measure_dimension<get_lower_bound>>},
    {"quorate_array_upper", 3, call_strict<measure_dimension<get_upper_bound>>},
    {"quorate_array_dimension_count", 2, call_strict<count_dimensions>},
    {"quorate_array_dimensions", 2, call_strict<format_dimensions>},
    {"quorate_array_concatenate", 3, concatenate_arrays},
    {"quorate_array_append", 3, add_element<true>},
    {"quorate_array_prepend", 3, add_element<false>},
    {"quorate_array_contains", 3, call_strict<test_containment<0, false>>},
    {"quorate_array_is_contained", 3, call_strict<test_containment<1, false>>},
    {"quorate_array_overlaps", 3, call_strict<test_containment<0, true>>},
    {"quorate_array_position", 3, call_on_array<find_position>},
    {"quorate_array_position", 4, call_on_array<find_position>},
    {"quorate_array_positions", 3, call_on_array<find_positions>},
    {"quorate_array_remove", 3, call_on_array<remove_elements>},
    {"quorate_array_replace", 4, call_on_array<replace_elements>},
    {"quorate_array_fill", 3, fill_array},
    {"quorate_array_trim", 3, call_strict<trim_array>},
    {"quorate_array_reverse", 2, call_strict<reverse_array>},
    {"quorate_array_sort", 2, call_strict<sort_array>},
    {"quorate_array_sort", 3, call_strict<sort_array>},
    {"quorate_array_sort", 4, call_strict<sort_array>},
    {"quorate_array_to_string", 3, call_on_array<join_elements>, kUsesTimeZone},
    {"quorate_array_to_string", 4, call_on_array<join_elements>, kUsesTimeZone},
    {"quorate_array_extremes", 2, call_strict<keep_extremes>},
    {"quorate_array_compare", 5, compare_elements},
    {"quorate_array_match", 4, match_elements<false>},
    {"quorate_ascii_array_match", 4, match_elements<true>},
});

std::unique_ptr<RowSource> open_elements(Arguments arguments) {
  return make_list_source(TypedArray(arguments, 0).elements);
}

// Takes an array, the number of a dimension, and optionally whether to reverse the order.
std::unique_ptr<RowSource> open_subscripts(Arguments arguments) {
  TypedArray array(arguments, 0);
  if (get_integer_argument(arguments[1]) != 1) array.elements.clear();
  int64_t index = array.get_first_index();
  for (Value& element : array.elements) element = index++;
  if (arguments.size() > 3 && get_boolean_argument(arguments[2])) std::ranges::reverse(array.elements);
  return make_list_source(std::move(array.elements));
}

constexpr auto kRowFunctions = std::to_array<RowFunction>({
    {"unnest", 2, open_elements},
    {"subscripts", 3, open_subscripts},
    {"subscripts", 4, open_subscripts},
});

}  // namespace

std::vector<Value> get_array_argument(Value& argument, Type element_type) {
  return is_null(argument) ? std::vector<Value>() : parse_array(get_text_argument(argument), element_type);
}

std::span<const ScalarFunction> get_array_functions() {
  return kFunctions;
}

std::span<const RowFunction> get_array_row_functions() {
  return kRowFunctions;
}

}  // namespace quorate::sql
