// One TLS connection that carries framed messages in both directions.
#pragma once

#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/ssl/context.hpp>
#include <memory>

#include "transport/datagram/redundant_path.h"
#include "transport/framing.h"
#include "transport/window_primer.h"

namespace quorate::transport {

// With the concrete executor type, Asio's handlers avoid type erasure.
using Socket = boost::asio::basic_stream_socket<boost::asio::ip::tcp, boost::asio::io_context::executor_type>;
using Endpoint = boost::asio::ip::tcp::endpoint;

class Connection;

// Never called from within a method of Connection, nor after its close.
class ConnectionObserver {
 public:
  // The other end has proved the cluster's secret.
  virtual void handle_authentication(Connection& /*connection*/) {}
  // A DecodeError fails the connection.
  virtual void handle_message(Connection& connection, std::string_view message, Attachments attachments) = 0;
  // The connection has closed. `is_misconfigured` is false for what a network fault or a restart causes.
  virtual void handle_failure(Connection& connection, const std::string& reason, bool is_misconfigured) = 0;

 protected:
  ~ConnectionObserver() = default;
};

// It calls OpenSSL on the socket itself. Asio's TLS stream would copy each record twice more, and call
// OpenSSL three times for each read.
class Connection : public std::enable_shared_from_this<Connection> {
 public:
  // The sending key is renewed after this many TLS records. RFC 8446, section 5.5 allows about 2^24.5.
  static constexpr size_t kRecordsPerKey = size_t{1} << 14;
  // From this size on, a message can take long enough to cross a link that starting it again matters.
  static constexpr size_t kLargeMessageBytes = 256 * kKiB;

  Connection(Socket socket, const Endpoint& remote_endpoint, boost::asio::ssl::context& tls_context,
             ConnectionObserver& observer);

  // Exactly one of these starts the connection. The client connects the socket first.
  void start_as_client();
  void start_as_server();
  void close();
  void set_observer(ConnectionObserver& observer) { observer_ = &observer; }

  // Requires authentication. Messages queued by one handler go out in one write.
  // `arguments` are those of SendQueue::push_message.
  template <typename... Arguments>
  void send(Arguments&&... arguments) {
    const size_t previous_bytes = get_queued_bytes();
    send_queue_.push_message(std::forward<Arguments>(arguments)...);
    if (get_queued_bytes() - previous_bytes >= kLargeMessageBytes)
      large_message_end_offset_ = get_queue_end_offset();
    schedule_write();
  }
  // Like send, but writes a small message before it returns, if nothing is queued ahead of it.
  template <typename... Arguments>
  void send_now(Arguments&&... arguments) {
    const bool was_writing = std::exchange(is_writing_, true);
    send(std::forward<Arguments>(arguments)...);
    if (!was_writing) write_small_queue();
  }

  const Endpoint& get_remote_endpoint() const { return remote_endpoint_; }
  TimePoint get_creation_time() const { return creation_time_; }
  bool is_connected() const { return is_connected_; }
  bool is_authenticated() const { return is_authenticated_; }
  // For an authenticated server: false if the client has only a backup key.
  bool has_client_proved_secret() const;
  size_t get_queued_bytes() const { return send_queue_.get_byte_count(); }
  // Whether bytes may be waiting here or in the kernel, for the link or for a retransmission.
  bool has_backlog() const;

  // Requires authentication. Takes the stream's bytes from datagrams too, if those arrive first.
  void open_redundant_path(std::shared_ptr<DatagramSocket> socket);

  // Call periodically. Returns whether the path has stopped delivering the stream.
  bool poll_stall(TimePoint now);
  // Call after poll_stall. Whether the peer is acknowledging the bytes up to the end of a large message.
  bool is_large_message_advancing() const { return has_acknowledged_more_ && is_sending_large_message(); }
  // Call after poll_stall on a connection with a redundant path. `peer_port` is the peer's listening port.
  void tune_for_latency(TimePoint now, uint16_t peer_port);
  // Call after poll_stall. Prepares an idle connection for a sudden load of `bytes_per_second`.
  void prime_window(size_t bytes_per_second);

