#pragma once

#include <absl/container/node_hash_map.h>

#include <array>
#include <deque>

#include "tools/bench/connector.h"
#include "tools/bench/pipeline.h"

namespace quorate::bench {

struct PoolOptions {
  size_t connection_count = 0;
  size_t max_depth = 1;               // Requests in flight on one connection.
  bool is_last_in_first_out = false;  // Otherwise the connections take turns.
};
using PoolOptionsByChannel = std::array<PoolOptions, kChannelCount>;

// One generator thread's connections to one node: a pool for each channel. A connection is used only after
// its setup request, which ends in a linearizable read, has succeeded. So a node that is down, cut off or
// catching up has no usable connection. Not thread-safe.
class NodeClient {
 public:
  // Its methods may call submit_request, and no other method that changes a NodeClient.
  class Handler {
   public:
    virtual ~Handler() = default;
    virtual void send_setup(Pipeline& pipeline, Channel channel) = 0;
    // Sends the statements of `request`, or returns false to drop it.
    virtual bool send_request(Pipeline& pipeline, const Request& request) = 0;
    // Sends the next step of a request that has left a transaction block open, and returns it.
    virtual Request continue_block(Pipeline& pipeline, Request request, const SqlResult& reply) = 0;
    // An error without a SQLSTATE stands for a broken connection.
    virtual void handle_reply(const Request& request, const SqlResult& reply, uint64_t commit_index) = 0;
    // `request` was not sent, and its pool has lost all connections.
    virtual void handle_unsent(const Request& request) = 0;
  };

  // The user data of an epoll event. It is not a pointer, because a closed socket stays in the epoll set
  // while a child process that has not yet called exec shares it.
  struct EventKey {
    uint32_t node_index;
    uint32_t connection_id;
  };

  NodeClient(const Topology& topology, const NodeConfig& node, uint32_t node_index,
             const PoolOptionsByChannel& pool_options, int epoll_descriptor, Handler& handler);

  bool is_usable(Channel channel) const { return get_pool(channel).set_up_count > 0; }
  bool has_spare_capacity(Channel channel) const;
  bool has_writes_in_flight() const { return write_in_flight_count_ > 0; }
  size_t count_missing_connections() const;
  std::string get_last_error() const;

  // Queues `request` for the next send_queued_requests. Its channel must be usable.
  void submit_request(const Request& request) { get_pool(request.channel).queued.push_back(request); }
  void send_queued_requests();
  void handle_event(uint32_t connection_id);
  // Adopts the connections that have been opened, and asks for those still missing.
  void fill_pools(Micros now);
  void close_all_connections();
  // Closes the connections that owe replies and have long sent none, such as half-open ones. `elapsed_time`
  // counts from the previous call.
  void close_silent_connections(Micros elapsed_time);

 private:
  struct Connection {
    uint32_t id;
    Channel channel;
    Pipeline pipeline;
    bool is_set_up = false;
    bool waits_for_writable = false;
    Micros silent_time = 0;  // With requests in flight and no reply.
  };
  struct Pool {
    PoolOptions options;
    size_t open_count = 0;
    size_t set_up_count = 0;
    std::deque<Connection*> available;  // Those set up and below max_depth, least recently used first.
    std::deque<Request> queued;
  };

  Pool& get_pool(Channel channel) { return pools_[static_cast<size_t>(channel)]; }
  const Pool& get_pool(Channel channel) const { return pools_[static_cast<size_t>(channel)]; }
  void adopt_connection(ServerConnection opened);
  void send_batch(Pool& pool, Connection& connection);
  void flush_connection(Connection& connection);
  void watch_connection(Connection& connection, int operation) const;
  void close_connection(Connection& connection);

  uint32_t node_index_;
  int epoll_descriptor_;
  Handler& handler_;
  absl::node_hash_map<uint32_t, Connection> connections_;  // By ID.
  uint32_t next_connection_id_ = 0;
  std::array<Pool, kChannelCount> pools_;
  size_t write_in_flight_count_ = 0;
  bool has_setup_failed_ = false;
  std::string last_setup_error_;
  Micros next_fill_time_ = 0;
  Connector connector_;
};

}  // namespace quorate::bench
