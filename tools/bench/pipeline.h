#pragma once

#include <absl/functional/function_ref.h>

#include <deque>
#include <span>

#include "tools/bench/request.h"
#include "tools/bench/server_connection.h"
#include "tools/bench/sql_result.h"

namespace quorate::bench {

// Pipelined requests on one connection, in the extended query protocol. A request is one or more statements
// and a Sync. Nothing is sent before flush_output. A failure of the connection marks the pipeline broken. Not
// thread-safe.
class Pipeline {
 public:
  explicit Pipeline(ServerConnection connection) : connection_(std::move(connection)) {}

  void prepare_statement(std::string_view name, std::string_view statement,
                         std::span<const uint32_t> parameter_type_ids);
  void send_prepared(std::string_view name, std::span<const std::string_view> parameters);
  void send_statement(std::string_view statement);
  void end_request(const Request& request);

  // Returns false if output remains, to be flushed when the socket is writable.
  bool flush_output();
  // Reads the socket. Calls `on_reply` for each completed request, with its statements' rows or its error.
  void receive_replies(absl::FunctionRef<void(const Request&, const SqlResult&)> on_reply);

  bool is_broken() const { return is_broken_; }
  bool is_in_block() const { return is_in_block_; }  // After the last reply.
  int get_socket() const { return connection_.get_socket(); }
  const std::deque<Request>& get_requests_in_flight() const { return in_flight_; }
  // The last quorate.commit_index that the server reported, or 0.
  uint64_t get_commit_index() const { return commit_index_; }

 private:
  void read_parameter_status(std::string_view body);

  ServerConnection connection_;
  bool is_broken_ = false;
  bool is_in_block_ = false;
  std::deque<Request> in_flight_;
  SqlResult reply_;  // Of in_flight_.front(), so far.
  uint64_t commit_index_ = 0;
};

}  // namespace quorate::bench
