#pragma once

#include <bit>
#include <cstddef>
#include <utility>

namespace quorate::sql {

// Gives the translator and the functions access to the limits of this thread's execution, for as long as the
// object exists. Without one, the static methods do nothing.
class ExecutionHost {
 public:
  ExecutionHost(const ExecutionHost&) = delete;

  // Call before allocating much more memory than the input takes. Throws bad_alloc if the execution's working
  // memory has no room for `byte_count`.
  static void reserve_memory(size_t byte_count) {
    if (current_host != nullptr) current_host->reserve_bytes(byte_count);
  }
  // Likewise for a container that has grown to `byte_count`, and that doubles its capacity.
  static void reserve_growth(size_t byte_count) { reserve_memory(std::bit_ceil(byte_count)); }
  // Call every few milliseconds of a long loop. Throws, but no SqlException, if the execution must stop.
  static void check_interrupt() {
    if (current_host != nullptr) current_host->poll_interrupt();
  }

 protected:
  ExecutionHost() : previous_host_(std::exchange(current_host, this)) {}
  ~ExecutionHost() { current_host = previous_host_; }

 private:
  virtual void reserve_bytes(size_t byte_count) = 0;
  virtual void poll_interrupt() = 0;

  static inline constinit thread_local ExecutionHost* current_host = nullptr;
  ExecutionHost* const previous_host_;
};

}  // namespace quorate::sql
