#include "execution/replay/replay_work.h"

#include <spdlog/spdlog.h>

#include "execution/crash_guard.h"

namespace quorate::execution {

std::unique_ptr<Attempt> replay_work(Replica& replica, const CrashHistory& crashes, LogPosition position,
                                     std::string_view work, ReplayingEnvironment& environment,
                                     size_t max_overlay_bytes) {
  const auto on_crash = [&](const Error& error) {
    crashes.record_crash(position);
    spdlog::critical("replay of index {} of term {}: {}", position.index, position.term, error.message);
  };
  const CrashGuard guard(on_crash);
  try {
    return std::make_unique<Attempt>(replica.get_pages(), decode<Work>(work), environment, max_overlay_bytes);
  } catch (const std::exception& exception) {
    if (!is_failure_of_work(exception)) throw;
    return nullptr;
  }
}

}  // namespace quorate::execution
