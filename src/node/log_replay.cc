#include "node/log_replay.h"

#include <spdlog/spdlog.h>

#include "base/codec.h"
#include "node/upgrade/state_upgrade.h"

namespace quorate::node {
namespace {

constexpr size_t kReadBytes = 1 * kMiB;
constexpr size_t kMaxQueuedBytes = 4 * kMiB;

}  // namespace

bool has_position(const storage::Log& log, LogPosition position) {
  return log.find_term(std::max(position.index, log.get_start().index)) == position.term;
}

LogReplay::LogReplay(storage::Log& log, execution::Engine& engine, const DataDirectory& directory)
    : log_(log), engine_(engine), state_directory_(directory.get_state_path()) {
  const storage::CheckpointMetadata checkpoint = engine.get_replica().get_pages().get_checkpoint_metadata();
  if (has_position(log, checkpoint.position)) log.verify_batches_after(checkpoint.position.index);
  if (log.has_lost_batches()) directory.record_log_damage(log);
  if (log.get_start().index > checkpoint.position.index) {
    throw CorruptionError(fmt::format("log starts at index {}, after the checkpoint at index {}",
                                      log.get_start().index, checkpoint.position.index));
  }
  if (!has_position(log, checkpoint.position)) {
    if (log.get_end() == LogPosition()) directory.record_empty_log();
    log.reset(checkpoint.position);
  }
  start_index_ = fed_index_ = state_.commit_index = checkpoint.position.index;
  state_.log = {log.get_start(), log.get_term_starts(), log.get_end()};
  if (!checkpoint.membership.empty())
    last_term_batch_ = state_.membership_batches.emplace_back(decode<Batch>(checkpoint.membership));
  if (state_.log.end.term != checkpoint.position.term) {
    const std::vector<Batch> batches = log.read_batches(state_.log.term_starts.back().index, /*max_bytes=*/0);
    if (!batches.empty() && batches.front().kind == BatchKind::kMembership)
      last_term_batch_ = batches.front();
  }
}

bool LogReplay::feed_batches() {
  const Index end_index = log_.get_end().index;
  if (fed_index_ == end_index) {
    if (engine_.get_queued_bytes() > 0 && !engine_.is_refusing()) return false;
    check_library_change();
    return true;
  }
  // After a refusal nothing executes, but consensus still needs the log's memberships.
  if (engine_.get_queued_bytes() >= kMaxQueuedBytes && !engine_.is_refusing()) return false;
  const std::vector<Batch> batches = log_.read_batches(fed_index_ + 1, kReadBytes);
  if (batches.empty()) throw CorruptionError(fmt::format("log lacks the batch at index {}", fed_index_ + 1));
  for (const Batch& batch : batches) {
    if (batch.kind == BatchKind::kMembership) state_.membership_batches.push_back(batch);
    state_.commit_index = std::max(state_.commit_index, batch.commit_index);
    fed_index_ = batch.last_index;
    engine_.replay(batch);
  }
  engine_.get_replica().set_commit_index(state_.commit_index);
  return false;
}

void LogReplay::check_library_change() const {
  if (!engine_.is_refusing()) return clear_library_change(state_directory_);
  const std::string change = describe_library_change(state_directory_);
  if (change.empty()) return;
  const std::string message = fmt::format(
      "cannot reproduce the command at index {}, which was logged with {}. Start the node with the earlier "
      "libraries, and stop it with SIGTERM once it is idle, which moves the log into a checkpoint",
      engine_.get_replica().get_installed_index() + 1, change);
  const Batch& batch = state_.membership_batches.back();
  if (consensus::decode_membership_record(*batch.payload).membership.members.size() == 1)
    throw ConfigError(message);
  spdlog::error("{}. Otherwise it takes a snapshot from a peer that has executed the command", message);
}

}  // namespace quorate::node
