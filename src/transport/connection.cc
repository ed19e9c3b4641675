#include "transport/connection.h"

#include <openssl/err.h>

#include <bit>
#include <boost/asio/post.hpp>
#include <boost/asio/ssl/error.hpp>

#include "base/check.h"
#include "base/codec.h"
#include "transport/tcp_tuning.h"
#include "transport/tls_context.h"

namespace quorate::transport {
namespace {

namespace asio = boost::asio;
using boost::system::error_code;

constexpr auto kStallDuration = std::chrono::milliseconds(200);
// A replacement would start a large message again from its first byte, so that it might never cross a link
// that flaps. TCP resumes within about twice an outage's duration, and a longer outage causes an election.
constexpr auto kLargeMessageStallDuration = std::chrono::seconds(2);
// The sum is the time in which the cumulative acknowledgement must advance.
constexpr auto kAcknowledgementTimeout = std::chrono::seconds(1);
constexpr int kAcknowledgementRoundTripCount = 4;
// More than either is a backlog. The second is 160 Mbit/s between two samples.
constexpr size_t kMaxUnsentBytes = 32 * kKiB;
constexpr size_t kMaxUnsampledBytes = kMiB;
constexpr size_t kMaxSegmentLimitBytes = 1024;  // The base size of RFC 4821, section 7.2, and of Linux.
constexpr size_t kMinSegmentLimitBytes = 88;    // The minimum of TCP_MAXSEG. A heartbeat is larger.
// Exceeds a handshake and a hello by more than kMaxSegmentLimitBytes.
constexpr size_t kSegmentProbeBytes = 3 * kKiB;
// Then other handlers run.
constexpr int kMaxRecordsPerStep = 4;

// SSL_get_error needs the thread's error queue to be empty before the call. Clearing an empty one is slow.
void clear_tls_errors() {
  if (ERR_peek_error() != 0) ERR_clear_error();
}

}  // namespace

Connection::Connection(Socket socket, const Endpoint& remote_endpoint, asio::ssl::context& tls_context,
                       ConnectionObserver& observer)
    : socket_(std::move(socket)),
      tls_(SSL_new(tls_context.native_handle()), SSL_free),
      remote_endpoint_(remote_endpoint),
      observer_(&observer) {
  QUORATE_CHECK(tls_ != nullptr);
  SSL_set_mode(tls_.get(), SSL_MODE_ENABLE_PARTIAL_WRITE);
  SSL_set_read_ahead(tls_.get(), 1);
  // Messages are framed, so a truncated stream is like any other broken connection.
  SSL_set_options(tls_.get(), SSL_OP_IGNORE_UNEXPECTED_EOF);
}

void Connection::start_as_client() {
  // No certificate is trusted, so this refuses a server that offers one instead of proving the key.
  SSL_set_verify(tls_.get(), SSL_VERIFY_PEER, nullptr);
  SSL_set_connect_state(tls_.get());
  socket_.async_connect(remote_endpoint_, [self = shared_from_this()](const error_code& error) {
    if (self->check_result(error)) self->start_handshake();
  });
}

void Connection::start_as_server() {
  SSL_set_accept_state(tls_.get());
  post_step(&Connection::start_handshake);
}

void Connection::close() {
  observer_ = nullptr;
  redundant_path_.reset();
  // A reset discards what the kernel has queued, which would compete with the replacement connection.
  error_code error;
  if (last_progress_time_ + kStallDuration < Clock::now()) {
    std::ignore = socket_.set_option(Socket::linger(true, 0), error);
  }
  std::ignore = socket_.close(error);
}

void Connection::open_redundant_path(std::shared_ptr<DatagramSocket> socket) {
  redundant_path_.emplace(std::move(socket), *tls_, [this](const Datagram& datagram) {
    shared_from_this()->receive_datagram(datagram);
  });
}

bool Connection::has_backlog() const {
  return get_queued_bytes() + sample_.unsent_bytes > kMaxUnsentBytes || sample_.silence > Duration() ||
         written_offset_ - sampled_offset_ > kMaxUnsampledBytes;
}

bool Connection::has_client_proved_secret() const {
  return has_proved_secret(*tls_);
}

bool Connection::is_sending_large_message() const {
  const uint64_t pending_bytes = get_queued_bytes() + sample_.unsent_bytes + sample_.unacknowledged_bytes;
  return large_message_end_offset_ > 0 && get_queue_end_offset() - large_message_end_offset_ < pending_bytes;
}

bool Connection::poll_stall(TimePoint now) {
  sampled_offset_ = written_offset_;
  // Most connections are idle, and need no system call.
  is_sample_current_ =
      std::exchange(has_written_since_sample_, false) || !sample_.is_idle || !is_authenticated_;
  const uint64_t acknowledged_bytes = sample_.acknowledged_bytes;
  if (is_sample_current_) sample_ = sample_connection(socket_.native_handle());
  has_acknowledged_more_ = sample_.acknowledged_bytes != acknowledged_bytes;
  if (sample_.is_idle || !sample_.is_peer_window_open || has_acknowledged_more_) {
    unacknowledged_since_.reset();
  } else if (!unacknowledged_since_) {
    unacknowledged_since_ = now;
  }
  // One sample could fall within the repair of a single lost packet on an idle connection.
  const bool is_silent = sample_.silence >= kStallDuration / 4;
  // While a large segment is lost again and again, small packets can keep the connection from being silent.
  const bool is_blocked = now - unacknowledged_since_.value_or(now) >
                          kAcknowledgementTimeout + kAcknowledgementRoundTripCount * sample_.round_trip;
  if (!is_silent && !is_blocked) last_progress_time_ = now;
  const bool has_large_message =
      is_sending_large_message() || receive_buffer_.get_incomplete_message_bytes() >= kLargeMessageBytes;
  return now - last_progress_time_ >= (has_large_message ? kLargeMessageStallDuration : kStallDuration);
}

void Connection::tune_for_latency(TimePoint now, uint16_t peer_port) {
  if (!is_sample_current_) return;
  if (redundant_path_) redundant_path_->add_sample(sample_, {remote_endpoint_.address(), peer_port}, now);
  // A restart adopts the socket's minimum, which lasts 300 s, whereas BBR renews its own after 10 s.
  if (sample_.has_outdated_minimum()) return;
  const Duration interval =
      sample_.has_queue() ? kCongestionControlRestartInterval : kUnqueuedRestartInterval;
  if (now - congestion_control_start_time_ < interval) return;
  congestion_control_start_time_ = now;
  restart_congestion_control(socket_.native_handle());
}

void Connection::prime_window(size_t bytes_per_second) {
  const size_t byte_count = primer_.take_padding_bytes(sample_, bytes_per_second);
  if (byte_count == 0) return;
  send_queue_.push_padding(byte_count);
  schedule_write();
}

void Connection::probe_segment_size() {
  if (sample_connection(socket_.native_handle()).segment_bytes > kMaxSegmentLimitBytes) return;
  send_queue_.push_padding(kSegmentProbeBytes);
  schedule_write();
}

size_t Connection::choose_next_segment_limit() const {
  if (sample_.segment_bytes > kMaxSegmentLimitBytes || sample_.acknowledged_bytes >= kSegmentProbeBytes)
    return kMaxSegmentLimitBytes;
  // Rounding up adds the TCP options, which the limit includes.
  return std::max(std::bit_ceil(sample_.segment_bytes) / 2, kMinSegmentLimitBytes);
}

void Connection::start_handshake() {
  is_connected_ = true;
  tune_socket(socket_.native_handle());
  error_code error;
  if (!check_result(socket_.native_non_blocking(true, error))) return;
  QUORATE_CHECK(SSL_set_fd(tls_.get(), socket_.native_handle()) == 1);
  continue_handshake();
}

void Connection::continue_handshake() {
  clear_tls_errors();
  if (const int result = SSL_do_handshake(tls_.get()); result != 1)
    return retry_or_fail(result, &Connection::continue_handshake);
  is_authenticated_ = true;
  post_step(&Connection::read_messages);
  observer_->handle_authentication(*this);
}

void Connection::read_messages() {
  for (int record_count = 0; record_count < kMaxRecordsPerStep; ++record_count) {
    size_t byte_count = 0;
    clear_tls_errors();
    if (SSL_read_ex(tls_.get(), record_.data(), record_.size(), &byte_count) != 1)
      return retry_or_fail(0, &Connection::read_messages);
    const size_t known_bytes = std::min(delivered_offset_ - read_offset_, byte_count);
    read_offset_ += byte_count;
    deliver_bytes(std::string_view(record_.data(), byte_count).substr(known_bytes));
    deliver_copied_bytes();
    if (observer_ == nullptr) return;
    // The wait ends at once if the socket holds more.
    if (SSL_has_pending(tls_.get()) == 0)
      return wait_for_socket(Socket::wait_read, &Connection::read_messages);
  }
  post_step(&Connection::read_messages);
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
      observer_->handle_message(*this, *message, receive_buffer_.get_attachments());
    }
  } catch (const DecodeError& error) {
    report_failure(error.what(), true);
  }
}

