#include "dialect/types/copy_format.h"

#include <fmt/format.h>

#include <boost/endian/conversion.hpp>

#include "base/sqlstate.h"
#include "dialect/functions/text.h"
#include "dialect/syntax/ascii.h"
#include "dialect/types/conversion.h"
#include "dialect/types/wire_format.h"

namespace quorate::sql {
namespace {

constexpr std::string_view kByteOrderMark = "\xEF\xBB\xBF";
constexpr std::string_view kEndMarker = "\\.";
constexpr std::string_view kBinarySignature("PGCOPY\n\377\r\n\0", 11);

template <typename Integer>
Integer parse_big_endian(std::string_view bytes) {
  return boost::endian::endian_load<Integer, sizeof(Integer), boost::endian::order::big>(
      reinterpret_cast<const unsigned char*>(bytes.data()));
}

template <typename Integer>
void append_big_endian(std::string& output, Integer value) {
  boost::endian::native_to_big_inplace(value);
  output.append(reinterpret_cast<const char*>(&value), sizeof value);
}

void append_binary_row(std::string& output, std::span<const Value> row, std::span<const Column> columns) {
  append_big_endian(output, static_cast<int16_t>(row.size()));
  for (size_t index = 0; index < row.size(); ++index) {
    append_big_endian<int32_t>(output, -1);
    if (std::holds_alternative<Null>(row[index])) continue;
    const size_t start = output.size();
    append_binary_value(output, row[index], columns[index].type);
    boost::endian::store_big_u32(reinterpret_cast<unsigned char*>(&output[start - 4]), output.size() - start);
  }
}

bool is_line_break(char character) {
  return character == '\n' || character == '\r';
}

[[noreturn]] void throw_format_error(size_t line_number, std::string_view cause, std::string hint = {}) {
  throw SqlException(Error{.sqlstate = sqlstate::kBadCopyFileFormat,
                           .message = fmt::format("COPY line {}: {}", line_number, cause),
                           .hint = std::move(hint)});
}

void append_csv_field(std::string& output, std::string_view field, const CopyOptions& options,
                      bool forces_quotes) {
  const bool needs_quotes =
      forces_quotes || field == options.null_text || field == kEndMarker ||
      field.starts_with(kByteOrderMark) || std::ranges::any_of(field, [&](char character) {
        return character == options.delimiter || character == options.quote || is_line_break(character);
      });
  if (!needs_quotes) {
    output += field;
    return;
  }
  output += options.quote;
  for (const char character : field) {
    if (character == options.quote || character == options.escape) output += options.escape;
    output += character;
  }
  output += options.quote;
}

void append_text_field(std::string& output, std::string_view field, const CopyOptions& options) {
  if (field.starts_with(kByteOrderMark)) {
    output += "\\357";
    field.remove_prefix(1);
  }
  for (const char character : field) {
    const size_t index = std::string_view("\b\f\n\r\t\v\\").find(character);
    if (index != std::string_view::npos || character == options.delimiter) output += '\\';
    output += index == std::string_view::npos ? character : "bfnrtv\\"[index];
  }
}

// False for some fields that need no quotes or escapes either.
bool is_plain_field(std::string_view field, const CopyOptions& options) {
  bool has_special_character = false;
  for (const char character : field) {  // Without a branch, so that it is vectorized.
    has_special_character |= (static_cast<uint8_t>(character) < ' ') | (character == '\\') |
                             (character == options.delimiter) | (character == options.quote);
  }
  return !has_special_character && field != options.null_text && !field.starts_with(kByteOrderMark);
}

void append_field(std::string& output, std::string_view field, const CopyOptions& options,
                  bool forces_quotes = false) {
  if (options.is_csv) {
    append_csv_field(output, field, options, forces_quotes);
  } else {
    append_text_field(output, field, options);
  }
}

}  // namespace

bool CopyColumnSet::contains(std::string_view name) const {
  return has_all || std::ranges::any_of(
                        names, [&](const std::string& member) { return equals_ignoring_case(member, name); });
}

void check_forced_columns(const CopyOptions& options, std::span<const Column> columns) {
  for (const CopyColumnSet* set : {&options.forced_quotes, &options.forced_nulls, &options.forced_values}) {
    for (const std::string& name : set->names) {
      if (std::ranges::none_of(columns,
                               [&](const Column& column) { return equals_ignoring_case(column.name, name); }))
        throw SqlException(
            sqlstate::kInvalidColumnReference,
            fmt::format("column {} of a FORCE option is not referenced by COPY", quote_for_message(name)));
    }
  }
}

CopyReader::CopyReader(std::string_view data, CopyOptions options, std::vector<Column> columns,
                       size_t max_row_bytes)
    : all_data_(data),
      max_row_bytes_(max_row_bytes),
      options_(std::move(options)),
      columns_(std::move(columns)) {
  if (!options_.is_binary.value && all_data_.starts_with(kByteOrderMark))
    all_data_.remove_prefix(kByteOrderMark.size());
}

bool CopyReader::read_row(std::vector<Value>& row) {
  data_ = all_data_.substr(0, offset_ + max_row_bytes_);
  const auto check_row_size = [&] {
    if (offset_ + 1 < data_.size() || data_.size() == all_data_.size()) return;
    throw SqlException(Error{.sqlstate = sqlstate::kProgramLimitExceeded,
                             .message = fmt::format("COPY line {}: the row exceeds the limit of {} bytes",
                                                    row_line_number_, max_row_bytes_),
                             .hint = options_.is_csv ? "Check for an unterminated quoted field." : ""});
  };
  bool has_row = false;
  try {
    has_row = options_.is_binary.value ? read_binary_row(row) : read_text_row(row);
  } catch (const SqlException&) {
    check_row_size();
    throw;
  }
  check_row_size();
  return has_row;
}

void CopyReader::throw_column_error(Error error, size_t column_index) const {
  error.column = columns_[column_index].name;
  error.message = fmt::format("COPY line {}, column {}: {}", row_line_number_, error.column, error.message);
  throw SqlException(std::move(error));
}

std::string_view CopyReader::read_bytes(size_t size) {
  const std::string_view bytes = data_.substr(offset_, size);
  offset_ += bytes.size();
  if (bytes.size() < size) throw_format_error(line_number_, "unexpected EOF in COPY data");
  return bytes;
}

void CopyReader::read_binary_header() {
  constexpr uint32_t kCriticalFlags = 0xffff'0000;
  if (!data_.starts_with(kBinarySignature))
    throw_format_error(1, "COPY file signature not recognized", "Check the FORMAT option.");
  offset_ = kBinarySignature.size();
  if ((parse_big_endian<uint32_t>(read_bytes(4)) & kCriticalFlags) != 0)
    throw_format_error(1, "unrecognized critical flags in COPY file header");
  read_bytes(parse_big_endian<uint32_t>(read_bytes(4)));  // The header's extension.
}

bool CopyReader::read_binary_row(std::vector<Value>& row) {
  if (offset_ == 0) read_binary_header();
  if (offset_ == data_.size()) return false;
  row_line_number_ = line_number_;
  const auto field_count = parse_big_endian<int16_t>(read_bytes(2));
  if (field_count == -1) {
    if (offset_ != data_.size()) throw_format_error(line_number_, "received copy data after EOF marker");
    return false;
  }
  if (std::cmp_not_equal(field_count, columns_.size())) {
    throw_format_error(line_number_,
                       fmt::format("row field count is {}, expected {}", field_count, columns_.size()));
  }
  row.assign(columns_.size(), Value());
  for (size_t index = 0; index < row.size(); ++index) {
    const auto size = parse_big_endian<int32_t>(read_bytes(4));
    if (size == -1) continue;
    if (size < 0) throw_format_error(line_number_, "invalid field size");
    const std::string_view bytes = read_bytes(size);
    try {
      row[index] = decode_binary_parameter(bytes, columns_[index].type);
      convert_parameter_value(row[index], columns_[index].type);
    } catch (const SqlException& exception) {
      throw_column_error(exception.get_error(), index);
    }
  }
  ++line_number_;
  return true;
}

bool CopyReader::read_text_row(std::vector<Value>& row) {
  if (offset_ == 0 && (data_.starts_with("\xFF\xFE") || data_.starts_with("\xFE\xFF"))) {
    throw_format_error(1, "the data is UTF-16", "Save the file as UTF-8.");
  }
  if (offset_ == 0 && options_.header != CopyHeader::kAbsent && read_fields(row)) check_header(row);
  if (columns_.size() > 1 && offset_ < data_.size() && is_line_break(data_[offset_]))
    throw_format_error(line_number_, "the line is empty", "Remove the empty line: every line is a row.");
  if (!read_fields(row)) return false;
  check_field_count(row);
  for (size_t index = 0; index < row.size(); ++index) {
    try {
      convert_parameter_value(row[index], columns_[index].type);
    } catch (const SqlException& exception) {
      throw_column_error(exception.get_error(), index);
    }
  }
  return true;
}

bool CopyReader::read_fields(std::vector<Value>& fields) {
  if (offset_ == data_.size()) return false;
  row_line_number_ = line_number_;
  const std::string_view rest = data_.substr(offset_);
  const bool may_be_value = options_.is_csv && columns_.size() == 1;
  if (!may_be_value && rest.starts_with(kEndMarker) && (rest.size() == 2 || is_line_break(rest[2]))) {
    if (!std::ranges::all_of(rest.substr(2), is_line_break)) {
      throw_format_error(line_number_, "data follows the end-of-data marker \\.");
    }
    offset_ = data_.size();
    return false;
  }
  fields.clear();
  while (true) {
    Value field = options_.is_csv ? read_csv_field(fields.size()) : read_text_field();
    if (fields.size() <= columns_.size()) fields.push_back(std::move(field));
    if (offset_ == data_.size() || skip_line_break()) return true;
    ++offset_;
  }
}

Value CopyReader::read_csv_field(size_t column_index) {
  const auto is_in = [&](const CopyColumnSet& set) {
    return column_index < columns_.size() && set.contains(columns_[column_index].name);
  };
  const size_t begin = offset_;
  if (offset_ == data_.size() || data_[offset_] != options_.quote) {
    while (!is_at_field_end()) ++offset_;
    const std::string_view field = data_.substr(begin, offset_ - begin);
    // PostgreSQL would drop the quote, and read on to the next one.
    if (contains_character(field, options_.quote)) {
      throw_format_error(line_number_,
                         strip_leading_whitespace(field).starts_with(options_.quote)
                             ? "a space precedes the opening quote of a CSV field"
                             : "a quote is inside an unquoted CSV field",
                         "Quote the whole field, and double each quote inside it.");
    }
    return field == options_.null_text && !is_in(options_.forced_values) ? Value()
                                                                         : Value(std::string(field));
  }
  std::string field;
  for (++offset_;; ++offset_) {
    if (offset_ == data_.size()) throw_format_error(row_line_number_, "unterminated CSV quoted field");
    const char character = data_[offset_];
    const char next = offset_ + 1 < data_.size() ? data_[offset_ + 1] : '\0';
    if (character == options_.escape && (next == options_.quote || next == options_.escape)) {
      ++offset_;
    } else if (character == options_.quote) {
      break;
    } else if (character == '\n' || (character == '\r' && next != '\n')) {
      ++line_number_;
    }
    field += data_[offset_];
  }
  ++offset_;
  if (!is_at_field_end()) {
    throw_format_error(line_number_, "text follows the closing quote of a CSV field",
                       "Check the DELIMITER option, and double each quote inside a quoted field.");
  }
  return field == options_.null_text && is_in(options_.forced_nulls) ? Value() : Value(std::move(field));
}

Value CopyReader::read_text_field() {
  const size_t begin = offset_;
  std::string field;
  while (!is_at_field_end()) {
    if (data_[offset_] == '\\') {
      read_text_escape(field);
    } else {
      field += data_[offset_++];
    }
  }
  return data_.substr(begin, offset_ - begin) == options_.null_text ? Value() : Value(std::move(field));
}

void CopyReader::read_text_escape(std::string& field) {
  if (++offset_ == data_.size()) throw_format_error(line_number_, "the data ends in a backslash");
  if (data_[offset_] == '.')
    throw_format_error(line_number_, "the end-of-data marker \\. is not alone on its line");
  if (data_[offset_] == '\n') ++line_number_;
  field += read_backslash_escape(data_, offset_);
}

bool CopyReader::is_at_field_end() const {
  return offset_ == data_.size() || data_[offset_] == options_.delimiter || is_line_break(data_[offset_]);
}

bool CopyReader::skip_line_break() {
  if (offset_ == data_.size() || !is_line_break(data_[offset_])) return false;
  const size_t size = data_.substr(offset_).starts_with("\r\n") ? 2 : 1;
  // With more columns, a value that is split gives too few of them.
  const bool is_lone_return = size == 1 && data_[offset_] == '\r';
  if (std::exchange(was_lone_return_, is_lone_return) == !is_lone_return && columns_.size() == 1) {
    throw_format_error(line_number_, "lines end both in CR and in LF, so one of them may belong to a value",
                       "Quote or escape each line break inside a value.");
  }
  offset_ += size;
  ++line_number_;
  return true;
}

// HEADER MATCH requires the column names. Plain HEADER allows other names, but refuses a column's name above
// another column, because the values would be loaded into the wrong columns.
void CopyReader::check_header(const std::vector<Value>& names) const {
  if (options_.header == CopyHeader::kMatch) check_field_count(names);
  for (size_t index = 0; index < std::min(names.size(), columns_.size()); ++index) {
    const auto* field = std::get_if<std::string>(&names[index]);
    const std::string_view name = field != nullptr ? strip_whitespace(*field) : "";
    const auto has_name = [&](const Column& column) { return equals_ignoring_case(column.name, name); };
    if (!has_name(columns_[index]) &&
        (options_.header == CopyHeader::kMatch || std::ranges::any_of(columns_, has_name))) {
      throw_format_error(row_line_number_,
                         fmt::format("header field {} is {}, expected {}", index + 1, quote_for_message(name),
                                     quote_for_message(columns_[index].name)),
                         "List the columns in the file's order: COPY table (column, ...) FROM STDIN.");
    }
  }
}

void CopyReader::check_field_count(const std::vector<Value>& fields) const {
  if (fields.size() > columns_.size()) {
    throw_format_error(row_line_number_, "extra data after last expected column",
                       "Quote or escape each value that contains the delimiter.");
  }
  if (fields.size() < columns_.size()) {
    throw_format_error(
        row_line_number_, "missing data for column " + quote_for_message(columns_[fields.size()].name),
        fields.size() == 1
            ? fmt::format("The line has no delimiter {:?}. Check the DELIMITER option.", options_.delimiter)
            : "");
  }
}

void append_copy_header(std::string& output, std::span<const Column> columns, const CopyOptions& options) {
  if (options.is_binary.value) output.append(kBinarySignature).append(8, '\0');  // No flags and no extension.
  if (options.header == CopyHeader::kAbsent) return;
  for (size_t index = 0; index < columns.size(); ++index) {
    if (index > 0) output += options.delimiter;
    append_field(output, columns[index].name, options);
  }
  output += '\n';
}

void append_copy_row(std::string& output, std::span<const Value> row, std::span<const Column> columns,
                     const CopyOptions& options) {
  if (options.is_binary.value) return append_binary_row(output, row, columns);
  std::string field;
  for (size_t index = 0; index < row.size(); ++index) {
    if (index > 0) output += options.delimiter;
    if (std::holds_alternative<Null>(row[index])) {
      output += options.null_text;
      continue;
    }
    const size_t start = output.size();
    append_text_value(output, row[index], columns[index].type, get_session_time_zone());
    const std::string_view text = std::string_view(output).substr(start);
    const bool forces_quotes = options.forced_quotes.contains(columns[index].name);
    if (!forces_quotes && is_plain_field(text, options)) continue;
    field = text;
    output.resize(start);
    append_field(output, field, options, forces_quotes);
  }
  output += '\n';
}

void append_copy_trailer(std::string& output, const CopyOptions& options) {
  if (options.is_binary.value) append_big_endian<int16_t>(output, -1);
}

}  // namespace quorate::sql
