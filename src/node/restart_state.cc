#include "node/restart_state.h"

#include <unistd.h>

#include <boost/algorithm/hex.hpp>
#include <cstdlib>

#include "base/codec.h"

namespace quorate::node {
namespace {

constexpr std::string_view kRestartStateName = "RESTART_STATE";
constexpr std::string_view kFailureHistoryName = "FAILURE_HISTORY";

// The process ID keeps a copy of the environment from applying to another process.
std::string get_variable_name(std::string_view name) {
  return fmt::format("QUORATE_{}_{}", name, getpid());
}

template <typename Value>
void export_value(std::string_view name, const Value& value) {
  setenv(get_variable_name(name).c_str(), boost::algorithm::hex(encode(value)).c_str(), /*replace=*/1);
}

template <typename Value>
std::optional<Value> import_value(std::string_view name) {
  const char* text = std::getenv(get_variable_name(name).c_str());
  if (text == nullptr) return std::nullopt;
  return decode<Value>(boost::algorithm::unhex(std::string(text)));
}

// Read before main, since getenv must not overlap another thread's setenv.
const FailureHistory kFailureHistory =
    import_value<FailureHistory>(kFailureHistoryName).value_or(FailureHistory());

}  // namespace

void export_restart_state(const consensus::RestartState& state) {
  export_value(kRestartStateName, state);
}

std::optional<consensus::RestartState> take_restart_state() {
  const auto state = import_value<consensus::RestartState>(kRestartStateName);
  unsetenv(get_variable_name(kRestartStateName).c_str());
  return state;
}

void export_failure_history(const FailureHistory& history) {
  export_value(kFailureHistoryName, history);
}

const FailureHistory& get_failure_history() {
  return kFailureHistory;
}

}  // namespace quorate::node
