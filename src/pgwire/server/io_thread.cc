#include "pgwire/server/io_thread.h"

#include "base/thread.h"

namespace quorate::pgwire {

IoThread::IoThread(std::string thread_name, SessionResources resources) : resources_(std::move(resources)) {
  resources_.mailbox = std::make_shared<CallbackMailbox>([this] { poller_.wake(); });
  thread_ = start_thread(std::move(thread_name), [this] { run_event_loop(); });
}

IoThread::~IoThread() {
  resources_.mailbox->post([this] { is_exiting_ = true; });
  thread_.join();
  resources_.mailbox->close();
}

void IoThread::add_client(AdmittedClient client) {
  resources_.mailbox->post([this, client = std::move(client)]() mutable {
    const uint32_t process_id = client.identity.cancel_key.process_id;
    // Process IDs wrap around after 2^31 logins. A client that meets one still in use has to reconnect.
    if (connections_.contains(process_id)) return;
    if (!poller_.add_descriptor(client.descriptor.get_number(), process_id, Connection::kInitialEvents))
      return;
    Connection& connection =
        *(connections_[process_id] = std::make_unique<Connection>(*this, std::move(client)));
    if (is_stopping_) connection.get_session().end_with_error(make_shutdown_error());
    connection.schedule_update();
  });
}

void IoThread::cancel(CancelKey key) {
  resources_.mailbox->post([this, key] {
    const auto entry = connections_.find(key.process_id);
    if (entry == connections_.end()) return;
    Session& session = entry->second->get_session();
    if (session.get_cancel_key() == key) session.cancel();
  });
}

void IoThread::stop() {
  resources_.mailbox->post([this] {
    is_stopping_ = true;
    for (const auto& [process_id, connection] : connections_) {
      connection->get_session().end_with_error(make_shutdown_error());
      connection->schedule_update();
    }
  });
}

void IoThread::move_timer(uint32_t process_id, TimePoint old_expiry, TimePoint new_expiry) {
  timers_.erase({old_expiry, process_id});
  if (new_expiry != TimePoint::max()) timers_.emplace(new_expiry, process_id);
}

template <typename... Arguments>
void IoThread::call_connection(uint32_t process_id, void (Connection::*method)(Arguments...),
                               Arguments... arguments) {
  const auto entry = connections_.find(process_id);
  if (entry == connections_.end()) return;
  std::invoke(method, entry->second, arguments...);
  if (entry->second->is_closed()) connections_.erase(entry);
}

void IoThread::run_event_loop() {
  std::vector<uint32_t> process_ids;
  while (!is_exiting_) {
    TimePoint deadline = timers_.empty() ? TimePoint::max() : timers_.begin()->first;
    if (!scheduled_process_ids_.empty()) deadline = {};
    for (const epoll_event& event : poller_.wait_for_events(deadline)) {
      if (event.data.u64 == Poller::kWakeKey) {
        resources_.mailbox->run_tasks();
      } else {
        call_connection(event.data.u64, &Connection::handle_events, uint32_t{event.events});
      }
    }
    process_ids.swap(scheduled_process_ids_);  // An update may schedule another.
    for (const uint32_t process_id : process_ids)
      call_connection(process_id, &Connection::run_scheduled_update);
    process_ids.clear();
    expire_timers();
  }
}

void IoThread::expire_timers() {
  if (timers_.empty()) return;
  for (const TimePoint now = Clock::now(); !timers_.empty() && timers_.begin()->first <= now;) {
    call_connection(timers_.extract(timers_.begin()).value().second, &Connection::handle_timer);
  }
}

}  // namespace quorate::pgwire
