#include "node/upgrade/offline_replica.h"

#include "node/upgrade/earlier_payload.h"
#include "node/upgrade/state_upgrade.h"

namespace quorate::node {
namespace {

using execution::Engine;

constexpr size_t kPageCacheBytes = 128 * kMiB;
constexpr size_t kRecordCacheBytes = 48 * kMiB;
constexpr size_t kMaxQueuedBytes = 4 * kMiB;
constexpr Duration kPollInterval = std::chrono::milliseconds(1);

// Keeps the commands of `batch` up to `last_index`.
Batch truncate_batch(Batch batch, Index last_index) {
  if (batch.last_index <= last_index) return batch;
  const execution::DecodedPayload payload = execution::decode_payload(batch);
  std::string encoded_entries;
  for (const execution::Entry& entry : std::span(payload.entries).first(last_index - batch.first_index + 1))
    encode_to(encoded_entries, entry);
  batch.last_index = last_index;
  batch.payload = execution::make_payload(encoded_entries);
  return batch;
}

}  // namespace

OfflineReplica::OfflineReplica(std::filesystem::path directory, std::function<void(Index)> on_replayed,
                               std::optional<Engine::Salvage> salvage, bool accepts_new_translations)
    : directory_(std::move(directory)),
      on_replayed_(std::move(on_replayed)),
      salvage_(std::move(salvage)),
      accepts_new_translations_(accepts_new_translations),
      initial_semantics_(read_checkpoint_metadata(directory_).semantics),
      semantics_version_(initial_semantics_.version) {
  if (!is_from_earlier_release({.semantics = initial_semantics_})) upgrade_state(directory_);
  open_engine();
}

void OfflineReplica::open_engine() {
  engine_.emplace(
      get_posix_file_system(),
      Engine::Options{.directory = directory_,
                      .page_cache_bytes = kPageCacheBytes,
                      .record_cache_bytes = kRecordCacheBytes,
                      .on_event = [] {},
                      .on_applied = [](Index) {},
                      .salvage = salvage_,
                      .accepts_new_translations = accepts_new_translations_ && !has_untyped_state()});
  position_ = replayed_position_ = engine_->get_replica().get_pages().get_checkpoint_metadata().position;
}

bool OfflineReplica::has_untyped_state() const {
  return semantics_version_ < kFirstTypedPayloadVersion;
}

void OfflineReplica::replay_batch(Batch batch, std::optional<Index> last_index) {
  if (batch.first_index != position_.index + 1 || batch.term < position_.term) {
    throw CorruptionError(fmt::format("the batch at index {} of term {} does not follow index {} of term {}",
                                      batch.first_index, batch.term, position_.index, position_.term));
  }
  if (is_from_earlier_release({.semantics = initial_semantics_}) && batch.kind == BatchKind::kCommands) {
    if (!execution::has_other_payload_version(batch)) {
      migrate_to_version(execution::kPayloadVersion);
    } else if (batch.payload->starts_with(kFirstTypedPayloadVersion)) {
      migrate_to_version(kFirstTypedPayloadVersion);
    }
    batch = convert_earlier_payload(std::move(batch));
  }
  if (last_index) batch = truncate_batch(std::move(batch), *last_index);
  poll_until([this] { return engine_->get_queued_bytes() < kMaxQueuedBytes; });
  position_ = {batch.last_index, batch.term};
  engine_->replay(std::move(batch));
}

void OfflineReplica::finish_replay() {
  poll_until([this] { return engine_->get_replica().get_applied_index() == position_.index; });
}

void OfflineReplica::write_checkpoint() {
  wait_for_checkpoint();
  migrate_to_version(execution::kPayloadVersion);
}

void OfflineReplica::migrate_to_version(uint32_t version) {
  if (semantics_version_ >= version) return;
  wait_for_checkpoint();
  engine_.reset();
  if (has_untyped_state() && (version == kFirstTypedPayloadVersion || has_intermediate_release_))
    upgrade_to_typed_state(directory_);
  if (version != kFirstTypedPayloadVersion) upgrade_state(directory_);
  semantics_version_ = version;
  open_engine();
}

void OfflineReplica::wait_for_checkpoint() {
  finish_replay();
  if (position_.index < get_first_consistent_index()) {
    throw CorruptionError(fmt::format("the log ends at index {}, before the records at index {}",
                                      position_.index, get_first_consistent_index()));
  }
  // Stops announced work, whose snapshot would delay the checkpoint without limit.
  engine_->discard_after(position_.index);
  execution::Checkpointer& checkpointer = engine_->get_replica().get_checkpointer();
  poll_until([&] {
    checkpointer.request_checkpoint();
    return checkpointer.get_checkpoint_index() == position_.index;
  });
}

void OfflineReplica::poll_until(absl::FunctionRef<bool()> is_done) {
  while (true) {
    engine_->poll();
    for (const Engine::Event& event : engine_->take_events()) {
      if (const auto* replayed = std::get_if<Engine::Replayed>(&event)) {
        replayed_position_ = {replayed->batch.last_index, replayed->batch.term};
        engine_->get_replica().set_commit_index(replayed_position_.index);
        on_replayed_(replayed_position_.index);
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

}  // namespace quorate::node
