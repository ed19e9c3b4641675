// Finds the rows that release 0.4.0 has stored against a valid constraint. See journal/data-of-defects.md.
#pragma once

#include <string>
#include <vector>

#include "sql/schema/offline_transaction.h"

namespace quorate::sql {

// An upgrade stops the cluster, so it reads a bounded number of rows.
struct AuditedTables {
  std::vector<std::string> names;
  std::vector<std::string> skipped_names;  // They have too many rows.
};

// Depends only on the numbers of rows, so all nodes select alike. Leaves out empty and damaged tables.
AuditedTables select_audited_tables(TransactionRunner run_transaction);

// Returns a warning for each violated constraint, and one that lists the skipped tables. Changes nothing.
std::vector<std::string> audit_constraints(TransactionRunner run_transaction, const AuditedTables& tables);

}  // namespace quorate::sql
