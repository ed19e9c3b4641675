// The answers of lock functions in an Expectation.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "dialect/command.h"

namespace quorate::sql {

// Starts the name of each such sequence value. The rest identifies the function and its locks.
inline constexpr char kLockAnswerPrefix = '~';

// As a result digest: the client has not got the statement's result, so the master returns its own.
inline constexpr Digest kUnsentResultDigest = {1};

// Prepares a statement that has run on the client's node only to acquire locks. It keeps its time, random
// seed and drawn keys, which may have chosen the locks. `is_complete` is false if it has failed or not run
// there. `keeps_draws` is false if that run has called setval, which only the master's run may commit.
void keep_inputs_of_lock_run(Statement& statement, bool is_complete, bool keeps_draws);

inline bool has_unsent_result(const Statement& statement) {
  return !statement.expectation || statement.expectation->result_digest == kUnsentResultDigest;
}

// Serves the answers of one replayed statement by name, since a replay may meet other rows, in another order.
class ReplayedLockAnswers {
 public:
  // `expectation` must outlive the replay.
  void load_answers(const Expectation& expectation);

  // For a function whose repeated call has no further effect. Returns nullopt if no call has that `name`.
  std::optional<bool> find_answer(std::string_view name);

  // Call for a row of SKIP LOCKED that has no answer. Returns whether the replay may skip it.
  bool try_skip_unknown_row();
  // Whether the replay has skipped such a row, and also missed a row that the first execution took. Only
  // otherwise is the skipped row one that a concurrent transaction has added.
  bool has_replaced_row() const { return has_skipped_unknown_row_ && unused_grant_count_ != 0; }

 private:
  struct Answer {
    bool is_granted = false;
    bool is_used = false;
  };

  absl::flat_hash_map<std::string_view, Answer> answers_;
  size_t unused_grant_count_ = 0;
  bool is_complete_ = true;
  bool has_skipped_unknown_row_ = false;
};

// The name of the answers of a call with the locks `lock_ids`. A counted call changes a session's count of a
// lock, so Inputs::take_replayed_value serves each of its answers once.
std::string make_lock_answer_name(const Digest& lock_ids, bool is_counted);

}  // namespace quorate::sql