void Connection::schedule_write() {
  if (!std::exchange(is_writing_, true)) post_step(&Connection::write_chunks);
}

// The caller of send_now expects no call of the observer, so write_chunks meets a failure again.
void Connection::write_small_queue() {
  if (observer_ != nullptr && get_queued_bytes() <= SSL3_RT_MAX_PLAIN_LENGTH && start_next_chunk() &&
      write_record() && unwritten_.empty() && !start_next_chunk()) {
    is_writing_ = false;
  } else {
    post_step(&Connection::write_chunks);
  }
}

void Connection::write_chunks() {
  for (int record_count = 0; record_count < kMaxRecordsPerStep; ++record_count) {
    is_writing_ = !unwritten_.empty() || start_next_chunk();
    if (!is_writing_) return;
    if (!write_record()) return retry_or_fail(0, &Connection::write_chunks);
  }
  post_step(&Connection::write_chunks);
}

bool Connection::write_record() {
  size_t byte_count = 0;
  clear_tls_errors();
  if (SSL_write_ex(tls_.get(), unwritten_.data(), unwritten_.size(), &byte_count) != 1) return false;
  unwritten_.remove_prefix(byte_count);
  has_written_since_sample_ = true;
  return true;
}

bool Connection::start_next_chunk() {
  unwritten_ = send_queue_.advance_chunk();
  if (unwritten_.empty()) return false;
  renew_key_if_due(unwritten_.size());
  if (redundant_path_) redundant_path_->send_copy(written_offset_, unwritten_);
  written_offset_ += unwritten_.size();
  return true;
}

