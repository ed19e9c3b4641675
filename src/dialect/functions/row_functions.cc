#include "dialect/functions/row_functions.h"

#include <absl/strings/str_split.h>
#include <fmt/format.h>

#include <cstring>

#include "base/error.h"
#include "dialect/functions/arguments.h"
#include "dialect/functions/text.h"
#include "dialect/memory_size.h"
#include "dialect/syntax/ascii.h"
#include "dialect/syntax/identifiers.h"
#include "dialect/types/conversion.h"
#include "dialect/types/decimal.h"

namespace quorate::sql {
namespace {

// A packed value is the index of its alternative, 8 bytes of a number or a size, and then any bytes.
template <typename Number>
void append_number(std::string& output, Number number) {
  output.append(reinterpret_cast<const char*>(&number), sizeof number);
}

class PackedReader {
 public:
  explicit PackedReader(std::string_view bytes) : rest_(bytes) {}

  bool is_at_end() const { return rest_.empty(); }

  Value read_value() {
    switch (read_bytes(1).front()) {
      case 0:
        return {};
      case 1:
        return read_number<int64_t>();
      case 2:
        return read_number<double>();
      case 3:
        return std::string(read_bytes(read_number<uint64_t>()));
      default:
        return Blob{std::string(read_bytes(read_number<uint64_t>()))};
    }
  }

  size_t read_count(size_t min_count, size_t max_count) {
    const Value value = read_value();
    const auto* count = std::get_if<int64_t>(&value);
    check_format(count != nullptr && std::cmp_greater_equal(*count, min_count) &&
                 std::cmp_less_equal(*count, max_count));
    return *count;
  }

  static void check_format(bool is_valid) {
    if (!is_valid) throw_invalid_argument(fmt::format("invalid argument of {}", kFunctionTableName));
  }

 private:
  std::string_view read_bytes(size_t size) {
    check_format(size <= rest_.size());
    const std::string_view bytes = rest_.substr(0, size);
    rest_.remove_prefix(size);
    return bytes;
  }

  template <typename Number>
  Number read_number() {
    Number number{};
    const std::string_view bytes = read_bytes(sizeof number);
    std::memcpy(&number, bytes.data(), bytes.size());
    return number;
  }

  std::string_view rest_;
};

class ListSource final : public RowSource {
 public:
  explicit ListSource(std::vector<Value> values)
      : values_(std::move(values)),
        held_bytes_(values_.size() * sizeof(Value) + count_content_bytes(values_)) {}

  bool read_row(std::span<Value> row) override {
    if (values_.size() - next_index_ < row.size()) return false;
    for (Value& value : row) value = std::move(values_[next_index_++]);
    return true;
  }

  size_t get_held_bytes() const override { return held_bytes_; }

 private:
  std::vector<Value> values_;
  size_t held_bytes_;
  size_t next_index_ = 0;
};

class GeneratedSource final : public RowSource {
 public:
  explicit GeneratedSource(std::function<Value()> generate) : generate_(std::move(generate)) {}

  bool read_row(std::span<Value> row) override { return !is_null(row.front() = generate_()); }

 private:
  std::function<Value()> generate_;
};

// The rows that quorate_pack_rows has collected.
class PackedSource final : public RowSource {
 public:
  explicit PackedSource(std::string bytes) : bytes_(std::move(bytes)), reader_(bytes_) {}

  bool read_row(std::span<Value> row) override {
    if (reader_.is_at_end()) return false;
    for (Value& value : row) value = reader_.read_value();
    return true;
  }

  size_t get_held_bytes() const override { return bytes_.size(); }

