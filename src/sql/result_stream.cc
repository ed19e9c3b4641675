#include "sql/result_stream.h"

#include "base/sqlstate.h"

namespace quorate::sql {

MemoryPool& get_portal_pool() {
  static MemoryPool pool("portals");
  return pool;
}

void StreamDigest::add_batch(std::span<const Value> values, bool is_last) {
  for (const Value& value : values) hasher_.add_values(value);
  hasher_.add_values(values.size(), is_last);
  ++batch_count_;
  is_complete_ = is_last;
}

void StreamDigest::add_error(const Error& error) {
  // A stream refuses writes, which its repetition allows, and the classes 5x are limits and interrupts.
  if (error.sqlstate == sqlstate::kReadOnlySqlTransaction ||
      error.sqlstate == sqlstate::kFeatureNotSupported || error.sqlstate.starts_with('5'))
    return;
  hasher_.add_values(error.sqlstate);
  ++batch_count_;
  is_complete_ = true;
}

void StreamDigest::update_expectation(Expectation& expectation) const {
  expectation.streamed_batch_count = batch_count_;
  expectation.result_digest = get_digest();
  expectation.is_pure_read &= !has_side_effect_;
}

void update_streamed_expectations(Command& command) {
  for (Statement& statement : command.statements) {
    if (statement.expectation && statement.expectation->stream_digest.value)
      statement.expectation->stream_digest.value->update_expectation(*statement.expectation);
  }
}

}  // namespace quorate::sql