  // Call after the hellos. If the segment size is limited, sends padding that fills some segments.
  void probe_segment_size();
  // Call after poll_stall. Returns the segment limit for the replacement of this stalled connection: half of
  // its own limit if it has not delivered the padding, and otherwise the highest limit.
  size_t choose_next_segment_limit() const;

 private:
  using Step = void (Connection::*)();

  // Returns the position in the stream after all queued bytes.
  uint64_t get_queue_end_offset() const { return send_queue_.get_total_byte_count(); }
  bool is_sending_large_message() const;

  void start_handshake();
  void continue_handshake();
  void read_messages();
  void receive_datagram(const Datagram& datagram);
  void deliver_copied_bytes();
  void deliver_bytes(std::string_view bytes);
  void schedule_write();
  void write_small_queue();
  void write_chunks();
  // Returns false if the socket is full or has failed.
  bool write_record();
  // Returns false if nothing is queued.
  bool start_next_chunk();
  // Call before each write of `byte_count` bytes, while no write is in progress.
  void renew_key_if_due(size_t byte_count);
  // These run `step` later, unless the connection has closed by then.
  void post_step(Step step);
  void wait_for_socket(Socket::wait_type type, Step step);
  // Call after an OpenSSL function has returned `result`, which is no success. Waits for the socket, or
  // fails.
  void retry_or_fail(int result, Step step);
  // Returns whether the connection is still open after an operation that ended with `error`.
  bool check_result(const boost::system::error_code& error);
  void report_failure(const std::string& reason, bool is_misconfigured);

  Socket socket_;
  const std::unique_ptr<SSL, decltype(&SSL_free)> tls_;
  const Endpoint remote_endpoint_;
  ConnectionObserver* observer_;  // Null once closed.
  const TimePoint creation_time_ = Clock::now();
  TimePoint last_progress_time_ = creation_time_;
  // Since when data could be sent, but the cumulative acknowledgement has not advanced.
  std::optional<TimePoint> unacknowledged_since_;
  TimePoint congestion_control_start_time_ = creation_time_;
  TcpSample sample_;  // The latest.
  bool has_written_since_sample_ = true;
  bool is_sample_current_ = false;
  bool has_acknowledged_more_ = false;  // Between the last two samples.
  bool is_connected_ = false;
  bool is_authenticated_ = false;
  bool is_writing_ = false;
  size_t key_record_count_ = 0;  // The TLS records that the current sending key has encrypted.
  WindowPrimer primer_;
  SendQueue send_queue_;
  std::string_view unwritten_;  // Of the current chunk.
  ReceiveBuffer receive_buffer_;
  std::array<char, SSL3_RT_MAX_PLAIN_LENGTH> record_{};
  std::optional<RedundantPath> redundant_path_;

  // Positions in the streams of plaintext.
  uint64_t written_offset_ = 0;
  uint64_t sampled_offset_ = 0;            // `written_offset_` at the last sample.
  uint64_t large_message_end_offset_ = 0;  // Of the last one that was queued.
  uint64_t read_offset_ = 0;
  uint64_t delivered_offset_ = 0;  // Past read_offset_ while datagrams are ahead of TCP.
};

// Closes its connection on destruction, so that the observer is never called after it.
class ConnectionHandle {
 public:
  ConnectionHandle() = default;
  explicit ConnectionHandle(std::shared_ptr<Connection> connection) : connection_(std::move(connection)) {}
  ConnectionHandle(ConnectionHandle&&) = default;
  ConnectionHandle& operator=(ConnectionHandle other) noexcept {
    connection_.swap(other.connection_);
    return *this;
  }
  ~ConnectionHandle() {
    if (connection_) connection_->close();
  }

  Connection* get() const { return connection_.get(); }
  Connection* operator->() const { return get(); }
  explicit operator bool() const { return connection_ != nullptr; }

 private:
  std::shared_ptr<Connection> connection_;
};

}  // namespace quorate::transport
