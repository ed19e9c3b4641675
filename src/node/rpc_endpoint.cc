#include "node/rpc_endpoint.h"

#include <spdlog/spdlog.h>

#include <boost/asio/post.hpp>
#include <random>

#include "base/codec.h"
#include "base/compression.h"

namespace quorate::node {
namespace {

// A shorter reply does not wait for the compression of longer ones.
constexpr size_t kMinLargeReplyBytes = 64 * kKiB;

enum class FrameKind : uint8_t { kSnapshotRequest, kReply, kActivityRequest };

struct Frame {
  FrameKind kind = FrameKind::kSnapshotRequest;
  uint64_t call_id = 0;
  std::string_view body;
};

// Random, so that a reply to an earlier run of this node matches no call.
uint64_t draw_first_call_id() {
  std::random_device random;
  return std::uniform_int_distribution<uint64_t>()(random);
}

}  // namespace

RpcEndpoint::RpcEndpoint(boost::asio::io_context& network, transport::Transport& transport,
                         boost::asio::io_context& server_context,
                         boost::asio::io_context& compression_context, Handler handler,
                         Handler activity_handler)
    : network_(network),
      transport_(transport),
      server_context_(server_context),
      compression_context_(compression_context),
      handlers_{std::move(handler), std::move(activity_handler)},
      last_call_id_(draw_first_call_id()) {}

std::future<std::string> RpcEndpoint::call(NodeId peer, std::string request, Service service) {
  std::promise<std::string> promise;
  std::future<std::string> reply = promise.get_future();
  if (peer == kSelf) {
    boost::asio::post(server_context_,
                      [this, service, request = std::move(request), promise = std::move(promise)]() mutable {
                        const std::string bytes = handlers_.at(static_cast<size_t>(service))(kSelf, request);
                        promise.set_value(service == Service::kSnapshot ? compress(bytes) : bytes);
                      });
    return reply;
  }
  boost::asio::post(
      network_, [this, peer, service, request = std::move(request), promise = std::move(promise)]() mutable {
        calls_.emplace(std::pair(peer, ++last_call_id_), std::move(promise));
        const FrameKind kind =
            service == Service::kActivity ? FrameKind::kActivityRequest : FrameKind::kSnapshotRequest;
        transport_.send(peer, transport::Channel::kSnapshot, encode(Frame{kind, last_call_id_, request}));
      });
  return reply;
}

void RpcEndpoint::abandon_calls(NodeId peer) {
  boost::asio::post(network_, [this, peer] {
    absl::erase_if(calls_, [&](const auto& call) { return call.first.first == peer; });
  });
}

void RpcEndpoint::receive_message(NodeId peer, std::string_view message) {
  const auto frame = decode<Frame>(message);
  if (frame.kind != FrameKind::kReply) {
    const Service service =
        frame.kind == FrameKind::kActivityRequest ? Service::kActivity : Service::kSnapshot;
    boost::asio::post(server_context_,
                      [this, peer, service, call_id = frame.call_id, request = std::string(frame.body)] {
                        serve_request(peer, service, call_id, request);
                      });
  } else if (auto call = calls_.extract(std::pair(peer, frame.call_id))) {
    call.mapped().set_value(std::string(frame.body));
  }
}

void RpcEndpoint::serve_request(NodeId peer, Service service, uint64_t call_id, std::string_view request) {
  const Handler& handler = handlers_.at(static_cast<size_t>(service));
  if (!handler) return;
  try {
    std::string reply = handler(peer, request);
    if (reply.empty()) return;
    if (service != Service::kSnapshot) return send_reply(peer, call_id, reply);
    if (reply.size() < kMinLargeReplyBytes) return send_reply(peer, call_id, compress(reply));
    boost::asio::post(compression_context_, [this, peer, call_id, reply = std::move(reply)] {
      send_reply(peer, call_id, compress(reply));
    });
  } catch (const DecodeError& error) {
    spdlog::warn("ignoring a malformed request from a peer: {}", error.what());
  }
}

void RpcEndpoint::send_reply(NodeId peer, uint64_t call_id, std::string_view reply) {
  SharedBytes message = std::make_shared<const std::string>(encode(Frame{FrameKind::kReply, call_id, reply}));
  boost::asio::post(network_, [this, peer, message = std::move(message)] {
    transport_.send(peer, transport::Channel::kSnapshot, message);
  });
}

}  // namespace quorate::node
