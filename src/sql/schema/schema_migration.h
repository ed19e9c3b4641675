#pragma once

#include <absl/functional/function_ref.h>

#include <stdexcept>
#include <string>
#include <vector>

#include "storage/pages/page_transaction.h"

namespace quorate::sql {

// The transactions so far must be discarded.
class MigrationError : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

// Calls its argument with a transaction on the newest pages, and installs the changes that it returns. If the
// argument throws, it discards the transaction and rethrows.
using TransactionRunner =
    absl::FunctionRef<void(absl::FunctionRef<storage::PageChanges(storage::PageTransaction&)>)>;

struct MigrationOptions {
  // First reads all pages, and leaves the rows, indexes and generated columns of each damaged table as they
  // are.
  bool has_damage = false;
  bool keeps_columns = false;  // Converts no NUMERIC column.
  bool precedes_earlier_log =
      false;  // Omits the changes after which a log of 2843095 would have other results.
};

// Equal data gives equal results. Each function returns warnings, which name every change of stored values.

// Translates the views, triggers, checks, defaults, generated columns and indexes of release 279b3df again,
// and computes their values again. A clause of a table, or an index, keeps its text if the dialect now
// refuses it or the rows contradict its new meaning. Throws MigrationError, which names them all, if a
// working view or trigger has no translation, or if generated values cannot be stored.
//
// Throws CorruptionError at a damaged page.
std::vector<std::string> migrate_schema(TransactionRunner run_transaction, MigrationOptions options);

// Computes the indexes and generated columns of release 2843095 again, and brings the CHAR, JSONB and NUMERIC
// columns that 279b3df or an import created to the form of new ones. A call may be repeated after any of its
// transactions but the last.
std::vector<std::string> refresh_stored_values(TransactionRunner run_transaction);

// Rebuilds the indexes that hold computed values, and changes no definition. Returns a warning for each index
// that keeps its entries, because its expression fails, its keys are no longer unique, or a page is damaged.
std::vector<std::string> rebuild_computed_indexes(TransactionRunner run_transaction);

}  // namespace quorate::sql
