#include "node/upgrade/offline_page_store.h"

#include "execution/replica.h"

namespace quorate::node {
namespace {

using storage::PageTransaction;

constexpr size_t kPageCacheBytes = 96 * kMiB;

}  // namespace

OfflinePageStore::OfflinePageStore(const std::filesystem::path& state_directory)
    : spill_file_(state_directory),
      pages_(get_posix_file_system(),
             {.directory = state_directory / execution::kPagesDirectoryName, .cache_bytes = kPageCacheBytes}),
      index_(get_checkpoint_metadata().position.index) {}

void OfflinePageStore::run_transaction(Transaction execute) {
  storage::PageChanges changes;
  {
    PageTransaction transaction(pages_, pages_.open_installed_snapshot(), PageTransaction::Purpose::kInstall,
                                std::numeric_limits<size_t>::max());
    changes = execute(transaction);
  }
  commit_changes(std::move(changes));
}

bool OfflinePageStore::is_checkpoint_due() const {
  return pages_.get_dirty_bytes() > kPageCacheBytes / 2;
}

void OfflinePageStore::write_checkpoint(storage::CheckpointMetadata metadata) {
  commit_changes({});  // Each checkpoint needs its own version of the pages.
  pages_.begin_checkpoint(std::move(metadata));
  pages_.write_checkpoint([this](size_t byte_count) {
    spill_file_.count_access(byte_count);
    return storage::skip_pacing(byte_count);
  });
}

void OfflinePageStore::commit_changes(storage::PageChanges changes) {
  pages_.install(++index_, std::move(changes));
  pages_.commit(index_);
  pages_.collect_garbage();
}

}  // namespace quorate::node
