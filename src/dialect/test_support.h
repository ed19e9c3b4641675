// Shared by the dialect's tests and its fuzzer.
#pragma once

#include "base/check.h"
#include "dialect/functions/functions.h"
#include "dialect/functions/row_functions.h"
#include "dialect/resolve/scope.h"
#include "dialect/syntax/literal_template.h"
#include "dialect/types/wire_format.h"

namespace quorate::sql {

// Returns the error that `function` throws, or an empty one.
template <typename Function>
Error catch_error(Function function) {
  try {
    function();
    return {};
  } catch (const SqlException& exception) {
    return exception.get_error();
  }
}

inline Value decode_text_value(std::string_view text, Type type) {
  Value value = std::string(text);
  convert_value(value, type == Type::kUnknown ? Type::kText : type);
  return value;
}

// A table t with a column of each type, a view v, and a procedure p.
class TestSchema final : public Schema {
 public:
  const Table* find_table(std::string_view name) override { return find_by_name(tables_, name); }
  const ProcedureDetails* find_procedure(std::string_view name) override {
    return name == "p" ? &procedure_ : nullptr;
  }
  std::vector<SchemaObject> list_objects() override { return {{"view", "v", "v", tables_[1].view_sql}}; }
  std::string make_sequence_name() override { return "sequence"; }

  Translation translate_text(std::string_view text) {
    return translate_statement(text, parse_statement(text), *this, {});
  }

 private:
  std::vector<Table> tables_ = {
      {"t",
       {{"i", {Type::kInt8}},
        {"s", {Type::kText}},
        {"r", {Type::kFloat8}},
        {"b", {Type::kBoolean}},
        {"n", {Type::kNumeric, 12, 2}},
        {"d", {Type::kDate}},
        {"z", {Type::kTimestampTz}, "now()"},
        {"u", {Type::kUuid}},
        {"j", {Type::kJson}},
        {"y", {Type::kBytea}},
        {"c", {Type::kVarchar, 3}}}},
      {"v", {{"x"}, {"d"}}, "CREATE VIEW v AS SELECT quorate_assign(n, 1700, 1700, -1, 2) AS x, d FROM t"}};
  ProcedureDetails procedure_{.name = "p", .parameters = {{"i", {Type::kInt8}}, {"d", {Type::kDate}}}};
};

inline void fuzz_statements(std::string_view input) {
  TestSchema schema;
  for (const std::string_view text : split_statements(input)) {
    const StatementKind kind = parse_statement(text).kind;
    if (kind <= StatementKind::kCall || kind == StatementKind::kCopyFrom || kind == StatementKind::kCopyTo) {
      extract_literals(text, {}, text.size());
      get_source_position(text, schema.translate_text(text), text.size() / 2);
    }
  }
}

// Whatever decodes must be a fixed point of conversion, and must survive both formats.
inline void fuzz_value(std::string_view input, Type type) {
  for (const auto decode_value : {decode_text_value, decode_binary_value}) {
    Value value;
    if (!catch_error([&] { value = decode_value(input, type); }).sqlstate.empty()) continue;
    Value converted = value;
    convert_value(converted, type);
    QUORATE_CHECK(converted == value);
    std::string text;
    append_text_value(text, value, type);
    if (type == Type::kRecord || type == Type::kRecordArray) continue;  // It has no input.
    QUORATE_CHECK(decode_text_value(text, type) == value);
    if (is_object_name_type(type)) continue;  // It has no binary output.
    std::string bytes;
    append_binary_value(bytes, value, type);
    QUORATE_CHECK(decode_binary_value(bytes, type) == value);
  }
}

inline void fuzz_functions(std::string_view input) {
  for (const ScalarFunction& function : get_scalar_functions()) {
    std::vector<Value> arguments(function.argument_count < 0 ? std::ranges::count(input, '|') % 9 + 1
                                                             : function.argument_count);
    std::string_view rest = input;
    for (Value& argument : arguments) {
      const auto [field, tail] = split_once(rest, '|');
      argument = std::string(field);
      rest = tail;
    }
    catch_error([&] { function.call(arguments); });
  }
  catch_error([&] { FunctionScan(input).advance_row(); });
}

// Feeds `input` to every parser. Only SqlException may result, and it is caught.
inline void fuzz_dialect(std::string_view input) {
  catch_error([&] { fuzz_statements(input); });
  fuzz_functions(input);
  for (const TypeProperties& properties : get_type_properties()) {
    fuzz_value(input, properties.type);
    fuzz_value(input, properties.array_type);
  }
  for (const bool is_csv : {false, true}) {
    CopyReader reader(input, {.is_csv = is_csv, .delimiter = ','}, {{"a", Type::kText}, {"b", Type::kText}});
    catch_error([&] {
      for (std::vector<Value> row; reader.read_row(row);) QUORATE_CHECK(row.size() == 2);
    });
  }
}

}  // namespace quorate::sql
