#include "storage/pages/snapshot.h"

#include <algorithm>

namespace quorate::storage {

using snapshot_detail::Pin;
using snapshot_detail::Shard;

namespace {

uint64_t make_schema_version() {
  static std::atomic<uint64_t> last_version = 0;
  return ++last_version;
}

}  // namespace

void Shard::remove_pin(Pin& pin) {
  auto& pins = pin.is_reported ? reported_pins : unreported_pins;
  pins.erase(pins.iterator_to(pin));
  if (pin.is_reported) closed_keys.push_back(pin.key);
}

void snapshot_detail::PinDeleter::operator()(Pin* pin) const {
  const std::unique_ptr<Pin> owner(pin);
  const std::scoped_lock lock(pin->shard->mutex);
  if (!pin->is_cancelled) pin->shard->remove_pin(*pin);
}

SnapshotRegistry::SnapshotRegistry(Index index)
    : schema_changes_{{index, make_schema_version()}}, commit_index_(index), installed_index_(index) {}

Snapshot SnapshotRegistry::open_snapshot(SnapshotKind kind) {
  Snapshot snapshot;
  snapshot.pin_.reset(new Pin);
  Pin& pin = *snapshot.pin_;
  pin.shard = &shards_.get_local();
  const std::scoped_lock lock(pin.shard->mutex);
  pin.key = {kind == SnapshotKind::kWriter ? get_installed_index() : get_commit_index(), kind};
  pin.schema_version = find_schema_change(pin.key.index)->version;
  pin.shard->unreported_pins.push_back(pin);
  return snapshot;
}

void SnapshotRegistry::advance_installed_index(Index index, bool changes_schema) {
  if (changes_schema) {
    const auto locks = lock_all_shards();
    schema_changes_.erase(schema_changes_.begin(), find_schema_change(commit_index_));
    schema_changes_.push_back({index, make_schema_version()});
  }
  installed_index_.store(index, std::memory_order_release);
}

void SnapshotRegistry::rewind_installed_index(Index index) {
  const auto locks = lock_all_shards();
  schema_changes_.erase(find_schema_change(index) + 1, schema_changes_.end());
  installed_index_ = index;
}

SnapshotRegistry::Changes SnapshotRegistry::take_changes() {
  Changes changes;
  for (Shard& shard : shards_) {
    const std::scoped_lock lock(shard.mutex);
    for (Pin& pin : shard.unreported_pins) {
      pin.is_reported = true;
      changes.opened.push_back(pin.key);
    }
    shard.reported_pins.splice(shard.reported_pins.end(), shard.unreported_pins);
    changes.closed.insert(changes.closed.end(), shard.closed_keys.begin(), shard.closed_keys.end());
    shard.closed_keys.clear();
  }
  return changes;
}

bool SnapshotRegistry::has_snapshot_before(Index index) {
  const auto is_before = [&](const Pin& pin) { return pin.key.index < index; };
  return std::ranges::any_of(shards_, [&](Shard& shard) {
    const std::scoped_lock lock(shard.mutex);
    return std::any_of(shard.reported_pins.begin(), shard.reported_pins.end(), is_before) ||
           std::any_of(shard.unreported_pins.begin(), shard.unreported_pins.end(), is_before);
  });
}

void SnapshotRegistry::cancel_readers(absl::FunctionRef<bool(Index)> should_cancel) {
  for (Shard& shard : shards_) {
    const std::scoped_lock lock(shard.mutex);
    for (auto* pins : {&shard.reported_pins, &shard.unreported_pins}) {
      for (auto next = pins->begin(); next != pins->end();) {
        Pin& pin = *next++;
        if (pin.key.kind != SnapshotKind::kReader || !should_cancel(pin.key.index)) continue;
        pin.is_cancelled = true;
        shard.remove_pin(pin);
      }
    }
  }
}

std::vector<std::unique_lock<AdaptiveMutex>> SnapshotRegistry::lock_all_shards() {
  std::vector<std::unique_lock<AdaptiveMutex>> locks;
  for (Shard& shard : shards_) locks.emplace_back(shard.mutex);
  return locks;
}

std::vector<SnapshotRegistry::SchemaChange>::iterator SnapshotRegistry::find_schema_change(Index index) {
  return std::ranges::upper_bound(schema_changes_, index, {}, &SchemaChange::index) - 1;
}

}  // namespace quorate::storage
