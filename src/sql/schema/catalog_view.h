#pragma once

#include "sql/transaction_context.h"

namespace quorate::sql {

// Registers the virtual table and the functions through which translations read the catalog.
void register_catalog_access(TransactionContext& context);

// Replaces the OID of a regclass or the like by the name that a client gets.
void convert_object_name_result(TransactionContext& context, Value& value, Type type);

}  // namespace quorate::sql
