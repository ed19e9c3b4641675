#pragma once

#include "sql/transaction_context.h"

namespace quorate::sql {

// The bytes of the pages of a table or an index; 0 for any other relation. It reads about a thousand pages at
// most, so for a larger one it is an estimate. Throws 0A000 in a transaction that writes.
int64_t measure_relation(TransactionContext& context, const CatalogRelation& relation);

struct TableSize {
  uint64_t byte_count = 0;
  uint64_t row_count = 0;
};

// A rough estimate from a few pages, also in a transaction that writes. It may differ between layouts.
TableSize estimate_table_size(TransactionContext& context, const std::string& table);

}  // namespace quorate::sql
