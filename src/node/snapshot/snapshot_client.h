#pragma once

#include "base/codec.h"
#include "node/rpc_endpoint.h"
#include "node/snapshot/snapshot_protocol.h"

namespace quorate::node {

// The source did not answer, or no longer has what was asked for.
class TransferError : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

// The source has pages or records that fail their checksums.
class DamagedSourceError : public TransferError {
 public:
  using TransferError::TransferError;
};

// Sends the requests of snapshot_protocol to one source, and limits the rate of its replies. Methods block,
// and throw TransferError. Not thread-safe.
class SnapshotClient {
 public:
  struct Options {
    size_t max_bytes_per_second = 200 * kMiB;  // Leaves the source's disk to its log.
    Duration reply_timeout = std::chrono::seconds(10);
    // Called after each reply with the bytes received so far, after decompression.
    std::function<void(uint64_t)> on_progress = [](uint64_t) {};
    // Whether a copy takes the source's damaged pages as damaged, instead of throwing DamagedSourceError.
    bool accepts_damaged_pages = false;
    bool accepts_damaged_records = false;  // The same for its record files.
    // Called repeatedly with the lowest index at which the copy can end. It may need the log after that.
    std::function<void(Index)> on_log_needed = [](Index) {};
    bool counts_received_bytes = true;  // In the metric of snapshots.
    // Called ten times a second while a reply is outstanding. It may throw.
    std::function<void()> on_wait = [] {};
  };

  SnapshotClient(RpcEndpoint& rpc, NodeId source, Options options)
      : rpc_(rpc), source_(source), options_(std::move(options)) {}

  NodeId get_source() const { return source_; }
  bool accepts_damaged_pages() const { return options_.accepts_damaged_pages; }
  bool accepts_damaged_records() const { return options_.accepts_damaged_records; }
  void report_needed_log(Index index) const { options_.on_log_needed(index); }
  uint64_t get_received_bytes() const { return received_bytes_; }  // After decompression.

  // These three abandon the calls of any earlier attempt. The first returns the copy ID.
  uint64_t open_session();
  snapshot_protocol::ResumeCopy::Reply resume_session(std::optional<storage::PartialCopy> partial);
  snapshot_protocol::OpenDelta::Reply open_delta_session(const snapshot_protocol::OpenDelta& request);
  // Never throws: the source also closes a session that stays idle.
  void close_session();

  template <typename Body>
  std::future<std::string> send_request(Body body) {
    return rpc_.call(source_, encode(snapshot_protocol::Request{copy_id_, std::move(body)}));
  }

  template <typename Body>
  typename Body::Reply wait_for_reply(std::future<std::string> reply) {
    auto decoded = decode<std::optional<typename Body::Reply>>(receive_bytes(std::move(reply)));
    if (!decoded) throw_refusal();
    return std::move(*decoded);
  }

  template <typename Body>
  typename Body::Reply call_source(Body body) {
    return wait_for_reply<Body>(send_request(std::move(body)));
  }

 private:
  [[noreturn]] void throw_refusal();
  std::string receive_bytes(std::future<std::string> reply);

  RpcEndpoint& rpc_;
  const NodeId source_;
  const Options options_;
  uint64_t copy_id_ = 0;
  uint64_t received_bytes_ = 0;
  TimePoint next_reply_at_;
};

}  // namespace quorate::node
