// The functions that depend on another object. A function is bound to the types of its signature, and to all
// that its body names unless that is a string. Call these inside Connection::run_as_ddl.
#pragma once

#include "sql/transaction_context.h"

namespace quorate::sql {

// `object` is a relation, a type or a function.
std::vector<CatalogEntry> list_bound_functions(TransactionContext& context, const CatalogEntry& object);

// Those whose body reads `column` of `relation`.
std::vector<CatalogEntry> list_column_functions(TransactionContext& context, const CatalogEntry& relation,
                                                const std::string& column);

// Throws 2BP01 if a new `column` of `relation` could change the meaning of a bound body.
void check_new_column_unbound(TransactionContext& context, const CatalogEntry& relation,
                              const std::string& column);

}  // namespace quorate::sql
