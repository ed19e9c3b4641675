// Carries commands from another terminal to `quorate dev`. The socket has an abstract address, so it leaves
// no file behind. Both ends refuse a peer that runs as another user.
#pragma once

#include <functional>
#include <string>

#include "base/descriptor.h"

namespace quorate::dev {

class ControlListener {
 public:
  // Throws std::runtime_error if this user already runs `instance`.
  explicit ControlListener(const std::string& instance);

  // Waits for one command, and replies with the result or the exception of `run_command`.
  void serve_command(const std::function<std::string(const std::string&)>& run_command) const;

 private:
  Descriptor socket_;
};

// Returns the command's output. Throws std::runtime_error with its error.
std::string send_control_command(const std::string& instance, const std::string& line);

}  // namespace quorate::dev
