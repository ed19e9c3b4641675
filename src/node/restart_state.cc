#include "node/restart_state.h"

#include <unistd.h>

#include <boost/algorithm/hex.hpp>
#include <cstdlib>
#include <fstream>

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
const std::optional<FailureHistory> kInheritedHistory = import_value<FailureHistory>(kFailureHistoryName);
FailureHistory failure_history = kInheritedHistory.value_or(FailureHistory());

constexpr const char* kRunFileName = "running";

}  // namespace

std::string read_boot_id() {
  std::string boot_id;
  std::ifstream("/proc/sys/kernel/random/boot_id") >> boot_id;
  return boot_id;
}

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

void begin_run(const std::filesystem::path& data_directory) {
  const std::string boot_id = read_boot_id();  // Clock starts again with the machine.
  std::string stored_boot_id;
  FailureHistory stored;
  std::ifstream file(data_directory / kRunFileName);
  if (!kInheritedHistory &&
      file >> stored_boot_id >> stored.failure_count >> stored.last_failure_us >>
          stored.previous_failure_us &&
      stored_boot_id == boot_id) {
    stored.record_failure(Clock::now());
    failure_history = stored;
  }
  export_failure_history(failure_history);  // So that a restart for a snapshot counts as no failure.
  std::ofstream(data_directory / kRunFileName)
      << fmt::format("{} {} {} {}\n", boot_id, failure_history.failure_count, failure_history.last_failure_us,
                     failure_history.previous_failure_us);
}

void end_run(const std::filesystem::path& data_directory) {
  std::error_code ignored;
  std::filesystem::remove(data_directory / kRunFileName, ignored);
}

const FailureHistory& get_failure_history() {
  return failure_history;
}

}  // namespace quorate::node
