#include "pgwire/server/connection.h"

#include <boost/asio/ip/tcp.hpp>

#include "pgwire/server/io_loop.h"

namespace quorate::pgwire {
namespace {

// Closing a socket with unread input resets it, which can destroy replies that are still in transit. So
// input is discarded until the client closes its side, for at most this long.
constexpr std::chrono::milliseconds kLingerTimeout{500};

}  // namespace

Connection::Connection(IoLoop& loop, AdmittedClient client)
    : loop_(loop),
      process_id_(client.identity.cancel_key.process_id),
      count_reference_(std::move(client.count_reference)),
      descriptor_(std::move(client.descriptor)),
      socket_(std::move(client.socket)),
      session_(loop.get_resources(), std::move(client.identity), [this] { schedule_update(); }) {}

sql::SessionActivity Connection::describe_activity() const {
  sql::SessionActivity activity = session_.describe_activity();
  boost::asio::ip::tcp::endpoint endpoint;
  auto size = static_cast<socklen_t>(endpoint.capacity());
  if (getpeername(descriptor_.get_number(), endpoint.data(), &size) == 0) {
    activity.client_address = endpoint.address().to_string();
    activity.client_port = endpoint.port();
  }
  return activity;
}

void Connection::schedule_update() {
  if (!std::exchange(is_update_scheduled_, true)) loop_.schedule_update(process_id_);
}

void Connection::run_scheduled_update() {
  is_update_scheduled_ = false;
  if (socket_.has_buffered_input() && needs_input()) return read_input();
  update();
}

void Connection::handle_events(uint32_t events) {
  if ((events & EPOLLOUT) != 0) is_waiting_for_writability_ = false;
  if (has_input_ended_) return update();
  if ((events & (EPOLLRDHUP | EPOLLHUP | EPOLLERR)) != 0) return end_input();
  if ((events & EPOLLIN) != 0) return read_input();
  update();
}

void Connection::update() {
  // Sending makes room for more replies, which may let the session read more messages.
  session_.make_progress();
  while (!is_waiting_for_writability_ && !session_.get_output().empty()) {
    if (!send_output()) {
      if (!has_input_ended_) return end_input();
      session_.discard_output();
    }
    session_.make_progress();
  }
  if (session_.is_finished() && session_.get_output().empty()) {
    if (has_input_ended_) return close();
    if (!close_deadline_) start_closing();
  }
  if (socket_.has_buffered_input() && needs_input()) schedule_update();
  update_events();
  // A deadline that moves later leaves the timer as it is, which keeps timers off the path of a statement.
  if (const TimePoint deadline = get_deadline(); deadline < timer_expiry_) set_timer(deadline);
}

// Returns false if the connection has ended.
bool Connection::send_output() {
  const std::optional<size_t> byte_count = socket_.write_some(session_.get_output());
  if (!byte_count) return false;
  if (*byte_count == 0) {
    is_waiting_for_writability_ = true;
    write_deadline_ = std::min(write_deadline_, Clock::now() + session_.get_unread_reply_timeout());
  } else {
    write_deadline_ = TimePoint::max();
    session_.consume_output(*byte_count);
  }
  return true;
}

// Reads once, so that a deep pipeline does not keep the loop from its other connections.
void Connection::read_input() {
  const std::span<char> buffer = loop_.get_read_buffer();
  const std::optional<size_t> byte_count = socket_.read_some(buffer);
  if (!byte_count) return end_input();
  if (*byte_count != 0 && !close_deadline_) session_.receive_input({buffer.data(), *byte_count});
  update();
}

// The client sends no more, so the rest of its input is in the socket's bounded buffer. As in PostgreSQL, the
// commands before a Terminate still run, and their replies are discarded if they cannot be sent.
void Connection::end_input() {
  const std::span<char> buffer = loop_.get_read_buffer();
  while (const size_t byte_count = socket_.read_some(buffer).value_or(0))
    session_.receive_input({buffer.data(), byte_count});
  if (close_deadline_ || !session_.must_finish_commands()) return close();
  has_input_ended_ = true;
  is_waiting_for_writability_ = false;
  schedule_update();
}

void Connection::start_closing() {
  socket_.finish_sending();
  close_deadline_ = Clock::now() + kLingerTimeout;
}

void Connection::update_events() {
  // A hang-up cannot be masked, so it must not be reported again and again.
  uint32_t events = has_input_ended_ ? EPOLLET : EPOLLRDHUP;
  if (needs_input()) events |= EPOLLIN;
  if (is_waiting_for_writability_) events |= EPOLLOUT;
  if (std::exchange(watched_events_, events) != events) {
    loop_.get_poller().set_events(descriptor_.get_number(), process_id_, events);
  }
}

TimePoint Connection::get_deadline() const {
  return close_deadline_.value_or(std::min(write_deadline_, session_.get_idle_deadline()));
}

void Connection::set_timer(TimePoint expiry) {
  loop_.move_timer(process_id_, std::exchange(timer_expiry_, expiry), expiry);
}

void Connection::handle_timer() {
  timer_expiry_ = TimePoint::max();
  const TimePoint now = Clock::now();
  if (now >= close_deadline_.value_or(write_deadline_)) return close();
  session_.check_idle_transaction(now);
  update();
}

void Connection::close() {
  is_closed_ = true;
  set_timer(TimePoint::max());
  session_.handle_disconnection();
}

}  // namespace quorate::pgwire
