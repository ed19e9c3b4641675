#pragma once

#include "storage/pages/page_spill_file.h"
#include "storage/pages/page_transaction.h"

namespace quorate::node {

// Changes the pages of a state directory that no node has open, without a log. The changes need not fit in
// memory. One thread must create, use and destroy it, and use no other page store meanwhile.
class OfflinePageStore {
 public:
  using Transaction = absl::FunctionRef<storage::PageChanges(storage::PageTransaction&)>;

  explicit OfflinePageStore(const std::filesystem::path& state_directory);

  storage::CheckpointMetadata get_checkpoint_metadata() const { return pages_.get_checkpoint_metadata(); }
  // Commits the changes that `execute` returns, or none if it throws.
  void run_transaction(Transaction execute);
  // Whether a checkpoint is needed to keep the changed pages within the cache.
  bool is_checkpoint_due() const;
  // The index in `metadata` must not exceed the initial one plus the number of transactions.
  void write_checkpoint(storage::CheckpointMetadata metadata);

 private:
  void commit_changes(storage::PageChanges changes);

  storage::PageSpillFile spill_file_;
  storage::PageStore pages_;
  Index index_;
};

}  // namespace quorate::node
