#include "node/restart_state.h"

#include <unistd.h>

#include <boost/algorithm/hex.hpp>
#include <cstdlib>

#include "base/codec.h"

namespace quorate::node {
namespace {

// The process ID keeps a copy of the environment from applying to another process.
std::string get_variable_name() {
  return fmt::format("QUORATE_RESTART_STATE_{}", getpid());
}

}  // namespace

void export_restart_state(const consensus::RestartState& state) {
  setenv(get_variable_name().c_str(), boost::algorithm::hex(encode(state)).c_str(), /*replace=*/1);
}

std::optional<consensus::RestartState> take_restart_state() {
  const char* text = std::getenv(get_variable_name().c_str());
  if (text == nullptr) return std::nullopt;
  const auto state = decode<consensus::RestartState>(boost::algorithm::unhex(std::string(text)));
  unsetenv(get_variable_name().c_str());
  return state;
}

}  // namespace quorate::node
