// Copy-on-write versions of b-trees, which many transactions change while all others see the originals. See
// journal/large-loads.md.
#pragma once

#include "storage/pages/page_transaction.h"

namespace quorate::storage {

// A fork shares each page with its original until it changes that page or one below it. The original must not
// change while the fork exists.
struct ForkedTree {
  PageNumber root = 0;        // Of the original.
  PageNumber fork_root = 0;   // 0 until the first change.
  bool starts_empty = false;  // It shares no page.
};

// What a group of forks remembers between transactions.
class ForkPages {
 public:
  virtual ~ForkPages() = default;
  // Owned pages are those of the forks alone, which become garbage if the forks are dropped.
  virtual bool is_owned(PageNumber number) = 0;
  virtual void set_owned(PageNumber number, bool is_owned) = 0;
  // Replaced pages are those of the originals alone, apart from their roots.
  virtual void add_replaced(PageNumber number) = 0;
};

// These use a transaction that has no other changes, while SQLite has no transaction open. The caller then
// makes SQLite validate its cached pages. They throw as PageTransaction does.
class TreeFork {
 public:
  // Makes the fork appear at the root of its original, so that any code can use it.
  static void enter_fork(PageTransaction& transaction, const ForkedTree& tree);
  // Undoes that for a fork that the transaction has only read.
  static void leave_fork(PageTransaction& transaction, const ForkedTree& tree);
  // Undoes it for `trees`, and moves the transaction's changes to pages that they own. Requires
  // PageTransaction::settle_freelist. Returns false if it has changed another tree, unless that is only the
  // leaf `exempt_root`. The transaction must then be dropped.
  static bool store_forks(PageTransaction& transaction, std::span<ForkedTree> trees, PageNumber exempt_root,
                          ForkPages& pages);

 private:
  class Relocation;
};

}  // namespace quorate::storage
