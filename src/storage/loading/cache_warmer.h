#pragma once

#include <thread>

#include "base/wakeup.h"
#include "storage/pages/page_store.h"

namespace quorate::storage {

constexpr const char* kHotPagesFileName = "hot_pages";

// Saves the numbers of the most valuable cached pages from time to time, and loads them after a restart, on a
// thread of its own. A stale, damaged or missing list costs only time.
class CacheWarmer {
 public:
  // `directory` is that of `pages`.
  CacheWarmer(FileSystem& file_system, const std::filesystem::path& directory, PageStore& pages);
  ~CacheWarmer();

 private:
  void run_loop();

  FileSystem& file_system_;
  const std::filesystem::path path_;
  PageStore& pages_;
  Wakeup wakeup_;
  std::jthread thread_;
};

// The two steps of a CacheWarmer. They throw StorageError.
void save_hot_pages(FileSystem& file_system, const std::filesystem::path& path, PageStore& pages);
// Returns how many of the listed pages it has asked for. Ends once `should_continue` returns false.
size_t load_hot_pages(FileSystem& file_system, const std::filesystem::path& path, PageStore& pages,
                      absl::FunctionRef<bool()> should_continue);

}  // namespace quorate::storage
