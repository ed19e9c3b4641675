// The background work of a RequestStore.
#include <absl/cleanup/cleanup.h>
#include <spdlog/spdlog.h>

#include "base/thread.h"
#include "storage/background_work.h"
#include "storage/damage_state.h"
#include "storage/log/flush_monitor.h"
#include "storage/records/requests/request_batch.h"

namespace quorate::storage {
namespace {

// While one thread spends minutes on a large merge, the other merges the new generations.
constexpr size_t kThreadCount = 2;
// Of each thread. All nodes merge at about the same time, and their logs' flushes wait for those writes.
constexpr double kIdleBytesPerSecond = 96.0 * kMiB;
constexpr double kBusyBytesPerSecond = 32.0 * kMiB;
constexpr double kCongestedBytesPerSecond = 12.0 * kMiB;
constexpr Duration kMaxPause = std::chrono::seconds(2);  // Of one merge.
// Bounds the memory of a generation that a background thread writes.
constexpr size_t kMaxBatchWriteCount = 200'000;
constexpr size_t kMaxBatchBytes = 64 * kMiB;
// A filter is loaded again for this many further lanes.
constexpr size_t kMinAddedLaneCount = 2;
constexpr uint64_t kLegacyId = 0;

struct MaintenanceStopped : std::exception {};

double get_bytes_per_second(TimePoint now) {
  if (get_flush_monitor().is_disk_congested(now)) return kCongestedBytesPerSecond;
  return get_flush_monitor().is_log_busy(now) ? kBusyBytesPerSecond : kIdleBytesPerSecond;
}

auto find_generation(auto& generations, uint64_t id) {
  return std::ranges::find(generations, id, &Generation::get_id);
}

// Removes the record file `file_id`, and the generation `id` with its last file.
void remove_record_file(std::vector<Generation>& generations, uint64_t id, uint64_t file_id) {
  const auto generation = find_generation(generations, id);
  std::erase_if(generation->files, [&](const auto& file) { return file->get_name().id == file_id; });
  std::erase_if(generation->entry.files,
                [&](const RecordFileEntry& file) { return file.name.id == file_id; });
  if (generation->files.empty()) generations.erase(generation);
}

}  // namespace

void RequestStore::start_maintenance() {
  while (threads_.size() < kThreadCount)
    threads_.push_back(start_thread("request_merge", [this] { run_maintenance(); }));
}

void RequestStore::stop_maintenance() {
  {
    const Lock lock(mutex_);
    is_stopping_ = true;
  }
  work_changed_.notify_all();
  threads_.clear();
}

void RequestStore::wait_for_maintenance() {
  Lock lock(mutex_);
  work_changed_.wait(lock, [&] { return idle_thread_count_ == kThreadCount; });
}

void RequestStore::wake_maintenance() {
  idle_thread_count_ = 0;
  ++work_round_;
  work_changed_.notify_all();
}

void RequestStore::run_maintenance() {
  Lock lock(mutex_);
  try {
    while (!is_stopping_) {
      if (run_filter_load(lock) || run_expiry(lock) || run_merge(lock) || run_migration(lock)) {
        wake_maintenance();
        continue;
      }
      ++idle_thread_count_;
      work_changed_.notify_all();
      work_changed_.wait(lock, [&, round = work_round_] { return is_stopping_ || work_round_ != round; });
    }
  } catch (const MaintenanceStopped&) {
    return;
  }
}

// Damage leaves `claimed_ids` claimed, so that the work is not repeated. Lookups still use those generations.
void RequestStore::run_unlocked(Lock& lock, std::span<const uint64_t> claimed_ids,
                                absl::FunctionRef<void()> work) {
  claimed_ids_.insert(claimed_ids.begin(), claimed_ids.end());
  lock.unlock();
  bool has_finished = false;
  run_tolerating_damage([&] {
    const BackgroundWork background_work(kMaxPause);
    work();
    has_finished = true;
  });
  lock.lock();
  if (!has_finished) return;
  for (const uint64_t id : claimed_ids) claimed_ids_.erase(id);
}

// Loads the smallest filter that is missing, or else one that is too large or much too small.
bool RequestStore::run_filter_load(Lock& lock) {
  const std::vector<Generation>& generations = version_->generations;
  std::vector<uint64_t> capacities;
  size_t used_bytes = 0;
  for (const Generation& generation : generations) {
    capacities.push_back(generation.entry.capacity);
    if (generation.filter)
      used_bytes += get_filter_bytes(capacities.back(), generation.filter->get_lane_count());
  }
  const std::vector<size_t> lane_counts = plan_filter_lanes(capacities, filter_bytes_);
  const auto needs_load = [&](size_t position) {
    const Generation& generation = generations[position];
    if (loading_ids_.contains(generation.get_id())) return false;
    if (!generation.filter) return true;
    const size_t lane_count = generation.filter->get_lane_count();
    return lane_count > lane_counts[position] ? used_bytes > filter_bytes_
                                              : lane_count + kMinAddedLaneCount <= lane_counts[position];
  };
  std::optional<size_t> selected;
  for (size_t position = 0; position < generations.size(); ++position) {
    if (needs_load(position) && (!selected || capacities[position] < capacities[*selected]))
      selected = position;
  }
  if (!selected) return false;

  const uint64_t id = generations[*selected].get_id();
  Generation loading;
  change_version([&](Version& version) {
    Generation& generation = version.generations[*selected];
    if (generation.filter) generation.interim_filters = {generation.filter};
    generation.filter =
        std::make_shared<RequestFilter>(generation.get_layout().get_block_count(), lane_counts[*selected]);
    loading = generation;
  });
  loading_ids_.insert(id);
  run_unlocked(lock, {}, [&] {
    if (loading.filter->get_lane_count() == 0) return;
    load_filter(*loading.index, loading.get_layout(), *loading.filter, [&](double fraction) {
      check_running();
      for (const std::shared_ptr<RequestFilter>& filter : loading.interim_filters)
        filter->release_blocks(fraction);
    });
  });
  loading_ids_.erase(id);
  change_version([&](Version& version) {
    const auto generation = find_generation(version.generations, id);
    if (generation != version.generations.end()) generation->interim_filters.clear();
  });
  return true;
}

bool RequestStore::run_expiry(Lock& lock) {
  const int64_t horizon_ms = held_horizons_ms_.empty() ? horizon_ms_ : *held_horizons_ms_.begin();
  for (const std::shared_ptr<const Version> version = version_;
       const Generation& generation : version->generations) {
    const uint64_t id = generation.get_id();
    if (!generation.entry.is_expiring || claimed_ids_.contains(id)) continue;
    for (size_t position = 0; position < generation.files.size(); ++position) {
      const RecordFileEntry& entry = generation.entry.files[position];
      if (entry.expiry.due_ms >= horizon_ms) continue;
      const auto remove_file = [&](Version& next) {
        remove_record_file(next.generations, id, entry.name.id);
      };
      run_unlocked(lock, {&id, 1}, [&] {
        Batch batch(*this, make_pacer());
        if (entry.expiry.last_ms >= horizon_ms) {
          visit_all_blocks(*generation.files[position], [&](const RequestWrite& write) {
            check_running();
            if (parse_request_time_ms(write.key) >= horizon_ms) batch.add_write(write);
          });
        }
        add_batch(batch, remove_file);
        request_save_();
      });
      return true;
    }
    if (generation.entry.count_records() < generation.entry.capacity / 2) {
      replace_by_merge(lock, {generation});
      return true;
    }
  }
  return false;
}

bool RequestStore::run_merge(Lock& lock) {
  for (const bool is_expiring : {false, true}) {
    std::vector<Generation> inputs;  // Those of the series after its last claimed one.
    std::vector<uint64_t> record_counts;
    for (const Generation& generation : version_->generations) {
      if (generation.entry.is_expiring != is_expiring) continue;
      inputs.push_back(generation);
      if (claimed_ids_.contains(generation.get_id())) inputs.clear();
    }
    record_counts.reserve(inputs.size());
    for (const Generation& input : inputs) record_counts.push_back(input.entry.count_records());
    const size_t merged_count = plan_merge(record_counts);
    if (merged_count == 0) continue;
    inputs.erase(inputs.begin(), inputs.end() - static_cast<ptrdiff_t>(merged_count));
    replace_by_merge(lock, std::move(inputs));
    return true;
  }
  return false;
}

// The output takes the inputs' filters until run_filter_load has loaded its own.
void RequestStore::replace_by_merge(Lock& lock, std::vector<Generation> inputs) {
  std::vector<uint64_t> ids;
  for (Generation& input : inputs) {
    ids.push_back(input.get_id());
    input.filter.reset();  // It may be replaced meanwhile.
    input.interim_filters.clear();
  }
  run_unlocked(lock, ids, [&] {
    Generation output = merge_generations(location_, inputs, make_pacer());
    location_.file_system.flush_directory(location_.directory);
    {
      Lock change_lock(mutex_);
      // Only one thread at a time may release a filter.
      const auto is_loading = [&](uint64_t id) { return loading_ids_.contains(id); };
      work_changed_.wait(change_lock, [&] { return is_stopping_ || std::ranges::none_of(ids, is_loading); });
      check_running();
      change_version([&](Version& version) {
        for (const uint64_t id : ids)
          output.interim_filters.push_back(find_generation(version.generations, id)->filter);
        if (std::ranges::count(output.interim_filters, nullptr) != 0) output.interim_filters.clear();
        *find_generation(version.generations, ids.front()) = std::move(output);
        std::erase_if(version.generations,
                      [&](const Generation& other) { return std::ranges::count(ids, other.get_id()) != 0; });
      });
    }
    request_save_();
    inputs.clear();  // Deletes their files.
  });
}

// Moves one batch of the legacy records.
bool RequestStore::run_migration(Lock& lock) {
  if (!version_->legacy || claimed_ids_.contains(kLegacyId)) return false;
  const std::shared_ptr<LegacyRequests> legacy = version_->legacy;
  const std::string cursor = version_->legacy_cursor;
  run_unlocked(lock, {&kLegacyId, 1}, [&] {
    Batch batch(*this, make_pacer());
    size_t byte_count = 0;
    std::optional<std::string> next_key;
    legacy->visit_records(cursor, [&](const RequestWrite& write) {
      if (batch.get_write_count() == kMaxBatchWriteCount || byte_count >= kMaxBatchBytes) {
        next_key = write.key;
        return false;
      }
      batch.add_write(write);
      byte_count += write.value.value_or("").size();
      return true;
    });
    add_batch(batch, [&](Version& version) {
      version.legacy_cursor = next_key.value_or("");
      if (!next_key) version.legacy.reset();
    });
    request_save_();
    if (!next_key) spdlog::info("converted the request IDs of the earlier release");
  });
  return true;
}

WritePacer RequestStore::make_pacer() {
  return [this, next_write_at = Clock::now()](size_t byte_count) mutable {
    check_running();
    std::this_thread::sleep_until(next_write_at);
    const TimePoint now = Clock::now();
    const std::chrono::duration<double> delay(static_cast<double>(byte_count) / get_bytes_per_second(now));
    next_write_at = now + std::chrono::duration_cast<Duration>(delay);
  };
}

void RequestStore::check_running() const {
  if (is_stopping_) throw MaintenanceStopped();
}

}  // namespace quorate::storage
