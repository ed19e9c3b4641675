#include "node/write/retry_table.h"

#include "base/metrics.h"

namespace quorate::node {

void RetryTable::add_attempt(const SubmittedWrite& attempt) {
  if (attempt.is_idempotent) attempts_by_work_.try_emplace(*attempt.work, Attempt{&attempt});
}

std::vector<SubmittedWrite> RetryTable::remove_attempt(const SubmittedWrite& attempt) {
  std::vector<SubmittedWrite> retries;
  const auto found = attempts_by_work_.find(*attempt.work);
  if (found == attempts_by_work_.end() || found->second.write != &attempt) return retries;
  for (const ConnectionId connection_id : found->second.retry_connection_ids) {
    retries.push_back(std::move(retries_.extract(connection_id).mapped()));
  }
  attempts_by_work_.erase(found);
  return retries;
}

bool RetryTable::try_join(SubmittedWrite& write) {
  static auto& joined_count =
      metrics::get_counter("quorate_joined_retries_total", "Retries that waited for an equal attempt");
  if (attempts_by_work_.empty()) return false;
  const auto found = attempts_by_work_.find(*write.work);
  // The attempt's deadline then bounds the retry's wait as well.
  if (found == attempts_by_work_.end() || write.deadline < found->second.write->deadline) return false;
  joined_count.Increment();
  const ConnectionId connection_id = write.connection_id;
  found->second.retry_connection_ids.insert(connection_id);
  retries_.emplace(connection_id, std::move(write));
  return true;
}

std::optional<SubmittedWrite> RetryTable::take_retry(ConnectionId connection_id) {
  if (retries_.empty()) return std::nullopt;
  auto entry = retries_.extract(connection_id);
  if (!entry) return std::nullopt;
  attempts_by_work_.at(*entry.mapped().work).retry_connection_ids.erase(connection_id);
  return std::move(entry.mapped());
}

}  // namespace quorate::node
