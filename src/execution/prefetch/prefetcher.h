// Loads the pages of commands and jobs before they run, by the keys in their parameters. All trees of all
// commands are descended at once, so a group waits for the disk about as long as for its deepest search. See
// journal/prefetch.md.
#pragma once

#include "base/batch.h"
#include "storage/loading/page_loader.h"
#include "storage/pages/page_store.h"
#include "storage/records/record_store.h"

namespace quorate::execution {

// Keep it until the work has been executed. It is null if nothing is loaded.
using PrefetchTicket = std::shared_ptr<storage::LoadTicket>;

// Thread-safe. The calls only queue the work for the loader's threads, which also call the callbacks.
class Prefetcher {
 public:
  // `records` has the pending jobs.
  Prefetcher(storage::PageStore& pages, const storage::RecordReader& records);
  // Stops the loader of `pages`.
  ~Prefetcher();

  // False while the data fits the cache. Loading ahead would then only cost time.
  bool is_useful() const { return pages_.get_loader().is_data_cold(Clock::now()); }

  // Each of `works` is an encoded Work, and a part of the ticket.
  PrefetchTicket prefetch_works(std::vector<SharedBytes> works, storage::LoadPriority priority,
                                std::function<void()> on_progress);
  // If the batch has `layout_id`, its unpredicted pages are loaded too, and the next call loads its upcoming
  // ones. See PayloadHeader.
  PrefetchTicket prefetch_batch(Batch batch, storage::LayoutId layout_id, storage::LoadPriority priority,
                                std::function<void()> on_complete);
  PrefetchTicket prefetch_upcoming_pages(Batch batch, storage::LayoutId layout_id,
                                         storage::LoadPriority priority);

 private:
  struct LoaderState;
  class WorkSearch;

  PrefetchTicket start_search(std::unique_ptr<WorkSearch> search, storage::LoadPriority priority,
                              std::function<void()> on_progress);

  storage::PageStore& pages_;
  const storage::RecordReader& records_;
  // Each of the loader's threads uses one, from its first search on.
  std::array<std::unique_ptr<LoaderState>, storage::PageLoader::kThreadCount> loader_states_;
};

}  // namespace quorate::execution
