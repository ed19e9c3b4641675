#include "node/rpc_host.h"

#include <boost/asio/post.hpp>
#include <boost/asio/use_future.hpp>

#include "base/thread.h"
#include "node/format_versions.h"

namespace quorate::node {

RpcHost::RpcHost(const ClusterConfig& config, const NodeConfig& self, RpcEndpoint::Handler handler)
    : transport_(network_, config, self, get_format_versions(),
                 {.on_message =
                      [this](NodeId peer, transport::Channel channel, std::string_view message, Attachments) {
                        if (channel == transport::Channel::kSnapshot) rpc_.receive_message(peer, message);
                      },
                  .on_connected = [](NodeId, transport::Channel) {}}),
      rpc_(network_, transport_, network_, network_, std::move(handler)) {
  transport_.set_peers(config.nodes);
  thread_ = start_thread("network", [this] { network_.run(); });
}

bool RpcHost::is_connected(NodeId peer) {
  const auto is_ready = [&] { return transport_.is_ready(peer, transport::Channel::kSnapshot); };
  return boost::asio::post(network_, boost::asio::use_future(is_ready)).get();
}

}  // namespace quorate::node
