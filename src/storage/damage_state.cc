#include "storage/damage_state.h"

#include <spdlog/spdlog.h>

#include <atomic>
#include <mutex>
#include <utility>

#include "base/metrics.h"

namespace quorate::storage {
namespace {

std::atomic<bool> is_damaged = false;
std::atomic<bool> has_repair_source = false;
std::atomic<size_t> last_message_hash = 0;

prometheus::Counter& get_damaged_read_counter() {
  static auto& counter = metrics::get_counter("quorate_damaged_reads_total", "Reads that failed a checksum");
  return counter;
}

std::mutex observer_mutex;
std::function<void()> damage_observer;

void notify_observer() {
  const std::lock_guard lock(observer_mutex);
  if (damage_observer && get_damaged_read_counter().Value() > 0) std::exchange(damage_observer, nullptr)();
}

}  // namespace

void report_damage(const CorruptionError& error) {
  count_damage();
  is_damaged = true;
  const size_t message_hash = std::hash<std::string_view>()(error.what());
  if (last_message_hash.exchange(message_hash) != message_hash) {
    spdlog::error("this node's data is damaged: {}", error.what());
  }
}

void count_damage() {
  get_damaged_read_counter().Increment();
  notify_observer();
}

void set_damage_observer(std::function<void()> observer) {
  {
    const std::lock_guard lock(observer_mutex);
    damage_observer = std::move(observer);
  }
  notify_observer();
}

bool has_damage() {
  return is_damaged;
}

void run_tolerating_damage(absl::FunctionRef<void()> work) {
  try {
    work();
  } catch (const CorruptionError& error) {
    report_damage(error);
  }
}

void set_is_repair_possible(bool is_possible) {
  get_damaged_read_counter();  // A node exports the series from its start.
  has_repair_source = is_possible;
}

bool is_repair_possible() {
  return has_repair_source;
}

bool is_awaiting_repair() {
  return is_damaged && has_repair_source;
}

}  // namespace quorate::storage
