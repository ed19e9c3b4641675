#include "base/cpu/thread_metrics.h"

#include <array>
#include <filesystem>
#include <fstream>
#include <map>
#include <mutex>

#include "base/metrics.h"

namespace quorate {
namespace {

struct Field {
  const char* name;
  const char* help;
  double scale;
};

// In the order of /proc/PID/task/TID/schedstat.
constexpr std::array<Field, 3> kFields = {{
    {"quorate_thread_cpu_seconds_total", "CPU time of the threads with this name", 1e-9},
    {"quorate_thread_runnable_seconds_total", "Time for which those threads have waited for a CPU", 1e-9},
    {"quorate_thread_time_slices_total", "How often those threads have been given a CPU", 1},
}};

using ValuesByThreadId = std::map<std::string, std::array<uint64_t, kFields.size()>>;

}  // namespace

void update_thread_metrics() {
  static std::mutex mutex;
  static auto& current_values = *new ValuesByThreadId;  // Outlives threads that run at exit.
  const std::lock_guard lock(mutex);
  ValuesByThreadId old_values = std::exchange(current_values, {});
  std::error_code error;
  for (std::filesystem::directory_iterator entry("/proc/self/task", error), end; entry != end;
       entry.increment(error)) {
    const std::string thread_id = entry->path().filename();
    auto& values = current_values[thread_id] = old_values[thread_id];
    std::string thread_name;
    if (!std::getline(std::ifstream(entry->path() / "comm"), thread_name)) continue;
    std::ifstream file(entry->path() / "schedstat");
    for (size_t index = 0; index < kFields.size(); ++index) {
      uint64_t value = 0;
      if (!(file >> value)) break;
      const uint64_t increase = value - std::min(value, std::exchange(values[index], value));
      const Field& field = kFields[index];
      metrics::get_counter(field.name, field.help, {{"thread", thread_name}})
          .Increment(static_cast<double>(increase) * field.scale);
    }
  }
}

}  // namespace quorate
