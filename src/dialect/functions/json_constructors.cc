// The functions and aggregates that build JSON from SQL values. Most take the results of quorate_json_value.
#include <fmt/format.h>

#include "base/error.h"
#include "base/sqlstate.h"
#include "dialect/functions/accumulator.h"
#include "dialect/functions/json_parts.h"
#include "dialect/functions/text.h"
#include "dialect/types/conversion.h"
#include "dialect/types/jsonb.h"
#include "dialect/types/record.h"
#include "dialect/types/wire_format.h"

namespace quorate::sql {
namespace {

// `separator` is that between the elements or fields of `value` itself.
void append_json_value(std::string& output, Value value, Type type, std::string_view separator = ",") {
  constexpr std::array kTypesByStorageClass = {Type::kText, Type::kInt8, Type::kFloat8, Type::kText,
                                               Type::kBytea};
  if (type == Type::kUnknown) type = kTypesByStorageClass[value.index()];
  std::string_view next_separator;
  if (is_null(value)) {
    output += "null";
  } else if (const Type element_type = get_element_type(type); element_type != Type::kUnknown) {
    output += '[';
    for (Value& element : get_array_argument(value, element_type))
      append_json_value(output += std::exchange(next_separator, separator), std::move(element), element_type);
    output += ']';
  } else if (type == Type::kRecord) {
    output += '{';
    for (RecordField& field : parse_record(get_text_argument(value))) {
      append_json_string(output += std::exchange(next_separator, separator), field.name);
      append_json_value(output += ':', std::move(field.value), field.type);
    }
    output += '}';
  } else {
    // A cast would add the prefix length to an inet.
    cast_value(value, type == Type::kInet ? Type::kText : type, {Type::kText}, get_session_time_zone());
    append_json_scalar(output, std::move(std::get<std::string>(value)), type);
  }
  check_value_size(output.size());
}

// Takes a value, the OID of its type, and optionally whether to put each of its parts on a line of its own.
Value convert_typed_value(Arguments arguments) {
  std::string json;
  append_json_value(json, std::move(arguments[0]), static_cast<Type>(get_integer_argument(arguments[1])),
                    arguments.size() > 2 && get_boolean_argument(arguments[2]) ? ",\n " : ",");
  return json;
}

// Takes the OID last.
Value convert_array(Arguments arguments) {
  std::swap(arguments[1], arguments[2]);
  return convert_typed_value(arguments);
}

Value convert_to_jsonb(Arguments arguments) {
  const std::string& json = get_text_argument(arguments[0]);
  check_no_escaped_nul(json);
  return normalize_jsonb(json);
}

enum class Layout { kCall, kAggregate, kAggregateOfLines, kJsonb };

// Takes an element, or a key and its value, for each row.
template <bool is_object, Layout layout>
class ContainerBuilder {
 public:
  void add_row(Arguments arguments) {
    Value& value = arguments.back();
    if (!parts_.empty()) parts_ += layout == Layout::kAggregateOfLines && !is_null(value) ? ", \n " : ", ";
    if (is_object) append_key(arguments.front());
    check_value_size(parts_.append(is_null(value) ? "null" : get_text_argument(value)).size());
  }

  Value compute_result() const { return parts_.empty() ? Value() : format_container(); }

  Value format_container() const {
    Value json = fmt::format(fmt::runtime(!is_object                     ? "[{}]"
                                          : layout == Layout::kAggregate ? "{{ {} }}"
                                                                         : "{{{}}}"),
                             parts_);
    return layout == Layout::kJsonb ? convert_to_jsonb({&json, 1}) : json;
  }

  size_t get_held_bytes() const { return parts_.capacity(); }

