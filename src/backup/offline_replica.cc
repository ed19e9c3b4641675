#include "backup/offline_replica.h"

#include "node/upgrade/state_upgrade.h"

namespace quorate::backup {
namespace {

using execution::Engine;

constexpr size_t kPageCacheBytes = 128 * kMiB;
constexpr size_t kRecordCacheBytes = 48 * kMiB;
constexpr size_t kMaxQueuedBytes = 4 * kMiB;
constexpr Duration kPollInterval = std::chrono::milliseconds(1);

std::filesystem::path prepare_directory(const std::filesystem::path& directory) {
  node::upgrade_state(directory);
  return directory;
}

}  // namespace

OfflineReplica::OfflineReplica(const std::filesystem::path& directory)
    : engine_(get_posix_file_system(), {.directory = prepare_directory(directory),
                                        .page_cache_bytes = kPageCacheBytes,
                                        .record_cache_bytes = kRecordCacheBytes,
                                        .on_event = [] {},
                                        .on_applied = [](Index) {}}),
      position_(engine_.get_replica().get_pages().get_checkpoint_metadata().position),
      replayed_position_(position_) {}

void OfflineReplica::replay_batch(Batch batch) {
  if (batch.first_index != position_.index + 1 || batch.term < position_.term) {
    throw CorruptionError(fmt::format("the batch at index {} of term {} does not follow index {} of term {}",
                                      batch.first_index, batch.term, position_.index, position_.term));
  }
  poll_until([this] { return engine_.get_queued_bytes() < kMaxQueuedBytes; });
  position_ = {batch.last_index, batch.term};
  engine_.replay(std::move(batch));
}

void OfflineReplica::finish_replay() {
  poll_until([this] { return engine_.get_replica().get_applied_index() == position_.index; });
}

void OfflineReplica::write_checkpoint() {
  finish_replay();
  if (position_.index < get_first_consistent_index()) {
    throw CorruptionError(fmt::format("the log ends at index {}, before the records at index {}",
                                      position_.index, get_first_consistent_index()));
  }
  // Stops announced work, whose snapshot would delay the checkpoint without limit.
  engine_.discard_after(position_.index);
  execution::Checkpointer& checkpointer = engine_.get_replica().get_checkpointer();
  poll_until([&] {
    checkpointer.request_checkpoint();
    return checkpointer.get_checkpoint_index() == position_.index;
  });
}

void OfflineReplica::poll_until(absl::FunctionRef<bool()> is_done) {
  while (true) {
    engine_.poll();
    for (const Engine::Event& event : engine_.take_events()) {
      if (const auto* replayed = std::get_if<Engine::Replayed>(&event)) {
        replayed_position_ = {replayed->batch.last_index, replayed->batch.term};
        engine_.get_replica().set_commit_index(replayed_position_.index);
        progress_.report_progress("replayed the log to index {}", replayed_position_.index);
      } else if (const auto* refusal = std::get_if<execution::Replayer::Refusal>(&event)) {
        position_ = replayed_position_;
        throw ReplayError(fmt::format(
            "the command at index {} has other effects on this copy than on its master", refusal->index));
      }
    }
    if (is_done()) return;
    std::this_thread::sleep_for(kPollInterval);
  }
}

}  // namespace quorate::backup
