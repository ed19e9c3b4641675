#include "node/upgrade/offline_replica.h"

#include <absl/cleanup/cleanup.h>

#include "execution/replay/replay_work.h"
#include "node/format_versions.h"
#include "node/upgrade/earlier_payload.h"
#include "node/upgrade/state_upgrade.h"
#include "sql/long_changes/foreign_entries.h"

namespace quorate::node {
namespace {

using execution::Engine;

// Definitions that were stored under a lower version have the translation of release 279b3df.
constexpr uint32_t kFirstTypedSemanticsVersion = 3;
constexpr size_t kPageCacheBytes = 128 * kMiB;
constexpr size_t kRecordCacheBytes = 48 * kMiB;
constexpr size_t kMaxQueuedBytes = 4 * kMiB;
constexpr Duration kPollInterval = std::chrono::milliseconds(1);
// Work that runs ahead may take the space for a while.
constexpr uint64_t kMaxFullDiskFailureCount = 10;

uint32_t get_payload_version(const Batch& batch) {
  return static_cast<uint8_t>(batch.payload->at(0));
}

// Keeps the commands of `batch` up to `last_index`.
Batch truncate_batch(Batch batch, Index last_index) {
  if (batch.last_index <= last_index) return batch;
  const execution::DecodedPayload payload = execution::decode_payload(batch);
  std::string encoded_entries;
  for (const execution::Entry& entry : std::span(payload.entries).first(last_index - batch.first_index + 1))
    encode_to(encoded_entries, entry);
  batch.last_index = last_index;
  batch.payload = execution::make_payload(payload.layout_id, encoded_entries);
  return batch;
}

}  // namespace

OfflineReplica::OfflineReplica(std::filesystem::path directory, std::function<void(Index)> on_progress,
                               std::optional<Engine::Salvage> salvage, bool accepts_new_translations)
    : directory_(std::move(directory)),
      on_progress_(std::move(on_progress)),
      salvage_(std::move(salvage)),
      accepts_new_translations_(accepts_new_translations),
      initial_checkpoint_(read_checkpoint_metadata(directory_)),
      position_(initial_checkpoint_.position) {
  if (needs_upgrade_program(initial_checkpoint_)) UpgradeProgram::check_first_installed("the data");
  if (!is_from_earlier_release(initial_checkpoint_)) migrate_state();
}

void OfflineReplica::open_engine() {
  sql::set_foreign_entry_policy(get_semantics_hash(), sql::ForeignEntryPolicy::kCount);
  foreign_step_count_ = sql::count_foreign_steps();
  engine_.emplace(get_posix_file_system(), Engine::Options{.directory = directory_,
                                                           .page_cache_bytes = kPageCacheBytes,
                                                           .record_cache_bytes = kRecordCacheBytes,
                                                           .on_event = [] {},
                                                           .on_applied = [](Index) {},
                                                           .salvage = salvage_});
  replayed_position_ = engine_->get_replica().get_pages().get_checkpoint_metadata().position;
}

bool OfflineReplica::has_untyped_state() const {
  if (upgrade_program_) return upgrade_program_->get_last_reply().has_untyped_state;
  return !engine_ && initial_checkpoint_.semantics.version < kFirstTypedSemanticsVersion;
}

void OfflineReplica::migrate_state() {
  if (engine_) return;
  finish_upgrade_program();
  upgrade_state(directory_);
  open_engine();
  for (Batch& batch : std::exchange(deferred_memberships_, {})) engine_->replay(std::move(batch));
}

bool OfflineReplica::is_for_upgrade_program(const Batch& batch) const {
  if (engine_) return false;
  if (batch.kind != BatchKind::kCommands) return upgrade_program_.has_value();
  const uint32_t version = get_payload_version(batch);
  return version < kFirstProgramVersion || UpgradeProgram::is_installed(version);
}

void OfflineReplica::finish_upgrade_program() {
  if (upgrade_program_) send_request(upgrade_protocol::WriteCheckpoint{});
  upgrade_program_.reset();
}

void OfflineReplica::start_upgrade_program(uint32_t version) {
  if (upgrade_program_ && upgrade_program_->get_version() >= version) return;
  finish_upgrade_program();  // An archive may continue through several upgrades.
  if (version > kFirstProgramVersion) migrate_first_releases(directory_, /*tolerates_damage=*/true);
  upgrade_protocol::Open request{.accepts_new_translations = accepts_new_translations_,
                                 .assumes_intermediate_release = has_intermediate_release_};
  if (salvage_) request.salvaged_state_directory = std::filesystem::absolute(salvage_->node_state_directory);
  upgrade_program_.emplace(version, directory_, salvage_ ? salvage_->on_difference : nullptr);
  send_request(request);
  for (const Batch& batch : std::exchange(deferred_memberships_, {})) send_batch(batch, std::nullopt);
}

void OfflineReplica::send_request(const upgrade_protocol::Request& request) {
  const upgrade_protocol::Reply& reply = upgrade_program_->get_last_reply();
  const absl::Cleanup update_position = [&] { position_ = reply.position; };
  upgrade_program_->execute_request(
      request, [&] { on_progress_(std::max(reply.replayed_index, initial_checkpoint_.position.index)); });
}

void OfflineReplica::send_batch(const Batch& batch, std::optional<Index> last_index) {
  send_request(upgrade_protocol::Replay{.is_membership = batch.kind == BatchKind::kMembership,
                                        .end = {batch.last_index, batch.term},
                                        .first_index = batch.first_index,
                                        .commit_index = batch.commit_index,
                                        .payload = *batch.payload,
                                        .last_executed_index = last_index});
}

void OfflineReplica::replay_batch(Batch batch, std::optional<Index> last_index) {
  if (batch.first_index != position_.index + 1 || batch.term < position_.term) {
    throw CorruptionError(fmt::format("the batch at index {} of term {} does not follow index {} of term {}",
                                      batch.first_index, batch.term, position_.index, position_.term));
  }
  if (is_for_upgrade_program(batch)) {
    if (batch.kind == BatchKind::kCommands) start_upgrade_program(get_payload_version(batch));
    return send_batch(batch, last_index);
  }
  if (!engine_ && batch.kind != BatchKind::kCommands) {
    position_ = {batch.last_index, batch.term};
    return deferred_memberships_.push_back(std::move(batch));
  }
  migrate_state();
  if (is_from_earlier_release(initial_checkpoint_)) batch = convert_earlier_payload(std::move(batch));
  if (last_index) batch = truncate_batch(std::move(batch), *last_index);
  poll_until([this] { return engine_->get_queued_bytes() < kMaxQueuedBytes; });
  position_ = {batch.last_index, batch.term};
  engine_->replay(std::move(batch));
}

void OfflineReplica::finish_replay() {
  if (upgrade_program_) send_request(upgrade_protocol::FinishReplay{});
  if (engine_) poll_until([this] { return engine_->get_replica().get_applied_index() == position_.index; });
}

void OfflineReplica::write_checkpoint() {
  migrate_state();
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
  if (sql::count_foreign_steps() == foreign_step_count_) return;
  engine_.reset();
  rebuild_state_indexes(directory_);
  open_engine();
}

void OfflineReplica::poll_until(absl::FunctionRef<bool()> is_done) {
  uint64_t failure_count = execution::count_full_disk_failures();
  while (true) {
    engine_->poll();
    for (const Engine::Event& event : engine_->take_events()) {
      if (const auto* replayed = std::get_if<Engine::Replayed>(&event)) {
        replayed_position_ = {replayed->batch.last_index, replayed->batch.term};
        engine_->get_replica().set_commit_index(replayed_position_.index);
        failure_count = execution::count_full_disk_failures();
      } else if (const auto* refusal = std::get_if<execution::Replayer::Refusal>(&event)) {
        position_ = replayed_position_;
        throw ReplayError(fmt::format(
            "the command at index {} has other effects on this copy than on its master", refusal->index));
      }
    }
    on_progress_(replayed_position_.index);
    if (is_done()) return;
    if (execution::count_full_disk_failures() - failure_count > kMaxFullDiskFailureCount) {
      throw StorageError(fmt::format(
          "cannot replay the log after index {}: the disk for temporary files is full. Free space, or set "
          "TMPDIR to another directory",
          replayed_position_.index));
    }
    std::this_thread::sleep_for(kPollInterval);
  }
}

}  // namespace quorate::node
