#pragma once

#include "sql/transaction_context.h"

namespace quorate::sql {

// The bytes of the pages of a table or an index; 0 for any other relation. It reads about a thousand pages at
// most, so for a larger one it is an estimate. Throws 0A000 in a transaction that writes.
int64_t measure_relation(TransactionContext& context, const CatalogRelation& relation);

}  // namespace quorate::sql
