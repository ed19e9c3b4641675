#pragma once

#include <cstddef>
#include <utility>

namespace quorate::sql {

// The execution that calls a function on this thread, for as long as the object exists. Without one, the
// static methods do nothing.
class CallHost {
 public:
  CallHost(const CallHost&) = delete;

  // Call before allocating much more memory than the arguments take. Throws bad_alloc if the execution's
  // working memory has no room for `byte_count`.
  static void reserve_memory(size_t byte_count) {
    if (current_host != nullptr) current_host->reserve_bytes(byte_count);
  }

 protected:
  CallHost() : previous_host_(std::exchange(current_host, this)) {}
  ~CallHost() { current_host = previous_host_; }

 private:
  virtual void reserve_bytes(size_t byte_count) = 0;

  static inline constinit thread_local CallHost* current_host = nullptr;
  CallHost* const previous_host_;
};

}  // namespace quorate::sql
