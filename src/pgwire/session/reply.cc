#include "pgwire/session/reply.h"

#include <absl/strings/ascii.h>

#include "dialect/syntax/ascii.h"
#include "dialect/types/conversion.h"
#include "dialect/types/time_zone.h"
#include "pgwire/errors.h"

namespace quorate::pgwire {
namespace {

using sql::StatementKind;

// Every connection of a node can hold a reply of this size at once.
constexpr size_t kMaxUnrefusedReplyBytes = 8 * kKiB;

bool is_copy(const Portal& portal) {
  return std::holds_alternative<sql::CopyDetails>(portal.statement->parsed.details);
}

bool can_have_rows(const Portal& portal) {
  const PreparedStatement& statement = *portal.statement;
  const sql::ParsedStatement& parsed = statement.parsed;
  if (parsed.kind == StatementKind::kCopyTo) return true;
  if (statement.is_described) return !statement.description.columns.empty();
  return parsed.kind == StatementKind::kCall || parsed.verb == "SELECT" || parsed.verb == "FETCH" ||
         !std::ranges::search(statement.text, std::string_view("returning"), {}, absl::ascii_tolower).empty();
}

void render_description(Portal& portal, std::string& output) {
  if (is_copy(portal)) return append_empty_message(output, EmptyMessage::kNoData);
  // The result is the authority: the schema may have changed since the statement was described.
  portal.is_described_from_result = portal.result && !portal.is_query_skipped &&
                                    portal.result_formats.can_describe(portal.result->columns.size());
  const auto& columns =
      portal.is_described_from_result ? portal.result->columns : portal.statement->description.columns;
  append_row_description(output, columns, portal.result_formats);
  if (portal.sent_columns) *portal.sent_columns = columns;
}

// Close to the size of `values` as text.
size_t estimate_rendered_bytes(std::span<const sql::Value> values) {
  constexpr size_t kFixedBytes = 16;
  size_t bytes = values.size() * kFixedBytes;
  for (const sql::Value& value : values) {
    if (const auto* text = std::get_if<std::string>(&value)) bytes += text->size();
    if (const auto* blob = std::get_if<sql::Blob>(&value)) bytes += 2 * blob->bytes.size();
  }
  return bytes;
}

// Otherwise each connection of a client that reads slowly could hold a reply of the largest size.
void reserve_output(std::span<const sql::Value> values, std::string& output, MemoryAccount& memory) {
  const size_t bytes = estimate_rendered_bytes(values);
  if (bytes <= kMaxUnrefusedReplyBytes) return;
  if (bytes <= limits::kMaxUnsentReplyBytes && !(memory.is_budget_exceeded() && check_memory_exhausted()))
    return;
  check_limit(bytes, memory.get_limit_bytes(), "reply size in bytes", "memory_limit / 8");
  memory.reserve_bytes(bytes);
  output.reserve(output.size() + bytes + kKiB);
}

// The recorded result of a request lacks the columns that its table has gained since. They become NULL.
void add_missing_columns(sql::StatementResult& result, const std::vector<sql::Column>& columns) {
  const size_t old_count = result.columns.size();
  if (old_count == 0 || old_count >= columns.size() ||
      !std::ranges::equal(result.columns, std::span(columns).first(old_count)))
    return;
  std::vector<sql::Value> values(result.values.size() / old_count * columns.size());
  for (size_t index = 0; index < result.values.size(); ++index)
    values[index / old_count * columns.size() + index % old_count] = std::move(result.values[index]);
  result.values = std::move(values);
  result.columns = columns;
}

bool do_values_fit(const sql::StatementResult& result, size_t column_index, sql::Type type) {
  try {
    for (size_t offset = column_index; offset < result.values.size(); offset += result.columns.size()) {
      sql::Value value = result.values[offset];
      sql::convert_value(value, type);
    }
    return true;
  } catch (const SqlException&) {
    return false;
  }
}

// An earlier release recorded some results with other types than the statement now has, such as bigint for a
// sum or for an integer literal, and did not fold their names.
void adapt_recorded_columns(sql::StatementResult& result, const std::vector<sql::Column>& columns) {
  const size_t column_count = result.columns.size();
  for (size_t index = 0; index < std::min(column_count, columns.size()); ++index) {
    sql::Type& type = result.columns[index].type;
    const sql::Type described_type = columns[index].type;
    if (sql::to_lower(result.columns[index].name) == columns[index].name)
      result.columns[index].name = columns[index].name;
    const bool becomes_numeric = described_type == sql::Type::kNumeric && sql::is_number_type(type);
    const bool becomes_narrow = (type == sql::Type::kInt8 && described_type == sql::Type::kInt4) ||
                                (type == sql::Type::kFloat8 && described_type == sql::Type::kFloat4);
    if (type == described_type ||
        !(becomes_numeric || (becomes_narrow && do_values_fit(result, index, described_type)) ||
          (sql::is_text_type(type) && sql::is_text_type(described_type))))
      continue;
    type = described_type;
    for (size_t offset = index; offset < result.values.size(); offset += column_count)
      sql::convert_result_value(result.values[offset], {type});
  }
}

// Returns false, after the description, if the rows need a RowTransfer.
bool render_rows(Portal& portal, size_t max_row_count, std::string& output, MemoryAccount& memory) {
  const std::vector<sql::Column>* cached_columns = portal.find_cached_columns();
  const auto& expected_columns =
      cached_columns != nullptr ? *cached_columns : portal.statement->description.columns;
  if (portal.result->is_repeated.value && !portal.is_described_from_result) {
    adapt_recorded_columns(*portal.result, expected_columns);
    add_missing_columns(*portal.result, expected_columns);
  }
  const sql::StatementResult& result = *portal.result;
  const size_t column_count = result.columns.size();
  if (portal.query_offset) {
    if (column_count != 0) append_row_description(output, result.columns, portal.result_formats);
  } else if (!portal.is_described_from_result &&
             (cached_columns != nullptr || portal.statement->is_described) &&
             result.columns != expected_columns) {
    throw_result_type_changed();
  }

  const size_t row_count = column_count == 0 ? 0 : result.values.size() / column_count;
  const size_t first_row = portal.sent_row_count;
  if (portal.has_stream() && (max_row_count == 0 || first_row + max_row_count > row_count)) return false;
  const size_t end_row = max_row_count == 0 ? row_count : std::min(row_count, first_row + max_row_count);
  reserve_output(
      std::span(result.values).subspan(first_row * column_count, (end_row - first_row) * column_count),
      output, memory);
  for (size_t row = first_row; row < end_row; ++row) {
    append_data_row(output, std::span(result.values).subspan(row * column_count, column_count),
                    result.columns, portal.result_formats);
  }
  portal.sent_row_count = end_row;

  if (end_row < row_count || portal.has_stream()) {
    append_empty_message(output, EmptyMessage::kPortalSuspended);
  } else if (first_row == 0) {
    append_command_complete(output, result.tag);
  } else {
    append_command_complete(output,
                            sql::format_command_tag(portal.statement->parsed.verb, end_row - first_row));
  }
  return true;
}

// Likewise.
bool render_copy_rows(const Portal& portal, std::string& output, MemoryAccount& memory) {
  const sql::StatementResult& result = *portal.result;
  const sql::CopyOptions& options = std::get<sql::CopyDetails>(portal.statement->parsed.details).options;
  append_copy_start(output, result.columns, options);
  if (portal.has_stream()) return false;
  reserve_output(result.values, output, memory);
  for (size_t offset = 0; offset < result.values.size(); offset += result.columns.size()) {
    append_copy_data(output, std::span(result.values).subspan(offset, result.columns.size()), result.columns,
                     options, /*is_first_row=*/offset == 0);
  }
  append_copy_end(output, options, /*has_rows=*/!result.values.empty());
  return true;
}

// Likewise.
bool render_execution(Portal& portal, size_t max_row_count, Index commit_index, std::string& output,
                      MemoryAccount& memory) {
  if (!portal.result) {
    throw SqlException(sqlstate::kObjectNotInPrerequisiteState, "portal cannot be run after its failure");
  }
  if (portal.shows_commit_index) portal.result->values = {std::to_string(commit_index.value)};
  const sql::ParsedStatement& parsed = portal.statement->parsed;
  if (parsed.kind == StatementKind::kEmpty) {
    append_empty_message(output, EmptyMessage::kEmptyQueryResponse);
    return true;
  }
  const sql::TimeZoneScope time_zone(portal.time_zone);
  const sql::IntervalStyleScope interval_style(portal.interval_style);
  if (!is_copy(portal)) return render_rows(portal, max_row_count, output, memory);
  if (parsed.kind == StatementKind::kCopyTo && !render_copy_rows(portal, output, memory)) return false;
  append_command_complete(output, portal.result->tag);
  return true;
}

// Every other SQLSTATE would tell the client that the command had no effect.
Error make_unsent_result_error(const Error& cause, const PreparedStatement& statement,
                               const sql::CommandResult& result) {
  // After a retry, 40003 would ask for another, which gets the same recorded result.
  if (statement.parsed.request_id && result.has_no_record_writes.value &&
      cause.sqlstate == sqlstate::kFeatureNotSupported) {
    return {.sqlstate = sqlstate::kRequestIdReused,
            .message = "the request has committed, but with other result columns than the statement has now"};
  }
  return {.sqlstate = sqlstate::kStatementCompletionUnknown,
          .message = "the command committed, but its result cannot be sent: " + cause.message};
}

}  // namespace

void Reply::add_portal_description(std::shared_ptr<Portal> portal) {
  slot_bytes_ += sizeof(Slot) + portal->statement->description.columns.size() * sizeof(sql::Column);
  slots_.push_back({SlotKind::kDescription, bytes_.size(), std::move(portal)});
}

void Reply::add_execution(std::shared_ptr<Portal> portal, size_t max_row_count,
                          std::optional<size_t> statement_index) {
  const StatementKind kind = portal->statement->parsed.kind;
  if ((kind == StatementKind::kBegin || kind == StatementKind::kSet) && !statement_index && portal->result)
    return append_command_complete(bytes_, portal->result->tag);
  slot_bytes_ += sizeof(Slot) + sizeof(Portal) + portal->estimated_bytes;
  // The statement of a simple query belongs to its portal alone.
  if (portal->query_offset) slot_bytes_ += sizeof(PreparedStatement);
  may_return_rows_ |= can_have_rows(*portal);
  slots_.push_back({SlotKind::kExecution, bytes_.size(), std::move(portal), max_row_count, statement_index});
}

void Reply::add_start(std::shared_ptr<Portal> portal, size_t statement_index) {
  add_execution(std::move(portal), 0, statement_index);
  slots_.back().kind = SlotKind::kStart;
}

void Reply::add_skip_flag(std::shared_ptr<bool> is_skipped) {
  skip_flags_.push_back({slots_.size(), std::move(is_skipped)});
}

std::optional<Error> Reply::render(Outcome outcome, Index commit_index, std::string& output,
                                   MemoryAccount& memory) {
  distribute_results(outcome, find_failed_slot(outcome));
  return render_slots(0, outcome, commit_index, output, memory);
}

std::optional<Error> Reply::resume_rendering(Index commit_index, std::string& output, MemoryAccount& memory) {
  const std::unique_ptr<Pause> pause = std::move(pause_);
  if (pause->transfer->error) return skip_from(slots_[pause->slot_index], *pause->transfer->error);
  return render_slots(pause->slot_index + 1, pause->outcome, commit_index, output, memory);
}

std::optional<Error> Reply::render_slots(size_t first_index, Outcome& outcome, Index commit_index,
                                         std::string& output, MemoryAccount& memory) {
  const Slot* failed_slot = find_failed_slot(outcome);
  size_t offset = first_index == 0 ? 0 : slots_[first_index - 1].offset;
  for (const Slot& slot : std::span(slots_).subspan(first_index)) {
    output.append(bytes_, offset, slot.offset - offset);
    offset = slot.offset;
    if (&slot == failed_slot) return skip_from(slot, std::move(*outcome.result.error));
    const size_t size_before_slot = output.size();
    try {
      if (slot.kind == SlotKind::kDescription) {
        render_description(*slot.portal, output);
      } else if (slot.kind == SlotKind::kExecution &&
                 !render_execution(*slot.portal, slot.max_row_count, commit_index, output, memory)) {
        const size_t max_row_count = is_copy(*slot.portal) ? 0 : slot.max_row_count;
        pause_ = std::make_unique<Pause>(
            Pause{std::make_shared<RowTransfer>(RowTransfer{slot.portal, max_row_count}),
                  static_cast<size_t>(&slot - slots_.data()), std::move(outcome)});
        return std::nullopt;
      }
    } catch (const SqlException& exception) {
      output.resize(size_before_slot);
      const Error& error = exception.get_error();
      return skip_from(slot, outcome.is_committed_write
                                 ? make_unsent_result_error(error, *slot.portal->statement, outcome.result)
                                 : error);
    }
  }
  output.append(bytes_, offset);
  return std::move(outcome.result.error);
}

// If every statement has a result then the commit failed, and the last one must not look successful.
const Reply::Slot* Reply::find_failed_slot(const Outcome& outcome) const {
  if (!outcome.result.error) return nullptr;
  const size_t failed_index = outcome.first_statement_index + outcome.result.statements.size();
  const Slot* failed_slot = nullptr;
  for (const Slot& slot : slots_) {
    if (!slot.statement_index) continue;
    failed_slot = &slot;
    if (*slot.statement_index >= failed_index) break;
  }
  return failed_slot;
}

void Reply::distribute_results(Outcome& outcome, const Slot* failed_slot) {
  for (const Slot& slot : slots_) {
    if (&slot == failed_slot) return;
    if (!slot.statement_index) continue;
    const size_t index = *slot.statement_index - outcome.first_statement_index;
    if (index >= outcome.result.statements.size()) continue;  // The slot of COMMIT.
    slot.portal->result = std::move(outcome.result.statements[index]);
    slot.portal->estimated_bytes = pgwire::estimate_bytes(slot.portal->result->values);
  }
}

Error Reply::skip_from(const Slot& slot, Error error) {
  for (const SkipFlag& flag : skip_flags_) {
    if (&slot < slots_.data() + flag.preceding_slot_count) *flag.is_skipped = true;
  }
  if (error.position != 0) error.position += slot.portal->query_offset.value_or(0);
  return error;
}

}  // namespace quorate::pgwire
