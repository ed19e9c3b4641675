#include "sql/direct/fallback.h"

#include <cstdlib>

#include "base/metrics.h"

namespace quorate::sql::direct {
namespace {

Mode read_initial_mode() {
  const char* value = std::getenv("QUORATE_COMPARE_PATHS");
  return value != nullptr && value == std::string_view("1") ? Mode::kCompare : Mode::kOn;
}

Mode current_mode = read_initial_mode();

}  // namespace

PathStatistics& get_thread_statistics() {
  thread_local PathStatistics statistics;
  return statistics;
}

void count_fallback(const Fallback& fallback) {
  ++get_thread_statistics().fallback_counts[fallback.reason];
  metrics::get_counter("quorate_direct_fallbacks_total", "Statements that left the direct path for SQLite",
                       {{"reason", fallback.reason}})
      .Increment();
}

Mode get_mode() {
  return current_mode;
}

void set_mode(Mode mode) {
  current_mode = mode;
}

}  // namespace quorate::sql::direct
