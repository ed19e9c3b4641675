#include "pgwire/protocol/backend_messages.h"

#include <absl/container/flat_hash_map.h>

#include "base/metrics.h"
#include "dialect/functions/text.h"
#include "dialect/types/types.h"
#include "dialect/types/wire_format.h"
#include "pgwire/protocol/constraint_message.h"
#include "pgwire/protocol/message_writer.h"

namespace quorate::pgwire {
namespace {

constexpr int32_t kNullLength = -1;

void count_error(const std::string& sqlstate) {
  // Overload makes errors frequent, and the registry's lookup takes a global lock.
  thread_local absl::flat_hash_map<std::string, prometheus::Counter*> counters;
  prometheus::Counter*& counter = counters[sqlstate];
  if (counter == nullptr) {
    counter = &metrics::get_counter("quorate_client_errors_total", "Errors sent to SQL clients",
                                    {{"sqlstate", sqlstate}});
  }
  counter->Increment();
}

void append_copy_response(std::string& output, char type, size_t column_count,
                          const sql::CopyOptions& options) {
  const char format = options.is_binary.value ? 1 : 0;
  MessageWriter message(output, type);
  message.add_byte(format).add_int16(column_count);
  for (size_t index = 0; index < column_count; ++index) message.add_int16(format);
  message.finish();
}

}  // namespace

void append_empty_message(std::string& output, EmptyMessage message) {
  MessageWriter(output, static_cast<char>(message)).finish();
}

void append_authentication(std::string& output, AuthenticationCode code, std::string_view data) {
  MessageWriter(output, 'R').add_int32(static_cast<int>(code)).add_bytes(data).finish();
}

void append_parameter_status(std::string& output, std::string_view name, std::string_view value) {
  MessageWriter(output, 'S').add_string(name).add_string(value).finish();
}

void append_ready_for_query(std::string& output, TransactionStatus status) {
  MessageWriter(output, 'Z').add_byte(static_cast<char>(status)).finish();
}

void append_command_complete(std::string& output, std::string_view tag) {
  MessageWriter(output, 'C').add_string(tag).finish();
}

void append_error(std::string& output, const Error& error, Severity severity) {
  constexpr std::array<std::string_view, 3> kSeverityNames = {"WARNING", "ERROR", "FATAL"};
  const bool is_warning = severity == Severity::kWarning;
  if (!is_warning) count_error(error.sqlstate);

  MessageWriter message(output, is_warning ? 'N' : 'E');
  const auto add_field = [&](char code, std::string_view value) {
    if (!value.empty()) message.add_byte(code).add_string(sql::replace_invalid_utf8(value));
  };
  const std::string_view severity_name = kSeverityNames[static_cast<size_t>(severity)];
  message.add_byte('S').add_string(severity_name).add_byte('V').add_string(severity_name);
  message.add_byte('C').add_string(error.sqlstate);
  message.add_byte('M').add_string(sql::replace_invalid_utf8(format_client_message(error)));
  add_field('D', error.detail);
  add_field('H', error.hint);
  if (error.position != 0) add_field('P', std::to_string(error.position));
  add_field('t', error.table);
  add_field('c', error.column);
  add_field('n', error.constraint);
  add_field('R', error.routine);
  message.add_byte('\0').finish();
}

void append_parameter_description(std::string& output, std::span<const sql::Type> types) {
  MessageWriter message(output, 't');
  message.add_int16(types.size());
  for (const sql::Type type : types) message.add_int32(sql::get_type_oid(type));
  message.finish();
}

void append_row_description(std::string& output, std::span<const sql::Column> columns,
                            const Formats& formats) {
  if (columns.empty()) return append_empty_message(output, EmptyMessage::kNoData);
  constexpr int32_t kNoTable = 0;
  constexpr int16_t kNoAttribute = 0;
  MessageWriter message(output, 'T');
  message.add_int16(columns.size());
  for (size_t index = 0; index < columns.size(); ++index) {
    const sql::Type type = columns[index].type;
    message.add_string(columns[index].name).add_int32(kNoTable).add_int16(kNoAttribute);
    message.add_int32(sql::get_type_oid(type))
        .add_int16(sql::get_type_size(type))
        .add_int32(columns[index].type_modifier.value);
    message.add_int16(formats.is_binary(index) ? 1 : 0);
  }
  message.finish();
}

void append_data_row(std::string& output, std::span<const sql::Value> row,
                     std::span<const sql::Column> columns, const Formats& formats) {
  MessageWriter message(output, 'D');
  message.add_int16(row.size());
  for (size_t index = 0; index < row.size(); ++index) {
    if (std::holds_alternative<sql::Null>(row[index])) {
      message.add_int32(kNullLength);
      continue;
    }
    message.add_sized_field([&] {
      if (formats.is_binary(index)) return sql::append_binary_value(output, row[index], columns[index].type);
      sql::append_text_value(output, row[index], columns[index].type, sql::get_session_time_zone());
    });
  }
  message.finish();
}

void append_copy_in_response(std::string& output, size_t column_count, const sql::CopyOptions& options) {
  append_copy_response(output, 'G', column_count, options);
}

void append_copy_start(std::string& output, std::span<const sql::Column> columns,
                       const sql::CopyOptions& options) {
  append_copy_response(output, 'H', columns.size(), options);
  if (options.header == sql::CopyHeader::kAbsent) return;
  MessageWriter message(output, 'd');
  sql::append_copy_header(output, columns, options);
  message.finish();
}

// Drivers expect the header of the binary format in the message of the first row, or else of the trailer.
void append_copy_data(std::string& output, std::span<const sql::Value> row,
                      std::span<const sql::Column> columns, const sql::CopyOptions& options,
                      bool is_first_row) {
  MessageWriter message(output, 'd');
  if (is_first_row && options.is_binary.value) sql::append_copy_header(output, columns, options);
  sql::append_copy_row(output, row, columns, options);
  message.finish();
}

void append_copy_end(std::string& output, const sql::CopyOptions& options, bool has_rows) {
  if (options.is_binary.value) {
    MessageWriter message(output, 'd');
    if (!has_rows) sql::append_copy_header(output, {}, options);
    sql::append_copy_trailer(output, options);
    message.finish();
  }
  append_empty_message(output, EmptyMessage::kCopyDone);
}

}  // namespace quorate::pgwire
