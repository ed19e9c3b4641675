#include "execution/replay/difference.h"

#include "dialect/functions/text.h"
#include "storage/damage_state.h"

namespace quorate::execution {
namespace {

std::string describe_work(const Work& work) {
  if (const auto* job = std::get_if<RunJob>(&work)) return fmt::format("job {}", job->job_id);
  const auto* command = std::get_if<sql::Command>(&work);
  if (command == nullptr) return "internal work";
  std::vector<std::string> texts;
  texts.reserve(command->statements.size());
  for (const sql::Statement& statement : command->statements)
    texts.push_back(sql::quote_for_message(statement.text));
  return fmt::format("user {}: {}", command->user, fmt::join(texts, ", "));
}

}  // namespace

std::string describe_difference(Index index, const Entry& entry, const Attempt* attempt) {
  const std::string outcome =
      attempt == nullptr      ? "cannot be executed, and is omitted"
      : attempt->result.error ? "fails here with " + sql::quote_for_message(attempt->result.error->message)
                              : "has other effects here than on its master";
  return fmt::format("the command at index {} ({}) {}", index,
                     describe_work(DecodedWork(entry.work).get_work()), outcome);
}

void report_suspect_reads(const Attempt& attempt) {
  storage::PageSet pages;
  for (const Resource resource : attempt.read_set) {
    if (is_page(resource)) pages.insert(static_cast<storage::PageNumber>(resource));
  }
  storage::report_suspect_pages(std::move(pages));
}

std::unique_ptr<Attempt> make_empty_attempt(Replica& replica) {
  const auto check_interrupt = [] {};
  ReplayingEnvironment environment({}, SIZE_MAX, check_interrupt);
  return std::make_unique<Attempt>(replica.get_pages(), Announce{}, environment, SIZE_MAX);
}

int64_t count_pending_job_delta(const RecordState& records, const RecordChanges& changes) {
  int64_t delta = 0;
  const auto count_write = [&](std::string_view key, bool has_value) {
    if (key.starts_with(sql::kPendingJobKind))
      delta += int64_t{has_value} - int64_t{records.read_record(key).has_value()};
  };
  for (const storage::RecordWrite& write : changes.writes) count_write(write.key, write.value.has_value());
  if (changes.prepared_writes) {
    for (const storage::BufferedWrite* write : changes.prepared_writes->segment.get_writes())
      count_write(write->get_key(), write->get_value().has_value());
  }
  return delta;
}

}  // namespace quorate::execution
