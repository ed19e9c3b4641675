#include "tools/bench/node_client.h"

#include <sys/epoll.h>

#include <algorithm>
#include <bit>

#include "base/check.h"

namespace quorate::bench {
namespace {

constexpr size_t kMaxBatchSize = 32;
constexpr size_t kConnectionsPerConnectorThread = 4;
constexpr size_t kMaxConnectorThreadCount = 32;
constexpr Micros kReplyTimeout = 10 * kSecond;
constexpr Micros kSetupRetryDelay = 200 * kMillisecond;

// A login waits for a linearizable read, so round trips bound it.
size_t choose_connector_thread_count(const PoolOptionsByChannel& pool_options) {
  size_t connection_count = 0;
  for (const PoolOptions& options : pool_options) connection_count += options.connection_count;
  return std::min(1 + connection_count / kConnectionsPerConnectorThread, kMaxConnectorThreadCount);
}

}  // namespace

NodeClient::NodeClient(const Topology& topology, const NodeConfig& node, uint32_t node_index,
                       const PoolOptionsByChannel& pool_options, int epoll_descriptor, Handler& handler)
    : node_index_(node_index),
      epoll_descriptor_(epoll_descriptor),
      handler_(handler),
      connector_(topology, node, choose_connector_thread_count(pool_options)) {
  for (size_t index = 0; index < kChannelCount; ++index) pools_[index].options = pool_options[index];
}

bool NodeClient::has_spare_capacity(Channel channel) const {
  const Pool& pool = get_pool(channel);
  return pool.queued.size() < pool.available.size() * pool.options.max_depth;
}

size_t NodeClient::count_missing_connections() const {
  size_t count = 0;
  for (const Pool& pool : pools_) count += pool.options.connection_count - pool.set_up_count;
  return count;
}

std::string NodeClient::get_last_error() const {
  return last_setup_error_.empty() ? connector_.get_last_error() : last_setup_error_;
}

void NodeClient::send_queued_requests() {
  for (Pool& pool : pools_) {
    while (!pool.queued.empty() && !pool.available.empty()) {
      Connection& connection = *pool.available.front();
      pool.available.pop_front();
      send_batch(pool, connection);
    }
  }
}

void NodeClient::send_batch(Pool& pool, Connection& connection) {
  Pipeline& pipeline = connection.pipeline;
  const size_t capacity = pool.options.max_depth - pipeline.get_requests_in_flight().size();
  const size_t batch_size = std::min({pool.queued.size(), capacity, kMaxBatchSize});
  for (size_t index = 0; index < batch_size; ++index) {
    const Request request = pool.queued.front();
    pool.queued.pop_front();
    if (!handler_.send_request(pipeline, request)) continue;
    pipeline.end_request(request);
    if (request.is_write()) ++write_in_flight_count_;
  }
  if (pipeline.get_requests_in_flight().size() < pool.options.max_depth)
    pool.available.push_back(&connection);
  flush_connection(connection);
}

void NodeClient::handle_event(uint32_t connection_id) {
  const auto found = connections_.find(connection_id);
  if (found == connections_.end()) return;
  Connection& connection = found->second;
  Pool& pool = get_pool(connection.channel);
  Pipeline& pipeline = connection.pipeline;
  bool has_failed = false;
  pipeline.receive_replies([&](const Request& request, const SqlResult& reply) {
    connection.silent_time = 0;
    if (pipeline.is_in_block()) {
      pipeline.end_request(handler_.continue_block(pipeline, request, reply));
    } else if (connection.is_set_up) {
      if (request.is_write()) --write_in_flight_count_;
      if (pipeline.get_requests_in_flight().size() + 1 == pool.options.max_depth) {
        pool.available.insert(
            pool.options.is_last_in_first_out ? pool.available.begin() : pool.available.end(), &connection);
      }
      handler_.handle_reply(request, reply, pipeline.get_commit_index());
    } else if (reply.is_error()) {
      has_failed = has_setup_failed_ = true;
      last_setup_error_ = reply.get_error_message();
    } else {
      connection.is_set_up = true;
      ++pool.set_up_count;
      pool.available.push_back(&connection);
    }
  });
  if (has_failed) {
    close_connection(connection);
  } else {
    flush_connection(connection);
  }
}

void NodeClient::flush_connection(Connection& connection) {
  const bool has_output = !connection.pipeline.flush_output();
  if (connection.pipeline.is_broken()) {
    close_connection(connection);
  } else if (has_output != connection.waits_for_writable) {
    connection.waits_for_writable = has_output;
    watch_connection(connection, EPOLL_CTL_MOD);
  }
}

void NodeClient::watch_connection(Connection& connection, int operation) const {
  epoll_event event{.events = connection.waits_for_writable ? EPOLLIN | EPOLLOUT : EPOLLIN,
                    .data = {.u64 = std::bit_cast<uint64_t>(EventKey{node_index_, connection.id})}};
  QUORATE_CHECK(epoll_ctl(epoll_descriptor_, operation, connection.pipeline.get_socket(), &event) == 0);
}

void NodeClient::fill_pools(Micros now) {
  if (std::exchange(has_setup_failed_, false)) next_fill_time_ = now + kSetupRetryDelay;
  const size_t open_count = connections_.size();
  size_t set_up_count = 0;
  size_t target_count = 0;
  for (const Pool& pool : pools_) {
    set_up_count += pool.set_up_count;
    target_count += pool.options.connection_count;
  }
  // One connection probes a node that has none.
  if (set_up_count == 0) target_count = std::max<size_t>(open_count, 1);
  for (ServerConnection& opened :
       connector_.take_connections(now < next_fill_time_ ? 0 : target_count - open_count)) {
    adopt_connection(std::move(opened));
  }
}

void NodeClient::adopt_connection(ServerConnection opened) {
  const auto get_fill_order = [](const Pool& pool) {
    return pool.open_count < pool.options.connection_count ? pool.open_count : SIZE_MAX;
  };
  const auto pool = std::ranges::min_element(pools_, {}, get_fill_order);
  const auto channel = static_cast<Channel>(pool - pools_.begin());
  ++pool->open_count;
  const uint32_t id = next_connection_id_++;
  Connection& connection =
      connections_.emplace(id, Connection{id, channel, Pipeline(std::move(opened))}).first->second;
  watch_connection(connection, EPOLL_CTL_ADD);
  handler_.send_setup(connection.pipeline, channel);
  connection.pipeline.end_request({});
  flush_connection(connection);
}

void NodeClient::close_connection(Connection& connection) {
  Pool& pool = get_pool(connection.channel);
  std::deque<Request> in_flight;
  if (connection.is_set_up) {
    in_flight = connection.pipeline.get_requests_in_flight();
    --pool.set_up_count;
    std::erase(pool.available, &connection);
  }
  --pool.open_count;
  connections_.erase(connections_.find(connection.id));
  for (const Request& request : in_flight) {
    if (request.is_write()) --write_in_flight_count_;
    handler_.handle_reply(request, SqlResult::make_broken_connection(), 0);
  }
  if (pool.set_up_count == 0) {
    for (const Request& request : std::exchange(pool.queued, {})) handler_.handle_unsent(request);
  }
}

void NodeClient::close_silent_connections(Micros elapsed_time) {
  for (auto next = connections_.begin(); next != connections_.end();) {
    Connection& connection = next++->second;
    if (!connection.pipeline.get_requests_in_flight().empty()) connection.silent_time += elapsed_time;
    if (connection.silent_time > kReplyTimeout) close_connection(connection);
  }
}

void NodeClient::close_all_connections() {
  for (Pool& pool : pools_) pool.available.clear();
  for (auto next = connections_.begin(); next != connections_.end();) close_connection(next++->second);
}

}  // namespace quorate::bench
