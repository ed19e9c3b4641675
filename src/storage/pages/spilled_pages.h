#pragma once

#include <absl/container/btree_set.h>

#include <mutex>

#include "base/temporary_file.h"
#include "storage/pages/page.h"

namespace quorate::storage {

// Old versions of pages in a temporary file, shared by the snapshots that see them. Any thread may call the
// const methods, and one thread the others. Errors are those of TemporaryFile.
class SpilledPages {
 public:
  // Numbers the snapshots from 1, in the order of their indexes.
  using Ordinal = uint32_t;

  // The slot of a version whose contents are damaged. Reading it throws SqlException.
  static constexpr uint32_t kDamagedSlot = UINT32_MAX;

  // Serves the snapshots up to `last_ordinal` that no earlier version of the page serves.
  struct Version {
    PageNumber number = 0;
    Ordinal last_ordinal = 0;
    uint32_t slot = 0;  // In the file.

    auto operator<=>(const Version&) const = default;
  };

  bool has_page(PageNumber number, Ordinal ordinal) const;
  // Returns has_page. The contents are arbitrary if `ordinal` was missing in a call of
  // remove_unused_versions.
  bool try_read_page(PageNumber number, Ordinal ordinal, PageSpan output) const;
  // The last snapshot that a version of the page serves, or 0.
  Ordinal get_last_ordinal(PageNumber number) const;
  size_t get_index_bytes() const;

  // Adds the versions at once. `contents` has one page for each. After an exception nothing has been added.
  void add_versions(std::span<Version> versions, std::span<const PageSpan> contents);
  // Keeps only the versions that serve one of `open_ordinals`, which ascend.
  void remove_unused_versions(std::span<const Ordinal> open_ordinals);

 private:
  // Requires `mutex_`.
  const Version* find_version(PageNumber number, Ordinal ordinal) const;

  std::optional<TemporaryFile> file_;  // Created for the first version.
  std::vector<uint32_t> free_slots_;
  uint32_t slot_count_ = 0;
  mutable std::mutex mutex_;
  absl::btree_set<Version> versions_;
};

}  // namespace quorate::storage
