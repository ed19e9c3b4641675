#include "storage/damage_state.h"

#include <spdlog/spdlog.h>

#include <atomic>

#include "base/metrics.h"

namespace quorate::storage {
namespace {

std::atomic<bool> is_damaged = false;
std::atomic<bool> is_repair_possible = false;
std::atomic<size_t> last_message_hash = 0;

prometheus::Counter& get_damaged_read_counter() {
  static auto& counter = metrics::get_counter("quorate_damaged_reads_total", "Reads that failed a checksum");
  return counter;
}

}  // namespace

void report_damage(const CorruptionError& error) {
  get_damaged_read_counter().Increment();
  is_damaged = true;
  const size_t message_hash = std::hash<std::string_view>()(error.what());
  if (last_message_hash.exchange(message_hash) != message_hash) {
    spdlog::error("this node's data is damaged: {}", error.what());
  }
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
  is_repair_possible = is_possible;
}

bool is_awaiting_repair() {
  return is_damaged && is_repair_possible;
}

}  // namespace quorate::storage
