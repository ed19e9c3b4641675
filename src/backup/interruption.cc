#include "backup/interruption.h"

#include <atomic>
#include <csignal>
#include <exception>

namespace quorate::backup {
namespace {

std::atomic<bool> has_received_signal = false;

class Interruption : public std::exception {
 public:
  const char* what() const noexcept override { return "interrupted by a signal"; }
};

}  // namespace

void catch_termination_signals() {
  struct sigaction action{};
  action.sa_handler = [](int) { has_received_signal = true; };
  action.sa_flags = static_cast<int>(SA_RESTART | SA_RESETHAND);
  for (const int signal_number : {SIGINT, SIGTERM}) sigaction(signal_number, &action, nullptr);
}

bool is_interrupted() {
  return has_received_signal;
}

void throw_if_interrupted() {
  if (is_interrupted()) throw Interruption();
}

}  // namespace quorate::backup
