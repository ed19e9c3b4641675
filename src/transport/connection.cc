#include "transport/connection.h"

#include <boost/asio/post.hpp>
#include <boost/asio/write.hpp>

#include "base/codec.h"
#include "transport/tcp_tuning.h"

namespace quorate::transport {
namespace {

namespace asio = boost::asio;
using boost::system::error_code;

constexpr auto kStallDuration = std::chrono::milliseconds(200);

}  // namespace

Connection::Connection(Socket socket, const Endpoint& remote_endpoint, asio::ssl::context& tls_context,
                       ConnectionObserver& observer)
    : stream_(std::move(socket), tls_context), remote_endpoint_(remote_endpoint), observer_(&observer) {
  // Asio asks OpenSSL to free its buffers after each record.
  SSL_clear_mode(stream_.native_handle(), SSL_MODE_RELEASE_BUFFERS);
}

void Connection::start_as_client() {
  // No certificate is trusted, so this refuses a server that offers one instead of proving the key.
  stream_.set_verify_mode(asio::ssl::verify_peer);
  stream_.next_layer().async_connect(remote_endpoint_, [self = shared_from_this()](const error_code& error) {
    if (self->check_result(error)) self->start_handshake(asio::ssl::stream_base::client);
  });
}

void Connection::start_as_server() {
  start_handshake(asio::ssl::stream_base::server);
}

void Connection::close() {
  observer_ = nullptr;
  redundant_path_.reset();
  // A reset discards what the kernel has queued, which would compete with the replacement connection.
  error_code error;
  if (last_progress_time_ + kStallDuration < Clock::now()) {
    std::ignore = stream_.next_layer().set_option(Socket::linger(true, 0), error);
  }
  std::ignore = stream_.next_layer().close(error);
}

void Connection::open_redundant_path(std::shared_ptr<DatagramSocket> socket) {
  redundant_path_.emplace(std::move(socket), *stream_.native_handle(), [this](const Datagram& datagram) {
    shared_from_this()->receive_datagram(datagram);
  });
}

bool Connection::poll_stall(TimePoint now) {
  // Most connections are idle, and need no system call.
  is_sample_current_ =
      std::exchange(has_written_since_sample_, false) || !sample_.is_idle || !is_authenticated_;
  if (is_sample_current_) sample_ = sample_connection(stream_.next_layer().native_handle());
  // One sample could fall within the repair of a single lost packet on an idle connection.
  if (sample_.silence < kStallDuration / 4) last_progress_time_ = now;
  return now - last_progress_time_ >= kStallDuration;
}

void Connection::tune_for_latency(TimePoint now, uint16_t peer_port) {
  if (!is_sample_current_) return;
  if (redundant_path_) redundant_path_->add_sample(sample_, {remote_endpoint_.address(), peer_port}, now);
  const Duration interval =
      sample_.has_queue() ? kCongestionControlRestartInterval : kUnqueuedRestartInterval;
  if (now - congestion_control_start_time_ < interval) return;
  congestion_control_start_time_ = now;
  restart_congestion_control(stream_.next_layer().native_handle());
}

void Connection::prime_window(size_t bytes_per_second) {
  const size_t byte_count = primer_.take_padding_bytes(sample_, bytes_per_second);
  if (byte_count == 0) return;
  send_queue_.push_padding(byte_count);
  schedule_write();
}

void Connection::start_handshake(asio::ssl::stream_base::handshake_type role) {
  is_connected_ = true;
  tune_socket(stream_.next_layer().native_handle());
  stream_.async_handshake(role, [self = shared_from_this()](const error_code& error) {
    if (!self->check_result(error)) return;
    self->is_authenticated_ = true;
    self->read_messages();
    self->observer_->handle_authentication(*self);
  });
}

void Connection::read_messages() {
  stream_.async_read_some(
      asio::buffer(record_), [self = shared_from_this()](const error_code& error, size_t byte_count) {
        if (!self->check_result(error)) return;
        const size_t known_bytes = std::min(self->delivered_offset_ - self->read_offset_, byte_count);
        self->read_offset_ += byte_count;
        self->deliver_bytes(std::string_view(self->record_.data(), byte_count).substr(known_bytes));
        self->deliver_copied_bytes();
        if (self->observer_ != nullptr) self->read_messages();
      });
}

void Connection::receive_datagram(const Datagram& datagram) {
  if (redundant_path_) redundant_path_->add_datagram(datagram, delivered_offset_);
  deliver_copied_bytes();
}

void Connection::deliver_copied_bytes() {
  while (redundant_path_) {
    const std::string bytes = redundant_path_->take_bytes(delivered_offset_);
    if (bytes.empty()) return;
    deliver_bytes(bytes);
  }
}

void Connection::deliver_bytes(std::string_view bytes) {
  delivered_offset_ += bytes.size();
  try {
    while (observer_ != nullptr) {
      const std::optional<std::string_view> message = receive_buffer_.read_message(bytes);
      if (!message) return;
      observer_->handle_message(*this, *message);
    }
  } catch (const DecodeError& error) {
    report_failure(error.what(), true);
  }
}

void Connection::schedule_write() {
  if (std::exchange(is_writing_, true)) return;
  asio::post(stream_.get_executor(), [self = shared_from_this()] {
    if (self->observer_ != nullptr) self->write_next_chunk();
  });
}

void Connection::write_next_chunk() {
  const std::string_view chunk = send_queue_.advance_chunk();
  is_writing_ = !chunk.empty();
  if (!is_writing_) return;
  renew_key_if_due(chunk.size());
  // Other handlers run between the TLS records of a large chunk.
  asio::async_write(stream_, asio::buffer(chunk),
                    [self = shared_from_this()](const error_code& error, size_t) {
                      if (self->check_result(error)) self->write_next_chunk();
                    });
  if (redundant_path_) redundant_path_->send_copy(written_offset_, chunk);
  written_offset_ += chunk.size();
  has_written_since_sample_ = true;
}

void Connection::renew_key_if_due(size_t byte_count) {
  if (key_record_count_ >= kRecordsPerKey) {
    // It fails only on a connection that is already broken, which the write then reports.
    if (SSL_key_update(stream_.native_handle(), SSL_KEY_UPDATE_NOT_REQUESTED) == 1) key_record_count_ = 0;
  }
  key_record_count_ += 1 + byte_count / SSL3_RT_MAX_PLAIN_LENGTH;
}

bool Connection::check_result(const error_code& error) {
  if (!error) return observer_ != nullptr;
  if (!is_authenticated_ && error.category() == asio::error::get_ssl_category()) {
    report_failure(
        fmt::format("TLS handshake failed; check that the cluster name and secret are the same: {}",
                    error.message()),
        true);
  } else {
    report_failure(error.message(), false);
  }
  return false;
}

void Connection::report_failure(const std::string& reason, bool is_misconfigured) {
  ConnectionObserver* const observer = observer_;
  if (observer == nullptr) return;
  close();
  observer->handle_failure(*this, reason, is_misconfigured);
}

}  // namespace quorate::transport
