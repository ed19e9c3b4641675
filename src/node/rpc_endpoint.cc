#include "node/rpc_endpoint.h"

#include <spdlog/spdlog.h>

#include <boost/asio/post.hpp>
#include <random>

#include "base/codec.h"

namespace quorate::node {
namespace {

struct Frame {
  bool is_reply = false;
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
                         boost::asio::io_context& server_context, Handler handler)
    : network_(network),
      transport_(transport),
      server_context_(server_context),
      handler_(std::move(handler)),
      last_call_id_(draw_first_call_id()) {}

std::future<std::string> RpcEndpoint::call(NodeId peer, std::string request) {
  std::promise<std::string> promise;
  std::future<std::string> reply = promise.get_future();
  if (peer == kSelf) {
    boost::asio::post(server_context_,
                      [this, request = std::move(request), promise = std::move(promise)]() mutable {
                        promise.set_value(handler_(kSelf, request));
                      });
    return reply;
  }
  boost::asio::post(
      network_, [this, peer, request = std::move(request), promise = std::move(promise)]() mutable {
        calls_.emplace(std::pair(peer, ++last_call_id_), std::move(promise));
        transport_.send(peer, transport::Channel::kSnapshot, encode(Frame{false, last_call_id_, request}));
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
  if (!frame.is_reply) {
    boost::asio::post(server_context_,
                      [this, peer, call_id = frame.call_id, request = std::string(frame.body)] {
                        serve_request(peer, call_id, request);
                      });
  } else if (auto call = calls_.extract(std::pair(peer, frame.call_id))) {
    call.mapped().set_value(std::string(frame.body));
  }
}

void RpcEndpoint::serve_request(NodeId peer, uint64_t call_id, std::string_view request) {
  try {
    SharedBytes message =
        std::make_shared<const std::string>(encode(Frame{true, call_id, handler_(peer, request)}));
    boost::asio::post(network_, [this, peer, message = std::move(message)] {
      transport_.send(peer, transport::Channel::kSnapshot, message);
    });
  } catch (const DecodeError& error) {
    spdlog::warn("ignoring a malformed request from a peer: {}", error.what());
  }
}

}  // namespace quorate::node
