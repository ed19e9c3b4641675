#include "storage/pages/spilled_pages.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/error.h"
#include "base/sqlstate.h"

namespace quorate::storage {
namespace {

// With the free space of its node, and the checksum of its slot.
constexpr size_t kIndexBytesPerVersion = 20;

}  // namespace

const SpilledPages::Version* SpilledPages::find_version(PageNumber number, Ordinal ordinal) const {
  const auto found = versions_.lower_bound({number, ordinal});
  return found != versions_.end() && found->number == number ? &*found : nullptr;
}

bool SpilledPages::has_page(PageNumber number, Ordinal ordinal) const {
  const std::scoped_lock lock(mutex_);
  return find_version(number, ordinal) != nullptr;
}

bool SpilledPages::try_read_page(PageNumber number, Ordinal ordinal, PageSpan output) const {
  std::unique_lock lock(mutex_);
  const Version* version = find_version(number, ordinal);
  if (version == nullptr) return false;
  if (version->slot == kDamagedSlot) {
    throw SqlException(sqlstate::kDataCorrupted,
                       fmt::format("the version of page {} that this snapshot reads is damaged", number));
  }
  const uint64_t offset = uint64_t{version->slot} * kPageBytes;
  lock.unlock();
  file_->read_at(offset, output);
  return true;
}

SpilledPages::Ordinal SpilledPages::get_last_ordinal(PageNumber number) const {
  const std::scoped_lock lock(mutex_);
  const auto next = versions_.lower_bound({number + 1});
  if (next == versions_.begin()) return 0;
  return std::prev(next)->number == number ? std::prev(next)->last_ordinal : 0;
}

size_t SpilledPages::get_index_bytes() const {
  const std::scoped_lock lock(mutex_);
  return versions_.size() * kIndexBytesPerVersion;
}

void SpilledPages::add_versions(std::span<Version> versions, std::span<const PageSpan> contents) {
  if (!file_) file_.emplace(kPageBytes);
  while (free_slots_.size() < versions.size()) free_slots_.insert(free_slots_.begin(), slot_count_++);
  size_t free_count = free_slots_.size();
  for (size_t index = 0; index < versions.size(); ++index) {
    Version& version = versions[index];
    if (version.slot == kDamagedSlot) continue;
    version.slot = free_slots_[--free_count];
    file_->write_at(uint64_t{version.slot} * kPageBytes, contents[index]);
  }
  free_slots_.resize(free_count);
  const std::scoped_lock lock(mutex_);
  versions_.insert(versions.begin(), versions.end());
}

void SpilledPages::remove_unused_versions(std::span<const Ordinal> open_ordinals) {
  const std::scoped_lock lock(mutex_);
  Version previous;
  absl::erase_if(versions_, [&](const Version& version) {
    const Ordinal earlier_ordinal = previous.number == version.number ? previous.last_ordinal : 0;
    previous = version;
    const auto first_served = std::ranges::upper_bound(open_ordinals, earlier_ordinal);
    if (first_served != open_ordinals.end() && *first_served <= version.last_ordinal) return false;
    if (version.slot != kDamagedSlot) free_slots_.push_back(version.slot);
    return true;
  });
}

}  // namespace quorate::storage
