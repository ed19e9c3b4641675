// Ownership of file descriptors, and errors of system calls.
#pragma once

#include <unistd.h>

#include <cerrno>
#include <string>
#include <system_error>
#include <utility>

namespace quorate {

// Returns `result`, or throws std::system_error with errno if it is negative.
template <typename Result>
Result check_system_call(Result result, const std::string& operation) {
  if (result < 0) throw std::system_error(errno, std::generic_category(), operation);
  return result;
}

class Descriptor {
 public:
  Descriptor() = default;
  // Takes the result of a system call, and throws if `operation` failed.
  Descriptor(int number, const std::string& operation) : number_(check_system_call(number, operation)) {}
  Descriptor(Descriptor&& other) noexcept : number_(std::exchange(other.number_, -1)) {}
  Descriptor& operator=(Descriptor other) noexcept {
    std::swap(number_, other.number_);
    return *this;
  }
  ~Descriptor() {
    if (number_ >= 0) close(number_);
  }

  int get_number() const { return number_; }

 private:
  int number_ = -1;
};

}  // namespace quorate
