#include "node/snapshot/snapshot_client.h"

#include <thread>

#include "base/compression.h"
#include "base/limits.h"
#include "base/metrics.h"

namespace quorate::node {

uint64_t SnapshotClient::open_session() {
  rpc_.abandon_calls(source_);
  copy_id_ = call_source(snapshot_protocol::Open{});
  return copy_id_;
}

snapshot_protocol::ResumeCopy::Reply SnapshotClient::resume_session(
    std::optional<storage::PartialCopy> partial) {
  rpc_.abandon_calls(source_);
  snapshot_protocol::ResumeCopy::Reply session =
      call_source(snapshot_protocol::ResumeCopy{std::move(partial)});
  copy_id_ = session.copy_id;
  return session;
}

snapshot_protocol::OpenDelta::Reply SnapshotClient::open_delta_session(
    const snapshot_protocol::OpenDelta& request) {
  rpc_.abandon_calls(source_);
  snapshot_protocol::OpenDelta::Reply session = call_source(request);
  if (session) copy_id_ = session->copy_id;
  return session;
}

void SnapshotClient::close_session() {
  send_request(snapshot_protocol::Close{}).wait_for(std::chrono::seconds(1));
}

void SnapshotClient::throw_refusal() {
  using Reply = snapshot_protocol::QueryDamage::Reply;
  const auto reply =
      decode<std::optional<Reply>>(receive_bytes(send_request(snapshot_protocol::QueryDamage{})));
  if (reply == Reply::kDamaged) throw DamagedSourceError("the source has found damage in its data");
  throw TransferError(reply == Reply::kStalled ? "the source's checkpoint does not advance"
                                               : "the source has closed the session");
}

std::string SnapshotClient::receive_bytes(std::future<std::string> reply) {
  static auto& received_bytes =
      metrics::get_counter("quorate_snapshot_received_bytes_total", "Snapshot bytes received");
  constexpr Duration kWaitInterval = std::chrono::milliseconds(100);
  const TimePoint deadline = Clock::now() + options_.reply_timeout;
  while (reply.wait_until(std::min(deadline, Clock::now() + kWaitInterval)) != std::future_status::ready) {
    if (Clock::now() >= deadline) throw TransferError("the source did not answer");
    options_.on_wait();
  }
  std::string bytes;
  try {
    bytes = decompress(reply.get(), limits::kMaxPeerMessageBytes);
  } catch (const std::future_error&) {
    throw TransferError("another client of the source has abandoned the call");
  }
  if (options_.counts_received_bytes) received_bytes.Increment(static_cast<double>(bytes.size()));
  options_.on_progress(received_bytes_ += bytes.size());

  std::this_thread::sleep_until(next_reply_at_);
  const std::chrono::duration<double> interval(static_cast<double>(bytes.size()) /
                                               static_cast<double>(options_.max_bytes_per_second));
  next_reply_at_ = Clock::now() + std::chrono::duration_cast<Duration>(interval);
  return bytes;
}

}  // namespace quorate::node
