#include "sql/locks/lock_answers.h"

namespace quorate::sql {
namespace {

constexpr std::string_view kRepeatablePrefix = "~r";
constexpr std::string_view kCountedPrefix = "~c";
// The name of an entry that says that the statement has not run to its end.
constexpr std::string_view kIncompleteName = "~i";
// Of a job that enqueue_unique has chosen, and of the hash of an error. No client has seen either.
constexpr std::string_view kResultPrefixes = "=?";
constexpr size_t kNameHashBytes = 8;

}  // namespace

void keep_inputs_of_lock_run(Statement& statement, bool is_complete, bool keeps_draws) {
  Expectation recorded = std::move(statement.expectation).value_or(Expectation());
  std::erase_if(recorded.sequence_values, [&](const SequenceValue& entry) {
    return keeps_draws ? entry.sequence_name.find_first_of(kResultPrefixes) == 0
                       : !entry.sequence_name.starts_with(kLockAnswerPrefix);
  });
  if (!is_complete) recorded.sequence_values.push_back({std::string(kIncompleteName)});
  statement.expectation = {.time_us = recorded.time_us,
                           .random_seed = recorded.random_seed,
                           .sequence_values = std::move(recorded.sequence_values),
                           .result_digest = kUnsentResultDigest,
                           .statement_time_us = recorded.statement_time_us};
}

void ReplayedLockAnswers::load_answers(const Expectation& expectation) {
  *this = {};
  for (const auto& [name, value] : expectation.sequence_values) {
    is_complete_ &= name != kIncompleteName;
    if (name.starts_with(kRepeatablePrefix) && answers_.try_emplace(name, Answer{value != 0}).second)
      unused_grant_count_ += value != 0 ? 1 : 0;
  }
}

std::optional<bool> ReplayedLockAnswers::find_answer(std::string_view name) {
  const auto found = answers_.find(name);
  if (found == answers_.end()) return std::nullopt;
  Answer& answer = found->second;
  if (!std::exchange(answer.is_used, true) && answer.is_granted) --unused_grant_count_;
  return answer.is_granted;
}

bool ReplayedLockAnswers::try_skip_unknown_row() {
  has_skipped_unknown_row_ = true;
  return is_complete_;
}

std::string make_lock_answer_name(const Digest& lock_ids, bool is_counted) {
  return std::string(is_counted ? kCountedPrefix : kRepeatablePrefix)
      .append(lock_ids.begin(), lock_ids.begin() + kNameHashBytes);
}

}  // namespace quorate::sql
