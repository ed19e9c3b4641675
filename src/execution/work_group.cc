#include "execution/work_group.h"

#include <bitset>

#include "base/check.h"
#include "base/cpu/cache_prefetch.h"
#include "sql/direct/descent_group.h"
#include "sql/executor.h"
#include "sql/request_ids/request_record.h"
#include "sql/statement_seeks.h"
#include "storage/pages/page_prefetch_queue.h"

namespace quorate::execution {
namespace {

constexpr Duration kTargetGroupDuration = std::chrono::microseconds(300);
// The memory of a decoded work stays with the thread, for the next one.
constexpr size_t kMaxWorkBytes = 2 * kKiB;

}  // namespace

struct WorkGroup::State {
  static State& get_local() {
    thread_local State state;
    return state;
  }

  bool is_in_use = false;
  std::array<Work, kMaxSize> works;
  std::bitset<kMaxSize> is_decoded;
  // Of the statements, in order. A run of equal statements has one element.
  std::vector<std::shared_ptr<const sql::StatementAccesses>> accesses;
  const sql::Statement* last_statement = nullptr;
  sql::direct::DescentGroup descents;
  std::span<const sql::direct::DescentGroup::WrittenLeaf> unqueued_leaves;
};

size_t WorkGroup::get_target_size(Duration task_time) {
  return std::clamp<size_t>(kTargetGroupDuration / std::max(task_time, Duration{1}), 1, kMaxSize);
}

WorkGroup::WorkGroup(Replica& replica, std::span<const std::string_view> encoded_works, bool reads_records)
    : replica_(replica), reads_records_(reads_records), state_(State::get_local()) {
  QUORATE_CHECK(!state_.is_in_use && encoded_works.size() <= kMaxSize);
  state_.is_decoded.reset();
  state_.accesses.clear();
  state_.last_statement = nullptr;
  // Another core has written them.
  for (const std::string_view work : encoded_works)
    prefetch_bytes(work.data(), std::min(work.size(), kMaxWorkBytes));
  for (uint32_t position = 0; position < encoded_works.size(); ++position) {
    if (encoded_works[position].empty() || encoded_works[position].size() > kMaxWorkBytes) continue;
    try {
      decode_into(encoded_works[position], state_.works[position]);
    } catch (const DecodeError&) {
      continue;
    }
    state_.is_decoded.set(position);
    if (const auto* command = std::get_if<sql::Command>(&state_.works[position]))
      prefetch_command(*command, position);
  }
  state_.unqueued_leaves =
      state_.descents.descend_trees(replica_.get_pages(), [&](std::span<const storage::PageNumber> numbers) {
        for (const storage::PageNumber number : numbers) replica_.get_conflicts().prefetch_resource(number);
      });
  state_.is_in_use = true;
}

WorkGroup::~WorkGroup() {
  state_.is_in_use = false;
}

void WorkGroup::prefetch_command(const sql::Command& command, uint32_t position) {
  const auto prefetch_request = [&](const std::string& key) {
    replica_.get_record_store().prefetch_record(key, reads_records_);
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
  return state_.is_decoded[position] ? &state_.works[position] : nullptr;
}

}  // namespace quorate::execution
