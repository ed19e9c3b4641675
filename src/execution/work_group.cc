#include "execution/work_group.h"

#include "base/check.h"
#include "base/cpu/cache_prefetch.h"
#include "sql/direct/descent_group.h"
#include "sql/executor.h"
#include "sql/request_ids/request_record.h"
#include "sql/statement_seeks.h"
#include "storage/pages/page_prefetch_queue.h"

namespace quorate::execution {
namespace {

// In all groups together. They cannot see each other's writes, so their conflicts grow with this count.
constexpr size_t kMaxConcurrentTaskCount = 24;
// A longer group would delay the tasks at its end, which another worker could run.
constexpr Duration kTargetGroupDuration = std::chrono::microseconds(300);
// The memory of a decoded work stays with the thread, for the next one.
constexpr size_t kMaxWorkBytes = 2 * kKiB;

bool is_encoded_job(std::string_view encoded_work) {
  return encoded_work[0] == boost::mp11::mp_find<Work, RunJob>::value;
}

}  // namespace

struct WorkGroup::State {
  static State& get_local() {
    thread_local State state;
    return state;
  }

  bool is_in_use = false;
  std::array<const Work*, kMaxSize> works{};
  // Apart, so that a job does not free the buffers that the next command in its position would reuse.
  std::array<Work, kMaxSize> jobs;
  std::array<Work, kMaxSize> other_works;
  std::array<sql::JobCall, kMaxSize> job_calls;
  // Of the statements, in order. A run of equal statements has one element.
  std::vector<std::shared_ptr<const sql::StatementAccesses>> accesses;
  const sql::Statement* last_statement = nullptr;
  sql::direct::DescentGroup descents;
  std::span<const sql::direct::DescentGroup::WholeLeaf> unqueued_leaves;
};

size_t WorkGroup::get_target_size(Duration task_time, size_t worker_count) {
  const size_t size = std::min<size_t>(kTargetGroupDuration / std::max(task_time, Duration{1}),
                                       kMaxConcurrentTaskCount / std::max<size_t>(worker_count, 1));
  return std::clamp<size_t>(size, 1, kMaxSize);
}

WorkGroup::WorkGroup(Replica& replica, const EncodedWorks& encoded_works)
    : replica_(replica), state_(State::get_local()) {
  QUORATE_CHECK(!state_.is_in_use && encoded_works.size() <= kMaxSize);
  state_.works = {};
  state_.descents.clear();
  state_.accesses.clear();
  state_.last_statement = nullptr;
  // Another core has written them.
  for (const auto& [work, inputs] : encoded_works)
    prefetch_bytes(work.data(), std::min(work.size(), kMaxWorkBytes));
  for (uint32_t position = 0; position < encoded_works.size(); ++position) {
    const auto& [encoded_work, inputs] = encoded_works[position];
    if (encoded_work.empty() || encoded_work.size() > kMaxWorkBytes) continue;
    try {
      if (is_encoded_job(encoded_work)) {
        const auto& job = std::get<RunJob>(state_.jobs[position] = decode<Work>(encoded_work));
        state_.works[position] = &state_.jobs[position];
        prefetch_job(job.job_id, position, inputs);
        continue;
      }
      decode_into(encoded_work, state_.other_works[position]);
      state_.works[position] = &state_.other_works[position];
      if (const auto* command = std::get_if<sql::Command>(state_.works[position]))
        prefetch_command(*command, position, !inputs);
    } catch (const DecodeError&) {  // NOLINT(bugprone-empty-catch): the execution reports it.
    }
  }
  state_.unqueued_leaves =
      state_.descents.descend_trees(replica_.get_pages(), [&](std::span<const storage::PageNumber> numbers) {
        for (const storage::PageNumber number : numbers) replica_.get_conflicts().prefetch_resource(number);
      });
  state_.is_in_use = true;
}

WorkGroup::~WorkGroup() {
  state_.descents.clear();
  state_.is_in_use = false;
}

void WorkGroup::prefetch_command(const sql::Command& command, uint32_t position, bool reads_records) {
  const auto prefetch_request = [&](const std::string& key) {
    replica_.get_record_store().prefetch_record(key, reads_records);
    replica_.get_conflicts().prefetch_resource(make_record_resource(key));
  };
  if (!command.block_request_id.empty() && command.block_request_id.size() <= limits::kMaxRequestIdBytes)
    prefetch_request(sql::make_request_key(command.user, command.block_request_id));
  for (const sql::Statement& statement : command.statements) {
    if (statement.expectation && statement.expectation->is_pure_read) continue;  // It is seldom executed.
    const sql::Statement* const previous = std::exchange(state_.last_statement, &statement);
    if (previous == nullptr || previous->text != statement.text)
      state_.accesses.push_back(get_thread_executor().find_accesses(statement));
    const sql::StatementAccesses* const accesses = state_.accesses.back().get();
    if (accesses == nullptr) continue;
    for (const sql::direct::SeekTemplate& seek : accesses->seeks)
      state_.descents.add_seek(seek, statement.parameters, position);
    if (const std::string key = accesses->find_request_key(command.user, statement.parameters); !key.empty())
      prefetch_request(key);
  }
}

void WorkGroup::prefetch_job(int64_t job_id, uint32_t position, std::optional<std::string_view> inputs) {
  if (inputs && inputs->size() > kMaxWorkBytes) return;
  // A job first reads its own record.
  const std::optional<std::string> record =
      inputs ? Decoder(*inputs).read<std::optional<std::string>>()
             : replica_.get_record_store().find_buffered_record(sql::make_pending_job_key(job_id));
  if (!record || record->size() > kMaxWorkBytes) return;
  const sql::JobCall& call = state_.job_calls[position] = sql::decode_job(*record).call;
  state_.last_statement = nullptr;
  const auto& accesses =
      state_.accesses.emplace_back(get_thread_executor().find_job_accesses(call.procedure));
  if (accesses == nullptr) return;
  for (const sql::direct::SeekTemplate& seek : accesses->seeks)
    state_.descents.add_seek(seek, call.arguments, position);
}

std::bitset<WorkGroup::kMaxSize> WorkGroup::predict_conflicts() const {
  std::bitset<kMaxSize> conflicts;
  const auto leaves = state_.unqueued_leaves;
  for (size_t index = 0; index < leaves.size(); ++index) {
    for (const auto& earlier : leaves.first(index)) {
      if (earlier.contents == leaves[index].contents && earlier.is_written &&
          earlier.tag != leaves[index].tag)
        conflicts.set(leaves[index].tag);
    }
  }
  return conflicts;
}

const Work* WorkGroup::start_work(size_t position) {
  storage::PagePrefetchQueue& queue = storage::PagePrefetchQueue::get_local();
  auto& leaves = state_.unqueued_leaves;
  const auto queue_leaves_through = [&](size_t last_position) {
    for (; !leaves.empty() && leaves.front().tag <= last_position; leaves = leaves.subspan(1)) {
      if (leaves.front().tag >= position) queue.push_page(leaves.front().contents);
    }
  };
  queue_leaves_through(position);
  queue.prefetch_all();
  queue_leaves_through(position + 1);
  state_.descents.select_hints(position);
  return state_.works[position];
}

}  // namespace quorate::execution
