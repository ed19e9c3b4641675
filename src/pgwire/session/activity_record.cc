#include "pgwire/session/activity_record.h"

#include "base/coarse_clock.h"

namespace quorate::pgwire {
namespace {

constexpr size_t kMaxQueryBytes = 1023;  // As in PostgreSQL.

// An idle session must not keep a large statement in memory.
StatementPointer truncate_statement(const PreparedStatement& statement) {
  size_t size = kMaxQueryBytes;
  while ((statement.text[size] & 0xc0) == 0x80) --size;  // Inside a UTF-8 character.
  return std::make_shared<PreparedStatement>(PreparedStatement{.text = statement.text.substr(0, size)});
}

}  // namespace

void ActivityRecord::start_statement(const StatementPointer& statement, bool starts_transaction) {
  statement_started_at_ = std::max(TimePoint(read_coarse_clock()), connected_at_);
  if (starts_transaction) transaction_started_at_ = statement_started_at_;
  if (std::holds_alternative<sql::UserDetails>(statement->parsed.details)) {
    // Its text may have a password.
    statement_ = std::make_shared<PreparedStatement>(PreparedStatement{.text = statement->parsed.verb});
  } else if (statement_ != statement) {
    statement_ = statement->text.size() > kMaxQueryBytes ? truncate_statement(*statement) : statement;
  }
}

void ActivityRecord::describe(sql::SessionActivity& activity, bool is_in_transaction,
                              std::optional<TimePoint> idle_start) const {
  const auto convert_time = [now = Clock::now(), now_us = get_wall_time_us()](TimePoint time) {
    return now_us - (now - time) / std::chrono::microseconds(1);
  };
  activity.connected_at_us = convert_time(connected_at_);
  activity.state_changed_at_us =
      convert_time(idle_start.value_or(std::max(statement_started_at_, connected_at_)));
  if (!statement_) return;
  activity.query = statement_->text;
  activity.query_started_at_us = convert_time(statement_started_at_);
  if (is_in_transaction) activity.transaction_started_at_us = convert_time(transaction_started_at_);
}

}  // namespace quorate::pgwire
