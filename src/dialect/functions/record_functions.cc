#include "base/sqlstate.h"
#include "dialect/functions/arguments.h"
#include "dialect/types/conversion.h"
#include "dialect/types/jsonb.h"
#include "dialect/types/record.h"

namespace quorate::sql {
namespace {

// Takes the name, the type's OID and the value of each field.
Value build_record(Arguments arguments) {
  if (arguments.size() % 3 != 0)
    throw_invalid_argument("quorate_record takes three arguments for each field");
  constexpr std::array kTypesByStorageClass = {Type::kText, Type::kInt8, Type::kFloat8, Type::kText,
                                               Type::kBytea};
  for (size_t index = 0; index < arguments.size(); index += 3) {
    Value& value = arguments[index + 2];
    const auto type = static_cast<Type>(get_integer_argument(arguments[index + 1]));
    if (type == Type::kUnknown)
      arguments[index + 1] = int64_t{get_type_oid(kTypesByStorageClass[value.index()])};
    if (type == Type::kJsonb && !is_null(value)) value = normalize_jsonb(get_text_argument(value));
  }
  return format_array(arguments, Type::kUnknown);
}

// IS NULL, with `expects_nulls`, and IS NOT NULL.
template <bool expects_nulls>
Value test_fields(Arguments arguments) {
  if (is_null(arguments[0])) return int64_t{expects_nulls};
  return int64_t{
      std::ranges::all_of(parse_record(get_text_argument(arguments[0])),
                          [](const RecordField& field) { return is_null(field.value) == expects_nulls; })};
}

// Resolution does not know the types of a record's fields, so it assumes a bigint.
Value get_integer_field(Arguments arguments) {
  if (is_null(arguments[0]) || is_null(arguments[1])) return {};
  for (RecordField& field : parse_record(get_text_argument(arguments[0]))) {
    if (field.name != get_text_argument(arguments[1])) continue;
    if (is_integer_type(field.type)) return std::move(field.value);
    throw SqlException(sqlstate::kFeatureNotSupported,
                       "selecting a record's field that is not an integer is not supported");
  }
  throw SqlException(sqlstate::kUndefinedColumn,
                     "the record has no field " + get_text_argument(arguments[1]));
}

constexpr auto kFunctions = std::to_array<ScalarFunction>({
    {"quorate_record", -1, build_record},
    {"quorate_integer_field", 2, get_integer_field},
    {"quorate_record_has_no_value", 1, test_fields<true>},
    {"quorate_record_has_no_null", 1, test_fields<false>},
});

}  // namespace

std::span<const ScalarFunction> get_record_functions() {
  return kFunctions;
}

}  // namespace quorate::sql
