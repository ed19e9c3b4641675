#include "base/types.h"

namespace quorate {

int64_t get_wall_time_us() {
  const auto elapsed = std::chrono::system_clock::now().time_since_epoch();
  return std::chrono::duration_cast<std::chrono::microseconds>(elapsed).count();
}

}  // namespace quorate
