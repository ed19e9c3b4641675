#include "pgwire/session/row_transfer.h"

#include "dialect/types/time_zone.h"
#include "sql/result_stream.h"

namespace quorate::pgwire {
namespace {

// A part that has read this many batches ends, even if they had no rows.
constexpr size_t kMaxPartBatchCount = 8;

// Returns whether the transfer has ended.
bool append_rows(RowTransfer& transfer, const Interrupt& interrupt, std::string& output) {
  Portal& portal = *transfer.portal;
  sql::StatementResult& result = *portal.result;
  const size_t column_count = result.columns.size();
  const auto* copy = std::get_if<sql::CopyDetails>(&portal.statement->parsed.details);
  for (size_t batch_count = 0; output.size() < RowTransfer::kPartBytes;) {
    const auto rest = std::span(result.values).subspan(portal.sent_row_count * column_count);
    if (rest.empty() && !result.stream.value) {
      if (copy != nullptr) append_copy_end(output, copy->options, transfer.row_count != 0);
      append_command_complete(output,
                              sql::format_command_tag(portal.statement->parsed.verb, transfer.row_count));
      result = {sql::format_command_tag(portal.statement->parsed.verb, 0), std::move(result.columns)};
      portal.sent_row_count = 0;
      return true;
    }
    if (transfer.row_count == transfer.max_row_count && transfer.max_row_count != 0) {
      append_empty_message(output, EmptyMessage::kPortalSuspended);
      return true;
    }
    if (rest.empty()) {
      if (++batch_count > kMaxPartBatchCount) break;
      result.values.clear();
      portal.sent_row_count = 0;
      if (!result.stream.value->read_batch(result.values, interrupt)) result.stream.value.reset();
      continue;
    }
    const size_t row_start = output.size();
    try {
      if (copy != nullptr) {
        append_copy_data(output, rest.first(column_count), result.columns, copy->options,
                         transfer.row_count == 0);
      } else {
        append_data_row(output, rest.first(column_count), result.columns, portal.result_formats);
      }
    } catch (const SqlException&) {
      output.resize(row_start);
      throw;
    }
    ++portal.sent_row_count;
    ++transfer.row_count;
  }
  return false;
}

}  // namespace

std::string RowTransfer::render_part(const Interrupt& interrupt) {
  const sql::TimeZoneScope time_zone(portal->time_zone);
  const sql::IntervalStyleScope interval_style(portal->interval_style);
  std::string output;
  try {
    is_finished = append_rows(*this, interrupt, output);
  } catch (const SqlException& exception) {
    error = exception.get_error();
    is_finished = true;
  }
  return output;
}

}  // namespace quorate::pgwire
