// What this process knows to be wrong in its stored data. The node keeps running. It overwrites a damaged
// page with a peer's copy, and replaces anything else only once it has received a peer's state. Thread-safe.
#pragma once

#include <absl/functional/function_ref.h>

#include <functional>

#include "base/error.h"
#include "storage/pages/page_set.h"

namespace quorate::storage {

// A page of the database file cannot be read. A read of several pages may name any of them.
class DamagedPageError : public CorruptionError {
 public:
  DamagedPageError(PageNumber page_number, const std::string& message)
      : CorruptionError(message), page_number_(page_number) {}

  PageNumber get_page_number() const { return page_number_; }

 private:
  PageNumber page_number_;
};

struct Damage {
  PageSet new_pages;         // The page repairer has not tried them yet.
  PageSet unrepaired_pages;  // It has, or there is none.
  PageSet differing_pages;   // They pass their checksums, but most replicas have other contents.
  PageSet suspect_pages;     // The last entry that this node could not reproduce has read them.
  bool has_damaged_records = false;
  bool has_bad_sector =
      false;  // A page stays unreadable although it was overwritten, so only a new file helps.
  bool has_failed_page_read = false;
  bool has_repaired_failed_page = false;  // So what has needed it may succeed now.
};

// Logs `error`, unless the previous report was the same. Any but a DamagedPageError counts against the
// records.
void report_damage(const CorruptionError& error);
// The caller counts them, if a fault of this machine may have caused them.
void report_differing_pages(const PageSet& pages);
// They do not count as damage.
void report_suspect_pages(PageSet pages);
void report_bad_sector();
Damage get_damage();
// Whether there is damage other than Damage::new_pages.
bool has_damage();
// Counts damage that needs no peer for its repair. The reports count too.
void count_damage();
// `observer` runs once, at the first count, or now if there has been one.
void set_damage_observer(std::function<void()> observer);
// Runs background work that the node can do without, and reports any damage that ends it.
void run_tolerating_damage(absl::FunctionRef<void()> work);

// From now on, `wake_repairer` is called for each new damaged page, and the earlier ones are new again. It
// must not block.
void set_page_repairer(std::function<void()> wake_repairer);
// Of `tried_pages`, only `unrepaired_pages` are still damaged. No peer has `lost_pages` intact, so the new
// ones among them do not count for is_awaiting_repair, until the next set_is_repair_possible.
void end_page_repair(const PageSet& tried_pages, const PageSet& unrepaired_pages,
                     const PageSet& lost_pages = {});
// Reports `error`, and waits a few seconds for the repairer's first attempt. Returns whether that has
// succeeded. Otherwise the read counts as failed.
bool wait_for_page_repair(const DamagedPageError& error);

// Whether the pages are a file copy that may mix checkpoints. The node serves no client until a peer has
// confirmed them. False at first.
void set_is_awaiting_copy_check(bool is_awaiting);
bool is_awaiting_copy_check();

// Whether a peer may have an intact copy. False at first.
void set_is_repair_possible(bool is_possible);
bool is_repair_possible();
// Whether there is damage, and a repair is possible.
bool is_awaiting_repair();

}  // namespace quorate::storage
