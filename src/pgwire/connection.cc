#include "pgwire/connection.h"

#include "pgwire/io_thread.h"

namespace quorate::pgwire {
namespace {

// Closing a socket with unread input resets it, which can destroy replies that are still in transit. So
// input is discarded until the client closes its side, for at most this long.
constexpr std::chrono::milliseconds kLingerTimeout{500};

}  // namespace

Connection::Connection(IoThread& thread, AdmittedClient client)
    : thread_(thread),
      count_reference_(std::move(client.count_reference)),
      socket_(std::move(client.socket)),
      timer_(thread.get_io_context()),
      session_(thread.get_resources(), std::move(client.identity), [this] { schedule_update(); }) {}

auto Connection::make_handler(void (Connection::*method)()) {
  return [connection = weak_from_this(), method](const boost::system::error_code& error = {}) {
    const std::shared_ptr<Connection> self = connection.lock();
    if (self && error != boost::asio::error::operation_aborted) std::invoke(method, self);
  };
}

void Connection::schedule_update() {
  if (!std::exchange(is_update_scheduled_, true)) thread_.schedule_update(shared_from_this());
}

void Connection::update() {
  is_update_scheduled_ = false;
  if (is_closed_) return;
  // Sending makes room for more replies, which may let the session read more messages.
  session_.advance();
  while (!is_waiting_for_writability_ && !session_.get_output().empty()) {
    if (!send_output()) return close();
    session_.advance();
  }
  if (session_.is_finished() && session_.get_output().empty() && !close_deadline_) start_closing();
  if (session_.can_accept_input() || close_deadline_) wait_for_input();
  update_timer();
}

// Returns false if the connection has ended.
bool Connection::send_output() {
  const std::optional<size_t> byte_count = socket_.write_some(session_.get_output());
  if (!byte_count) return false;
  if (*byte_count == 0) {
    is_waiting_for_writability_ = true;
    write_deadline_ = std::min(write_deadline_, Clock::now() + session_.get_unread_reply_timeout());
    socket_.get_tcp_socket().async_wait(TcpSocket::wait_write, make_handler(&Connection::handle_writability));
  } else {
    write_deadline_ = TimePoint::max();
    session_.consume_output(*byte_count);
  }
  return true;
}

void Connection::handle_writability() {
  is_waiting_for_writability_ = false;
  update();
}

void Connection::wait_for_input() {
  if (std::exchange(is_waiting_for_input_, true)) return;
  if (socket_.has_buffered_input()) {
    boost::asio::post(thread_.get_io_context(), make_handler(&Connection::read_input));
  } else {
    socket_.get_tcp_socket().async_wait(TcpSocket::wait_read, make_handler(&Connection::read_input));
  }
}

// Reads once, so that a deep pipeline does not keep the thread from its other connections.
void Connection::read_input() {
  is_waiting_for_input_ = false;
  const std::span<char> buffer = thread_.get_read_buffer();
  const std::optional<size_t> byte_count = socket_.read_some(buffer);
  if (!byte_count) return close();
  if (*byte_count != 0 && !close_deadline_) session_.receive({buffer.data(), *byte_count});
  update();
}

void Connection::start_closing() {
  socket_.finish_sending();
  close_deadline_ = Clock::now() + kLingerTimeout;
}

TimePoint Connection::get_deadline() const {
  return close_deadline_.value_or(std::min(write_deadline_, session_.get_idle_deadline()));
}

// A deadline that moves later leaves the timer as it is, which keeps timers off the path of a statement.
void Connection::update_timer() {
  const TimePoint deadline = get_deadline();
  if (deadline >= timer_expiry_) return;
  timer_expiry_ = deadline;
  timer_.expires_at(deadline);
  timer_.async_wait(make_handler(&Connection::handle_timer));
}

void Connection::handle_timer() {
  timer_expiry_ = TimePoint::max();
  const TimePoint now = Clock::now();
  if (now >= close_deadline_.value_or(write_deadline_)) return close();
  if (now >= session_.get_idle_deadline()) {
    session_.terminate({sqlstate::kIdleInTransactionSessionTimeout,
                        "terminating connection due to idle-in-transaction timeout"});
  }
  update();
}

void Connection::close() {
  if (std::exchange(is_closed_, true)) return;
  session_.handle_disconnection();
  thread_.remove_connection(session_.get_cancel_key().process_id);
}

}  // namespace quorate::pgwire
