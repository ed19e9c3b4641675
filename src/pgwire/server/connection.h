#pragma once

#include <sys/epoll.h>

#include "base/descriptor.h"
#include "pgwire/server/client_socket.h"
#include "pgwire/server/connection_count.h"
#include "pgwire/session/session.h"

namespace quorate::pgwire {

class IoLoop;

// A client that has logged in.
struct AdmittedClient {
  Descriptor descriptor;  // Of `socket`.
  ClientSocket socket;
  ClientIdentity identity;
  ConnectionCount::Reference count_reference;
};

// Moves bytes between a socket and its Session, and enforces the timeouts. It belongs to one IoLoop, which
// destroys it once it is closed.
class Connection {
 public:
  // What the loop's Poller must watch for when the connection is constructed.
  static constexpr uint32_t kInitialEvents = EPOLLIN | EPOLLRDHUP;

  Connection(IoLoop& loop, AdmittedClient client);

  Session& get_session() { return session_; }
  sql::SessionActivity describe_activity() const;
  bool is_closed() const { return is_closed_; }

  // Has the loop call run_scheduled_update after the current events, so that their results share one write.
  void schedule_update();
  void run_scheduled_update();
  void handle_events(uint32_t events);
  void handle_timer();

 private:
  // Advances the session, sends its output, and waits for what it needs next.
  void update();
  bool send_output();
  bool needs_input() const { return !has_input_ended_ && (session_.can_accept_input() || close_deadline_); }
  void read_input();
  void end_input();
  void start_closing();
  void update_events();
  TimePoint get_deadline() const;
  void set_timer(TimePoint expiry);
  void close();

  IoLoop& loop_;
  const uint32_t process_id_;
  ConnectionCount::Reference count_reference_;
  Descriptor descriptor_;
  ClientSocket socket_;
  uint32_t watched_events_ = kInitialEvents;
  TimePoint timer_expiry_ = TimePoint::max();
  TimePoint write_deadline_ = TimePoint::max();
  std::optional<TimePoint> close_deadline_;  // Set once everything has been sent.
  bool is_update_scheduled_ = false;
  bool is_waiting_for_writability_ = false;
  bool has_input_ended_ = false;
  bool is_closed_ = false;
  Session session_;
};

}  // namespace quorate::pgwire
