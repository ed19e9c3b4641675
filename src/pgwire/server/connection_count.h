#pragma once

#include <condition_variable>
#include <memory>
#include <mutex>

#include "base/metrics.h"

namespace quorate::pgwire {

// Counts the open connections in one state. Thread-safe.
class ConnectionCount {
 public:
  struct Decrement {
    void operator()(ConnectionCount* count) const { count->add(-1); }
  };
  // Counts one connection for as long as it exists.
  using Reference = std::unique_ptr<ConnectionCount, Decrement>;

  explicit ConnectionCount(const std::string& state)
      : gauge_(metrics::get_gauge("quorate_client_connections", "Open SQL connections", {{"state", state}})) {
  }

  Reference acquire() {
    add(1);
    return Reference(this);
  }

  size_t get_value() {
    const std::lock_guard lock(mutex_);
    return value_;
  }

  void wait_until_zero(Duration timeout) {
    std::unique_lock lock(mutex_);
    is_zero_.wait_for(lock, timeout, [this] { return value_ == 0; });
  }

 private:
  void add(int delta) {
    const std::lock_guard lock(mutex_);
    value_ += delta;
    gauge_.Increment(delta);
    if (value_ == 0) is_zero_.notify_all();
  }

  prometheus::Gauge& gauge_;
  std::mutex mutex_;
  std::condition_variable is_zero_;
  size_t value_ = 0;
};

}  // namespace quorate::pgwire
