#include "tools/bench/sql_result.h"

#include <xxhash.h>

#include <algorithm>
#include <charconv>

#include "base/sqlstate.h"
#include "pgwire/protocol/message_reader.h"

namespace quorate::bench {

Failure classify_failure(std::string_view code) {
  if (code == sqlstate::kBusy) return Failure::kBusy;
  if (code == sqlstate::kSerializationFailure) return Failure::kConflict;
  if (code == sqlstate::kCannotConnectNow || code == sqlstate::kQueryCanceled) return Failure::kUnavailable;
  if (code.empty() || code == sqlstate::kStatementCompletionUnknown || code == sqlstate::kAdminShutdown) {
    return Failure::kUnknown;
  }
  return Failure::kPermanent;
}

SqlResult SqlResult::make_broken_connection() {
  SqlResult result;
  result.is_error_ = true;
  return result;
}

void SqlResult::add_row(std::string_view body) {
  first_field_indexes_.push_back(fields_.size());
  const size_t row_offset = row_bytes_.size();
  row_bytes_.append(body);
  pgwire::MessageReader reader(body);
  for (uint16_t remaining_count = reader.read_uint16(); remaining_count > 0; --remaining_count) {
    const std::string_view field = reader.read_bytes(std::max(reader.read_int32(), 0));
    fields_.push_back({row_offset + (field.data() - body.data()), field.size()});
  }
}

void SqlResult::set_error(std::string_view body) {
  is_error_ = true;
  pgwire::MessageReader reader(body);
  for (char type = reader.read_byte(); type != '\0'; type = reader.read_byte()) {
    const std::string_view text = reader.read_string();
    if (type == 'C') sqlstate_ = text;
    if (type == 'M') error_message_ = text;
    if (type == 'D') error_detail_ = text;
  }
}

void SqlResult::clear() {
  for (std::string* text : {&row_bytes_, &sqlstate_, &error_message_, &error_detail_}) text->clear();
  fields_.clear();
  first_field_indexes_.clear();
  is_error_ = false;
}

uint64_t SqlResult::hash_rows(uint64_t seed) const {
  return XXH3_64bits_withSeed(row_bytes_.data(), row_bytes_.size(), seed);
}

std::string_view SqlResult::get_text(int row, int column) const {
  if (row >= get_row_count()) return {};
  const size_t index = first_field_indexes_[row] + column;
  if (index >= (row + 1 < get_row_count() ? first_field_indexes_[row + 1] : fields_.size())) return {};
  return std::string_view(row_bytes_).substr(fields_[index].offset, fields_[index].size);
}

int64_t SqlResult::get_integer(int row, int column) const {
  const std::string_view text = get_text(row, column);
  int64_t value = 0;
  return std::from_chars(text.begin(), text.end(), value).ptr == text.end() ? value : 0;
}

}  // namespace quorate::bench
