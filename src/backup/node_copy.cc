#include "backup/node_copy.h"

#include "base/error.h"
#include "node/snapshot/state_delta.h"

namespace quorate::backup {
namespace {

namespace protocol = node::snapshot_protocol;

constexpr int kMaxAttemptCount = 5;
constexpr Duration kRetryDelay = std::chrono::milliseconds(500);
constexpr Duration kLogPollInterval = std::chrono::milliseconds(20);
constexpr Duration kCommitTimeout = std::chrono::seconds(30);
// The last pages wait for a whole checkpoint of the source.
constexpr std::chrono::minutes kStallTimeout{5};

template <typename Transfer>
auto retry_transfer(const std::string& node_name, Transfer transfer) {
  for (int attempt_count = 1;; ++attempt_count) {
    throw_if_interrupted();
    try {
      return transfer();
    } catch (const node::DamagedSourceError&) {
      throw;
    } catch (const node::TransferError& error) {
      if (attempt_count == kMaxAttemptCount)
        throw node::TransferError(fmt::format("cannot copy node {}: {}", node_name, error.what()));
      report_step("{}: {}; retrying", node_name, error.what());
    }
    std::this_thread::sleep_for(kRetryDelay);
  }
}

// Called after each reply. Reports progress, and throws StorageError once the replies have held no data for
// kStallTimeout: the receiver itself polls for the source's checkpoint without limit.
class TransferMonitor {
 public:
  explicit TransferMonitor(Source source) : source_(std::move(source)) {}

  void operator()(uint64_t received_bytes) {
    if (received_bytes - std::exchange(received_bytes_, received_bytes) >= storage::kPageBytes)
      last_data_at_ = Clock::now();
    if (Clock::now() - last_data_at_ > kStallTimeout) {
      throw StorageError(
          fmt::format("node {} has sent no data for {} minutes; its checkpoint does not advance",
                      source_.name, kStallTimeout.count()));
    }
    progress_.report_progress("{}: received {} MiB; the database file has {} MiB", source_.name,
                              received_bytes / kMiB, source_.state.database_bytes / kMiB);
  }

 private:
  Source source_;
  ProgressReporter progress_;
  uint64_t received_bytes_ = 0;
  TimePoint last_data_at_ = Clock::now();
};

node::SnapshotClient::Options add_monitor(node::SnapshotClient::Options options, const Source& source) {
  options.on_progress = TransferMonitor(source);
  return options;
}

}  // namespace

NodeCopy::NodeCopy(ClusterClient& cluster, const Source& source, std::filesystem::path directory,
                   Index min_index, node::SnapshotClient::Options options)
    : source_(source),
      directory_(std::move(directory)),
      min_index_(min_index),
      session_client_(cluster.make_snapshot_client(source.name, add_monitor(options, source))),
      client_(cluster.make_snapshot_client(source.name, std::move(options))) {
  wait_for_commit(min_index);
}

void NodeCopy::copy_state() {
  retry_transfer(source_.name, [&] { return session_client_.open_session(); });
  run_transfer([](node::SnapshotReceiver& receiver) { receiver.receive_snapshot(); });
  replica_.emplace(directory_, make_replay_reporter());
}

void NodeCopy::copy_pages() {
  run_transfer([](node::SnapshotReceiver& receiver) { receiver.receive_page_store(); });
}

std::optional<Index> NodeCopy::copy_delta(const protocol::DeltaBase& base) {
  std::optional<storage::CheckpointMetadata> result;
  bool is_first_attempt = true;
  run_transfer([&](node::SnapshotReceiver& receiver) {
    const auto session =
        session_client_.open_delta_session({.base = base, .discards_session = is_first_attempt});
    is_first_attempt = false;
    result = session ? std::optional(receiver.receive_delta(*session, {})) : std::nullopt;
  });
  if (result && storage::is_page_ancestor(base.checkpoint, *result)) return result->position.index;
  std::filesystem::remove_all(directory_ / node::kPageDeltaDirectoryName);
  std::filesystem::remove_all(directory_ / execution::kRecordsDirectoryName);
  return std::nullopt;
}

void NodeCopy::run_transfer(absl::FunctionRef<void(node::SnapshotReceiver&)> transfer) {
  retry_transfer(source_.name, [&] {
    describe_source();
    node::SnapshotReceiver receiver(session_client_, get_posix_file_system(), directory_, min_index_);
    transfer(receiver);
    describe_source();
  });
  session_client_.close_session();
}

void NodeCopy::roll_forward(Index index) {
  while (replica_->get_position().index < index) {
    for (Batch& batch : read_log(replica_->get_position().index + 1)) {
      if (batch.first_index <= index) replica_->replay_batch(std::move(batch));
    }
  }
  replica_->write_checkpoint();
}

void NodeCopy::check_cluster_id(consensus::ClusterId id) const {
  if (id == source_.state.cluster_id || consensus::can_become(source_.state.cluster_id, id)) return;
  throw StorageError(fmt::format(
      "the data of node {} was replaced during the copy: its cluster ID is {:016x}, but was {:016x}",
      source_.name, id, source_.state.cluster_id));
}

int64_t NodeCopy::read_cluster_time_us() {
  const protocol::SourceState state = describe_source();
  return std::max(state.time_us, state.quorum_time_us);
}

protocol::SourceState NodeCopy::describe_source() {
  const protocol::SourceState state = client_.call_source(protocol::Describe{});
  check_cluster_id(state.cluster_id);
  return state;
}

// A node that is cut off fails here, long before kStallTimeout.
void NodeCopy::wait_for_commit(Index index) {
  const TimePoint deadline = Clock::now() + kCommitTimeout;
  for (Index commit_index = source_.state.commit_index; commit_index < index;) {
    if (Clock::now() > deadline) {
      throw node::TransferError(fmt::format("node {} is at index {}, behind the cluster at index {}",
                                            source_.name, commit_index, index));
    }
    std::this_thread::sleep_for(kLogPollInterval);
    commit_index = retry_transfer(source_.name, [&] { return describe_source(); }).commit_index;
  }
}

std::vector<Batch> NodeCopy::read_log(Index first_index) {
  const TimePoint deadline = Clock::now() + kCommitTimeout;
  while (true) {
    auto [state, batches, previous_position, previous_hash] =
        retry_transfer(source_.name, [&] { return client_.call_source(protocol::ReadLog{first_index}); });
    check_cluster_id(state.cluster_id);
    if (!batches.empty()) return std::move(batches);
    if (first_index <= state.log_start_index) {
      throw node::TransferError(
          fmt::format("the log of node {} no longer has index {}; raise log_retention or --max-rate",
                      source_.name, first_index));
    }
    if (Clock::now() > deadline) {
      throw node::TransferError(
          fmt::format("node {} has no committed batch at index {}", source_.name, first_index));
    }
    std::this_thread::sleep_for(kLogPollInterval);
  }
}

}  // namespace quorate::backup
