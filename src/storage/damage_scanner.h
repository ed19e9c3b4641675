#pragma once

#include <thread>

#include "base/wakeup.h"
#include "storage/pages/page_store.h"
#include "storage/records/record_store.h"

namespace quorate::storage {

// Reads all pages and record files slowly, on a thread of its own, and calls report_damage. Data that no
// statement reads could otherwise decay on one node after another until no copy is left.
class DamageScanner {
 public:
  DamageScanner(PageStore& pages, RecordStore& records);
  ~DamageScanner();

 private:
  // Each returns false once the scanner is closed.
  bool scan_pages();
  bool scan_records();
  bool pause_after_read(uint64_t byte_count);

  PageStore& pages_;
  RecordStore& records_;
  Wakeup wakeup_;
  std::jthread thread_;
};

}  // namespace quorate::storage
