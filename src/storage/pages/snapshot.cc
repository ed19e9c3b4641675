#include "storage/pages/snapshot.h"

#include <algorithm>
#include <map>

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
  std::unique_ptr<Pin> last_owner;  // It is destroyed outside the lock.
  const std::scoped_lock lock(pin->shard->mutex);
  if (--pin->owner_count != 0) return;
  last_owner.reset(pin);
  if (pin->is_linked()) pin->shard->remove_pin(*pin);
}

Snapshot Snapshot::share() const {
  const std::scoped_lock lock(pin_->shard->mutex);
  ++pin_->owner_count;
  Snapshot snapshot;
  snapshot.pin_.reset(pin_.get());
  return snapshot;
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

bool SnapshotRegistry::has_writer_before(Index index) {
  bool is_found = false;
  visit_pins([&](Pin& pin) { is_found |= pin.key.kind == SnapshotKind::kWriter && pin.key.index < index; });
  return is_found;
}

// No reader below `index` can open any more, so the second visit finds no new one.
void SnapshotRegistry::spill_readers(
    Index index, absl::FunctionRef<std::shared_ptr<SpilledSnapshot>(Index)> make_spilled) {
  const auto is_passed = [&](const Pin& pin) {
    return pin.key.kind == SnapshotKind::kReader && pin.key.index < index;
  };
  std::map<Index, std::shared_ptr<SpilledSnapshot>> snapshots;
  visit_pins([&](Pin& pin) {
    if (is_passed(pin)) snapshots.try_emplace(pin.key.index);
  });
  for (auto& [snapshot_index, spilled] : snapshots) spilled = make_spilled(snapshot_index);
  visit_pins([&](Pin& pin) {
    if (!is_passed(pin)) return;
    pin.spilled = snapshots.at(pin.key.index);
    pin.is_spilled = true;
  });
}

void SnapshotRegistry::unpin_spilled_readers() {
  visit_pins([](Pin& pin) {
    if (pin.is_spilled) pin.shard->remove_pin(pin);
  });
}

void SnapshotRegistry::visit_pins(absl::FunctionRef<void(Pin&)> visitor) {
  for (Shard& shard : shards_) {
    const std::scoped_lock lock(shard.mutex);
    for (auto* pins : {&shard.reported_pins, &shard.unreported_pins}) {
      for (auto next = pins->begin(); next != pins->end();) visitor(*next++);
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
