#include "backup/node_copy.h"

#include "node/snapshot_receiver.h"

namespace quorate::backup {
namespace {

namespace protocol = node::snapshot_protocol;

constexpr int kMaxAttemptCount = 5;
constexpr Duration kRetryDelay = std::chrono::milliseconds(500);
constexpr Duration kLogPollInterval = std::chrono::milliseconds(20);
constexpr Duration kCommitTimeout = std::chrono::seconds(30);

template <typename Transfer>
auto retry_transfer(const std::string& node_name, Transfer transfer) {
  for (int attempt_count = 1;; ++attempt_count) {
    try {
      return transfer();
    } catch (const node::TransferError& error) {
      if (attempt_count == kMaxAttemptCount)
        throw node::TransferError(fmt::format("cannot copy node {}: {}", node_name, error.what()));
      report_step("{}: {}; retrying", node_name, error.what());
    }
    std::this_thread::sleep_for(kRetryDelay);
  }
}

// Returns at least one batch.
std::vector<Batch> read_log(node::SnapshotClient& client, const std::string& node_name, Index first_index) {
  const TimePoint deadline = Clock::now() + kCommitTimeout;
  while (true) {
    auto [state, batches] =
        retry_transfer(node_name, [&] { return client.call_source(protocol::ReadLog{first_index}); });
    if (!batches.empty()) return std::move(batches);
    if (first_index <= state.log_start_index) {
      throw node::TransferError(
          fmt::format("the log of node {} no longer has index {}; raise log_retention or --max-rate",
                      node_name, first_index));
    }
    if (Clock::now() > deadline) {
      throw node::TransferError(
          fmt::format("node {} has no committed batch at index {}", node_name, first_index));
    }
    std::this_thread::sleep_for(kLogPollInterval);
  }
}

// The receiver would wait without limit for the checkpoint of a node that is cut off.
void wait_for_commit(node::SnapshotClient& client, const Source& source, Index index) {
  const TimePoint deadline = Clock::now() + kCommitTimeout;
  for (Index commit_index = source.state.commit_index; commit_index < index;) {
    if (Clock::now() > deadline) {
      throw node::TransferError(fmt::format("node {} is at index {}, behind the cluster at index {}",
                                            source.name, commit_index, index));
    }
    std::this_thread::sleep_for(kLogPollInterval);
    commit_index =
        retry_transfer(source.name, [&] { return client.call_source(protocol::Describe{}); }).commit_index;
  }
}

}  // namespace

NodeCopy::NodeCopy(ClusterClient& cluster, const Source& source, const std::filesystem::path& directory,
                   Index min_index, size_t max_bytes_per_second)
    : node_name_(source.name),
      client_(cluster.make_snapshot_client(
          source.name,
          {.max_bytes_per_second = max_bytes_per_second,
           .on_progress = [source, progress = ProgressReporter()](uint64_t received_bytes) mutable {
             progress.report_progress("{}: received {} MiB; the database file has {} MiB", source.name,
                                      received_bytes / kMiB, source.state.database_bytes / kMiB);
           }})) {
  wait_for_commit(client_, source, min_index);
  retry_transfer(node_name_, [&] { return client_.open_session(/*discards_session=*/true); });
  retry_transfer(node_name_, [&] {
    node::SnapshotReceiver(client_, get_posix_file_system(), directory, min_index).receive_snapshot();
  });
  client_.close_session();
  replica_.emplace(directory);
}

void NodeCopy::roll_forward(Index index) {
  while (replica_->get_position().index < index) {
    for (Batch& batch : read_log(client_, node_name_, replica_->get_position().index + 1)) {
      if (batch.first_index <= index) replica_->replay_batch(std::move(batch));
    }
  }
  replica_->write_checkpoint();
}

Index get_highest_commit_index(const std::vector<Source>& sources) {
  Index index;
  for (const Source& source : sources) index = std::max(index, source.state.commit_index);
  return index;
}

}  // namespace quorate::backup
