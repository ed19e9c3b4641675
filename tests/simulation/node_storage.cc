#include "tests/simulation/node_storage.h"

#include "base/codec.h"
#include "consensus/log_shape.h"

namespace quorate::simulation {
namespace {

constexpr const char* kDataDirectory = "/data";
constexpr const char* kLogDirectory = "/data/log";
constexpr const char* kStatePath = "/data/consensus";
constexpr const char* kCheckpointPath = "/data/checkpoint";
constexpr uint32_t kCheckpointVersion = 1;

FileSystem& create_data_directory(FileSystem& file_system) {
  file_system.create_directory(kDataDirectory);
  file_system.flush_directory("/");
  return file_system;
}

}  // namespace

NodeStorage::NodeStorage(FileSystem& file_system)
    : file_system_(create_data_directory(file_system)),
      log_(file_system, kLogDirectory, {.min_segment_bytes = 64 * kKiB, .max_segment_bytes = 64 * kKiB}) {
  if (const auto bytes = read_checked_file(file_system_, kCheckpointPath, kCheckpointVersion)) {
    checkpoint_ = decode<Checkpoint>(*bytes);
  }
}

consensus::InitialState NodeStorage::recover_state(std::vector<Batch>& batches) {
  consensus::InitialState state{.has_lost_data = log_.has_lost_batches(),
                                .commit_index = checkpoint_.position.index};
  if (const auto bytes = read_checked_file(file_system_, kStatePath, consensus::kDurableStateVersion)) {
    state.durable_state = decode<consensus::DurableState>(*bytes);
  }
  if (!consensus::contains_position(get_log_shape(), checkpoint_.position)) log_.reset(checkpoint_.position);
  state.log = get_log_shape();

  if (checkpoint_.membership_batch) state.membership_batches.push_back(*checkpoint_.membership_batch);
  if (state.log.end != checkpoint_.position)
    batches = log_.read_batches(checkpoint_.position.index + 1, kGiB);
  for (const Batch& batch : batches) {
    if (batch.kind == BatchKind::kMembership) state.membership_batches.push_back(batch);
    state.commit_index = std::max(state.commit_index, batch.commit_index);
  }
  return state;
}

void NodeStorage::store_durable_state(const consensus::DurableState& state) {
  write_checked_file(file_system_, kStatePath, consensus::kDurableStateVersion, encode(state));
}

void NodeStorage::apply_operations(const std::vector<LogOperation>& operations) {
  std::vector<Batch> batches;
  for (const LogOperation& operation : operations) {
    if (const auto* write = std::get_if<consensus::WriteBatch>(&operation)) {
      batches.push_back(write->batch);
      continue;
    }
    if (!batches.empty()) log_.append(std::exchange(batches, {}));
    log_.truncate_after(std::get<consensus::TruncateLog>(operation).index);
  }
  if (!batches.empty()) log_.append(batches);
}

void NodeStorage::store_checkpoint(Checkpoint checkpoint) {
  write_checked_file(file_system_, kCheckpointPath, kCheckpointVersion, encode(checkpoint));
  checkpoint_ = std::move(checkpoint);
}

void NodeStorage::trim_log() {
  log_.trim_prefix(checkpoint_.position.index, 0);
  log_.prepare_spare_segment();
}

}  // namespace quorate::simulation