void Connection::post_step(Step step) {
  asio::post(socket_.get_executor(), [self = shared_from_this(), step] {
    if (self->observer_ != nullptr) std::invoke(step, *self);
  });
}

void Connection::wait_for_socket(Socket::wait_type type, Step step) {
  socket_.async_wait(type, [self = shared_from_this(), step](const error_code& error) {
    if (self->check_result(error)) std::invoke(step, *self);
  });
}

void Connection::retry_or_fail(int result, Step step) {
  const int system_error = errno;
  switch (SSL_get_error(tls_.get(), result)) {
    case SSL_ERROR_WANT_READ:
      return wait_for_socket(Socket::wait_read, step);
    case SSL_ERROR_WANT_WRITE:
      return wait_for_socket(Socket::wait_write, step);
    case SSL_ERROR_SSL:
      check_result({static_cast<int>(ERR_get_error()), asio::error::get_ssl_category()});
      return;
    case SSL_ERROR_SYSCALL:
      return report_failure(std::generic_category().message(system_error), false);
    default:
      return report_failure("closed by the peer", false);
  }
}

void Connection::renew_key_if_due(size_t byte_count) {
  if (key_record_count_ >= kRecordsPerKey) {
    // It fails only on a connection that is already broken, which the write then reports.
    if (SSL_key_update(tls_.get(), SSL_KEY_UPDATE_NOT_REQUESTED) == 1) key_record_count_ = 0;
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
