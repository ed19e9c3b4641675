#pragma once

// Functions that return rows. Translated text reads them from the virtual table kFunctionTableName, as in
//
//   quorate_function_rows(quorate_pack(1, 'integer_series', 3, 1, 10, 1))
//
// For each call, quorate_pack takes its column count, the function's name, its argument count and its
// arguments. The rows of several calls are read side by side. Stored views use these names, so they are part
// of the format.
#include <functional>
#include <memory>
#include <span>
#include <string>
#include <vector>

#include "dialect/types/value.h"

namespace quorate::sql {

inline constexpr const char* kFunctionTableName = "quorate_function_rows";
inline constexpr size_t kMaxFunctionColumnCount = 200;

// The name of a column of that table. Number 0 is the ordinality, and the values begin at 1.
std::string format_function_column(size_t number);

class RowSource {
 public:
  virtual ~RowSource() = default;
  // Fills `row`, which is not empty. Returns false after the last row. May throw SqlException.
  virtual bool read_row(std::span<Value> row) = 0;
  virtual size_t get_held_bytes() const { return 0; }
};

// `values` are those of all rows, one row after the other.
std::unique_ptr<RowSource> make_list_source(std::vector<Value> values);
// A source of one column. `generate` returns NULL after the last value.
std::unique_ptr<RowSource> make_generated_source(std::function<Value()> generate);

struct RowFunction {
  const char* name;
  size_t argument_count;
  // May move from its arguments, and throws SqlException.
  std::unique_ptr<RowSource> (*open)(std::span<Value> arguments);
  bool is_strict = true;  // A NULL argument gives no rows.
};

// The functions of each subject.
std::span<const RowFunction> get_array_row_functions();
std::span<const RowFunction> get_string_row_functions();
std::span<const RowFunction> get_regexp_row_functions();
std::span<const RowFunction> get_json_row_functions();
std::span<const RowFunction> get_json_path_row_functions();
std::span<const RowFunction> get_time_row_functions();

// Appends `values` to the argument of a scan.
void append_packed_values(std::string& output, std::span<const Value> values);

// One scan of the virtual table. Errors are SqlException.
class FunctionScan {
 public:
  explicit FunctionScan(std::string_view packed_calls);

  // Moves to the next row, or to the first. Returns false at the end.
  bool advance_row();
  // `number` is that of format_function_column. A column that no call has is NULL.
  const Value& get_column(size_t number) const { return row_[std::min(number, row_.size() - 1)]; }
  size_t get_held_bytes() const;

 private:
  struct Call {
    size_t column_count = 0;
    std::unique_ptr<RowSource> source;  // Null after its last row.
  };

  std::vector<Call> calls_;
  std::vector<Value> row_;  // The ordinality, the columns of all calls, and a NULL.
};

}  // namespace quorate::sql
