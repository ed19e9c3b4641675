// The answers of lock functions in an Expectation.
#pragma once

#include "dialect/command.h"

namespace quorate::sql {

// Starts the name of each such sequence value.
inline constexpr char kLockAnswerPrefix = '~';

// As a result digest: the client has not got the statement's result, so the master returns its own.
inline constexpr Digest kUnsentResultDigest = {1};

// For a statement that has run on the client's node only to acquire its locks.
inline void keep_only_lock_answers(Statement& statement) {
  std::vector<SequenceValue> values;
  if (statement.expectation) values = std::move(statement.expectation->sequence_values);
  std::erase_if(
      values, [](const SequenceValue& entry) { return !entry.sequence_name.starts_with(kLockAnswerPrefix); });
  statement.expectation = {.sequence_values = std::move(values), .result_digest = kUnsentResultDigest};
}

inline bool has_unsent_result(const Statement& statement) {
  return !statement.expectation || statement.expectation->result_digest == kUnsentResultDigest;
}

}  // namespace quorate::sql