 private:
  std::string bytes_;
  PackedReader reader_;
};

std::unique_ptr<RowSource> open_value(Arguments arguments) {
  return make_list_source({std::move(arguments[0])});
}

std::unique_ptr<RowSource> open_packed_rows(Arguments arguments) {
  return std::make_unique<PackedSource>(get_bytes_argument(arguments[0]));
}

// A series takes its first value, its bound and its step.
std::unique_ptr<RowSource> open_integer_series(Arguments arguments) {
  const int64_t bound = get_integer_argument(arguments[1]);
  const int64_t step = get_integer_argument(arguments[2]);
  if (step == 0) throw_invalid_argument("step size cannot equal zero");
  return make_generated_source(
      [next = get_integer_argument(arguments[0]), bound, step, has_overflowed = false]() mutable -> Value {
        const int64_t current = next;
        if (has_overflowed || (step > 0 ? current > bound : current < bound)) return {};
        has_overflowed = __builtin_add_overflow(current, step, &next);
        return current;
      });
}

std::unique_ptr<RowSource> open_numeric_series(Arguments arguments) {
  const Decimal bound = Decimal::convert_from_value(arguments[1]);
  const Decimal step = Decimal::convert_from_value(arguments[2]);
  if (step.is_zero()) throw_invalid_argument("step size cannot equal zero");
  return make_generated_source(
      [next = Decimal::convert_from_value(arguments[0]), bound, step]() mutable -> Value {
        if (step.get_sign() > 0 ? next > bound : next < bound) return {};
        return std::exchange(next, next + step).format_text();
      });
}

std::unique_ptr<RowSource> open_keywords(std::span<Value> /*arguments*/) {
  const std::vector<std::string> words = absl::StrSplit(std::string(get_reserved_keywords()), ' ');
  return make_list_source({words.begin(), words.end()});
}

// Takes an array of texts such as name=value.
std::unique_ptr<RowSource> open_options(std::span<Value> arguments) {
  std::vector<Value> values;
  for (Value& option : parse_array(get_text_argument(arguments[0]), Type::kText)) {
    if (is_null(option)) continue;
    const auto [name, value] = split_once(get_text_argument(option), '=');
    values.emplace_back(std::string(name));
    values.push_back(name == get_text_argument(option) ? Value() : Value(std::string(value)));
  }
  return make_list_source(std::move(values));
}

constexpr auto kRowFunctions = std::to_array<RowFunction>({
    {"keywords", 0, open_keywords},
    {"options", 1, open_options},
    {"value", 1, open_value, false},
    {"packed_rows", 1, open_packed_rows},
    {"integer_series", 3, open_integer_series},
    {"numeric_series", 3, open_numeric_series},
});

const RowFunction& get_row_function(const Value& name, size_t argument_count) {
  const auto* text = std::get_if<std::string>(&name);
  PackedReader::check_format(text != nullptr);
  for (const auto functions :
       {std::span<const RowFunction>(kRowFunctions), get_array_row_functions(), get_string_row_functions(),
        get_regexp_row_functions(), get_json_row_functions(), get_json_path_row_functions(),
        get_time_row_functions()}) {
    for (const RowFunction& function : functions) {
      if (function.argument_count == argument_count && *text == function.name) return function;
    }
  }
  throw_invalid_argument(fmt::format("there is no row function {}", quote_for_message(*text)));
}

Value pack_values(Arguments arguments) {
  Blob blob;
  append_packed_values(blob.bytes, arguments);
  return blob;
}

constexpr auto kFunctions = std::to_array<ScalarFunction>({{"quorate_pack", -1, pack_values}});

}  // namespace

std::span<const ScalarFunction> get_packing_functions() {
  return kFunctions;
}

std::string format_function_column(size_t number) {
  return fmt::format("quorate_column_{}", number);
}

std::unique_ptr<RowSource> make_list_source(std::vector<Value> values) {
  return std::make_unique<ListSource>(std::move(values));
}

std::unique_ptr<RowSource> make_generated_source(std::function<Value()> generate) {
  return std::make_unique<GeneratedSource>(std::move(generate));
}

void append_packed_values(std::string& output, std::span<const Value> values) {
  for (const Value& value : values) {
    output += static_cast<char>(value.index());
    if (const auto* integer = std::get_if<int64_t>(&value)) append_number(output, *integer);
    if (const auto* real = std::get_if<double>(&value)) append_number(output, *real);
    const auto* blob = std::get_if<Blob>(&value);
    if (const auto* bytes = blob != nullptr ? &blob->bytes : std::get_if<std::string>(&value)) {
      append_number<uint64_t>(output, bytes->size());
      output += *bytes;
    }
  }
  check_value_size(output.size());
}

FunctionScan::FunctionScan(std::string_view packed_calls) {
  constexpr size_t kMaxArgumentCount = 16;
  size_t column_count = 0;
  for (PackedReader reader(packed_calls); !reader.is_at_end();) {
    Call& call = calls_.emplace_back(reader.read_count(1, kMaxFunctionColumnCount - column_count));
    column_count += call.column_count;
    const Value name = reader.read_value();
    std::vector<Value> arguments(reader.read_count(0, kMaxArgumentCount));
    for (Value& argument : arguments) argument = reader.read_value();
    const RowFunction& function = get_row_function(name, arguments.size());
    if (!function.is_strict || std::ranges::none_of(arguments, is_null))
      call.source = function.open(arguments);
  }
  row_.resize(column_count + 2);
  row_.front() = int64_t{0};
}

bool FunctionScan::advance_row() {
  bool has_row = false;
  auto first_column = row_.begin() + 1;
  for (Call& call : calls_) {
    const std::span<Value> columns(first_column, call.column_count);
    if (call.source != nullptr && !call.source->read_row(columns)) call.source.reset();
    if (call.source == nullptr) std::ranges::fill(columns, Value());
    has_row |= call.source != nullptr;
    first_column += std::ssize(columns);
  }
  ++std::get<int64_t>(row_.front());
  return has_row;
}

size_t FunctionScan::get_held_bytes() const {
  size_t byte_count = 0;
  for (const Call& call : calls_) byte_count += call.source != nullptr ? call.source->get_held_bytes() : 0;
  return byte_count;
}

}  // namespace quorate::sql