 private:
  void append_key(Value& key) {
    if (is_null(key))
      throw SqlException(sqlstate::kNullValueNotAllowed, "null value not allowed for object key");
    const std::string& json = get_text_argument(key);
    const JsonKind kind = get_json_kind(json);
    if (is_json_container(kind))
      throw_invalid_argument("key value must be scalar, not array, composite, or json");
    parts_ += fmt::format("{0}{1}{0} : ", kind == JsonKind::kString ? "" : "\"", json);
  }

  std::string parts_;
};

template <bool is_object, Layout layout>
Value build_container(Arguments arguments) {
  constexpr size_t kRowSize = is_object ? 2 : 1;
  if (arguments.size() % kRowSize != 0)
    throw_invalid_argument("argument list must have even number of elements");
  ContainerBuilder<is_object, layout> builder;
  for (; !arguments.empty(); arguments = arguments.subspan(kRowSize))
    builder.add_row(arguments.first(kRowSize));
  return builder.format_container();
}

// Takes an array of alternating keys and values, or one array of each.
template <Layout layout>
Value build_text_object(Arguments arguments) {
  constexpr const char* kArraySubscriptError = "2202E";
  std::vector<Value> texts = get_array_argument(arguments[0], Type::kText);
  if (arguments.size() == 2) {
    std::vector<Value> keys = std::exchange(texts, {});
    std::vector<Value> values = get_array_argument(arguments[1], Type::kText);
    if (keys.size() != values.size()) throw SqlException(kArraySubscriptError, "mismatched array dimensions");
    for (size_t index = 0; index < keys.size(); ++index)
      texts.insert(texts.end(), {std::move(keys[index]), std::move(values[index])});
  }
  if (texts.size() % 2 != 0)
    throw SqlException(kArraySubscriptError, "array must have even number of elements");
  for (Value& text : texts) {
    std::string json;
    if (is_null(text)) continue;
    append_json_string(json, get_text_argument(text));
    text = std::move(json);
  }
  return build_container<true, layout>(texts);
}

constexpr bool kUsesTimeZone = true;

constexpr auto kFunctions = std::to_array<ScalarFunction>({
    {"quorate_json_value", 2, call_strict<convert_typed_value>, kUsesTimeZone},
    {"quorate_json_value", 3, call_strict<convert_typed_value>, kUsesTimeZone},
    {"quorate_array_to_json", 3, call_strict<convert_array>, kUsesTimeZone},
    {"quorate_to_jsonb", 1, call_strict<convert_to_jsonb>},
    {"quorate_json_build_array", -1, build_container<false, Layout::kCall>},
    {"quorate_jsonb_build_array", -1, build_container<false, Layout::kJsonb>},
    {"quorate_json_build_object", -1, build_container<true, Layout::kCall>},
    {"quorate_jsonb_build_object", -1, build_container<true, Layout::kJsonb>},
    {"quorate_json_object", 1, call_strict<build_text_object<Layout::kCall>>},
    {"quorate_json_object", 2, call_strict<build_text_object<Layout::kCall>>},
    {"quorate_jsonb_object", 1, call_strict<build_text_object<Layout::kJsonb>>},
    {"quorate_jsonb_object", 2, call_strict<build_text_object<Layout::kJsonb>>},
});

}  // namespace

std::span<const ScalarFunction> get_json_constructors() {
  return kFunctions;
}

void add_json_aggregates(std::vector<AggregateFunction>& functions) {
  add_aggregate<ContainerBuilder<false, Layout::kAggregate>>(functions, "quorate_json_agg", 1);
  add_aggregate<ContainerBuilder<false, Layout::kAggregateOfLines>>(functions, "quorate_json_line_agg", 1);
  add_aggregate<ContainerBuilder<false, Layout::kJsonb>>(functions, "quorate_jsonb_agg", 1);
  add_aggregate<ContainerBuilder<true, Layout::kAggregate>>(functions, "quorate_json_object_agg", 2);
  add_aggregate<ContainerBuilder<true, Layout::kJsonb>>(functions, "quorate_jsonb_object_agg", 2);
}

}  // namespace quorate::sql
