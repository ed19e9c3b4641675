// The text, CSV and binary formats of COPY.
#pragma once

#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/error.h"
#include "dialect/types/value.h"

namespace quorate::sql {

enum class CopyHeader { kAbsent, kPresent, kMatch };

// The columns to which a FORCE_ option applies.
struct CopyColumnSet {
  bool contains(std::string_view name) const;

  bool has_all = false;
  std::vector<std::string> names;
};

struct CopyOptions {
  bool is_csv = false;
  CopyHeader header = CopyHeader::kAbsent;
  char delimiter = '\t';
  char quote = '"';
  char escape = '"';
  std::string null_text = "\\N";
  CopyColumnSet forced_quotes;  // FORCE_QUOTE: each value but NULL is written in quotes.
  CopyColumnSet forced_nulls;   // FORCE_NULL: `null_text` in quotes is read as NULL too.
  CopyColumnSet forced_values;  // FORCE_NOT_NULL: `null_text` without quotes is read as text.
  // The fingerprints of stored requests lack it. Their data tells the formats apart.
  Unencoded<bool> is_binary{};
};

// Reads the whole input of a COPY FROM. `data` must outlive the reader.
class CopyReader {
 public:
  // A row of more than `max_row_bytes` gives 54000.
  CopyReader(std::string_view data, CopyOptions options, std::vector<Column> columns,
             size_t max_row_bytes = SIZE_MAX / 2);

  // Fills `row` with one value a column, converted to the column's type. Returns false at the end.
  // Throws SqlException with a message that names the line.
  bool read_row(std::vector<Value>& row);

  // The 1-based line on which the last row began. In the binary format, its number.
  size_t get_line_number() const { return row_line_number_; }
  // The bytes that have been read.
  size_t get_offset() const { return offset_; }

 private:
  bool read_text_row(std::vector<Value>& row);
  bool read_binary_row(std::vector<Value>& row);
  void read_binary_header();
  std::string_view read_bytes(size_t size);
  [[noreturn]] void throw_column_error(Error error, size_t column_index) const;
  bool read_fields(std::vector<Value>& fields);
  Value read_csv_field(size_t column_index);
  Value read_text_field();
  void read_text_escape(std::string& field);
  bool is_at_field_end() const;
  bool skip_line_break();
  void check_header(const std::vector<Value>& names) const;
  void check_field_count(const std::vector<Value>& fields) const;

  std::string_view all_data_;
  size_t max_row_bytes_;
  std::string_view data_;  // Ends where the current row would be too large.
  CopyOptions options_;
  std::vector<Column> columns_;
  size_t offset_ = 0;
  size_t line_number_ = 1;
  size_t row_line_number_ = 0;
  std::optional<bool> was_lone_return_;  // Whether the last line ended in CR alone.
};

// Throws 42P10 if a FORCE_ option names a column that is not among `columns`.
void check_forced_columns(const CopyOptions& options, std::span<const Column> columns);

// These append the parts of a COPY TO. The first and the last may be empty.
void append_copy_header(std::string& output, std::span<const Column> columns, const CopyOptions& options);
void append_copy_row(std::string& output, std::span<const Value> row, std::span<const Column> columns,
                     const CopyOptions& options);
void append_copy_trailer(std::string& output, const CopyOptions& options);

}  // namespace quorate::sql
