// The text and CSV formats of COPY.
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

struct CopyOptions {
  bool is_csv = false;
  CopyHeader header = CopyHeader::kAbsent;
  char delimiter = '\t';
  char quote = '"';
  char escape = '"';
  std::string null_text = "\\N";
};

// Reads the whole input of a COPY FROM. `data` must outlive the reader.
class CopyReader {
 public:
  CopyReader(std::string_view data, CopyOptions options, std::vector<Column> columns);

  // Fills `row` with one value a column, converted to the column's type. Returns false at the end.
  // Throws SqlException with a message that names the line.
  bool read_row(std::vector<Value>& row);

  // The 1-based line on which the last row began.
  size_t get_line_number() const { return row_line_number_; }

 private:
  bool read_fields(std::vector<Value>& fields);
  Value read_csv_field();
  Value read_text_field();
  void read_text_escape(std::string& field);
  bool is_at_field_end() const;
  bool skip_line_break();
  void check_header(const std::vector<Value>& names) const;
  void check_field_count(const std::vector<Value>& fields) const;

  std::string_view data_;
  CopyOptions options_;
  std::vector<Column> columns_;
  size_t offset_ = 0;
  size_t line_number_ = 1;
  size_t row_line_number_ = 0;
  std::optional<bool> was_lone_return_;  // Whether the last line ended in CR alone.
};

// Each appends one line of a COPY TO. The header is the caller's to write, unless it is kAbsent.
void append_copy_header(std::string& output, std::span<const Column> columns, const CopyOptions& options);
void append_copy_row(std::string& output, std::span<const Value> row, std::span<const Column> columns,
                     const CopyOptions& options);

}  // namespace quorate::sql
