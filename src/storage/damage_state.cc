#include "storage/damage_state.h"

#include <spdlog/spdlog.h>

#include <atomic>
#include <condition_variable>
#include <mutex>
#include <utility>

#include "base/metrics.h"

namespace quorate::storage {
namespace {

constexpr auto kPageRepairTimeout = std::chrono::seconds(3);

std::atomic<bool> is_damaged = false;
std::atomic<bool> has_repairable_damage = false;
std::atomic<bool> has_repair_source = false;
std::atomic<bool> has_unchecked_pages = false;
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

struct DamageRegistry {
  // Requires `mutex`.
  void publish_change() {
    const bool has_other_damage = damage.has_damaged_records || !damage.differing_pages.is_empty();
    PageSet repairable_pages = damage.unrepaired_pages;
    repairable_pages.erase(lost_pages);
    has_repairable_damage = has_other_damage || !repairable_pages.is_empty();
    is_damaged = has_other_damage || !damage.unrepaired_pages.is_empty();
    changed.notify_all();
  }

  std::mutex mutex;
  std::condition_variable changed;
  Damage damage;
  PageSet failed_pages;  // The damaged pages for which a read has failed.
  PageSet lost_pages;
  std::function<void()> wake_repairer;
};

// Threads use it until the process ends.
DamageRegistry& get_registry() {
  static DamageRegistry& registry = *new DamageRegistry;
  return registry;
}

}  // namespace

void report_damage(const CorruptionError& error) {
  count_damage();
  const size_t message_hash = std::hash<std::string_view>()(error.what());
  if (last_message_hash.exchange(message_hash) != message_hash) {
    spdlog::error("this node's data is damaged: {}", error.what());
  }
  DamageRegistry& registry = get_registry();
  const std::lock_guard lock(registry.mutex);
  Damage& damage = registry.damage;
  if (const auto* page_error = dynamic_cast<const DamagedPageError*>(&error); page_error == nullptr) {
    damage.has_damaged_records = true;
  } else if (!registry.wake_repairer) {
    damage.unrepaired_pages.insert(page_error->get_page_number());
  } else if (!damage.unrepaired_pages.contains(page_error->get_page_number())) {
    damage.new_pages.insert(page_error->get_page_number());
    registry.wake_repairer();
  }
  registry.publish_change();
}

void report_differing_pages(const PageSet& pages) {
  DamageRegistry& registry = get_registry();
  const std::lock_guard lock(registry.mutex);
  registry.damage.differing_pages.insert(pages);
  registry.publish_change();
}

void report_suspect_pages(PageSet pages) {
  const std::lock_guard lock(get_registry().mutex);
  get_registry().damage.suspect_pages = std::move(pages);
}

void report_bad_sector() {
  const std::lock_guard lock(get_registry().mutex);
  get_registry().damage.has_bad_sector = true;
}

Damage get_damage() {
  const std::lock_guard lock(get_registry().mutex);
  return get_registry().damage;
}

void set_page_repairer(std::function<void()> wake_repairer) {
  DamageRegistry& registry = get_registry();
  const std::lock_guard lock(registry.mutex);
  registry.wake_repairer = std::move(wake_repairer);
  if (!registry.wake_repairer) return;
  registry.damage.new_pages.insert(std::exchange(registry.damage.unrepaired_pages, {}));
  registry.publish_change();
  registry.wake_repairer();
}

void end_page_repair(const PageSet& tried_pages, const PageSet& unrepaired_pages, const PageSet& lost_pages) {
  PageSet repaired_pages = tried_pages;
  repaired_pages.erase(unrepaired_pages);
  DamageRegistry& registry = get_registry();
  const std::lock_guard lock(registry.mutex);
  Damage& damage = registry.damage;
  PageSet new_lost_pages = lost_pages;
  new_lost_pages.erase(damage.unrepaired_pages);
  registry.lost_pages.insert(new_lost_pages);
  registry.lost_pages.erase(repaired_pages);
  damage.new_pages.erase(tried_pages);
  damage.unrepaired_pages.erase(repaired_pages);
  damage.unrepaired_pages.insert(unrepaired_pages);
  const size_t failed_page_count = registry.failed_pages.get_page_count();
  registry.failed_pages.erase(repaired_pages);
  damage.has_repaired_failed_page |= registry.failed_pages.get_page_count() < failed_page_count;
  registry.publish_change();
}

bool wait_for_page_repair(const DamagedPageError& error) {
  report_damage(error);
  const PageNumber number = error.get_page_number();
  DamageRegistry& registry = get_registry();
  Damage& damage = registry.damage;
  std::unique_lock lock(registry.mutex);
  if (registry.changed.wait_for(lock, kPageRepairTimeout,
                                [&] { return !damage.new_pages.contains(number); }) &&
      !damage.unrepaired_pages.contains(number))
    return true;
  registry.failed_pages.insert(number);
  damage.has_failed_page_read = true;
  return false;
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

void set_is_awaiting_copy_check(bool is_awaiting) {
  has_unchecked_pages = is_awaiting;
}

bool is_awaiting_copy_check() {
  return has_unchecked_pages;
}

void set_is_repair_possible(bool is_possible) {
  get_damaged_read_counter();  // A node exports the series from its start.
  has_repair_source = is_possible;
  DamageRegistry& registry = get_registry();
  const std::lock_guard lock(registry.mutex);
  registry.lost_pages = {};
  registry.publish_change();
}

bool is_repair_possible() {
  return has_repair_source;
}

bool is_awaiting_repair() {
  return has_repairable_damage && has_repair_source;
}

}  // namespace quorate::storage
