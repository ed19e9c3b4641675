#include "tools/bench/connector.h"

#include <sys/resource.h>

#include "base/memory/mallctl.h"
#include "base/thread.h"
#include "tools/bench/sql_result.h"

namespace quorate::bench {
namespace {

// Logins must not delay the generator's sending. So the calling thread gets a lower priority, and a separate
// arena: in the shared one it would hold locks while it is preempted.
void isolate_login_thread() {
  constexpr int kNiceIncrement = 10;
  setpriority(PRIO_PROCESS, 0, getpriority(PRIO_PROCESS, 0) + kNiceIncrement);  // On Linux, of this thread.
  if (mallctl == nullptr) return;
  static const unsigned kArenaIndex = [] {
    unsigned index = 0;
    size_t size = sizeof index;
    mallctl("arenas.create", &index, &size, nullptr, 0);
    return index;
  }();
  unsigned arena_index = kArenaIndex;
  mallctl("thread.arena", nullptr, nullptr, &arena_index, sizeof arena_index);
}

}  // namespace

Connector::Connector(const Topology& topology, NodeConfig node, size_t thread_count)
    : topology_(topology), node_(std::move(node)) {
  for (size_t index = 0; index < thread_count; ++index) {
    threads_.push_back(start_thread("bench-connect", [this] { open_connections(); }));
  }
}

Connector::~Connector() {
  const std::lock_guard lock(mutex_);
  is_stopping_ = true;
  changed_.notify_all();
}

std::vector<ServerConnection> Connector::take_connections(size_t missing_count) {
  const std::lock_guard lock(mutex_);
  while (opened_.size() > missing_count) opened_.pop_back();
  missing_count_ = missing_count - opened_.size();
  if (missing_count_ > opening_count_) changed_.notify_all();
  return std::exchange(opened_, {});
}

std::string Connector::get_last_error() const {
  const std::lock_guard lock(mutex_);
  return last_error_;
}

void Connector::open_connections() {
  constexpr auto kRetryDelay = std::chrono::milliseconds(100);
  isolate_login_thread();
  std::unique_lock lock(mutex_);
  while (true) {
    changed_.wait(lock, [&] { return is_stopping_ || opened_.size() + opening_count_ < missing_count_; });
    if (is_stopping_) return;
    ++opening_count_;
    lock.unlock();
    try {
      ServerConnection connection = open_connection(topology_, node_);
      lock.lock();
      opened_.push_back(std::move(connection));
    } catch (const SqlError& error) {
      lock.lock();
      last_error_ = error.what();
      changed_.wait_for(lock, kRetryDelay, [&] { return is_stopping_; });
    }
    --opening_count_;
  }
}

}  // namespace quorate::bench
