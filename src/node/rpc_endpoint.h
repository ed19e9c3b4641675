#pragma once

#include <absl/container/flat_hash_map.h>

#include <future>

#include "transport/transport.h"

namespace quorate::node {

// Requests and replies between nodes, on the snapshot channel. A request or its reply may be lost, so the
// caller applies a timeout. call is thread-safe; receive_message runs on the network thread.
class RpcEndpoint {
 public:
  enum class Service : uint8_t { kSnapshot, kActivity };

  // Computes the reply to a request, on the thread of `server_context`. May block. An empty reply is not
  // sent.
  using Handler = std::function<std::string(NodeId peer, std::string_view request)>;

  // The replies of kSnapshot are compressed. `compression_context` does that for large ones, which takes
  // longer than reading their pages.
  RpcEndpoint(boost::asio::io_context& network, transport::Transport& transport,
              boost::asio::io_context& server_context, boost::asio::io_context& compression_context,
              Handler handler, Handler activity_handler = {});

  // As the `peer` of call, stands for this node.
  static constexpr NodeId kSelf{};

  std::future<std::string> call(NodeId peer, std::string request, Service service = Service::kSnapshot);
  // Forgets the unanswered calls to `peer`.
  void abandon_calls(NodeId peer);
  void receive_message(NodeId peer, std::string_view message);

 private:
  void serve_request(NodeId peer, Service service, uint64_t call_id, std::string_view request);
  void send_reply(NodeId peer, uint64_t call_id, std::string_view reply);

  boost::asio::io_context& network_;
  transport::Transport& transport_;
  boost::asio::io_context& server_context_;
  boost::asio::io_context& compression_context_;
  const std::array<Handler, 2> handlers_;  // By Service. Without one, requests get no reply.

  uint64_t last_call_id_;
  absl::flat_hash_map<std::pair<NodeId, uint64_t>, std::promise<std::string>> calls_;  // By peer and ID.
};

}  // namespace quorate::node
